package policy

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// awaitDurableFor leaves time to answer within the contract's five seconds.
const awaitDurableFor = 3 * time.Second

var errNotDurable = problem.New(problem.CutOff, "this node enforces the change and will pass it on, "+
	"but it is not yet on disk at two sites that can write every document: send it again, to another site")

var errNotDropped = problem.New(problem.CutOff, "this node enforces the change and has passed it on, "+
	"but a site that is silent may hold edits from before it, and has yet to be dropped: send it again")

// offer is a record that this node took, and is waiting to acknowledge.
type offer struct {
	savedBy map[string]receipt // other nodes
	seen    bool
	changed chan struct{}
}

// receipt is what a node says of itself once it has saved a record.
type receipt struct {
	seen       bool
	standing   Standing
	clear      Standing // see Cluster
	vouchedFor []string
	stamp      Stamp // zero from an earlier build
}

// Request is a revocation, the making or lifting of a wall or a share, the change of a setting, or the confirmation of restores.
type Request struct {
	Revocation       auth.Revocation
	Change           *access.Change
	Setting          *access.Setting
	ConfirmsRestores []string
	// LiftsRestriction says that a matter's Setting is open because the caller asked for that, and not by default.
	LiftsRestriction bool
	Fence
	// Extension is for what a node must act on, and one of format 12 would confirm and then ignore.
	Extension wire.Extension
	// Here accepts that only this node may have it, as at a site that is cut off. The Outcome is then not Confirmed.
	Here bool
}

// Outcome describes a record that this node enforces.
type Outcome struct {
	Confirmed bool
	Waiting   mesh.SiteSet // the sites that are not known to have it
	Seen      bool         // some node that has it has been shown a credential that it revokes
	// Repeated says that an earlier copy of the request made the record. Revocation has that copy's date.
	Repeated   bool
	Revocation auth.Revocation
	ShutsOut   bool   // it takes a right from someone who did not ask for that
	Version    string // that the change gave a setting

	record digest
}

// Offer has a change enforced at every node. It returns once that is confirmed, and every node
// either has it, or no longer takes its list for current and can have nothing committed that it logged meanwhile.
// After a 5xx, what shuts someone out is still enforced here, and still spreads, unless the context's caller has been shut out.
func (l *List) Offer(ctx context.Context, request Request) (Outcome, error) {
	if request.Setting != nil {
		return l.offerSetting(ctx, request)
	}
	if err := l.checkRestores(ctx, request.ConfirmsRestores); err != nil {
		return Outcome{}, err
	}
	c := content{Revocation: request.Revocation, Change: request.Change, Confirms: request.ConfirmsRestores, Fence: request.Fence}
	if c.Extension = []byte(request.Extension); request.Extension != "" {
		if why := l.config.Format.On().Require(wire.Extensions); why != nil {
			return Outcome{}, why
		}
	}
	if c.Change != nil && c.Change.Role == access.Suggester {
		if why := l.config.Format.On().Require(wire.Matters); why != nil {
			return Outcome{}, why
		}
	}
	isWall := c.Change != nil && c.Change.Doc == "" && !c.Change.Lifts
	if by := access.CallerIn(ctx); by != nil && (c.revokes() || isWall) {
		c.By = by.Name
		if l.revocationsBy(by.Name) >= maxRevocations {
			return Outcome{}, problem.New(problem.Forbidden, "%s has made %d revocations, or as much in other records, which every node keeps for ever: use an administrator's credential in another name", by.Name, maxRevocations)
		}
	}
	if by := access.CallerIn(ctx); by != nil && c.Change != nil {
		c.Maker = l.makerOf(by, c.Change.Doc)
	} else if by != nil && c.shutsOut() {
		c.Maker = l.makerOf(by, "")
	}
	r, err := encodeRecord(c)
	if err != nil {
		return Outcome{}, err
	}
	start, outcome := time.Now(), Outcome{Revocation: request.Revocation, Waiting: mesh.Everyone.Without(l.config.Site)}
	earlier, repeated := l.earlierCopy(r)
	if repeated = repeated && !l.mayBeLate(earlier); !repeated {
		err = l.admit(ctx, r, request.Here)
	}
	if err == errOvertaken { // Perhaps by another copy of itself.
		earlier, repeated = l.earlierCopy(r)
	}
	if outcome.Repeated = repeated; repeated {
		r, err = earlier, nil
	}
	outcome.ShutsOut, outcome.record = r.shutsOut, r.digest
	if r.revocation != nil {
		outcome.Revocation = *r.revocation
	}
	if err == nil {
		var p progress
		p, err = l.confirm(ctx, r, start, repeated)
		outcome.Confirmed, outcome.Waiting, outcome.Seen = err == nil, p.waiting, p.seen
	}
	if request.Here && (err == errOnlyProposed || err == errNotDurable || err == errNotDropped) {
		err = nil
	}
	return outcome, err
}

