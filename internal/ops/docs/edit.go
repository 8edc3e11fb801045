package docs

import (
	"context"
	"crypto/sha256"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/node/rpc"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Edit is a client's request to change a document. The caller has checked its form:
// the document's name, the ID, valid UTF-8, and patches that are sorted and do not overlap.
type Edit struct {
	Doc          string
	ID           string
	Base         string // the version that the patches' offsets refer to
	Tokens       int64
	Hold         string // the reservation that this edit settles, if any
	Author       Author
	Reason       string
	Patches      []Patch // kept by the node: the caller must not reuse them
	Pins         []text.Pin
	Unpins       []text.Unpin
	Settles      *text.Settlement
	Proposal     *text.Proposal
	Retypes      bool
	Values       *text.Values
	Before       string
	IsPlanned    bool         // see service.Edit
	IsComparison bool         // likewise
	TakesBack    string       // likewise, and is not passed between nodes
	Mentions     []string     // likewise
	Digest       string       // of a suggestion or a comment: see service.Edit
	Names        []string     // is not passed between nodes
	Absent       mesh.SiteSet // see service.Edit. It is not passed either.
	Closes       string       // likewise
	Connection   uint32       // likewise
}

// Ack says that an edit is charged and on two sites' disks.
type Ack struct {
	Version   string
	Tokens    int64
	Day       time.Time // start of the pool day charged; zero if a duplicate's is not known
	Duplicate bool
	Uncounted bool // a duplicate whose charge is no longer known
	Overlap   bool // it conflicts with an edit that this site had applied
	ToCheck   int  // what it added to that list
}

// MarkFirst is for node.Repeatable.
func (a *Ack) MarkFirst(today time.Time) bool {
	a.Duplicate = false
	if a.Day.IsZero() {
		a.Day = today
	}
	return !a.Uncounted
}

// IsFirst is for node.Spoilable.
func (a *Ack) IsFirst() bool { return !a.Duplicate }

// Created answers Create.
type Created struct {
	Version string
	New     bool
}

// MarkFirst is for node.Repeatable.
func (c *Created) MarkFirst(time.Time) bool {
	c.New = true
	return true
}

// Create makes an empty document, unless it exists. It counts against the context's owner.
func (o *Ops) Create(ctx context.Context, doc string) (Created, error) {
	return methodCreate.On(ctx, o.node, doc, replica.Create{Doc: doc, By: memory.Owner(ctx)})
}

func (o *Ops) createHere(ctx context.Context, create replica.Create) (Created, error) {
	a, err := o.node.AskToChange(ctx, create.Doc, &create)
	return Created{a.Version, !a.Duplicate}, err
}

// Edit returns once the edit is charged, applied and on two sites' disks.
// A client that hangs up does not cut that short, which spares every edit a channel.
func (o *Ops) Edit(ctx context.Context, edit Edit) (ack Ack, err error) {
	if err := edit.ResolveHold(); err != nil {
		return Ack{}, err
	}
	ack, twice, err := methodEdit.ByAnyWay(context.WithoutCancel(ctx), o.node, edit.Doc, edit)
	if twice {
		return OfSecondCopy(ack, err)
	}
	return ack, err
}

// ResolveHold turns the handle of the edit's reservation into the key by which the pool knows it.
func (e *Edit) ResolveHold() (err error) {
	if e.Hold != "" {
		e.Hold, err = tokens.HoldKey(e.Doc, e.Hold, text.LoginOf(e.Author.Name))
	}
	return err
}

func (o *Ops) EditHere(ctx context.Context, edit Edit) (Ack, error) {
	ctx, cancel := onlyDeadline(ctx)
	defer cancel()
	a, err := o.node.AskToChange(ctx, edit.Doc, (*replica.Edit)(&edit))
	if o.mayBeRetry(&edit, err) {
		return o.seekInHistory(ctx, edit, err)
	}
	return o.ackOf(&a), err
}

func (o *Ops) expectLarge(_ context.Context, doc string) error {
	o.node.ExpectLarge(mesh.ShardOf(doc))
	return nil
}

// Shed refuses an edit at once if this node hosts its document, and is too busy for it.
func (o *Ops) Shed(edit *Edit) error {
	h, err := o.node.Host(mesh.ShardOf(edit.Doc))
	if err != nil {
		return nil
	}
	if why := h.Sheds((*replica.Edit)(edit)); why != nil {
		return why
	}
	return nil
}

// mayBeRetry reports whether the history may show that an edit which was refused is the retry of one that is applied.
func (o *Ops) mayBeRetry(edit *Edit, refusal error) bool {
	return refusal == service.ErrIDsGivenUp || o.mayBeRenamed(edit, refusal)
}

func (o *Ops) seekInHistory(ctx context.Context, edit Edit, refusal error) (Ack, error) {
	if refusal == service.ErrIDsGivenUp {
		return o.recallEdit(ctx, edit)
	}
	return o.retryUnderFormerName(ctx, edit, refusal)
}

// onlyDeadline outlasts a client that hangs up, but not its deadline: the request may have waited for something else first.
func onlyDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if ctx.Done() == nil {
		return ctx, func() {}
	}
	if due, ok := ctx.Deadline(); ok {
		return context.WithDeadline(context.WithoutCancel(ctx), due)
	}
	return context.WithoutCancel(ctx), func() {}
}

