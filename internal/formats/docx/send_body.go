package docx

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
)

// track is given the agreed text with their pending changes. It compares what accepting those would leave with their wording,
// and marks each difference as a change of ours. So rejecting ours gives their wording by construction, however the text came to be as it is.
func (s *sending) track(lines []line) []line {
	if s.Theirs != nil && s.theirs == nil {
		var err error
		if s.theirs, err = s.Theirs(); err == nil && s.hasTextInForms(lines) {
			s.theirs, err = s.theirs.withFormsAsObjects()
		}
		s.err = cmp.Or(s.err, err)
	}
	if s.theirs == nil {
		dropHidden(lines, nil)
		return lines
	}
	letters := alphabet{}
	theirs := s.theirs.draft(letters, func(string, tracking) bool { return false }).view(isProposed)
	dropHidden(lines, s.theirs.hiddenStretches())
	keepRowsWhole(lines)
	keepEndsOfCells(lines)
	s.keepOutOfCells(lines)
	s.rejoinRows(lines)
	s.partCutRows(lines)
	ours := newDraft(s.doc, s.file, lines, letters, inOurObjects(s.ImportIsOurs), func(string, tracking) bool { return false }).view(isProposed)

	pending := ours.insertions()
	hunks := withRedirections(theirs, ours, collate.Compare(theirs.Text, ours.Text, pending...), pending...)
	t := tracker{sending: s, theirWording: theirs, ours: ours, allHunks: hunks, hunks: partedAtFields(theirs, ours, hunks), hasFillers: s.theirs.addsFillers()}
	t.translator = newTranslator(theirs.draft, ours.draft, s.plan, matches(theirs, ours, hunks))
	t.compareKept()
	s.fillers = nil
	lines = t.fitted(t.rewrite(), letters)
	t.findTheirSpans()
	s.trackFields(lines)
	s.previewBody(lines)
	s.err = cmp.Or(s.err, s.file.addCarried(s.plan.Sheet))
	return lines
}

// withRedirections adds a hunk for the words of each link or cross-reference that reads the same, but leads elsewhere.
func withRedirections(old, new *view, hunks []collate.Hunk, fixed ...collate.Span) []collate.Hunk {
	var redirected []collate.Hunk
	for m := range matches(old, new, hunks) {
		if m.old.field == m.new.field || collate.Meets(fixed, m.New) {
			continue
		}
		was, is := leadsTo(m.old.field), leadsTo(m.new.field)
		if was != is && is != "" && (was != "" || strings.HasPrefix(m.new.field, `HYPERLINK "`)) {
			redirected = append(redirected, m.Hunk)
		}
	}
	hunks = append(collate.Join(redirected, func(a, b collate.Hunk) bool { return a.Old.To == b.Old.From && a.New.To == b.New.From }), hunks...)
	slices.SortStableFunc(hunks, func(a, b collate.Hunk) int { return cmp.Or(a.Old.From-b.Old.From, a.New.From-b.New.From) })
	return hunks
}

