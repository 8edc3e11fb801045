package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// writeClauses gives the lease two long paragraphs with a style each. It returns a small edit that rewrites both.
func (r *rig) writeClauses() Edit {
	b := structure.NewBuilder()
	for i, style := range []string{"First", "Second"} {
		b.Text(strings.Repeat("words ", 100_000), 0)
		b.EndParagraph(b.Define(structure.Props{"style": style}), i+1, nil, 0)
	}
	whole := b.Finish(structure.Catalog{})
	empty := r.ask(&Create{Doc: "lease"}).Version
	base := r.ask(&Edit{Doc: "lease", ID: "seed:1", Base: empty, Patches: []text.Patch{{Insert: whole.Text}}, Pins: whole.Pins}).Version
	r.ask(&Read{Doc: "lease", Fresh: true})
	return Edit{Doc: "lease", ID: "mallory:0", Base: base, Patches: []text.Patch{{Delete: len(whole.Text), Insert: "One\nTwo\n"}}}
}

func TestThePinsOfAFarReachingEditAreFoundInAJob(t *testing.T) {
	r := newRig(t, 1<<30)
	edit := r.writeClauses()
	r.Submit(&edit, "rewrite")
	if r.turn(false); len(r.appended) > 0 {
		t.Fatal("the loop went through a million characters")
	}
	r.ask(&edit)
	reading := r.ask(&Read{Doc: "lease", Fresh: true}).Reading
	var styles []string
	for _, p := range structure.Open(structure.At(reading.Text, reading.At)).View(0, 7, 2).Paragraphs {
		styles = append(styles, fmt.Sprint(p.Text, " ", p.Format["style"]))
	}
	if !slices.Equal(styles, []string{"One First", "Two Second"}) {
		t.Errorf("the paragraphs are %q", styles)
	}
}

// They may all be refused for want of tokens, and so never be merged and charged for that.
func TestFindingAnEditsPinsCountsAgainstItsPayer(t *testing.T) {
	r := newRig(t, 1<<30)
	edit := r.writeClauses()
	for i := range 100 {
		dear := edit
		dear.ID, dear.Tokens = fmt.Sprint("mallory:", i), 1<<30
		r.Submit(&dear, i)
	}
	r.turn(false)
	if last := r.answers[99]; last.Err != errOverdrawn || len(r.jobs.Jobs) > 50 {
		t.Errorf("%d jobs have begun, and the last edit has got %v", len(r.jobs.Jobs), last.Err)
	}
}
