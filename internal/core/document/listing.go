package document

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A blank disk may start from a partial snapshot, which has only a few of a large shard's records. The rest are listed afterwards,
// page by page, and any that an entry or a request needs sooner is asked for by name. Until then nothing is known of that name.
// A stale disk does the same for the documents that it has never had, if they are many. Its other records are right as of the snapshot.
//
// The law: no entry is applied to a name, and no request about it is answered, before another site has said what it has under that name.
// That site has moved on, so its record may be ahead: it holds entries that are committed here, and not yet applied.
// Applying those then leaves the record alone, and requests wait until they have been.

// listing is what a Set knows of the records that it lacks.
type listing struct {
	since     mesh.Vector // the entries that the snapshot had applied
	lacksFrom mesh.Vector // no record that it lacks was last changed within these entries
	lacking   int         // about how many it lacked at first, or 0 for nearly all
	next      string      // all the names before this have been listed
	ended     bool        // and so have all others
	through   mesh.Vector // the entries that the listed records hold
	documents int         // that the pages have had
	saved     bool        // a checkpoint has ended, so some records may leave memory

	absent map[string]bool // the names that had no document when the snapshot was taken
	asked  map[string]bool
	wanted []string // those of asked that TakeUnknown has not reported
}

// savedListing is nil if the disk has every record.
func (t Tables) savedListing() (*pb.Listing, error) {
	row, err := t.Disk.Get(t.Listing)
	if row == nil {
		return nil, err
	}
	m := new(pb.Listing)
	if err := proto.Unmarshal(row, m); err != nil {
		return nil, kv.Damaged("listing", err)
	}
	return m, nil
}

func (s *Set) loadListing() error {
	m, err := s.tables.savedListing()
	if m == nil {
		return err
	}
	s.listing = &listing{
		since: pb.Vector(m.Since), next: m.Next, ended: m.Ended, through: pb.Vector(m.Through), documents: int(m.Documents),
		lacksFrom: pb.Vector(m.LacksFrom), lacking: int(m.Lacking),
		absent: map[string]bool{}, asked: map[string]bool{},
	}
	return nil
}

// BeginListing adds to the batch that installs a partial snapshot the note that records are missing.
// A listing that is under way begins again, since the names that it has passed may have documents now.
func (t Tables) BeginListing(batch *kv.Batch, m *pb.Snapshot) error {
	l := &pb.Listing{Since: m.Applied, LacksFrom: m.NewAfter, Lacking: m.LeftOut}
	earlier, err := t.savedListing()
	if earlier != nil {
		l.LacksFrom, l.Lacking = pb.Numbers(pb.Vector(earlier.LacksFrom).Meet(pb.Vector(m.NewAfter))), 0
	}
	batch.Set(t.Listing, pb.Encode(l))
	return err
}

// Listing reports whether this disk may lack some documents' records.
func (s *Set) Listing() bool { return s.listing != nil }

// Unlisted is about how many of the shard's documents are still to be listed.
func (s *Set) Unlisted(documents int) int {
	if s.listing == nil || s.listing.ended {
		return 0
	}
	return max(cmp.Or(s.listing.lacking, documents)-s.listing.documents, 0)
}

// ListedThrough is the entries that the records hold, if they may be ahead of those applied.
func (s *Set) ListedThrough() mesh.Vector {
	if s.listing == nil {
		return mesh.Vector{}
	}
	return s.listing.through
}

// Knows reports whether Get and Erased can be believed about a name and its owner. If not, the records are asked for.
func (s *Set) Knows(name string) bool {
	if s.listing == nil || name == "" {
		return true
	}
	itself, owner := s.knowsOrAsks(name), s.knowsOrAsks(ownerOf(name))
	return itself && owner
}

func (s *Set) knowsOrAsks(name string) bool {
	if s.isListed(name) {
		return true
	}
	if l := s.listing; !l.asked[name] {
		l.asked[name], l.wanted = true, append(l.wanted, name)
	}
	return false
}

func (s *Set) isListed(name string) bool {
	l := s.listing
	return l.ended || name < l.next || l.absent[name] || s.Get(name) != nil || s.Erased(name)
}

// Current is Knows for a request, which must also wait while the record is ahead of the applied entries.
func (s *Set) Current(name string, at Position) bool {
	if s.listing == nil {
		return true
	}
	isAhead := func(d *Document) bool { return d != nil && s.isAhead(d, at) }
	return s.Knows(name) && !isAhead(s.Get(name)) && !isAhead(s.Get(ownerOf(name)))
}