// maxRevocations take about 150 MB. The bound is on each name, since one on all would let an administrator prevent its own.
const maxRevocations = 50_000

// keepsPerRevocation in a cutoff take as much memory as a revocation, and count as one.
const keepsPerRevocation = 64

func (l *List) revocationsBy(name string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.revokedBy[name]
}

// confirm adds a record that has been admitted, and offers it to every other node.
func (l *List) confirm(ctx context.Context, r record, start time.Time, isRepeat bool) (progress, error) {
	o := l.beginOffer(r)
	defer l.endOffer(o)
	retry := time.NewTicker(retryEvery)
	defer retry.Stop()
	var durableSince time.Time
	for send := true; ; {
		p := l.progressOf(r, o)
		if p.durable && durableSince.IsZero() {
			durableSince = time.Now()
			if r.cutoff != nil { // The other nodes have been waited for, with its bar.
				return p, nil
			} else if err := l.checkFinal(ctx, r, o, isRepeat); err != nil {
				return p, err
			}
			continue
		}
		switch late := time.Since(start) >= awaitDurableFor; {
		case p.durable && !p.stranded && (!p.awaiting || time.Since(durableSince) >= currentFor):
			return p, nil
		case late && !p.durable:
			return p, errNotDurable
		case late && p.stranded:
			return p, errNotDropped
		case send:
			l.sendOffer(r)
		}
		select {
		case <-retry.C:
			send = true
		case <-o.changed:
			send = false
		case <-ctx.Done():
			return p, ctx.Err()
		}
	}
}

// beginOffer adds a record, and collects the other nodes' receipts for it until endOffer.
func (l *List) beginOffer(r record) *offer {
	l.mu.Lock()
	defer l.mu.Unlock()
	o := &offer{savedBy: map[string]receipt{}, seen: l.hasSeen(r), changed: make(chan struct{}, 1)}
	l.offers[o] = r.digest
	l.add(r)
	return o
}

func (l *List) endOffer(o *offer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.offers, o)
}

// awaitOwnSite returns once a record is on the disk of this node, and of each of its neighbours that answers.
func (l *List) awaitOwnSite(ctx context.Context, r record) error {
	o := l.beginOffer(r)
	defer l.endOffer(o)
	for retry := time.Tick(retryEvery); ; {
		l.sendOffer(r)
		select {
		case <-retry:
		case <-ctx.Done():
			return ctx.Err()
		}
		peers := l.cluster().Peers
		l.mu.Lock()
		unsaved := l.isUnsaved(r)
		awaited := slices.ContainsFunc(peers, func(peer Peer) bool {
			_, saved := o.savedBy[peer.Name]
			return peer.Site == l.config.Site && peer.Answering && !saved
		})
		l.mu.Unlock()
		if !unsaved && !awaited {
			return nil
		}
	}
}

// sendOffer also asks the nodes that have saved the record, since their receipts may have changed.
func (l *List) sendOffer(r record) {
	l.dropSilentFor(r)
	message := offerMessage(r)
	for _, peer := range l.cluster().Peers {
		if peer.Answering {
			l.config.Send(peer.Name, message)
		}
	}
}

