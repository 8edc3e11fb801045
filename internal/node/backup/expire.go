package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Every node deletes what has expired of every run, since a run's own node may be gone. They need no order among them:
// what has expired follows from the indexes and the horizon, and the horizon is written first.

// errAlone is how a folder shows that is not the same at every site, as when a shared one is not mounted.
var errAlone = errors.New("no other site ships to this store, so it can neither restore the cluster nor expire: give all three the same one")

var errMayBeADrill = errors.New("the cluster that this one was restored from has gone on shipping. If this is a drill, take [backup] out of its cluster file. If not, move the other's runs out of the store")

// tend deletes what has expired. It returns the first segment of the node's own run that is kept.
func tend(ctx context.Context, config Config, source Source, own run, pace *pace) (floor uint64, err error) {
	c, err := Load(ctx, config.Store, own.Cluster)
	if err != nil {
		if r, _ := loadRun(ctx, config.Store, own.name); r != nil { // Another run's damage must not let this one's records pile up.
			err = errors.Join(err, deleteAll(ctx, config.Store, r.superseded()))
		}
		return 0, err
	}
	if r := c.run(own.name); r != nil {
		floor = c.floor(r)
	}
	for _, r := range c.runs {
		if r.name == own.name || r.Site == own.Site && r.Node == own.Node {
			err = errors.Join(err, deleteAll(ctx, config.Store, r.superseded()))
		}
	}
	now := source.Tap.now().UnixMilli()
	switch {
	case len(c.Sites()) == 1:
		return floor, errAlone
	case c.mayBeADrill(own.Restore):
		return floor, errMayBeADrill
	case now < c.horizon:
		return floor, errBeforeHorizon(c.horizon)
	}
	reach, _ := c.reachOf(own.Restore) // The age shows a store that restores nothing.
	if next := c.nextHorizon(min(now, reach), source.Tap.running(), config.Keep, pace); next.At > c.horizon {
		if err := c.writeHorizon(ctx, config.Store, source.Format(), next); err != nil {
			return floor, err
		}
	}
	return floor, errors.Join(err, c.expire(ctx, config.Store, now))
}

func (c *Catalog) expire(ctx context.Context, in objects.Store, now int64) (failures error) {
	for _, r := range slices.Concat(c.runs, c.remnants) {
		var err error
		if r.isRemnant && r.End.At == 0 { // It is given a date to expire by, since its folder may be in the middle of being copied.
			err = put(ctx, in, encodeRecord(fmt.Sprintf("%s-%013d", endName(r.name, 0), now), end{position: position{At: now}}))
		} else if floor := c.floor(r); floor == 0 {
			err = deleteRun(ctx, in, r)
		} else if !r.isRemnant {
			err = deleteBefore(ctx, in, r.name, floor)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("delete from %s: %w", r.name, err))
		}
	}
	const keptHorizons = 2 * mesh.Sites // Somebody may be about to read one.
	return errors.Join(failures, deleteAll(ctx, in, c.horizons[:max(len(c.horizons)-keptHorizons, 0)]))
}

// deleteRun leaves at every step a run that can be read: the latest end outlasts the others and the pieces, and the indexes outlast that.
func deleteRun(ctx context.Context, in objects.Store, r *run) error {
	if err := deleteBefore(ctx, in, r.name, 0); err != nil {
		return err
	}
	first, oldEnd := indexName(r.name, 0), oldEndName(r.name)
	names := filter(r.records, func(name string) bool { return name != first && name != oldEnd })
	if r.oldEnd == r.End.Segment {
		names = slices.Insert(names, len(versionsOf(oldEnd, names)), oldEnd)
	} else {
		names = slices.Insert(names, 0, oldEnd)
	}
	for _, name := range append(names, first) {
		if err := in.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

func deleteAll(ctx context.Context, in objects.Store, names []string) error {
	var deleting errgroup.Group
	deleting.SetLimit(atOnce)
	for _, name := range names {
		deleting.Go(func() error { return in.Delete(ctx, name) })
	}
	return deleting.Wait()
}

// deleteBefore deletes a run's segments before the given one, or all of them if that is 0.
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
		for i, name := range names {
			names[i] = group + "/" + name
		}
		if err := errors.Join(err, deleteAll(ctx, in, slices.DeleteFunc(names, isKept))); err != nil {
			return err
		}
	}
	return nil
}
