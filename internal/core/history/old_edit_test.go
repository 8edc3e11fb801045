package history

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestRevertingAnOldDeletionKeepsItsHiddenWordsHidden(t *testing.T) {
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
	log("bot", text.Edit{OfFormat11: true, Patches: []text.Patch{{At: 4, Delete: 6, Insert: "40."}}})
	log("eve", text.Edit{OfFormat11: true, Patches: []text.Patch{{Insert: "1. "}}})
	log("bot", text.Edit{OfFormat11: true, Patches: []text.Patch{{At: len("1. Pay 40. wo"), Delete: len("uld take 20.")}}})

	undoing, err := r.reader().Undo(Work{"bot", 0, r.text.Version()}, affordAll)
	r.must(err)
	p, err = undoing.Plan(newPlan())
	r.must(err)
	if got := p.Text(0, p.Len()); got != "1. "+shown+hidden {
		t.Fatalf("the text is %q", got)
	}
	for at := range p.Len() {
		if isHidden := p.LookAt(at).Get("hidden") == "true"; isHidden != (at >= len("1. "+shown)) {
			t.Fatalf("is the start of %q hidden? %v", p.Text(at, p.Len()), isHidden)
		}
	}
}
