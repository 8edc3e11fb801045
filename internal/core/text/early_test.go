package text

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// earlyShelf keeps all of an image but its details.
type earlyShelf struct {
	testDisk
	image bytes.Buffer
}

func (s *earlyShelf) Write(data []byte) (int, error) { return s.image.Write(data) }
func (s *earlyShelf) WriteDetails([]byte) error      { return nil }

func earlyTextOf(t testing.TB, d *Doc) *Doc {
	shelf, f := &earlyShelf{testDisk: testDisk{chunkBytes: 400}}, d.Freeze()
	defer f.Release()
	if err := f.WriteToShelf(shelf, false); err != nil {
		t.Fatal(err)
	}
	early, err := (&imageReader{in: bufio.NewReader(&shelf.image), isEarly: true}).decode(d.limits)
	if err != nil {
		t.Fatal(err)
	}
	return early
}

// isTooEarly reports whether some work panics with ErrEarly.
func isTooEarly(work func()) (is bool) {
	defer func() {
		p := recover()
		if err, _ := p.(error); errors.Is(err, ErrEarly) {
			is = true
		} else if p != nil {
			panic(p)
		}
	}()
	work()
	return false
}

// The law: an early text of any moment merges and reads as the whole one does, or else says that it cannot. Only settlements and retries have it say so.
func TestAnEarlyTextAgreesWithTheWhole(t *testing.T) {
	t.Parallel()
	merged, withoutExcerpts := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 3))
		w.limits.coldHistory = coldLimits{}
		var earlies [mesh.Sites]*Doc
		w.onApply = func(s mesh.Site, e *Edit, want Change) {
			whole, early := w.sites[s].doc, earlies[s]
			var got Change
			switch {
			case early == nil || random.IntN(30) == 0:
				earlies[s] = earlyTextOf(t, whole)
			case isTooEarly(func() { got = early.Apply(e) }):
				isRetry := slices.ContainsFunc(w.requests, func(other *Edit) bool { return other != e && other.Key == e.Key })
				if earlies[s] = nil; e.Settles == nil && !isRetry && !e.IsBeforeFormat12() {
					t.Fatalf("seed %d: it cannot merge %+v", seed, e)
				}
			case !reflect.DeepEqual(got, want):
				t.Fatalf("seed %d: %+v gives %+v, want %+v", seed, e, got, want)
			default:
				merged, withoutExcerpts = merged+1, withoutExcerpts+bit(early.patches.excerpts.page(0).peek().isLacking)
				early.Settle(whole.Watermark())
				early.Tidy()
				for _, at := range []mesh.Vector{whole.Version(), e.Base} {
					if !reflect.DeepEqual(allButDetails(early, at), allButDetails(whole, at)) {
						t.Fatalf("seed %d: it reads otherwise at %v", seed, at)
					}
				}
			}
		}
		for range 150 {
			w.step(mesh.Site(w.IntN(mesh.Sites)))
		}
		w.readers.Wait()
	}
	if withoutExcerpts < merged/10 {
		t.Errorf("only %d of %d edits met a text that lacked excerpts", withoutExcerpts, merged)
	}
}

func allButDetails(d *Doc, at mesh.Vector) []any {
	f := d.Freeze()
	defer f.Release()
	return []any{f.Text(at, 0, math.MaxInt), f.Passages(at, 0, math.MaxInt), f.CountConflicts(at, math.MaxInt), slices.Collect(f.Pins(at, 0, math.MaxInt, AllPinKinds))}
}

func TestAnEarlyTextGivesNoConflictsAndNoImage(t *testing.T) {
	d := New()
	d.Apply(&Edit{Key: 1, Patches: []Patch{{Insert: "Rent"}}})
	f := earlyTextOf(t, d).Freeze()
	for name, work := range map[string]func(){
		"a list":   func() { _ = slices.Collect(f.Conflicts(f.Version(), 0)) },
		"a search": func() { f.FindConflict(f.Version(), 1) },
		"an image": func() { f.Encode() },
	} {
		if !isTooEarly(work) {
			t.Errorf("it gave %s", name)
		}
	}
}

func TestAnEarlyTextGivesNoOldExcerpts(t *testing.T) {
	d := New()
	d.limits = new(*d.limits)
	d.limits.excerptPageBytes = 1
	for range 3 * pagesInPart {
		write(d, Patch{Insert: "rent "})
	}
	f := earlyTextOf(t, d).Freeze()
	if !isTooEarly(func() { f.AuthorsOfEdit("w:1", mesh.Vector{}) }) {
		t.Error("it passed over the edits that it cannot name")
	}
}
