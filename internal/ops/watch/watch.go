package watch

import (
	"cmp"
	"context"
	"errors"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Watcher is one client's place in a document's feed.
type Watcher interface {
	Next(ctx context.Context) ([]feed.Chunk, error)
	WriteBy(feed.DirectWriter)
	Close()
}

// RangeWatch asks to follow a range of a document as the text moves.
type RangeWatch = feed.RangeWatch

// Query asks to follow a document from a version, or from a reset if Since is empty; or else to follow a Range.
type Query struct {
	Doc, Since string
	Range      *RangeWatch
}

// Watch begins to follow a document. The caller must Close the watcher.
func (o *Ops) Watch(ctx context.Context, q Query) (Watcher, error) {
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	w, err := o.join(ctx, q)
	if err != nil {
		return nil, node.InTime(err)
	}
	return w, nil
}

// join asks for the newest version first, so that a request that must fail does so before it costs a feed.
func (o *Ops) join(ctx context.Context, q Query) (*feed.Watcher, error) {
	if q.Range != nil {
		if _, err := methodNewest.Versioned().Read(ctx, o.node, q.Doc, newest{q.Doc, q.Range.At}); err != nil {
			return nil, err
		}
		return o.feeds.WatchRange(ctx, q.Doc, *q.Range)
	}
	if q.Since != "" && o.node.IsPassedOn(ctx, q.Doc) {
		return o.feeds.Watch(ctx, q.Doc, q.Since) // It resumes after a failure, and the feed asks another site the same question.
	}
	if _, err := methodNewest.Versioned().Read(ctx, o.node, q.Doc, newest{q.Doc, q.Since}); unusable(err) {
		q.Since = ""
	} else if err != nil {
		return nil, err
	}
	return o.feeds.Watch(ctx, q.Doc, q.Since)
}

// unusable reports whether a watcher must start over, because its version is too old or was given up.
func unusable(err error) bool {
	p, ok := errors.AsType[*problem.Error](err)
	return ok && p.Code == problem.VersionTooOld
}

// source feeds a document from its replica if that is here and ready, and else from the feed beside one that is.
type source struct {
	node *node.Runtime
	doc  string

	asking       *asking
	subscription *loop.Subscription
	at           feed.Position // where the subscription was last read
	asOf         time.Time     // of that
	spare        []feed.Edit
	lastTaken    int // bytes of events
	beatAt       time.Time
	beat         *time.Timer // goes off then
}

func (s *source) Pull(ctx context.Context, from feed.Position) (feed.Update, error) {
	if s.drawsFrom(from) {
		return s.draw(ctx)
	}
	if s.asking == nil || s.asking.from != from {
		s.Close()
		s.asking = s.ask(ctx, from)
	}
	select {
	case <-s.asking.answered:
	case <-ctx.Done():
		return feed.Update{}, ctx.Err()
	}
	a := s.asking
	s.asking = nil
	if a.cancel(); a.subscription != nil {
		s.subscription, s.at, s.asOf, s.beat = a.subscription, a.update.Head, a.update.AsOf, time.NewTimer(feed.BeatEvery)
		s.setBeat()
	}
	return feed.Update(a.update), a.err
}

// asking is a pull that is under way. It outlasts the feed's beat, since an answer that was thrown away would have to cross the line again,
// and one that takes longer than a beat would never arrive.
type asking struct {
	from     feed.Position
	cancel   context.CancelFunc
	answered chan struct{} // closed once the rest is set

	update       update
	subscription *loop.Subscription // if the replica here has answered
	err          error
}

func (s *source) ask(ctx context.Context, from feed.Position) *asking {
	a := &asking{from: from, answered: make(chan struct{})}
	ctx, a.cancel = context.WithTimeout(context.WithoutCancel(ctx), node.ReadWithin)
	subscribe := func(ctx context.Context, p pull) (update, error) {
		h, err := s.node.Host(mesh.ShardOf(p.Doc))
		if err != nil {
			return update{}, err
		}
		var start loop.Drawn
		if a.subscription, start, err = h.Subscribe(ctx, p.Doc); err != nil {
			return update{}, err
		}
		return update{Gap: start.Head != p.From, Head: start.Head, AsOf: s.node.TimeOf(start.FreshAt), Beat: true}, nil
	}
	go func() {
		defer close(a.answered)
		defer problem.Survive(&a.err)
		a.update, a.err = methodPull.HereBy(subscribe).Read(ctx, s.node, s.doc, pull{s.doc, from})
	}()
	return a
}

func (a *asking) abandon() {
	a.cancel()
	if <-a.answered; a.subscription != nil {
		a.subscription.Close()
	}
}

// drawsFrom reports whether the subscription leads on from a position, and is the way to go on.
func (s *source) drawsFrom(from feed.Position) bool {
	return s.subscription != nil && s.at == from && !s.node.IsBypassed(mesh.ShardOf(s.doc))
}

var _ feed.PromptSource = (*source)(nil)

// longestTaken is the most that is encoded while other feeds wait.
const longestTaken = 8 << 10

func (s *source) Notify(news func()) bool {
	if s.subscription == nil || news != nil && (!s.node.Busy() || s.lastTaken > longestTaken) {
		return false
	}
	s.subscription.Notify(news)
	return true
}

func (s *source) Take(from feed.Position) (feed.Update, bool) {
	if !s.node.Busy() || !s.drawsFrom(from) || s.subscription.Gathered() > longestTaken {
		return feed.Update{}, false
	}
	return s.take()
}

func (s *source) take() (u feed.Update, ok bool) {
	drawn, ok := s.subscription.Draw(s.spare)
	if ok || drawn.Head == s.at {
		s.asOf = s.node.TimeOf(drawn.FreshAt)
	}
	if !ok {
		return u, false
	}
	u = feed.Update{Head: drawn.Head, AsOf: s.asOf}
	if drawn.Head != s.at {
		u.Events = feed.ChangeEvent(drawn.Head.Version, drawn.Edits)
	}
	s.at, s.spare, s.lastTaken = drawn.Head, drawn.Edits, len(u.Events)
	return u, true
}

// Feeds beat only at multiples of beatGrid since gridOrigin. Many then share the waking of one thread, which is most of an idle feed's cost.
const beatGrid = 10 * time.Millisecond

var gridOrigin = time.Now()

func (s *source) setBeat() {
	s.beatAt = gridOrigin.Add((time.Since(gridOrigin) + feed.BeatEvery).Truncate(beatGrid))
	s.beat.Reset(time.Until(s.beatAt))
}

func (s *source) draw(ctx context.Context) (feed.Update, error) {
	select {
	case <-s.subscription.Wake():
	case <-s.beat.C:
	case <-ctx.Done():
		return feed.Update{}, ctx.Err()
	}
	s.node.AwaitShowing()
	u, ok := s.take()
	if !ok {
		// This is the last news until another replica answers, which gets a whole beat's time for that.
		s.Close()
		return feed.Update{Head: s.at, AsOf: s.asOf, Beat: true}, nil
	}
	if u.Beat = !time.Now().Before(s.beatAt); u.Beat {
		s.setBeat()
	}
	if u.Beat && time.Since(s.asOf) > feed.StaleAfter && s.node.HasEarlierTexts(s.doc) && !s.node.IsCutOff(s.doc) {
		s.Close() // It may have settled on the earlier text while the site was cut off again.
	}
	return u, nil
}

func (s *source) Close() {
	if s.subscription != nil {
		s.subscription.Close()
	}
	if s.asking != nil {
		go s.asking.abandon()
	}
	s.subscription, s.asking, s.spare = nil, nil, nil
}

func (s *source) Newest(ctx context.Context, after string) (feed.Position, error) {
	if after != "" {
		return methodNewest.Versioned().Read(ctx, s.node, s.doc, newest{s.doc, after})
	}
	return methodNewest.Read(ctx, s.node, s.doc, newest{s.doc, after})
}

func (s *source) Bridge(ctx context.Context, since string, to feed.Position) ([]byte, error) {
	return methodBridge.Read(ctx, s.node, s.doc, bridge{s.doc, since, to.Version})
}

func (s *source) Excerpt(ctx context.Context, since string, r feed.Range, to feed.Position) (feed.Excerpt, error) {
	e, err := methodExcerpt.Read(ctx, s.node, s.doc, excerptOf{s.doc, cmp.Or(since, to.Version), to.Version, r})
	return feed.Excerpt(e), err
}

// The questions and answers of a feed whose replica is at another node.
type (
	position = feed.Position
	pull     struct {
		Doc  string
		From position
	}
	update feed.Update
	newest struct{ Doc, After string }
	bridge struct{ Doc, Since, To string }
	event  []byte

	excerpt   feed.Excerpt
	excerptOf struct {
		Doc, Since, To string
		Range          feed.Range // at Since
	}
)

func (o *Ops) pullHere(ctx context.Context, p pull) (update, error) {
	if _, err := o.node.Host(mesh.ShardOf(p.Doc)); err != nil {
		return update{}, err
	}
	u, err := o.feeds.Pull(ctx, p.Doc, p.From)
	return update(u), err
}

func (o *Ops) newestHere(ctx context.Context, q newest) (position, error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, After: q.After, Bare: true, ForWatch: true})
	if err != nil {
		return position{}, err
	}
	return position{Vector: a.Reading.At, Version: a.Version}, nil
}

