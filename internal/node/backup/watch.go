package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// That the store has taken a piece does not show that it can be restored. So a node reads back how far the store can restore the cluster,
// which bounds the age that it reports, and looks for the pieces that its own run rests on. If any has gone, it ships new bases.

// lookout reads how far a store can restore a node's cluster.
type lookout struct {
	// settled are the runs that their nodes have left for later ones, and other clusters'.
	settled map[string]*run
	live    int
}

// reach is 0 if the store has answered, and can restore nothing.
func (l *lookout) reach(ctx context.Context, in objects.Store, cluster uint64, restore string) (reach int64, answered bool, err error) {
	c, err := load(ctx, in, cluster, l.settled)
	if err != nil {
		l.settled = nil
		return 0, errors.Is(err, ErrDamaged) || errors.Is(err, errNothing), err
	}
	l.settled, l.live = map[string]*run{}, 0
	for _, r := range c.foreign {
		l.settled[r.name] = r
	}
	for _, r := range c.runs {
		if slices.ContainsFunc(c.runs, func(next *run) bool { return next.succeeds(r) }) {
			l.settled[r.name] = r
		} else {
			l.live++
		}
	}
	reach, err = c.reachOf(restore)
	return reach, true, err
}

// succeeds reports whether this run's node had left the other run as this one began, and has since shipped later dates.
func (r *run) succeeds(other *run) bool {
	return r.Site == other.Site && r.Node == other.Node && !other.wentOnFrom(r.Saw[other.name]) && r.believed(r.End.At) > other.believed(other.End.At)
}

// reachOf is the latest time that a restore can reach, once a person has answered that the given branch is the real one.
func (c *Catalog) reachOf(restore string) (int64, error) {
	_ = c.Follow((&branch{id: restore}).name()) // It may have shipped nothing yet.
	if len(c.twins) > 0 {
		c.twins, c.diverged = nil, nil
		c.rankTimelines()
	}
	latest, err := c.selectCopies(math.MaxInt64, EveryPart())
	return latest.reach, err
}

// keepLooking looks less often in a large cluster, since every node reads every other's records.
func (s *Shipper) keepLooking(ctx context.Context) {
	var l lookout
	var toldAt time.Time
	for s.source.Cluster() == 0 && s.pause(ctx, s.every/10) {
	}
	for looks := 1; ; looks++ {
		if looks%100 == 0 {
			l.settled = nil // What is remembered may have been damaged, or superseded.
			s.recent.indexes.Clear()
		}
		if err := s.look(ctx, &l); err == nil || looks == 1 {
			toldAt = time.Now() // It takes a moment until two sites have shipped their first bases.
		} else if time.Since(toldAt) > time.Minute && ctx.Err() == nil {
			toldAt = time.Now()
			slog.Error("cannot confirm that the store of backups restores the cluster", "because", err)
		}
		if !s.pause(ctx, s.every*time.Duration(min(max(l.live*2/3, 2), 10))) {
			return
		}
	}
}

func (s *Shipper) look(ctx context.Context, l *lookout) error {
	restore, _ := s.source.LastRestore()
	reach, answered, err := l.reach(ctx, s.recent, s.source.Cluster(), restore)
	restorableAt := max(s.source.Tap.running()-max(s.source.Tap.now().Sub(timeOf(reach)), 0), s.emptyAt)
	s.mu.Lock()
	defer s.mu.Unlock()
	if answered || !s.hasLooked {
		s.restorableAt, s.hasLooked = restorableAt, true
	}
	return err
}

var errRunLost = errors.New("the store has lost some of what this node shipped")

// patrol looks for the pieces that a run rests on. Each round takes those since the last round, and one group of the older ones.
type patrol struct {
	run         string
	newer, next uint64 // the first segment of each
	hasDoubt    bool
}

// round gives errRunLost only if the round before it found something missing too. Both look at the same pieces.
func (p *patrol) round(ctx context.Context, in objects.Store) error {
	err := p.inspect(ctx, in)
	isMissing := errors.Is(err, ErrDamaged)
	if isMissing && p.hasDoubt {
		return errors.Join(errRunLost, err)
	} else if isMissing || err == nil {
		p.hasDoubt = isMissing
	}
	return err
}

func (p *patrol) inspect(ctx context.Context, in objects.Store) error {
	r, err := loadRun(ctx, in, p.run)
	if err != nil {
		return err
	} else if r == nil || r.isRemnant {
		return damaged(p.run, "%w", objects.ErrMissing)
	}
	if p.next < r.restsOn() || p.next > r.End.Segment {
		p.next = r.restsOn()
	}
	last := min(p.next/groupSize*groupSize+groupSize-1, r.End.Segment)
	if err := r.findPieces(ctx, in, p.next, last); err != nil {
		return err
	}
	if p.newer != 0 && (p.newer < p.next || last < r.End.Segment) {
		if err := r.findPieces(ctx, in, max(p.newer, r.restsOn()), r.End.Segment); err != nil {
			return err
		}
	}
	p.next, p.newer = last+1, r.End.Segment+1
	return nil
}

// findPieces wants some segments, their lists of erasures, and all the rows of the current bases that begin in them.
func (r *run) findPieces(ctx context.Context, in objects.Store, first, last uint64) error {
	if first == 0 || first > last {
		return nil
	}
	current := filter(r.Stretches, func(s stretch) bool { return s.To.Segment == 0 && first <= s.Base.Segment && s.Base.Segment <= last })
	for _, s := range current {
		last = max(last, s.Base.Last)
	}
	listed := map[string]bool{}
	for group := first / groupSize; group <= last/groupSize; group++ {
		names, err := in.List(ctx, groupName(r.name, group))
		if err != nil {
			return fmt.Errorf("list %s: %w", groupName(r.name, group), err)
		}
		for _, name := range names {
			listed[groupName(r.name, group)+"/"+name] = true
		}
	}
	for n := first; n <= last; n++ {
		if !listed[segmentName(r.name, n)] {
			return damaged(segmentName(r.name, n), "%w", objects.ErrMissing)
		} else if _, erases := slices.BinarySearch(r.Erasures, n); erases && !listed[erasedName(r.name, n)] {
			return damaged(erasedName(r.name, n), "%w", objects.ErrMissing)
		}
	}
	for _, s := range current {
		lacks := s.Base.Pieces
		for n := s.Base.Segment; n <= s.Base.Last; n++ {
			if listed[rowsName(r.name, n, s.Part)] {
				lacks--
			}
		}
		if lacks > 0 {
			return damaged(r.name, "%d pieces of the base of %v are missing", lacks, s.Part)
		}
	}
	return nil
}

// keepPatrolling returns only if the store has lost some of the run, or the context ends. Other failures show in the age.
func (s *Shipper) keepPatrolling(ctx context.Context, name string) error {
	for p := (patrol{run: name}); ; {
		rest := 5 * s.every
		if p.hasDoubt {
			rest = s.every
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := p.round(ctx, s.recent); errors.Is(err, errRunLost) {
			return err
		}
	}
}
