package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Every node deletes what has expired of every run, since a run's own node may be gone. They need no order among them:
// what has expired follows from the indexes and the horizon, and the horizon is written first.

var errRunLost = errors.New("the store has lost some of what this node shipped")

// errAlone is how a folder shows that is not the same at every site, as when a shared one is not mounted.
var errAlone = errors.New("no other site ships to this store, so it can neither restore the cluster nor expire: give all three the same one")

var errMayBeADrill = errors.New("the cluster that this one was restored from has gone on shipping. If this is a drill, take [backup] out of its cluster file. If not, move the other's runs out of the store")

// tend deletes what has expired, and looks whether the node's own run is still there. It returns that run's first segment that is kept.
func tend(ctx context.Context, config Config, own run, clock *Tap, pace *pace) (floor uint64, err error) {
	if found, err := loadRun(ctx, config.Store, own.name); found == nil && (err == nil || errors.Is(err, ErrDamaged)) {
		return 0, errors.Join(errRunLost, err)
	}
	c, err := Load(ctx, config.Store, own.Cluster)
	if err != nil {
		return 0, err
	}
	if r := c.run(own.name); r != nil {
		floor = c.floor(r)
		if err := checkBases(ctx, config.Store, r); err != nil {
			return 0, err
		}
	}
	if len(c.Sites()) == 1 {
		return floor, errAlone
	}
	if c.mayBeADrill(own.Restore) {
		return floor, errMayBeADrill
	}
	now := clock.now().UnixMilli()
	if now < c.horizon {
		return floor, errBeforeHorizon(c.horizon)
	}
	return floor, c.expire(ctx, config.Store, own.Cluster, c.nextHorizon(now, clock.running(), config.Keep, pace))
}

// checkBases looks for the oldest piece that a run goes on from. A bucket's own rule of expiry would take that one first.
func checkBases(ctx context.Context, in objects.Store, r *run) error {
	oldest := r.End.Segment
	for _, s := range r.Stretches {
		if s.To.Segment == 0 {
			oldest = min(oldest, s.Base.Segment)
		}
	}
	if oldest == 0 {
		return nil
	}
	_, err := get(ctx, in, segmentName(r.name, oldest))
	if errors.Is(err, ErrDamaged) {
		return errors.Join(errRunLost, err)
	}
	return err
}

// nextHorizon counts back from a time that two sites have reached, so a failure to ship deletes nothing. The pace sees to wrong clocks.
func (c *Catalog) nextHorizon(now int64, running, keep time.Duration, pace *pace) int64 {
	latest := map[string]int64{}
	for _, r := range c.runs {
		latest[r.Site] = max(latest[r.Site], r.believed(r.End.At))
	}
	byAll := min(now, slices.Min(slices.Collect(maps.Values(latest)))) - keep.Milliseconds()
	known := cmp.Or(c.horizon, byAll)
	if len(latest) < mesh.Sites {
		byAll = 0
	}
	return min(min(now, secondLatest(latest))-keep.Milliseconds(), pace.limit(known, byAll, running))
}

func (c *Catalog) expire(ctx context.Context, in objects.Store, cluster uint64, horizon int64) error {
	if horizon > c.horizon {
		if err := put(ctx, in, encodeRecord(horizonName(cluster), horizon)); err != nil {
			return err
		}
		c.moveHorizon(horizon)
	}
	var failures error
	for _, r := range c.runs {
		if err := deleteBefore(ctx, in, r.name, c.floor(r)); err != nil {
			failures = errors.Join(failures, fmt.Errorf("delete from %s: %w", r.name, err))
		}
	}
	return failures
}

// deleteBefore deletes a run's segments before the given one, or the whole run if that is 0.
func deleteBefore(ctx context.Context, in objects.Store, run string, floor uint64) error {
	if floor == 1 {
		return nil
	}
	isKept := func(name string) bool { return floor != 0 && name >= segmentName(run, floor) }
	groups, err := in.List(ctx, run+"/pieces")
	if err != nil {
		return err
	}
	for _, group := range groups {
		if group = run + "/pieces/" + group; isKept(group) {
			break
		}
		names, err := in.List(ctx, group)
		var deleting errgroup.Group
		deleting.SetLimit(atOnce)
		for _, name := range names {
			if name = group + "/" + name; !isKept(name) {
				deleting.Go(func() error { return in.Delete(ctx, name) })
			}
		}
		if err := errors.Join(err, deleting.Wait()); err != nil {
			return err
		}
	}
	if floor != 0 {
		return nil
	}
	if err := in.Delete(ctx, endName(run)); err != nil {
		return err
	}
	if err := in.Delete(ctx, indexName(run)); err != nil {
		return err
	}
	return in.Delete(ctx, misdatedName(run))
}
