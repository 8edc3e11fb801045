package policy

import (
	"context"
	"time"

	"quillmesh.dev/quillmesh/internal/front/access"
	"quillmesh.dev/quillmesh/internal/front/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

const (
	// awaitAllFor is how long a durable record waits for the remaining nodes that answer.
	awaitAllFor = time.Second
	// awaitDurableFor leaves time to answer within the contract's five seconds.
	awaitDurableFor = 3 * time.Second
)

var errNotDurable = problem.New(problem.CutOff, "this node enforces the change and will pass it on, "+
	"but it is not yet on disk at two sites that can write every document: send it again, to another site")

// offer is a record that this node took, and is waiting to acknowledge.
type offer struct {
	savedBy map[string]Standing // other nodes
	seen    bool
	changed chan struct{}
}

// Revoke enforces a revocation here and offers it to every other node. It returns once that is confirmed,
// and on disk at every node that answers promptly. Seen says whether any of those nodes has been
// shown a credential that it revokes. After an error the revocation still stands, and still spreads.
func (l *List) Revoke(ctx context.Context, revocation auth.Revocation) (seen bool, err error) {
	return l.offer(ctx, content{Revocation: revocation})
}

// Change makes or lifts a wall or a share, in just the way that Revoke revokes.
func (l *List) Change(ctx context.Context, change access.Change) error {
	_, err := l.offer(ctx, content{Change: &change})
	return err
}

func (l *List) offer(ctx context.Context, c content) (seen bool, err error) {
	r, err := encodeRecord(c)
	if err != nil {
		return false, err
	}
	o := &offer{savedBy: map[string]Standing{}, changed: make(chan struct{}, 1)}
	l.mu.Lock()
	l.offers[o] = r.digest
	o.seen = l.hasSeen(r)
	l.add(r)
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.offers, o)
	}()

	retry := time.NewTicker(retryEvery)
	defer retry.Stop()
	start, send := time.Now(), true
	for {
		p := l.progressOf(r, o)
		waited := time.Since(start)
		switch {
		case p.durable && (!p.awaiting || waited >= awaitAllFor):
			return p.seen, nil
		case waited >= awaitDurableFor:
			return p.seen, errNotDurable
		case send:
			l.sendOffer(r)
		}
		select {
		case <-retry.C:
			send = true
		case <-o.changed:
			send = false
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// sendOffer also asks the nodes that have saved the record, since their standing may have changed.
func (l *List) sendOffer(r record) {
	message := offerMessage(r)
	for _, peer := range l.config.Cluster().Peers {
		if peer.Answering {
			l.config.Send(peer.Name, message)
		}
	}
}

type progress struct {
	durable, seen bool
	awaiting      bool // a node that answers has not saved it
}

func (l *List) progressOf(r record, o *offer) progress {
	cluster := l.config.Cluster()
	l.mu.Lock()
	defer l.mu.Unlock()
	p := progress{seen: o.seen}
	for _, peer := range cluster.Peers {
		if _, saved := o.savedBy[peer.Name]; !saved && peer.Answering {
			p.awaiting = true
		}
	}
	if _, unsaved := l.unsaved[r.digest]; unsaved {
		cluster.Standing, cluster.Placed = Standing{}, 0 // This node counts for nothing, and so not all do.
	}
	savers := newQuorum(l.config.Site, cluster, func(peer string) (standing Standing, saved bool) {
		standing, saved = o.savedBy[peer]
		return standing, saved
	})
	p.durable = savers.confirms()
	return p
}

func (l *List) hearOffer(from string, r record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(r)
	if l.owed[r.digest] == nil {
		l.owed[r.digest] = map[string]bool{}
	}
	l.owed[r.digest][from] = true
	if _, unsaved := l.unsaved[r.digest]; !unsaved {
		l.confirmSaved(r)
	}
}

// confirmSaved tells whoever waits for a record that it is on this node's disk. The caller holds the lock.
func (l *List) confirmSaved(r record) {
	for name := range l.owed[r.digest] {
		l.config.Send(name, savedMessage(r, l.hasSeen(r), l.config.Cluster().Standing))
	}
	delete(l.owed, r.digest)
	for o, offered := range l.offers {
		if offered == r.digest {
			signal(o.changed)
		}
	}
}

func (l *List) hearSaved(from string, r record, seen bool, standing Standing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for o, offered := range l.offers {
		if offered == r.digest {
			o.savedBy[from] = standing
			o.seen = o.seen || seen
			signal(o.changed)
		}
	}
}
