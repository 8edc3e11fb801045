package docx

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/collate"
)

// TurnPreview says what the file of a turn has, for a person to look through before it goes.
type TurnPreview struct {
	Changes   []SentChange  `json:"changes"`
	Comments  []SentComment `json:"comments"`
	Cut       bool          `json:"cut" jsonschema:"the file has more changes or comments than these"`
	Overruled []Overruled   `json:"overruled" jsonschema:"their undecided changes that go out as rejected by us"`
	Withheld  struct {
		Suggestions int `json:"suggestions" jsonschema:"ours that are undecided"`
		Comments    int `json:"comments"`
	} `json:"withheld"`

	bytes           int
	encloses        bool
	formsAreObjects bool           // see hasTextInForms
	fillers         []collate.Span // of their wording: the empty cells and paragraphs that the file leaves out
}

// Encloses reports whether our draft has an embedded document, which goes out unread, or a file that it shows as an icon, which stays behind.
func (p *TurnPreview) Encloses() bool { return p.encloses }

// SentChange is a tracked change.
type SentChange struct {
	Author string `json:"author"`
	Ours   bool   `json:"ours"`
	Before string `json:"before"`
	Old    string `json:"old"`
	New    string `json:"new"`
	After  string `json:"after"`
	Part   string `json:"part,omitzero" jsonschema:"footnote, endnote, header or footer"`
	Format bool   `json:"format,omitzero" jsonschema:"only the formatting of these words changes"`
}

// SentComment is a thread.
type SentComment struct {
	SentRemark
	Quote   string       `json:"quote"`
	Replies []SentRemark `json:"replies"`
}

// SentRemark is a comment or a reply.
type SentRemark struct {
	Author string `json:"author"`
	Text   string `json:"text"`
}

const mostPreviewed, mostPreviewBytes, previewContext = 5000, 4 << 20, 60

func (p *TurnPreview) hasRoom(bytes int) bool {
	p.bytes += bytes
	p.Cut = p.Cut || p.bytes > mostPreviewBytes
	return p.bytes <= mostPreviewBytes
}

// preview lists a change between two texts. An object reads as U+FFFC.
func (s *sending) preview(c SentChange, old, new string, h collate.Hunk) {
	shown := func(words string) string {
		return strings.Clone(strings.Map(func(r rune) rune {
			if r >= firstLetter {
				return '\ufffc'
			}
			return r
		}, words))
	}
	if s.Cut = s.Cut || len(s.Changes) == mostPreviewed; len(s.Changes) < mostPreviewed && s.hasRoom(h.Old.Len()+h.New.Len()) {
		c.Ours, c.Old, c.New = c.Author == s.As, shown(h.Old.Of(old)), shown(h.New.Of(new))
		c.Before, c.After = shown(clause.Tail(new[:h.New.From], previewContext)), shown(clause.Head(new[h.New.To:], previewContext))
		s.Changes = append(s.Changes, c)
	}
}

// previewBody is given the lines as they are written.
func (s *sending) previewBody(lines []line) {
	d := newDraft(s.doc, s.file, lines, alphabet{}, inOurObjects(s.ImportIsOurs), func(string, tracking) bool { return false })
	old, new := d.view(isAgreed), d.view(isProposed)
	s.Changes = nil
	for _, c := range d.changes(isAgreed, isProposed) {
		s.preview(SentChange{Author: c.by.author}, old.Words, new.Words, c.Hunk)
	}
	for a, span := range new.within(collate.Span{To: len(new.Words)}) {
		if p, l := d.pieceOf(a), d.lineOf(a); p != nil && p.format.by != nil {
			s.preview(SentChange{Author: p.format.by.author, Format: true}, new.Words, new.Words, collate.Hunk{Old: span, New: span})
		} else if p == nil && l.restyle != nil {
			span = collate.Span{From: strings.LastIndexByte(new.Words[:span.From], '\n') + 1, To: span.From}
			s.preview(SentChange{Author: l.restyle.by.author, Format: true}, new.Words, new.Words, collate.Hunk{Old: span, New: span})
		}
	}
}

// previewPart may be given a note twice, with other IDs for its changes.
func (s *sending) previewPart(kind, xml string) {
	name := kind + revisionID.ReplaceAllString(xml, "")
	if !strings.Contains(xml, "author=") || s.isPreviewed[name] {
		return
	}
	s.isPreviewed[name] = true
	d := draftOfStory(s.storyOf(xml).Pieces, nil)
	old, new := d.view(isAgreed), d.view(isProposed)
	for _, c := range d.changes(isAgreed, isProposed) {
		s.preview(SentChange{Author: c.by.author, Part: kind}, old.Words, new.Words, c.Hunk)
	}
}

func (p *TurnPreview) addComments(comments []*review.Comment) {
	remarkOf := func(m review.Remark) SentRemark {
		return SentRemark{strings.TrimSuffix(m.Author.Name, fromFile), m.Text}
	}
	for _, c := range comments {
		sent, bytes := SentComment{SentRemark: remarkOf(c.Remark), Quote: excerpt(c.Quote)}, len(c.Text)
		for _, reply := range c.Replies {
			sent.Replies, bytes = append(sent.Replies, remarkOf(reply)), bytes+len(reply.Text)
		}
		if p.hasRoom(bytes + len(sent.Quote)) {
			p.Comments = append(p.Comments, sent)
		}
	}
}