// partedAtFields cuts each hunk that reaches out of a field of which some words stay. Otherwise rejecting it would leave plain words in that field, for Word to overwrite.
func partedAtFields(old, new *view, hunks []collate.Hunk) (parted []collate.Hunk) {
	restOfField := func(v *view, s collate.Span) int {
		before := v.atomAt(s.From - 1)
		for a, part := range v.within(s) {
			if before == nil || before.field == "" || a.field != before.field {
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
	translator         *translator
	theirWording, ours *view
	allHunks           []collate.Hunk
	hunks              []collate.Hunk // that have not been passed
	formerly           []formerLook   // likewise
	hasFillers         bool           // their file may

	out        []line
	pieces     []piece // of the line that is being written
	at         int     // in our view
	hasDeleted bool    // the first hunk's old words have been written
}

// A formerLook is the one that some of our bytes have in their wording.
type formerLook struct {
	collate.Span
	look text.Look
}

// compareKept finds our changes of formatting, and pairs the notes.
func (t *tracker) compareKept() {
	t.theirNotes = map[sheet.ID]*part{}
	for m := range matches(t.theirWording, t.ours, t.hunks) {
		theirLine, l := t.theirWording.lineOf(m.old), t.ours.lineOf(m.new)
		switch theirs, p := t.theirWording.pieceOf(m.old), t.ours.pieceOf(m.new); {
		case p != nil && p.note != "" && p.kind == theirs.kind:
			t.theirNotes[p.note] = t.theirs.noteOf(theirs)
		case m.new.inserted != nil:
		case p == nil && l.restyle == nil:
			if former := t.translator.withTheirLengths(t.translator.reshaped(l.props, theirLine.props), theirLine.props); former != l.props {
				defer func() { l.props, l.restyle = former, &restyle{props: l.props, by: t.as} }()
			}
		case p != nil && p.text != "" && theirs.text != "" && p.format.by == nil:
			paragraph := t.translator.reshaped(l.props, theirLine.props)
			former := reformatted(p.format.look, t.ours.shownLook(p.format.look, paragraph), t.theirWording.shownLook(theirs.format.look, theirLine.props))
			if former = t.translator.withTheirFont(former, theirs.format.look, l, theirLine); former != p.format.look {
				t.formerly = append(t.formerly, formerLook{m.New, former})
			}
		}
	}
}

func (t *tracker) rewrite() []line {
	shown := t.ours.shown
	for i := range t.ours.lines {
		l := &t.ours.lines[i]
		t.writeDeleted(l, true)
		for j := range len(l.pieces) + 1 {
			var next *atom
			if len(shown) > 0 && int(t.ours.atoms[shown[0]].line) == i {
				next = &t.ours.atoms[shown[0]]
			}
			switch isShown := next != nil && int(next.piece) == j; {
			case isShown:
				t.writeShown(l, next)
				shown = shown[1:]
			case j == len(l.pieces):
				struck := *l
				if len(l.path) == 0 && l.mark.deleted != nil && t.isAmongOurs(l, next) {
					struck.mark.inserted = cmp.Or(l.mark.inserted, t.as)
				}
				t.endLine(struck)
			default:
				if next != nil && l.pieces[j].beginsField() && t.isOutsideFields() {
					t.writeDeleted(l, false)
				}
				p := l.pieces[j]
				if p.deleted != nil && p.isShown() && t.isAmongOurs(l, next) {
					p.inserted = cmp.Or(p.inserted, t.as)
				}
				t.pieces = append(t.pieces, p)
			}
		}
	}
	t.writeDeleted(&line{}, true)
	return t.out
}

// isAmongOurs is for something that they would delete, and is given what its line shows next. Among words that we have moved,
// it must go out as inserted by us too. Otherwise rejecting everything would leave it there alone.
func (t *tracker) isAmongOurs(l *line, next *atom) bool {
	before := t.ours.atomAt(t.at - 1)
	follows, precedes := before != nil && t.ours.lineOf(before) == l, next != nil
	isInNewClause := func(at int) bool {
		h, _ := hunkWith(t.allHunks, at)
		return strings.Contains(h.New.Of(t.ours.Words), "\n")
	}
	isBehind, isAhead := isInNewClause(t.at-1), isInNewClause(t.at)
	return isBehind && isAhead || isAhead && precedes && !follows || isBehind && follows && precedes && next.key == "\n"
}

// beginsField is true of the start of a link or a control too.
func (p piece) beginsField() bool {
	return p.kind == vocab.FieldStart || p.item[vocab.OpensKey] != "" && p.kind != vocab.Bookmark && !continuesRange(p.kind)
}

// isOutsideFields is true of the next hunk's old words, unless they all lay in a field and have new words, before which they are to stand.
// Within a field of ours they would be its result once that was rejected.
func (t *tracker) isOutsideFields() bool { return len(t.hunks) > 0 && !t.replacesResult(t.hunks[0]) }

func (t *tracker) replacesResult(h collate.Hunk) bool {
	for a := range t.theirWording.within(h.Old) {
		if a.field == "" {
			return false
		}
	}
	return h.New.Len() > 0
}

func (t *tracker) endLine(l line) {
	l.pieces, t.pieces = slices.Clone(t.pieces), t.pieces[:0]
	t.out = sheet.Append(t.out, l)
}

// writeDeleted writes the old words of the hunks that begin here, or only of those that are whole paragraphs. It passes those that end here.
func (t *tracker) writeDeleted(l *line, onlyWhole bool) {
	for ; len(t.hunks) > 0 && t.hunks[0].New.From <= t.at; t.hunks, t.hasDeleted = t.hunks[1:], false {
		h := t.hunks[0]
		switch {
		case t.hasDeleted || h.Old.Len() == 0:
		case isFiller(t.ours, t.theirWording, collate.Hunk{Old: h.New, New: h.Old}) && (t.hasFillers || t.theirWording.closesCell(h.Old.From)):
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
func (t *tracker) fitsBefore(h collate.Hunk, l *line) bool {
	if !strings.HasSuffix(h.Old.Of(t.theirWording.Words), "\n") || t.at > 0 && t.ours.Words[t.at-1] != '\n' {
		return false
	}
	pathAt := func(at int) []grid.Container {
		return t.translator.path(t.theirWording.cellAt(at))
	}
	if last := len(t.out) - 1; last >= 0 && sharedDepth(pathAt(h.Old.From), t.out[last].path) < sharedDepth(l.path, t.out[last].path) {
		return false
	}
	next, end := t.ours.atomAt(t.at), pathAt(h.Old.To-1)
	return next == nil || sharedDepth(end, l.path) >= sharedDepth(end, t.ours.lineOf(next).path)
}

func (t *tracker) writeOld(h collate.Hunk, into *line) {
	deleted := t.translator.passage(t.theirs, t.theirWording, h.Old, into, t.fieldAround(h)).lines
	for i, old := range deleted {
		for _, p := range old.pieces {
			p.deleted = t.as
			t.pieces = append(t.pieces, t.named(p))
		}
		if old.mark.deleted = t.as; i < len(deleted)-1 {
			t.endLine(old)
		}
	}
}

// fieldAround is the one within which a hunk's old words are written.
func (t *tracker) fieldAround(h collate.Hunk) string {
	before, after := t.ours.atomAt(h.New.From-1), t.ours.atomAt(h.New.From)
	if after != nil && (t.replacesResult(h) || before != nil && before.field == after.field) {
		return after.field
	}
	return ""
}

// writeShown cuts an atom wherever a hunk or a former look begins or ends.
func (t *tracker) writeShown(l *line, a *atom) {
	var rest piece
	if p := t.ours.pieceOf(a); p != nil {
		rest = *p
	}
	for end := t.at + len(a.key); t.at < end; {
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
			p.format, to, t.formerly = format{t.formerly[0].look, p.format.look, t.as}, t.formerly[0].To, t.formerly[1:]
		}
		if to < end {
			p.text, rest.text = sheet.CutRunes(rest.text, utf8.RuneCountInString(t.ours.Words[t.at:to]))
		}
		ended := *l
		if t.at = to; isOurs {
			p.inserted = a.inserted.within(t.as)
			ended.mark.inserted = p.inserted
		}
		if a.key == "\n" {
			t.endLine(ended)
		} else {
			t.pieces = append(t.pieces, p)
		}
	}
}

func (s *sending) isOurs(author string) bool { return author == s.As }

// trackFields has a field whose words are all ours come and go with those, or Word would fill it again once they were rejected.
func (s *sending) trackFields(lines []line) {
	type field struct {
		markers           []*piece
		hasOurs, hasOther bool
	}
	var open []field
	for _, l := range lines {
		for i := range l.pieces {
			switch p, top := &l.pieces[i], len(open)-1; {
			case p.kind == vocab.FieldStart:
				open = append(open, field{markers: []*piece{p}})
			case top < 0:
			case p.kind == vocab.FieldCode || p.kind == vocab.FieldResult:
				open[top].markers = append(open[top].markers, p)
			case p.kind == vocab.FieldEnd:
				for _, marker := range append(open[top].markers, p) {
					if open[top].hasOurs && !open[top].hasOther && marker.inserted != s.as && marker.movedBy() == nil {
						marker.inserted = marker.inserted.within(s.as)
					}
				}
				open = open[:top]
			case p.isShown():
				isOurs := p.inserted == s.as || p.movedBy() == s.as
				for k := max(0, len(open)-vocab.MostNested); k < len(open); k++ {
					open[k].hasOurs, open[k].hasOther = open[k].hasOurs || isOurs, open[k].hasOther || !isOurs
				}
			}
		}
	}
}
