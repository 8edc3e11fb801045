package word

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestACounterKeepsWhatIsRaisedOrIsRefused(t *testing.T) {
	const refused = ""
	for counter, raised := range map[string]string{
		"107 pounds": "7", "about 107 euros": "7", "107 euros": "7",
		"108 euros": refused, "100 euros": refused, "10 million euros": refused, "about 108": refused,
	} {
		p := sheet.NewPlan(sheet.Empty(), "counter", 1)
		p.Append(sheet.Words("10", ""))
		p.Append(sheet.Words("7", text.Look("").With("script", "super")))
		p.Append(sheet.Words(" euros", ""))
		patches, err := sparingScripts(p.Sheet, text.Patch{Delete: p.Len(), Insert: counter})
		if (err != nil) != (raised == refused) {
			t.Errorf("%q gives the error %v", counter, err)
		}
		if err != nil {
			continue
		}
		rewrite.Apply(p, patches)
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

func TestACounterToAnOrdinalNeedNotBeRefused(t *testing.T) {
	for counter, raised := range map[string]string{"within thirty days": "", "by May 1st at noon": "st", "": ""} {
		p := sheet.NewPlan(sheet.Empty(), "counter", 1)
		p.Append(sheet.Words("by May 1", ""))
		p.Append(sheet.Words("st", text.Look("").With("script", "super")))
		patches, err := sparingScripts(p.Sheet, text.Patch{Delete: p.Len(), Insert: counter})
		applyOnTheLine(p, patches)
		got := ""
		for span := range p.Spans(0, p.Len()) {
			if span.Look.Get("script") != "" {
				got += p.Text(span.From, span.To)
			}
		}
		if err != nil || got != raised || p.Text(0, p.Len()) != counter {
			t.Errorf("%q has %q raised, and the error %v", counter, got, err)
		}
	}
}
