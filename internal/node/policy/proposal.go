package policy

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A node that is cut off must be able to shut someone out, but it cannot tell whether whoever asks still has the right.
// So it adds only a proposal, which is enforced, and spreads, like the record that it holds. A node that knows the proposer
// to be shut out, or the change to be overtaken, adds a withdrawal. One whose list is whole up to a later time, and does not, adds the record itself.
// If two nodes do one each, the record stands: it was made before its proposer's own end was confirmed.

// proposal is a record that shuts someone out, from a caller whose right could not be checked.
type proposal struct {
	By     access.Caller `json:"by"`
	Record []byte        `json:"record"`
}

// pending is a proposal that has yet to be decided, read once, since each is looked at whenever the list grows.
type pending struct {
	proposed   record
	by         *access.Caller
	record     record
	change     *access.Change // of the record, or nil
	withdrawal record
	heard      time.Time
}

func newPending(proposed record) *pending {
	r, _ := decodeRecord(proposed.proposal.Record) // One that cannot be read does nothing.
	withdrawal, _ := encodeRecord(content{Withdraws: proposed.digest[:]})
	return &pending{proposed, &proposed.proposal.By, r, r.change(), withdrawal, time.Now()}
}

// objection says why a proposal's record must not be added, if it must not. The caller holds the lock.
func (l *List) objection(p *pending) error {
	switch {
	case l.shutOut(p):
		return errBarred
	case l.overtaken(p.record):
		return errOvertaken
	}
	return nil
}

// shutOut reports whether the proposer has been. Signing out afterwards is no sign that the proposal was wrong.
func (l *List) shutOut(p *pending) bool {
	if p.record.setting != nil && p.by.Name == "" { // Security is off.
		return false
	}
	if p.change == nil {
		return l.Bars(p.by, "")
	}
	return l.revoked.Load().HasForActAt(p.by.ID, p.by.Name, p.by.Issued, p.change.At) || l.access.Bars(p.by, p.change.Doc)
}

var (
	errBarred = problem.New(problem.Behind, "your right to this ended while it was under way: ask an administrator whether it was done")

	errOnlyProposed = problem.New(problem.CutOff, "this node enforces the change, and will pass it on unless it hears that your own right had ended, "+
		"but it cannot reach enough other sites: send it again, to another site")
)

// propose returns nil once the record itself, or one with the same effect, is in the list.
// With here, it waits only until this site has the proposal.
func (l *List) propose(ctx context.Context, proposed record, here bool) error {
	p := newPending(proposed)
	// A caller that named no version, and has hung up, may have revoked the name elsewhere since, and given it a credential that this would end.
	if p.record.subject.name != "" && len(p.record.fence.IfMatch) == 0 && ctx.Err() == context.Canceled {
		return ctx.Err()
	}
	if err := l.checkVersion(p.record); err != nil {
		return err
	}
	p = l.addProposal(p)
	if here {
		return cmp.Or(l.awaitOwnSite(ctx, p.proposed), error(errOnlyProposed))
	}
	for giveUp := time.After(awaitDurableFor); ; {
		l.mu.Lock()
		accepted, withdrawn, objection, changed := l.records.has(p.record), l.records.has(p.withdrawal), l.objection(p), l.changed
		l.mu.Unlock()
		switch {
		case accepted:
			return nil
		case withdrawn:
			return cmp.Or(objection, error(errBarred))
		}
		select {
		case <-changed:
		case <-giveUp:
			return errOnlyProposed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// addProposal lets the first of a caller's equal changes stand for them all. Otherwise any editor could grow the list without bound.
func (l *List) addProposal(p *pending) *pending {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, first := range l.undecided {
		if first.equals(p) {
			return first
		}
	}
	l.add(p.proposed)
	return p
}

// equals takes no notice of dates.
func (p *pending) equals(other *pending) bool {
	a, b := p.record, other.record
	switch {
	case p.by.ID != other.by.ID || a.subject != b.subject || !slices.Equal(a.fence.IfMatch, b.fence.IfMatch):
		return false
	case p.change != nil:
		return other.change != nil && p.change.Equal(other.change.Rule)
	}
	return a.fence.Key != "" && a.fence.Key == b.fence.Key
}

// proposed forgets the proposals that have been decided, and returns what the others are to have enforced. The caller holds the lock.
func (l *List) proposed() (revocations []auth.Revocation, changes []access.Change) {
	for d, p := range l.undecided {
		switch {
		case l.records.has(p.record) || l.records.has(p.withdrawal):
			delete(l.undecided, d)
		case l.objection(p) != nil:
		case p.record.revocation != nil:
			revocations = append(revocations, *p.record.revocation)
		case p.change != nil:
			changes = append(changes, *p.change)
		}
	}
	return revocations, changes
}

// decide adds the record or the withdrawal of each proposal, if it can. The caller holds the lock.
func (l *List) decide() {
	var decisions []record
	for _, p := range l.undecided {
		switch objection := l.objection(p); {
		case objection != nil:
			slog.Warn("withdrawing what a site took while it was cut off", "why", objection, "by", p.by.Name, "record", string(p.record.encoded))
			decisions = append(decisions, p.withdrawal)
		case l.Complete() && l.AsOf().After(p.heard):
			decisions = append(decisions, p.record)
		}
	}
	l.add(decisions...)
}