func (s *Set) isAhead(d *Document, at Position) bool {
	return s.listing != nil && !at.Applied().Includes(d.touched)
}

// HoldsThrough is how much of a site's log a document's record holds, if that may be more than has been applied. Otherwise it is 0.
func (s *Set) HoldsThrough(name string, site mesh.Site) uint64 {
	if s.listing != nil {
		if d := s.Get(name); d != nil {
			return d.touched[site]
		}
	}
	return 0
}

// TakeUnknown returns a request for the records that have been wanted since the last call, or nil.
func (s *Set) TakeUnknown() *pb.RecordRequest {
	l := s.listing
	if len(l.wanted) == 0 {
		return nil
	}
	m := &pb.RecordRequest{Since: pb.Numbers(l.since), Names: l.wanted}
	l.wanted = nil
	return m
}

// AskAgain has each record that is still needed asked for once more.
func (s *Set) AskAgain() { clear(s.listing.asked) }

// NextPage returns the request for that, or nil if there is none or it must wait. Records come no faster
// than their texts are copied, so the memory that a refill takes does not grow with the shard.
func (s *Set) NextPage() *pb.RecordRequest {
	l, lacking := s.listing, s.gaps.missing
	if l.ended || lacking > s.tuning.PageRecords || lacking > 0 && s.node.records.Full() {
		return nil
	}
	return &pb.RecordRequest{Since: pb.Numbers(l.since), From: l.next, ChangedAfter: numbersIfAny(l.lacksFrom)}
}

func numbersIfAny(v mesh.Vector) []uint64 {
	if v == (mesh.Vector{}) {
		return nil
	}
	return pb.Numbers(v)
}

// AddRecords takes in another site's answer. All the entries that its records hold must be committed here.
func (s *Set) AddRecords(m *pb.RecordReply, at Position) {
	l := s.listing
	if pb.Vector(m.Request.GetSince()) != l.since {
		return // It answers an earlier disk of this site.
	}
	for _, doc := range m.Documents {
		switch {
		case doc.Tombstone != nil && !l.ended: // Even if it is listed: that site has dropped its companions, which earlier entries may need.
			s.Erase(doc.Name, at)
			s.NoteErasure(doc.Name, pb.Vector(doc.Tombstone.ErasedAt))
		case s.isListed(doc.Name):
		default:
			adopt(record{}, doc.Document)
			s.addListed(doc.Name, doc.Document)
		}
	}
	if len(l.absent) > maxAbsent {
		clear(l.absent)
	}
	for _, name := range m.Request.Names {
		if !s.isListed(name) {
			l.absent[name] = true
		}
	}
	if len(m.Request.Names) == 0 && m.Request.From == l.next && !l.ended {
		l.next, l.ended, l.documents = m.Next, m.Next == "", l.documents+len(m.Documents)
	}
	s.listener.Available()
}

// maxAbsent bounds the memory of names that clients have made up. One that is forgotten is asked for again.
const maxAbsent = 4096

func (s *Set) addListed(name string, m *pb.Document) {
	d := s.keep(name, recordFrom(m, s.session))
	d.onlyListed, s.listing.through = true, s.listing.through.Join(d.touched)
	s.gaps.noteSaved(d.name, m.Gap)
	s.gaps.found = append(s.gaps.found, d.name)
	s.markDirty(d)
}

// GiveUpRecords ends the listing, when an override has left no site to go on with it.
// Each name that is asked for and unknown gets a record without a text, to which any edit can be applied.
func (s *Set) GiveUpRecords() {
	const beyondAnyEdit = 1 << 40
	version := pb.Numbers(mesh.Vector{beyondAnyEdit, beyondAnyEdit, beyondAnyEdit})
	for _, name := range s.TakeUnknown().GetNames() {
		if !s.isListed(name) {
			s.addListed(name, &pb.Document{Version: version, Gap: &pb.Document_Gap{Through: version, Text: true, GivenUp: true}})
		}
	}
	s.listing.ended = true
}

// ListingIsOver reports whether the next checkpoint will end the listing.
func (s *Set) ListingIsOver(at Position) bool {
	return s.listing != nil && s.listing.ended && at.Applied().Includes(s.listing.through)
}

