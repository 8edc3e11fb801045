package docx

import (
	"cmp"
	"context"
	"io"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Turn says how a version goes to the other side.
type Turn struct {
	As     string // the name under which our changes are tracked
	UnixMS int64
	Mark   Mark
	// Theirs gives the last file that they sent. It is nil for a first draft of our own.
	Theirs func() (*Reading, error)
	// ImportIsOurs makes all that came in the imported file internal, but for what it shows.
	ImportIsOurs bool
}

// sending is a Turn while its file is written.
type sending struct {
	Turn
	*exporter
	TurnPreview
	plan *sheet.Plan // whose sheet the exporter reads. It gets what their deleted words need
	as   *revision

	unlawful    []review.Range // see tracker.fitted
	isPreviewed map[string]bool
	theirs      *Reading
	theirSpans  map[grid.Container]string // see spanOf, for the cells that their wording has
	theirNotes  map[sheet.ID]*part        // by our notes, those that theirs have been found to be
}

// With track, trackHeaders, withTheirSpan and previewPart, these make it the exporter's negotiator.

func (s *sending) use(e *exporter)             { s.exporter = e }
func (s *sending) ours() *revision             { return s.as }
func (s *sending) turnMark() Mark              { return s.Mark }
func (s *sending) isAnswer() bool              { return s.Theirs != nil }
func (s *sending) theirNote(id sheet.ID) *part { return s.theirNotes[id] }

// ImportedFile is the one from which a document came, or nil.
func ImportedFile(s *sheet.Sheet) ([]byte, error) {
	if !vocab.OpenCatalog(s).IsImported() {
		return nil, nil
	}
	_, file, err := unpack(vocab.Package(s, ""))
	return file, err
}

// isTheirs is true of a suggestion that came in one of the other side's files.
func isTheirs(s *review.Suggestion, importIsOurs bool) bool {
	return s.IsFromReply() || s.Extra != "" && !importIsOurs
}

var errImportIsOwnCopy = problem.New(problem.BadRequest, `the imported file was the firm's own copy, so our suggestions and hidden words would go out as theirs: give "none"`)

// Send writes the file of a turn. That is an outgoing export with only their suggestions, in which
// all that differs from their wording is tracked as ours.
func Send(ctx context.Context, w io.Writer, all Document, turn Turn) (TurnPreview, error) {
	const second = 1000
	s := &sending{Turn: turn, as: &revision{author: turn.As, unixMS: turn.UnixMS / second * second, isLater: true}, isPreviewed: map[string]bool{}}
	doc := Document{Sheet: all.Sheet, Comments: all.Comments, ImportIsOurs: turn.ImportIsOurs, turn: s}
	doc.Suggestions = slices.DeleteFunc(slices.Clone(all.Suggestions), func(s *review.Suggestion) bool { return !isTheirs(s, turn.ImportIsOurs) })
	s.Withheld.Suggestions = len(all.Suggestions) - len(doc.Suggestions)
	theirs := slices.Clone(doc.Suggestions)
	origin, f, err := openPackage(ctx, doc.Sheet)
	if err == nil && !turn.ImportIsOurs && f.markedSecrets().has(^ourComments) {
		err = errImportIsOwnCopy
	}
	if err == nil {
		doc, err = doc.narrowedTo(Outgoing, f)
	}
	if err == nil {
		s.Withheld.Comments = len(all.Comments) - len(doc.Comments)
		s.addComments(doc.Comments)
		s.plan = sheet.NewPlan(doc.Sheet.Loaded(), "", unloggedKey+1)
		doc.Sheet = s.plan.Sheet
		err = s.lawfulExporter(ctx, doc, f, origin).write(w)
	}
	if err != nil {
		return TurnPreview{}, cmp.Or(ctx.Err(), err)
	}
	s.overruleOutdated(theirs)
	s.formsAreObjects = s.hasTextInForms(s.lines)
	s.encloses = s.pruner.isOurDraft() && s.pruner.encloses
	return s.TurnPreview, nil
}

// lawfulExporter leaves out each change of theirs that no lawful file can show, since we have changed the table around it. That one goes out as rejected.
func (s *sending) lawfulExporter(ctx context.Context, doc Document, f file, origin *origin) *exporter {
	s.unlawful = nil
	e, all := newExporter(ctx, doc, f, origin, Outgoing), doc.Suggestions
	isLawful := func(change *review.Suggestion) bool { return !s.isUnlawful(change) }
	if len(s.unlawful) > 0 && !slices.ContainsFunc(all, s.isUnlawful) { // None lies at the place, so any may be to blame.
		s.unlawful = []review.Range{{To: doc.Sheet.Len()}}
	}
	unfit := slices.DeleteFunc(slices.Clone(all), isLawful)
	if len(unfit) == 0 || ctx.Err() != nil {
		return e
	}
	doc.Suggestions = slices.DeleteFunc(slices.Clone(all), func(change *review.Suggestion) bool {
		return slices.ContainsFunc(unfit, func(u *review.Suggestion) bool { return u == change || u.ID == change.On })
	})
	e = s.lawfulExporter(ctx, doc, f, origin)
	for _, change := range unfit {
		s.overrule(nameOf(change), quote(change, doc.Sheet), false)
	}
	return e
}
