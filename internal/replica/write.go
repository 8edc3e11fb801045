package replica

import (
	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/problem"
)

// writable reports whether this site may add to its log. It must have applied the epoch's
// starting state: only then does it know its quota, the IDs in use and the horizon.
func (r *Replica) writable() bool {
	return r.view.MayWrite() && r.state.epoch == r.view.Current().Number && !r.installing && r.health.Heard() != 0
}

func (r *Replica) prepareToWrite() bool {
	for s := range r.health.Heard().All() {
		if p := r.peers.Of(s); p.Active && p.View == r.view.Current().Ballot || r.view.Changing() {
			r.partnered = r.now()
		}
	}
	writable := r.writable()
	r.serving = r.serving || writable && r.fresh.EverSure()
	return writable
}

// unwritable says why an edit cannot be logged now, and whether it is worth its while to wait.
func (r *Replica) unwritable() (why *problem.Error, wait bool) {
	switch {
	case !r.serving && r.view.Obstacle() != nil:
		return problem.New(problem.Recovering, "%v", r.view.Obstacle()), false
	case !r.serving && r.health.Heard() == 0:
		return errAlone, false
	case !r.serving:
		return errRecovering, false
	case r.health.Heard() == 0:
		return errCutOff, false
	case r.view.Obstacle() != nil && !r.writable():
		return problem.New(problem.CutOff, "%v", r.view.Obstacle()), false
	case !r.writable():
		return errRejoining, true
	case r.since(r.partnered) > 2*r.config.Tuning.Silence:
		if r.view.OthersAreBlank() {
			return problem.New(problem.CutOff, "%v", view.ErrLostDisks), false
		}
		return errCutOff, false
	case r.logs.Held()[r.config.Site]-r.state.applied[r.config.Site] >= uint64(r.config.Tuning.MaxUnapplied),
		r.logs.Bytes(r.config.Site) >= maxLogBytes:
		return errOverloaded, false
	}
	return nil, false
}

const maxLogBytes = 256 << 20

var errAlone = problem.New(problem.Recovering, "this node has started and hears no other site, and it answers only once it has met them: "+
	"start them, or check the --peer addresses and the links")

// awaitWritable is the try of a call that met unwritable.
func (r *Replica) awaitWritable(c *call, why *problem.Error, wait bool) *problem.Error {
	if wait {
		return why
	}
	return r.refuse(c, why)
}

// append adds an entry to this site's log, and debits it in the same step.
func (r *Replica) append(e *entry) {
	e.seen = r.state.applied
	if s := (slot{Data: encodeOwn(e), Entry: e}); r.writable() {
		r.hold(r.config.Site, s)
	} else {
		r.addDraft(s)
	}
	r.state.account.Logged(e.op)
	r.unseen = 0
	if e.call != nil {
		e.call.logged, r.logged = true, append(r.logged, e.call)
	}
}

// relog rebuilds what this site's unapplied entries have committed it to, after its log changed under it.
func (r *Replica) relog() {
	r.state.account.ForgetLogged()
	for _, slot := range r.unapplied(r.config.Site) {
		e := slot.Entry
		r.state.account.Logged(e.op)
		if e.kind == kindHorizon && r.view.LastInstalled() == r.view.Current().Ballot {
			if d := r.doc(e.doc); d != nil {
				d.logged = d.logged.Join(e.edit.Base)
			}
		}
	}
}
