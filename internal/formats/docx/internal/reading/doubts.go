package reading

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// A doubt is a place where the imported file has another wording than the one that our people read, and no suggestion says so.
// Each is on the list To check. They are found from what every import has stored, so those of an earlier release's are too.

// The sorts of what an import keeps that are doubts.
const (
	EmbeddedDocument = "embedded document"
	LinkedDocument   = "linked document"
	UnshownText      = "text that cannot be shown"
	otherStoredValue = "control with another stored value"
	partlyHidden     = "partly hidden table"
)

// Differences says for each of those how Word shows the file.
var Differences = map[string]string{
	EmbeddedDocument: "Word shows its words, which are not in the text, nor in a clean export",
	LinkedDocument:   "Word shows its words, which are not in the text, nor in a clean export",
	UnshownText:      "these words are not in the text, nor in a clean export",
	otherStoredValue: "Word shows the stored words, and the text has others",
	partlyHidden:     "Word hides some rows or columns whose words are in the text",
}

func doubtsIn(doc *read.Document, upTo int) (items []read.Item) {
	for _, kept := range doc.Catalog.Kept() {
		if how := Differences[kept.What]; how != "" {
			words, id := fmt.Sprintf("%s (%d): %s", kept.What, kept.Count, how), read.UnrecordedPrefix+vocab.Fingerprint(kept.What)
			items = append(items, read.Item{ID: id, Kind: "file", At: new(0), Text: words, Reason: read.Unread})
		}
	}
	for _, o := range doc.ObjectsUpTo(upTo) {
		content := doc.Content(o.ID)
		if kind := content.Get(vocab.KindKey); vocab.IsShown(kind) {
			if agreed, proposed, isTracked := wordingsOf(content.Get(markup.KeyXML), wordfile.StylesOf(doc.Catalog)); isTracked {
				items = append(items, read.Item{ID: string(o.ID), Kind: kind, At: &o.At, Text: agreed, Value: proposed, Reason: read.Tracked})
			}
		}
	}
	return items
}

// trackedElement finds the prefix of one that may change the words.
var trackedElement = regexp.MustCompile(`<(\w+:|)(?:ins|del|moveFrom|moveTo|cellIns|cellDel|rPrChange)[\s/>]`)

// wordingsOf gives an object's words with its tracked changes rejected, and with them accepted. Those of formatting do not count.
func wordingsOf(xml string, styles story.Styles) (agreed, proposed string, isTracked bool) {
	match := trackedElement.FindStringSubmatch(xml)
	if match == nil {
		return "", "", false
	}
	object := ooxml.Scan(xml, match[1]).Next()
	s := story.Read(object, styles)
	agreed, proposed = fromFirstDifference(s.Agreed(), s.Proposed())
	isTracked = agreed != proposed
	object.Walk(func(n *ooxml.Node) bool { // It may change a picture, or the shape of an equation.
		isTracked = isTracked || story.IsInsertion(n.Name) || story.IsDeletion(n.Name)
		return !isTracked
	})
	proposed = cmp.Or(proposed, "(no words)")
	for _, change := range s.Changes {
		if codes := change.DescribeCodes(); len(proposed) < 8*LongestReason && !strings.Contains(proposed, codes) {
			proposed += "\n" + codes
		}
	}
	return agreed, proposed, isTracked
}

// fromFirstDifference cuts two long wordings so that a reader sees where they part.
func fromFirstDifference(a, b string) (string, string) {
	const context = 60
	x, y, same := []rune(a), []rune(b), 0
	for same < min(len(x), len(y)) && x[same] == y[same] {
		same++
	}
	if max(len(x), len(y)) <= LongestReason {
		return a, b
	}
	from := max(0, same-context)
	cut := func(words []rune) string {
		to := min(len(words), from+LongestReason)
		return strings.Repeat("…", markup.OneIf(from > 0)) + string(words[from:to]) + strings.Repeat("…", markup.OneIf(to < len(words)))
	}
	return cut(x), cut(y)
}
