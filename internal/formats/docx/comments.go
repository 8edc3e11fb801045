package docx

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// The Extra of an imported remark is one of these, and then its ID in the file.
const (
	inBody    = "b"
	elsewhere = "e" // in a note or a text box, or nowhere
	inReply   = "r" // in one of the other side's replies. No ID follows
)

type importedComments struct {
	all  []*importedComment
	byID map[string]*importedComment
}

type importedComment struct {
	review.Comment
	parent           *importedComment
	hasStart, hasEnd bool
	willEnd          bool // the body has its end or its reference
	uncover          func()
}

// paragraphID is that of a comment's last paragraph, by which Word's extensions name the comment.
func paragraphID(comment *ooxml.Node) (id string) {
	for p := range comment.Children() {
		if p.Name == "p" {
			id = strings.Clone(p.Attr("paraId"))
		}
	}
	return id
}

func wordsOfComment(n *ooxml.Node) string { return story.Read(n, story.WithoutStyles).Proposed() }

func (im *importer) readComments() (*importedComments, error) {
	comments, byParagraph := &importedComments{byID: map[string]*importedComment{}}, map[string]*importedComment{}
	err := im.Each(im.part("comments"), func(n *ooxml.Node) {
		id, words := strings.Clone(n.Attr("id")), wordsOfComment(n)
		if n.Name != "comment" || comments.byID[id] != nil || !im.afford(2*tokenBytes+3*len(words)) {
			return
		}
		c, who := &importedComment{}, readRevision(n)
		c.Remark = review.Remark{ID: review.ImportedCommentPrefix + strconv.Itoa(len(comments.all)+1), Author: im.author(*who), UnixMS: who.unixMS, Extra: elsewhere + id}
		c.Text, c.External = cutInternalMark(words, n.Attr("initials"))
		comments.all, comments.byID[id], byParagraph[paragraphID(n)] = append(comments.all, c), c, c
	})
	delete(byParagraph, "")
	return comments, cmp.Or(err, im.Each(im.part("commentsExtended"), func(n *ooxml.Node) {
		if c := byParagraph[n.Attr("paraId")]; c != nil {
			c.parent, c.Resolved = byParagraph[n.Attr("paraIdParent")], n.Says("done")
		}
	}))
}

// findEnds keeps a comment that has only a start from covering the rest of the body.
func (comments *importedComments) findEnds(tokens []token) {
	for _, t := range tokens {
		if c := comments.byID[t.comment]; c != nil && t.comment != "" {
			c.willEnd = t.itemType != commentStart
		}
	}
}

// anchor notes where in the text an item puts its comment.
func (comments *importedComments) anchor(t token, body *vocab.Story) {
	c := comments.byID[t.comment]
	if c == nil || t.comment == "" {
		return
	}
	if !c.hasStart {
		c.From, c.hasStart = body.Len(), true
		c.Cover, c.uncover = body.Cover(c.ID)
	}
	if !c.hasEnd {
		if c.To, c.hasEnd = body.Len(), t.itemType != commentStart || !c.willEnd; c.hasEnd {
			c.uncover()
		}
	}
	if t.itemType == commentReference {
		c.Extra = inBody + c.Extra[1:]
	}
}

// threads puts each reply under the comment that began its thread.
func (comments *importedComments) threads() (threads []*review.Comment) {
	for _, c := range comments.all {
		root := c
		for steps := 0; root.parent != nil && steps < 100; steps++ {
			root = root.parent
		}
		if root == c || root.parent != nil {
			threads = append(threads, &c.Comment)
		} else {
			c.External = c.External && root.External
			root.Replies = append(root.Replies, c.Remark)
		}
	}
	return threads
}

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

func (r *remark) isNew() bool { return !isImported(&r.Remark) }

// isImported is true of a remark that the imported file has.
func isImported(r *review.Remark) bool { return r.IsFromFile() && r.Extra != inReply }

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
	element := map[string]string{commentStart: "commentRangeStart", commentEnd: "commentRangeEnd", commentReference: "commentReference"}[kind]
	return property.Props{vocab.KindKey: kind, keyXML: "<w:" + element + ` w:id="` + ooxml.Escape(r.id) + `"/>`, keyRun: trueIf(kind == commentReference)}
}

