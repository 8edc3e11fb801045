package docx

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/rewrite"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/prose"
)

// contract has three million characters.
var contract = sync.OnceValue(func() []byte {
	return prose.New(1).WordContract(prose.WordOptions{Size: 3_000_000, Choppy: true, Negotiated: true})
})

const mb = 1e6

func BenchmarkImport(b *testing.B) {
	file, reserved := contract(), 0
	b.ReportAllocs()
	for b.Loop() {
		reserved = 0
		if _, err := Import(context.Background(), file, false, func(bytes int) error { reserved += bytes; return nil }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(file))/mb, "file-MB")
	b.ReportMetric(float64(reserved)/mb, "reserved-MB")
}

func BenchmarkExport(b *testing.B) {
	o := open(b, contract())
	for name, edition := range map[string]Edition{"tracked": Outgoing, "internal": Internal, "clean": Clean} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				o.editionAt(0, edition)
			}
		})
	}
}

// BenchmarkView is what an editor asks for: 60,000 characters around its screen.
func BenchmarkView(b *testing.B) {
	o := open(b, contract())
	b.ReportAllocs()
	for b.Loop() {
		o.Open(0).View(1_500_000, 1_560_000, 500)
	}
}

func BenchmarkLabel(b *testing.B) {
	o := open(b, contract())
	b.ReportAllocs()
	for b.Loop() {
		o.Open(0).Label(1_500_000)
	}
}

// BenchmarkSearch asks for ten matches: of words that are everywhere, nowhere, and only in the middle or at the end.
func BenchmarkSearch(b *testing.B) {
	o := open(b, contract())
	d := o.Docs[0]
	o.Patch(0, 1_500_000, 0, "a halfway house")
	o.Patch(0, d.Len(d.Version())-2, 0, "the bitter end")
	for _, words := range []string{"indemnif", "not in this contract", "a halfway house", "the bitter end"} {
		b.Run(words, func(b *testing.B) {
			frozen, q := d.Freeze(), clause.Question{To: 1 << 30, Search: &clause.SearchQuery{Words: words, Limit: 10, Context: 80}}
			for b.Loop() {
				_, err := clause.Ask(frozen.Reader(d.Version()), stored.At(frozen, d.Version()), q, func() error { return nil })
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkPlan(b *testing.B) {
	o := open(b, contract())
	for b.Loop() {
		bold := operation.Operation{Op: "format", From: 1000, To: 1010, Set: property.Look{"bold": true}}
		operation.Apply(sheet.NewPlan(o.Open(0).Sheet, "bench", 1), operation.Request{Operations: []operation.Operation{bold}})
	}
}

// BenchmarkPlainEdit plans one that types a reference to a new number, and one that does not.
func BenchmarkPlainEdit(b *testing.B) {
	d := open(b, contract()).Docs[0]
	for _, words := range []string{" at once ", " under clause 77.7(z) "} {
		b.Run(words, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				v := stored.Live(d, d.Version())
				p := v.Plan("bench", 1)
				rewrite.Apply(p, []text.Patch{{At: 1_500_000, Insert: words}})
				v.EmitPlain(p, text.Editing, &text.Edit{})
			}
		})
	}
}

// BenchmarkMemory compares the heap that a loaded document holds with that of its plain text.
func BenchmarkMemory(b *testing.B) {
	// Texts share their pins' data, so nothing but the images may be left of the import.
	images := func() (plain, word []byte) {
		imported, _ := Import(context.Background(), contract(), false, unlimited)
		b.ReportMetric(float64(len(imported.Pins)), "pins")
		encode := func(pins []text.Pin, values *text.Values) []byte {
			d := text.New()
			d.Apply(&text.Edit{Key: 1, Patches: []text.Patch{{Insert: imported.Text}}, Pins: pins, Values: values})
			return d.Freeze().Encode()
		}
		return encode(nil, nil), encode(imported.Pins, imported.Values)
	}
	held := func(image []byte) (bytes float64, weight int) {
		before := liveHeap()
		loaded, _ := text.Decode(image)
		bytes = liveHeap() - before
		runtime.KeepAlive(image)
		return bytes, loaded.Weight()
	}
	for b.Loop() {
		plainImage, wordImage := images()
		plain, _ := held(plainImage)
		word, weight := held(wordImage)
		b.ReportMetric(plain/mb, "plain-MB")
		b.ReportMetric(word/mb, "word-MB")
		b.ReportMetric(float64(weight)/mb, "weight-MB")
		b.ReportMetric(float64(len(wordImage))/mb, "image-MB")
	}
}

func liveHeap() float64 {
	var m runtime.MemStats
	for range 5 { // Interned data takes several collections to go.
		runtime.GC()
	}
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkReadXML compares our reader, which builds each paragraph's tree, with the standard library's tokens alone.
func BenchmarkReadXML(b *testing.B) {
	part := partsOf(b, contract())[mainPart]
	b.Run("ooxml", func(b *testing.B) {
		b.SetBytes(int64(len(part)))
		for b.Loop() {
			s := ooxml.NewStream(strings.NewReader(part))
			s.Root()
			for s.Enter(); s.Peek() != nil; {
				s.Next()
			}
		}
	})
	b.Run("encoding-xml", func(b *testing.B) {
		b.SetBytes(int64(len(part)))
		for b.Loop() {
			d := xml.NewDecoder(strings.NewReader(part))
			for _, err := d.RawToken(); err != io.EOF; _, err = d.RawToken() {
			}
		}
	})
}

// BenchmarkTurns has each side change so many words of the contract. They track half of theirs.
func BenchmarkTurns(b *testing.B) {
	for _, changes := range []int{2000, 20_000} {
		n := &talks{opened: open(b, contract()), theirs: contract()}
		words := []rune(n.Text(0))
		var patches []text.Patch
		for i := range changes {
			at := i * (len(words) / changes)
			patches = append(patches, text.Patch{At: at + slices.IndexFunc(words[at:], unicode.IsSpace), Insert: fmt.Sprint(" ours", i)})
		}
		n.Apply(0, text.Edit{Patches: patches})
		b.Run(fmt.Sprint("send-", changes), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				n.send()
			}
		})
		b.Run(fmt.Sprint("send-and-check-", changes), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				n.want("the fault", n.faultOfTurn(n.send()), "")
			}
		})
		other := counterpartyWith(b, n.send(), rand.New(rand.NewPCG(1, 1)))
		runs := strings.SplitAfter(other.parts[mainPart], "</w:t></w:r>")
		for i := range changes {
			added := runOf(nil, "w:t", other.word()+" ")
			if i%2 == 0 {
				added = "<w:ins" + other.attributes() + ">" + added + "</w:ins>"
			}
			runs[i*(len(runs)-1)/changes] += added
		}
		other.parts[mainPart] = strings.Join(runs, "")
		theirs := other.file()
		b.Run(fmt.Sprint("receive-", changes), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				_, counts := n.compare(theirs)
				b.ReportMetric(float64(counts.Suggestions), "suggestions")
			}
		})
	}
}
