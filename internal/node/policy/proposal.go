package policy

import (
	"context"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A node that is cut off must be able to shut someone out, but it cannot tell whether whoever asks still has the right.
// So it adds only a proposal, which is enforced, and spreads, like the record that it holds. A node that knows the proposer
// to be shut out adds a withdrawal. One whose list is whole up to a later time, and does not, adds the record itself.
// If two nodes do one each, the record stands: it was made before its proposer's own end was confirmed.

// proposal is a record that shuts someone out, from a caller whose right could not be checked.
type proposal struct {
	By     access.Caller `json:"by"`
	Record []byte        `json:"record"`
}

// pending is a proposal that has yet to be decided, read once, since each is looked at whenever the list grows.
type pending struct {
	by         *access.Caller
	record     record
	change     *access.Change // of the record, or nil
	withdrawal record
	heard      time.Time
}

func newPending(proposed record) *pending {
	r, _ := decodeRecord(proposed.proposal.Record) // One that cannot be read does nothing.
	withdrawal, _ := encodeRecord(content{Withdraws: proposed.digest[:]})
	return &pending{&proposed.proposal.By, r, r.change(), withdrawal, time.Now()}
}

// void reports whether the proposer has been shut out. Signing out afterwards is no sign that the proposal was wrong.
func (l *List) void(p *pending) bool {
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

// admit returns once a record may be added on the right of the context's caller, if that has one.
// Nothing takes a record back, so a list that is merely current will not do: its site may have been cut off a second ago.
func (l *List) admit(ctx context.Context, r record) error {
	by := access.CallerIn(ctx)
	awaitFresh := func() error { return l.awaitAsOf(ctx, time.Now(), currentFor) } // No slower link keeps a list current.
	var err error
	switch {
	case by == nil:
		return nil
	case r.shutsOut:
		if !l.Current() || awaitFresh() != nil {
			return l.propose(ctx, by, r)
		}
	case r.revocation == nil:
		err = awaitFresh()
	case !l.Current(): // To sign out harms nobody else.
		err = l.AwaitCurrent(ctx)
	}
	if err != nil {
		return err
	}
	if l.Bars(by, r.doc) {
		return errBarred
	}
	return nil
}

// propose returns nil once the record itself, or one with the same effect, is in the list.
func (l *List) propose(ctx context.Context, by *access.Caller, r record) error {
	// A caller that has hung up may have revoked the name elsewhere since, and given it a credential that this would end.
	if r.revocation != nil && r.revocation.Name != "" && ctx.Err() == context.Canceled {
		return ctx.Err()
	}
	p, err := l.addProposal(by, r)
	if err != nil {
		return err
	}
	for giveUp := time.After(awaitDurableFor); ; {
		l.mu.Lock()
		accepted, withdrawn, advanced := l.records.has(p.record), l.records.has(p.withdrawal), l.advanced
		l.mu.Unlock()
		switch {
		case accepted:
			return nil
		case withdrawn:
			return errBarred
		}
		select {
		case <-advanced:
		case <-giveUp:
			return errOnlyProposed
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// addProposal lets the first of a caller's equal changes, which differ only in their dates, stand for them all.
// Otherwise any editor could grow the list without bound.
func (l *List) addProposal(by *access.Caller, r record) (*pending, error) {
	change := r.change()
	proposed, err := encodeRecord(content{Proposal: &proposal{*by, r.encoded}})
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.undecided {
		if p.by.ID == by.ID && p.change != nil && change != nil && p.change.ID == change.ID && p.change.Equal(change.Rule) {
			return p, nil
		}
	}
	l.add(proposed)
	return newPending(proposed), nil
}

// proposed forgets the proposals that have been decided, and returns what the others are to have enforced. The caller holds the lock.
func (l *List) proposed() (revocations []auth.Revocation, changes []access.Change) {
	for d, p := range l.undecided {
		switch {
		case l.records.has(p.record) || l.records.has(p.withdrawal):
			delete(l.undecided, d)
		case l.void(p):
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
		switch {
		case l.void(p):
			slog.Warn("withdrawing what a site that was cut off took from someone who has been shut out", "by", p.by.Name, "record", string(p.record.encoded))
			decisions = append(decisions, p.withdrawal)
		case l.Complete() && l.AsOf().After(p.heard):
			decisions = append(decisions, p.record)
		}
	}
	l.add(decisions...)
}
