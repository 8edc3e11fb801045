package dedup

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// rowKey names a row of archived IDs. A counted ID, writer:n, shares its row with 255 of its writer's
// other numbers, so one look at the disk serves for that many edits. Any other ID has a row to itself.
type rowKey struct {
	doc, writer string
	counted     bool
	block       uint64
}

// An ID takes five bytes of its row: its number's low byte, and its content.
// The version that an edit made follows in the same form: each half of each number, with its place from 1 on as the low byte.
const idBytes = 5

func appendID(row []byte, low byte, r *Record) []byte {
	row = binary.BigEndian.AppendUint32(append(row, low), r.Content)
	if r.Made != nil {
		for half := range byte(2 * mesh.Sites) {
			row = binary.BigEndian.AppendUint32(append(row, half+1), uint32(r.Made[half/2]>>(half%2*32)))
		}
	}
	return row
}

func rowOf(key Key) (row rowKey, low byte) {
	colon := strings.LastIndexByte(key.ID, ':')
	digits := key.ID[colon+1:]
	if colon >= 0 && (digits == "0" || !strings.HasPrefix(digits, "0")) {
		if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
			return rowKey{key.Doc, key.ID[:colon], true, n >> 8}, byte(n)
		}
	}
	return rowKey{doc: key.Doc, writer: key.ID}, 0
}

func (t Tables) idKey(row rowKey) []byte {
	if row.counted {
		return t.IDs.Within(row.doc).Within(row.writer).Key(row.block)
	}
	return t.IDs.Within(row.doc).Named(row.writer)
}

func (k rowKey) proto(contents []byte) *pb.IDRow {
	return &pb.IDRow{Document: k.doc, Writer: k.writer, Counted: k.counted, Block: k.block, Contents: contents}
}

func rowKeyFrom(m *pb.IDRow) rowKey {
	return rowKey{m.GetDocument(), m.GetWriter(), m.GetCounted(), m.GetBlock()}
}

// row is a copy in memory of a row of the archive. From the moment that it is made, each record
// that leaves Recent is added to it. So once it has been read, it and Recent together know every ID of the row.
type row struct {
	key      rowKey
	contents []byte
	since    mesh.Vector // what had left Recent when it was made
	read     bool
	// atMost bounds the entries that a peer's copy came from. It is used only once they are applied here.
	atMost mesh.Vector
}

// lookups holds the rows that have lately been needed, in two generations, so that unused ones are forgotten.
type lookups struct {
	young, old map[rowKey]*row
	rotatedAt  mesh.Instant
	unasked    []*row
	asked      []askedRows // of peers
}

type askedRows struct {
	pending
	rows []*row
}

const (
	maxRows     = 16384 // in one generation
	rotateEvery = time.Minute
)

func (l *lookups) find(key rowKey) *row {
	if r := l.young[key]; r != nil {
		return r
	}
	return l.old[key]
}

func (l *lookups) note(r *Record) {
	key, low := rowOf(r.Key)
	if cached := l.find(key); cached != nil {
		cached.contents = appendID(cached.contents, low, r)
	}
}

// Lookup reports whether an ID is among those that have left Recent, and whether with this content. Any content matches one that is forgotten.
// If it cannot tell yet, it starts to find out, and Changed will be called. It never reads the disk itself.
func (a *Archive) Lookup(key Key, content uint32, applied mesh.Vector) (known, same, sure bool) {
	contents, used, sure := a.find(key, applied)
	return used || len(contents) > 0, used || slices.Contains(contents, content), sure
}

// Contents is like Lookup, and gives the content of each of the ID's records.
func (a *Archive) Contents(key Key, applied mesh.Vector) (contents []uint32, sure bool) {
	contents, _, sure = a.find(key, applied)
	return contents, sure
}

// find also reports whether the ID was used with a content that is forgotten.
func (a *Archive) find(key Key, applied mesh.Vector) (contents []uint32, used, sure bool) {
	rowKey, low := rowOf(key)
	row, sure := a.rowAtHand(rowKey, applied)
	forgotten, ids := splitRow(row)
	for id := range slices.Chunk(ids, idBytes) {
		if len(id) == idBytes && id[0] == low {
			contents = append(contents, binary.BigEndian.Uint32(id[1:]))
		}
	}
	return contents, forgotten.has(low), sure
}

