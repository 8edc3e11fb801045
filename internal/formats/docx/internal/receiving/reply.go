package receiving

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/sending"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/translating"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/formats/survey"
)

// Counterparty is the author of a change that the other side did not track.
const Counterparty = "Counterparty"

// Reply is a file that the other side has sent back.
type Reply struct {
	// Files gives the one that was sent, and theirs. They may be read while the document is.
	Files        func() (sent, returned *reading.Reading, _ error)
	UnixMS       int64    // when it was received
	Step         int      // of the negotiation
	OurNames     []string // under which our changes have been tracked
	ImportIsOurs bool
	MarkNames    bool // as for Import

	TurnStep int           // the Step of the turn that it answers
	Mark     wordfile.Mark // of that turn
	SentMS   int64         // when that was sent
	Unmarked []int         // the Steps of the files without it that have answered that turn
	// Previous gives the last file that they sent, if that answered the same turn. It is nil otherwise.
	Previous func() (*reading.Reading, error)
}

// Received is what a reply adds to a document, and takes from it, besides the values of the plan that Receive was given.
type Received struct {
	Pins   []text.Pin
	Unpins []text.Unpin
	ReplyCounts
	Names        []string // theirs
	IsUnmarked   bool
	HasUntracked bool // even if an earlier answer to the turn had the same
	HasNotices   bool // their file differs in something that cannot be taken over
	// Unanswered describes the undecided changes that it closes, though they may not have withdrawn them.
	Unanswered []string
}

// ReplyCounts are of what is new in a reply.
type ReplyCounts struct {
	Suggestions int `json:"suggestions"`
	Untracked   int `json:"untracked" jsonschema:"those of the suggestions that they did not track"`
	Comments    int `json:"comments" jsonschema:"with the replies to comments"`
}

// A receiver compares three texts: the agreed one that was sent, their wording, and the agreed one as it now is.
// The first two are read from files in the same way, so nothing that an export or a reading does to a text can pass for a change.
type receiver struct {
	Reply
	sentFile, theirFile *reading.Reading
	ctx                 context.Context
	doc                 writing.Document
	reviewed            review.Text
	plan                *sheet.Plan
	weave               *writing.Weave // of the agreed text with their pending changes

	comparison // of the bodies
	agreed     *drafts.View
	ours       []collate.Hunk // from what was sent to that
	replaced   []review.Range // of the text, by their changes of words
	carried    []review.Range // of the text: words that the sent file showed going with a change that stays
	widened    []collate.Span // of their wording: see withRightCells
	ourReaches []collate.Span
	between    []collate.Hunk // from their wording to the agreed text
	translator *translating.Translator
	surveyed   func() ([]*survey.Difference, error)

	earlier      []*review.Suggestion          // all theirs that are undecided
	inParts      map[string]*wordfile.Revision // see PendingInParts
	stays        map[*review.Suggestion]bool
	Made         []*review.Suggestion
	moves        map[collate.Span]*move // by the new spans of their hunks
	sharingWords map[collate.Span]bool  // likewise: those that share one with the hunk before
	changes      []*reading.Change      // of words, in order
	groups       []review.Range         // of those
	numbers      int                    // given to suggestions
	Received

	isInDoubt     bool // their file may be another deal's, so its comments are held back
	hasOurLooks   bool // we have changed more than the words of something that they move
	hasLostObject bool // a notice says that one of theirs cannot be taken over

	isRecordedAgain map[*review.Suggestion]bool // see keepIdentities

	pending  []*writing.Alteration // see withAllAccepted
	accepted *sheet.Sheet

	repeated []*review.Suggestion          // see dropRepeats
	looks    map[*review.Suggestion]string // see lookOf: for those that were made of their words
}

