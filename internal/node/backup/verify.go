package backup

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Summary says to which times a cluster can be restored.
type Summary struct {
	Earliest, Latest time.Time
	Sites            []SiteSummary
	// Remnants are the folders that hold only what a node wrote after the rest had been deleted.
	Remnants []string
}

// SiteSummary is what one site has shipped.
type SiteSummary struct {
	Name   string
	Latest time.Time // of the part that is furthest behind
	Lacks  int       // the parts of which it has no copy at all
}

// Summarize goes by the records alone. It fails if the cluster cannot be restored to any time.
func (c *Catalog) Summarize() (summary Summary, err error) {
	latest, err := c.selectCopies(math.MaxInt64, EveryPart())
	for _, r := range c.remnants {
		summary.Remnants = append(summary.Remnants, r.name)
	}
	for _, site := range c.Sites() {
		s, behind := SiteSummary{Name: site}, int64(math.MaxInt64)
		for p := range partCount {
			if chosen, found := c.copiesOf(latest.among, p, math.MaxInt64).of(site); found {
				behind = min(behind, chosen.To.At)
				s.Latest = timeOf(behind)
			} else {
				s.Lacks++
			}
		}
		summary.Sites = append(summary.Sites, s)
	}
	if err != nil {
		return summary, err
	}
	times := []int64{c.horizon}
	for _, kept := range c.kept {
		for _, s := range kept {
			times = append(times, s.From.At)
		}
	}
	slices.Sort(times)
	first, _ := slices.BinarySearchFunc(times, 0, func(at int64, _ int) int {
		if _, err := c.selectCopies(at, EveryPart()); err != nil {
			return -1
		}
		return 1
	})
	summary.Earliest, summary.Latest = timeOf(times[first]), timeOf(latest.reach)
	return summary, nil
}

// Verify reads and checks every piece that a restore of any site to any time could need. It reports the first fault of each run.
func (r Reader) Verify(ctx context.Context, c *Catalog) (pieces int, err error) {
	for _, run := range c.runs {
		count, fault := r.verifyAsItExpires(ctx, c, run)
		pieces, err = pieces+count, errors.Join(err, fault)
	}
	if len(c.twins) > 0 && c.diverged == nil {
		if _, doubt := r.erasures(ctx, c); errors.Is(doubt, ErrDiverged) { // Other faults have been reported, or were pieces that expired.
			err = errors.Join(err, doubt)
		}
	}
	return pieces, err
}

// verifyAsItExpires begins again if the nodes have deleted some of the run meanwhile, as they should.
func (r Reader) verifyAsItExpires(ctx context.Context, c *Catalog, of *run) (pieces int, err error) {
	if pieces, err = r.verifyRun(ctx, c, of); !errors.Is(err, objects.ErrMissing) {
		return pieces, err
	}
	later, loadErr := Load(ctx, r.Store, of.Cluster)
	if loadErr != nil {
		return pieces, err
	}
	switch now := later.run(of.name); {
	case now == nil && later.horizon > of.forExpiry(of.End.At):
		return 0, nil
	case now != nil && later.floor(now) != c.floor(of):
		return r.verifyAsItExpires(ctx, later, now)
	}
	return pieces, err
}

func (r Reader) verifyRun(ctx context.Context, c *Catalog, run *run) (pieces int, err error) {
	var claims []located
	for _, kept := range c.kept {
		claims = append(claims, slices.DeleteFunc(slices.Clone(kept), func(s located) bool { return s.run != run })...)
	}
	floor := c.floor(run)
	if floor == 0 {
		return 0, nil
	}
	for s, err := range r.segments(ctx, run, floor, run.End.Segment, func(Part, uint64) bool { return true }) {
		if err == nil {
			err = r.verifySegment(ctx, run, s, claims)
		}
		if err != nil {
			return pieces, err
		}
		pieces += 1 + len(s.Rows)
	}
	return pieces, nil
}

func (r Reader) verifySegment(ctx context.Context, of *run, s *readSegment, claims []located) error {
	for _, claim := range claims {
		if err := s.bearsOut(claim); err != nil {
			return err
		}
	}
	all := slices.Clone(s.rows)
	for _, commit := range s.commits {
		all = append(all, commit.ops)
	}
	for _, ops := range all {
		if err := eachOp(ops, func(Part, kv.Op) {}); err != nil {
			return damaged(segmentName(of.name, s.number), "%w", err)
		}
	}
	if _, listed := slices.BinarySearch(of.Erasures, s.number); listed != (s.Erased != nil) {
		return damaged(indexName(of.name, of.End.Index), "it is wrong about the erasures of segment %d", s.number)
	} else if !listed {
		return nil
	}
	_, _, err := r.piece(ctx, erasedName(of.name, s.number), s.Erased)
	return err
}
