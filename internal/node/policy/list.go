// Package policy keeps the list of revocations, walls, shares and settings at every node, apart from the shards,
// so that nothing a client does to a document can delay them.
//
// The list only grows and has no order, so nodes need no agreement: each keeps the union of all
// that it has heard. A record is enforced as soon as a node hears of it. Nodes also compare their lists regularly, which repairs any loss.
//
// Three rules tie the list to the documents:
//
//   - A record is confirmed once every shard has two replicas, which could commit together, on nodes that have saved it (quorum.go).
//   - A node acts on a message about a shard only when it has all that its sender's list had (gate.go). Every later edit
//     is committed by a node that has the record, so the record reaches each node before the edit does.
//   - A node knows up to when its list is whole, from comparisons with such a pair of any one shard (compare.go).
//     It honours no credential until that is after its start, and allows no change unless it is recent.
//     Until then, what shuts someone out is only proposed (proposal.go).
//
// Two more keep its changes in order: only another site adds a caller's change (approver.go), and only if nothing has overtaken it (versions.go).
// What has not been confirmed by the time that its maker is shut out is void (cutoff.go).
// The list also says whether the whole cluster was restored from a backup, and has yet to be reopened (restores.go).
// Lists that have been through different restores are not merged (lineage.go).
// Matters and filings are settings, which change, and which are too many to keep in memory whole (setting.go).
package policy

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/wire"
)

const (
	// retryEvery spaces out the messages and writes that somebody is waiting for.
	retryEvery = 100 * time.Millisecond
	// compareEvery spaces out the comparisons of a current list with the other nodes' lists.
	compareEvery = 500 * time.Millisecond
	forgetEvery  = time.Minute
	// mostComparisons in a second keeps a node's waiting requests from becoming the other nodes' load.
	mostComparisons = 25
)

// Peer is another node of the cluster.
type Peer struct {
	Name      string
	Site      mesh.Site
	Answering bool
	Hosts     bool // some of its site's shards
}

// Cluster is what a node knows of the others at one moment.
type Cluster struct {
	Peers []Peer
	// Placed is the sites at which every shard has a host.
	Placed mesh.SiteSet
	// Hosts and Standing are this node's own.
	Hosts    bool
	Standing Standing
	// Clear has, for each site, those of this node's shards in which that site answers, or has been dropped.
	// In any other, the site may have logged changes that nobody has heard of, and that would be committed at its return.
	Clear Standing
}

// Config connects a list to its node. Its functions must not block, nor call the list. Send may lose a message.
type Config struct {
	Site    mesh.Site
	Disk    kv.Disk
	Format  *wire.Switch
	Send    func(to string, message []byte)
	Cluster func() Cluster
	// DropSilent asks this node's replicas to drop the sites that are not clear. It lasts for a moment.
	DropSilent func()
	// Caps, unless it is nil, is told of each change of a cap before any other node hears that this one has it.
	Caps *pool.Caps
}

// Enforcer refuses revoked credentials. An [*auth.Verifier] is one.
type Enforcer interface {
	SetRevocations(...*auth.RevocationSet)
	HasSeen(auth.Revocation) bool
}

