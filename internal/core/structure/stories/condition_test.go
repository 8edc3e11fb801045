package stories

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

func TestAnOperationWithAConditionLosesToAnyOtherChange(t *testing.T) {
	for i := range 40 { // whatever the hashes of the IDs are
		s, isHeard := begin(t, "one\ntwo\n"), i%2 == 0
		for range i {
			s.do(0, "one", unbold)
		}
		s.do(0, "one\ntwo", op{Op: "paragraph", Set: look{"style": "Title"}})
		s.do(0, "one\ntwo", op{Op: "format", Set: look{"size": 9.0}})
		s.Sync()
		s.do(1, "two", op{Op: "paragraph", Set: look{"style": "Heading1"}})
		s.do(2, "tw", op{Op: "format", Set: look{"size": 20.0}})
		if isHeard {
			s.Sync()
		}
		for range 3 { // The undo's author has seen greater stamps than the others have.
			s.do(0, "o", bold)
		}
		s.do(0, "one\ntwo", op{Op: "paragraph", Set: look{"style": nil}, If: look{"style": "Title"}})
		s.do(0, "one\ntwo", op{Op: "format", Set: look{"size": nil}, If: look{"size": 9.0}})
		s.want("{bold|o}ne", "<Heading1>{size|tw}o")
	}
}

func TestConcurrentFormatsWithConditionsKeepToTheirOwnWords(t *testing.T) {
	const lines = 1000
	for _, hasLayer := range []bool{false, true} {
		s := begin(t, strings.Repeat("a b ", lines))
		if hasLayer {
			s.do(0, s.Text(0), op{Op: "format", Set: look{"bold": false, "italic": false}})
			s.Sync()
		}
		for site, key := range []string{"bold", "italic"} {
			var operations []op
			for at := 2 * site; at < 4*lines; at += 4 {
				operations = append(operations, op{Op: "format", From: at, To: at + 1, Set: look{key: true}, If: look{key: false}})
			}
			if err := s.Request(mesh.Site(site), nil, operations...); err != nil {
				t.Fatal(err)
			}
		}
		s.Sync()
		for run := range s.Sheet(0).Spans(0, 4*lines) {
			isBold, isItalic := run.Look.Get("bold") == "true", run.Look.Get("italic") == "true"
			if run.To != run.From+1 || isBold != (run.From%4 == 0) || isItalic != (run.From%4 == 2) {
				t.Fatalf("got the run %+v", run)
			}
		}
	}
}

func TestConditionsSeeTheEarlierOperationsOfTheirRequest(t *testing.T) {
	for seed := range uint64(10 * *seeds) {
		r := rand.New(rand.NewPCG(seed, 4))
		s := importOf(slices.Repeat([][]string{{"aa", "b"}}, 3))
		model, content := looksOf(s), s.Text(0)
		value := func() any { return []any{nil, "0", "1", "2"}[r.IntN(4)] }
		for range 10 {
			var operations []op
			for range 1 + r.IntN(6) {
				from := r.IntN(len(content))
				o, key := op{Op: "format", From: from, To: from + 1 + r.IntN(len(content)-from)}, "font"
				if r.IntN(2) == 0 {
					o.Op, key = "paragraph", "style"
				}
				if o.Set = (look{key: value()}); r.IntN(3) > 0 {
					o.If = look{key: value()}
				}
				for at := range content {
					isNamed := content[at] != '\n' && o.From <= at && at < o.To
					if key == "style" {
						isNamed = content[at] == '\n' && o.From <= at && at-len("aab") < o.To
					}
					if isNamed && (o.If == nil || o.If[key] == model[at]) {
						model[at] = o.Set[key]
					}
				}
				operations = append(operations, o)
			}
			if err := s.Request(0, nil, operations...); err != nil || !slices.Equal(looksOf(s), model) {
				t.Fatalf("seed %d: %+v gave %v and\n%v, not\n%v", seed, operations, err, looksOf(s), model)
			}
		}
	}
}

func TestAConditionIsRefusedWhereItWouldBeIgnored(t *testing.T) {
	s, condition := begin(t, "one\n"), look{"bold": true}
	for _, err := range []error{
		s.Request(0, []text.Patch{{Insert: "x"}}, op{Op: "format", To: 1, If: condition}),
		s.Request(0, nil, op{Op: "leave_table", If: condition}),
		s.Request(0, nil, op{Op: "paragraph", If: condition}),
		s.Request(0, nil, op{Op: "update_references", If: condition}),
	} {
		if !problem.Has(err, problem.BadRequest) {
			t.Errorf("got %v, want a bad request", err)
		}
	}
}
