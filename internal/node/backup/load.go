package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

const (
	runPrefix = "run-"
	// atOnce is how many requests may be open at a store.
	atOnce = 8
)

// run is an index as a reader finds it, with the latest end.
type run struct {
	name string
	index
	misdated *misdated // nil if its dates are believed
	records  []string  // the names of all its objects but the pieces
	oldEnd   uint64    // the segment of the end that release 0.4 reads
	// isRemnant means that this is only what a node went on writing once its run had gone, as when the store was emptied.
	// It has no index, and restores nothing.
	isRemnant bool
}

// loadRuns does not read again the runs that are given as settled.
func loadRuns(ctx context.Context, from objects.Store, settled map[string]*run) (runs []*run, names []string, err error) {
	if names, err = from.List(ctx, ""); err != nil {
		return nil, nil, fmt.Errorf("list the backups: %w", err)
	}
	runs = make([]*run, len(names))
	var loading errgroup.Group
	loading.SetLimit(atOnce)
	for i, name := range names {
		if runs[i] = settled[name]; runs[i] != nil || !strings.HasPrefix(name, runPrefix) {
			continue
		}
		loading.Go(func() (err error) {
			if runs[i], err = loadRun(ctx, from, name); errors.Is(err, ErrDamaged) {
				return fmt.Errorf("%w. To go on without that run, move the folder %s out of the store", err, name)
			}
			return err
		})
	}
	err = loading.Wait()
	return slices.DeleteFunc(runs, func(r *run) bool { return r == nil }), names, err
}

// loadRun returns nil if nothing of the run is left.
func loadRun(ctx context.Context, from objects.Store, name string) (*run, error) {
	return againIfMissing(func() (*run, error) { return readRun(ctx, from, name) })
}

func readRun(ctx context.Context, from objects.Store, name string) (*run, error) {
	r := &run{name: name}
	listed, err := from.List(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", name, err)
	}
	for _, record := range listed {
		if record != "pieces" {
			r.records = append(r.records, name+"/"+record)
		}
	}
	ends, err := readLatest[end](ctx, from, oldEndName(name), r.records) // first, so that an index which is overwritten is no older
	if err != nil {
		return nil, err
	} else if len(ends) == 0 {
		return r.readWithoutEnd(ctx, from)
	}
	latest, old := ends[0], ends[len(ends)-1]
	if r.oldEnd = old.Segment; old.Segment > latest.Segment {
		latest = old
	}
	err = r.readIndex(ctx, from, latest.Index)
	if name := indexName(name, latest.Index); err == nil && !slices.Contains(r.records, name) {
		return nil, fmt.Errorf("the store's listing lacks %s, which it has: try again", name) // It may lack the latest end too.
	}
	if isByRelease04 := latest.Index == 0 && latest.Segment > 0; !isByRelease04 && !slices.Contains(r.records, indexName(name, 0)) {
		if err == nil {
			_, err = get(ctx, from, segmentName(name, r.restsOn()))
		}
		if errors.Is(err, objects.ErrMissing) {
			return r.asRemnant(ctx, from, latest, err)
		}
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(r.Stretches, func(s stretch) bool { return s.Part >= partCount }) {
		return nil, damaged(indexName(name, latest.Index), "it lists a part that no node has")
	}
	if latest.Segment > r.End.Segment {
		r.End = latest
	}
	if err := r.loadMisdated(ctx, from); err != nil {
		return nil, err
	}
	return r, nil
}

// remembering is a store for a reader that comes back every few seconds. An index never changes, so each is fetched once.
type remembering struct {
	objects.Store
	indexes sync.Map // by name
}

func (r *run) readIndex(ctx context.Context, from objects.Store, n uint64) error {
	name := indexName(r.name, n)
	store, remembers := from.(*remembering)
	if !remembers || n == 0 || !slices.Contains(r.records, name) { // Release 0.4 overwrites index 0.
		return readRecord(ctx, from, name, &r.index)
	}
	if known, found := store.indexes.Load(name); found {
		r.index = known.(index)
		return nil
	}
	err := readRecord(ctx, from, name, &r.index)
	if err == nil {
		store.indexes.Store(name, r.index)
	}
	return err
}

// readWithoutEnd is for a run that has only just begun, or has all but expired. It writes an end before its first piece, and that is deleted after its last.
func (r *run) readWithoutEnd(ctx context.Context, from objects.Store) (*run, error) {
	pieces, err := hasPieces(ctx, from, r.name)
	switch missing := damaged(oldEndName(r.name), "%w", objects.ErrMissing); {
	case err != nil, !pieces && len(r.records) == 0:
		return nil, err
	case !slices.Contains(r.records, indexName(r.name, 0)):
		return r.asRemnant(ctx, from, end{}, missing)
	case pieces:
		return nil, missing
	}
	if err := readRecord(ctx, from, indexName(r.name, 0), &r.index); err != nil {
		return nil, err
	}
	return r, nil
}

// asRemnant does not take a listing's word alone that the run's beginning has gone. If it has not, the given error stands.
func (r *run) asRemnant(ctx context.Context, from objects.Store, latest end, otherwise error) (*run, error) {
	if _, err := get(ctx, from, indexName(r.name, 0)); err == nil {
		return nil, otherwise
	} else if !errors.Is(err, objects.ErrMissing) {
		return nil, err
	}
	r.index, r.isRemnant = index{End: latest}, true
	return r, nil
}

func hasPieces(ctx context.Context, from objects.Store, run string) (bool, error) {
	groups, err := from.List(ctx, run+"/pieces")
	for _, group := range groups { // Some stores keep empty folders.
		if pieces, err := from.List(ctx, run+"/pieces/"+group); len(pieces) > 0 || err != nil {
			return err == nil, err
		}
	}
	return false, err
}
