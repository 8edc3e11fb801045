package backup

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/node/backup/objects"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A request that has timed out may still land, at any time. So no name is ever given a second content: each record has a name of its own,
// and a reader lists them and takes the last. A late write then changes nothing, and a stale listing only shows an earlier state.
//
// Release 0.4 overwrote one name for each kind of record. Those names are still read, and are also written while that release may share the store.

// indexName is that of the index which a segment wrote. A run begins with index 0, which stays for as long as the run.
func indexName(run string, n uint64) string {
	if n == 0 {
		return run + "/index"
	}
	return fmt.Sprintf("%s/index-%010d", run, n)
}

func endName(run string, n uint64) string { return fmt.Sprintf("%s-%010d", oldEndName(run), n) }

func oldEndName(run string) string      { return run + "/end" }
func oldMisdatedName(run string) string { return run + "/misdated" }
func oldHorizonName(cluster uint64) string {
	return fmt.Sprintf("%s%016x", objects.HorizonPrefix, cluster)
}

// encodeRecords gives a record under its own name, and then under the old name if a node of release 0.4 may look for that.
func encodeRecords(format wire.Format, name, oldName string, value any) []object {
	if format.Has(wire.BackupsWrittenOnce) {
		return []object{encodeRecord(name, value)}
	}
	return []object{encodeRecord(name, value), encodeOldRecord(oldName, value)}
}

func encodeOldRecord(name string, value any) object {
	o := encodeRecord(name, value)
	o.overwrites = true
	return o
}

var numbers = regexp.MustCompile(`^(-\d+)+$`)

// versionsOf picks the names of one kind of record from a listing, oldest first. It leaves out the files that are still being written.
func versionsOf(kind string, names []string) []string {
	return filter(names, func(name string) bool {
		rest, isKind := strings.CutPrefix(name, kind)
		return isKind && numbers.MatchString(rest)
	})
}

// readLatest reads the last record of a kind, and the record under the old name, as far as they are listed.
func readLatest[T any](ctx context.Context, from objects.Store, kind string, names []string) (found []T, err error) {
	wanted := versionsOf(kind, names)
	wanted = wanted[max(len(wanted)-1, 0):]
	if slices.Contains(names, kind) {
		wanted = append(wanted, kind)
	}
	found = make([]T, len(wanted))
	for i, name := range wanted {
		if err := readRecord(ctx, from, name, &found[i]); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// againIfMissing repeats a reading that began with a listing, since a listed record may have been superseded and deleted meanwhile.
func againIfMissing[T any](read func() (T, error)) (T, error) {
	const mostTries = 3
	for tries := 1; ; tries++ {
		if value, err := read(); !errors.Is(err, objects.ErrMissing) || tries == mostTries {
			return value, err
		}
	}
}

// keptEnds is how many of a run's superseded ends stay, with their indexes, for whoever is reading or copying the store.
const keptEnds = 30

// superseded lists the run's records that nobody needs any more.
func (r *run) superseded() (names []string) {
	if r.End.Segment <= keptEnds {
		return nil
	}
	first := r.End.Segment - keptEnds
	names = filter(versionsOf(oldEndName(r.name), r.records), func(name string) bool { return name < endName(r.name, first) })
	indexes := filter(versionsOf(indexName(r.name, 0), r.records), func(name string) bool { return name <= indexName(r.name, first) })
	names = append(names, indexes[:max(len(indexes)-1, 0)]...)
	if r.oldEnd < first && slices.Contains(r.records, oldEndName(r.name)) { // Release 0.4 would take the run for dead, and expire it.
		names = append(names, oldEndName(r.name))
	}
	return names
}

// putAll writes some objects in order.
func putAll(ctx context.Context, to objects.Store, all []object) error {
	for _, o := range all {
		if err := put(ctx, to, o); err != nil {
			return err
		}
	}
	return nil
}

func put(ctx context.Context, to objects.Store, o object) error {
	if o.overwrites {
		ctx = objects.Overwriting(ctx)
	}
	if err := to.Put(ctx, o.name, o.content); err != nil {
		return fmt.Errorf("write %s: %w", o.name, err)
	}
	return nil
}
