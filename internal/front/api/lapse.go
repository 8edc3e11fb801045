package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/ops/dispatch"
)

// A caller's right is checked when the headers arrive, again after the body, and before every piece of the answer.
// The last is what keeps new text from someone who has been shut out: a node has a wall or a revocation before
// it has anything that was written after it (see package policy), so a check that follows the reading is never too old.
// A change also carries its caller, and is checked once more where it takes effect: in the replica, or in the list of walls.

// lapse says why the caller no longer has the right to the call, or returns nil.
func (c *call) lapse() error {
	if c.who.credential == nil || c.needs.open() {
		return nil
	}
	return cmp.Or(c.who.credential.Valid(), c.who.permit(c.needs, c.doc), c.who.permitMatter(c.matter))
}

func (c *call) lapsed() bool { return c.lapse() != nil }

// authorize checks the caller's right. For a change it wants a current list, since a change cannot be taken back.
func (s *server) authorize(c *call) error {
	if c.who.credential == nil || !c.changes || s.policy.Current() { // Ask this first: the list may arrive between the two questions.
		return c.lapse()
	}
	if err := c.lapse(); err != nil {
		return err
	}
	err := s.policy.AwaitCurrent(c.r.Context())
	return cmp.Or(c.lapse(), err)
}

// asAdmitted describes the caller to a replica, which refuses the change if less is left of the right than there is now.
func (c *call) asAdmitted() *access.Caller {
	by := access.CallerOf(c.who.credential)
	by.OnlySuggests = !c.needs.ChangesText && c.doc != "" && c.who.onlySuggests(c.doc)
	by.Administers = c.needs.Administers && c.who.isAdministrator()
	return by
}

// suggesting is the call's request, for a part of it that a suggester may make.
func (c *call) suggesting() *dispatch.Request {
	by := access.CallerIn(c.req.Context)
	if by == nil {
		return &c.req
	}
	suggester := *by
	suggester.OnlySuggests = true
	return c.req.Part(access.WithCaller(c.req.Context, &suggester))
}

// awaitCurrentPolicy is for what the list binds whether or not security is on.
func (s *server) awaitCurrentPolicy(c *call) error {
	if s.policy.Current() {
		return nil
	}
	return s.policy.AwaitCurrent(c.r.Context())
}

// lastWords is how long a client whose credential is revoked has to read its refusal.
const lastWords = time.Second

// endAtRevocation ends the call's context, and any write that it waits for, when its credential is revoked. Call stop before it returns.
func (c *call) endAtRevocation() (stop func()) {
	ctx, cancel := context.WithCancel(c.r.Context())
	c.r = c.r.WithContext(ctx)
	w, ended := c.w, make(chan struct{})
	forget := context.AfterFunc(c.who.credential.Life(), func() {
		setWriteDeadline(w, lastWords)
		cancel()
		close(ended)
	})
	return func() {
		if !forget() {
			<-ended // Nothing may touch a writer after its handler.
		}
		cancel()
	}
}

// guardedWriter is every handler's writer. It passes nothing on once the caller's right has lapsed.
type guardedWriter struct {
	http.ResponseWriter
	call *call
	// harmless says that what is written shows nothing, so that it needs no right.
	harmless bool
	begun    bool
	lapse    error
}

func (w *guardedWriter) admit() error {
	w.awaitRecord()
	if w.lapse == nil {
		w.begun = true
		w.call.stopwatch.stop(nil)
	}
	return w.lapse
}

// awaitRecord checks the caller's right, and saves the call's audit record if it has not been. A read that has no record is refused.
func (w *guardedWriter) awaitRecord() {
	if w.lapse == nil && !w.harmless {
		w.lapse = w.call.lapse()
	}
	if w.lapse != nil {
		return
	}
	if err := w.call.announceWithin(essentialWait); w.call.reads {
		w.lapse = err
	}
}

func (w *guardedWriter) WriteHeader(status int) {
	if w.admit() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *guardedWriter) Write(b []byte) (int, error) {
	if err := w.admit(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(b)
}

// FlushError is for http.ResponseController.
func (w *guardedWriter) FlushError() error {
	if err := w.admit(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// inOnePiece checks the caller's right once for several writes, of what has been read already, so that no lapse comes between them.
func (w *guardedWriter) inOnePiece(write func() error) error {
	if err := w.call.lapse(); err != nil {
		return err
	}
	w.harmless = true
	defer func() { w.harmless = false }()
	return write()
}

// Unwrap is for http.ResponseController.
func (w *guardedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// finish takes what the handler returned, and gives the error with which the call must be refused, if any.
func (w *guardedWriter) finish(err error) error {
	c := w.call
	if err == nil && c.r.Context().Err() != nil {
		_ = w.admit() // A handler may have stopped at a revocation without a word.
	}
	switch {
	case w.harmless && w.begun:
		return err // A watch may end anywhere, and its clients drop half an event.
	case w.lapse != nil && w.begun:
		panic(http.ErrAbortHandler) // No client must take it for a whole answer.
	case w.lapse != nil:
		for _, name := range []string{"Content-Disposition", "Content-Encoding", "Content-Length", "Transfer-Encoding"} {
			w.Header().Del(name)
		}
		if c.changes {
			return service.ErrLapsed
		}
		return w.lapse
	case err == nil || c.needs.shutsOut:
		return err
	default:
		return c.refusalFor(err)
	}
}

// refusalFor hides a handler's error from a caller whose right has lapsed, since it may quote the text.
func (c *call) refusalFor(err error) error {
	lapse := c.lapse()
	if lapse == nil || c.changes && answerFor(err).Status >= 500 {
		return err
	}
	return lapse
}
