package text

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

type transcript struct {
	Kind, StartContent, EndContent string
	Txns                           []struct {
		Agent   mesh.Site
		Parents []int
		Patches [][3]any
	}
}

func readTrace(t *testing.T, name string) (tr transcript) {
	f, err := os.Open("../../../../shared/data/" + name + ".json.gz")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the editing traces are not in ../shared/data")
	}
	defer must(f, err).Close()
	if err := json.NewDecoder(must(gzip.NewReader(f))).Decode(&tr); err != nil {
		t.Fatal(err)
	}
	return tr
}

func TestRealTraces(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"seph-blog1", "sveltecomponent", "friendsforever"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr, d := readTrace(t, name), New()
			write(d, Patch{Insert: tr.StartContent})
			start, base := d.Version(), d.Version()
			after := make([]mesh.Vector, len(tr.Txns))
			for i, txn := range tr.Txns {
				if tr.Kind == "concurrent" {
					base = start
				}
				for _, parent := range txn.Parents {
					base = base.Join(after[parent])
				}
				for _, p := range txn.Patches {
					patch := Patch{int(p[0].(float64)), int(p[1].(float64)), p[2].(string)}
					d.Apply(&Edit{Site: txn.Agent, Base: base, Seen: base, Key: uint64(txn.Agent)<<32 | d.Version().Sum(), Patches: []Patch{patch}})
					base[txn.Agent]++
				}
				if after[i] = base; i > 2000 {
					d.Settle(after[i-2000])
					d.Tidy()
				}
			}
			if f := must(Decode(d.Freeze().Encode())).Freeze(); f.Text(f.Version(), 0, 1<<30) != tr.EndContent {
				t.Error("the text differs from the transcript's")
			}
		})
	}
}

// Sizes past 32,767 are where the histories' events divide.
func TestLargePasteEditedAndDeleted(t *testing.T) {
	d, r := New(), rand.New(rand.NewPCG(1, 2))
	write(d, Patch{Insert: "[]"})
	paste := strings.Repeat("§ naïve 条款 😀 ", 100_000)
	write(d, Patch{At: 1, Insert: paste})
	pasted, chars := d.Version(), []rune("["+paste+"]")
	d.Apply(&Edit{Site: 1, Base: pasted, Patches: []Patch{{At: 1, Delete: len(chars) - 2}}})
	var patches []Patch
	for at := 1; at < len(chars)-9; at += 5 + r.IntN(5000) {
		patches = append(patches, Patch{at, 3, "é"})
	}
	d.Apply(&Edit{Site: 2, Base: pasted, Key: 7, Patches: patches})

	rewritten, _ := patched(string(chars), patches)
	for _, d := range []*Doc{d, must(Decode(d.Freeze().Encode()))} {
		for at, want := range map[mesh.Vector]string{
			pasted: string(chars), {2, 1, 0}: "[]", {2, 0, 1}: rewritten, {2, 1, 1}: "[" + strings.Repeat("é", len(patches)) + "]",
		} {
			want := []rune(want)
			from := len(want) / 2
			if d.Len(at) != len(want) || d.Slice(at, from, len(want)) != string(want[from:]) {
				t.Errorf("the text at %v is wrong", at)
			}
		}
		d.Settle(d.Version())
		tidyAll(d)
		if size := len(d.Freeze().Encode()); size > 1000 || len(d.blocks) > 1 {
			t.Errorf("%d bytes in %d blocks are left after the purge", size, len(d.blocks))
		}
	}
}

// Typing that is deleted key by key names two edits in each segment, so its leaves run out of refs first.
func TestLeavesFullOfDots(t *testing.T) {
	const keys = 2000
	d := New()
	for i := range keys {
		write(d, Patch{At: i, Insert: string(rune('a' + i%26))})
	}
	typed := d.Version()
	want := d.Slice(typed, 0, keys)
	for range keys {
		write(d, Patch{Delete: 1})
	}
	for l := range d.Freeze().leaves() {
		if len(l.dots) > defaultLimits.leafDots {
			t.Fatalf("a leaf has %d dots", len(l.dots))
		}
	}
	d.Settle(typed)
	for _, d := range []*Doc{d, must(Decode(d.Freeze().Encode()))} {
		if tidyAll(d); d.Slice(typed, 0, keys) != want || d.Slice(mesh.Vector{keys + 700}, 0, keys) != want[700:] {
			t.Error("the text at an old version is wrong")
		}
	}
}

