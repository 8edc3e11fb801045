package docx

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A suggestion that changes several places goes out as several tracked changes, and must come back as one.
// Word renumbers their IDs and rounds their dates, but keeps bookmarks, and shows none whose name begins with an underscore.
// So each of those changes follows an empty bookmark, whose name has what ties them together, and a number of its own.

const tiePrefix = "_With_"

// tieOf is empty for a suggestion that is written as one change. Each reference that it changes in part adds one.
func tieOf(s *review.Suggestion, parts []*alteration, references int) string {
	changes := references
	for _, a := range parts {
		changes += oneIf(a.restyle == nil && a.paints == nil)
	}
	switch {
	case changes < 2:
		return ""
	case s.Extra != "": // The paragraphs that are copied from its file have this one.
		return cmp.Or(decodeExtra(s.Extra).tie, vocab.Fingerprint(s.ID))
	}
	return vocab.Fingerprint(s.ID)
}

// tieXML comes before some tracked words, or a paragraph's tracked end, unless they go on with the change before.
func tieXML(t, before tracking) string {
	by := cmp.Or(t.inserted, t.deleted)
	if by == nil || by.tie == "" || t.same(before) || before.deleted == by {
		return ""
	}
	return `<w:bookmarkStart w:id="` + freshID + `" w:name="` + tiePrefix + by.tie + "_" + sameID + `"/><w:bookmarkEnd w:id="` + sameID + `"/>`
}

// An export with suggestions of ours has one more such bookmark, which ties nothing. So it is known for ours, whatever has saved it since.
const ownTie = "ours"

// withOwnTie puts that at the end of the first paragraph that is written anew with a tracked change.
func (e *exporter) withOwnTie(paragraph string) string {
	content, isWhole := strings.CutSuffix(paragraph, "</w:p>")
	if !e.needsOwnTie || !isWhole || !strings.Contains(content, " w:author=") {
		return paragraph
	}
	e.needsOwnTie = false
	return content + tieXML(tracking{inserted: &revision{tie: ownTie}}, tracking{}) + "</w:p>"
}

var tieName = regexp.MustCompile(`^` + tiePrefix + `([0-9a-z]{1,13})_(\d{1,9})$`)

// readTie reports whether an element is either end of such a bookmark, which is then no part of the document.
func (b *bodyReader) readTie(n *ooxml.Node) bool {
	if n.Name != "bookmarkStart" {
		return n.Name == "bookmarkEnd" && b.tieIDs[n.Attr("id")]
	}
	name := tieName.FindStringSubmatch(n.Attr("name"))
	if name != nil {
		number, _ := strconv.Atoi(name[2])
		if b.origin.lastRevision = max(b.origin.lastRevision, number); name[1] == ownTie {
			b.lastOwnTie = max(b.lastOwnTie, number)
		} else {
			b.tie = strings.Clone(name[1])
		}
		b.tieIDs[strings.Clone(n.Attr("id"))] = b.afford(tokenBytes)
	}
	return name != nil
}

// takeTie gives the last that was read to whatever follows it. That is not tracked if someone has decided it in Word.
func (b *bodyReader) takeTie(t tracking) {
	if by := cmp.Or(t.inserted, t.deleted); by != nil && b.tie != "" {
		by.tie = b.tie
	}
	b.tie = ""
}