func (o *Ops) ackOf(a *loop.Answer) Ack {
	ack := Ack{Version: a.Version, Tokens: a.Tokens, Duplicate: a.Duplicate, Uncounted: a.Uncounted, Overlap: a.Overlap, ToCheck: a.ToCheck}
	if a.DayKnown {
		ack.Day = a.Day.Start(o.node.Period())
	} else if !a.Duplicate { // An edit that costs nothing belongs to the day that is open, whatever this clock says.
		ack.Day = o.node.Today().Start(o.node.Period())
	}
	return ack
}

func (e *Edit) Pack(w *wire.Writer, _ time.Time) {
	for _, s := range [...]string{e.Doc, e.ID, e.Base, e.Hold, e.Reason, e.Digest} {
		w.Text(s)
	}
	w.Int(e.Tokens)
	WriteAuthor(w, e.Author)
	w.Bool(e.IsPlanned)
	w.Bool(e.IsComparison)
	body := text.Edit{Patches: e.Patches, Pins: e.Pins, Unpins: e.Unpins, Settles: e.Settles, Values: e.Values, Before: e.Before, Retypes: e.Retypes}
	w.Bool(document.HasPins(&body))
	document.WriteBody(w, &body)
}

func (e *Edit) Unpack(r *wire.Reader, _ time.Time) {
	*e = Edit{Doc: r.Text(), ID: r.Text(), Base: r.Text(), Hold: r.Text(), Reason: r.Text(), Digest: r.Text(), Tokens: r.Int(), Author: ReadAuthor(r), IsPlanned: r.Bool(), IsComparison: r.Bool()}
	var body text.Edit
	document.ReadBody(r, &body, r.Bool())
	e.setBody(&body)
}

// SetPlanned gives an edit a body that states its whole result.
func (e *Edit) SetPlanned(body *text.Edit) {
	e.setBody(body)
	e.IsPlanned = true
}

func (e *Edit) setBody(body *text.Edit) {
	e.Patches, e.Pins, e.Unpins, e.Settles, e.Values, e.Before = body.Patches, body.Pins, body.Unpins, body.Settles, body.Values, body.Before
	e.Retypes = body.Retypes
}

func WritePatches(w *wire.Writer, patches []Patch) {
	w.Count(len(patches))
	for _, p := range patches {
		w.Count(p.At)
		w.Count(p.Delete)
		w.Text(p.Insert)
	}
}

func ReadPatches(r *wire.Reader) []Patch {
	patches := make([]Patch, r.Count())
	for i := range patches {
		patches[i] = Patch{At: ReadOffset(r), Delete: ReadOffset(r), Insert: r.Text()}
	}
	return patches
}

func (a *Ack) Pack(w *wire.Writer, _ time.Time) {
	w.Text(a.Version)
	w.Int(a.Tokens)
	w.Bool(a.Duplicate)
	w.Bool(a.Uncounted)
	w.Bool(a.Overlap)
	w.Count(a.ToCheck)
	if w.Bool(!a.Day.IsZero()); !a.Day.IsZero() {
		w.Int(a.Day.UnixNano())
	}
}

func (a *Ack) Unpack(r *wire.Reader, _ time.Time) {
	*a = Ack{Version: r.Text(), Tokens: r.Int(), Duplicate: r.Bool(), Uncounted: r.Bool(), Overlap: r.Bool(), ToCheck: ReadOffset(r)}
	if r.Bool() {
		a.Day = time.Unix(0, r.Int()).UTC()
	}
}

func WriteAuthor(w *wire.Writer, a Author) {
	w.Text(a.Name)
	w.Bool(a.Agent)
}

func ReadAuthor(r *wire.Reader) Author { return Author{Name: r.Text(), Agent: r.Bool()} }
func ReadOffset(r *wire.Reader) int    { return int(r.Below(1 << 63)) }

// OfSecondCopy is what may be said of an edit that this node sent twice. A refusal would not bind the first copy,
// and a duplicate may be of that copy alone; so the client is told that the outcome is unknown, and sends it again.
func OfSecondCopy(ack Ack, err error) (Ack, error) {
	if err != nil || ack.Duplicate {
		return Ack{}, rpc.ErrUnreachable
	}
	return ack, nil
}

// Digest hashes the parts of a request, for an Edit.
func Digest(parts ...any) string {
	var w wire.Writer
	node.WriteJSON(&w, parts)
	sum := sha256.Sum256(w)
	return string(sum[:])
}