// DropSilentFor has every node that answers drop the sites that have gone silent since an Offer was confirmed.
func (l *List) DropSilentFor(confirmed Outcome) {
	l.mu.Lock()
	r, found := l.records.find(confirmed.record)
	l.mu.Unlock()
	if !found {
		r, _ = l.loadSetting(confirmed.record.checksum()) // An empty offer is ignored, and its caller asks again.
	}
	l.sendOffer(r)
}

// dropSilentFor sees to it that no change which a silent site has logged, by a right that the record ends, is committed later.
func (l *List) dropSilentFor(r record) {
	if r.shutsOut {
		l.config.DropSilent()
	}
}

type progress struct {
	durable, seen bool
	awaiting      bool // a node has not saved it, and may still allow changes by its old list
	stranded      bool // such a node may have logged changes that the record forbids, and they could still be committed
	waiting       mesh.SiteSet
}

func (l *List) progressOf(r record, o *offer) progress {
	cluster := l.cluster()
	l.mu.Lock()
	defer l.mu.Unlock()
	p := progress{seen: o.seen, waiting: o.waiting(l.config.Site, cluster.Peers)}
	vouchedFor := l.vouchedFor()
	for _, receipt := range o.savedBy {
		vouchedFor = append(vouchedFor, receipt.vouchedFor...)
	}
	for _, peer := range cluster.Peers {
		if _, saved := o.savedBy[peer.Name]; !saved && (peer.Answering || slices.Contains(vouchedFor, peer.Name)) {
			p.awaiting = true
		}
	}
	if l.isUnsaved(r) {
		cluster.Standing, cluster.Placed = Standing{}, 0 // This node counts for nothing, and so not all do.
	}
	savers := newQuorum(l.config.Site, cluster, func(peer string) (Standing, bool) {
		receipt, saved := o.savedBy[peer]
		return receipt.standing, saved
	})
	p.durable = savers.confirms()
	p.stranded = !savers.allHosts && r.shutsOut && !o.allClear(cluster.Clear)
	return p
}

// waiting is the sites at which no node has saved the record, or some node that may still answer clients has not.
func (o *offer) waiting(own mesh.Site, peers []Peer) mesh.SiteSet {
	unheard, lacking := mesh.Everyone.Without(own), mesh.SiteSet(0)
	for _, peer := range peers {
		if _, saved := o.savedBy[peer.Name]; saved {
			unheard = unheard.Without(peer.Site)
		} else if peer.Answering || peer.Hosts {
			lacking = lacking.With(peer.Site)
		}
	}
	return unheard | lacking
}

// allClear reports whether each site is clear in every shard, on the word of this node or of one that has saved the record.
func (o *offer) allClear(own Standing) bool {
	for site, shards := range own {
		for _, receipt := range o.savedBy {
			shards |= receipt.clear[site]
		}
		if shards != placement.All {
			return false
		}
	}
	return true
}

func (l *List) hearOffer(from string, r record) {
	l.dropSilentFor(r)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(r)
	if l.owed[r.digest] == nil {
		l.owed[r.digest] = map[string]bool{}
	}
	l.owed[r.digest][from] = true
	if !l.isUnsaved(r) {
		l.confirmSaved(r)
	}
}

// confirmSaved tells whoever waits for a record that it is on this node's disk. The caller holds the lock.
func (l *List) confirmSaved(r record) {
	for name := range l.owed[r.digest] {
		cluster := l.cluster()
		l.config.Send(name, savedMessage(r, receipt{l.hasSeen(r), cluster.Standing, cluster.Clear, l.vouchedFor(), l.Stamp()}))
	}
	delete(l.owed, r.digest)
	for o, offered := range l.offers {
		if offered == r.digest {
			signal(o.changed)
		}
	}
}

func (l *List) hearSaved(from string, r record, got receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for o, offered := range l.offers {
		if offered == r.digest {
			o.savedBy[from] = got
			o.seen = o.seen || got.seen
			signal(o.changed)
		}
	}
}
