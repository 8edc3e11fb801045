package text

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// sample is the encoding of a short random history. Its columns are mostly too short to be
// compressed, so a changed byte reaches the checks behind the decompressor.
func sample(t testing.TB, seed uint64) []byte {
	w := newWorld(t, seed)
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
	frozen.Diff(d.Horizon(), at)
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
