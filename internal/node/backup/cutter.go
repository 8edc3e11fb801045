package backup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/wire"
)

// cutter makes one run's segments, and decides which parts need a base. It sends nothing.
type cutter struct {
	run
	source   Source
	keep     time.Duration
	packer   *packer
	parts    [partCount]track
	workedAt [partCount]int64
	renewed  uint64        // a base from before this segment is to be replaced
	next     Part          // has the first turn at shipping rows
	changed  bool          // the index, in this segment
	cutAt    time.Duration // the last, in running time
}

// track is a part whose commits are shipped, for the sake of a base that is whole or one that is being built.
type track struct {
	whole  base // zero if there is none
	fullAt int64

	building base
	left     []store.Span // of its rows
}

func (t *track) followed() bool { return t.whole.Segment != 0 || t.building.Segment != 0 }

// segment is ready to be sent.
type segment struct {
	pieces   []object
	records  []object // the index if it has changed, and then the end
	at       int64
	cutAt    time.Duration // in running time
	commit   uint64        // the disk's last
	current  Parts         // restorable to its end, or not this node's to ship
	bytes    int
	rows     int  // their bytes, before they were packed
	moreRows bool // some part still needs them
	// forBytes is the time that its pieces took, less what as many small ones would have. Fewer rows bring a distant store no nearer.
	forBytes time.Duration
}

func newCutter(source Source, config Config, r run) (*cutter, error) {
	packer, err := newPacker(config.Recipients)
	c := &cutter{run: r, source: source, keep: config.Keep, packer: packer, changed: true, cutAt: source.Tap.running()}
	for _, s := range r.Stretches {
		if s.To.Segment == 0 {
			c.parts[s.Part] = track{whole: s.Base, fullAt: r.End.At}
			c.workedAt[s.Part] = cmp.Or(r.End.tailOf(s.Part).Worked, r.End.At)
		}
	}
	if r.End.Segment > 0 && slices.ContainsFunc(r.Stretches, c.isDropped) || r.Building != 0 {
		c.Tainted = r.End.Segment
	}
	c.Sites = source.Sites
	source.Tap.dateFrom(r.End.At)
	return c, err
}

// isDropped reports whether a stretch is of a part that a run which goes on after a stop no longer follows.
func (c *cutter) isDropped(s stretch) bool {
	return !c.parts[s.Part].followed() && s.To.Segment > c.Tainted
}

func newRun(source Source) run {
	now := source.Tap.now()
	restore, _ := source.LastRestore()
	return run{
		name:  fmt.Sprintf("%s%s-%016x", runPrefix, now.UTC().Format(runDate), rand.Uint64()),
		index: index{Cluster: source.Cluster(), Site: source.Site, Node: source.Node, Pool: source.Pool, Restore: restore, End: end{position: position{At: now.UnixMilli()}}},
	}
}

var errRestoredSince = errors.New("the cluster has been restored since this node began to ship")

// cut ends a segment, with about so many bytes of rows.
func (c *cutter) cut(rows int) (*segment, error) {
	if c.source.Tap.isSetBack() {
		return nil, errClockSetBack
	}
	before, running := c.source.Full(), c.source.Tap.running()
	got, view, commit := c.source.Tap.cut()
	defer view.Close()
	isFull, hosted := c.source.Full(), c.source.Hosted()
	if restore, _ := c.source.LastRestore(); restore != c.Restore {
		return nil, errRestoredSince
	}
	now := position{c.End.Segment + 1, got.at}
	s := &segment{at: now.At, cutAt: running, commit: commit}
	if now.At-c.End.At > (running-c.cutAt).Milliseconds()+clockSlack {
		c.Leaps, c.changed = append(c.Leaps, leap{c.End.At, now.At}), true
	}
	var heard position
	if alone := c.source.Alone(); alone > running-c.cutAt {
		heard = position{c.End.worked().Segment, now.At - alone.Milliseconds()}
	}
	c.cutAt = running
	h := header{Site: c.Site, At: now.At, Format: c.source.Format(), Raised: got.raised, Previous: c.End.Hash}

	erased := c.inspect(&got, now)
	var tails [partCount]tail
	for p := range partCount {
		t := &c.parts[p]
		tails[p], isFull[p] = c.tailNow(p, now, heard), isFull[p] && before[p]
		if p != Own && !c.followTimeline(p, view, now, isFull[p] && tails[p].Worked == 0, erased) {
			isFull[p] = false
		}
		if isFull[p] {
			t.fullAt = now.At
		}
		if got.holes[p] || now.At-t.fullAt > c.keep.Milliseconds()/8 {
			c.drop(p, now)
		}
		h.Shipped[p] = t.followed()
	}
	c.considerRenewing(now)
	if err := c.addRows(s, &h, view, now, isFull, rows, erased); err != nil {
		return nil, err
	}
	open := map[Part]tail{}
	for p := range partCount {
		if h.Whole[p] = isFull[p] && c.parts[p].whole.Segment != 0; h.Whole[p] && tails[p] != (tail{Worked: heard.At}) {
			open[p] = tails[p]
		}
		c.mark(p, h.Whole[p], now, tails[p])
		s.current[p], s.moreRows = h.Whole[p] || !hosted[p], s.moreRows || isFull[p] && c.needsRows(p)
	}
	c.End.Heard, c.End.Tails = heard, open
	if err := c.addErased(s, &h, now, erased); err != nil {
		return nil, err
	}
	return s, c.finish(s, h, now, got.commits)
}

