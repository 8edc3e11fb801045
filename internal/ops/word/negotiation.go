package word

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A step is a turn or a reply. It is a register of its document, written once, by the edit that makes all else that it changes.
// Its fields are part of the stored format.
type step struct {
	ID, By  string
	UnixMS  int64
	Request string   // a hash, which tells a retry from another request
	File    string   // see keepFile
	Names   []string // theirs, in a reply or in the imported file

	// For a turn:
	Version, As, Against string
	Mark                 docx.Mark `json:",omitzero"`

	// For a reply:
	Turn         string
	Counts       docx.ReplyCounts `json:",omitzero"`
	IsUnmarked   bool             `json:",omitzero"`
	HasUntracked bool             `json:",omitzero"`
	HasNotices   bool             `json:",omitzero"`
	IsOurFile    bool             `json:",omitzero"` // a turn gave the very same
}

func (s step) isReply() bool { return s.Turn != "" }

const stepPrefix = "negotiation:" // and its number

// What a turn may be tracked against.
const (
	AgainstImport = "import"
	AgainstNone   = "none"
	againstReply  = "reply"
)

// A negotiation is a document's steps, in order.
type negotiation []step

// negotiationOf is that of the newest version, whichever was read.
func negotiationOf(r *replica.Reading) negotiation { return negotiationAt(r, r.Text.Version()) }

func negotiationAt(r *replica.Reading, at mesh.Vector) (n negotiation) {
	for _, encoded := range sheet.At(r.Text, at).Values(stepPrefix) {
		n = append(n, step{})
		_ = json.Unmarshal([]byte(encoded), &n[len(n)-1]) // Only take writes it.
	}
	return n
}

func (n negotiation) find(id string, isReply bool) (_ step, found bool) {
	return n.last(func(s step) bool { return s.ID == id && s.isReply() == isReply })
}

func (n negotiation) last(fits func(step) bool) (_ step, found bool) {
	for _, s := range slices.Backward(n) {
		if fits(s) {
			return s, true
		}
	}
	return step{}, false
}

func (n negotiation) turn(id string) (step, error) {
	turn, found := n.find(id, false)
	if !found {
		return step{}, problem.New(problem.NotFound, "this document has no such turn: list its turns")
	}
	return turn, nil
}

// origin is what the turn that was first answered was tracked against. That settles whose the imported file was.
func (n negotiation) origin() string {
	if i := slices.IndexFunc(n, step.isReply); i >= 0 {
		turn, _ := n.find(n[i].Turn, false)
		return turn.Against
	}
	return ""
}

// importIsOurs goes by the last turn until a reply has settled it.
func (n negotiation) importIsOurs() bool {
	return len(n) > 0 && cmp.Or(n.origin(), n[len(n)-1].Against) == AgainstNone
}

func (n negotiation) ourNames() (names []string) {
	for _, s := range n {
		if !s.isReply() && !slices.Contains(names, s.As) {
			names = append(names, s.As)
		}
	}
	return names
}

func hashOf(content []byte) string {
	sum := sha256.Sum256(content)
	return hex.EncodeToString(sum[:16])
}

// Terms are what every request for a step has.
type Terms struct {
	Doc, ID string
	Author  docs.Author
	Caller  string
}

// A stepping is the work of one attempt at a step.
type stepping struct {
	step
	*replica.Reading
	earlier negotiation
	version *stored.Version
	plan    *sheet.Plan
	body    text.Edit
	memory  *allowance
	file    []byte
	preview docx.TurnPreview
}

const (
	// stepWithin bounds work that goes on when its request has been answered with 503. The retry then finds it done.
	stepWithin = 30 * time.Second
	mostSteps  = 2000
	mostNames  = 200
)

var errStepReused = problem.New(problem.IDReused, "this ID was used for a different request: retry with exactly the same request, or use a new ID")

// take records a step, unless it has been. The copies of a request that reach one node share the work.
func (o *Ops) take(ctx context.Context, t Terms, wanted step, work func(context.Context, *stepping) error) (_ step, isNew bool, _ error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepWithin)
	defer cancel()
	taken, err, _ := o.stepping.Do(fmt.Sprint(t.Doc, wanted), func() (any, error) {
		for {
			taken, made, err := o.attempt(ctx, t, wanted, work)
			if isNew = made; err == errStepReused || !problem.Has(err, problem.IDReused) { // Otherwise another step has had its number.
				return taken, err
			}
		}
	})
	return taken.(step), isNew, err
}

