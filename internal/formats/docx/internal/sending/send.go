package sending

import (
	"cmp"
	"context"
	"io"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Turn says how a version goes to the other side.
type Turn struct {
	As     string // the name under which our changes are tracked
	UnixMS int64
	Mark   wordfile.Mark
	// Theirs gives the last file that they sent. It is nil for a first draft of our own.
	Theirs func() (*reading.Reading, error)
	// ImportIsOurs makes all that came in the imported file internal, but for what it shows.
	ImportIsOurs bool
}

// sending is a Turn while its file is written.
type sending struct {
	Turn
	*writing.Exporter
	TurnPreview
	plan *sheet.Plan // whose sheet the exporter reads. It gets what their deleted words need
	as   *wordfile.Revision

	unlawful    []review.Range // see tracker.fitted
	isPreviewed map[string]bool
	theirs      *reading.Reading
	theirSpans  map[grid.Container]string   // see spanOf, for the cells that their wording has
	theirNotes  map[sheet.ID]*wordfile.Part // by our notes, those that theirs have been found to be
}

// With Track, TrackHeaders, WithTheirSpan and PreviewPart, these make it the exporter's Negotiator.

func (s *sending) Use(e *writing.Exporter)              { s.Exporter = e }
func (s *sending) Ours() *wordfile.Revision             { return s.as }
func (s *sending) TurnMark() wordfile.Mark              { return s.Mark }
func (s *sending) IsAnswer() bool                       { return s.Theirs != nil }
func (s *sending) TheirNote(id sheet.ID) *wordfile.Part { return s.theirNotes[id] }

var ErrImportIsOwnCopy = problem.New(problem.BadRequest, `the imported file was the firm's own copy, so our suggestions and hidden words would go out as theirs: give "none"`)

// Send writes the file of a turn. That is an outgoing export with only their suggestions, in which
// all that differs from their wording is tracked as ours.
func Send(ctx context.Context, w io.Writer, all writing.Document, turn Turn) (TurnPreview, error) {
	const second = 1000
	s := &sending{Turn: turn, as: &wordfile.Revision{Author: turn.As, UnixMS: turn.UnixMS / second * second, IsLater: true}, isPreviewed: map[string]bool{}}
	doc := writing.Document{Sheet: all.Sheet, Comments: all.Comments, ImportIsOurs: turn.ImportIsOurs, Turn: s}
	doc.Suggestions = slices.DeleteFunc(slices.Clone(all.Suggestions), func(s *review.Suggestion) bool { return !writing.IsTheirs(s, turn.ImportIsOurs) })
	s.Withheld.Suggestions = len(all.Suggestions) - len(doc.Suggestions)
	theirs := slices.Clone(doc.Suggestions)
	origin, f, err := writing.OpenPackage(ctx, doc.Sheet)
	if err == nil && !turn.ImportIsOurs && f.MarkedSecrets().Has(^wordfile.OurComments) {
		err = ErrImportIsOwnCopy
	}
	if err == nil {
		doc, err = doc.NarrowedTo(writing.Outgoing, f)
	}
	if err == nil {
		s.Withheld.Comments = len(all.Comments) - len(doc.Comments)
		s.addComments(doc.Comments)
		s.plan = sheet.NewPlan(doc.Sheet.Loaded(), "", writing.UnloggedKey+1)
		doc.Sheet = s.plan.Sheet
		err = s.lawfulExporter(ctx, doc, f, origin).Write(w)
	}
	if err != nil {
		return TurnPreview{}, cmp.Or(ctx.Err(), err)
	}
	s.overruleOutdated(theirs)
	s.formsAreObjects = s.HasTextInForms(s.Lines)
	s.encloses = s.Pruner.IsOurDraft() && s.Pruner.Encloses
	return s.TurnPreview, nil
}

// lawfulExporter leaves out each change of theirs that no lawful file can show, since we have changed the table around it. That one goes out as rejected.
func (s *sending) lawfulExporter(ctx context.Context, doc writing.Document, f wordfile.File, origin *wordfile.Origin) *writing.Exporter {
	s.unlawful = nil
	e, all := writing.NewExporter(ctx, doc, f, origin, writing.Outgoing), doc.Suggestions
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
		s.overrule(writing.NameOf(change), writing.Quote(change, doc.Sheet), false)
	}
	return e
}