func (r revision) attributes() string {
	attrs := ` w:author="` + ooxml.Escape(cmp.Or(r.author, "Unknown")) + `"`
	if r.unixMS != 0 {
		attrs += ` w:date="` + time.UnixMilli(r.unixMS).UTC().Format(time.RFC3339) + `"`
	}
	return attrs
}

const (
	declareW14 = ` xmlns:w14="http://schemas.microsoft.com/office/word/2010/wordml"`
	declareW15 = ` xmlns:w15="http://schemas.microsoft.com/office/word/2012/wordml"`
)

func (r *remark) xml() string {
	var b strings.Builder
	b.WriteString(`<w:comment` + declareW + declareW14 + ` w:id="` + ooxml.Escape(r.id) + `"` + revision{author: strings.TrimSuffix(r.Author.Name, fromFile), unixMS: r.UnixMS}.attributes())
	lines := strings.Split(r.Text, "\n")
	if r.needsMark {
		b.WriteString(` w:initials="` + internalInitials + `"`)
		lines[0] = internalMark + " " + lines[0]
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
		return "<w15:commentEx" + declareW15 + attrs + ` w15:done="1"/>`
	}
	return "<w15:commentEx" + declareW15 + attrs + ` w15:done="0"/>`
}

// writeComments leaves the file's comments alone unless a remark has been added, withheld or marked, or a thread resolved.
func (e *exporter) writeComments(out *ooxml.Copy) error {
	byID, done, ids := map[string]*remark{}, map[string]bool{}, paragraphIDs{taken: map[string]bool{}}
	for _, r := range e.remarks {
		byID[r.id] = r
		r.needsMark = e.edition == Internal && r.isInternal()
	}
	withheld, replaced := e.pruner.withheld, map[string]bool{} // The second has the paragraphs whose extensions go.
	err := cmp.Or(e.file.Each(e.file.part("comments"), func(n *ooxml.Node) {
		if r := byID[n.Attr("id")]; r != nil && !r.isNew() {
			r.paragraph = paragraphID(n)
			r.needsMark = r.needsMark && !hasBothMarks(n)
		}
		if withheld[n.Attr("id")] {
			replaced[paragraphID(n)] = true
		}
		for p := range n.Children() {
			ids.note(p.Attr("paraId"))
		}
	}), e.file.Each(e.file.part("commentsExtended"), func(n *ooxml.Node) {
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
	e.pruner.begin(part)
	out.Change(part, xmlHeader+"<w:comments"+declareW+"/>", ooxml.Change{End: added.String, Child: func(n *ooxml.Node) string {
		switch r := byID[n.Attr("id")]; {
		case withheld[n.Attr("id")]:
			return ""
		case r == nil || r.isNew():
		case r.needsMark:
			return r.xml()
		case named[r.id] != nil:
			return e.pruner.pass(part, withParagraphID(n, r.paragraph))
		}
		return e.pruner.pass(part, n.Raw)
	}})
	out.Change(e.partFor("commentsExtended"), xmlHeader+"<w15:commentsEx"+declareW15+"/>", ooxml.Change{End: extensions.String, Child: func(n *ooxml.Node) string {
		if replaced[n.Attr("paraId")] {
			return ""
		}
		return n.Raw
	}})
	return nil
}

// firstParagraphID begins those that we give out. Word's own are random, and below 0x80000000.
const firstParagraphID = 0x7A000000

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
		if id := fmt.Sprintf("%08X", firstParagraphID+ids.given); !ids.taken[id] {
			return id
		}
	}
}

// withParagraphID names the last paragraph of a comment that was written before Word had threads.
func withParagraphID(comment *ooxml.Node, id string) string {
	var last *ooxml.Node
	for p := range comment.Children() {
		if p.Name == "p" {
			last = p
		}
	}
	var xml strings.Builder
	for n := range comment.Children() {
		if n != last {
			xml.WriteString(n.Raw)
			continue
		}
		name := len(n.Close()) - len("/>")
		attrs := ` w14:paraId="` + id + `"`
		if !strings.Contains(n.Tag, "xmlns:w14=") {
			attrs += declareW14
		}
		xml.WriteString(n.Raw[:name] + attrs + n.Raw[name:])
	}
	return comment.Open() + xml.String() + comment.Close()
}