// attempt works on a text with every acknowledged edit. Its own edit is named after the step's number, so it is applied only if no step has come between.
func (o *Ops) attempt(ctx context.Context, t Terms, wanted step, work func(context.Context, *stepping) error) (_ step, isNew bool, _ error) {
	s := stepping{step: wanted, memory: o.allowance(t.Caller)}
	defer s.memory.repay()
	edit := docs.Edit{Doc: t.Doc, Author: t.Author, Digest: rand.Text()} // No two attempts make the same body.
	base, err := o.docs.WithReading(ctx, docs.Choice{Doc: t.Doc, Fresh: true, Checked: true, Caller: t.Caller}, func(_ context.Context, r *replica.Reading) error {
		s.Reading, s.earlier, s.version = r, negotiationOf(r), r.Open()
		if recorded, found := s.earlier.find(wanted.ID, wanted.isReply()); found {
			s.step = recorded
			return nil
		} else if err := review.CheckNewID(wanted.ID); err != nil {
			return err
		} else if len(s.earlier) >= mostSteps {
			return problem.New(problem.TooLarge, "a document may have %d turns and replies: export it, and go on in a new one", mostSteps)
		}
		edit.ID = review.StepPrefix + strconv.Itoa(len(s.earlier)+1)
		s.By, s.UnixMS = t.Author.Name, o.node.StampMS()
		if err := s.memory.reserve(exportBytes(r, s.version)); err != nil {
			return err
		}
		s.plan = s.version.Plan(edit.ID, r.KeyOf((*replica.Edit)(&edit)))
		return work(ctx, &s)
	})
	if s.plan == nil && err == nil && s.Request != wanted.Request {
		err = errStepReused
	}
	if s.plan == nil || err != nil {
		return s.step, false, err
	}
	if s.File, err = o.keepFile(ctx, t.Doc, s.file); err != nil {
		return step{}, false, err
	}
	if !s.isReply() {
		s.Version = cmp.Or(s.Version, base.Version)
	}
	s.Names = s.Names[:min(len(s.Names), mostNames)]
	encoded, _ := json.Marshal(s.step) // Our own plain type.
	record := sheet.NewPlan(sheet.Empty(), "", 0)
	record.SetValue(fmt.Sprintf("%s%06d", stepPrefix, len(s.earlier)+1), string(encoded))
	s.body.Values = cmp.Or(s.body.Values, &text.Values{Strength: text.Editing})
	s.body.Values.Writes = append(s.body.Values.Writes, record.Emit(text.Editing).Values.Writes...)
	edit.Base = base.Version
	edit.SetPlanned(&s.body)
	_, err = o.docs.EditHere(ctx, edit)
	return s.step, true, err
}

// documentOf is a version with all its review.
func documentOf(r *replica.Reading, v *stored.Version) docx.Document {
	reviewed := review.FrozenTextOf(r.Text, r.At)
	doc := docx.Document{Sheet: v.Sheet(), Suggestions: reviewed.Suggestions(review.Whole(), ""), Comments: reviewed.Comments(review.Whole())}
	review.FrozenTextOf(r.Text, r.Text.Version()).MarkWithdrawn(doc.Comments)
	return doc
}

// Turns lists a document's.
type Turns struct {
	Of           docs.Text `json:"-"`
	List         []Turn
	NeedsAgainst bool
	IsImported   bool
}

func (t *Turns) Arrived(time.Time) { t.Of.Staleness = time.Since(t.Of.AsOf) }

func (t *Turns) Pack(w *wire.Writer, origin time.Time) {
	t.Of.Pack(w, origin)
	node.WriteJSON(w, t)
}

func (t *Turns) Unpack(r *wire.Reader, origin time.Time) {
	t.Of.Unpack(r, origin)
	node.ReadJSON(r, t)
}

// Turn says that a version went to the other side.
type Turn struct {
	ID      string      `json:"id"`
	Version string      `json:"version"`
	Time    time.Time   `json:"time"`
	By      string      `json:"by"`
	As      string      `json:"as"`
	Against string      `json:"against" jsonschema:"import, none, or reply once one has come"`
	Replies []TurnReply `json:"replies"`
}

// TurnReply says that a file came back.
type TurnReply struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	By   string    `json:"by"`
	docx.ReplyCounts
	Caution // only of the last, which is their wording
}

func (o *Ops) turnsHere(ctx context.Context, q docs.Choice) (turns Turns, err error) {
	turns.Of, err = o.docs.WithReading(ctx, q, func(_ context.Context, r *replica.Reading) error {
		n, index := negotiationAt(r, r.At), map[string]int{}
		turns.NeedsAgainst, turns.IsImported = n.origin() == "", r.Open().PackageBytes() > 0
		last, _ := n.last(step.isReply)
		for _, s := range n {
			if when := time.UnixMilli(s.UnixMS).UTC(); s.isReply() {
				turn := &turns.List[index[s.Turn]]
				turn.Replies = append(turn.Replies, TurnReply{ID: s.ID, Time: when, By: s.By, ReplyCounts: s.Counts})
				if s.ID == last.ID {
					turn.Replies[len(turn.Replies)-1].Caution = s.caution()
				}
			} else {
				index[s.ID], turns.List = len(turns.List), append(turns.List, Turn{s.ID, s.Version, when, s.By, s.As, s.Against, nil})
			}
		}
		return nil
	})
	return turns, err
}