// inspect finds the erasures among some commits, and takes a shard that was emptied for a hole.
func (c *cutter) inspect(got *taken, now position) (erased map[string]bool) {
	erased = map[string]bool{}
	for _, commit := range got.commits {
		_ = eachOp(commit.ops, func(p Part, op kv.Op) { // The tap has only just encoded them.
			got.holes[p] = got.holes[p] || p.empties(op)
			if name := p.erases(op); name != "" {
				erased[name] = true // also in a hole: a restore would go back to before that
				if c.parts[p].followed() {
					c.Tainted = now.Segment
				}
			}
		})
	}
	return erased
}

// drop stops following a part. It can be restored up to the segment before this one, and then not until it has a new base.
func (c *cutter) drop(p Part, now position) {
	if c.parts[p].followed() {
		c.mark(p, false, now, tail{})
		c.parts[p], c.Tainted, c.changed = track{fullAt: c.parts[p].fullAt}, now.Segment, true
	}
}

// mark opens or closes a part's stretch. The tail is for one that ends with this segment.
func (c *cutter) mark(p Part, restorable bool, now position, t tail) {
	open := slices.IndexFunc(c.Stretches, func(s stretch) bool { return s.Part == p && s.To.Segment == 0 })
	switch whole := c.parts[p].whole; {
	case open >= 0 && !restorable:
		c.Stretches[open].To, c.Stretches[open].tail = c.End.position, c.End.tailOf(p)
	case open >= 0 && c.Stretches[open].Base != whole:
		c.Stretches[open].To, c.Stretches[open].tail = now, t
		fallthrough
	case open < 0 && restorable:
		c.Stretches = append(c.Stretches, stretch{Part: p, Base: whole, From: now})
	default:
		return
	}
	c.changed = true
}

const (
	// segmentWeight is what a request costs a restore, as bytes.
	segmentWeight = 64 << 10
	leastToRenew  = 256 << 20
)

// considerRenewing asks for new bases, after which the earlier pieces can expire. All parts share those pieces, so all are renewed.
// That is done if the commits since outweigh the bases, so that the work goes by the changes; or else only to be rid of erased words.
func (c *cutter) considerRenewing(now position) {
	var oldest base
	var bytes int64
	for _, t := range c.parts {
		if bytes += t.whole.Bytes; t.whole.Segment != 0 && (oldest.Segment == 0 || t.whole.Segment < oldest.Segment) {
			oldest = t.whole
		}
	}
	age := time.Duration(now.At-oldest.At) * time.Millisecond
	outweighed := age >= c.keep/30 && c.End.Weight-oldest.Weight > max(2*bytes, leastToRenew)
	if oldest.Segment >= max(c.renewed, 1) && (outweighed || age >= c.keep/4 && c.Tainted >= oldest.Segment) {
		c.renewed = now.Segment
	}
}

// needsRows is also true of a base that release 0.4 shipped. Its pieces are not counted, so nobody would notice their loss.
func (c *cutter) needsRows(p Part) bool {
	t := &c.parts[p]
	return t.building.Segment != 0 || t.whole.Segment < c.renewed || t.whole.Pieces == 0
}

// mostRowPieces bounds the requests of one segment.
const mostRowPieces = 2 * atOnce

