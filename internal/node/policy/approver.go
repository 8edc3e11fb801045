package policy

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
)

// A node never adds its own caller's change. If it did, and were cut off before it had told anyone, the change would appear
// when the site healed, long after its maker had been revoked and the list searched for what to undo.
// It asks the other sites' nodes instead. Each of those is an approver: if its list is current, and says that the maker still has
// the right and that nothing has overtaken the change, it adds the record. A request that is lost leaves nothing behind,
// and one that is held up is judged when it arrives.

// admit returns once a record may be added on the right of the context's caller, if that has one.
func (l *List) admit(ctx context.Context, r record, here bool) error {
	by := access.CallerIn(ctx)
	switch {
	case by == nil:
		return l.checkVersion(r)
	case r.revocation != nil && !r.shutsOut: // To sign out harms nobody else.
		return l.admitSignOut(ctx, by)
	}
	proposed, err := encodeRecord(content{Proposal: &proposal{*by, r.encoded}})
	if err != nil {
		return err
	}
	if l.Current() || !r.shutsOut {
		err = l.awaitApprover(ctx, proposed)
		if err == nil || err == errBarred || err == errOvertaken || !r.shutsOut {
			return err
		}
	}
	return l.propose(ctx, proposed, here)
}

func (l *List) admitSignOut(ctx context.Context, by *access.Caller) error {
	if !l.Current() {
		if err := l.AwaitCurrent(ctx); err != nil {
			return err
		}
	}
	if l.Bars(by, "") {
		return errBarred
	}
	return nil
}

// awaitApprover returns nil once the proposal's record is in the list.
func (l *List) awaitApprover(ctx context.Context, proposed record) error {
	ctx, cancel := context.WithTimeout(ctx, currentFor) // No slower link keeps a list current.
	defer cancel()
	p, retry := newPending(proposed), time.NewTicker(retryEvery)
	defer retry.Stop()
	for send := true; ; {
		l.mu.Lock()
		added, objection, changed := l.records.has(p.record), l.objection(p), l.changed
		l.mu.Unlock()
		switch {
		case added:
			return nil
		case objection != nil:
			return objection
		case !l.hearsAnotherSite():
			return errAlone
		case ctx.Err() != nil:
			return errOld
		case send:
			l.askApprovers(proposed)
		}
		select {
		case <-retry.C:
			send = true
		case <-changed:
			send = false
		case <-ctx.Done():
		}
	}
}

func (l *List) askApprovers(proposed record) {
	message := askMessage(proposed)
	for _, peer := range l.cluster().Peers {
		if peer.Answering && peer.Site != l.config.Site {
			l.config.Send(peer.Name, message)
		}
	}
}

func (l *List) hearAsk(from string, proposed record) {
	if r, known := l.find(proposed.proposal.Record); known { // A repeat must cost little, since slowness brings more of them.
		l.config.Send(from, offerMessage(r)) // The news of it may have been lost.
		return
	}
	p := newPending(proposed)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.Current() && l.objection(p) == nil {
		l.add(p.record)
	}
	if l.records.has(p.record) {
		l.config.Send(from, offerMessage(p.record))
	}
}
