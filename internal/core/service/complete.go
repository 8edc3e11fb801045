package service

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/job"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// A completion is the search for the pins that only an edit's base can tell: see structure.Complete.
type completion struct {
	begun bool
	long  bool       // it is made in a job, and its payer was charged beforehand
	ended bool       // that job has
	body  *text.Edit // with those pins, if there are any
}

// mostEffortOnTheLoop keeps one edit's completion from holding up other documents.
const mostEffortOnTheLoop = 5 * time.Millisecond

func (c completion) isUnderWay() bool { return c.long && !c.ended }

// complete works once for each call, which must have its key. If the edit is not ready, it must wait.
func (s *Service) complete(c *call, d *document.Document, edit *Edit, base mesh.Vector) (ready bool) {
	if c.completion.begun || len(edit.Patches) == 0 {
		return true
	}
	t, err := s.state.Docs.TextForBase(d, base)
	if t == nil {
		return err != nil // A decision does not wait for a text that cannot be loaded.
	}
	c.completion.begun = true
	if !t.MayHavePins(structure.Kinds) {
		return true
	}
	if effort := structure.EffortOf(structure.Live(t, base), edit.Patches); effort > mostEffortOnTheLoop {
		s.completeInJob(c, t.FreezeFor(base), edit, base, effort)
		return false
	}
	s.completeAtOnce(c, t, edit, base)
	s.packCompleted(c, edit, base)
	return !s.travelling(c)
}

// completeAtOnce charges the payer, though the edit may yet be refused.
func (s *Service) completeAtOnce(c *call, t *text.Doc, edit *Edit, base mesh.Vector) {
	_, cost := s.config.Resources.Measure(func() { c.completion.body = completed(structure.Live(t, base), edit, c.key) })
	s.config.Resources.Charge(edit.payer(), cost, s.now())
}

// completeInJob charges the expected effort first, so that one payer cannot start many.
func (s *Service) completeInJob(c *call, frozen *text.Frozen, edit *Edit, base mesh.Vector, effort time.Duration) {
	resources, key := s.config.Resources, c.key
	resources.Charge(edit.payer(), effort, s.now())
	c.completion.long = true
	s.config.Start(job.Compute, func() job.Result {
		defer frozen.Release()
		var body *text.Edit
		_, cost := resources.Measure(func() { body = completed(structure.At(frozen, base), edit, key) })
		return job.Result{Then: func() {
			resources.Charge(edit.payer(), cost-effort, s.now())
			c.completion.ended, c.completion.body = true, body
			s.packCompleted(c, edit, base)
			s.Wake()
		}}
	})
}

// completed returns nil if an edit needs no more pins.
func completed(base structure.Text, edit *Edit, key uint64) *text.Edit {
	body := edit.body()
	body.Key = key
	if !structure.Complete(base, body) {
		return nil
	}
	body.DropStrayPins(base.Len()) // A mistake about the structure must not cost the words.
	return body
}

// packCompleted packs an edit that is large with its new pins, though it may not have been without. Its key stays that of what the client sent.
func (s *Service) packCompleted(c *call, edit *Edit, base mesh.Vector) {
	if c.completion.body == nil || c.done {
		return
	}
	if c.size = document.SizeOf(c.completion.body); c.size.Bytes() >= s.config.PayloadBytes {
		whole := *edit
		whole.setBody(c.completion.body)
		s.pack(c, &whole, base)
	}
}
