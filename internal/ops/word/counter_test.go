package word

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestACounterKeepsTheLooksOfWhatItDoesNotChange(t *testing.T) {
	for counter, raised := range map[string]string{"108 euros": "8", "1012 pounds": "12", "207 euros": "7", "about 107 euros": "7", "107 euros": "7"} {
		p := sheet.NewPlan(sheet.Empty(), "counter", 1)
		p.Append(sheet.Words("10", ""))
		p.Append(sheet.Words("7", text.Look("").With("script", "super")))
		p.Append(sheet.Words(" euros", ""))
		rewrite.Apply(p, sparingLooks(p.Sheet, text.Patch{Delete: p.Len(), Insert: counter}))
		got := ""
		for span := range p.Spans(0, p.Len()) {
			if span.Look.Get("script") != "" {
				got += p.Text(span.From, span.To)
			}
		}
		if words := p.Text(0, p.Len()); words != counter || got != raised {
			t.Errorf("%q gives %q, with %q raised", counter, words, got)
		}
	}
}
