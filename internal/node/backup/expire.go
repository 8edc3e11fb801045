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
		if r.isRemnant {
			err = c.expireRemnant(ctx, in, r, now)
		} else if floor := c.floor(r); floor == 0 {
			err = deleteRun(ctx, in, r)
		} else {
			err = deleteBefore(ctx, in, r.name, floor)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("delete from %s: %w", r.name, err))
		}
	}
	const keptHorizons = 2 * mesh.Sites // Somebody may be about to read one.
	return errors.Join(failures, deleteAll(ctx, in, c.horizons[:max(len(c.horizons)-keptHorizons, 0)]))
}

// expireRemnant goes by when the run was first found to be one, since its folder may be in the middle of being copied, or the store may have lied.
func (c *Catalog) expireRemnant(ctx context.Context, in objects.Store, r *run, now int64) error {
	markAt := func(at int64) string { return fmt.Sprintf("%s/remnant-%013d", r.name, at) }
	marks := versionsOf(r.name+"/remnant", r.records)
	if len(marks) > 0 && marks[0] < markAt(c.horizon) {
		return deleteRun(ctx, in, r)
	} else if len(marks) > 0 {
		return nil
	}
	if pieces, err := hasPieces(ctx, in, r.name); err != nil {
		return err
	} else if !pieces && r.End.At < c.horizon { // Its deletion was broken off.
		return deleteAll(ctx, in, r.records)
	}
	return put(ctx, in, encodeRecord(markAt(now), now))
}

// deleteRun leaves at every step a run that can be read, even if a listing has missed a piece. Without its beginning it is only a remnant.
func deleteRun(ctx context.Context, in objects.Store, r *run) error {
	if err := deleteBefore(ctx, in, r.name, 0); err != nil {
		return err
	}
	names := []string{indexName(r.name, 0), oldEndName(r.name)}
	if r.End.Index == 0 && r.End.Segment > 0 { // In a run of release 0.4, the beginning is also the latest index.
		names = append(versionsOf(oldEndName(r.name), r.records), names[1], names[0])
	}
	for _, name := range append(names, filter(r.records, func(name string) bool { return !slices.Contains(names, name) })...) {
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
