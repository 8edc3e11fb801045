package loop

import (
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/admission"
	"quillmesh.dev/quillmesh/internal/problem"
)

// admit reports whether a call may go to the loop at once. If not it is an edit, which has been or will be Refused, or else Admitted later.
func (h *Host) admit(c *call) bool {
	request := c.request
	if guarded, ok := request.(*replica.Guarded); ok {
		request = guarded.Request
	}
	edit, isEdit := request.(*replica.Edit)
	if !isEdit {
		return true
	}
	if why := h.Sheds(edit); why != nil {
		c.Refused(why)
		return false
	}
	c.host, c.ticket = h, ticketFor(edit)
	c.ticket.Holder = c
	return h.runner.gates.Enter(&c.ticket)
}

// Sheds returns the refusal of an edit that the loop is too busy for, if that is certain already. Ask before any costly work on it.
func (h *Host) Sheds(edit *replica.Edit) *problem.Error {
	if !h.runner.gates.Shedding() {
		return nil
	}
	ticket := ticketFor(edit)
	return h.runner.gates.Sheds(&ticket)
}

func ticketFor(edit *replica.Edit) admission.Ticket {
	writer := admission.Writer{Author: edit.Author.Name, Name: document.WriterOf(edit.ID), Agent: edit.Author.Agent, Connection: edit.Connection}
	ticket := admission.Ticket{Doc: edit.Doc, Writer: writer}
	for _, p := range edit.Patches {
		ticket.Bytes += len(p.Insert)
	}
	return ticket
}

func (c *call) Admitted() bool {
	taken := c.host.putCalls(c)
	if !taken {
		c.Refused(ErrGone)
	}
	return taken
}

func (c *call) Refused(why *problem.Error) {
	c.answer.Err = why
	c.finish()
}

// Gone makes it a service.Caller.
func (c *call) Gone() bool { return c.gone.Load() }

// reportWaits tells the gates how long a step's work had waited.
func (o *owner) reportWaits(ready *replica.Ready) {
	gates, wait := o.host.runner.gates, ready.ApplyWait
	if !o.fedSince.IsZero() {
		wait += time.Since(o.fedSince)
	}
	gates.LoopWaited(wait, ready.Applied)
	for _, w := range ready.MergeWaits {
		gates.DocumentWaited(w.Doc, w.Wait, w.Edits)
	}
}
