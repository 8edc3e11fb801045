package policy

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/problem"
)

// An approver may add a record and be cut off before anybody hears of it. Its maker could then be shut out, the list be searched
// for what to undo, and the record appear at the heal. So a wall or a revocation is confirmed only with a cutoff:
// a record that lists what those whom it shuts out had made by then. All else that they made is void, at any node and for ever.
//
// No confirmed record is void. A node confirms a record, or makes its cutoff, only once it has all that was confirmed before
// that record was durable. So either the cutoff lists the change, or the node that took the change sees that its maker is shut out.
//
// A restore gives up the cutoffs that its backup lacks, though an old disk may bring them back. So none from before
// the last restore voids what that restore found in force. A restore may be given up too, so none from after it voids a wall or a revocation from before.

// maker is on whose right a record was made. Those of earlier builds do not say, so only a restore makes them void.
type maker struct {
	ID      string    `json:"id"`
	Name    string    `json:"name"`
	Issued  time.Time `json:"issued"`
	Groups  []string  `json:"groups,omitempty"`
	Lifted  []string  `json:"lifted,omitempty"`  // the IDs of the walls that had once stood in the way
	Restore string    `json:"restore,omitempty"` // the last of the whole cluster
	Filed   []string  `json:"filed,omitempty"`   // the other names that a shared document had, which a wall may match

	held []holder // once it has been worked out
}

// cutoff follows a wall or a revocation.
type cutoff struct {
	Of      []byte   `json:"of"`                // that record's digest
	Keeps   []uint64 `json:"keeps,omitempty"`   // checksums, in order
	Restore string   `json:"restore,omitempty"` // as in a maker. It voids nothing that follows a later one.
}

func (c *cutoff) bar() (d digest) {
	copy(d[:], c.Of)
	return d
}

func (c *cutoff) lists(a *act) bool {
	_, found := slices.BinarySearch(c.Keeps, a.checksum)
	return found
}

func (l *List) makerOf(by *access.Caller, doc string) *maker {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &maker{by.ID, by.Name, by.Issued, by.Groups, l.access.LiftedWalls(by, doc), l.cutoffs.lastRestore, l.access.FiledNames(doc), nil}
}

// A holder is one credential, or else a name or a group.
type holder struct {
	id string
	access.Subject
}

var everyone = holder{id: "*"}

func holders(id string, names, groups []string) []holder {
	all := []holder{{id: strings.ToLower(id)}}
	for _, s := range access.Subjects(names, groups) {
		all = append(all, holder{Subject: s})
	}
	return slices.DeleteFunc(all, func(h holder) bool { return h == holder{} })
}

// An act is a record that has a maker.
type act struct {
	*maker
	checksum uint64
	doc      string // as in a record
	letsIn   bool
	// settings are the checksums of its maker's other settings. One act stands for them all in the index, since they may be very many.
	settings []uint64
}

func (r record) act() *act {
	return &act{maker: r.maker, checksum: r.checksum(), doc: r.doc, letsIn: !r.shutsOut || r.setting != nil}
}

// eachAct yields all that some acts of the index stand for.
func eachAct(acts []*act) iter.Seq[*act] {
	return func(yield func(*act) bool) {
		for _, a := range acts {
			if !yield(a) {
				return
			}
			for _, checksum := range a.settings {
				if !yield(&act{maker: a.maker, checksum: checksum, letsIn: true}) {
					return
				}
			}
		}
	}
}

func (a *act) holders() []holder {
	if a.held != nil {
		return a.held
	}
	return append(holders(a.ID, []string{a.Name}, a.Groups), everyone)
}

// A bar is a wall, a revocation, or a restore of the whole cluster.
type bar struct {
	digest     digest
	revocation *auth.Revocation // or nil
	wall       string
	docs       access.Reach
	restore    string
	shutsOut   []holder
}

// bar also gives those whom the record shuts out. The end of a share, or a setting, is no bar: a share or a team gives no right to make a record, and a restriction lists the shares that it keeps by itself.
func (r record) bar() (*bar, []holder) {
	switch {
	case r.restore != "":
		return &bar{digest: r.digest, restore: r.restore}, []holder{everyone}
	case !r.shutsOut || r.lifts || r.setting != nil:
		return nil, nil
	case r.revocation != nil:
		return &bar{digest: r.digest, revocation: r.revocation}, holders(r.revocation.ID, []string{r.revocation.Name}, nil)
	}
	wall := r.change()
	return &bar{digest: r.digest, wall: wall.ID, docs: wall.Reach()}, holders("", wall.Names, wall.Groups)
}

