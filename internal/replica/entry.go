package replica

import (
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/view"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/pool"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

type entryKind uint8

const (
	kindNote    entryKind = iota // only Seen, and perhaps a pool op
	kindCreate                   // of a document
	kindEdit                     // with its ID and its charge: one fact
	kindHorizon                  // a promise to admit no base older than edit.Base
	kindBegin                    // an epoch: each member's log opens with one, which has seen the whole starting state
	entryKinds
)

// entry is one step of one site's log. Its dot is its place there.
type entry struct {
	kind   entryKind
	seen   mesh.Vector // what its site had applied: it is applied only after those
	op     pool.Op
	doc    string
	id     string
	edit   text.Edit
	epoch  uint64 // the Number of the epoch that it begins
	roster mesh.Roster
	branch view.Timeline

	receipt *receipt // an edit's claim on its ID
	call    *call    // the request to answer when it is applied
}

// voided is what remains of an edit that lost a clash: its dot, and the end of its hold.
func (e *entry) voided() *entry { return &entry{seen: e.seen, op: e.op.Voided()} }

func (e *entry) encode() []byte {
	w := e.encodeHead(patchesSize(e.edit.Patches))
	if e.kind == kindEdit {
		writePatches(&w, e.edit.Patches)
	}
	return w
}

// encodeHead writes all but an edit's patches, which come last, and leaves some room.
func (e *entry) encodeHead(room int) wire.Writer {
	w := make(wire.Writer, 0, 96+len(e.doc)+len(e.id)+len(e.edit.Author.Name)+room)
	w.Byte(byte(e.kind))
	w.Vector(e.seen)
	e.op.Encode(&w)
	if e.kind == kindBegin {
		w.Uint(e.epoch)
		w.Byte(byte(e.roster))
		e.branch.Write(&w)
	}
	if e.kind == kindNote || e.kind == kindBegin {
		return w
	}
	w.Text(e.doc)
	w.Vector(e.edit.Base)
	if e.kind != kindEdit {
		return w
	}
	w.Text(e.id)
	w.Fixed64(e.edit.Key)
	for s, seen := range e.edit.Seen {
		w.Uint(seen - e.edit.Base[s])
	}
	w.Text(e.edit.Author.Name)
	w.Bool(e.edit.Author.Agent)
	return w
}

// patchesSize is about the length of their encoding.
func patchesSize(patches []text.Patch) (size int) {
	for _, p := range patches {
		size += 12 + len(p.Insert)
	}
	return size
}

func writePatches(w *wire.Writer, patches []text.Patch) {
	w.Count(len(patches))
	for _, p := range patches {
		w.Count(p.At)
		w.Count(p.Delete)
		w.Text(p.Insert)
	}
}

func decodeEntry(site mesh.Site, data []byte) (*entry, error) {
	r := wire.NewReader(data)
	e := &entry{kind: entryKind(r.Below(uint64(entryKinds))), seen: r.Vector(), op: pool.DecodeOp(r)}
	if e.kind == kindBegin {
		if e.epoch, e.roster, e.branch = r.Uint(), r.Roster(), view.ReadTimeline(r); !e.roster.Has(site) {
			r.Fail()
		}
	} else if e.kind != kindNote {
		e.doc, e.edit.Base = r.Text(), r.Vector()
	}
	if e.kind == kindEdit {
		e.id, e.edit.Site, e.edit.Key = r.Text(), site, r.Fixed64()
		for s, base := range e.edit.Base {
			e.edit.Seen[s] = base + r.Uint()
		}
		e.edit.Author = text.Author{Name: r.Text(), Agent: r.Bool()}
		e.edit.Patches = readPatches(r)
	}
	return e, r.End()
}

func readPatches(r *wire.Reader) []text.Patch {
	const longest = 1 << 40
	patches, end := make([]text.Patch, r.Count()), 0
	for i := range patches {
		p := text.Patch{At: int(r.Below(longest)), Delete: int(r.Below(longest)), Insert: r.Text()}
		if p.At < end || !utf8.ValidString(p.Insert) {
			r.Fail()
		}
		patches[i], end = p, p.At+p.Delete
	}
	return patches
}
