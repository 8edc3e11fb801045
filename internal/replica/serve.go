package replica

import (
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

// calls are the requests that have no answer yet.
type calls struct {
	submitted  []*call
	waiting    []*call // to be tried again, oldest first
	logged     []*call // waiting for their entries, oldest first
	stirred    bool    // something changed that a waiting call may have waited for
	couldWrite bool
	unpaid     []pool.Request // of the waiting calls
	steerSoon  bool
	partnered  mesh.Moment // when another site was last live in this epoch, or meeting with this one
}

var (
	errRecovering = problem.New(problem.Recovering, "this node is catching up after a start: try another site, or again in a moment")
	errCutOff     = problem.New(problem.CutOff, "no second site is working with this one, so nothing can be saved: "+
		"send the same request to another site")
	errRejoining   = problem.New(problem.Behind, "this site is catching up to rejoin the others: send the same request again, to any site")
	errUncommitted = problem.New(problem.CutOff, "no second site has confirmed this yet, and it may still be applied: "+
		"send the same request again, to any site")
	errBehind      = problem.New(problem.Behind, "this site does not have that version yet: try again, or at another site")
	errUnsure      = problem.New(problem.Behind, "this site cannot be sure that it is up to date: try again, or at another site")
	errBackfilling = problem.New(problem.Behind, "this site is still fetching old ledger rows and IDs: try again, or at another site")
	errOverloaded  = problem.New(problem.Overloaded, "too many requests are waiting: try again in a moment")
)

// eagerRetries is how many waiting calls are worth trying after every batch, rather than every tick.
const eagerRetries = 64

func (r *Replica) serve(tick bool) {
	writable := r.prepareToWrite()
	if tick && writable {
		r.steer()
	}
	if tick || writable != r.couldWrite || r.stirred && len(r.waiting) <= eagerRetries {
		r.retry()
	}
	r.couldWrite = writable
	for _, c := range r.submitted {
		c.arrived = r.clock.Now
		if len(r.waiting) >= r.config.Tuning.MaxUnapplied {
			r.refuse(c, errOverloaded)
		} else {
			r.try(c)
		}
	}
	clear(r.submitted)
	r.submitted = r.submitted[:0]
	if r.steerSoon && writable && r.steer() {
		r.retry()
	}
	if tick {
		r.expireLogged()
	}
}

func (r *Replica) retry() {
	waiting := r.waiting
	r.waiting, r.unpaid, r.stirred = nil, r.unpaid[:0], false
	for _, c := range waiting {
		r.try(c)
	}
}

func (r *Replica) try(c *call) {
	if c.done {
		return
	}
	if !r.serving {
		why, _ := r.unwritable()
		r.refuse(c, why)
		return
	}
	if why := c.request.try(r, c); why != nil && r.outOfPatience(c) {
		r.refuse(c, why)
	} else if why != nil {
		r.waiting = append(r.waiting, c)
	}
}

func (r *Replica) outOfPatience(c *call) bool {
	patience := r.config.Tuning.Patience
	if read, ok := c.request.(*Read); ok && read.Brief {
		patience /= 2
	}
	return r.clock.Now.Sub(c.arrived) >= patience
}

// expireLogged gives up on entries that are slow to commit. They stay in the log.
func (r *Replica) expireLogged() {
	for len(r.logged) > 0 {
		c := r.logged[0]
		if c.logged && !c.done && !r.outOfPatience(c) && r.health.Heard() != 0 {
			return
		}
		if c.logged {
			r.refuse(c, errUncommitted)
		}
		r.logged[0], r.logged = nil, r.logged[1:]
	}
}

// recall has the request behind an entry start again, as that entry may not be in the log any more.
func (r *Replica) recall(e *entry) {
	if c := e.call; c != nil {
		e.call, c.logged, c.recalled = nil, false, true
		r.waiting, r.stirred = append(r.waiting, c), true
	}
}

// answer returns nil, so that a Request's try can end with it.
func (r *Replica) answer(c *call, a Answer) *problem.Error {
	if c != nil && !c.done {
		c.done, a.Tag = true, c.tag
		r.out.Answers = append(r.out.Answers, a)
	}
	return nil
}

func (r *Replica) refuse(c *call, why *problem.Error) *problem.Error {
	return r.answer(c, Answer{Err: why})
}

// refuseOnceFresh is for refusals that news from another site might overturn.
func (r *Replica) refuseOnceFresh(c *call, why *problem.Error) *problem.Error {
	if r.sureFor(c) {
		return r.refuse(c, why)
	}
	return r.awaitNews(c, errUnsure)
}

// awaitNews waits for the other sites, unless none can be heard.
func (r *Replica) awaitNews(c *call, why *problem.Error) *problem.Error {
	if r.health.Heard() == 0 && r.clock.Now.Sub(c.arrived) >= r.config.Tuning.Retry {
		return r.refuse(c, why)
	}
	return why
}
