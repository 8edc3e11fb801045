package sending

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/translating"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
)

// Track is given the agreed text with their pending changes. It compares what accepting those would leave with their wording,
// and marks each difference as a change of ours. So rejecting ours gives their wording by construction, however the text came to be as it is.
func (s *sending) Track(lines []wordfile.Line) []wordfile.Line {
	if s.Theirs != nil && s.theirs == nil {
		var err error
		if s.theirs, err = s.Theirs(); err == nil && s.HasTextInForms(lines) {
			s.theirs, err = s.theirs.WithFormsAsObjects()
		}
		s.Err = cmp.Or(s.Err, err)
	}
	if s.theirs == nil {
		writing.DropHidden(lines, nil)
		return lines
	}
	letters := drafts.Alphabet{}
	theirs := s.theirs.Draft(letters, func(string, wordfile.Tracking) bool { return false }).View(drafts.IsProposed)
	writing.DropHidden(lines, writing.HiddenStretches(s.theirs))
	writing.KeepRowsWhole(lines)
	writing.KeepEndsOfCells(lines)
	s.keepOutOfCells(lines)
	s.rejoinRows(lines)
	s.partCutRows(lines)
	ours := drafts.NewDraft(s.Doc, s.File, lines, letters, drafts.InOurObjects(s.ImportIsOurs), func(string, wordfile.Tracking) bool { return false }).View(drafts.IsProposed)

	pending := ours.Insertions()
	hunks := WithRedirections(theirs, ours, collate.Compare(theirs.Text, ours.Text, pending...), pending...)
	t := tracker{sending: s, theirWording: theirs, ours: ours, allHunks: hunks, hunks: partedAtFields(theirs, ours, hunks), hasFillers: s.theirs.AddsFillers()}
	t.translator = translating.NewTranslator(theirs.Draft, ours.Draft, s.plan, drafts.Matches(theirs, ours, hunks))
	t.compareKept()
	s.fillers = nil
	lines = t.fitted(t.rewrite(), letters)
	t.findTheirSpans()
	s.trackFields(lines)
	s.previewBody(lines)
	s.Err = cmp.Or(s.Err, s.File.AddCarried(s.plan.Sheet))
	return lines
}

// WithRedirections adds a hunk for the words of each link or cross-reference that reads the same, but leads elsewhere.
func WithRedirections(old, new *drafts.View, hunks []collate.Hunk, fixed ...collate.Span) []collate.Hunk {
	var redirected []collate.Hunk
	for m := range drafts.Matches(old, new, hunks) {
		if m.OldAtom.Field == m.NewAtom.Field || collate.Meets(fixed, m.New) {
			continue
		}
		was, is := drafts.LeadsTo(m.OldAtom.Field), drafts.LeadsTo(m.NewAtom.Field)
		if was != is && is != "" && (was != "" || strings.HasPrefix(m.NewAtom.Field, `HYPERLINK "`)) {
			redirected = append(redirected, m.Hunk)
		}
	}
	hunks = append(collate.Join(redirected, func(a, b collate.Hunk) bool { return a.Old.To == b.Old.From && a.New.To == b.New.From }), hunks...)
	slices.SortStableFunc(hunks, func(a, b collate.Hunk) int { return cmp.Or(a.Old.From-b.Old.From, a.New.From-b.New.From) })
	return hunks
}

// partedAtFields cuts each hunk that reaches out of a field of which some words stay. Otherwise rejecting it would leave plain words in that field, for Word to overwrite.
func partedAtFields(old, new *drafts.View, hunks []collate.Hunk) (parted []collate.Hunk) {
	restOfField := func(v *drafts.View, s collate.Span) int {
		before := v.AtomAt(s.From - 1)
		for a, part := range v.Within(s) {
			if before == nil || before.Field == "" || a.Field != before.Field {
				return part.From
			}
		}
		return s.To
	}
	for _, h := range hunks {
		if was, is := restOfField(old, h.Old), restOfField(new, h.New); was < h.Old.To && is > h.New.From {
			parted = append(parted, collate.Hunk{Old: collate.Span{From: h.Old.From, To: was}, New: collate.Span{From: h.New.From, To: is}})
			h.Old.From, h.New.From = was, is
		}
		parted = append(parted, h)
	}
	return parted
}

// A tracker writes our lines again, with the hunks that turn their wording into those.
type tracker struct {
	*sending
	translator         *translating.Translator
	theirWording, ours *drafts.View
	allHunks           []collate.Hunk
	hunks              []collate.Hunk // that have not been passed
	formerly           []formerLook   // likewise
	hasFillers         bool           // their file may

	out        []wordfile.Line
	pieces     []wordfile.Piece // of the line that is being written
	at         int              // in our view
	hasDeleted bool             // the first hunk's old words have been written
}

// A formerLook is the one that some of our bytes have in their wording.
type formerLook struct {
	collate.Span
	look text.Look
}