// Receive makes a suggestion of each difference between what was sent and their wording, and a comment of each of theirs that is new.
// The document is the text's, and the plan is on that. It gets no words.
func Receive(ctx context.Context, doc writing.Document, reviewed review.Text, plan *sheet.Plan, reply Reply) (Received, error) {
	if reply.Previous != nil {
		reply.Previous = sync.OnceValues(reply.Previous)
	}
	r, err := CompareReply(ctx, doc, reviewed, plan, reply)
	if err == nil {
		r.HasUntracked = r.hasUntracked()
		err = cmp.Or(r.NoticeWrongResult(), r.dropRepeats(), ctx.Err())
	}
	if err != nil {
		return Received{}, err
	}
	r.Unanswered = r.unanswered()
	r.recordCitations()
	r.expectColumns()
	return r.finish(), nil
}

func (r *receiver) hasUntracked() bool {
	return slices.ContainsFunc(r.Made, (*review.Suggestion).IsUntracked) ||
		slices.ContainsFunc(r.earlier, func(s *review.Suggestion) bool { return r.stays[s] && s.IsUntracked() && s.Step() > r.TurnStep })
}

// CompareReply works out which suggestions are to be made, and which stay.
func CompareReply(ctx context.Context, doc writing.Document, reviewed review.Text, plan *sheet.Plan, reply Reply) (*receiver, error) {
	doc.Sheet = doc.Sheet.Loaded()
	r := &receiver{Reply: reply, ctx: ctx, doc: doc, reviewed: reviewed, plan: plan, stays: map[*review.Suggestion]bool{}, looks: map[*review.Suggestion]string{}}
	r.earlier = slices.DeleteFunc(slices.Clone(doc.Suggestions), func(s *review.Suggestion) bool { return !writing.IsTheirs(s, reply.ImportIsOurs) })
	r.inParts, r.isRecordedAgain = writing.PendingInParts(r.earlier), map[*review.Suggestion]bool{}
	defer func() {
		if r.surveyed != nil {
			r.surveyed() // It must not outlast the memory that it was given.
		}
	}()
	for _, step := range []func() error{r.compare, r.followBookmarks, r.suggestWords, r.suggestFormats, r.suggestInParts, r.noticeCharts, r.noticeShiftedRows, r.listUnsentRows, r.noticeTheRest, r.addComments} {
		if err := cmp.Or(step(), ctx.Err()); err != nil {
			return nil, err
		}
	}
	r.noticeComputed(r.comparison, "body", 0)
	r.keepOutdated()
	return r, nil
}

func (r *receiver) finish() Received {
	doc, reviewed := r.doc, r.reviewed
	for _, s := range r.Made {
		r.Pins = append(r.Pins, s.Pins()...)
	}
	isClosed := map[*review.Suggestion]bool{}
	known := map[string]bool{}
	for _, s := range r.earlier {
		isClosed[s], known[s.ID] = !r.stays[s], true
	}
	for _, s := range r.Made {
		r.Suggestions, r.Untracked = r.Suggestions+markup.OneIf(!known[s.ID]), r.Untracked+markup.OneIf(!known[s.ID] && s.IsUntracked())
	}
	closed := slices.DeleteFunc(r.earlier, func(s *review.Suggestion) bool { return !isClosed[s] })
	staying := slices.DeleteFunc(slices.Clone(doc.Suggestions), func(s *review.Suggestion) bool { return isClosed[s] })
	r.Unpins = append(reviewed.Close(closed), reviewed.ClearEdges(r.groups, staying)...)
	r.Names = r.theirNames()
	return r.Received
}

// theirNames are those in their file, but for the ones that we have written under.
func (r *receiver) theirNames() []string {
	isOurs := map[string]bool{}
	for _, c := range r.doc.Comments {
		for _, m := range append(slices.Clip(c.Replies), c.Remark) {
			isOurs[m.Author.Name] = isOurs[m.Author.Name] || !m.IsFromFile()
		}
	}
	return slices.DeleteFunc(r.theirFile.Authors(), func(name string) bool { return isOurs[name] || r.isOurs(name) })
}

func (r *receiver) isOurs(author string) bool { return reading.IsAmong(r.OurNames, author) }