// List is one node's copy. It is safe for concurrent use.
type List struct {
	config    Config
	run       uint64 // tells answers to this process from answers to an earlier one
	opened    time.Time
	asOf      atomic.Int64  // since opened; zero until the list is complete
	trusted   atomic.Uint64 // the placement.Set for which this node's word counts
	toSave    chan struct{}
	toCompare chan struct{}
	access    access.Table
	revoked   atomic.Pointer[auth.RevocationSet] // without what is only proposed
	byCallers auth.RevocationSet                 // those that say who made them, as none from version 0.1 does
	gate      gate
	restores  restores

	mu        sync.Mutex
	records   set
	revokedBy map[string]int // how many revocations each name has made or proposed
	growth    growth
	cutoffs   cutoffs
	undecided map[digest]*pending
	unsaved   map[digest]record
	enforcer  Enforcer
	answers   map[string]answer
	answered  map[string]time.Time // when this node last answered each peer's comparison
	changed   chan struct{}        // closed when the list grows, or asOf moves
	histories map[Subject]*history
	offers    map[*offer]digest          // a retry may offer a record while the first attempt still does
	owed      map[digest]map[string]bool // the peers to tell once a record is on disk

	answeredAtLength map[string]time.Time

	unsavedSettings  map[uint64][]byte // by their checksums
	settingsOutdated bool              // access lacks a change of which are void
	settingsAtReturn int               // how many it had when it last returned memory
	partsMoved       map[string]int    // for each peer whose last answer was partial
	readingFor       map[string]bool   // those whose answer is being read from the disk

	origin        origin
	isOriginSaved bool // the disk has a note of one that is not inUse

	mayBeGivenUp   bool // its disk has been through a restore, and it is not yet complete
	wanted         *wantedList
	adoptedAt      time.Duration // as in a round
	undeleted      []record      // given up, and still on the disk
	givenUp        givenUpNote
	unsavedGivenUp *givenUpNote
}

var keyPrefix = []byte("n/policy/")

func (r record) key() []byte {
	if r.setting != nil {
		return settingsTable.Key(r.checksum())
	}
	return slices.Concat(keyPrefix, r.digest[:])
}

func newList(config Config) *List {
	l := &List{
		config: config, run: rand.Uint64(), opened: time.Now(), cutoffs: newCutoffs(),
		toSave: make(chan struct{}, 1), toCompare: make(chan struct{}, 1), changed: make(chan struct{}), histories: map[Subject]*history{},
		unsaved: map[digest]record{}, undecided: map[digest]*pending{}, answers: map[string]answer{}, answered: map[string]time.Time{},
		revokedBy: map[string]int{}, offers: map[*offer]digest{}, owed: map[digest]map[string]bool{}, answeredAtLength: map[string]time.Time{},
		unsavedSettings: map[uint64][]byte{}, partsMoved: map[string]int{}, readingFor: map[string]bool{},
	}
	l.revoked.Store(new(auth.RevocationSet))
	l.restores.isConfirmed = map[string]bool{}
	return l
}

