package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/backup/objects"
)

// Every history names all of its own erased documents, also those that it took over. So a restore leaves out those that the last history names.
// An erasure that only an earlier history names was undone. It means nothing to a restore of a later history.
// To a restore of an earlier one it may: the document may have been brought back, or the fork may have gone back to before it was made.

// Undone says what a restore does with a document whose erasure came after the chosen time, and was undone after that.
type Undone string

const (
	Ask   Undone = ""
	Keep  Undone = "keep"
	Erase Undone = "erase"
)

// naming is where the store says that a document was erased.
type naming struct {
	latest   history
	believed bool // a site without twins says so
}

// erasures reads the names of all the documents that the lineage has erased, at any time and any site.
func (r Reader) erasures(ctx context.Context, c *Catalog) (map[string]naming, error) {
	all := map[string]naming{}
	missing := map[*run]lostList{} // the last of each run
	for _, run := range c.runs {
		floor, until := c.floor(run), c.until[run.Restore]
		for _, n := range run.Erasures {
			if until == 0 || floor == 0 || n < floor { // Every later base names those that have expired again.
				continue
			}
			if until < run.End.At {
				s := &readSegment{number: n}
				if err := r.fetch(ctx, run, s, func(Part, uint64) bool { return false }); err != nil {
					return nil, err
				} else if s.At > until {
					break
				}
			}
			content, _, err := r.piece(ctx, erasedName(run.name, n), nil)
			if err != nil {
				err = fmt.Errorf("%w. It names erased documents. To go on without that run, move the folder %s out of the store", err, run.name)
			}
			if errors.Is(err, objects.ErrMissing) {
				missing[run] = lostList{n, err}
				continue
			} else if err != nil {
				return nil, err
			}
			var names []string
			if err := json.Unmarshal(content, &names); err != nil {
				return nil, damaged(erasedName(run.name, n), "%w", err)
			}
			for _, name := range names {
				known, isKnown := all[name]
				if h := c.historyOf(run, Part(mesh.ShardOf(name)), n); !isKnown || h.compare(known.latest) > 0 {
					known.latest = h
				}
				known.believed = known.believed || !c.hasTwin(run)
				all[name] = known
			}
		}
	}
	for _, run := range c.runs {
		if lost, found := missing[run]; found && !c.namesAllUpTo(run.dateAfter(lost.segment), missing) {
			return nil, lost.err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if !all[name].believed {
			return nil, errTwins(c.twins, fmt.Sprintf(" No other site has erased %q.", name))
		}
	}
	return all, nil
}

// lostList is a list of erased documents that the store no longer has.
type lostList struct {
	segment uint64
	err     error
}

// namesAllUpTo reports whether each shard has a copy that has named all that was erased by a time, in lists that are still there.
func (c *Catalog) namesAllUpTo(at int64, missing map[*run]lostList) bool {
	namesAll := func(s located) bool {
		return missing[s.run].segment < s.Base.Segment && min(s.reach(), c.believedUntil(s.run, s.Part)) >= at
	}
	return !slices.ContainsFunc(c.kept[:Own], func(kept []located) bool { return !slices.ContainsFunc(kept, namesAll) })
}

// dateAfter is the earliest date in the index that is no earlier than a segment.
func (r *run) dateAfter(segment uint64) int64 {
	at := r.End.At
	for _, s := range r.Stretches {
		for _, known := range []position{s.Base.position, s.From, s.To} {
			if known.Segment >= segment {
				at = min(at, known.At)
			}
		}
	}
	return at
}

// erase takes the erased documents out of the shards that have been restored.
func (plan *Plan) erase(named map[string]naming, to kv.Disk) error {
	var byShard [mesh.Shards][]string
	for _, name := range slices.Sorted(maps.Keys(named)) {
		byShard[mesh.ShardOf(name)] = append(byShard[mesh.ShardOf(name)], name)
	}
	var doubtful []string
	for _, s := range plan.chosen {
		if s.Part == Own {
			continue
		}
		shard, last := mesh.Shard(s.Part), plan.catalog.lastHistory(s.Part)
		var names, undone []string
		for _, name := range byShard[shard] {
			switch h := named[name].latest; {
			case h.compare(plan.histories[s.Part]) < 0:
			case h.compare(last) >= 0, plan.Undone == Erase:
				names = append(names, name)
			case plan.Undone == Ask && (plan.Document == "" || document.Covers(name, plan.Document) || document.Covers(plan.Document, name)):
				if gone, err := replica.Documents(to, shard).HasTombstone(name); err != nil {
					return err
				} else if !gone {
					undone = append(undone, name)
				}
			}
		}
		present, err := mentioned(to, s.Part, undone)
		if err != nil {
			return err
		}
		doubtful = append(doubtful, present...)
		if len(names) > 0 {
			if err := replica.EraseStopped(to, shard, names); err != nil {
				return fmt.Errorf("erase from shard %d: %w", shard, err)
			}
		}
	}
	if len(doubtful) > 0 {
		return fmt.Errorf("%w: %q. Add --undone-erasures keep, or --undone-erasures erase, the same at every site", ErrUndone, doubtful)
	}
	return nil
}

// mentioned leaves out the documents that a copy of a shard has never heard of. Every record and log entry spells out its document's name.
// Other bytes may spell a name by chance, which costs only a question.
func mentioned(disk kv.Reader, p Part, names []string) ([]string, error) {
	if len(names) == 0 {
		return nil, nil
	}
	unseen := slices.Clone(names)
	err := disk.Scan(shardSpans[p].From, shardSpans[p].To, func(key, value []byte) bool {
		unseen = slices.DeleteFunc(unseen, func(name string) bool {
			owner, _, _ := strings.Cut(name, "~") // A named version may be in its owner's rows.
			return bytes.Contains(key, []byte(owner)) || bytes.Contains(value, []byte(owner))
		})
		return len(unseen) > 0
	})
	return filter(names, func(name string) bool { return !slices.Contains(unseen, name) }), err
}

// ErrUndone asks a person to choose an Undone.
var ErrUndone = errors.New("these were erased after that time, but an override or a restore then undid that, and only you can tell whether they belong")