// bridgeHere makes a difference, or a reset if there is no since or it is too old.
func (o *Ops) bridgeHere(ctx context.Context, b bridge) (e event, err error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(b.Doc), &replica.Read{Doc: b.Doc, At: b.To, Since: b.Since})
	if unusable(err) && b.Since != "" {
		return o.bridgeHere(ctx, bridge{b.Doc, "", b.To})
	} else if err != nil {
		return nil, err
	}
	view := a.Reading
	defer view.Text.Release()
	length := view.Text.Len(view.At)
	var tooLong error
	err = o.work.Rendering(ctx, length, heavy.TextBytes(view.Text, length), func() []memory.Piece {
		e, tooLong = o.eventFor(b, view)
		return e.Pieces()
	})
	return e, cmp.Or(err, tooLong)
}

func (o *Ops) eventFor(b bridge, view *replica.Reading) (event, error) {
	if b.Since == "" {
		content := view.Text.Text(view.At, 0, view.Text.Len(view.At))
		if err := o.work.CheckEscaped(feed.EscapedLength(content)); err != nil {
			return nil, err
		}
		return feed.ResetEvent(b.To, content), nil
	}
	patches := view.Text.Diff(view.Since, view.At)
	if err := o.work.CheckEscaped(heavy.EscapedInserts(patches)); err != nil {
		return nil, err
	}
	return feed.ChangeEvent(b.To, []feed.Edit{{Change: text.Change{Patches: patches}}}), nil
}