func (r *receiver) compare() error {
	_, f, err := writing.OpenPackage(r.ctx, r.doc.Sheet)
	if err != nil {
		return err
	}
	agreed := read.Open(r.doc.Sheet)
	fields := agreed.Fields(0, r.doc.Sheet.Len())
	alterations, _ := writing.AlterationsOf(r.ctx, agreed, fields, review.OutgoingSuggestions(r.earlier))
	r.weave = writing.NewWeave(agreed, fields, alterations, func(sheet.Props) bool { return true })
	r.weave.FindsUnseen = true
	lines := r.weave.TrackLastEnd(r.weave.Lines(r.weave.Events()))
	writing.KeepRowsWhole(lines)
	if r.sentFile, r.theirFile, err = r.Files(); err != nil {
		return err
	}
	r.surveyed = r.beginSurvey()

	letters, wasHidden, isSent := drafts.Alphabet{}, map[string]bool{}, drafts.Accepting(r.isOurs)
	isNew := func(words string, _ wordfile.Tracking) bool {
		return !wasHidden[words] && strings.TrimSpace(words) != ""
	}
	sent := r.sentFile.Draft(letters, func(words string, t wordfile.Tracking) bool {
		wasHidden[words] = wasHidden[words] || isSent(t)
		return false
	})
	returned := r.theirFile.Draft(letters, isNew)
	now := drafts.NewDraft(agreed, f, lines, letters, drafts.InOurObjects(r.ImportIsOurs), func(words string, t wordfile.Tracking) bool { return t.Inserted != nil && isNew(words, t) })

	r.comparison, r.agreed = r.compareFiles(sent, returned), now.View(drafts.IsAgreed)
	r.findOurs()
	r.dropEndsOfTheFile()
	r.theirs = r.withRightCells(r.tidy(r.theirs))
	common := drafts.Matches(r.wording, r.agreed, collate.Compose(collate.Invert(r.theirs), r.ours))
	asSent := drafts.Matches(r.wording, r.sent, collate.Invert(r.theirs))
	r.theirs = r.beforeLastEnd(r.theirs)
	r.between = collate.Compose(collate.Invert(r.theirs), r.ours)
	into := *now
	into.Doc = read.Open(r.plan.Sheet) // That has the lists which the translator defines.
	r.translator = translating.NewTranslator(returned, &into, r.plan, common)
	r.translator.Sent = sent
	r.translator.LearnSent(asSent)
	r.translator.IsComputed = r.theirNumbers()
	return nil
}

func (r *receiver) findOurs() {
	r.ours = collate.Compare(r.sent.Text, r.agreed.Text)
	if len(r.ours) > 0 && r.sent.Words == r.agreed.Words && slices.Equal(r.sent.Outline(nil).Keys, r.agreed.Outline(nil).Keys) {
		r.ours = nil // A pending paragraph had cut a table in two.
	}
	r.ourReaches = collate.Reaches(r.sent.Words, r.agreed.Words, r.ours)
}

// dropEndsOfTheFile is for the paragraphs' ends that the sent file had only because Word needs them. That the text lacks one
// is no change of ours. So it does not count as sent, and their wording adds it if it has it.
func (r *receiver) dropEndsOfTheFile() {
	var added []collate.Hunk
	for i, index := range r.sent.Shown {
		a, end := &r.sent.Atoms[index], collate.Span{From: r.sent.Starts[i], To: r.sent.Starts[i+1]}
		endsLastWords := end.To == len(r.sent.Words) && end.From > 0 && r.sent.Words[end.From-1] != '\n' // A comparison needs that one.
		if a.Key != "\n" || endsLastWords || !r.sent.LineOf(a).IsEndKept && !r.sent.ClosesCell(end.From) || !r.lacks(end) {
			continue
		}
		at := end.From - len(added)
		a.Inserted, added = &wordfile.Revision{Author: Counterparty}, append(added, collate.Hunk{Old: collate.Span{From: at, To: at}, New: end})
	}
	if len(added) > 0 {
		r.sent, r.theirs = r.sent.View(drafts.Accepting(r.isOurs)), collate.Compose(added, r.theirs)
		r.findOurs()
	}
}

