// Package clause finds places in a text, by heading, by search or by quotation,
// so that an agent need not read the rest. It never copies the whole text. Offsets count code points.
package clause

import (
	"slices"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Question asks for one of three things, within [From, To).
type Question struct {
	From, To int

	Outline   *OutlineQuery `json:",omitempty"`
	Search    *SearchQuery  `json:",omitempty"`
	Quotation string        `json:",omitempty"`
	// Exact counts only the places that have the quotation's own forms of quotes, spaces and line ends.
	Exact bool `json:",omitempty"`
}

// Answer has the part that its Question asked for.
type Answer struct {
	Outline Outline `json:",omitzero"`
	Found   Found   `json:",omitzero"`
	Places  Places  `json:",omitempty"`
}

// Bytes is about what the headings and the matches take in memory.
func (a Answer) Bytes() (bytes int) {
	const itemBytes = 96
	for _, h := range a.Outline.Headings {
		bytes += itemBytes + len(h.Label) + len(h.Title)
	}
	for _, m := range slices.Concat(a.Found.Matches, a.Places) {
		bytes += itemBytes + len(m.Before) + len(m.Text) + len(m.After) + len(m.Heading) + len(m.Label)
	}
	return bytes
}

// maxLength is in code points: ten times the 3 MB contract.
const maxLength = 32 << 20

// CheckLength refuses a text that would take too long, or too much memory, to go through.
func CheckLength(length int) error {
	if length > maxLength {
		return problem.New(problem.TooLarge, "an outline, a search or a redline takes a text of up to %d characters, and this has %d: read it in ranges", maxLength, length)
	}
	return nil
}

// lightWork is the bytes that a question may go through before it counts as heavy: some tenths of a millisecond.
const lightWork = 256 << 10

// Ask answers a question about a text. Most questions look at very little of it. One that turns
// out to be heavy calls beginHeavy, once, which may make it wait, or end it with an error.
// The same version with its structure gives the labels. It may be nil.
func Ask(r *text.Reader, v *stored.Version, q Question, beginHeavy func() error) (Answer, error) {
	if err := CheckLength(r.Len()); err != nil && q.Quotation == "" {
		return Answer{}, err
	}
	t := &scan{Reader: r, version: v, beginHeavy: beginHeavy}
	r.Meter(t.spend)
	from, to := min(q.From, r.Len()), min(q.To, r.Len())
	var a Answer
	switch {
	case q.Outline != nil:
		a.Outline = t.outline(*q.Outline, from, to)
	case q.Search != nil:
		a.Found = t.search(*q.Search, from, to)
	case q.Quotation != "":
		a.Places = t.places(q.Quotation, q.Exact, from, to)
	}
	if t.err != nil {
		return Answer{}, t.err
	}
	return a, nil
}

// A scan is the work on one question.
type scan struct {
	*text.Reader
	version    *stored.Version
	structure  stored.Labels // nil for plain text, and until labels are needed
	beginHeavy func() error
	work       int
	err        error
}

// spend counts bytes that are about to be gone through, and reports whether to go on.
func (t *scan) spend(bytes int) bool {
	if t.work <= lightWork && t.work+bytes > lightWork {
		t.err = t.beginHeavy()
	}
	t.work += bytes
	return t.err == nil
}

// Head is the first n code points of s, or all of it.
func Head(s string, n int) string {
	for i := range s {
		if n <= 0 {
			return s[:i]
		}
		n--
	}
	return s
}

// Tail is the last n code points of s, or all of it.
func Tail(s string, n int) string {
	start := len(s)
	for ; n > 0 && start > 0; n-- {
		_, size := utf8.DecodeLastRuneInString(s[:start])
		start -= size
	}
	return s[start:]
}
