package sheets

import (
	"cmp"
	"context"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/node/feed"
)

// ClauseQuery asks for the clause in its range that has a Number, or the innermost one Around an offset, or else for the range itself.
type ClauseQuery struct {
	Query
	Number string
	Around *int
}

// Clause is some text as a lawyer reads it. What is computed is kept apart from the words, so that those can be quoted.
type Clause struct {
	From       int              `json:"from"`
	To         int              `json:"to"`
	Next       int              `json:"next,omitzero" jsonschema:"where the paragraphs stop, if there is more: ask for the range from there"`
	Number     string           `json:"number,omitzero" jsonschema:"by which the last of the headings is cited"`
	Headings   []clause.Heading `json:"headings" jsonschema:"of the sections that hold from, outermost first"`
	Paragraphs []Paragraph      `json:"paragraphs"`
}

// Paragraph is one of a Clause's, or as much of it as the range has.
type Paragraph struct {
	From       int           `json:"from"`
	To         int           `json:"to"`
	Label      string        `json:"label,omitzero" jsonschema:"its computed number, which is not in the text"`
	Text       string        `json:"text"`
	Notes      []read.Object `json:"notes,omitempty"`
	References []read.Field  `json:"references,omitempty" jsonschema:"the cross-references that begin in it"`
}

// clausePage is in code points. A model pays for every one.
const clausePage = 20_000

// clauseHere refuses a number only from a text that has every acknowledged edit, since a refusal cannot say that it is stale.
func (o *Ops) clauseHere(ctx context.Context, q ClauseQuery) (Answer[Clause], error) {
	var refusal error
	a, err := answerFrom(ctx, o, q.Query, func(r *replica.Reading, v *stored.Version) (c Clause, bytes int) {
		var structure *read.Document
		var labels stored.Labels
		if !v.IsPlain() {
			structure = read.Open(v.Sheet())
			labels = structure
		}
		if c, refusal = q.locate(r, labels); refusal != nil {
			return c, 0
		}
		c.addWords(r.Text.Text(r.At, c.From, min(c.To, c.From+clausePage)))
		if structure != nil {
			c.addStructure(structure)
		}
		return c, c.bytes()
	})
	if err == nil && refusal != nil && q.At == "" && !q.Fresh {
		q.Fresh = true
		return o.clauseHere(ctx, q)
	}
	return a, cmp.Or(err, refusal)
}

func (q ClauseQuery) locate(r *replica.Reading, labels stored.Labels) (c Clause, err error) {
	length := r.Text.Len(r.At)
	if err := clause.CheckLength(length); err != nil {
		return c, err
	}
	sections := clause.SectionsOf(r.Text.Reader(r.At), labels)
	c.From, c.To = min(q.From, length), min(q.To, length)
	switch {
	case q.Number != "":
		if c.From, err = sections.Numbered(q.Number, c.From, c.To); err != nil {
			return c, err
		}
	case q.Around != nil:
		c.From = min(*q.Around, length)
	}
	place := sections.Around(c.From)
	if c.Headings, c.Number = place.Headings, place.Number; q.Number != "" || q.Around != nil {
		c.From, c.To = place.From, place.To
	}
	return c, nil
}

// addWords ends a page at the end of a paragraph, unless it has only part of one.
func (c *Clause) addWords(words string) {
	if c.To-c.From > clausePage {
		words = words[:cmp.Or(strings.LastIndexByte(words, '\n')+1, len(words))]
		c.Next = c.From + utf8.RuneCountInString(words)
	}
	from := c.From
	for line := range strings.SplitSeq(strings.TrimSuffix(words, "\n"), "\n") {
		to := from + utf8.RuneCountInString(line)
		c.Paragraphs = append(c.Paragraphs, Paragraph{From: from, To: to, Text: line})
		from = to + 1
	}
}

// Shown is the range of its paragraphs.
func (c *Clause) Shown() review.Range {
	return review.Range{From: c.From, To: c.Paragraphs[len(c.Paragraphs)-1].To}
}

func (c *Clause) addStructure(d *read.Document) {
	for i := 0; i < len(c.Paragraphs); { // A view ends early after a very long paragraph.
		for _, whole := range d.View(c.Paragraphs[i].From, c.Shown().To, len(c.Paragraphs)-i).Paragraphs {
			c.Paragraphs[i].addStructure(whole)
			i++
		}
	}
}

func (p *Paragraph) addStructure(whole read.ParagraphView) {
	p.Label = whole.Label
	for _, o := range whole.Objects {
		if vocab.IsNote(o.Kind) && p.From <= o.At && o.At <= p.To {
			p.Notes = append(p.Notes, o)
		}
	}
	for _, f := range whole.Fields {
		if f.Kind == "reference" && p.From <= f.From && f.From < p.To {
			p.References = append(p.References, f)
		}
	}
}

func (c *Clause) bytes() int {
	const perParagraph = 64
	bytes := itemBytes * len(c.Headings)
	for _, p := range c.Paragraphs {
		bytes += perParagraph + feed.EscapedLength(p.Label) + feed.EscapedLength(p.Text)
		for _, note := range p.Notes {
			bytes += itemBytes + feed.EscapedLength(note.Text)
		}
		for _, f := range p.References {
			bytes += itemBytes + feed.EscapedLength(f.Target) + feed.EscapedLength(f.Value)
		}
	}
	return bytes
}