// lacks reports whether the agreed text may be said to have lost some bytes of what was sent.
func (r *receiver) lacks(s collate.Span) bool {
	i := sort.Search(len(r.ourReaches), func(i int) bool { return r.ourReaches[i].To >= s.To })
	return i < len(r.ourReaches) && r.ourReaches[i].From <= s.From
}

// tidy gives their hunks the form in which they are best suggested.
func (r *receiver) tidy(hunks []collate.Hunk) []collate.Hunk {
	sent, wording := r.sent.Words, r.wording.Words
	// A reading takes the last end of a cell for agreed, so the paragraph that they added or took there seems to have an untracked one.
	isBareEnd := func(h collate.Hunk) bool {
		return h.By == 0 && h.Old.Of(sent)+h.New.Of(wording) == "\n" && !drafts.IsFiller(r.sent, r.wording, h)
	}
	hunks = collate.Join(hunks, func(a, b collate.Hunk) bool { return a.Old.To == b.Old.From && (isBareEnd(a) || isBareEnd(b)) })
	wasSent := map[collate.Span]bool{}
	for _, c := range r.sentChanges() {
		wasSent[c.Old] = true
	}
	hunks = slices.DeleteFunc(hunks, func(h collate.Hunk) bool {
		stillReplacesObject := h.By != 0 && wasSent[h.Old] && r.sent.WordsIn(h.Old) != h.Old.Of(sent) // Any two notes read alike here.
		return !stillReplacesObject && h.Old.Of(sent) == h.New.Of(wording) && !strings.Contains(h.Old.Of(sent), "\n") &&
			drafts.LeadsTo(r.sent.AtomAt(h.Old.From).Field) == drafts.LeadsTo(r.wording.AtomAt(h.New.From).Field)
	})
	hunks = sending.WithRedirections(r.sent, r.wording, hunks)

	// Word tracks a new paragraph by the end of the one before. Here that end is the earlier paragraph, which references name.
	for i, h := range hunks {
		if wasSent[h.Old] || min(h.Old.Len(), h.New.Len()) > 0 {
			continue
		}
		v, s := r.sent, h.Old
		if s.Len() == 0 {
			v, s = r.wording, h.New
		}
		isWhole := (s.From == 0 || v.Words[s.From-1] == '\n') && v.Words[s.To-1] == '\n'
		if (i+1 == len(hunks) || hunks[i+1].Old.From > h.Old.To) && !isWhole && v.Words[s.From] == '\n' && hasParagraphAfter(v, s.To) && slices.Equal(v.CellAt(s.From), v.CellAt(s.To)) {
			hunks[i] = shifted(h, 1, 1)
		} else if (i == 0 || hunks[i-1].Old.To < h.Old.From) && isLastOfCell(v, s) { // But Word keeps a cell's last end.
			hunks[i] = shifted(h, -1, -1)
		}
	}
	return r.beforeTables(r.withTheirRows(hunks))
}

// withTheirRows parts each hunk that gives a row its last cells, and replaces what follows that row. They would be written behind that, as a row of their own.
func (r *receiver) withTheirRows(hunks []collate.Hunk) (parted []collate.Hunk) {
	for _, h := range hunks {
		if end := restOfRow(r.wording, h.New); end > h.New.From && h.Old.Len() > 0 && restOfRow(r.sent, collate.Span{From: h.Old.From, To: len(r.sent.Words)}) == h.Old.From {
			added := h
			added.Old.To, added.New.To, h.New.From = h.Old.From, end, end
			parted = append(parted, added)
		}
		parted = append(parted, h)
	}
	return parted
}

// restOfRow gives the end of a span's first paragraphs, as far as they lie in the row of the byte before it.
func restOfRow(v *drafts.View, s collate.Span) int {
	if s.From == 0 {
		return 0
	}
	for above := v.CellAt(s.From - 1); len(above) > 0; {
		end := strings.IndexByte(s.Of(v.Words), '\n')
		if end < 0 || !slices.Contains(v.CellAt(s.From), above[len(above)-2]) {
			break
		}
		s.From += end + 1
	}
	return s.From
}

