package picture

import (
	"bytes"
	"image"
	"image/gif"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"strings"
	"testing"
)

// samples gives pictures with notes, and what is to be left of each.
func samples() map[string]string {
	pixels := image.NewGray(image.Rect(0, 0, 40, 40))
	rand.NewChaCha8([32]byte{}).Read(pixels.Pix)
	var p, j, g bytes.Buffer
	png.Encode(&p, pixels)
	jpeg.Encode(&j, pixels, nil)
	gif.Encode(&g, pixels, nil)
	with := func(b bytes.Buffer, at int, note string) string { return b.String()[:at] + note + b.String()[at:] }
	const (
		start  = "MM\x00*\x00\x00\x00\x08"
		turned = "\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00"
		tiff   = start + "\x00\x02\x01\x0e\x00\x02\x00\x00\x00\x06\x00\x00\x00\x26" + turned + "\x00\x00\x00\x00SECRET"
	)
	return map[string]string{
		with(p, 33, "\x00\x00\x00\x06tEXtSECRETcrc!") + "SECRET": p.String(),
		with(j, 2, "\xff\xfe\x00\x08SECRET") + "SECRET":          j.String(),
		with(j, 2, "\xff\xe1\x00\x34"+exif+tiff):                 with(j, 2, "\xff\xe1\x00\x22"+exif+start+"\x00\x01"+turned+"\x00\x00\x00\x00"),
		with(g, g.Len()-1, "\x21\xfe\x06SECRET\x00"):             g.String(),
		tiff: strings.Replace(tiff, "SECRET", "\x00\x00\x00\x00\x00\x00", 1),
		`<svg sodipodi:docname="SECRET"><!--SECRET--><title/><text>Hale</text><desc id="a">SECRET</desc></svg>`: `<svg><title/><text>Hale</text></svg>`,
		"no picture": "no picture",
	}
}

func TestOnlyThePixelsAndTheirOrientationAreLeft(t *testing.T) {
	for noted, wanted := range samples() {
		if got := string(Bare([]byte(noted))); got != wanted {
			t.Errorf("%.60q becomes %.60q, of %d bytes and not %d", noted, got, len(got), len(wanted))
		}
	}
}

func TestADamagedPictureNeverGrowsMuch(t *testing.T) {
	for noted := range samples() {
		r := rand.New(rand.NewPCG(1, 2))
		for range 2000 {
			damaged := []byte(noted[:1+r.IntN(len(noted))])
			damaged[r.IntN(min(len(damaged), 60))] = byte(r.IntN(256))
			if bare := Bare(damaged); len(bare) > len(damaged)+36 {
				t.Fatalf("%q becomes %q", damaged, bare)
			}
		}
	}
}
