package reading

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A suggestion that changes several places goes out as several tracked changes, and must come back as one.
// Word renumbers their IDs and rounds their dates, but keeps bookmarks, and shows none whose name begins with an underscore.
// So each of those changes follows an empty bookmark, whose name has what ties them together, and a number of its own.

const tiePrefix = "_With_"

// TieXML comes before some tracked words, or a paragraph's tracked end, unless they go on with the change before.
func TieXML(t, before wordfile.Tracking) string {
	by := cmp.Or(t.Inserted, t.Deleted)
	if by == nil || by.Tie == "" || t.Same(before) || before.Deleted == by {
		return ""
	}
	return `<w:bookmarkStart w:id="` + wordfile.FreshID + `" w:name="` + tiePrefix + by.Tie + "_" + wordfile.SameID + `"/><w:bookmarkEnd w:id="` + wordfile.SameID + `"/>`
}

// An export with suggestions of ours has one more such bookmark, which ties nothing. So it is known for ours, whatever has saved it since.
const OwnTie = "ours"

var tieName = regexp.MustCompile(`^` + tiePrefix + `([0-9a-z]{1,13})_(\d{1,9})$`)

// readTie reports whether an element is either end of such a bookmark, which is then no part of the document.
func (b *bodyReader) readTie(n *ooxml.Node) bool {
	if n.Name != "bookmarkStart" {
		return n.Name == "bookmarkEnd" && b.tieIDs[n.Attr("id")]
	}
	name := tieName.FindStringSubmatch(n.Attr("name"))
	if name != nil {
		number, _ := strconv.Atoi(name[2])
		if b.origin.LastRevision = max(b.origin.LastRevision, number); name[1] == OwnTie {
			b.lastOwnTie = max(b.lastOwnTie, number)
		} else {
			b.tie = strings.Clone(name[1])
		}
		b.tieIDs[strings.Clone(n.Attr("id"))] = b.afford(tokenBytes)
	}
	return name != nil
}

// takeTie gives the last that was read to whatever follows it. That is not tracked if someone has decided it in Word.
func (b *bodyReader) takeTie(t wordfile.Tracking) {
	if by := cmp.Or(t.Inserted, t.Deleted); by != nil && b.tie != "" {
		by.Tie = b.tie
	}
	b.tie = ""
}
