package docx

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// A note that was pasted as a copy has its original's ID, but in a file each mark needs a note of its own.

// noteCopies are the IDs that the copies get, by the kind and the ID of their original.
type noteCopies map[[2]string][]string

// numberCopies gives their marks those IDs.
func (e *exporter) numberCopies() (err error) {
	last := map[string]int{}
	e.copies = noteCopies{}
	for _, l := range e.lines {
		for i, p := range l.pieces {
			kind := p.item[vocab.KindKey]
			if !vocab.IsNote(kind) || p.item[vocab.CopyKey] == "" {
				continue
			}
			if _, isKnown := last[kind]; !isKnown {
				err = cmp.Or(err, e.file.Each(e.file.part(kind+"s"), func(n *ooxml.Node) {
					id, _ := n.Int("id")
					last[kind] = max(last[kind], id)
				}))
			}
			last[kind]++
			mark, id := ooxml.Scan(p.item[keyXML], "w:").Next(), strconv.Itoa(last[kind])
			original := [2]string{kind, mark.Attr("id")}
			e.copies[original] = append(e.copies[original], id)
			l.pieces[i].item = p.item.With(property.Props{keyXML: withID(mark, id), keyNote: id})
		}
	}
	return err
}

func withID(n *ooxml.Node, id string) string {
	tag := n.TagWith(func(local, value string) (string, bool) {
		if local == "id" {
			return id, true
		}
		return value, true
	})
	return tag + n.Raw[len(n.Tag):]
}

// unrepeatable is what names a place or a change, and so may be in a file only once.
var unrepeatable = regexp.MustCompile(`<\w+:(bookmark|commentRange|perm)(Start|End)\s[^>]*/>|<\w+:commentReference\s[^>]*/>|\sw14:paraId="[^"]*"`)

var revisionID = regexp.MustCompile(`(<\w+:(?:ins|del|moveFrom|moveTo)\s(?:[^>]*\s)?\w+:id=")-?\d*"`)

// A rewriter gives the XML to write for a child of a part's root.
type rewriter = func(*ooxml.Node) string

// withCopies makes a function that rewrites a child of a notes part go on to its copies.
func (e *exporter) withCopies(rewrite rewriter) rewriter {
	return func(n *ooxml.Node) string {
		var all strings.Builder
		all.WriteString(rewrite(n))
		for _, id := range e.copies[[2]string{n.Name, n.Attr("id")}] {
			if all.Len() > longestLine {
				e.err = errTooLong
				break
			}
			xml := revisionID.ReplaceAllString(unrepeatable.ReplaceAllString(withID(n, id), ""), "${1}"+freshID+`"`)
			all.WriteString(rewrite(ooxml.Scan(e.withFreshIDs(xml), n.Prefix()).Next()))
		}
		return all.String()
	}
}