// addRows goes on with one part until its base is whole.
func (c *cutter) addRows(s *segment, h *header, view kv.View, now position, full Parts, budget int, erased map[string]bool) error {
	for range partCount {
		if s.rows >= budget || len(h.Rows) == mostRowPieces {
			return nil
		}
		p, t := c.next, &c.parts[c.next]
		if full[p] && c.needsRows(p) {
			left, first := t.left, t.building.Segment == 0
			if first {
				left = p.spans()
			}
			ops, left, err := readRows(view, left, budget-s.rows)
			if err != nil { // The commits must still go, and the other parts' rows.
				slog.Warn("cannot read rows for the backup: trying again", "part", p.String(), "error", err)
				c.source.CannotRead()
				c.next = (p + 1) % partCount
				continue
			}
			piece, err := c.packer.pack(rowsName(c.name, now.Segment, p), func(write func([]byte)) { write(ops) })
			if err != nil {
				return err
			}
			_ = eachOp(ops, func(p Part, op kv.Op) { erased[p.erases(op)] = true }) // An erasure may have been in a hole.
			s.pieces, s.rows = append(s.pieces, piece), s.rows+len(ops)
			h.Rows = append(h.Rows, rowsNote{p, first, hashOf(piece.content)})
			if first {
				t.building = base{position: now, Weight: c.End.Weight}
			}
			t.building.Bytes += int64(len(piece.content))
			t.building.Last, t.building.Pieces = now.Segment, t.building.Pieces+1
			if t.left = left; left != nil {
				return nil
			}
			t.whole, t.building = t.building, base{}
		}
		c.next = (p + 1) % partCount
	}
	return nil
}

// readRows gives ops that make the first rows of some spans what they are now, whatever was there, and the spans that are left.
func readRows(view kv.View, spans []store.Span, budget int) (ops wire.Writer, left []store.Span, err error) {
	for i, span := range spans {
		var rows wire.Writer
		err := view.Scan(span.From, span.To, func(key, value []byte) bool {
			addOp(&rows, kv.Op{Verb: kv.Set, Key: key, Value: value})
			if len(ops)+len(rows) >= budget {
				left = append([]store.Span{{From: append(slices.Clone(key), 0), To: span.To}}, spans[i+1:]...)
				span.To = left[0].From
			}
			return left == nil
		})
		addOp(&ops, kv.Op{Verb: kv.DeleteRange, Key: span.From, Value: span.To})
		if ops = append(ops, rows...); err != nil || left != nil {
			return ops, left, err
		}
	}
	return ops, nil, nil
}

// addErased gives the names a piece of their own, so that a restore to an earlier time finds them without reading all that came later.
func (c *cutter) addErased(s *segment, h *header, now position, erased map[string]bool) error {
	if delete(erased, ""); len(erased) == 0 {
		return nil
	}
	names, _ := json.Marshal(slices.Sorted(maps.Keys(erased)))
	piece, err := c.packer.pack(erasedName(c.name, now.Segment), func(write func([]byte)) { write(names) })
	s.pieces, h.Erased = append(s.pieces, piece), hashOf(piece.content)
	c.Erasures, c.changed = append(c.Erasures, now.Segment), true
	return err
}

// finish adds the commits, and the records.
func (c *cutter) finish(s *segment, h header, now position, commits []commit) error {
	piece, err := c.packer.pack(segmentName(c.name, now.Segment), func(write func([]byte)) {
		var frame, ops wire.Writer
		encoded, _ := json.Marshal(h)
		frame.Bytes(encoded)
		write(frame)
		for _, commit := range commits {
			frame, ops = frame[:0], ops[:0]
			_ = eachOp(commit.ops, func(p Part, op kv.Op) {
				if h.Shipped[p] {
					addOp(&ops, op)
				}
			})
			if len(ops) > 0 {
				frame.Int(now.At - commit.at)
				frame.Bytes(ops)
				write(frame)
			}
		}
	})
	s.pieces = append(s.pieces, piece)
	for _, piece := range s.pieces {
		s.bytes += len(piece.content)
	}
	c.End.position, c.End.Hash = now, hashOf(piece.content)
	c.End.Weight += int64(max(len(piece.content), segmentWeight))

	var building uint64
	for _, t := range c.parts {
		building = min(cmp.Or(building, t.building.Segment), cmp.Or(t.building.Segment, building))
	}
	if c.changed || building != c.Building {
		c.Building, c.changed, c.End.Index = building, false, now.Segment
		s.records = encodeRecords(h.Format, indexName(c.name, now.Segment), indexName(c.name, 0), c.index)
		s.bytes += len(s.records[0].content)
	}
	s.records = append(s.records, encodeRecords(h.Format, endName(c.name, now.Segment), oldEndName(c.name), c.End)...)
	return err
}

// forget takes out of the index what lies before the run's first segment that is still needed.
func (c *cutter) forget(floor uint64) {
	c.Stretches = slices.DeleteFunc(c.Stretches, func(s stretch) bool { return s.To.Segment != 0 && s.Base.Segment < floor })
	c.Eras = filter(c.Eras, func(e era) bool { return e.Segment >= floor || c.eraOf(e.Part, floor).Segment == e.Segment })
	c.Erasures = slices.DeleteFunc(c.Erasures, func(n uint64) bool { return n < floor })
}