// SaveListing adds the listing to the batch of a checkpoint that begins now. The caller calls finish once that is on the disk.
func (s *Set) SaveListing(batch *kv.Batch, at Position) (finish func()) {
	switch l := s.listing; {
	case s.ListingIsOver(at):
		batch.Delete(s.tables.Listing)
		return func() { s.listing = nil }
	case l != nil:
		batch.Set(s.tables.Listing, pb.Encode(&pb.Listing{
			Since: pb.Numbers(l.since), Next: l.next, Ended: l.ended, Through: pb.Numbers(l.through), Documents: uint64(l.documents),
			LacksFrom: numbersIfAny(l.lacksFrom), Lacking: uint64(l.lacking),
		}))
	}
	return func() {}
}

// dropListed lets go of the records that only a listing has brought into memory, once their texts are on the disk.
func (s *Set) dropListed() {
	s.listing.saved = false
	s.open = slices.DeleteFunc(s.open, func(d *Document) bool {
		unused := d.onlyListed && !d.lacksText() && !d.IsResident() && !d.isDirty && !d.busy && !d.imaging && d.warmth == notWarming
		if unused && d.isActive {
			s.listing.saved = true // The checkpoint has it looked at once more.
			return false
		}
		if unused {
			s.forget(d)
		}
		return unused
	})
}

// Busiest names the documents for a partial snapshot: the most edited of those whose texts are in memory.
func (s *Set) Busiest() []string {
	docs := slices.DeleteFunc(slices.Clone(s.open), func(d *Document) bool { return !d.IsResident() })
	slices.SortStableFunc(docs, func(a, b *Document) int { return cmp.Compare(b.version.Sum(), a.version.Sum()) })
	return mapped(docs[:min(len(docs), s.tuning.PageRecords/8)], (*Document).Name)
}

// Named reads the saved records and tombstones of some names. A companion that went with its owner has the owner's tombstone. It is for a job.
func (t Tables) Named(names []string) (docs []*pb.NamedDocument, err error) {
	for _, name := range names {
		// An erasure replaces the record, so in the other order it could be missed.
		record, err := t.Record(name)
		buried, isErased, lastErr := t.tombstone(name)
		if owner := ownerOf(name); record == nil && !isErased && lastErr == nil && owner != name {
			name = owner
			buried, isErased, lastErr = t.tombstone(owner)
		}
		switch {
		case err != nil || lastErr != nil:
			return nil, errors.Join(err, lastErr)
		case isErased:
			docs = append(docs, &pb.NamedDocument{Name: name, Tombstone: buried.proto()})
		case record != nil:
			docs = append(docs, &pb.NamedDocument{Name: name, Document: record})
		}
	}
	return docs, nil
}

// ErasedOwners reads the tombstones that are before a name, and may cover companions after it. Call it once that name's page has been read.
func (t Tables) ErasedOwners(from string) (docs []*pb.NamedDocument, err error) {
	for length := 1; length < len(from); length++ {
		buried, isErased, err := t.tombstone(from[:length])
		if err != nil {
			return nil, err
		} else if isErased {
			docs = append(docs, &pb.NamedDocument{Name: from[:length], Tombstone: buried.proto()})
		}
	}
	return docs, nil
}

// readsPerListed bounds the work of a page whose asker has most of the records. All of a node's shards may be asked at once,
// and each is asked again if its answer takes a second. So their pages together must take far less.
const readsPerListed = 8

// Page lists up to limit names of records and tombstones from the given one on, and the name that follows them, if any does. It is for a job.
// It passes over the records that were last changed within some entries, unless those are none.
func (t Tables) Page(from string, limit int, changedAfter mesh.Vector) (names []string, next string, err error) {
	reads := 0
	// Records come first, since an erasure replaces one with a tombstone.
	err = t.Disk.Scan(t.Records.Named(from), t.Records.End(), func(key, row []byte) bool {
		if reads++; len(names) == limit || reads > readsPerListed*limit {
			next = t.Records.NameOf(key)
			return false
		}
		if touched, ok := touchedOf(row); !ok || changedAfter == (mesh.Vector{}) || !changedAfter.Includes(touched) {
			names = append(names, t.Records.NameOf(key))
		}
		return true
	})
	to, end := t.Tombstones.End(), len(names)+limit
	if next != "" {
		to = t.Tombstones.Named(next)
	}
	err = errors.Join(err, t.Disk.Keys(t.Tombstones.Named(from), to, func(key []byte) bool {
		names = append(names, t.Tombstones.NameOf(key))
		return len(names) <= end
	}))
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > limit {
		return names[:limit], names[limit], err
	}
	return names, next, err
}
