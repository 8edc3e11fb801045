package reviews

import (
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Proposal is an edit that is recorded as a suggestion, and applied only by a decision.
type Proposal struct {
	Edit docs.Edit // with its Digest
	Mode review.Mode
	// Trimmed is set for a replace by quotation. The edit's one patch then gives the words to guard,
	// and these patches, whose offsets count from its start, change only those that differ.
	Trimmed []docs.Patch
	// Conflict is for the mode Settle. The edit then has one patch, which gives only the text.
	Conflict text.ConflictID
	// Parts is for an edit with structure, and takes the place of its patches. It is not passed between nodes: see ProposeHere.
	Parts func() ([]sheet.Part, error)
}

// State is what has become of a Proposal.
type State string

const (
	Applied  State = "applied"
	Pending  State = "pending"
	Outdated State = "outdated"
	Rejected State = "rejected"
)

// Proposed says that a suggestion is charged and on two sites' disks.
type Proposed struct {
	Ack     docs.Ack
	State   State
	Current *Wording // of one that is outdated, if its base is still usable
}

// MarkFirst is for node.Repeatable.
func (p *Proposed) MarkFirst(today time.Time) bool { return p.Ack.MarkFirst(today) }

// IsFirst is for node.Spoilable.
func (p *Proposed) IsFirst() bool { return p.Ack.IsFirst() }

// Wording is what now stands in the place of a suggestion's words.
type Wording struct {
	From int    `json:"from"`
	To   int    `json:"to"`
	Text string `json:"text" jsonschema:"cut to 65,536 characters"`
}

const (
	// A suggestion keeps the words that it guards, and the deciding site compares them on the node's loop.
	maxGuards       = 2000
	MaxGuardedBytes = 4 << 20
	maxWording      = 64 << 10

	// fewGuarded characters of old words are not worth counting, even in a batch.
	fewGuarded = 2000

	// mostPlannedAtOnce characters may be read for a plan without waiting among the large reads.
	mostPlannedAtOnce = 256 << 10

	// verdictWithin leaves time to answer before a node that passed the request on gives up.
	verdictWithin = 3 * time.Second
)

var (
	errHugeSuggestion = problem.New(problem.TooLarge, "a suggestion may have up to %d patches, and %d bytes of old and new words: split it", maxGuards, MaxGuardedBytes)
	errNoChange       = problem.New(problem.BadRequest, "this would change nothing, so there is nothing to suggest: read the structure again")
)

// Propose records a suggestion. Unless that is for a person, it also waits a while for the decision.
func (o *Ops) Propose(ctx context.Context, p Proposal) (Proposed, error) {
	if err := p.Edit.ResolveHold(); err != nil {
		return Proposed{}, err
	}
	proposed, twice, err := methodPropose.ByAnyWay(ctx, o.node, p.Edit.Doc, p)
	if twice {
		proposed.Ack, err = docs.OfSecondCopy(proposed.Ack, err)
	}
	return proposed, err
}

// ProposeHere is Propose at the node that hosts the document.
func (o *Ops) ProposeHere(ctx context.Context, p Proposal) (Proposed, error) {
	if p.Mode == review.Settle {
		return o.settleHere(ctx, p)
	}
	began, edit := o.node.Now(), p.Edit
	var span *review.Range // at the base
	toCheck := 0
	borrowed := o.work.Loan(text.LoginOf(edit.Author.Name))
	defer borrowed.Repay()
	ack, err := o.record(ctx, edit, func(view *replica.Reading, edit *docs.Edit) error {
		s, err := o.suggestionOf(p, view, &borrowed)
		if err != nil {
			return err
		}
		toCheck, err = o.foresee(ctx, s, view)
		span, edit.Pins = new(s.Span()), s.Pins()
		return err
	})
	if err != nil {
		return Proposed{}, err
	}

	result := Proposed{Ack: ack, State: Pending}
	if ack.Duplicate || p.Mode == review.Suggest {
		if err := o.recallState(ctx, edit, &result, began); err != nil {
			return Proposed{}, err
		}
	}
	if p.Mode != review.Suggest && result.State == Pending {
		if err := o.awaitDecision(ctx, edit, &result, began); err != nil {
			return Proposed{}, err
		}
	}
	if result.State == Applied {
		result.Ack.ToCheck = toCheck
	}
	if span != nil && (result.State == Outdated || result.State == Pending && p.Mode == review.Suggest) {
		o.compareWords(ctx, edit, *span, &result)
	} else if result.State == Pending && p.Mode == review.Suggest {
		return result, o.lookUpState(ctx, edit, &result)
	}
	return result, nil
}

// foresee plans a suggestion on its base. One that is to wait gets its Meanings. For a guarded edit, it says how many items that will put on the list To check,
// since the deciding site applies it to this very version, or not at all. Only one that deletes some of an object's or a range's words needs a plan for that.
func (o *Ops) foresee(ctx context.Context, s *review.Suggestion, view *replica.Reading) (listed int, err error) {
	v := view.Open()
	if v.IsPlain() || s.Mode == review.Suggest && v.IsOfFormat11() {
		return 0, nil
	}
	plan := func(base *sheet.Sheet) {
		if s.Mode == review.Suggest {
			s.Meanings = read.Meanings(s.Plan(base, 1), !s.HasStructure())
		} else if slices.ContainsFunc(s.Guards, func(g review.Guard) bool {
			return len(base.Objects(g.From, g.To))+len(vocab.Ranges(base, g.From, g.To)) > 0
		}) {
			listed = read.CountListed(s.Plan(base, 1))
		}
	}
	if !v.IsOfFormat11() && v.Sheet().Within(mostPlannedAtOnce, plan) {
		return listed, nil
	}
	err = o.work.WithStructure(ctx, heavy.SheetBytes(view, v), func() []memory.Piece {
		plan(v.Sheet())
		return nil
	})
	return listed, err
}

// record makes an edit with no patches, which build completes from the text at its base. The edit must have its Digest.
func (o *Ops) record(ctx context.Context, edit docs.Edit, build func(*replica.Reading, *docs.Edit) error) (docs.Ack, error) {
	if err := o.docs.Shed(&edit); err != nil {
		return docs.Ack{}, err
	}
	return o.docs.Write(ctx, edit, func(edit *docs.Edit) error {
		act, _ := review.ParseID(edit.ID)
		a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, At: edit.Base, ForEdit: true, Conflicts: act == review.AskedToSettle})
		if err != nil {
			return err
		}
		defer a.Reading.Text.Release()
		edit.Patches = nil
		return build(a.Reading, edit)
	})
}

