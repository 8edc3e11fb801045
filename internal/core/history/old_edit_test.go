package history

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestBugRevertingAnOldDeletionShowsItsHiddenWords(t *testing.T) {
	known.Bug(t, "hidden-reverted-1", "are no longer hidden")
	const shown, hidden = "Pay 30.", " We would take 20."
	r := newRig(t, 0)
	newPlan := func() *sheet.Plan { return sheet.NewPlan(sheet.Live(r.text, r.text.Version()), "plan", 1) }
	log := func(author string, change text.Edit) {
		r.pass(time.Second)
		e := document.Edit{Edit: change, UnixMS: r.clock.Wall.UnixMilli()}
		e.ID, e.Author.Name, e.Base, e.Seen, e.Key = author+":1", author, r.text.Version(), r.text.Version(), r.rand.Uint64()
		r.apply(e)
	}
	var imported text.Edit
	p := newPlan()
	p.Append(sheet.Words(shown, ""))
	p.Append(sheet.Words(hidden, text.Look("").With("hidden", "true")))
	p.Emit(text.Editing).Into(&imported)
	log("ann", imported)
	log("bot", text.Edit{OfFormat11: true, Patches: []text.Patch{{Delete: len(shown + hidden)}}})

	undoing, err := r.reader().Undo("bot", 0)
	r.must(err)
	p, err = undoing.Plan(newPlan())
	r.must(err)
	if got := p.Text(0, p.Len()); got != shown+hidden {
		t.Fatalf("the text is %q", got)
	}
	if p.LookAt(len(shown)).Get("hidden") != "true" {
		t.Errorf("the words %q are no longer hidden", hidden)
	}
}
