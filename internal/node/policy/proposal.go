package policy

import (
	"context"
	"log/slog"
	"time"

	"quillmesh.dev/quillmesh/internal/front/access"
	"quillmesh.dev/quillmesh/internal/front/auth"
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

func (p *proposal) record() record {
	r, _ := decodeRecord(p.Record) // One that cannot be read does nothing.
	return r
}

func withdrawalOf(proposed digest) record {
	r, _ := encodeRecord(content{Withdraws: proposed[:]})
	return r
}

var (
	errBarred = problem.New(problem.Behind, "your right to this ended while it was under way: ask an administrator whether it was done")

	errOnlyProposed = problem.New(problem.CutOff, "this node enforces the change, and will pass it on unless it hears that your own right had ended, "+
		"but it cannot reach enough other sites: send it again, to another site")
)

// admit returns once a record may be added on the right of the context's caller, if that has one.
func (l *List) admit(ctx context.Context, r record) error {
	by := access.CallerIn(ctx)
	switch {
	case by == nil:
		return nil
	case l.Current():
	case r.shutsOut():
		return l.propose(ctx, by, r)
	default:
		if err := l.AwaitCurrent(ctx); err != nil {
			return err
		}
	}
	if l.Bars(by, r.doc()) {
		return errBarred
	}
	return nil
}

// propose returns nil once the record itself is in the list.
func (l *List) propose(ctx context.Context, by *access.Caller, r record) error {
	proposed, err := encodeRecord(content{Proposal: &proposal{*by, r.encoded}})
	if err != nil {
		return err
	}
	for giveUp := time.After(awaitDurableFor); ; {
		l.mu.Lock()
		l.add(proposed)
		accepted, withdrawn, advanced := l.records.has(r), l.records.has(withdrawalOf(proposed.digest)), l.advanced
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

// proposed forgets the proposals that have been decided, and returns what the others are to have enforced. The caller holds the lock.
func (l *List) proposed() (revocations []auth.Revocation, changes []access.Change) {
	for d := range l.undecided {
		held, _ := l.records.get(d)
		switch r := held.proposal.record(); {
		case l.records.has(r) || l.records.has(withdrawalOf(d)):
			delete(l.undecided, d)
		case l.Bars(&held.proposal.By, r.doc()):
		case r.revocation != nil:
			revocations = append(revocations, *r.revocation)
		case r.change() != nil:
			changes = append(changes, *r.change())
		}
	}
	return revocations, changes
}

// decide adds the record or the withdrawal of each proposal, if it can. The caller holds the lock.
func (l *List) decide() {
	var decisions []record
	for d, heard := range l.undecided {
		held, _ := l.records.get(d)
		switch r := held.proposal.record(); {
		case l.Bars(&held.proposal.By, r.doc()):
			slog.Warn("withdrawing what a site that was cut off took from someone who has been shut out", "by", held.proposal.By.Name, "record", string(r.encoded))
			decisions = append(decisions, withdrawalOf(d))
		case l.Complete() && l.AsOf().After(heard):
			decisions = append(decisions, r)
		}
	}
	l.add(decisions...)
}