func (o *Ops) suggestionOf(p Proposal, view *replica.Reading, borrowed *heavy.Loan) (s *review.Suggestion, err error) {
	edit := &p.Edit
	if err := o.openSuggestions.admit(edit, p.Mode, view.Text); err != nil {
		return nil, err
	}
	s = &review.Suggestion{ID: edit.ID, Author: edit.Author, UnixMS: o.node.StampMS(), Reason: edit.Reason, Mode: p.Mode, Base: view.At}
	if p.Parts != nil {
		s.Guards, err = p.guardParts(view, borrowed)
	} else {
		s.Guards, err = p.guardPatches(view, borrowed)
	}
	return s, err
}

func (p *Proposal) guardPatches(view *replica.Reading, borrowed *heavy.Loan) ([]review.Guard, error) {
	patches, deleted, inserted := p.Edit.Patches, 0, 0
	for _, patch := range patches {
		deleted += min(patch.Delete, MaxGuardedBytes+1)
		inserted += len(patch.Insert)
	}
	if last, length := patches[len(patches)-1], view.Text.Len(view.At); last.At+last.Delete > length {
		return nil, problem.New(problem.OutOfRange, "a patch reaches past the end of the base text, which has %d characters: count offsets in code points of that version", length)
	}
	if err := makeRoom(len(patches), deleted, inserted, view, borrowed); err != nil {
		return nil, err
	}
	guards := review.FrozenTextOf(view.Text, view.At).Guards(patches)
	if p.Trimmed != nil {
		start := guards[0].Patches[0].At // The guard may begin earlier, with the rest of a figure.
		guards[0].Patches = slices.Clone(p.Trimmed)
		for i := range p.Trimmed {
			guards[0].Patches[i].At += start
		}
	}
	return guards, nil
}

