package numbering

import "strconv"

// Heading is a paragraph that opens a section: one with an outline level, or a numbered one.
type Heading struct {
	Rank     int  // from 1, and greater for a heading that lies deeper
	IsClause bool // it has no outline level, so its Rank is its level in a list
	Label    string
}

// HeadingOf reports whether a paragraph is one, given its property "outline".
func HeadingOf(outline string, l Label, hasWords bool) (h Heading, isHeading bool) {
	h.Rank, _ = strconv.Atoi(outline)
	if l.IsNumber() {
		h.Label = l.String()
		if h.Rank <= 0 {
			h.Rank, h.IsClause = l.Level+1, true
		}
	}
	return h, h.Rank > 0 && (hasWords || h.Label != "")
}
