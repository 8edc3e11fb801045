package text

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Inquiry asks what a site must know of an edit's base before it logs the edit.
type Inquiry struct {
	Base   mesh.Vector // which must be usable, and not cold
	Quoted []Patch     // whose deleted words are wanted
	// Study, unless it is nil, reads whatever else is wanted, once the rest has been answered. It may run beside those of other inquiries.
	// It must not keep, change or freeze the document that it is given.
	Study func(*Doc)

	Length  int    // of the text at Base
	Deleted string // by Quoted
}

// Deleted returns all that some patches delete from the text at their base, end to end.
func (d *Doc) Deleted(base mesh.Vector, patches []Patch) string {
	pieces := make([]string, 0, 4)
	for _, p := range patches {
		pieces = append(pieces, d.Slice(base, p.At, p.At+p.Delete))
	}
	return strings.Join(pieces, "")
}

// AnswerAll is Len and Deleted for each inquiry. In a long document they wait for memory together, and are shared among cores, as in ApplyAll.
func (d *Doc) AnswerAll(inquiries []*Inquiry) {
	if !d.IsLong() || len(inquiries) == 0 {
		for _, q := range inquiries {
			d.answer(q)
		}
		return
	}
	group := groupFor(len(inquiries))
	c := workers{cores: coresFor(len(inquiries)), firsts: (len(inquiries) + group - 1) / group, first: func(i int) {
		b := batches.Get().(*batch)
		defer batches.Put(b)
		b.answerTogether(d, inquiries[i*group:min(len(inquiries), (i+1)*group)])
	}}
	c.run()
}

func (d *Doc) answer(q *Inquiry) {
	q.Length, q.Deleted = d.measureLen(q.Base), d.Deleted(q.Base, q.Quoted)
	if q.Study != nil {
		q.Study(d)
	}
}

// answerTogether only reads d.
func (b *batch) answerTogether(d *Doc, inquiries []*Inquiry) {
	reader := *d // It is given the lookups' layouts.
	reader.inParallel = true
	edits := make([]Edit, len(inquiries))
	lookups := b.takeLookups(len(inquiries))
	defer clearLookups(lookups)
	for i, q := range inquiries {
		if edits[i].Patches = []Patch{{}}; len(q.Quoted) > 0 && q.Quoted[0].At >= 0 && q.Quoted[0].Delete >= 0 {
			edits[i].Patches = q.Quoted[:1]
		}
		lookups[i].edit, lookups[i].base = &edits[i], versionSetOf(q.Base)
	}
	reader.findBlocks(lookups)
	b.order = b.order[:0]
	for i, s := range lookups {
		if len(inquiries[i].Quoted) > 0 {
			b.order = append(b.order, s)
		}
	}
	reader.findLeaves(b.order)
	for i, s := range lookups {
		reader.whole, reader.part = s.whole, s.part
		reader.answer(inquiries[i])
		s.whole, s.part = reader.whole, reader.part
	}
}
