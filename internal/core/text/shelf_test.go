package text

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"quillmesh.dev/quillmesh/internal/mesh"
)

var errDeleted = errors.New("the chunk has been deleted")

type testChunk struct {
	data    []byte
	deleted atomic.Bool
}

func (c *testChunk) Size() int { return len(c.data) }

func (c *testChunk) Read() ([]byte, error) {
	if c.deleted.Load() {
		return nil, errDeleted
	}
	return bytes.Clone(c.data), nil
}

// testDisk is a Shelf that has one image.
type testDisk struct {
	chunkBytes int
	image      []Chunk
	written    int          // bytes, of all its images
	of         *coldHistory // whose image that is
	doc        *Doc         // likewise
}

func (d *testDisk) ChunkBytes() int { return d.chunkBytes }
func (d *testDisk) Close() error    { return nil }

func (d *testDisk) Write(data []byte) (int, error) {
	for some := range slices.Chunk(data, d.chunkBytes) {
		d.Put(some)
	}
	return len(data), nil
}

func (d *testDisk) Put(data []byte) (Chunk, error) {
	c := &testChunk{data: bytes.Clone(data)}
	d.image, d.written = append(d.image, c), d.written+len(data)
	return c, nil
}

func (d *testDisk) Keep(c Chunk) error {
	_, err := c.Read()
	d.image = append(d.image, c)
	return err
}

// save writes an image, and returns its bytes. It deletes the chunks of the last, as a document's owner does.
// It spares those of another document or cold history, whose readers would get an error.
func (d *testDisk) save(t testing.TB, doc *Doc) (image []byte) {
	old, f, of := d.image, doc.Freeze(), doc.coldHistory
	defer f.Release()
	d.image = nil
	if d.written%2 == 0 {
		doc.Tidy() // An image is written beside the edits.
	}
	if err := f.WriteToShelf(d, d.written%3 == 0); err != nil {
		t.Fatal(err)
	}
	for _, c := range old {
		if d.of == of && d.doc == doc && !slices.Contains(d.image, c) {
			c.(*testChunk).deleted.Store(true)
		}
	}
	d.of, d.doc = of, doc
	for _, c := range d.image {
		image = append(image, must(c.Read())...)
	}
	return image
}

// onlyWhenAsked is a least window that no document reaches by itself.
const onlyWhenAsked = math.MaxUint32

// The law: a text that shelves, purges and loads at any moments reads and merges as the model does, which keeps everything.
func TestAShelvedTextAgreesWithModel(t *testing.T) {
	runHistories(t, *seeds/2, func(s *limits) {
		s.coldHistory = coldLimits{minWindow: onlyWhenAsked, maxWeight: 1 << 20, maxLogWeight: 500 * s.leafSegments}
	})
}

// withDetails is onlyWhenAsked for sites that shelve the details of conflicts too.
const withDetails = onlyWhenAsked + 1

// The same law, for the details of conflicts.
func TestATextWithShelvedDetailsAgreesWithModel(t *testing.T) {
	runHistories(t, *seeds/2, func(s *limits) {
		s.coldHistory = coldLimits{minWindow: withDetails, maxWeight: 1 << 20, maxLogWeight: 500 * s.leafSegments}
	})
}

// mostlyWhole is onlyWhenAsked for sites that seldom ask, so that their old excerpts are what they leave on their disks.
const mostlyWhole = onlyWhenAsked + 2

// The same law, for excerpts. The readers who began earlier are asked again at the end, when the chunks of their time have gone.
func TestATextWithShelvedExcerptsAgreesWithModel(t *testing.T) {
	runHistories(t, *seeds/2, func(s *limits) {
		s.coldHistory, s.excerptPageBytes = coldLimits{minWindow: mostlyWhole, maxWeight: 1 << 20, maxLogWeight: 500 * s.leafSegments}, 1
	})
}

func TestOldExcerptsLeaveMemoryAndAreWrittenOnce(t *testing.T) {
	t.Parallel()
	d, disk := New(), testDisk{chunkBytes: 32 << 10}
	d.StayWhole(true)
	random := rand.New(rand.NewPCG(1, 0))
	for range 8000 {
		write(d, Patch{Insert: fmt.Sprint(random.Uint64(), random.Uint64(), random.Uint64())})
	}
	first := disk.save(t, d)
	held, all := 0, 0
	for _, page := range d.patches.excerpts.full {
		held, all = held+len(page.peek().data), all+len(page.load().data)
	}
	if second := disk.save(t, d); !bytes.Equal(second, first) || !bytes.Equal(first, d.Freeze().Encode()) {
		t.Error("its images differ")
	}
	if kept := 2*len(first) - disk.written; held > all/3 || kept < all-held {
		t.Errorf("of %d bytes of excerpts, %d are in memory, and the second image kept %d", all, held, kept)
	}
}

