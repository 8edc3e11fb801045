package docx

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/flate"

	"quillmesh.dev/quillmesh/internal/wire"
)

// origin is what an export needs to know of the main part that was imported. It is kept with the file.
type origin struct {
	prologue, epilogue string // all before the body's first block, and after its last
	declare            string // binds the prefix w, if the file does not
	hadSuggestions     bool
	lastRevision       int // the greatest ID of a tracked change
	sources            []source
}

// A source is a paragraph of the imported part.
type source struct {
	offset, length int
	hash           uint64 // of what an export would have written for it then
	tag            string
	section        string // the properties of the section that it ends
	stillTracked   bool   // its end is a tracked change in the file, but not a suggestion
	before, after  []stray

	endsAgreedSection bool // it has a section, whose end is no tracked change
}

// A stray is whatever lay between blocks, within some number of containers.
type stray struct {
	depth int
	xml   string
}

// pack puts the origin before the file's bytes.
func (o *origin) pack(file []byte) []byte {
	var w wire.Writer
	w.Text(o.prologue)
	w.Text(o.epilogue)
	w.Text(o.declare)
	w.Bool(o.hadSuggestions)
	w.Count(o.lastRevision)
	w.Count(len(o.sources))
	end := 0
	for _, s := range o.sources {
		w.Count(s.offset - end)
		w.Count(s.length)
		w.Fixed64(s.hash)
		w.Text(s.tag)
		w.Text(s.section)
		w.Bool(s.stillTracked)
		for _, strays := range [][]stray{s.before, s.after} {
			w.Count(len(strays))
			for _, stray := range strays {
				w.Count(stray.depth)
				w.Text(stray.xml)
			}
		}
		end = s.offset + s.length
	}
	for i, s := range o.sources {
		if s.endsAgreedSection {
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

// fileIn passes over the origin.
func fileIn(kept []byte) []byte {
	all := wire.NewReader(kept)
	all.Bytes()
	return all.Rest()
}

func unpack(kept []byte) (o *origin, file []byte, err error) {
	all := wire.NewReader(kept)
	fields, err := io.ReadAll(flate.NewReader(bytes.NewReader(all.Bytes())))
	r := wire.NewReader(fields)
	o = &origin{prologue: r.Text(), epilogue: r.Text(), declare: r.Text(), hadSuggestions: r.Bool(), lastRevision: readInt(r)}
	o.sources = make([]source, r.Count())
	end := 0
	for i := range o.sources {
		s := source{offset: end + readInt(r), length: readInt(r), hash: r.Fixed64(), tag: r.Text(), section: r.Text(), stillTracked: r.Bool()}
		for _, strays := range []*[]stray{&s.before, &s.after} {
			for range r.Count() {
				*strays = append(*strays, stray{readInt(r), r.Text()})
			}
		}
		o.sources[i], end = s, s.offset+s.length
	}
	for len(r.Rest()) > 0 && len(o.sources) > 0 {
		o.sources[r.Below(uint64(len(o.sources)))].endsAgreedSection = true
	}
	return o, all.Rest(), errors.Join(err, r.End())
}

func readInt(r *wire.Reader) int { return int(r.Below(1 << 31)) }
