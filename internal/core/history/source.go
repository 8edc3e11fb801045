package history

import (
	"errors"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// source gives an indexer a text that has merged its next edit, and still has that edit's base.
// That is the site's own text, unless the site never had those versions or has let them go. Only then is the log replayed.
type source struct {
	past *document.Past

	live   *text.Frozen // may be nil
	thawed *text.Doc    // once it is needed

	replay
	mayReplay    bool // there is memory for that
	neededReplay bool
	// hasReplayedEnough is asked after each edit beyond the one that is needed, and is told how many have been merged.
	hasReplayedEnough func(edits int) bool
}

// replay is a text that was made from the log. The zero replay has none.
type replay struct {
	text       *text.Doc
	tidyWeight int // what it weighed when it was last purged
}

// errNeedsReplay ends a job early. The next asks for the memory.
var errNeedsReplay = errors.New("the text no longer has the base of the next edit")

// lookBack is for the edit that follows a version, on the way to a target.
func (s *source) lookBack(reached mesh.Vector, e *document.Edit, target mesh.Vector) (*text.Hindsight, error) {
	if s.live != nil && e.OldestBase().Includes(s.live.Watermark()) {
		if s.thawed == nil {
			s.live.DropConflicts()
			s.thawed = s.live.Thaw()
		}
		return s.lookBackIn(s.thawed, reached)
	}
	if s.neededReplay = true; !s.mayReplay {
		return nil, errNeedsReplay
	}
	if s.text == nil || !e.OldestBase().Includes(s.text.Watermark()) {
		s.text = nil
		if err := s.replayTo(reached); err != nil {
			return nil, err
		}
	}
	needed := reached
	if needed[e.Site]++; !s.text.Version().Includes(needed) {
		if err := s.replayBeyond(reached, needed, target); err != nil {
			return nil, err
		}
	}
	return s.lookBackIn(s.text, reached)
}

func (s *source) lookBackIn(t *text.Doc, from mesh.Vector) (h *text.Hindsight, err error) {
	err = t.Unless(s.past.Stopped, func() { h = t.LookBack(from) })
	return h, err
}

func (s *source) replayTo(version mesh.Vector) error {
	h, _, err := rowsOf(s.past, s.past.Tables.Disk).head()
	if err == nil {
		s.text, err = s.past.TextAt(version, h.imagesIn(s.past))
	}
	if err == nil {
		s.tidyWeight = s.text.Weight()
	}
	return err
}

// replayBeyond merges the edits that are needed, and some more. It purges only while all that the text has is indexed.
func (s *source) replayBeyond(indexed, needed, target mesh.Vector) error {
	t, order := s.text, s.past.InOrder(s.text.Version(), target)
	for edits, weight := 0, t.Weight(); !t.Version().Includes(target); edits++ {
		hasNeeded := t.Version().Includes(needed)
		if hasNeeded && (t.Weight()-weight >= jobBytes || s.hasReplayedEnough(edits)) {
			break
		}
		e, err := order.Next()
		if err != nil && hasNeeded {
			break // The indexer will come to that hole itself.
		} else if err != nil {
			return err
		}
		if indexed.Includes(t.Version()) {
			t.Settle(order.Watermark())
			if s.tidyWeight, err = s.past.PurgeIfDue(t, s.tidyWeight); err != nil {
				return err
			}
			edits, weight = 0, t.Weight()
		}
		if err := t.Unless(s.past.Stopped, func() { t.Apply(&e.Edit) }); err != nil {
			return err
		}
	}
	return nil
}
