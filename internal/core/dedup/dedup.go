// Package dedup remembers which edit IDs a shard has seen, with what content, and what each was charged.
// So it is both the guard against applying a retry twice and the ledger.
//
// A record starts in memory (Recent), when its entry is logged. Once no further copy of the edit can
// turn up it is final, and moves to the disk (Archive). Nothing waits for the whole archive: a replica that lacks it
// asks another for the few IDs that it needs. Records expire there, under the laws in expire.go.
package dedup

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Key is an edit ID within its document.
type Key struct{ Doc, ID string }

// Record is what is remembered of one logged copy of an edit.
type Record struct {
	Key
	Content uint32    // a hash, which tells a retry from a different edit under the same ID
	Site    mesh.Site // whose log holds the entry
	Seq     uint64    // and where
	Op      pool.Op
	// Extension must follow from the entry's own, or from its op's. It outlasts an erasure, so it must hold no words.
	Extension wire.Extension
	// Made is the version that the edit made, if every retry must be told just that. Its ID must not be a counted one.
	Made *mesh.Vector
	// Number is more than the count of edits in any base that a retry can have. It is zero if the ID and its content must be kept for ever.
	Number uint64

	applied   bool
	pays      bool    // it is applied, and no other copy pays instead
	copied    bool    // another copy has been added beside it
	forgotten bool    // its ID has expired, and it is only a row of the ledger
	next      *Record // another copy under the same key
}

func (r *Record) Applied() bool { return r.applied }

// IsCharged reports whether the record is a row of the ledger. So is a losing copy that paid a debt, since that is never refunded.
func (r *Record) IsCharged() bool {
	return (r.pays || r.Op.PaysDebt()) && r.Op.IsCharge() && r.Op.Tokens > 0
}

// lastsAsLedger reports whether the record is kept for as long as its day's ledger.
func (r *Record) lastsAsLedger() bool { return r.IsCharged() || r.Op.Overrun() > 0 }

// holdsID is false for a record that is only a row of the ledger, such as that of a debt that was paid in an entry of its own.
func (r *Record) holdsID() bool { return r.ID != "" && !r.forgotten }

// Recent holds the records of the edits that are logged or applied, and not yet in two sites' archives.
// The zero value is empty.
type Recent struct {
	byKey   map[Key]*Record
	largest int // the most keys since byKey was made

	evicted mesh.Vector           // the entries whose records have left
	applied [mesh.Sites][]*Record // each site's beyond that, in order
}

// Add takes in the record of an entry that has just been logged.
func (rs *Recent) Add(r *Record) {
	if rs.byKey == nil {
		rs.byKey = map[Key]*Record{}
	}
	r.next, rs.byKey[r.Key] = rs.byKey[r.Key], r
	if r.next != nil {
		r.copied, r.next.copied = true, true
	}
}

// AddPayment takes in an applied entry that holds no edit, and pays a debt or records an overrun.
func (rs *Recent) AddPayment(site mesh.Site, seq uint64, op pool.Op) {
	rs.applied[site] = append(rs.applied[site], &Record{Site: site, Seq: seq, Op: op, applied: true})
}

// Remove undoes Add.
func (rs *Recent) Remove(r *Record) {
	first := rs.byKey[r.Key]
	if first == r && r.next == nil {
		delete(rs.byKey, r.Key)
	} else if first == r {
		rs.byKey[r.Key] = r.next
	}
	for other := first; other != nil; other = other.next {
		if other.next == r {
			other.next = r.next
		}
	}
}

// Copies yields the records under a key, the last to be added first.
func (rs *Recent) Copies(key Key) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for r := rs.byKey[key]; r != nil && yield(r); r = r.next {
		}
	}
}

// Rivals yields the records that have the same ID as r, and another content.
func (rs *Recent) Rivals(r *Record) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		if !r.copied {
			return // Most have no other copy, and the map is seldom in the cache.
		}
		for other := range rs.Copies(r.Key) {
			if other.Content != r.Content && !yield(other) {
				return
			}
		}
	}
}

// Payer is the applied copy that the ledger charges, or nil if there is none in memory.
func (rs *Recent) Payer(key Key) *Record {
	for r := range rs.Copies(key) {
		if r.pays {
			return r
		}
	}
	return nil
}

