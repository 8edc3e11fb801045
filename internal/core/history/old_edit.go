package history

import (
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// An edit from before format 12 has no record of the looks that it deleted, and nor has an index that was made then.
// Its revert must not show words that were hidden. So it replays the text to just before the edit, and reads which those were.

// oldText is a replay that follows the index's order.
type oldText struct {
	text       *text.Doc // nil until it is needed
	order      *document.Order
	tidyWeight int
	amend      func(text.Edit) text.Edit // if it is not nil, gives what to apply in the place of each
}

// hiddenAmong finds the hidden words that some changes to a version deleted. Each call is for a later version than the last.
func (f *follower) hiddenAmong(changes []sheet.Change, version mesh.Vector) (sheet.Replaced, error) {
	var deleted, hidden []sheet.Span
	for _, c := range changes {
		if c.Deleted > 0 {
			deleted = append(deleted, sheet.Span{From: c.At, To: c.At + c.Deleted})
		}
	}
	if len(deleted) == 0 {
		return sheet.Replaced{}, nil
	}
	err := document.Contain(func() error {
		err := f.replayTo(version)
		if err == nil {
			hidden = stored.Live(f.old.text, version).HiddenAmong(deleted)
		}
		return err
	})
	return sheet.Deleted(hidden), err
}

func (f *follower) replayTo(version mesh.Vector) (err error) {
	old := &f.old
	if old.text == nil {
		if f.rows.afford != nil {
			err = f.rows.afford(f.Weight(version))
		}
		if err == nil {
			*old, err = f.replayFrom(version)
		}
		return err
	}
	for err == nil && old.text.Version().Sum() < version.Sum() {
		err = old.applyNext(f.past)
	}
	if err == nil && old.text.Version() != version { // The history has since come to have another order.
		old.text = nil
		return f.replayTo(version)
	}
	return err
}

func (r *Reader) replayFrom(version mesh.Vector) (oldText, error) {
	t, err := r.TextAt(version)
	if err != nil {
		return oldText{}, err
	}
	return oldText{text: t, order: r.past.InOrder(version, r.Version()), tidyWeight: t.Weight()}, nil
}

func (o *oldText) applyNext(past *document.Past) error {
	e, err := o.order.Next()
	if err != nil {
		return err
	}
	edit := e.Edit
	if o.amend != nil {
		edit = o.amend(edit)
	}
	o.text.Settle(o.order.Watermark())
	if err = o.text.Unless(past.Stopped, func() { o.text.Apply(&edit) }); err == nil {
		o.tidyWeight, err = past.PurgeIfDue(o.text, o.tidyWeight)
	}
	return err
}