// compareKept finds our changes of formatting, and pairs the notes.
func (t *tracker) compareKept() {
	t.theirNotes = map[sheet.ID]*wordfile.Part{}
	for m := range drafts.Matches(t.theirWording, t.ours, t.hunks) {
		theirLine, l := t.theirWording.LineOf(m.OldAtom), t.ours.LineOf(m.NewAtom)
		switch theirs, p := t.theirWording.PieceOf(m.OldAtom), t.ours.PieceOf(m.NewAtom); {
		case p != nil && p.Note != "" && p.Kind == theirs.Kind:
			t.theirNotes[p.Note] = t.theirs.NoteOf(theirs)
		case m.NewAtom.Inserted != nil:
		case p == nil && l.Restyle == nil:
			if former := t.translator.WithTheirLengths(t.translator.Reshaped(l.Props, theirLine.Props), theirLine.Props); former != l.Props {
				defer func() { l.Props, l.Restyle = former, &wordfile.Restyle{Props: l.Props, By: t.as} }()
			}
		case p != nil && p.Text != "" && theirs.Text != "" && p.Format.By == nil:
			paragraph := t.translator.Reshaped(l.Props, theirLine.Props)
			former := drafts.Reformatted(p.Format.Look, t.ours.ShownLook(p.Format.Look, paragraph), t.theirWording.ShownLook(theirs.Format.Look, theirLine.Props))
			if former = t.translator.WithTheirFont(former, theirs.Format.Look, l, theirLine); former != p.Format.Look {
				t.formerly = append(t.formerly, formerLook{m.New, former})
			}
		}
	}
}

func (t *tracker) rewrite() []wordfile.Line {
	shown := t.ours.Shown
	for i := range t.ours.Lines {
		l := &t.ours.Lines[i]
		t.writeDeleted(l, true)
		for j := range len(l.Pieces) + 1 {
			var next *drafts.Atom
			if len(shown) > 0 && int(t.ours.Atoms[shown[0]].Line) == i {
				next = &t.ours.Atoms[shown[0]]
			}
			switch isShown := next != nil && int(next.Piece) == j; {
			case isShown:
				t.writeShown(l, next)
				shown = shown[1:]
			case j == len(l.Pieces):
				struck := *l
				if len(l.Path) == 0 && l.Mark.Deleted != nil && t.isAmongOurs(l, next) {
					struck.Mark.Inserted = cmp.Or(l.Mark.Inserted, t.as)
				}
				t.endLine(struck)
			default:
				if next != nil && beginsField(l.Pieces[j]) && t.isOutsideFields() {
					t.writeDeleted(l, false)
				}
				p := l.Pieces[j]
				if p.Deleted != nil && p.IsShown() && t.isAmongOurs(l, next) {
					p.Inserted = cmp.Or(p.Inserted, t.as)
				}
				t.pieces = append(t.pieces, p)
			}
		}
	}
	t.writeDeleted(&wordfile.Line{}, true)
	return t.out
}

// isAmongOurs is for something that they would delete, and is given what its line shows next. Among words that we have moved,
// it must go out as inserted by us too. Otherwise rejecting everything would leave it there alone.
func (t *tracker) isAmongOurs(l *wordfile.Line, next *drafts.Atom) bool {
	before := t.ours.AtomAt(t.at - 1)
	follows, precedes := before != nil && t.ours.LineOf(before) == l, next != nil
	isInNewClause := func(at int) bool {
		h, _ := drafts.HunkWith(t.allHunks, at)
		return strings.Contains(h.New.Of(t.ours.Words), "\n")
	}
	isBehind, isAhead := isInNewClause(t.at-1), isInNewClause(t.at)
	return isBehind && isAhead || isAhead && precedes && !follows || isBehind && follows && precedes && next.Key == "\n"
}

// beginsField is true of the start of a link or a control too.
func beginsField(p wordfile.Piece) bool {
	return p.Kind == vocab.FieldStart || p.Item[vocab.OpensKey] != "" && p.Kind != vocab.Bookmark && !reading.ContinuesRange(p.Kind)
}

// isOutsideFields is true of the next hunk's old words, unless they all lay in a field and have new words, before which they are to stand.
// Within a field of ours they would be its result once that was rejected.
func (t *tracker) isOutsideFields() bool { return len(t.hunks) > 0 && !t.replacesResult(t.hunks[0]) }

func (t *tracker) replacesResult(h collate.Hunk) bool {
	for a := range t.theirWording.Within(h.Old) {
		if a.Field == "" {
			return false
		}
	}
	return h.New.Len() > 0
}

func (t *tracker) endLine(l wordfile.Line) {
	l.Pieces, t.pieces = slices.Clone(t.pieces), t.pieces[:0]
	t.out = sheet.Append(t.out, l)
}

// writeDeleted writes the old words of the hunks that begin here, or only of those that are whole paragraphs. It passes those that end here.
func (t *tracker) writeDeleted(l *wordfile.Line, onlyWhole bool) {
	for ; len(t.hunks) > 0 && t.hunks[0].New.From <= t.at; t.hunks, t.hasDeleted = t.hunks[1:], false {
		h := t.hunks[0]
		switch {
		case t.hasDeleted || h.Old.Len() == 0:
		case drafts.IsFiller(t.ours, t.theirWording, collate.Hunk{Old: h.New, New: h.Old}) && (t.hasFillers || t.theirWording.ClosesCell(h.Old.From)):
			t.fillers = append(t.fillers, h.Old)
		case !onlyWhole || t.fitsBefore(h, l):
			t.writeOld(h, l)
		default:
			return
		}
		if t.hasDeleted = true; h.New.To > t.at {
			break
		}
	}
}

