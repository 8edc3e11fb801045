package sending

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/clause"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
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
	formsAreObjects bool           // see HasTextInForms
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

func (p *TurnPreview) hasRoom(bytes int) bool {
	p.bytes += bytes
	p.Cut = p.Cut || p.bytes > drafts.MostPreviewBytes
	return p.bytes <= drafts.MostPreviewBytes
}

// preview lists a change between two texts. An object reads as U+FFFC.
func (s *sending) preview(c SentChange, old, new string, h collate.Hunk) {
	shown := func(words string) string {
		return strings.Clone(strings.Map(func(r rune) rune {
			if r >= drafts.FirstLetter {
				return '\ufffc'
			}
			return r
		}, words))
	}
	if s.Cut = s.Cut || len(s.Changes) == drafts.MostPreviewed; len(s.Changes) < drafts.MostPreviewed && s.hasRoom(h.Old.Len()+h.New.Len()) {
		c.Ours, c.Old, c.New = c.Author == s.As, shown(h.Old.Of(old)), shown(h.New.Of(new))
		c.Before, c.After = shown(clause.Tail(new[:h.New.From], drafts.PreviewContext)), shown(clause.Head(new[h.New.To:], drafts.PreviewContext))
		s.Changes = append(s.Changes, c)
	}
}

// previewBody is given the lines as they are written.
func (s *sending) previewBody(lines []wordfile.Line) {
	d := drafts.NewDraft(s.Doc, s.File, lines, drafts.Alphabet{}, drafts.InOurObjects(s.ImportIsOurs), func(string, wordfile.Tracking) bool { return false })
	old, new := d.View(drafts.IsAgreed), d.View(drafts.IsProposed)
	s.Changes = nil
	for _, c := range d.Changes(drafts.IsAgreed, drafts.IsProposed) {
		s.preview(SentChange{Author: c.Revision.Author}, old.Words, new.Words, c.Hunk)
	}
	for a, span := range new.Within(collate.Span{To: len(new.Words)}) {
		if p, l := d.PieceOf(a), d.LineOf(a); p != nil && p.Format.By != nil {
			s.preview(SentChange{Author: p.Format.By.Author, Format: true}, new.Words, new.Words, collate.Hunk{Old: span, New: span})
		} else if p == nil && l.Restyle != nil {
			span = collate.Span{From: strings.LastIndexByte(new.Words[:span.From], '\n') + 1, To: span.From}
			s.preview(SentChange{Author: l.Restyle.By.Author, Format: true}, new.Words, new.Words, collate.Hunk{Old: span, New: span})
		}
	}
}

// PreviewPart may be given a note twice, with other IDs for its changes.
func (s *sending) PreviewPart(kind, xml string) {
	name := kind + writing.RevisionID.ReplaceAllString(xml, "")
	if !strings.Contains(xml, "author=") || s.isPreviewed[name] {
		return
	}
	s.isPreviewed[name] = true
	d := drafts.DraftOfStory(s.StoryOf(xml).Pieces, nil)
	old, new := d.View(drafts.IsAgreed), d.View(drafts.IsProposed)
	for _, c := range d.Changes(drafts.IsAgreed, drafts.IsProposed) {
		s.preview(SentChange{Author: c.Revision.Author, Part: kind}, old.Words, new.Words, c.Hunk)
	}
}

func (p *TurnPreview) addComments(comments []*review.Comment) {
	remarkOf := func(m review.Remark) SentRemark {
		return SentRemark{strings.TrimSuffix(m.Author.Name, reading.FromFile), m.Text}
	}
	for _, c := range comments {
		sent, bytes := SentComment{SentRemark: remarkOf(c.Remark), Quote: reading.Excerpt(c.Quote)}, len(c.Text)
		for _, reply := range c.Replies {
			sent.Replies, bytes = append(sent.Replies, remarkOf(reply)), bytes+len(reply.Text)
		}
		if p.hasRoom(bytes + len(sent.Quote)) {
			p.Comments = append(p.Comments, sent)
		}
	}
}
