//go:build !race

package cost

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/prose"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A third of Peak's contract keeps the test short, and a pass over that text still dwarfs an edit's own work.
const contractSize = 1_000_000

// The counts are for all three sites together, and include the checks of raced formatting that the edits cause.
// Each kind is counted alone, on bases that lack thousands of rewrites. The mix then shows what one kind makes the others cost.
func TestTheRealContractCostsWhatIsRecorded(t *testing.T) {
	guardEach(t, func() []stage {
		d := newDrafters(t)
		for range 3 {
			d.readClauses()
			d.send(perSecond/2, d.rewrite)
		}
		d.readClauses()
		sending := func(name string, edits int, draft func(base) request) stage {
			return stage{"contract-" + name, edits, func() counts { return d.send(edits, draft) }}
		}
		reading := func(name string, look func(*sheet.Sheet)) stage {
			return stage{"contract-" + name, 1, func() counts {
				r := d.read(d.sites[0], "").Reading
				defer r.Text.Release()
				look(r.Open().Sheet())
				return counts{}
			}}
		}
		return []stage{
			sending("rewrite", 500, d.rewrite), sending("keystroke", 500, d.keystroke), sending("cite", 20, d.cite),
			sending("add", 20, d.add), sending("join", 20, d.join), sending("format", 20, d.format), sending("move", 20, d.move),
			sending("mix", perSecond, d.mix),
			reading("structure", func(s *sheet.Sheet) { read.Open(s).View(contractSize/2, contractSize/2+5000, 500) }),
			reading("to-check", func(s *sheet.Sheet) {
				_, err := docx.ToCheck(t.Context(), s)
				must(t, err)
			}),
			reading("to-check-page", func(s *sheet.Sheet) {
				_, err := docx.FirstToCheck(t.Context(), s, s.Len()/8, func([]read.Item) bool { return true })
				must(t, err)
			}),
		}
	})
}

// drafters make the real contract's edits, as "quillmesh-lab bench peak" does.
type drafters struct {
	*cluster
	prose.Writer
	zipf  *rand.Zipf
	bases []base
	made  int
}

// A base is a version, with the lines that are long enough to be clauses.
type base struct {
	version string
	clauses []sheet.Span
}

// A request is one plain patch, unless it has a plan to make.
type request struct {
	patch text.Patch
	plan  *operation.Request
}

func newDrafters(t *testing.T) *drafters {
	d := &drafters{cluster: newCluster(t, wire.NewestFormat), Writer: prose.New(1)}
	d.zipf = rand.NewZipf(d.Rand, 1.01, 1, contractSize/300)
	content, err := docx.Import(t.Context(), d.WordContract(prose.WordOptions{Size: contractSize}), false, func(int) error { return nil })
	must(t, err)
	d.sites[0].Submit(&service.Import{Doc: doc, Text: content.Text, Pins: content.Pins, Values: content.Values}, nil)
	d.wait(3 * time.Second)
	return d
}

func (d *drafters) readClauses() {
	answer := d.read(d.sites[0], "")
	r, b, at := answer.Reading, base{version: answer.Version}, 0
	defer r.Text.Release()
	for line := range strings.Lines(r.Text.Text(r.At, 0, r.Text.Len(r.At))) {
		length := utf8.RuneCountInString(line)
		if length > 70 {
			b.clauses = append(b.clauses, sheet.Span{From: at, To: at + length - 1})
		}
		at += length
	}
	d.bases = append(d.bases, b)
}

// send makes so many edits at Peak's pace, each on one of the bases, and waits for their answers.
func (d *drafters) send(edits int, draft func(base) request) counts {
	return d.atPeak(edits, func(int) {
		d.made++
		s, b, author := d.sites[d.made%mesh.Sites], d.bases[d.IntN(len(d.bases))], fmt.Sprint("writer-", d.made%399)
		edit := &replica.Edit{Doc: doc, ID: fmt.Sprint(author, ":", d.made), Author: text.Author{Name: author, Agent: true}, Tokens: 100, Base: b.version}
		if r := draft(b); r.plan != nil {
			d.plan(s, edit, *r.plan)
		} else {
			edit.Patches = []text.Patch{r.patch}
		}
		s.Submit(edit, nil)
		s.wakeAt = 0
	})
}

// plan gives an edit its body, as the node that hosts the document does.
func (d *drafters) plan(s *site, edit *replica.Edit, request operation.Request) {
	r := d.read(s, edit.Base).Reading
	defer r.Text.Release()
	edit.Digest, edit.IsPlanned = edit.ID, true
	v := r.Open()
	p := v.Plan(edit.ID, r.KeyOf(edit))
	request.Document, request.At = doc, func(string) (*sheet.Sheet, error) { return v.ForSlices(), nil }
	result, err := operation.Apply(p, request)
	must(d.t, err)
	p.ChoosePlaces()
	var body text.Edit
	v.Emit(p, result.Strength, &body)
	edit.Patches, edit.Pins, edit.Unpins, edit.Values, edit.Before = body.Patches, body.Pins, body.Unpins, body.Values, body.Before
}

func (d *drafters) mix(b base) request {
	switch n := d.made; {
	case n%300 == 0:
		return d.add(b)
	case n%300 == 100:
		return d.join(b)
	case n%300 == 200:
		return d.cite(b)
	case n%1000 == 1:
		return d.format(b)
	case n%2000 == 2:
		return d.move(b)
	case d.IntN(10) < 3:
		return d.keystroke(b)
	}
	return d.rewrite(b)
}

func (d *drafters) busyClause(b base) sheet.Span {
	const prime = 1237
	return b.clauses[(int(d.zipf.Uint64())*prime+len(b.clauses)/2)%len(b.clauses)]
}

// words lie within one clause.
func (d *drafters) words(b base) (at, length int) {
	clause, length := d.busyClause(b), 5+d.IntN(56)
	return clause.From + d.IntN(clause.To-clause.From-length), length
}

func (d *drafters) rewrite(b base) request {
	at, length := d.words(b)
	return request{patch: text.Patch{At: at, Delete: length, Insert: string(d.AppendWords(nil, 5+d.IntN(56)))}}
}

func (d *drafters) keystroke(b base) request {
	at, _ := d.words(b)
	return request{patch: text.Patch{At: at, Insert: "e"}}
}

func (d *drafters) cite(b base) request {
	at, _ := d.words(b)
	return request{patch: text.Patch{At: at, Insert: fmt.Sprintf(" under clause %d.%d ", 1+d.IntN(100), 1+d.IntN(12))}}
}

func (d *drafters) add(b base) request {
	return request{patch: text.Patch{At: d.busyClause(b).To, Insert: "\n" + d.Sentence()}}
}

func (d *drafters) join(b base) request {
	for {
		if i := d.IntN(len(b.clauses) - 1); b.clauses[i].To+1 == b.clauses[i+1].From {
			return request{patch: text.Patch{At: b.clauses[i].To, Delete: 1, Insert: " "}}
		}
	}
}

func (d *drafters) format(b base) request {
	at, length := d.words(b)
	return request{plan: &operation.Request{Operations: []operation.Operation{{Op: "format", From: at, To: at + length, Set: property.Look{"bold": true}}}}}
}

func (d *drafters) move(b base) request {
	half := len(b.clauses) / 2
	clause, to := b.clauses[d.IntN(half)], b.clauses[half+1+d.IntN(half-1)].From
	return request{plan: &operation.Request{Patches: []operation.Patch{
		{At: clause.From, Delete: clause.To + 1 - clause.From},
		{At: to, Copy: &operation.Copy{Version: b.version, From: clause.From, To: clause.To + 1}},
	}}}
}
