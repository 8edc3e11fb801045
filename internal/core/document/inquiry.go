package document

import (
	"slices"

	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Inquiry finds out, while jobs have a text, all that admitting an edit needs of it. Its answer is what the text itself would have given.
type Inquiry struct {
	text.Inquiry
	NewestLength int

	doc                  *Document
	answeredAt           mesh.Vector // the text's version
	hasEnded, isAnswered bool
	isDeclined           bool // the text must be looked at
}

// A Study is what an edit needs of a text besides its length and its words, as in text.Inquiry. It is given the length at the base.
// It reports false if that can be had only from the text at hand.
type Study func(t *text.Doc, length int) (isDone bool)

// IsOpen reports whether the Listener has yet to hear of its end. It may be nil, as for the methods below.
func (q *Inquiry) IsOpen() bool { return q != nil && !q.hasEnded }

// Answers reports whether it has ended with an answer about a document.
// Formatting that has come since voids the answer, since words that the edit writes again are to keep it.
func (q *Inquiry) Answers(d *Document) bool {
	return q != nil && q.hasEnded && q.isAnswered && q.doc == d && q.answeredAt.Includes(d.races.formatted)
}

// Inquire is for an edit on a base that has been applied, and is given its last inquiry, if it has had one that does not answer.
// It returns an open one, or else nil, which means that the edit must use TextForBase. NewStudy is called only for a new one.
func (s *Set) Inquire(d *Document, base mesh.Vector, patches []text.Patch, last *Inquiry, newStudy func() Study) *Inquiry {
	switch isKnown := last != nil && last.doc == d; {
	case isKnown && last.IsOpen():
		return last
	case isKnown && (last.isDeclined || last.isAnswered):
		return nil
	}
	isLent := d.loan != nil && d.loan.isBrisk
	willBeMerged := d.text != nil && len(d.queue) > 0 && !d.text.Version().Includes(base)
	if !isLent && !willBeMerged {
		return nil
	}
	d.recent.use(base, s.now.Instant)
	q := &Inquiry{Inquiry: text.Inquiry{Base: base, Quoted: quoted(patches)}, doc: d}
	study := newStudy()
	q.Study = func(t *text.Doc) { q.isDeclined = !study(t, q.Length) }
	d.inquiries = append(d.inquiries, q)
	s.activate(d)
	return q
}

// lendInquiries passes on those whose bases have been merged.
func (s *Set) lendInquiries(d *Document) {
	var ripe []*Inquiry
	d.inquiries = slices.DeleteFunc(d.inquiries, func(q *Inquiry) bool {
		isRipe := d.merged.Includes(q.Base)
		if isRipe {
			ripe = append(ripe, q)
		}
		return isRipe
	})
	if len(ripe) > 0 {
		d.loan.desk.put(ripe)
		s.startLoanJob(d, job.Quick)
	}
}

// answerAll is for a job.
func answerAll(t *text.Doc, inquiries []*Inquiry) {
	asked := make([]*text.Inquiry, 0, len(inquiries))
	for _, q := range inquiries {
		if q.isDeclined = !isReadable(t, q.Base); !q.isDeclined {
			asked = append(asked, &q.Inquiry)
		}
	}
	t.AnswerAll(asked)
	for _, q := range inquiries {
		q.isAnswered, q.answeredAt, q.NewestLength = !q.isDeclined, t.Version(), t.Len(t.Version())
	}
}

func (s *Set) endInquiries(inquiries []*Inquiry) {
	for _, q := range inquiries {
		q.hasEnded = true
	}
	if len(inquiries) > 0 {
		s.listener.Available()
	}
}

// dropInquiries ends those that no job has, because the text has come back or gone.
func (s *Set) dropInquiries(d *Document) {
	s.endInquiries(d.inquiries)
	d.inquiries = nil
}
