package text

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/iotest"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// sample is the encoding of a short random history. Its columns are mostly too short to be
// compressed, so a changed byte reaches the checks behind the decompressor.
func sample(t testing.TB, seed uint64) []byte {
	w := newWorld(t, seed)
	w.limits.coldHistory, w.valueHabit = coldLimits{}, int(seed%3)
	defer w.readers.Wait()
	for range 20 {
		w.step(mesh.Site(w.IntN(mesh.Sites)))
	}
	return w.sites[0].doc.Freeze().Encode()
}

func TestDecodeRejectsDamage(t *testing.T) {
	good := sample(t, 1)
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << (i % 8)
		for _, bad := range [][]byte{flipped, good[:i], append(good[:len(good):len(good)], byte(i))} {
			if _, err := Decode(bad); err == nil {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
}

// The image was written by release 0.1, whose backups must restore.
func TestDecodeReadsFormat1(t *testing.T) {
	d := must(Decode(must(os.ReadFile("testdata/format1.image"))))
	for at, want := range map[mesh.Vector]string{
		{1, 0, 0}: "The Supplier shall deliver the goods.",
		{2, 0, 0}: "The Supplier must deliver the goods.",
		{2, 1, 1}: "The Supplier mustwill deliver the 货物.",
	} {
		if got := d.Slice(at, 0, 99); got != want {
			t.Errorf("the text at %v is %q, want %q", at, got, want)
		}
	}
	got := fmt.Sprint(d.Freeze().Passages(d.Version(), 0, 22))
	if want := "[{0 13 {ann false} false} {13 17 {bob false} false} {17 21 {clerk true} false} {21 22 {ann false} false}]"; got != want {
		t.Errorf("the passages are %s, want %s", got, want)
	}
}

// largestRead notes the largest buffer that it is asked to fill.
type largestRead struct {
	io.Reader
	size int
}

func (r *largestRead) Read(b []byte) (int, error) {
	r.size = max(r.size, len(b))
	return r.Reader.Read(b)
}

func TestDecodeFromReadsPartByPart(t *testing.T) {
	random := make([]byte, 9<<20)
	rand.NewChaCha8([32]byte{}).Read(random)
	text := base64.StdEncoding.EncodeToString(random)
	d := New()
	write(d, Patch{Insert: text})
	image := d.Freeze().Encode()

	r := &largestRead{Reader: iotest.HalfReader(bytes.NewReader(image))}
	if d = must(DecodeFrom(r)); d.Slice(d.Version(), 0, len(text)) != text {
		t.Error("the text differs")
	}
	if r.size > bytesInPart {
		t.Errorf("one read was for %d bytes of an image of %d", r.size, len(image))
	}
	broken := errors.New("the disk failed")
	for _, size := range []int{0, 3, len(image) / 2, len(image) - 1, len(image)} {
		_, err := DecodeFrom(io.MultiReader(bytes.NewReader(image[:size]), iotest.ErrReader(broken)))
		if !errors.Is(err, broken) {
			t.Errorf("a reader that failed after %d bytes gave %v", size, err)
		}
	}
}

func TestDecodeSurvivesForgery(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 20 {
		good := sample(t, seed)
		for i := range len(good) - 4 {
			for _, change := range []byte{1, 4, 255} {
				forged := slices.Clone(good[:len(good)-4])
				forged[i] += change
				checkForged(t, forged)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(20) {
		b := sample(f, seed)
		f.Add(b[:len(b)-4])
	}
	f.Fuzz(checkForged)
}

// checkForged gives b a valid checksum. If Decode accepts it, the document must work.
func checkForged(t *testing.T, b []byte) {
	d, err := Decode(binary.BigEndian.AppendUint32(slices.Clone(b), crc32.Checksum(b, castagnoli)))
	if err != nil {
		return
	}
	frozen, at := d.Freeze(), d.Version()
	text, length := frozen.Text(at, 0, 1<<30), d.Len(at)
	if !utf8.ValidString(text) || utf8.RuneCountInString(text) != length || d.Slice(at, 0, length) != text {
		t.Fatalf("%q is not a text of length %d", text, length)
	}
	frozen.Passages(at, 0, length)
	covered := 0
	for r := range frozen.Runs(at, 0, length) {
		if covered += r.Length; !r.Look.IsValid() {
			t.Fatalf("%q is no look", r.Look)
		}
	}
	if covered != length {
		t.Fatalf("the runs cover %d characters of %d", covered, length)
	}
	listRegisters(frozen, at, "")
	frozen.Diff(d.Watermark(), at)
	tidyAll(d)
	patches := []Patch{{length / 2, length / 3, "new"}}
	write(d, patches...)
	d.Settle(d.Version())
	tidyAll(d)
	d = must(Decode(d.Freeze().Encode()))
	if want, _ := patched(text, patches); d.Slice(d.Version(), 0, 1<<30) != want {
		t.Fatalf("editing %q did not give %q", text, want)
	}
}