// beforeTables parts each hunk that has paragraphs for a table's first rows. They would be written behind those, and cut the table in two.
func (r *receiver) beforeTables(hunks []collate.Hunk) (parted []collate.Hunk) {
	for _, h := range hunks {
		if strings.HasSuffix(h.Old.Of(r.sent.Words), "\n") && strings.HasSuffix(h.New.Of(r.wording.Words), "\n") {
			depth, last, next := len(r.wording.CellAt(h.New.To-1)), r.sent.CellAt(h.Old.To-1), r.sent.CellAt(h.Old.To)
			if min(len(last), len(next)) > depth && last[depth] == next[depth] {
				added := h
				added.Old.To, h.New.From = h.Old.From, h.New.To
				parted = append(parted, added)
			}
		}
		parted = append(parted, h)
	}
	return parted
}

func shifted(h collate.Hunk, start, end int) collate.Hunk {
	h.Old.From, h.New.From, h.Old.To, h.New.To = h.Old.From+start, h.New.From+start, h.Old.To+end, h.New.To+end
	return h
}

// hasParagraphAfter reports whether a byte is the end of one, which another follows in the same cell, or like it in none.
func hasParagraphAfter(v *drafts.View, at int) bool {
	return at >= 0 && at+1 < len(v.Words) && v.Words[at] == '\n' && slices.Equal(v.CellAt(at), v.CellAt(at+1))
}

// isLastOfCell reports whether a span is the last paragraphs of a cell that has others before them.
func isLastOfCell(v *drafts.View, s collate.Span) bool {
	return hasParagraphAfter(v, s.From-1) && v.EndsCell(s.To-1) && slices.Equal(v.CellAt(s.From-1), v.CellAt(s.To-1))
}

// newSuggestion is untracked if it is by nobody.
func (r *receiver) newSuggestion(by *wordfile.Revision, tie string) *review.Suggestion {
	r.numbers++
	s := &review.Suggestion{ID: review.ReplyID(review.ImportedChangePrefix, r.Step, r.numbers), Mode: review.Suggest, Extra: reading.Extra{Tie: tie}.Encode()}
	if by == nil || r.isOurs(by.Author) || by.Author == Counterparty {
		by, s.Extra = &wordfile.Revision{Author: Counterparty, UnixMS: r.UnixMS}, review.UntrackedMark+tie
	}
	s.Author, s.UnixMS = reading.AuthorOf(by.Author, r.MarkNames), by.UnixMS
	r.Made = append(r.Made, s)
	return s
}

// suggestOutdated records a change that cannot be accepted, at an offset of the text. Its guard has words, and no range that could come to hold them.
func (r *receiver) suggestOutdated(by *wordfile.Revision, at int, old, new, reason string) *review.Suggestion {
	s := r.newSuggestion(by, "")
	r.HasNotices = r.HasNotices || old+new == ""
	g := changeWithWords((&reading.Change{Range: review.Range{From: at, To: at + len([]rune(old))}, Words: old}), new).Guard()
	g.To, g.Words = at, cmp.Or(old, " ")
	s.Reason, s.Guards = reason, []review.Guard{g}
	return s
}

func CannotTake(what string) string {
	return "Adds or changes this, which cannot be taken over here: " + what + ". Look at it in their file."
}

// keepOutdated spares each of their earlier changes that is outdated, and that this reply would record again as such.
func (r *receiver) keepOutdated() {
	quote := func(s *review.Suggestion) (words [3]string) {
		for _, c := range s.Changes() {
			words[0], words[1] = words[0]+c.Old, words[1]+c.New
		}
		if words == [3]string{} {
			words[2] = s.Reason
		}
		return words
	}
	earlier := map[[3]string][]*review.Suggestion{}
	for _, s := range r.earlier {
		if s.Outdated && s.Part() == nil {
			earlier[quote(s)] = append(earlier[quote(s)], s)
		}
	}
	r.Made = slices.DeleteFunc(r.Made, func(s *review.Suggestion) bool {
		if !isMadeOutdated(s) || len(earlier[quote(s)]) == 0 {
			return false
		}
		r.stays[earlier[quote(s)][0]], earlier[quote(s)] = true, earlier[quote(s)][1:]
		return true
	})
}