// Open reads what is on disk. Call Run next.
func Open(config Config) (*List, error) {
	l := newList(config)
	l.access.BindCaps(config.Caps)
	err := config.Disk.Scan(keyPrefix, kv.After(keyPrefix), func(_, value []byte) bool {
		r, err := decodeRecord(value)
		if err != nil {
			slog.Error("a revocation, wall or share on disk is unreadable, and will be fetched again from the other nodes", "error", err)
		} else {
			l.take(r)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("reading the revocations, walls and shares: %w", err)
	}
	if err := cmp.Or(l.readSettings(), l.loadTrust(), l.loadOrigin(), l.loadGivenUp()); err != nil {
		return nil, fmt.Errorf("reading the revocations, walls and shares: %w", err)
	}
	l.mayBeGivenUp = len(l.restores.isConfirmed) > 0
	l.enforce()
	l.gate.setOwn(l.records.stamp())
	l.growth.note(l.Stamp(), nil)
	return l, nil
}

// Run saves the list and compares it with the other nodes' lists, until ctx ends.
func (l *List) Run(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { l.keepSaving(ctx) })
	for pace := rate.NewLimiter(mostComparisons, 2); pace.Wait(ctx) == nil; {
		holding := l.gate.expire()
		hurried := holding || !l.currentAt(time.Now().Add(compareEvery/2))
		l.compare(hurried)
		l.retrySettings()
		l.returnMemory()
		pause := compareEvery
		if hurried {
			pause = retryEvery
		}
		select {
		case <-time.After(pause):
		case <-l.toCompare:
		case <-ctx.Done():
			return
		}
	}
}

// Access is the walls and shares in the list, now and as it grows.
func (l *List) Access() *access.Table { return &l.access }

// Revocations returns them, newest first.
func (l *List) Revocations() []auth.Revocation {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := l.revocations()
	slices.SortFunc(all, func(a, b auth.Revocation) int { return b.At.Compare(a.At) })
	return all
}

// revocations is those in force. The caller holds the lock.
func (l *List) revocations() (all []auth.Revocation) {
	for r := range l.inForce {
		if r.revocation != nil {
			all = append(all, *r.revocation)
		}
	}
	return all
}

// RevokedSinceVersion01 reports whether a name has a revocation that was not imported from that version. It never waits.
func (l *List) RevokedSinceVersion01(name string) bool { return l.byCallers.Has("", name, time.Time{}) }

// Enforce gives the list to e, now and whenever it grows.
func (l *List) Enforce(e Enforcer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enforcer = e
	l.enforce()
}

// Bars reports whether a caller has lost the right to change a document or, for "", any. It never waits.
func (l *List) Bars(c *access.Caller, doc string) bool {
	return l.revoked.Load().Has(c.ID, c.Name, c.Issued) || l.access.Bars(c, doc)
}

// enforce passes on the revocations, and what is proposed. The caller holds the lock.
func (l *List) enforce() {
	revocations, changes := l.proposed()
	l.access.SetProposed(changes)
	if l.enforcer != nil {
		l.enforcer.SetRevocations(l.revoked.Load(), auth.NewRevocationSet(revocations...))
	}
}

// add enforces records at once, and has them saved. The caller holds the lock.
func (l *List) add(records ...record) {
	var added []record
	revoked, before := false, l.revoked.Load()
	for _, r := range records {
		if !r.spent() && l.take(r) {
			l.noteUnsaved(r)
			added = append(added, r)
			revoked = revoked || r.revocation != nil
			signal(l.toSave)
		}
	}
	if len(added) == 0 {
		return
	}
	if revoked || len(l.undecided) > 0 || l.revoked.Load() != before {
		l.enforce()
	}
	l.announce(added)
	l.decide()
	l.wake()
}

func (l *List) noteUnsaved(r record) {
	if r.setting != nil {
		l.unsavedSettings[r.checksum()] = r.encoded
	} else {
		l.unsaved[r.digest] = r
	}
}

func (l *List) isUnsaved(r record) bool {
	_, unsaved := l.unsaved[r.digest]
	return unsaved || r.setting != nil && l.unsavedSettings[r.checksum()] != nil
}

// wake has those who wait look again. The caller holds the lock.
func (l *List) wake() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// take reports whether the record is new.
func (l *List) take(r record) bool {
	if !l.records.add(r) {
		return false
	}
	if l.noteCutoffs(r) {
		defer l.applyAfresh()
	}
	if void := l.cutoffs.void[r.checksum()]; r.setting != nil {
		change := *r.setting
		change.Void = void
		l.access.ApplySetting(change)
	} else if !void {
		l.apply(r)
	}
	return true
}

func (l *List) apply(r record) {
	l.noteVersion(r)
	l.restores.note(r)
	if change := r.change(); change != nil {
		l.access.Apply(*change)
	}
	if r.revocation != nil {
		l.revoked.Load().Add(*r.revocation)
		l.revokedBy[r.by]++
		if r.by != "" && r.revocation.Name != "" {
			l.byCallers.Add(*r.revocation)
		}
	}
	if r.cutoff != nil {
		l.revokedBy[r.by] += len(r.cutoff.Keeps) / keepsPerRevocation
	}
	if r.proposal != nil {
		p := newPending(r)
		l.undecided[r.digest] = p
		if p.record.revocation != nil {
			l.revokedBy[p.by.Name]++
		}
	}
}

// applyAfresh takes back the records that have become void. That is rare, and nothing else is ever taken back.
func (l *List) applyAfresh() {
	var changes []access.Change
	clear(l.histories)
	for r := range l.inForce {
		l.noteVersion(r)
		if change := r.change(); change != nil {
			changes = append(changes, *change)
		}
	}
	l.access.Replace(changes)
	l.applySettingsAfresh()
	l.revoked.Store(auth.NewRevocationSet(l.revocations()...))
}

// forgetSpent keeps the list from growing with every sign-out. A node whose clock
// was wrong gets the records back from the others, as it would any that it lacks.
func (l *List) forgetSpent() error {
	var batch kv.Batch
	l.mu.Lock()
	for _, r := range l.records.removeSpent() {
		batch.Delete(r.key())
	}
	if len(batch) > 0 {
		l.revoked.Store(auth.NewRevocationSet(l.revocations()...))
		l.enforce()
		l.announce(nil)
	}
	l.mu.Unlock()
	if len(batch) == 0 {
		return nil
	}
	return l.config.Disk.Commit(batch)
}

func (l *List) hasSeen(r record) bool {
	return l.enforcer != nil && r.revocation != nil && l.enforcer.HasSeen(*r.revocation)
}

func (l *List) keepSaving(ctx context.Context) {
	var retry <-chan time.Time
	forgetting := time.Tick(forgetEvery)
	for {
		select {
		case <-l.toSave:
		case <-retry:
		case <-forgetting:
			if err := l.forgetSpent(); err != nil {
				slog.Warn("cannot remove old sign-outs from the disk", "error", err)
			}
		case <-ctx.Done():
			return
		}
		err := l.save()
		if err != nil && retry == nil {
			slog.Error("cannot save a revocation, wall or share; it is enforced all the same", "error", err)
		}
		retry = nil
		if err != nil {
			retry = time.After(retryEvery)
		}
	}
}

// EachUnsaved visits the rows that are in force and not yet on the disk. With any later view of that, they are the whole list.
func (l *List) EachUnsaved(visit func(key, value []byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.unsaved {
		visit(r.key(), r.encoded)
	}
	for checksum, encoded := range l.unsavedSettings {
		visit(settingsTable.Key(checksum), encoded)
	}
}

// save holds no lock while it writes, so a slow disk delays neither enforcement nor answers to other nodes.
func (l *List) save() error {
	var batch kv.Batch
	var saved []record
	l.mu.Lock()
	deleted := len(l.undeleted)
	for _, r := range l.undeleted {
		batch.Delete(r.key())
	}
	note := l.unsavedGivenUp
	if note != nil {
		row, _ := json.Marshal(note)
		batch.Set(keyGivenUp, row)
	}
	for _, r := range l.unsaved {
		batch.Set(r.key(), r.encoded)
		saved = append(saved, r)
	}
	savedSettings := slices.Collect(maps.Keys(l.unsavedSettings))
	for _, checksum := range savedSettings {
		batch.Set(settingsTable.Key(checksum), l.unsavedSettings[checksum])
	}
	gathered := l.awaitsImported() && l.Complete()
	settled := l.isOriginSaved && l.origin == inUse
	l.mu.Unlock()
	if settled { // In one write with the record of a restore, if there was one.
		batch.Delete(keyOrigin)
	}
	if gathered {
		batch.Delete(keyImportedIn)
	}
	if len(batch) == 0 {
		return nil
	}
	err := l.config.Disk.Commit(batch)
	if err != nil {
		return err
	}
	if gathered {
		l.trusted.Store(uint64(placement.All))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isOriginSaved, l.undeleted = l.isOriginSaved && !settled, l.undeleted[deleted:]
	if l.unsavedGivenUp == note {
		l.unsavedGivenUp = nil
	}
	for _, r := range saved {
		delete(l.unsaved, r.digest)
		l.confirmSaved(r)
	}
	l.noteSaved(savedSettings)
	return nil
}

// signal wakes whoever waits on a channel of capacity one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