func (o *Ops) excerptHere(ctx context.Context, q excerptOf) (e excerpt, err error) {
	a, err := o.node.Ask(ctx, mesh.ShardOf(q.Doc), &replica.Read{Doc: q.Doc, At: q.To, Since: q.Since})
	if err != nil {
		return e, err
	}
	view := a.Reading
	defer view.Text.Release()
	walked := 0
	if view.Since != view.At {
		walked = view.Text.Len(view.At)
	}
	err = heavy.Renderers.InSlot(ctx, walked, func() { e.From, e.To = view.Text.Follow(view.Since, view.At, q.Range.From, q.Range.To) })
	if err == nil {
		err = o.work.Rendering(ctx, e.To-e.From, heavy.TextBytes(view.Text, e.To-e.From), func() []memory.Piece {
			e.Text = view.Text.Text(view.At, e.From, e.To)
			return e.Pieces()
		})
	}
	if err == nil {
		err = o.work.CheckEscaped(feed.EscapedLength(e.Text))
	}
	return e, err
}

func (u *update) Pack(w *wire.Writer, origin time.Time) {
	w.Bool(u.Gap)
	w.Bool(u.Beat)
	w.Vector(u.Head.Vector)
	w.Text(u.Head.Version)
	w.Int(int64(u.AsOf.Sub(origin)))
	w.Bytes(u.Events)
}

func (u *update) Unpack(r *wire.Reader, origin time.Time) {
	*u = update{
		Gap: r.Bool(), Beat: r.Bool(), Head: position{Vector: r.Vector(), Version: r.Text()},
		AsOf: origin.Add(time.Duration(r.Int())), Events: r.Bytes(),
	}
}

func (e *event) Pieces() []memory.Piece { return []memory.Piece{memory.Slice(*e, 0)} }

func (e *event) Pack(w *wire.Writer, _ time.Time)   { w.Bytes(*e) }
func (e *event) Unpack(r *wire.Reader, _ time.Time) { *e = r.Bytes() }

func (e *excerpt) Pieces() []memory.Piece { return []memory.Piece{memory.String(e.Text)} }

func (e *excerpt) Pack(w *wire.Writer, _ time.Time) {
	w.Count(e.From)
	w.Count(e.To)
	w.Text(e.Text)
}

func (e *excerpt) Unpack(r *wire.Reader, _ time.Time) {
	e.From, e.To, e.Text = docs.ReadOffset(r), docs.ReadOffset(r), r.Text()
}
