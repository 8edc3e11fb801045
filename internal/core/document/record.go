package document

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/chunk"
	"quillmesh.dev/quillmesh/internal/core/doclist"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Tables is where one shard's documents are on a disk. It is safe for concurrent use, so jobs may use it.
type Tables struct {
	Disk     kv.Disk
	Records  kv.Table // by name: a pb.Document
	Gaps     kv.Table // by name: its record has a gap, and one byte says whether the text is missing
	Segments kv.Table // by name and version: a pb.Segment
	Data     kv.Table // the chunks
	Index    kv.Table // by name: what package history has derived from the segments
	List     kv.Table // what package doclist has derived from the records
	Changes  kv.Table // by log and entry: a byte of change.Kinds, and a name. See change_index.go.

	Tombstones kv.Table // by name: a pb.Tombstone
	Erasing    kv.Table // the same, for as long as the disk may hold anything else of that name

	Listing kv.Table // one row, or none: a pb.Listing

	Damage *chunk.Damage // of the chunks
}

// byDocument lists the tables whose keys begin with a document's name. Erasing removes that name from each.
func (t Tables) byDocument() []kv.Table {
	return []kv.Table{t.Records, t.Gaps, t.Segments, t.Data, t.Index}
}

func (t Tables) Chunks() chunk.Store {
	return chunk.Store{Disk: t.Disk, Table: t.Data, Damage: t.Damage}
}

// Record reads a document's saved record, or returns nil if there is none.
func (t Tables) Record(name string) (*pb.Document, error) {
	row, err := t.Disk.Get(t.Records.Named(name))
	if row == nil {
		return nil, err
	}
	return decodeRecord(name, row)
}

func decodeRecord(name string, row []byte) (*pb.Document, error) {
	m := new(pb.Document)
	if err := proto.Unmarshal(row, m); err != nil {
		return nil, kv.Damaged("document "+name, err)
	}
	return m, nil
}

func fieldOfRecord(name string) protowire.Number {
	return new(pb.Document).ProtoReflect().Descriptor().Fields().ByTextName(name).Number()
}

var titlesField, changedField, touchedField = fieldOfRecord("titles"), fieldOfRecord("changed_unix_milliseconds"), fieldOfRecord("touched")

// decodeFields passes over the rest of a record, which would take most of the time.
func decodeFields(name string, row []byte, fields ...protowire.Number) (*pb.Document, error) {
	wanted := make([]byte, 0, 128)
	for len(row) > 0 {
		field, _, length := protowire.ConsumeField(row)
		if length < 0 {
			return nil, kv.Damaged("document "+name, protowire.ParseError(length))
		}
		if slices.Contains(fields, field) {
			wanted = append(wanted, row[:length]...)
		}
		row = row[length:]
	}
	return decodeRecord(name, wanted)
}

// touchedOf reads that field alone, and allocates nothing. It reports false if the row is not as this build would write it.
func touchedOf(row []byte) (touched mesh.Vector, ok bool) {
	for len(row) > 0 {
		field, kind, length := protowire.ConsumeField(row)
		if length < 0 {
			break
		}
		if field == touchedField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(row)
			numbers, _ := protowire.ConsumeBytes(row[tag:])
			for site := 0; site < mesh.Sites && len(numbers) > 0; site++ {
				if touched[site], length = protowire.ConsumeVarint(numbers); length < 0 {
					return touched, false
				}
				numbers = numbers[length:]
			}
			return touched, len(numbers) == 0
		}
		row = row[length:]
	}
	return touched, false
}

// eachRecord visits the saved records whose names sort from the given one on, until visit returns false.
func (t Tables) eachRecord(from string, visit func(name string, m *pb.Document) bool) error {
	var malformed error
	err := t.Disk.Scan(t.Records.Named(from), t.Records.End(), func(key, row []byte) bool {
		var m *pb.Document
		m, malformed = decodeRecord(t.Records.NameOf(key), row)
		return malformed == nil && visit(t.Records.NameOf(key), m)
	})
	if malformed != nil {
		return malformed
	}
	return err
}

func (t Tables) putRecord(batch *kv.Batch, list *doclist.Update, name string, m *pb.Document) {
	list.Put(entryOf(name, m))
	batch.Set(t.Records.Named(name), pb.Encode(m))
	if m.Gap != nil {
		batch.Set(t.Gaps.Named(name), []byte{gapByte(m.Gap)})
	}
}

// These are the values of a row of Gaps.
const (
	historyMissing byte = iota
	textMissing
	textGivenUp
)

func gapByte(gap *pb.Document_Gap) byte {
	switch {
	case gap.GivenUp:
		return textGivenUp
	case gap.Text:
		return textMissing
	}
	return historyMissing
}