// Made is like Lookup, and gives Record.Made of an edit that has been applied, whether or not that has left Recent.
func (a *Archive) Made(key Key, applied mesh.Vector) (made mesh.Vector, sure bool) {
	for r := range a.recent.Copies(key) {
		if r.Made != nil {
			return *r.Made, true
		}
	}
	row, sure := a.rowAtHand(rowKey{doc: key.Doc, writer: key.ID}, applied)
	for id := range slices.Chunk(row, idBytes) {
		if half := id[0] - 1; len(id) == idBytes && half < 2*mesh.Sites {
			made[half/2] |= uint64(binary.BigEndian.Uint32(id[1:])) << (half % 2 * 32)
		}
	}
	return made, sure
}

// rowAtHand starts to read a row that is not.
func (a *Archive) rowAtHand(key rowKey, applied mesh.Vector) (contents []byte, sure bool) {
	if a.recent.evicted == (mesh.Vector{}) {
		return nil, true
	}
	r := a.lookups.young[key]
	if r == nil {
		r = a.remember(key)
	}
	if !r.read || !applied.Includes(r.atMost) {
		return nil, false
	}
	return r.contents, true
}

func (a *Archive) remember(key rowKey) *row {
	l := &a.lookups
	r := l.old[key]
	if r == nil {
		r = &row{key: key, since: a.recent.evicted}
		l.unasked = append(l.unasked, r)
	}
	if l.young == nil || len(l.young) >= maxRows {
		l.rotate(a.config.Now())
	}
	l.young[key] = r
	return r
}

func (l *lookups) rotate(now mesh.Instant) {
	l.young, l.old, l.rotatedAt = map[rowKey]*row{}, l.young, now
}

// StartLookups reads the rows that Lookup has lacked, from this disk if it has them and otherwise from a peer. Call it in every cycle.
func (a *Archive) StartLookups() {
	l := &a.lookups
	if len(l.young)+len(l.old) > 0 && a.config.Now().Sub(l.rotatedAt) >= rotateEvery {
		l.rotate(a.config.Now())
	}
	var last pending
	l.asked = slices.DeleteFunc(l.asked, func(asked askedRows) bool {
		if a.awaits(asked.pending, a.config.Retry) {
			return false
		}
		for _, r := range asked.rows {
			if !r.read && l.find(r.key) == r {
				l.unasked, last = append(l.unasked, r), asked.pending
			}
		}
		return true
	})
	if rows := l.unasked; len(rows) > 0 {
		l.unasked = nil
		a.startLookup(rows, last)
	}
}

func (a *Archive) startLookup(rows []*row, last pending) {
	m := &pb.IDRequest{Through: pb.Numbers(a.recent.evicted)}
	for _, r := range rows {
		m.Rows = append(m.Rows, r.key.proto(nil))
	}
	if a.Backfilled() {
		a.readRows(m, a.ReceiveIDs)
	} else {
		a.lookups.asked = append(a.lookups.asked, askedRows{a.ask(last, m), rows})
	}
}

// readRows answers a request from this disk.
func (a *Archive) readRows(m *pb.IDRequest, then func(*pb.IDReply)) {
	tables, answer := a.config.Tables, &pb.IDReply{Through: pb.Numbers(a.archived), Hole: a.hole}
	a.config.Start(job.Quick, func() job.Result {
		for _, wanted := range m.Rows {
			key := rowKeyFrom(wanted)
			contents, err := tables.Disk.Get(tables.idKey(key))
			if err != nil {
				return job.Result{Err: err}
			}
			answer.Rows = append(answer.Rows, key.proto(contents))
		}
		return job.Result{Then: func() { then(answer) }}
	})
}

// ServeIDs answers another site's request. Nothing beyond what stable returns can be in the archive.
func (a *Archive) ServeIDs(m *pb.IDRequest, stable func() mesh.Vector, reply func(proto.Message)) {
	if !a.archived.Includes(pb.Vector(m.Through)) {
		a.wanted = true
		return
	}
	a.readRows(m, func(answer *pb.IDReply) {
		answer.AtMost = pb.Numbers(a.archived.Join(stable()))
		reply(answer)
	})
}

// ReceiveIDs takes in a reply.
func (a *Archive) ReceiveIDs(m *pb.IDReply) {
	a.hole = cmp.Or(m.Hole, a.hole)
	for _, got := range m.Rows {
		r := a.lookups.find(rowKeyFrom(got))
		if r != nil && !r.read && pb.Vector(m.Through).Includes(r.since) {
			r.contents, r.read, r.atMost = slices.Concat(got.Contents, r.contents), true, pb.Vector(m.AtMost)
		}
	}
	a.config.Changed()
}
