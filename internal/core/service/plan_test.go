package service

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// writeClauses gives the lease two long paragraphs with a style each. It returns a small edit that rewrites both.
func (r *rig) writeClauses() Edit {
	p := sheet.NewPlan(sheet.Empty(), "seed:1", 1)
	for _, style := range []string{"First", "Second"} {
		p.Append(sheet.Words(strings.Repeat("words ", 100_000), ""))
		p.Append(sheet.Words("\n", sheet.NewMark(p.NewID(), sheet.Props("").With("style", style)).On("")))
	}
	whole, empty := p.Emit(text.Editing), r.ask(&Create{Doc: "lease"}).Version
	base := r.ask(&Edit{Doc: "lease", ID: "seed:1", Base: empty, Patches: whole.Patches, Values: whole.Values, IsPlanned: true}).Version
	r.ask(&Read{Doc: "lease", Fresh: true})
	return Edit{Doc: "lease", ID: "mallory:0", Base: base, Patches: []text.Patch{{Delete: p.Len(), Insert: "One\nTwo\n"}}}
}

func TestAFarReachingEditIsPlannedInAJob(t *testing.T) {
	for name, patch := range map[string]text.Patch{
		"it deletes much":                 {Delete: 1_200_002, Insert: "One\nTwo\n"},
		"it is small, in very long lines": {At: 600_000, Delete: 1, Insert: "!\n"},
	} {
		r := newRig(t, 1<<30)
		edit := r.writeClauses()
		edit.Patches = []text.Patch{patch}
		r.Submit(&edit, "rewrite")
		if r.cycle(false); len(r.appended) > 0 {
			t.Fatalf("%s, and the loop went through a million characters", name)
		}
		r.ask(&edit)
		s := r.ask(&Read{Doc: "lease", Fresh: true}).Reading.Open().Sheet()
		var styles []string
		for p := range s.Paragraphs(0, s.Len()) {
			styles = append(styles, p.Props().Get("style"))
		}
		if !slices.Equal(styles, []string{"First", "Second", ""}) {
			t.Errorf("%s, and the styles are %q", name, styles)
		}
	}
}

func TestTypingInAVeryLongLineIsPlannedAtOnce(t *testing.T) {
	r := newRig(t, 1<<30)
	edit := r.writeClauses()
	edit.Patches = []text.Patch{{At: 300_000, Insert: "x"}}
	r.Submit(&edit, "key")
	if r.cycle(false); len(r.appended) != 1 {
		t.Errorf("%d entries were logged in its cycle", len(r.appended))
	}
}

// They may all be refused for want of tokens, and so never be merged and charged for that.
func TestPlanningAnEditCountsAgainstItsPayer(t *testing.T) {
	r := newRig(t, 1<<30)
	edit := r.writeClauses()
	for i := range 100 {
		dear := edit
		dear.ID, dear.Tokens = fmt.Sprint("mallory:", i), 1<<30
		r.Submit(&dear, i)
	}
	r.cycle(false)
	if last := r.answers[99]; last.Err != errOverdrawn || len(r.jobs.Jobs) > 50 {
		t.Errorf("%d jobs have begun, and the last edit has got %v", len(r.jobs.Jobs), last.Err)
	}
}
