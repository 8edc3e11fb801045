package replica

import (
	"slices"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// document is a text, and what the replica must know to admit edits to it.
type document struct {
	name    string
	text    *text.Doc
	touched mesh.Vector // the shard's applied entries when it last changed
	window
	writers writers
	forks   forks

	used    mesh.Moment
	dirty   bool // it has changed since the last checkpoint began
	saving  bool // a checkpoint of it is on its way to the disk
	untidy  bool
	changed bool // in this batch, by these edits
	edits   []Edited

	named   mesh.Vector
	version string // of named
}

// documents are the ones in memory. The rest are in the checkpoint, unchanged.
type documents struct {
	byName   map[string]*document
	loaded   []*document
	dirty    []*document
	untidy   []*document
	changed  []*document
	acks     []pendingAck
	sweep    int64 // the last that looked for idle ones
	decoding decoding
	merging
}

// decoding is a text that a job is reading from its image. Whoever needs it first waits for that, or does it.
type decoding struct {
	name string
	text func() (*text.Doc, error)
}

// doc returns a document, from the disk if need be, or nil if it is not known here.
func (r *Replica) doc(name string) *document {
	d := r.docs.byName[name]
	if d == nil {
		var err error
		if d, err = r.loadDocument(name); d == nil {
			r.fail(err)
			return nil
		}
		r.keep(d)
	}
	d.used = r.now()
	return d
}

func (r *Replica) keep(d *document) *document {
	if r.docs.byName == nil {
		r.docs.byName = map[string]*document{}
	}
	d.used = r.now()
	r.docs.byName[d.name], r.docs.loaded = d, append(r.docs.loaded, d)
	return d
}

func (r *Replica) touch(d *document) {
	d.touched = r.state.applied
	if !d.dirty {
		d.dirty, r.docs.dirty = true, append(r.docs.dirty, d)
	}
	if !d.untidy {
		d.untidy, r.docs.untidy = true, append(r.docs.untidy, d)
	}
}

// version names the document's newest text.
func (r *Replica) version(d *document) string {
	if v := d.text.Version(); d.version == "" || d.named != v {
		d.named, d.version = v, r.seal.version(d.name, d.forks.versionOf(v))
	}
	return d.version
}

// tidy purges in small steps, after the batch's messages and answers are decided.
func (r *Replica) tidy() {
	for len(r.docs.untidy) > 0 {
		d := r.docs.untidy[0]
		r.docs.untidy = r.docs.untidy[1:]
		if d.untidy = d.text.Tidy(); d.untidy {
			r.docs.untidy = append(r.docs.untidy, d)
			r.out.Wake = min(r.out.Wake, r.config.Tuning.Tick/10)
			return
		}
	}
}

// evict lets go of documents that are on disk and that nobody uses. Shards take turns:
// when many documents fall idle together, all their checkpoints at once would stall the node.
func (r *Replica) evict() {
	idle := r.config.Tuning.IdleAfter
	every := idle / 4
	sweep := int64((r.clock.Now.Sub(0) + every*time.Duration(r.config.Shard)/mesh.Shards) / every)
	if sweep == r.docs.sweep {
		return
	}
	r.docs.sweep = sweep
	// These are reused, and would stay as large as the worst burst made them.
	r.inputs, r.submitted, r.docs.acks = slices.Clone(r.inputs), slices.Clone(r.submitted), slices.Clone(r.docs.acks)
	r.out.Answers = slices.Clone(r.out.Answers)
	r.docs.loaded = slices.DeleteFunc(r.docs.loaded, func(d *document) bool {
		if r.since(d.used) < idle || d.saving || d.promising() {
			return false
		}
		if d.dirty {
			r.checkpointWanted = true
			return false
		}
		delete(r.docs.byName, d.name)
		return true
	})
}

// writeRow writes all but the text. touched comes first, for a snapshot to read alone.
func (d *document) writeRow(w *wire.Writer, now mesh.Instant) {
	w.Vector(d.touched)
	d.window.write(w, now)
	d.writers.write(w)
	d.forks.write(w)
}

func (r *Replica) loadDocument(name string) (*document, error) {
	view := r.config.Disk.View()
	defer view.Close()
	row, err := view.Get(r.keys.named(tableDocs, name))
	if row == nil {
		return nil, err
	}
	decode := r.docs.decoding.text
	if r.docs.decoding.name == name && decode != nil {
		r.docs.decoding = decoding{}
	} else if image, err := view.Get(r.keys.named(tableTexts, name)); err != nil {
		return nil, err
	} else {
		decode = decoder(image)
	}
	rd := wire.NewReader(row)
	d := &document{name: name, touched: rd.Vector(), window: readWindow(rd, r.clock.Now), writers: readWriters(rd), forks: readForks(rd)}
	d.marked = d.touched
	if err := rd.End(); err != nil {
		return nil, damaged("document "+name, err)
	}
	if d.text, err = decode(); err != nil {
		return nil, damaged("text of "+name, err)
	}
	return d, nil
}

func decoder(image []byte) func() (*text.Doc, error) {
	return sync.OnceValues(func() (*text.Doc, error) { return text.Decode(image) })
}

// decodeAhead loads a snapshot's largest document while the meeting goes on, rather than after it.
func (r *Replica) decodeAhead(docs []savedDocument) {
	if len(docs) == 0 {
		return
	}
	largest := slices.MaxFunc(docs, func(a, b savedDocument) int { return len(a.image) - len(b.image) })
	if r.docs.byName[largest.name] != nil {
		return // The log had need of it. By its next load this image would be out of date.
	}
	name, decode := largest.name, decoder(largest.image)
	r.docs.decoding = decoding{name, decode}
	r.out.Jobs = append(r.out.Jobs, func() Result {
		decode()
		return Result{then: func() {
			if !r.installing && r.docs.decoding.name == name {
				r.doc(name)
			}
		}}
	})
}