func (p *Proposal) guardParts(view *replica.Reading, borrowed *heavy.Loan) ([]review.Guard, error) {
	parts, err := p.Parts()
	if err == nil && len(parts) == 0 {
		err = errNoChange
	}
	if err != nil {
		return nil, err
	}
	guarded, added := 0, 0
	for _, part := range parts {
		guarded, added = guarded+part.To-part.From, added+len(part.Effect)
		for _, patch := range part.Patches {
			added += len(patch.Insert)
		}
	}
	if err := makeRoom(len(parts), guarded, added, view, borrowed); err != nil {
		return nil, err
	}
	return review.FrozenTextOf(view.Text, view.At).GuardsOf(parts), nil
}

// makeRoom is given the characters that a suggestion is to guard, and the bytes that it would add.
func makeRoom(guards, guarded, added int, view *replica.Reading, borrowed *heavy.Loan) error {
	if guards > maxGuards || guarded+added > MaxGuardedBytes {
		return errHugeSuggestion
	}
	if guarded > fewGuarded { // The request did not bring these words, so its body was not counted for them.
		return borrowed.CoverWords(heavy.TextBytes(view.Text, guarded))
	}
	return nil
}

// recallState is for what may be a retry, as it may even if this site has only now heard of it. Another may have given the verdict already.
// So only a site that has all that was acknowledged before the request began may say that there is none, or only that it is outdated.
func (o *Ops) recallState(ctx context.Context, edit docs.Edit, result *Proposed, began mesh.Instant) error {
	if result.Ack.Duplicate && o.awaitState(ctx, edit, result, 0) == nil && result.isFinal() {
		return nil
	}
	if _, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Staleness{Fresh: true, Since: began}); err != nil {
		return err
	}
	if err := o.awaitState(ctx, edit, result, 0); err != nil || !result.Ack.Duplicate || result.State != Pending {
		return err
	}
	return o.confirmPending(ctx, edit, result)
}

// confirmPending is for a retry that has no verdict. If an override may have given that up, only the text can say that there is none.
func (o *Ops) confirmPending(ctx context.Context, edit docs.Edit, result *Proposed) error {
	if givenUp, err := o.HasGivenUpIDs(ctx, edit.Doc, edit.ID); problem.Has(err, problem.NoSuchDocument) {
		return nil // It has been erased, but the suggestion was charged.
	} else if !givenUp {
		return err
	}
	var outdated bool
	isListed := func(t review.Text) bool {
		s := t.Find(edit.ID, review.Everywhere)
		outdated = s != nil && s.WasRuledOutdated()
		return s != nil
	}
	listedAt, err := o.lookFor(ctx, replica.Read{Doc: edit.Doc, After: result.Ack.Version}, errVerdictGivenUp, isListed)
	if outdated {
		result.note([]review.Act{review.Outdated}, listedAt)
	}
	if err != errVerdictGivenUp {
		return err
	}
	if err := o.awaitState(ctx, edit, result, 0); err != nil || result.State != Pending { // It may have been decided just now.
		return err
	}
	verdicts, version, err := o.recallVerdicts(ctx, edit.Author, replica.Verdict{Doc: edit.Doc, ID: edit.ID, Author: edit.Author, Digest: edit.Digest})
	if err == nil {
		result.note(verdicts, version)
	}
	return err
}

// awaitDecision is for a suggestion whose decision follows by itself. Its site may have taken a retry for a first attempt,
// so it leaves that undecided only if it has all that was acknowledged before the request began.
func (o *Ops) awaitDecision(ctx context.Context, edit docs.Edit, result *Proposed, began mesh.Instant) error {
	if err := o.awaitState(ctx, edit, result, verdictWithin-o.node.Now().Sub(began)); result.isFinal() {
		return nil
	} else if node.Left(err) {
		return err
	}
	if _, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Staleness{Fresh: true, Since: began}); err != nil {
		return err
	}
	_ = o.awaitState(ctx, edit, result, 0)
	return nil
}

