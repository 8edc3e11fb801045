package text

import (
	"bytes"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// editLog is a run of edits, in the order in which one document applied them.
// It is only appended to, so a copy of it stays valid.
type editLog struct {
	packed        blob // the first edits, compressed
	unpackedBytes int  // of those
	data          wire.Writer
	weight        int // about how much all the edits add to a document's
}

// size is its bytes when none are compressed.
func (l *editLog) size() int { return l.unpackedBytes + len(l.data) }

// append logs an edit that fits a document at the given version.
func (l *editLog) append(e *Edit, version mesh.Vector) {
	l.weight += estimateWeight(e)
	w := &l.data
	hasExtras := len(e.ID)+len(e.Pins)+len(e.Unpins) > 0 || e.HasOptional()
	w.Uint(uint64(e.Site) | uint64(bit(hasExtras))*withExtras | uint64(bit(!e.OfFormat8))*withCovering | uint64(bit(e.Converted))*wasConverted |
		uint64(bit(!e.OfFormat11))*ofFormat12 | uint64(bit(e.Signed))*wasSigned)
	seen := e.Seen.Meet(version)
	for site := range version {
		w.Uint(version[site] - e.Base[site])
		w.Uint(version[site] - seen[site])
	}
	w.Fixed64(e.Key)
	w.Text(e.Author.Name)
	w.Bool(e.Author.Agent)
	w.Count(len(e.Patches))
	for _, p := range e.Patches {
		w.Count(p.At)
		w.Count(p.Delete)
		w.Text(p.Insert)
	}
	if hasExtras {
		writeExtras(w, e)
	}
}

// These flags are set beside an edit's site.
const (
	withExtras   = 4 // it has more than patches
	withCovering = 8 // see Edit.OfFormat8
	wasConverted = 16
	ofFormat12   = 32
	wasSigned    = 64
)

func writeExtras(w *wire.Writer, e *Edit) {
	w.Text(e.ID)
	WriteOptional(w, &Edit{Settles: e.Settles, Values: e.Values, Proposal: e.Proposal, Retypes: e.Retypes})
	w.Count(len(e.Pins))
	numbers := map[string]int{}
	for _, p := range e.Pins {
		w.Count(p.At)
		w.Byte(byte(p.Side))
		w.Byte(byte(p.Kind))
		if writeUse(w, numbers, p.Data) {
			w.Text(p.Data)
		}
	}
	w.Count(len(e.Unpins))
	for _, u := range e.Unpins {
		w.Fixed64(uint64(u.ID))
		w.Count(u.At)
	}
}

func readExtras(r *wire.Reader, e *Edit) {
	e.ID = r.Text()
	ReadOptional(r, e)
	var data []string
	for range r.Count() {
		e.Pins = append(e.Pins, Pin{int(r.Uint()), Side(r.Byte()), PinKind(r.Byte()), readUse(r, &data, r.Text)})
	}
	for range r.Count() {
		e.Unpins = append(e.Unpins, Unpin{PinID(r.Fixed64()), int(r.Uint())})
	}
}

// replacing returns l with other bytes for its start, which is an earlier copy of it.
func (l *editLog) replacing(start, with editLog) editLog {
	with.data, with.weight = bytes.Clone(l.data[len(start.data):]), with.weight+l.weight-start.weight
	return with
}

// replay applies the edits to a document that is at the version before the first.
func (l *editLog) replay(d *Doc) error {
	data, err := l.unpack()
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	var e Edit
	for len(r.Rest()) > 0 {
		head := r.Below(wasSigned + ofFormat12 + wasConverted + withCovering + withExtras + mesh.Sites)
		e = Edit{Site: mesh.Site(min(head%withExtras, mesh.Sites-1)), Patches: e.Patches[:0], Signed: head&wasSigned != 0}
		e.OfFormat8, e.OfFormat11, e.Converted = head&withCovering == 0, head&ofFormat12 == 0, head&wasConverted != 0
		for site, n := range d.version {
			e.Base[site], e.Seen[site] = n-r.Uint(), n-r.Uint()
		}
		e.Key, e.Author = r.Fixed64(), Author{r.Text(), r.Bool()}
		for range r.Count() {
			e.Patches = append(e.Patches, Patch{int(r.Uint()), int(r.Uint()), r.Text()})
		}
		if head&withExtras != 0 {
			readExtras(r, &e)
		}
		if r.Err() != nil || d.Apply(&e).Rejected {
			return wire.ErrMalformed
		}
	}
	return nil
}
