package reading

import (
	"cmp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The Extra of an imported remark is one of these, and then its ID in the file.
const (
	InBody    = "b"
	Elsewhere = "e" // in a note or a text box, or nowhere
	InReply   = "r" // in one of the other side's replies. No ID follows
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

// ParagraphID is that of a comment's last paragraph, by which Word's extensions name the comment.
func ParagraphID(comment *ooxml.Node) (id string) {
	for p := range comment.Children() {
		if p.Name == "p" {
			id = strings.Clone(p.Attr("paraId"))
		}
	}
	return id
}

func (im *importer) readComments() (*importedComments, error) {
	comments, byParagraph := &importedComments{byID: map[string]*importedComment{}}, map[string]*importedComment{}
	err := im.Each(im.Part("comments"), func(n *ooxml.Node) {
		id, words := strings.Clone(n.Attr("id")), wordfile.WordsOfComment(n)
		if n.Name != "comment" || comments.byID[id] != nil || !im.afford(2*tokenBytes+3*len(words)) {
			return
		}
		c, who := &importedComment{}, wordfile.ReadRevision(n)
		c.Remark = review.Remark{ID: review.ImportedCommentPrefix + strconv.Itoa(len(comments.all)+1), Author: im.author(*who), UnixMS: who.UnixMS, Extra: Elsewhere + id}
		c.Text, c.External = wordfile.CutInternalMark(words, n.Attr("initials"))
		comments.all, comments.byID[id], byParagraph[ParagraphID(n)] = append(comments.all, c), c, c
	})
	delete(byParagraph, "")
	return comments, cmp.Or(err, im.Each(im.Part("commentsExtended"), func(n *ooxml.Node) {
		if c := byParagraph[n.Attr("paraId")]; c != nil {
			c.parent, c.Resolved = byParagraph[n.Attr("paraIdParent")], n.Says("done")
		}
	}))
}

// findEnds keeps a comment that has only a start from covering the rest of the body.
func (comments *importedComments) findEnds(tokens []Token) {
	for _, t := range tokens {
		if c := comments.byID[t.comment]; c != nil && t.comment != "" {
			c.willEnd = t.ItemType != CommentStart
		}
	}
}

// anchor notes where in the text an item puts its comment.
func (comments *importedComments) anchor(t Token, body *vocab.Story) {
	c := comments.byID[t.comment]
	if c == nil || t.comment == "" {
		return
	}
	if !c.hasStart {
		c.From, c.hasStart = body.Len(), true
		c.Cover, c.uncover = body.Cover(c.ID)
	}
	if !c.hasEnd {
		if c.To, c.hasEnd = body.Len(), t.ItemType != CommentStart || !c.willEnd; c.hasEnd {
			c.uncover()
		}
	}
	if t.ItemType == CommentReference {
		c.Extra = InBody + c.Extra[1:]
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

// IsImported is true of a remark that the imported file has.
func IsImported(r *review.Remark) bool { return r.IsFromFile() && r.Extra != InReply }

// FirstParagraphID begins those that we give out. Word's own are random, and below 0x80000000.
const FirstParagraphID = 0x7A000000

// WithParagraphID names the last paragraph of a comment that was written before Word had threads.
func WithParagraphID(comment *ooxml.Node, id string) string {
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
			attrs += markup.DeclareW14
		}
		xml.WriteString(n.Raw[:name] + attrs + n.Raw[name:])
	}
	return comment.Open() + xml.String() + comment.Close()
}