// Apply notes that a record's entry has been applied, and sees to it that its ID is charged once. If another copy was
// applied before, one of the two is the loser, whose charge the caller must refund. Copies are concurrent, so they come
// from different sites. Whatever their order here, the dearest pays, and among equals the lowest site's.
func (rs *Recent) Apply(r *Record) (payer, loser *Record) {
	var earlier *Record
	if r.copied {
		earlier = rs.Payer(r.Key)
	}
	r.applied, r.pays = true, true
	rs.applied[r.Site] = append(rs.applied[r.Site], r)
	if earlier == nil {
		return r, nil
	}
	payer, loser = earlier, r
	if cmp.Or(cmp.Compare(earlier.Op.Tokens, r.Op.Tokens), cmp.Compare(r.Site, earlier.Site)) < 0 {
		payer, loser = r, earlier
	}
	loser.pays = false
	return payer, loser
}

// drop forgets the applied records up to the given entries, and visits each.
func (rs *Recent) drop(through mesh.Vector, visit func(*Record)) {
	rs.largest = max(rs.largest, len(rs.byKey))
	for site, records := range rs.applied {
		dropped := between(records, 0, through[site])
		for _, r := range dropped {
			rs.Remove(r)
			visit(r)
		}
		rs.applied[site] = slices.Clone(records[len(dropped):])
	}
	rs.evicted = rs.evicted.Join(through)

	// A map never shrinks, and records pile up while a member of the view is silent.
	if rs.largest > 1024+4*len(rs.byKey) {
		rs.byKey, rs.largest = maps.Collect(maps.All(rs.byKey)), 0
	}
}

// between returns those of one site's records that are in (after, through].
func between(records []*Record, after, through uint64) []*Record {
	beyond := func(seq uint64) int {
		i, _ := slices.BinarySearchFunc(records, seq+1, func(r *Record, seq uint64) int { return cmp.Compare(r.Seq, seq) })
		return i
	}
	return records[beyond(after):beyond(max(after, through))]
}

// Write encodes the applied records, for a checkpoint.
func (rs *Recent) Write(w *wire.Writer) {
	w.Vector(rs.evicted)
	for _, records := range rs.applied {
		writeRecords(w, records)
	}
}

// Read undoes Write, into an empty Recent.
func (rs *Recent) Read(r *wire.Reader) {
	rs.evicted = r.Vector()
	for site := range mesh.Everyone.All() {
		rs.applied[site] = readRecords(r, site)
		for _, record := range rs.applied[site] {
			if record.holdsID() {
				rs.Add(record)
			}
		}
	}
}

const (
	flagPays = 1 << iota
	flagMade // since format 12, as are the next
	flagNumber
	flagForgotten
	flagExtended // since format 13
	allFlags     = 1<<iota - 1
)

func (r *Record) flags() (flags byte) {
	if r.pays {
		flags |= flagPays
	}
	if r.Made != nil {
		flags |= flagMade
	}
	if r.Number != 0 {
		flags |= flagNumber
	}
	if r.forgotten {
		flags |= flagForgotten
	}
	if r.Extension != "" {
		flags |= flagExtended
	}
	return flags
}

// writeRecords takes applied records of one site, in order.
func writeRecords(w *wire.Writer, records []*Record) {
	w.Count(len(records))
	previous := &Record{}
	for _, r := range records {
		w.Uint(r.Seq - previous.Seq)
		w.Bool(r.Doc != previous.Doc)
		if r.Doc != previous.Doc {
			w.Text(r.Doc)
		}
		w.Text(r.ID)
		w.Fixed32(r.Content)
		w.Byte(r.flags())
		r.Op.Encode(w)
		if r.Made != nil {
			w.Vector(*r.Made)
		}
		if r.Number != 0 {
			w.Int(int64(r.Number - previous.Number))
		}
		if r.Extension != "" {
			w.Extension(r.Extension)
		}
		previous = r
	}
}

func readRecords(rd *wire.Reader, site mesh.Site) []*Record {
	records := make([]*Record, rd.Count())
	r := Record{Site: site, applied: true}
	for i := range records {
		if r.readNext(rd, rd.Text); rd.Err() != nil {
			return nil
		}
		records[i] = new(r)
	}
	return records
}

// readNext makes a record into the one that was written after it.
func (r *Record) readNext(rd *wire.Reader, readText func() string) {
	r.Seq += rd.Uint()
	if rd.Bool() {
		r.Doc = readText()
	}
	r.ID, r.Content = readText(), rd.Fixed32()
	flags := rd.Below(allFlags + 1)
	r.pays, r.forgotten, r.Op, r.Made = flags&flagPays != 0, flags&flagForgotten != 0, pool.DecodeOp(rd), nil
	if flags&flagMade != 0 {
		r.Made = new(rd.Vector())
	}
	if flags&flagNumber != 0 {
		r.Number += uint64(rd.Int())
	} else {
		r.Number = 0
	}
	if r.Extension = ""; flags&flagExtended != 0 {
		r.Extension = rd.Extension()
	}
}