// fitsBefore reports whether a hunk's old words are whole paragraphs, which would cut no table, row or cell in two if they came before a line.
func (t *tracker) fitsBefore(h collate.Hunk, l *wordfile.Line) bool {
	if !strings.HasSuffix(h.Old.Of(t.theirWording.Words), "\n") || t.at > 0 && t.ours.Words[t.at-1] != '\n' {
		return false
	}
	pathAt := func(at int) []grid.Container {
		return t.translator.Path(t.theirWording.CellAt(at))
	}
	if last := len(t.out) - 1; last >= 0 && drafts.SharedDepth(pathAt(h.Old.From), t.out[last].Path) < drafts.SharedDepth(l.Path, t.out[last].Path) {
		return false
	}
	next, end := t.ours.AtomAt(t.at), pathAt(h.Old.To-1)
	return next == nil || drafts.SharedDepth(end, l.Path) >= drafts.SharedDepth(end, t.ours.LineOf(next).Path)
}

func (t *tracker) writeOld(h collate.Hunk, into *wordfile.Line) {
	deleted := t.translator.Passage(t.theirs, t.theirWording, h.Old, into, t.fieldAround(h)).Lines
	for i, old := range deleted {
		for _, p := range old.Pieces {
			p.Deleted = t.as
			t.pieces = append(t.pieces, t.named(p))
		}
		if old.Mark.Deleted = t.as; i < len(deleted)-1 {
			t.endLine(old)
		}
	}
}

// fieldAround is the one within which a hunk's old words are written.
func (t *tracker) fieldAround(h collate.Hunk) string {
	before, after := t.ours.AtomAt(h.New.From-1), t.ours.AtomAt(h.New.From)
	if after != nil && (t.replacesResult(h) || before != nil && before.Field == after.Field) {
		return after.Field
	}
	return ""
}

// writeShown cuts an atom wherever a hunk or a former look begins or ends.
func (t *tracker) writeShown(l *wordfile.Line, a *drafts.Atom) {
	var rest wordfile.Piece
	if p := t.ours.PieceOf(a); p != nil {
		rest = *p
	}
	for end := t.at + len(a.Key); t.at < end; {
		t.writeDeleted(l, false)
		p, to, isOurs := rest, end, t.hasDeleted
		if isOurs {
			to = min(to, t.hunks[0].New.To)
		} else if len(t.hunks) > 0 {
			to = min(to, t.hunks[0].New.From)
		}
		if len(t.formerly) > 0 && t.formerly[0].From > t.at {
			to = min(to, t.formerly[0].From)
		} else if len(t.formerly) > 0 {
			p.Format, to, t.formerly = wordfile.Format{Look: t.formerly[0].look, Proposed: p.Format.Look, By: t.as}, t.formerly[0].To, t.formerly[1:]
		}
		if to < end {
			p.Text, rest.Text = sheet.CutRunes(rest.Text, utf8.RuneCountInString(t.ours.Words[t.at:to]))
		}
		ended := *l
		if t.at = to; isOurs {
			p.Inserted = a.Inserted.Within(t.as)
			ended.Mark.Inserted = p.Inserted
		}
		if a.Key == "\n" {
			t.endLine(ended)
		} else {
			t.pieces = append(t.pieces, p)
		}
	}
}

func (s *sending) isOurs(author string) bool { return author == s.As }

// trackFields has a field whose words are all ours come and go with those, or Word would fill it again once they were rejected.
func (s *sending) trackFields(lines []wordfile.Line) {
	type field struct {
		markers           []*wordfile.Piece
		hasOurs, hasOther bool
	}
	var open []field
	for _, l := range lines {
		for i := range l.Pieces {
			switch p, top := &l.Pieces[i], len(open)-1; {
			case p.Kind == vocab.FieldStart:
				open = append(open, field{markers: []*wordfile.Piece{p}})
			case top < 0:
			case p.Kind == vocab.FieldCode || p.Kind == vocab.FieldResult:
				open[top].markers = append(open[top].markers, p)
			case p.Kind == vocab.FieldEnd:
				for _, marker := range append(open[top].markers, p) {
					if open[top].hasOurs && !open[top].hasOther && marker.Inserted != s.as && marker.MovedBy() == nil {
						marker.Inserted = marker.Inserted.Within(s.as)
					}
				}
				open = open[:top]
			case p.IsShown():
				isOurs := p.Inserted == s.as || p.MovedBy() == s.as
				for k := max(0, len(open)-vocab.MostNested); k < len(open); k++ {
					open[k].hasOurs, open[k].hasOther = open[k].hasOurs || isOurs, open[k].hasOther || !isOurs
				}
			}
		}
	}
}
