package history

import (
	"errors"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A version that a site once held may lack an edit that comes before some of its own. Its edits then leave the index's way at some point,
// and beyond that the traces say what they did to a text with other edits in it. A range's history must not depend on those.

// detour is a range's way back from such a version to that point.
type detour struct {
	makers  map[dot]bool // the edits on the way that made the range
	reached mesh.Vector
	place   review.Range // in the text there
	// near has place, and the whole of each effect that has touched that. An edit that the version lacks may have shaped those effects.
	near    review.Range
	byIndex bool // and not by a replay of the version's own edits
	old     oldWords
}

// dot names an edit by its site, and its number there.
type dot struct {
	site   mesh.Site
	number uint64
}

// errDisturbed means that an edit which the version lacks has touched the range, or may have.
var errDisturbed = errors.New("the index does not tell how the range was made")

// detourOf goes by the index if the other edits kept away from the range, and otherwise replays the version's own.
// It also gives the first point of the index that has all of the version.
func (r *Reader) detourOf(q *Query) (d *detour, rejoins mesh.Vector, err error) {
	leaves, rejoins, err := r.around(q.RangeAt)
	if err != nil {
		return nil, rejoins, err
	}
	if q.Follow != nil {
		// If its length has changed, another edit has touched it. The traces may not show that, once all of it is deleted.
		if later, known := q.Follow(rejoins); known && later.To-later.From == q.Range.To-q.Range.From {
			d, err = r.detourByIndex(q.RangeAt, leaves, rejoins, later)
			if !errors.Is(err, errDisturbed) {
				return d, rejoins, err
			}
		}
	}
	d, err = r.detourByReplay(q.RangeAt, leaves, *q.Range)
	return d, rejoins, err
}

// departure is the last point of the index that a version includes, and the beginning of its block.
type departure struct{ point, block mesh.Vector }

// around finds where a version's way leaves that of the index, and the first end of a block that has all of it.
func (r *Reader) around(version mesh.Vector) (leaves departure, rejoins mesh.Vector, err error) {
	found := false
	err = r.rows.backwards(traceRows, r.head.first, version.Sum(), func(b span, trace []byte) (bool, error) {
		if found = version.Includes(b.from); !found {
			return true, nil
		}
		leaves = departure{b.from, b.from}
		r.steps.decode(trace)
		for _, edit := range r.steps.list {
			if leaves.point[edit.site] == version[edit.site] {
				break
			}
			leaves.point[edit.site]++
		}
		return false, nil
	})
	if err != nil {
		return leaves, rejoins, err
	} else if !found {
		return leaves, rejoins, document.ErrNotHeld
	}
	summaries := r.rows.of(summaryRows)
	err = r.rows.disk.Scan(summaries.Key(leaves.block.Sum()), summaries.End(), func(_, row []byte) bool {
		b, _ := cutSpan(row)
		rejoins = b.to
		return !rejoins.Includes(version)
	})
	return leaves, rejoins, err
}

func (r *Reader) detourByIndex(version mesh.Vector, leaves departure, rejoins mesh.Vector, place review.Range) (*detour, error) {
	d := &detour{makers: map[dot]bool{}, reached: rejoins, place: place, near: place, byIndex: true}
	return d, r.rows.backwards(traceRows, leaves.block.Sum(), rejoins.Sum(), func(b span, trace []byte) (bool, error) {
		if b.to != d.reached {
			return false, errDisturbed // by a hole
		}
		r.steps.decode(trace)
		return d.reached != leaves.point, d.goBack(&r.steps, version, leaves.point)
	})
}

func (r *Reader) detourByReplay(version mesh.Vector, leaves departure, place review.Range) (*detour, error) {
	t, err := r.textToReplay(leaves.block, version)
	if err != nil {
		return nil, err
	}
	x := &indexer{
		past: r.past, head: r.head, rows: r.rows, tokens: costs{r.rows, map[string]int64{}}, blocks: []*block{newBlock(leaves.block)},
		tuning: Tuning{BlockEdits: math.MaxUint64}, wordless: true,
		source: source{past: r.past, replay: replay{t, t.Weight()}, mayReplay: true, hasReplayedEnough: func(int) bool { return false }},
	}
	err = document.Contain(func() error { return x.addAll(r.past.InOrder(leaves.block, version), version) })
	d := &detour{makers: map[dot]bool{}, reached: version, place: place, near: place}
	for i := len(x.blocks) - 1; i >= 0 && err == nil; i-- {
		r.steps.decode(x.blocks[i].trace)
		err = d.goBack(&r.steps, version, leaves.point)
	}
	return d, err
}

// textToReplay makes the text at one version, if there is memory to take it on to another.
func (r *Reader) textToReplay(from, to mesh.Vector) (*text.Doc, error) {
	if err := r.rows.askFor(r.Weight(to)); err != nil {
		return nil, err
	}
	return r.TextAt(from)
}

// readWordsAgain is for an entry whose words the index has cut, perhaps for a rival that its Version lacks. It is the last of a site's edits there.
// It stays as it is if the history no longer leads to that version.
func (r *Reader) readWordsAgain(entry *Entry, site mesh.Site) error {
	before := entry.Version
	before[site]--
	err := document.Contain(func() error {
		t, err := r.textToReplay(before, entry.Version)
		if err != nil {
			return err
		}
		e, err := r.past.InOrder(before, entry.Version).Next()
		if err != nil {
			return err
		}
		return t.Unless(r.past.Stopped, func() {
			t.Apply(&e.Edit)
			x := &indexer{hindsight: t.LookBack(before)}
			outcome := x.hindsight.Pass(&e.Edit)
			x.effects = appendEffects(nil, outcome.Splices)
			entry.Patches, entry.Truncated = nil, false
			x.addWords(entry, e, outcome)
		})
	})
	if errors.Is(err, document.ErrNotHeld) {
		return nil
	}
	return err
}

// addAll is for an indexer that writes nothing.
func (x *indexer) addAll(order *document.Order, version mesh.Vector) (err error) {
	for err == nil && x.reached() != version {
		err = x.addNext(order, version)
	}
	return err
}

// goBack undoes the edits of a block at whose end it is, but goes no further than a point.
func (d *detour) goBack(s *steps, version, point mesh.Vector) error {
	touches := func(f effect) bool { return f.at <= d.near.To && f.end() >= d.near.From }
	for _, edit := range slices.Backward(s.list) {
		if d.reached == point {
			break
		}
		name := dot{edit.site, d.reached[edit.site]}
		// Where an edit has a locator may depend on rivals or copies that the version lacks.
		disturbs := func(f effect) bool {
			return touches(f) && (name.number > version[name.site] || d.byIndex && f.isLocator())
		}
		if slices.ContainsFunc(s.effectsOf(edit), disturbs) {
			return errDisturbed
		}
		earlier, made := undo(s.effectsOf(edit), d.place)
		made = made || d.old.isWedgedIn(&edit, s.effectsOf(edit), d.reached, d.place)
		if d.place = d.old.goBack(&edit, s.effectsOf(edit), d.reached, d.place, earlier); made {
			d.makers[name] = true
		}
		d.near = undoAround(s.effectsOf(edit), d.near)
		if d.old.areSought {
			d.near = hull(d.near, d.old.gap.Range)
		}
		d.reached[edit.site]--
	}
	return nil
}

// undoAround says where a range of the text after an edit lay before it, together with all that the effects which touch it deleted.
func undoAround(effects []effect, r review.Range) review.Range {
	earlier, growth := r, 0
	for _, f := range effects {
		if f.at > r.To {
			break
		} else if f.isLocator() {
			continue
		}
		wasAt := f.at - growth
		growth += f.inserted - f.deleted
		if f.end() < r.From {
			earlier = review.Range{From: r.From - growth, To: r.To - growth}
		} else {
			earlier = review.Range{From: min(earlier.From, wasAt), To: max(r.To-growth, wasAt+f.deleted)}
		}
	}
	return earlier
}
