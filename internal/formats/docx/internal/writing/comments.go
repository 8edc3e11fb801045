package writing

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A remark is a comment or a reply on its way out.
type remark struct {
	review.Remark
	thread *review.Comment
	root   *remark // nil unless it is a reply
	id     string  // in the file
	// paragraph is the ID of its last paragraph.
	paragraph  string
	reanchored []string // the types of the anchors that are placed by its range, and not by the items that the file had
	lostAnchor bool     // only one end of its range is left among those
	needsMark  bool     // it is internal, and the file does not say so yet
}

func (r *remark) isNew() bool { return !reading.IsImported(&r.Remark) }

func (r *remark) isInternal() bool { return !r.External || !r.thread.External }

// listRemarks numbers the new ones after those of the file, whether or not those are withheld.
func listRemarks(threads []*review.Comment, withheld map[string]bool) (all []*remark) {
	last := 0
	for id := range withheld {
		number, _ := strconv.Atoi(id)
		last = max(last, number)
	}
	for _, thread := range threads {
		root := &remark{Remark: thread.Remark, thread: thread}
		all = append(all, root)
		for _, reply := range thread.Replies {
			all = append(all, &remark{Remark: reply, thread: thread, root: root})
		}
	}
	for _, r := range all {
		if !r.isNew() {
			r.id = r.Extra[1:]
			number, _ := strconv.Atoi(r.id)
			last = max(last, number)
		}
	}
	for _, r := range all {
		if r.isNew() {
			last++
			r.id = strconv.Itoa(last)
		}
	}
	return all
}

// anchorItem is one of the three marks that place a comment.
func (r *remark) anchorItem(kind string) property.Props {
	element := map[string]string{reading.CommentStart: "commentRangeStart", reading.CommentEnd: "commentRangeEnd", reading.CommentReference: "commentReference"}[kind]
	return property.Props{vocab.KindKey: kind, markup.KeyXML: "<w:" + element + ` w:id="` + ooxml.Escape(r.id) + `"/>`, markup.KeyRun: reading.TrueIf(kind == reading.CommentReference)}
}

func (r *remark) xml() string {
	var b strings.Builder
	b.WriteString(`<w:comment` + markup.DeclareW + markup.DeclareW14 + ` w:id="` + ooxml.Escape(r.id) + `"` + wordfile.Revision{Author: strings.TrimSuffix(r.Author.Name, reading.FromFile), UnixMS: r.UnixMS}.Attributes())
	lines := strings.Split(r.Text, "\n")
	if r.needsMark {
		b.WriteString(` w:initials="` + wordfile.InternalInitials + `"`)
		lines[0] = wordfile.InternalMark + " " + lines[0]
	}
	b.WriteString(">")
	for i, line := range lines {
		b.WriteString("<w:p")
		if i == len(lines)-1 {
			b.WriteString(` w14:paraId="` + ooxml.Escape(r.paragraph) + `"`)
		}
		b.WriteString(">")
		if i == 0 {
			b.WriteString("<w:r><w:annotationRef/></w:r>")
		}
		b.Write(appendCharacters([]byte("<w:r>"), strings.TrimSuffix(line, "\r"), "w:t"))
		b.WriteString("</w:r></w:p>")
	}
	return b.String() + "</w:comment>"
}

// extension says what a remark replies to, and whether it is resolved.
func (r *remark) extension() string {
	attrs := ` w15:paraId="` + ooxml.Escape(r.paragraph) + `"`
	if r.root != nil {
		attrs += ` w15:paraIdParent="` + ooxml.Escape(r.root.paragraph) + `"`
	}
	if r.thread.Resolved {
		return "<w15:commentEx" + markup.DeclareW15 + attrs + ` w15:done="1"/>`
	}
	return "<w15:commentEx" + markup.DeclareW15 + attrs + ` w15:done="0"/>`
}

// writeComments leaves the file's comments alone unless a remark has been added, withheld or marked, or a thread resolved.
func (e *Exporter) writeComments(out *ooxml.Copy) error {
	byID, done, ids := map[string]*remark{}, map[string]bool{}, paragraphIDs{taken: map[string]bool{}}
	for _, r := range e.remarks {
		byID[r.id] = r
		r.needsMark = e.edition == Internal && r.isInternal()
	}
	withheld, replaced := e.Pruner.withheld, map[string]bool{} // The second has the paragraphs whose extensions go.
	err := cmp.Or(e.File.Each(e.File.Part("comments"), func(n *ooxml.Node) {
		if r := byID[n.Attr("id")]; r != nil && !r.isNew() {
			r.paragraph = reading.ParagraphID(n)
			r.needsMark = r.needsMark && !hasBothMarks(n)
		}
		if withheld[n.Attr("id")] {
			replaced[reading.ParagraphID(n)] = true
		}
		for p := range n.Children() {
			ids.note(p.Attr("paraId"))
		}
	}), e.File.Each(e.File.Part("commentsExtended"), func(n *ooxml.Node) {
		done[strings.Clone(n.Attr("paraId"))] = n.Says("done")
		ids.note(n.Attr("paraId"))
		ids.note(n.Attr("paraIdParent"))
	}))
	changed := map[*review.Comment]bool{}
	for _, r := range e.remarks {
		if r.isNew() || r.needsMark || r.root == nil && r.thread.Resolved != done[r.paragraph] {
			changed[r.thread] = true
		}
	}
	if err != nil || len(changed)+len(withheld) == 0 {
		return err
	}

	var added, extensions strings.Builder
	named := map[string]*remark{}
	for _, r := range e.remarks {
		if !changed[r.thread] {
			continue
		}
		if r.paragraph == "" {
			r.paragraph, named[r.id] = ids.next(), r
		}
		if r.isNew() {
			added.WriteString(r.xml())
		}
		extensions.WriteString(r.extension())
		replaced[r.paragraph] = true
	}
	part := e.partFor("comments")
	e.Pruner.begin(part)
	out.Change(part, markup.XMLHeader+"<w:comments"+markup.DeclareW+"/>", ooxml.Change{End: added.String, Child: func(n *ooxml.Node) string {
		switch r := byID[n.Attr("id")]; {
		case withheld[n.Attr("id")]:
			return ""
		case r == nil || r.isNew():
		case r.needsMark:
			return r.xml()
		case named[r.id] != nil:
			return e.Pruner.pass(part, reading.WithParagraphID(n, r.paragraph))
		}
		return e.Pruner.pass(part, n.Raw)
	}})
	out.Change(e.partFor("commentsExtended"), markup.XMLHeader+"<w15:commentsEx"+markup.DeclareW15+"/>", ooxml.Change{End: extensions.String, Child: func(n *ooxml.Node) string {
		if replaced[n.Attr("paraId")] {
			return ""
		}
		return n.Raw
	}})
	return nil
}

// paragraphIDs gives out those that the file's comments do not have. It may have some of ours, from an earlier export.
type paragraphIDs struct {
	taken map[string]bool
	given int
}

func (ids *paragraphIDs) note(id string) {
	if id = strings.ToUpper(id); strings.HasPrefix(id, "7A") {
		ids.taken[strings.Clone(id)] = true
	}
}

func (ids *paragraphIDs) next() string {
	for {
		ids.given++
		if id := fmt.Sprintf("%08X", reading.FirstParagraphID+ids.given); !ids.taken[id] {
			return id
		}
	}
}