// ends reports whether the bar ends the right to an act by one of its holders. A caller may shut out itself.
func (b *bar) ends(a *act) bool {
	switch {
	case a.checksum == b.digest.checksum():
		return false
	case b.restore != "":
		return a.letsIn && a.Restore < b.restore
	case b.revocation != nil:
		return b.revocation.ID != "" || !a.Issued.After(b.revocation.At)
	}
	return (b.docs.Meets(a.doc) || slices.ContainsFunc(a.Filed, b.docs.Has)) && !slices.Contains(a.Lifted, b.wall)
}

// cutoffs finds the void records. They depend only on the set of records, and not on their order.
type cutoffs struct {
	acts map[holder][]*act
	bars map[holder][]*bar    // A wall is only under those who have acted, since it may name a thousand who never do.
	of   map[digest][]*cutoff // by their bar. Copies of a request at two sites may make one each.
	void map[uint64]bool

	settingsBy map[string]*act // the one that stands for each maker's

	walls   []*bar
	decoded map[digest]*bar // A large wall takes too long to decode each time.

	lastRestore  string
	lastFollowed string    // the last that an act has followed
	restored     []*cutoff // those of the last restore that has any
	restoredBy   string
}

func newCutoffs() cutoffs {
	return cutoffs{acts: map[holder][]*act{}, bars: map[holder][]*bar{}, of: map[digest][]*cutoff{}, void: map[uint64]bool{}, decoded: map[digest]*bar{},
		settingsBy: map[string]*act{}}
}

// barOf is record.bar, worked out once.
func (c *cutoffs) barOf(r record) (*bar, []holder) {
	if b := c.decoded[r.digest]; b != nil {
		return b, b.shutsOut
	}
	b, shutOut := r.bar()
	if b != nil {
		b.shutsOut, c.decoded[r.digest] = shutOut, b
	}
	return b, shutOut
}

func (c *cutoffs) keeps(b *bar, a *act) bool {
	for _, made := range c.of[b.digest] {
		overrules := func(later *cutoff) bool { return made.Restore < later.Restore && later.lists(a) }
		covers := a.Restore == made.Restore || a.letsIn && a.Restore < made.Restore
		if covers && !made.lists(a) && !slices.ContainsFunc(c.restored, overrules) {
			return false
		}
	}
	return true
}

// against gives the bars that end the right to a record.
func (c *cutoffs) against(r record) []*bar {
	if r.maker == nil {
		return nil
	}
	return c.againstAct(r.act())
}

func (c *cutoffs) againstAct(a *act) (bars []*bar) {
	for _, h := range a.holders() {
		for _, b := range c.bars[h] {
			if b.ends(a) {
				bars = append(bars, b)
			}
		}
	}
	return bars
}

// endedBy gives the acts to which a record ends the right.
func (c *cutoffs) endedBy(r record) (b *bar, acts []*act) {
	b, shutOut := c.barOf(r)
	for _, h := range shutOut {
		for a := range eachAct(c.acts[h]) {
			if b.ends(a) {
				acts = append(acts, a)
			}
		}
	}
	return b, acts
}

// judge reports whether it has made an act void.
func (c *cutoffs) judge(b *bar, a *act) bool {
	if c.keeps(b, a) || c.void[a.checksum] {
		return false
	}
	slog.Warn("a share, wall, revocation or setting is void: it had not been confirmed when its maker was shut out", "by", a.Name, "doc", a.doc)
	c.void[a.checksum] = true
	return true
}

// last sorts no earlier than any restore that a record names.
func (c *cutoffs) last() string { return max(c.lastRestore, c.lastFollowed) }

func (c *cutoffs) indexAct(a *act) {
	c.lastFollowed = max(c.lastFollowed, a.Restore)
	for _, h := range a.holders() {
		if c.acts[h] == nil && h.id == "" {
			for _, wall := range c.walls {
				if slices.Contains(wall.shutsOut, h) {
					c.bars[h] = append(c.bars[h], wall)
				}
			}
		}
		c.acts[h] = append(c.acts[h], a)
	}
}

func (c *cutoffs) indexSetting(a *act) {
	key := strings.Join(append([]string{a.ID, a.Restore}, a.Lifted...), "\n") // A credential's ID implies the rest.
	if first := c.settingsBy[key]; first != nil {
		a.maker, first.settings = first.maker, append(first.settings, a.checksum)
		return
	}
	a.maker = new(*a.maker) // Others may be reading the record's.
	a.held, c.settingsBy[key] = a.holders(), a
	c.indexAct(a)
}

func (c *cutoffs) indexBar(b *bar) {
	if b.wall != "" {
		c.walls = append(c.walls, b)
	}
	for _, h := range b.shutsOut {
		if b.wall == "" || c.acts[h] != nil {
			c.bars[h] = append(c.bars[h], b)
		}
	}
}