// record is all that the shard must know of a document to apply entries to it. It is small, however large the text is.
type record struct {
	version mesh.Vector // counts the edits applied from each site, whether or not they have been merged
	touched mesh.Vector // the shard's applied entries when it last changed
	born    mesh.Vector // the first entry of each log that would have made it, or 0. All are 0 if that is not known.
	window  window
	forks   forks
	// legalHold has, for each site, the number of its entry that placed a hold which is still in force, or 0.
	// It counts only until settings has the hold.
	legalHold mesh.Vector
	titles    titles
	settings  setting.Registers
	changedMS int64 // the latest time of any edit
	races     races
	positions change.Positions
	visits    visits
	// The manifest and the open segments together hold every edit of the version.
	manifest Manifest
	weight   int  // bytes of memory that the text takes, as last measured plus what later edits may add
	gap      *Gap // nil unless this disk lacks something
}

// Gap is what a snapshot skipped: the edits in (After, Through]. Their history is still to be copied from another site.
type Gap struct {
	After, Through mesh.Vector
	// Text means that some of the manifest's chunks may be missing too, so that the text cannot be loaded yet.
	Text bool
	// GivenUp means that an override found no site with that text. Nothing waits for it, but it is still looked for.
	GivenUp bool
}

func (g Gap) proto() *pb.Document_Gap {
	return &pb.Document_Gap{After: pb.Numbers(g.After), Through: pb.Numbers(g.Through), Text: g.Text, GivenUp: g.GivenUp}
}

// Manifest says how to load a document: decode the image, and merge the edits of the tail that it lacks.
type Manifest struct {
	ImageVersion mesh.Vector
	Image        []chunk.Ref // none for a document that has only a tail
	Tail         []Segment
	Replay       time.Duration // about how long it takes to merge the edits beyond the image
}

// Chunks lists all that a load reads.
func (m Manifest) Chunks() []chunk.Ref {
	refs := slices.Clone(m.Image)
	for _, s := range m.Tail {
		refs = append(refs, s.Chunks()...)
	}
	return refs
}

// Version is what a load gives.
func (m Manifest) Version() mesh.Vector {
	version := m.ImageVersion
	for _, s := range m.Tail {
		version = version.Join(s.To)
	}
	return version
}

// extended is the manifest with those of the segments that add to it. They must begin within its version.
func (m Manifest) extended(segments []Segment) Manifest {
	m.Tail = slices.Concat(m.Tail, beyond(m.Version(), segments))
	return m
}

// withImage is the manifest with the image of another, and what is left of its own tail.
func (m Manifest) withImage(of Manifest) Manifest {
	of.Tail, of.Replay = beyond(of.ImageVersion, m.Tail), m.Replay
	return of
}

// beyond is the segments that hold any edit that the version lacks.
func beyond(version mesh.Vector, segments []Segment) []Segment {
	return slices.DeleteFunc(slices.Clone(segments), func(s Segment) bool { return version.Includes(s.To) })
}

func (m Manifest) Proto() *pb.Manifest {
	return &pb.Manifest{
		ImageVersion: pb.Numbers(m.ImageVersion), Image: mapped(m.Image, chunk.Ref.Proto),
		Tail: mapped(m.Tail, Segment.Proto), ReplayNanoseconds: int64(m.Replay),
	}
}

func ManifestFrom(m *pb.Manifest) Manifest {
	return Manifest{
		ImageVersion: pb.Vector(m.GetImageVersion()), Image: mapped(m.GetImage(), chunk.RefFrom),
		Tail: mapped(m.GetTail(), SegmentFrom), Replay: time.Duration(m.GetReplayNanoseconds()),
	}
}

func (r *record) proto(s session, now mesh.Instant) *pb.Document {
	m := &pb.Document{
		Version: pb.Numbers(r.version), Touched: pb.Numbers(r.touched), Forks: mapped(r.forks, fork.proto),
		Manifest: r.manifest.Proto(), Weight: int64(r.weight),
		Titles: mapped(r.titles, title.proto), ChangedUnixMilliseconds: r.changedMS,
		Settings: r.settings.Proto(), Visits: mapped(r.visits, visit.proto),
	}
	r.window.writeTo(m, s, now)
	r.races.writeTo(m)
	r.positions.WriteTo(m)
	if r.legalHold != (mesh.Vector{}) {
		m.LegalHold = pb.Numbers(r.legalHold)
	}
	if r.born != (mesh.Vector{}) {
		m.Born = pb.Numbers(r.born)
	}
	if r.gap != nil {
		m.Gap = r.gap.proto()
	}
	return m
}

func recordFrom(m *pb.Document, s session) record {
	r := record{
		version: pb.Vector(m.GetVersion()), touched: pb.Vector(m.GetTouched()), window: windowFrom(m, s),
		forks: mapped(m.GetForks(), forkFrom), manifest: ManifestFrom(m.GetManifest()), weight: int(m.GetWeight()),
	}
	r.legalHold, r.born = pb.Vector(m.GetLegalHold()), pb.Vector(m.GetBorn())
	r.titles, r.changedMS = mapped(m.GetTitles(), titleFrom), m.GetChangedUnixMilliseconds()
	r.settings, r.races = setting.RegistersFrom(m.GetSettings()), racesFrom(m)
	r.positions, r.visits = change.PositionsFrom(m), mapped(m.GetVisits(), visitFrom)
	if gap := m.GetGap(); gap != nil {
		r.gap = &Gap{pb.Vector(gap.After), pb.Vector(gap.Through), gap.Text, gap.GivenUp}
	}
	return r
}
