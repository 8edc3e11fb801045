package word

import (
	"cmp"
	"context"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
)

// Receiving asks for the other side's file to be recorded as a reply to a turn.
type Receiving struct {
	Terms
	Turn      string
	File      []byte
	Force     bool // takes even a file that does not seem to be a reply
	Replace   bool // takes even one that seems to be old, or that lacks changes which came since its turn
	MarkNames bool // as for docx.Import
}

// Received answers a Receiving.
type Received struct {
	docx.ReplyCounts
	Caution
	Agreement
	IsNew bool
}

// MarkFirst is for node.Repeatable.
func (r *Received) MarkFirst(time.Time) bool {
	r.IsNew = true
	return true
}

func (o *Ops) receiveHere(ctx context.Context, q Receiving) (Received, error) {
	wanted := step{ID: q.ID, Turn: q.Turn, Request: hashOf([]byte(q.Turn + hashOf(q.File)))}
	reply, isNew, err := o.take(ctx, q.Terms, wanted, func(ctx context.Context, s *stepping) error {
		turn, err := s.earlier.turn(q.Turn)
		if err != nil {
			return err
		}
		last, _ := s.earlier.last(step.isReply)
		isRepeat := last.Request == wanted.Request
		_, s.IsOurFile = s.earlier.turnWithFile(hashOf(q.File))
		if isRepeat && !q.Replace {
			s.file, s.IsUnmarked, s.HasUntracked, s.HasNotices = q.File, last.IsUnmarked, last.caution().Unmarked, last.HasNotices
			s.version.EmitAside(s.plan, &s.body)
			return nil
		}
		sent := beginReading(ctx, s.memory, func() ([]byte, error) { return o.readFile(ctx, q.Doc, turn.File) })
		defer sent()
		returned := beginReading(ctx, s.memory, func() ([]byte, error) { return q.File, nil })
		defer returned()
		reply := docx.Reply{
			UnixMS: s.UnixMS, Step: len(s.earlier) + 1, OurNames: s.earlier.ourNames(), MarkNames: q.MarkNames,
			ImportIsOurs: cmp.Or(s.earlier.origin(), turn.Against) == AgainstNone, Mark: turn.Mark, SentMS: turn.UnixMS,
		}
		for i, earlier := range s.earlier {
			if earlier.Turn == q.Turn && earlier.IsUnmarked {
				reply.Unmarked = append(reply.Unmarked, i+1)
			}
		}
		doc := documentOf(s.Reading, s.version)
		doc.ImportIsOurs = reply.ImportIsOurs
		if reply.TurnStep = s.earlier.numberOf(q.Turn); last.Turn == q.Turn && !isRepeat {
			reply.Previous = func() (*docx.Reading, error) {
				return beginReading(ctx, s.memory, func() ([]byte, error) { return o.readFile(ctx, q.Doc, last.File) })()
			}
		}
		reply.Files = func() (*docx.Reading, *docx.Reading, error) {
			theirs, err := returned()
			ours, failure := sent()
			if err = cmp.Or(err, failure); err == nil && !q.Force {
				if err = docx.CheckAnswers(theirs, ours, turn.Mark, doc); err == nil && !isRepeat {
					err = s.checkNotOurs(ctx, q, theirs, doc)
				}
			}
			return ours, theirs, err
		}
		received, err := docx.Receive(ctx, doc, review.FrozenTextOf(s.Text, s.At), s.plan, reply)
		if err == nil && !q.Replace {
			err = s.earlier.checkReplaces(wanted, received.Unanswered)
		}
		s.file, s.Counts, s.Names, s.body.Pins, s.body.Unpins = q.File, received.ReplyCounts, received.Names, received.Pins, received.Unpins
		s.IsUnmarked, s.HasUntracked, s.HasNotices = received.IsUnmarked, received.HasUntracked, received.HasNotices
		s.version.EmitAside(s.plan, &s.body)
		return err
	})
	if err != nil {
		return Received{}, err
	}
	return Received{reply.Counts, reply.caution(), o.agreementAfter(ctx, q.Terms, isNew && reply.Counts.Suggestions > 0), isNew}, nil
}

// A recognition asks which turn a file answers, given its marks.
type recognition struct {
	Doc   string
	Marks []docx.Mark
	File  string // its hash
}

// Recognised has no turn if that cannot be told.
type Recognised struct {
	Turn string `json:"turn,omitzero" jsonschema:"absent if it cannot be told"`
	How  string `json:"how" jsonschema:"mark if the file says so itself, only if there is no other turn, or else unknown"`
	Ours bool   `json:"ours,omitzero" jsonschema:"it is the very file that a turn gave, so ask a person whether they really sent it back"`
}

// recognise reads the marks here, and sends only those on.
func (o *Ops) recognise(ctx context.Context, q Receiving) (Recognised, error) {
	freeSlot, err := o.work.TakeSlot(ctx, q.Caller)
	defer freeSlot()
	if err != nil {
		return Recognised{}, err
	}
	memory := o.allowance(q.Caller)
	defer memory.repay()
	marks, err := docx.MarksOf(ctx, q.File, memory.reserve)
	if err != nil {
		return Recognised{}, err
	}
	return methodRecognise.On(ctx, o.node, q.Doc, recognition{q.Doc, marks, hashOf(q.File)})
}

func (o *Ops) recogniseHere(ctx context.Context, q recognition) (Recognised, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, Fresh: true, Brief: true})
	if err != nil {
		return Recognised{}, node.InTime(err)
	}
	defer a.Reading.Text.Release()
	turns := slices.DeleteFunc(negotiationOf(a.Reading), step.isReply)
	if turn, isOurs := turns.turnWithFile(q.File); isOurs {
		return Recognised{turn.ID, "mark", true}, nil
	} else if turn, isMarked := turns.last(func(s step) bool { return slices.Contains(q.Marks, s.Mark) }); isMarked {
		return Recognised{Turn: turn.ID, How: "mark"}, nil
	} else if len(turns) == 1 {
		return Recognised{Turn: turns[0].ID, How: "only"}, nil
	}
	return Recognised{How: "unknown"}, nil
}
