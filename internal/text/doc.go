// Package text merges concurrent edits of one document.
//
// This is the plain form of the rule: one item a character, never purged.
package text

import (
	"bytes"
	"encoding/gob"
	"slices"

	"quillmesh.dev/quillmesh/internal/mesh"
)

type dot struct {
	Site mesh.Site
	N    uint64
}

type charID struct {
	Key uint64
	N   int // from 1; the zero charID is an end of the document
}

type item struct {
	ID, Left, Right charID
	Char            rune
	Author          Author
	Ins, Del        []dot
}

func anyIn(dots []dot, v mesh.Vector) bool {
	return slices.ContainsFunc(dots, func(d dot) bool { return d.N <= v[d.Site] })
}

func (x *item) visible(v mesh.Vector) bool { return anyIn(x.Ins, v) && !anyIn(x.Del, v) }

type state struct {
	V, H  mesh.Vector
	Items []item
}

// Doc is one document's text at every version from its horizon on.
type Doc struct{ state }

// Frozen is an immutable view of a Doc.
type Frozen struct{ state }

func New() *Doc { return &Doc{} }

func (s *state) Version() mesh.Vector { return s.V }
func (s *state) Horizon() mesh.Vector { return s.H }

func (s *state) Len(at mesh.Vector) (n int) {
	for i := range s.Items {
		if s.Items[i].visible(at) {
			n++
		}
	}
	return n
}

func (s *state) each(at mesh.Vector, from, to int, f func(int, *item)) {
	n := 0
	for i := range s.Items {
		if x := &s.Items[i]; x.visible(at) {
			if from <= n && n < to {
				f(n, x)
			}
			n++
		}
	}
}

func (d *Doc) Slice(at mesh.Vector, from, to int) string {
	return (&Frozen{d.state}).Text(at, from, to)
}
func (d *Doc) Settle(h mesh.Vector) { d.H = d.H.Join(h) }
func (d *Doc) Tidy() (more bool)    { return false }
func (d *Doc) Size() int            { return len(d.Items) }
func (d *Doc) Freeze() *Frozen      { return &Frozen{state{d.V, d.H, slices.Clone(d.Items)}} }

func (d *Doc) nth(v mesh.Vector, k int) int {
	for i := range d.Items {
		if k >= 0 && d.Items[i].visible(v) {
			if k == 0 {
				return i
			}
			k--
		}
	}
	return -1
}

func (d *Doc) find(id charID, orElse int) int {
	if id == (charID{}) {
		return orElse
	}
	return slices.IndexFunc(d.Items, func(x item) bool { return x.ID == id })
}

func (d *Doc) idAt(i int) charID {
	if i < 0 || i == len(d.Items) {
		return charID{}
	}
	return d.Items[i].ID
}

// Apply merges an edit, which takes the next dot of its site.
func (d *Doc) Apply(e *Edit) Change {
	before := d.V
	d.V[e.Site]++
	me, n := dot{e.Site, d.V[e.Site]}, 0
	for i := 0; i < len(e.Patches); {
		p := e.Patches[i]
		for i++; i < len(e.Patches) && e.Patches[i].At == p.At; i++ {
			p.Delete, p.Insert = p.Delete+e.Patches[i].Delete, p.Insert+e.Patches[i].Insert
		}
		d.each(e.Base, p.At, p.At+p.Delete, func(_ int, x *item) { x.Del = append(slices.Clip(x.Del), me) })
		left := d.nth(e.Base, p.At-1)
		right := left + 1
		for right < len(d.Items) && !anyIn(d.Items[right].Ins, e.Base) {
			right++
		}
		var run []item
		x := item{ID: d.idAt(left), Right: d.idAt(right), Author: e.Author, Ins: []dot{me}}
		for _, x.Char = range p.Insert {
			n++
			x.Left, x.ID = x.ID, charID{e.Key, n}
			run = append(run, x)
		}
		if len(run) > 0 {
			d.insert(run, left, right)
		}
	}
	return Change{Patches: (&Frozen{d.state}).Diff(before, d.V)}
}

// insert is textbook YjsMod, which orders as FugueMax.
func (d *Doc) insert(run []item, left, right int) {
	if d.find(run[0].ID, -1) >= 0 {
		for i := range d.Items {
			if x := &d.Items[i]; x.ID.Key == run[0].ID.Key && x.ID.N >= run[0].ID.N && x.ID.N < run[0].ID.N+len(run) {
				x.Ins = append(slices.Clip(x.Ins), run[0].Ins...)
			}
		}
		return
	}
	dest, scanning := 0, false
	for i := left + 1; ; i++ {
		if !scanning {
			dest = i
		}
		if i == right {
			break
		}
		o := &d.Items[i]
		ol, or := d.find(o.Left, -1), d.find(o.Right, len(d.Items))
		if ol < left || ol == left && or == right && run[0].ID.Key < o.ID.Key {
			break
		} else if ol == left {
			scanning = or < right
		}
	}
	d.Items = slices.Insert(d.Items, dest, run...)
}

func (f *Frozen) Text(at mesh.Vector, from, to int) string {
	var text []rune
	f.each(at, from, to, func(_ int, x *item) { text = append(text, x.Char) })
	return string(text)
}

func (f *Frozen) Diff(from, to mesh.Vector) (patches []Patch) {
	var inserts [][]rune
	at := 0
	for i := range f.Items {
		x := &f.Items[i]
		was, is := x.visible(from), x.visible(to)
		if was != is {
			if k := len(patches) - 1; k < 0 || patches[k].At+patches[k].Delete != at {
				patches, inserts = append(patches, Patch{At: at}), append(inserts, nil)
			}
			if k := len(patches) - 1; was {
				patches[k].Delete++
			} else {
				inserts[k] = append(inserts[k], x.Char)
			}
		}
		if was {
			at++
		}
	}
	for i := range patches {
		patches[i].Insert = string(inserts[i])
	}
	return patches
}

func (f *Frozen) Passages(at mesh.Vector, from, to int) (passages []Passage) {
	f.each(at, from, to, func(n int, x *item) {
		if k := len(passages) - 1; k >= 0 && passages[k].Author == x.Author {
			passages[k].To++
		} else {
			passages = append(passages, Passage{From: n, To: n + 1, Author: x.Author})
		}
	})
	return passages
}

func (f *Frozen) Encode() []byte {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(f.state); err != nil {
		panic(err)
	}
	return b.Bytes()
}

func Decode(b []byte) (*Doc, error) {
	d := New()
	if err := gob.NewDecoder(bytes.NewReader(b)).Decode(&d.state); err != nil {
		return nil, err
	}
	return d, nil
}
