package wordfile

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/flate"

	"quillmesh.dev/quillmesh/internal/wire"
)

// Origin is what an export needs to know of the main part that was imported. It is kept with the file.
type Origin struct {
	Prologue, Epilogue string // all before the body's first block, and after its last
	Declare            string // binds the prefix w, if the file does not
	HadSuggestions     bool
	LastRevision       int // the greatest ID of a tracked change
	Sources            []Source
}

// A Source is a paragraph of the imported part.
type Source struct {
	Offset, Length int
	Hash           uint64 // of what an export would have written for it then
	Tag            string
	Section        string // the properties of the section that it ends
	StillTracked   bool   // its end is a tracked change in the file, but not a suggestion
	Before, After  []Stray

	EndsAgreedSection bool // it has a section, whose end is no tracked change
}

// A Stray is whatever lay between blocks, within some number of containers.
type Stray struct {
	Depth int
	XML   string
}

// Pack puts the origin before the file's bytes.
func (o *Origin) Pack(file []byte) []byte {
	var w wire.Writer
	w.Text(o.Prologue)
	w.Text(o.Epilogue)
	w.Text(o.Declare)
	w.Bool(o.HadSuggestions)
	w.Count(o.LastRevision)
	w.Count(len(o.Sources))
	end := 0
	for _, s := range o.Sources {
		w.Count(s.Offset - end)
		w.Count(s.Length)
		w.Fixed64(s.Hash)
		w.Text(s.Tag)
		w.Text(s.Section)
		w.Bool(s.StillTracked)
		for _, strays := range [][]Stray{s.Before, s.After} {
			w.Count(len(strays))
			for _, stray := range strays {
				w.Count(stray.Depth)
				w.Text(stray.XML)
			}
		}
		end = s.Offset + s.Length
	}
	for i, s := range o.Sources {
		if s.EndsAgreedSection {
			w.Count(i)
		}
	}
	var packed bytes.Buffer
	deflate, _ := flate.NewWriter(&packed, flate.DefaultCompression) // Neither the level nor a Buffer can fail.
	deflate.Write(w)
	deflate.Close()
	var all wire.Writer
	all.Bytes(packed.Bytes())
	return append(all, file...)
}

// FileIn passes over the origin.
func FileIn(kept []byte) []byte {
	all := wire.NewReader(kept)
	all.Bytes()
	return all.Rest()
}

func Unpack(kept []byte) (o *Origin, file []byte, err error) {
	all := wire.NewReader(kept)
	fields, err := io.ReadAll(flate.NewReader(bytes.NewReader(all.Bytes())))
	r := wire.NewReader(fields)
	o = &Origin{Prologue: r.Text(), Epilogue: r.Text(), Declare: r.Text(), HadSuggestions: r.Bool(), LastRevision: readInt(r)}
	o.Sources = make([]Source, r.Count())
	end := 0
	for i := range o.Sources {
		s := Source{Offset: end + readInt(r), Length: readInt(r), Hash: r.Fixed64(), Tag: r.Text(), Section: r.Text(), StillTracked: r.Bool()}
		for _, strays := range []*[]Stray{&s.Before, &s.After} {
			for range r.Count() {
				*strays = append(*strays, Stray{readInt(r), r.Text()})
			}
		}
		o.Sources[i], end = s, s.Offset+s.Length
	}
	for len(r.Rest()) > 0 && len(o.Sources) > 0 {
		o.Sources[r.Below(uint64(len(o.Sources)))].EndsAgreedSection = true
	}
	return o, all.Rest(), errors.Join(err, r.End())
}

func readInt(r *wire.Reader) int { return int(r.Below(1 << 31)) }