// noteCutoffs takes each record once, and reports whether that changes which earlier ones are void. The caller holds the lock.
func (l *List) noteCutoffs(r record) (changesEarlier bool) {
	c := &l.cutoffs
	c.lastRestore = max(c.lastRestore, r.restore)
	if r.maker != nil {
		a := r.act()
		if r.setting != nil {
			c.indexSetting(a)
		} else {
			c.indexAct(a)
		}
		for _, b := range c.againstAct(a) {
			c.judge(b, a)
		}
	}
	if b, _ := c.barOf(r); b != nil {
		c.indexBar(b)
	}
	if r.cutoff != nil {
		c.of[r.cutoff.bar()] = append(c.of[r.cutoff.bar()], r.cutoff)
		r, _ = l.records.find(r.cutoff.bar())
	}
	b, acts := c.endedBy(r)
	if of := c.of[r.digest]; r.restore != "" && of != nil && r.restore >= c.restoredBy {
		c.restored, c.restoredBy = of, r.restore
		changesEarlier = l.reinstate()
	}
	for _, a := range acts {
		changesEarlier = c.judge(b, a) || changesEarlier
	}
	return changesEarlier
}

// reinstate judges the void records again, and reports whether any is void no more.
func (l *List) reinstate() (found bool) {
	c := &l.cutoffs
	for r := range l.records.all {
		voids := func(b *bar) bool { return !c.keeps(b, r.act()) }
		if c.void[r.checksum()] && !slices.ContainsFunc(c.against(r), voids) {
			delete(c.void, r.checksum())
			l.apply(r)
			found = true
		}
	}
	for a := range eachAct(slices.Collect(maps.Values(c.settingsBy))) {
		if c.void[a.checksum] && !slices.ContainsFunc(c.againstAct(a), func(b *bar) bool { return !c.keeps(b, a) }) {
			delete(c.void, a.checksum)
			found = true
		}
	}
	return found
}

// inForce yields the records that are not void. The caller holds the lock.
func (l *List) inForce(yield func(record) bool) {
	l.records.all(func(r record) bool { return l.cutoffs.void[r.checksum()] || yield(r) })
}

// checkFinal is for a record that has just become durable. It returns nil if that can never be void.
// IsRepeat says that an earlier copy of the request made it, so that its maker may have been shut out since.
func (l *List) checkFinal(ctx context.Context, r record, o *offer, isRepeat bool) error {
	if !l.hasAllOfSavers(o) && l.awaitAsOf(ctx, time.Now(), currentFor) != nil {
		return errNotDurable
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &l.cutoffs
	for _, b := range c.against(r) {
		if wasKept := isRepeat && c.of[b.digest] != nil && c.keeps(b, r.act()); !wasKept && !c.void[b.digest.checksum()] {
			return errBarred
		}
	}
	if l.mayBeLate(r) {
		return errLate
	}
	return nil
}

var errLate = problem.New(problem.Behind, "the document's matter was changed while the share was under way, so the share may not stand: send it again")

// mayBeLate is true of a share that a restriction may leave out, which takes the place of a cutoff.
func (l *List) mayBeLate(r record) bool {
	return r.doc != "" && l.access.MayBeLate(*r.change())
}

// hasAllOfSavers reports whether the list is known to have all that each node had when it saved an offered record.
func (l *List) hasAllOfSavers(o *offer) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for peer, receipt := range o.savedBy {
		if receipt.stamp == 0 || !l.gate.covers(peer, receipt.stamp) {
			return false
		}
	}
	return true
}

// CutOff follows the Offer of a wall or a revocation, before its client is told that it is confirmed.
// It returns once the cutoff is durable, and at once for any other record.
func (l *List) CutOff(ctx context.Context, confirmed Outcome) error {
	c, by := l.cutoffFor(confirmed.record)
	if c == nil {
		return nil
	}
	r, err := encodeRecord(content{Cutoff: c, By: by})
	if err == nil {
		_, err = l.confirm(ctx, r, time.Now(), false)
	}
	return err
}

func (l *List) cutoffFor(d digest) (c *cutoff, by string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, _ := l.records.find(d)
	if earlier := l.cutoffs.of[d]; earlier != nil {
		return earlier[0], r.by
	}
	return l.cutoffs.following(r), r.by
}

// following gives a cutoff that keeps all that the list has, or nil for a record that is no bar. A restore's lists all that is in force.
func (c *cutoffs) following(r record) *cutoff {
	b, acts := c.endedBy(r)
	if b == nil {
		return nil
	}
	if b.restore != "" {
		acts = slices.DeleteFunc(slices.Collect(eachAct(c.acts[everyone])), func(a *act) bool { return c.void[a.checksum] })
	}
	var keeps []uint64
	for _, a := range acts {
		keeps = append(keeps, a.checksum)
	}
	slices.Sort(keeps)
	return &cutoff{r.digest[:], slices.Compact(keeps), max(c.lastRestore, r.restore)}
}