func (w *world) shelve(s mesh.Site) {
	d, disk, random := w.sites[s].doc, &w.disks[s], w.shelfRand
	if w.limits.coldHistory.minWindow == withDetails && random.IntN(2) == 0 {
		d.ShelveDetails()
	}
	if random.IntN(3+200*bit(w.limits.coldHistory.minWindow == mostlyWhole)) == 0 {
		d.KeepInMemoryFrom(w.held[len(w.held)-1-random.IntN(min(len(w.held), 1<<random.IntN(6)))].Join(d.Watermark()))
	}
	if random.IntN(4) > 0 {
		return
	}
	if disk.chunkBytes == 0 {
		disk.chunkBytes = []int{7, 200, 1 << 20}[random.IntN(3)]
	}
	image := disk.save(w, d)
	if random.IntN(4) == 0 {
		for i, c := range disk.image { // The readers of the text that it replaces keep theirs.
			disk.image[i] = &testChunk{data: c.(*testChunk).data}
		}
		loaded, err := decode(bytes.NewReader(image), &w.limits, disk.image...)
		var again bytes.Buffer
		if err == nil {
			_, err = loaded.Freeze().write(&summingWriter{out: &again, snapshotIf: overdue})
		}
		if err != nil || !bytes.Equal(again.Bytes(), image) {
			w.Fatalf("a loaded document differs from its image: %v", err)
		}
		if a := loaded.coldHistory; a != nil && a.snapshot.image.heldBytes()+a.log.packed.heldBytes() > 0 {
			w.Fatal("a loaded document has its cold history in memory")
		}
		w.sites[s].doc, disk.of, disk.doc = loaded, loaded.coldHistory, loaded
	}
}

// steadyWork rewrites a short text for ever. Each writer stays for a few edits.
type steadyWork struct {
	*rand.Rand
	*Doc
	disk testDisk
}

func newSteadyWork() *steadyWork {
	w := &steadyWork{Rand: rand.New(rand.NewPCG(1, 0)), Doc: New(), disk: testDisk{chunkBytes: 1 << 20}}
	write(w.Doc, Patch{Insert: string(bytes.Repeat([]byte("shall pay "), 1000))})
	return w
}

func (w *steadyWork) round(t *testing.T, edits int) {
	w.KeepInMemoryFrom(w.Version())
	for range edits {
		v, size := w.Version(), 5+w.IntN(50)
		patch := Patch{At: w.IntN(9000), Delete: size, Insert: fmt.Sprintf("%0*d", size, w.Uint32()%100_000)}
		w.Apply(&Edit{Site: mesh.Site(w.IntN(mesh.Sites)), Base: v, Seen: v, Key: w.Uint64(), Author: Author{Name: fmt.Sprint("writer-", v.Sum()/2)}, Patches: []Patch{patch}})
	}
	if tidyAll(w.Doc); w.AwaitsImage(w.Weight() / 4) {
		w.disk.save(t, w.Doc)
		tidyAll(w.Doc)
	}
}

func TestAnImageWritesOnlyWhatHasChanged(t *testing.T) {
	t.Parallel()
	const rounds, edits = 40, 250
	w := newSteadyWork()
	var written [3]int
	for i := range written {
		before := w.disk.written
		for range rounds {
			w.round(t, edits)
		}
		written[i] = w.disk.written - before
	}
	if a := w.coldHistory; written[2] > written[1]*5/4 || len(a.log.packed) > 8 || w.Watermark() != (mesh.Vector{}) {
		t.Errorf("equal numbers of edits wrote %v bytes; the log is in %d chunks, and the watermark is %v", written, len(a.log.packed), w.Watermark())
	}
}

func TestAColdHistoryThatCannotBeReadIsAnErrorOfItsOwn(t *testing.T) {
	w := newSteadyWork()
	old := w.Version()
	for range 3 {
		w.round(t, 500)
	}
	want := w.Freeze().Text(old, 0, math.MaxInt)
	lost := w.coldHistory.snapshot.image[0].chunk.(*testChunk)
	lost.deleted.Store(true)
	failed := w.FreezeBetween(old, old).Decoding()
	func() {
		defer func() {
			if err, _ := recover().(error); !errors.Is(err, ErrUnreadable) || !errors.Is(err, errDeleted) || !failed.IsUnreadable() {
				t.Errorf("the read ended with %v", err)
			}
		}()
		failed.Run()
	}()
	lost.deleted.Store(false)
	if f := w.FreezeBetween(old, old); f.Decoding() == failed || f.Text(old, 0, math.MaxInt) != want {
		t.Error("a later read did not try again")
	}
}

func TestSumsAreJoinedWithoutTheirBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	data := make([]byte, 1<<17)
	random.Read(data)
	for _, cut := range []int{0, 1, 255, 77_777, len(data) - 1, len(data)} {
		sum := func(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }
		if got := joinSums(sum(data[:cut]), sum(data[cut:]), len(data)-cut); got != sum(data) {
			t.Errorf("cut at %d: the sum is %x, not %x", cut, got, sum(data))
		}
	}
}

func TestALogIsReadAsCompressedWhateverItsSize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	noise := make([]byte, 400)
	random.Read(noise)
	padded, w := 0, columnWriter{}
	for zeros := range 100 { // One of these saves just what a frame adds.
		data := append(bytes.Clone(noise), make([]byte, zeros)...)
		l := editLog{data: noise}.pack(&w)
		l.data = data[len(noise):]
		l = l.pack(&w)
		padded += bit(bytes.HasSuffix(l.packed.bytes(), emptyFrame))
		if got, err := l.unpack(); err != nil || !bytes.Equal(got, data) || l.packed.size() == l.unpackedBytes {
			t.Fatalf("%d bytes became %d: %v", len(data), l.packed.size(), err)
		}
	}
	if padded == 0 {
		t.Error("no log was as long compressed")
	}
}

func TestAuthorsAreFoundAsTheyComeAndGo(t *testing.T) {
	random, d, ids := rand.New(rand.NewPCG(1, 0)), New(), map[Author]authorID{}
	for step := range 40_000 {
		a := Author{fmt.Sprint(random.IntN(300)), random.IntN(2) == 0}
		if got := d.findAuthor(a); got != ids[a] {
			t.Fatalf("step %d: %v is %d, not %d", step, a, got, ids[a])
		}
		if isGrowing := step/5000%2 == 0; ids[a] == 0 && isGrowing {
			ids[a] = d.intern(a)
			d.countChars(ids[a], 1)
		} else if ids[a] != 0 && (!isGrowing || random.IntN(4) == 0) {
			d.countChars(ids[a], -1)
			delete(ids, a)
		}
	}
	if len(d.authors.index.slots) > 8*(len(ids)+1) {
		t.Errorf("%d authors are left, in %d slots", len(ids), len(d.authors.index.slots))
	}
}

// A node of 0.3 reads a cold history's part as it does any other.
func TestAShelvedLogIsAnOrdinaryColumn(t *testing.T) {
	w := newSteadyWork()
	for range 12 {
		w.round(t, 250)
	}
	r := &imageReader{in: bufio.NewReader(bytes.NewReader(w.disk.save(t, w.Doc)))}
	w.Tidy()
	r.ReadByte()
	decodeHead(r, w.limits)
	snapshot, a := r.bytes(nil), w.coldHistory
	r.decodePart(3, func(p part) error {
		if len(a.log.packed) < 2 || !bytes.Equal(p[2].Rest(), must(a.log.unpack())) {
			t.Errorf("a log in %d chunks reads differently", len(a.log.packed))
		}
		return nil
	})
	if r.err != nil || !bytes.Equal(snapshot, a.snapshot.image.bytes()) {
		t.Errorf("the snapshot reads differently: %v", r.err)
	}
}

// The law: a text's weight depends on the authors that it has now, and not on how many it has ever had at once.
func TestAuthorsOfOldVersionsLeaveNoGapsBehind(t *testing.T) {
	t.Parallel()
	d := New()
	for i := range 3000 {
		v := d.Version()
		rewrite := Patch{At: i % 50, Delete: bit(i >= 50), Insert: "x"}
		d.Apply(&Edit{Base: v, Seen: v, Key: uint64(i), Author: Author{Name: fmt.Sprint("writer-", i)}, Patches: []Patch{rewrite}})
	}
	newest, before := d.Version(), d.Freeze()
	want := before.Passages(newest, 0, 50)
	d.Settle(newest)
	tidyAll(d)
	for name, f := range map[string]*Frozen{"swept": d.Freeze(), "decoded": must(Decode(d.Freeze().Encode())).Freeze(), "frozen before": before} {
		if !slices.Equal(f.Passages(newest, 0, 50), want) {
			t.Errorf("%s: the authors differ", name)
		}
	}
	if len(want) != 50 || d.names.count > 60 {
		t.Errorf("%d authors have %d places", len(want), d.names.count)
	}
}
