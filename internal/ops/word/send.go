package word

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Sending asks for a turn, or for a look at what one would send.
type Sending struct {
	Terms
	As, Against string
	Version     string // the present one, if it is empty
	Force       bool   // sends even a version that is unsettled
}

// Sent answers a Sending.
type Sent struct {
	Version string
	IsNew   bool
}

// MarkFirst is for node.Repeatable.
func (s *Sent) MarkFirst(time.Time) bool {
	s.IsNew = true
	return true
}

func (o *Ops) sendHere(ctx context.Context, q Sending) (Sent, error) {
	wanted := step{ID: q.ID, Request: hashOf([]byte(docs.Digest(q.As, q.Against, q.Version))), Version: q.Version}
	turn, isNew, err := o.take(ctx, q.Terms, wanted, func(ctx context.Context, s *stepping) error {
		if !s.version.IsPlain() {
			read.RecordNewCitations(s.plan)
		}
		s.version.EmitAside(s.plan, &s.body)
		if q.Against == AgainstNone && s.earlier.origin() == "" {
			s.body.Pins = append(s.body.Pins, review.FrozenTextOf(s.Text, s.At).WithholdImported()...)
		}
		if q.Version != "" {
			a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, At: q.Version, Brief: true})
			if err != nil {
				return err
			}
			defer a.Reading.Text.Release()
			s.Reading, s.version = a.Reading, a.Reading.Open()
		}
		return o.writeTurn(ctx, q, s)
	})
	return Sent{turn.Version, isNew}, err
}

var (
	errNoAgainst = problem.New(problem.BadRequest, `no reply has come yet, so say what to track against: "import" if the imported file was theirs, or "none" for a first draft of our own`)
	errNoImport  = problem.New(problem.BadRequest, `this document did not come from a Word file, so there is no import to track against: give "none"`)
	errOurImport = problem.New(problem.BadRequest, `an earlier turn said that the imported file was ours, so its comments and changes stay behind: give "none". If it was theirs, import it again`)
	errNoName    = problem.New(problem.BadRequest, "give as: the name under which our changes are to be tracked, such as the firm's")
	errTheirName = problem.New(problem.BadRequest, "as is a name of the other side's, so our changes could not be told from theirs: choose another")
	errReplied   = problem.New(problem.Outdated, "a reply has come since that version, which would seem to reject all its changes: send the present version")
)

// writeTurn gives a step its terms and its file.
func (o *Ops) writeTurn(ctx context.Context, q Sending, s *stepping) error {
	lastTurn, _ := s.earlier.last(func(s step) bool { return !s.isReply() })
	lastReply, hasReply := s.earlier.last(step.isReply)
	s.As, s.Against, s.Mark = cmp.Or(q.As, lastTurn.As), q.Against, docx.Mark{Document: cmp.Or(lastTurn.Mark.Document, rand.Text()), Turn: rand.Text()}
	isAs := func(name string) bool { return docx.SameName(name, s.As) }
	_, isTheirs := s.earlier.last(func(earlier step) bool {
		return (earlier.isReply() || s.earlier.origin() == AgainstImport) && slices.ContainsFunc(earlier.Names, isAs)
	})
	switch {
	case hasReply:
		s.Against = againstReply
	case q.Against == "":
		return errNoAgainst
	case q.Against == AgainstImport && s.version.PackageBytes() == 0:
		return errNoImport
	case q.Against == AgainstImport && s.earlier.importIsOurs():
		return errOurImport
	}
	switch seen, _ := negotiationAt(s.Reading, s.At).last(step.isReply); {
	case s.As == "":
		return errNoName
	case isTheirs || isAs(docx.Counterparty):
		return errTheirName
	case seen.ID != lastReply.ID:
		return errReplied
	}

	turn := docx.Turn{As: s.As, UnixMS: s.UnixMS, Mark: s.Mark, ImportIsOurs: cmp.Or(s.earlier.origin(), q.Against) == AgainstNone}
	switch s.Against {
	case againstReply:
		turn.Theirs = beginReading(ctx, s.memory, func() ([]byte, error) { return o.readFile(ctx, q.Doc, lastReply.File) })
	case AgainstImport:
		file, err := docx.ImportedFile(s.version.Sheet())
		turn.Theirs = beginReading(ctx, s.memory, func() ([]byte, error) { return file, err })
	}
	var err error
	if !q.Force {
		err = o.unsettled(ctx, q.Terms, s.Reading, s.version)
	}
	out := boundedFile{room: s.memory.largest}
	if err == nil {
		s.preview, err = docx.Send(ctx, &out, documentOf(s.Reading, s.version), turn)
	}
	if err == nil && !q.Force {
		err = cmp.Or(enclosure(s.preview, s.Against), displacedChange(s.preview))
	}
	if err == nil && !q.Force {
		err = misreading(docx.CheckTurn(ctx, out.bytes, s.version.Sheet(), turn, s.preview, s.memory.reserve))
	}
	if s.file = out.bytes; turn.Theirs != nil {
		if theirs, _ := turn.Theirs(); theirs != nil && s.Against == AgainstImport {
			s.Names = theirs.Authors()
		}
	}
	if slices.ContainsFunc(s.Names, isAs) {
		return errTheirName
	}
	return err
}

// nextFileHere writes what a turn would send, and records nothing.
func (o *Ops) nextFileHere(ctx context.Context, q Sending) (file WordFile, err error) {
	writing, cancel := context.WithTimeout(ctx, wordWithin)
	defer cancel()
	file.Of, err = o.docs.WithReading(ctx, docs.Choice{Doc: q.Doc, At: q.Version, Fresh: q.Version == "", Checked: true, Caller: q.Caller}, func(_ context.Context, r *replica.Reading) error {
		s := stepping{step: step{UnixMS: o.node.StampMS()}, Reading: r, earlier: negotiationOf(r), version: r.Open(), memory: o.allowance(q.Caller)}
		defer s.memory.repay()
		err := o.writeTurn(writing, q, &s)
		lastReply, hasReply := s.earlier.last(step.isReply)
		file.Bytes, file.Preview = s.file, Preview{TurnPreview: s.preview, Caution: lastReply.caution()}
		if hasReply && err == nil {
			file.Preview.Agreement = agreementOf(s.preview, lastReply)
		}
		return err
	})
	return file, o.work.KeepPage(ctx, q.Caller, &file, err)
}
