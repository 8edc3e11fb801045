package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Disk is an empty store to restore into.
type Disk interface {
	kv.Disk
	RaiseFormat(wire.Format) error
}

// Plan says how one site's disk is to be restored.
type Plan struct {
	// Reach is the time up to which the restored cluster will have every acknowledged edit.
	Reach time.Time
	// Lacks counts the shards of which the site had shipped no copy. It will fetch them from the others.
	Lacks int
	// LeftOut means that the site has shipped no whole copy since an override went on without it. It is to start on empty disks.
	LeftOut bool
	// Fork is when an override or a restore began a later history, of which too little was shipped to restore it. It is zero if there is none.
	Fork time.Time

	// Undone and Document are for the caller to set. With a document, nobody is asked about others.
	Undone   Undone
	Document string

	catalog *Catalog
	selection
	chosen []located
}

func millis(at time.Time) int64 {
	if at.IsZero() {
		return math.MaxInt64
	}
	return at.UnixMilli()
}

// Plan takes the zero time for the latest. It fails unless two sites have each of the parts by then.
func (c *Catalog) Plan(site string, at time.Time, parts Parts) (*Plan, error) {
	selected, err := c.selectCopies(millis(at), parts)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Reach: timeOf(selected.reach), catalog: c, selection: selected}
	if selected.at < millis(at) {
		plan.Fork = timeOf(selected.at + 1)
	}
	for _, b := range c.branches() {
		if b.id > selected.among.to && c.until[b.id] != 0 && b.born <= millis(at) {
			plan.Fork = timeOf(b.born)
		}
	}
	if plan.LeftOut = slices.Contains(selected.leftOut, site); plan.LeftOut {
		return plan, nil
	}
	for p := range partCount {
		if !parts[p] {
			continue
		}
		if s, found := selected.copies[p].of(site); found {
			plan.chosen = append(plan.chosen, s)
		} else if plan.Lacks++; p == Own && c.Twins(site) != "" {
			return nil, errTwins(c.twins, " This site can also start on empty disks, once the other two are restored.")
		} else if p == Own {
			return nil, fmt.Errorf("the store has no copy of a site %q for that time; it knows of %q. If the name is right, restore the other two and start this one on empty disks", site, c.Sites())
		}
	}
	return plan, nil
}

// Restore writes the site's parts as they were, without the documents that have been erased since.
func (r Reader) Restore(ctx context.Context, plan *Plan, to Disk) error {
	erased, err := r.erasures(ctx, plan.catalog)
	if err != nil {
		return err
	}
	for _, run := range plan.catalog.runs {
		if chosen := slices.DeleteFunc(slices.Clone(plan.chosen), func(s located) bool { return s.run != run }); len(chosen) > 0 {
			if err := r.replay(ctx, chosen, min(plan.at, plan.catalog.believedUntil(run, chosen[0].Part)), to); err != nil {
				return err
			}
		}
	}
	if err := plan.erase(erased, to); err != nil {
		return err
	}
	return keepChoice(to, plan.catalog.choice)
}

// replay makes the commits of some stretches of one run, up to a time.
func (r Reader) replay(ctx context.Context, chosen []located, at int64, to Disk) error {
	var of [partCount]stretch // zero for the other parts, so that no segment is within it
	run, first, last := chosen[0].run, uint64(math.MaxUint64), uint64(0)
	for _, s := range chosen {
		of[s.Part], first, last = s.stretch, min(first, s.Base.Segment), max(last, s.To.Segment)
	}
	wantsRows := func(p Part, n uint64) bool { return of[p].Base.Segment <= n && n <= of[p].From.Segment }
	out := writer{to: to}
	for s, err := range r.segments(ctx, run, first, last, wantsRows) {
		if err != nil {
			return err
		}
		for _, claim := range chosen {
			if err := s.bearsOut(claim); err != nil {
				return err
			}
		}
		if err := s.replay(at, &out, func(p Part) bool { return of[p].Base.Segment < s.number && s.number <= of[p].To.Segment }); err != nil {
			return damaged(segmentName(run.name, s.number), "%w", err)
		}
		if at < s.Raised.At {
			s.Format = s.Raised.From
		}
		if err := out.after(s); err != nil {
			return err
		}
		if s.At > at {
			break
		}
	}
	return out.flush()
}

// replay gives the commits of the parts that are followed, and then the rows that were fetched.
func (s *readSegment) replay(until int64, out *writer, follows func(Part) bool) error {
	for _, commit := range s.commits {
		if commit.at > until {
			return nil
		}
		if err := eachOp(commit.ops, func(p Part, op kv.Op) {
			if follows(p) {
				out.add(p, op)
			}
		}); err != nil {
			return err
		}
	}
	for _, rows := range s.rows {
		if err := eachOp(rows, out.add); err != nil {
			return err
		}
	}
	return nil
}

// writer joins segments into large commits.
type writer struct {
	to       Disk
	batch    kv.Batch
	segments int
	bytes    int
	format   wire.Format
}

func (w *writer) add(_ Part, op kv.Op) {
	w.batch, w.bytes = append(w.batch, op), w.bytes+len(op.Key)+len(op.Value)
}

func (w *writer) after(s *readSegment) error {
	w.format = max(w.format, s.Format)
	if w.segments++; w.bytes < 4<<20 && w.segments < 32 { // A batch keeps the whole of its segments in memory.
		return nil
	}
	return w.flush()
}

func (w *writer) flush() error {
	if err := w.to.RaiseFormat(w.format); err != nil {
		return err
	}
	batch := w.batch
	w.batch, w.bytes, w.segments = nil, 0, 0
	return w.to.Commit(batch)
}