func TestDeletedLeavesAreSkippedUntilTextIsAdded(t *testing.T) {
	const length = 4000
	d := fragmented(length / 2)
	base := d.Version()
	rewrite := func(base mesh.Vector, key uint64) Change {
		return d.Apply(&Edit{Site: 1, Base: base, Key: key, Author: Author{Name: string(rune(key))}, Patches: []Patch{{Delete: d.Len(base), Insert: "x"}}})
	}
	for key := range uint64(3) {
		rewrite(base, key)
	}
	leaves := slices.Collect(d.Freeze().leaves())
	for i, l := range leaves[1:] {
		if !l.deletedFor.Has(1) || l.deletedFor.Has(2) {
			t.Fatalf("leaf %d of %d is skipped by sites %v", i+1, len(leaves), l.deletedFor)
		}
	}
	d.Apply(&Edit{Site: 2, Base: base, Key: 7, Patches: []Patch{{At: length / 2, Insert: "new"}}})
	base[2]++
	if change := rewrite(base, 8); !change.Overlap || d.Slice(d.Version(), 0, 99) != "xxxx" {
		t.Errorf("the last rewrite made %+v, and left %q", change, d.Slice(d.Version(), 0, 99))
	}
}

func TestReleaseEndsCopying(t *testing.T) {
	d := New()
	write(d, Patch{Insert: "text"})
	copies := func() bool {
		before := d.leafAt(address{})
		write(d, Patch{Insert: "a"})
		return d.leafAt(address{}) != before
	}
	if d.Freeze().Release(); copies() {
		t.Error("an edit copied a leaf that nobody reads")
	}
	held := d.Freeze()
	others := make([]*Frozen, 2*maxLeases)
	for i := range others {
		others[i] = d.Freeze()
	}
	for _, f := range others {
		f.Release()
	}
	if !copies() || held.Text(held.Version(), 0, 9) != "atext" {
		t.Error("an edit changed a leaf that is still read")
	}
}

func TestHuffmanFramesAreZstd(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{minPacked, 1023, blockBytes, blockBytes + 1, blockBytes + 13, 5 * blockBytes} {
		for _, values := range []int{1, 2, 40, 256} {
			d := new(columnWriter)
			for range size {
				d.columns[0].Byte(byte(r.IntN(values)))
			}
			want := slices.Clone(d.columns[0])
			packed := wire.NewReader(d.pack(1, 0)).Bytes()
			if p, err := columnReaders.Get().(*columnReader).unpack(packed, 1); err != nil || !slices.Equal(p[0].Rest(), want) || values < 256 && len(packed) > size*9/10 {
				t.Errorf("%d bytes of %d values came to %d, and back with error %v", size, values, len(packed), err)
			}
		}
	}
}

func TestNamesGoWithTheirText(t *testing.T) {
	d := New()
	write(d, Patch{Insert: "kept."})
	for i := range 1000 {
		d.Apply(&Edit{Base: d.Version(), Author: Author{Name: fmt.Sprint(i)}, Patches: []Patch{{4, 1, "!"}}})
		d.Settle(d.Version())
		tidyAll(d)
	}
	got := fmt.Sprint(d.Freeze().Passages(d.Version(), 0, 5))
	if want := "[{0 4 {ann false} false} {4 5 {999 false} false}]"; got != want || d.names.count > 3 {
		t.Errorf("%d names for passages %s; want 3 at most for %s", d.names.count, got, want)
	}
}

// A writer who comes back is found by name, though thousands of others have written.
func TestManyAuthorsSurviveEncoding(t *testing.T) {
	d := New()
	const count = 24_000
	name := func(i int) string {
		if i%100 == 0 {
			return "regular"
		}
		return fmt.Sprint(i)
	}
	for i := range count {
		d.Apply(&Edit{Base: d.Version(), Author: Author{Name: name(i)}, Patches: []Patch{{At: i, Insert: "x"}}})
	}
	if d.names.count != count-count/100+1 {
		t.Errorf("%d edits left %d names", count, d.names.count)
	}
	passages := must(Decode(d.Freeze().Encode())).Freeze().Passages(d.Version(), 0, count)
	for i := range count {
		if passages[i].Author.Name != name(i) {
			t.Fatalf("character %d is by %v", i, passages[i].Author)
		}
	}
}

// The three sites of the load generator use the usual limits, which the model is too slow to fill.
func TestLoadIsTheSameWithAndWithoutPurging(t *testing.T) {
	t.Parallel()
	l := load{clauses: 3000, perSecond: 100, writers: 550, window: 7000, edits: 25_000}
	purged, unpurged := New(), New()
	var behind trail
	for i, e := range l.generate() {
		if got, want := purged.Apply(e), unpurged.Apply(e); got.Overlap != want.Overlap || !slices.Equal(got.Patches, want.Patches) {
			t.Fatalf("edit %d made %v, but %v without purging", i, got, want)
		}
		if behind.follow(purged, l.window) {
			purged.Tidy()
		}
		if i%10_000 == 9999 {
			purged = must(Decode(purged.Freeze().Encode()))
		}
	}
	if at := purged.Watermark(); purged.Slice(at, 0, 1<<30) != unpurged.Freeze().Text(at, 0, 1<<30) {
		t.Error("the texts at the watermark differ")
	}
}
