package sheet_test

import (
	"flag"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/mutation"
)

var buildMutants = flag.Bool("mutants", false, "take out each rule, and see that its law breaks")

// The rules of convergence belong to package text, whose own tests take those out.
var mutants = []struct{ rule, law, file, from, to string }{
	{"an object that moves by one character is written", "as planned", "emit.go", "was.Char() == pin.baseChar && ", ""},
	{"a pin whose character is deleted counts for nothing", "stability", "object.go", "found && !pin.Dead", "found"},
	{"an edit logs the looks that it deletes", "undo", "trail.go", "s.look = span.Look", "_ = span"},
	{"an edit logs the marks that it changes", "undo", "trail.go", "look = s.wasMark.On(look)", "_ = mark"},
	{"a restore removes the properties that were set since", "restore", "restore.go", `p.draft.write(key, "")`, "_ = key"},
	{"a look is taken back only if it is as it was left", "undo spares others", "trail.go", `text.Look(heads).Get(isSet+look.Get(key)) != ""`, `heads != ""`},
	{"a place is taken back only if it is as it was left", "undo spares others", "trail.go", "o.seen[placementName{state, token}]", "true"},
	{"an undo loses to a concurrent write", "undo spares others", "emit.go", "text.Values{Strength: strength, ", "text.Values{"},
	{"an object on deleted words is listed", "conservation", "object.go", "place.State = Loose", "place.State = Gone"},
	{"a guess is listed", "no silent move", "../structure/rewrite/objects.go", "t.twin == none || !c.isSureOfTwin(i)", "t.twin != none && !c.isSureOfTwin(i)"},
	{"lines with one ID are parted before one is formatted", "one line is formatted", "plan_paragraph.go", "p.Uses(id) < 2", "p.Uses(id) < 1000"},
}

func TestMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.rule, func(t *testing.T) {
			sources := mutation.Sources{}
			if sources.Replace(t, m.file, m.from, m.to); !*buildMutants {
				return
			}
			t.Parallel()
			// Most break their law in the first few histories.
			const step = 40
			binary := mutation.BuildTests(t, sources.Overlay(t))
			var out []byte
			for from := *first; from < *first+600; from += step {
				out, _ = exec.Command(binary, "-test.run=Laws", fmt.Sprint("-first=", from), fmt.Sprint("-histories=", step)).CombinedOutput()
				if strings.Contains(string(out), `"`+m.law+`" is broken`) {
					return
				}
			}
			t.Errorf("%q still holds:\n%.1000s", m.law, out)
		})
	}
}
