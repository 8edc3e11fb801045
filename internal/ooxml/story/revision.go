package story

import (
	"cmp"
	"iter"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Revision is who made a tracked change, and when.
type Revision struct {
	Author string
	UnixMS int64 // 0 if the file does not say
}

const longestAuthor = 100

// RevisionOf leaves out a date whose year, in UTC, is one that RFC 3339 cannot write.
func RevisionOf(n *ooxml.Node) Revision {
	author := n.Attr("author")
	author = strings.ToValidUTF8(author[:min(len(author), longestAuthor)], "")
	r := Revision{Author: strings.Clone(cmp.Or(author, "Unknown"))}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05"} {
		if date, err := time.Parse(layout, n.Attr("date")); err == nil && date.UTC().Year() >= 0 && date.UTC().Year() <= 9999 {
			r.UnixMS = date.UnixMilli()
		}
	}
	return r
}

// IsInsertion is for an element's name.
func IsInsertion(name string) bool { return name == "ins" || name == "moveTo" || name == "cellIns" }

// IsDeletion is for an element's name.
func IsDeletion(name string) bool { return name == "del" || name == "moveFrom" || name == "cellDel" }

func insertsOrDeletes(n *ooxml.Node) bool { return IsInsertion(n.Name) || IsDeletion(n.Name) }

// trackedIn returns the elements by which a tracked change can alter the words. Documents name them by their indexes here.
func trackedIn(holder *ooxml.Node) (elements []*ooxml.Node) {
	holder.Walk(func(n *ooxml.Node) bool {
		if insertsOrDeletes(n) || n.Name == "rPrChange" {
			elements = append(elements, n)
		}
		return true
	})
	return elements
}

// marksOf yields the elements which say that a row, a cell or a paragraph's end is inserted or deleted.
func marksOf(n *ooxml.Node) iter.Seq[*ooxml.Node] {
	var properties *ooxml.Node
	switch n.Name {
	case "p":
		properties = n.Child("pPr").Child("rPr")
	case "tr", "tc":
		properties = n.Child(n.Name + "Pr")
	}
	return func(yield func(*ooxml.Node) bool) {
		for mark := range properties.Children() {
			if insertsOrDeletes(mark) && !yield(mark) {
				return
			}
		}
	}
}

// isMarker is true of either end of a bookmark, or of another such range.
func isMarker(n *ooxml.Node) bool {
	return strings.HasSuffix(n.Name, "Start") || strings.HasSuffix(n.Name, "End")
}

// canJoinNext is false of a paragraph that keeps its end whatever is decided, since no other follows it.
func canJoinNext(p *ooxml.Node) bool {
	next := p.Next()
	for next != nil && (next.Name == "" || isMarker(next)) {
		next = next.Next()
	}
	return next != nil && next.Name == "p"
}