// awaitState leaves the suggestion pending if no verdict can be had in time.
func (o *Ops) awaitState(ctx context.Context, edit docs.Edit, result *Proposed, wait time.Duration) error {
	verdicts, version, err := o.verdicts(ctx, replica.Verdict{
		Doc: edit.Doc, ID: edit.ID, Author: edit.Author, Digest: edit.Digest,
		Wait: wait, Awaited: []review.Act{review.Accepted, review.Outdated, review.Rejected},
	})
	if err == nil && len(verdicts) > 0 {
		result.note(verdicts, version)
	}
	return err
}

func (p *Proposed) isFinal() bool { return p.State == Applied || p.State == Rejected }

// note takes at least one verdict, and a version that has them.
func (p *Proposed) note(verdicts []review.Act, version string) {
	switch {
	case slices.Contains(verdicts, review.Accepted):
		p.State = Applied
	case slices.Contains(verdicts, review.Rejected): // It may follow Outdated.
		p.State = Rejected
	default:
		p.State = Outdated
	}
	p.Ack.Version = version
}

// verdicts says how a suggestion has been decided, once it has one of the awaited verdicts or the wait is over.
func (o *Ops) verdicts(ctx context.Context, question replica.Verdict) ([]review.Act, string, error) {
	question.Wait = max(question.Wait, 0)
	a, err := o.node.Ask(ctx, mesh.ShardOf(question.Doc), &question)
	return a.Verdicts, a.Version, err
}

// compareWords finds out whether a pending suggestion is outdated already, and gives an outdated one the present wording.
// The suggestion is safe whatever happens here, so a failure only leaves the result as it is.
func (o *Ops) compareWords(ctx context.Context, edit docs.Edit, atBase review.Range, result *Proposed) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, Since: edit.Base, After: result.Ack.Version, Brief: true, ForEdit: true})
	if err != nil {
		return
	}
	view := a.Reading
	defer view.Text.Release()
	from, to := view.Text.Follow(view.Since, view.At, atBase.From, atBase.To)
	if result.State == Pending {
		s := review.FrozenTextOf(view.Text, view.At).Find(edit.ID, review.Range{From: from, To: to})
		if s == nil || !s.Outdated {
			return
		}
	}
	base, now := sheet.At(view.Text, view.Since), sheet.At(view.Text, view.At)
	if view.Text.MayHaveValues() && clash.HasLeft(base, now, atBase.From) || holdsAnotherClause(base, now, atBase, review.Range{From: from, To: to}) {
		to = from
	}
	result.State, result.Ack.Version = Outdated, a.Version
	result.Current = &Wording{from, to, view.Text.Text(view.At, from, min(to, from+maxWording))}
}

// lookUpState finds out whether a pending suggestion is outdated, if its base no longer says where it is.
func (o *Ops) lookUpState(ctx context.Context, edit docs.Edit, result *Proposed) error {
	a, err := o.node.Ask(ctx, mesh.ShardOf(edit.Doc), &replica.Read{Doc: edit.Doc, After: result.Ack.Version, Brief: true})
	if problem.Has(err, problem.NoSuchDocument) { // It has been erased, but the suggestion was charged.
		return nil
	} else if err != nil {
		return err
	}
	view := a.Reading
	defer view.Text.Release()
	if s := review.FrozenTextOf(view.Text, view.At).Find(edit.ID, review.Everywhere); s != nil && s.Outdated {
		result.State, result.Ack.Version = Outdated, a.Version
	}
	return nil
}

func (p *Proposal) Pack(w *wire.Writer, origin time.Time) {
	p.Edit.Pack(w, origin)
	w.Byte(byte(p.Mode))
	w.Uint(uint64(p.Conflict))
	docs.WritePatches(w, p.Trimmed)
}

func (p *Proposal) Unpack(r *wire.Reader, origin time.Time) {
	p.Edit.Unpack(r, origin)
	p.Mode, p.Conflict = review.Mode(r.Byte()), text.ConflictID(r.Uint())
	if trimmed := docs.ReadPatches(r); len(trimmed) > 0 {
		p.Trimmed = trimmed
	}
}
