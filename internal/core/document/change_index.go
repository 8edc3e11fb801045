package document

import (
	"errors"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// The index of changes leads from a position in a log to the document that has it. See package change.
//
// The law: every position of a saved record or tombstone has a row, written in the same batch. A row is only a hint,
// and the record decides. So one that outlives its position does no harm, as when an earlier build has saved the record.

// NoteChange records the news of the entry that has just been applied from a site's log.
func (s *Set) NoteChange(d *Document, news change.News, site mesh.Site, at Position) {
	if d.isCompanion {
		news = change.News{Kinds: change.KindsOf(change.Silent)}
	}
	d.positions.Note(news, site, at.Applied()[site])
	s.touch(d, at)
}

func (t Tables) changeKey(site mesh.Site, seq uint64) []byte { return t.Changes.Key(uint64(site), seq) }

// moveRows is given a document's rows on the disk, and those that it is to have.
// A companion's rows name its owner, since the name of a version may say something that an erasure must remove.
func (t Tables) moveRows(batch *kv.Batch, name string, before, after []change.Row) {
	for _, row := range before {
		if !slices.ContainsFunc(after, row.SameEntry) {
			batch.Delete(t.changeKey(row.Site, row.Seq))
		}
	}
	for _, row := range after {
		if !slices.ContainsFunc(before, row.SameEntry) { // An entry can only lose kinds.
			batch.Set(t.changeKey(row.Site, row.Seq), append([]byte{byte(row.Kinds)}, ownerOf(name)...))
		}
	}
}

func rowsOf(m *pb.Document) []change.Row {
	positions := change.PositionsFrom(m)
	return positions.Rows()
}

func (t tombstone) rows(name string) []change.Row {
	positions := t.positions(name)
	return positions.Rows()
}

func (t tombstone) positions(name string) (positions change.Positions) {
	kind := change.Erased
	if ownerOf(name) != name {
		kind = change.Silent
	}
	for site, seq := range t.erasedAt {
		positions.Note(change.News{Kinds: change.KindsOf(kind)}, mesh.Site(site), seq)
	}
	return positions
}

// dropRows removes those of the saved records that erasing a name ends. A record that cannot be read leaves its rows behind.
func (t Tables) dropRows(batch *kv.Batch, name string) {
	if m, _ := t.Record(name); m != nil {
		t.moveRows(batch, name, rowsOf(m), nil)
	}
	_ = t.eachRecord(name+"~", func(companion string, m *pb.Document) bool {
		isCovered := strings.HasPrefix(companion, name+"~")
		if isCovered {
			t.moveRows(batch, companion, rowsOf(m), nil)
		}
		return isCovered
	})
}

// ChangeQuery asks for the changes of some kinds that lie beyond a place.
type ChangeQuery struct {
	After change.Place
	Kinds change.Kinds
	Limit int       // at least 1
	First mesh.Site // whose log is read first. An asker varies it, so that a busy log keeps no other waiting.
	// Unshown says that no client is told of the page's versions. So a site that is cut off may still serve earlier ones.
	Unshown bool
}

// Changes is a page that is still to be read. Read may be called once, on any goroutine.
type Changes struct {
	set    *Set
	query  ChangeQuery
	page   change.Page
	onDisk bool
	found  []foundChange
}

type foundChange struct {
	change.Change
	version Version
}

// Changes begins a page. It is told the entries that the checkpoint on the disk has applied. The Set must not be Listing.
//
// The rows tell of the saved entries, and the records that are still to be saved tell of all later ones. A page reads only one
// of the two. A position that moves meanwhile moves beyond the page's end, and so is on a later page.
func (s *Set) Changes(q ChangeQuery, saved mesh.Vector, at Position) *Changes {
	c := &Changes{set: s, query: q, page: change.Page{From: q.After, Through: q.After}}
	end := change.After(q.After.Timeline, saved)
	if c.onDisk = !q.After.Includes(end); c.onDisk {
		c.page.More = saved != at.Applied()
	} else if end = change.After(q.After.Timeline, at.Applied()); !q.After.Includes(end) {
		c.findUnsaved()
	}
	c.page.Through.Steps = q.After.Steps.Join(end.Steps)
	return c
}

func (c *Changes) isWanted(one *change.Change) bool {
	return c.query.Kinds.Has(one.Kind) && !c.query.After.Passed(one)
}

func (c *Changes) add(name string, changes []change.Change, version Version) {
	for _, one := range changes {
		one.Doc = name
		c.found = append(c.found, foundChange{one, version})
	}
}

func (c *Changes) findUnsaved() {
	s, wanted := c.set, c.isWanted
	s.eachUnsaved(func(d *Document) {
		if changes := d.positions.Changes(wanted); len(changes) > 0 {
			if !c.query.Unshown {
				d.Show()
			}
			c.add(d.name, changes, d.VersionAt(d.version))
		}
	})
	for name, t := range s.erasures.pending {
		positions := t.positions(name)
		c.add(name, positions.Changes(wanted), Version{})
	}
}

// ErrMoved means that the replica stopped, or took a snapshot, while a page was read. The place is still good.
var ErrMoved = errors.New("the replica has changed under a page of its changes")

// Read finishes the page. It is given the way to name a version.
func (c *Changes) Read(spell func(doc string, v Version) string) (change.Page, error) {
	if c.onDisk {
		err := c.findSaved()
		if c.set.closed.Load() { // Its rows may have been deleted.
			err = ErrMoved
		}
		if err != nil {
			return change.Page{}, err
		}
	}
	c.sortAndCut()
	for _, one := range c.found {
		if one.Kind != change.Erased {
			one.Version = spell(one.Doc, one.version)
		}
		c.page.Changes = append(c.page.Changes, one.Change)
	}
	return c.page, nil
}

// turnOf says how many logs are read before a site's.
func (c *Changes) turnOf(site mesh.Site) int { return int(site+mesh.Sites-c.query.First) % mesh.Sites }

// endAt ends the page at a step of one log, before the logs that are read after that.
func (c *Changes) endAt(site mesh.Site, step uint64) {
	for other := range mesh.Everyone.All() {
		if c.turnOf(other) > c.turnOf(site) {
			c.page.Through.Steps[other] = c.page.From.Steps[other]
		}
	}
	c.page.Through.Steps[site], c.page.More = max(step, c.page.From.Steps[site]), true
}

func (c *Changes) sortAndCut() {
	slices.SortFunc(c.found, func(a, b foundChange) int {
		if a.Site != b.Site {
			return c.turnOf(a.Site) - c.turnOf(b.Site)
		}
		return int(a.Step() - b.Step())
	})
	if len(c.found) > c.query.Limit {
		c.found = c.found[:c.query.Limit]
		last := &c.found[len(c.found)-1]
		c.endAt(last.Site, last.Step())
	}
}

// rowsPerChange bounds the rows that a page passes over, if few are of the kinds that it wants.
const rowsPerChange = 16

func (c *Changes) findSaved() error {
	t, rowsLeft := c.set.tables, rowsPerChange*c.query.Limit
	for turn := range mesh.Site(mesh.Sites) {
		site := (c.query.First + turn) % mesh.Sites
		var failure error
		isFull := false
		from, to := c.page.From.NextEntry(site), c.page.Through.NextEntry(site)
		if from >= to {
			continue
		}
		err := t.Disk.Scan(t.changeKey(site, from), t.changeKey(site, to), func(key, row []byte) bool {
			seq := kv.LastNumber(key)
			if isFull = rowsLeft == 0 || len(c.found) >= c.query.Limit; isFull {
				c.endAt(site, (&change.Change{Seq: seq}).Step()-1)
				return false
			}
			if rowsLeft--; len(row) > 0 && change.Kinds(row[0])&c.query.Kinds != 0 {
				failure = c.findAt(string(row[1:]), change.Kinds(row[0]), site, seq)
			}
			return failure == nil
		})
		if err = errors.Join(err, failure); err != nil || isFull {
			return err
		}
	}
	return nil
}

// findAt follows one row to its record or its tombstone.
func (c *Changes) findAt(name string, kinds change.Kinds, site mesh.Site, seq uint64) error {
	isHere := func(one *change.Change) bool { return one.Site == site && one.Seq == seq && c.isWanted(one) }
	if kinds.Has(change.Erased) {
		t, _, err := c.set.tables.tombstone(name)
		positions := t.positions(name)
		c.add(name, positions.Changes(isHere), Version{})
		return err
	}
	m, err := c.set.tables.Record(name)
	positions := change.PositionsFrom(m)
	c.add(name, positions.Changes(isHere), forks(mapped(m.GetForks(), forkFrom)).versionOf(pb.Vector(m.GetVersion())))
	return err
}
