package past

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/loop"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
	"quillmesh.dev/quillmesh/internal/problem"
)

// PastRead asks for the text at a version of any age, or else at a time.
type PastRead struct {
	Doc, Caller string
	Version     string
	Time        time.Time
	Range       *docs.Range // nil for the whole text
}

func (o *Ops) readPastHere(ctx context.Context, read PastRead) (t docs.Text, err error) {
	ctx, cancel := context.WithTimeout(ctx, node.ReadWithin)
	defer cancel()
	if read.Version == "" {
		_, err = o.work.WithHistory(ctx, read.Caller, replica.History{Doc: read.Doc, Fresh: true}, func(_ context.Context, past *service.Past, r *history.Reader) error {
			version, err := r.VersionAt(read.Time.UnixMilli())
			if err == nil {
				read.Version = past.NameOf(version)
			}
			return err
		})
	}
	if err == nil {
		t, err = o.docs.ReadHere(ctx, docs.Read{Doc: read.Doc, At: read.Version, Range: read.Range})
	}
	if !problem.Has(err, problem.VersionTooOld) || read.Version == "" {
		return t, err
	}
	key := replayKey{doc: read.Doc, caller: read.Caller, version: read.Version, part: wholeText}
	if read.Range != nil {
		key.part = *read.Range
	}
	old, err := o.replayed(ctx, key)
	return old.text, err
}

var wholeText = docs.Range{From: 0, To: math.MaxInt32}

// An oldVersion has its whole document only if its structure was asked for.
type oldVersion struct {
	text  docs.Text
	at    mesh.Vector
	whole *text.Frozen
	// isReplayed says that nothing else counts the memory of that document.
	isReplayed bool
}

// Pieces are what it is counted as.
func (old *oldVersion) Pieces() []memory.Piece {
	if !old.isReplayed {
		return old.text.Pieces()
	}
	return append(old.text.Pieces(), memory.Object(old.whole, old.whole.Weight()))
}

func (old *oldVersion) open() *stored.Version { return stored.At(old.whole, old.at) }

func (old *oldVersion) sheetBytes(v *stored.Version) int {
	return heavy.SheetBytes(&replica.Reading{Text: old.whole, At: old.at}, v)
}

// readWithStructure is for a version of any age. Unless it fails, call release.
func (o *Ops) readWithStructure(ctx context.Context, doc, caller, version string) (old oldVersion, release func(), err error) {
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, caller), node.ReadWithin)
	defer cancel()
	var a loop.Answer
	if old.text, err = o.docs.ReadHere(ctx, docs.Read{Doc: doc, At: version}); err == nil {
		a, err = o.node.Ask(ctx, mesh.ShardOf(doc), &replica.Read{Doc: doc, At: version, Brief: true})
	}
	if problem.Has(err, problem.VersionTooOld) {
		old, err = o.replayed(ctx, replayKey{doc: doc, caller: caller, version: version, part: wholeText, withStructure: true})
		return old, func() {}, err
	} else if err != nil {
		return old, nil, node.InTime(err)
	}
	old.whole, old.at = a.Reading.Text, a.Reading.At
	return old, old.whole.Release, nil
}

// WithReading is that of package docs, and heeds AnyAge. A Reading that was made from the history has no later version.
func (o *Ops) WithReading(ctx context.Context, q docs.Choice, work func(context.Context, *replica.Reading) error) (_ docs.Text, err error) {
	t, err := o.docs.WithReading(ctx, q, work)
	if !q.AnyAge || q.At == "" || !problem.Has(err, problem.VersionTooOld) {
		return t, err
	}
	defer problem.Survive(&err)
	ctx, cancel := context.WithTimeout(memory.WithOwner(ctx, q.Caller), node.ReadWithin)
	defer cancel()
	old, err := o.replayed(ctx, replayKey{doc: q.Doc, caller: q.Caller, version: q.At, withStructure: true})
	if err != nil {
		return t, err
	}
	freeSlot, err := o.work.TakeSlot(ctx, q.Caller)
	defer freeSlot()
	if err == nil {
		err = work(memory.WithHeld(ctx, old.Pieces()), &replica.Reading{Text: old.whole, At: old.at})
	}
	return old.text, node.InTime(err)
}

// replayed makes a version from the history, or waits for that.
func (o *Ops) replayed(ctx context.Context, key replayKey) (oldVersion, error) {
	var r *replay
	request := replica.History{Doc: key.doc, After: key.version, Unindexed: true}
	_, err := o.work.WithHistory(ctx, key.caller, request, func(_ context.Context, past *service.Past, index *history.Reader) error {
		r = o.replays.of(o, key, past, index)
		return nil
	})
	if err != nil {
		return oldVersion{}, err
	} else if r == nil {
		return oldVersion{}, errReplaying
	}
	select {
	case <-r.done:
		return r.made, r.err
	case <-ctx.Done():
		return oldVersion{}, errReplaying
	}
}

var errReplaying = problem.New(problem.Behind, "this site is still making an old version from the history: send the same request again, to this site")

// replays makes old versions. One may take longer than a request can wait, so it goes on by itself, and is kept a while for the retry.
type replays struct {
	mu     sync.Mutex
	byRead map[replayKey]*replay
}

type replayKey struct {
	doc, caller, version string
	part                 docs.Range
	withStructure        bool
}

type replay struct {
	done  chan struct{}
	lapse *time.Timer // ends it if its caller stops asking
	made  oldVersion
	err   error
}

const (
	// replayUnasked is how long a replay goes on after the last request for it.
	replayUnasked = time.Minute
	replayKept    = 15 * time.Second
	// So many may be under way, for one caller and in all.
	maxOwnReplays, maxReplays = 2, 4
)

// of returns nil if too many are under way.
func (rs *replays) of(o *Ops, key replayKey, past *service.Past, index *history.Reader) *replay {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byRead[key]; r != nil {
		r.lapse.Reset(replayUnasked)
		return r
	} else if !rs.haveRoom(key.caller) {
		return nil
	}
	if rs.byRead == nil {
		rs.byRead = map[replayKey]*replay{}
	}
	ctx, cancel := context.WithCancel(memory.WithOwner(o.node.Life(), key.caller))
	r := &replay{done: make(chan struct{}), lapse: time.AfterFunc(replayUnasked, cancel)}
	rs.byRead[key] = r
	o.node.Go(func() {
		defer cancel()
		began := time.Now()
		r.made, r.err = o.replayText(ctx, key, past, index)
		close(r.done)
		if r.err == nil && time.Since(began) > node.ReadWithin/4 { // A quicker one is not worth the memory.
			time.AfterFunc(replayKept, func() { rs.forget(key) })
		} else {
			rs.forget(key)
		}
	})
	return r
}

func (rs *replays) haveRoom(caller string) bool {
	own, all := 0, 0
	for key, r := range rs.byRead {
		select {
		case <-r.done:
		default:
			all++
			if key.caller == caller {
				own++
			}
		}
	}
	return own < maxOwnReplays && all < maxReplays
}

func (rs *replays) forget(key replayKey) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	delete(rs.byRead, key)
}

func (o *Ops) replayText(ctx context.Context, key replayKey, past *service.Past, index *history.Reader) (old oldVersion, failure error) {
	defer problem.Survive(&failure)
	past.Stopped = ctx.Err
	weight, textAt := index.Weight(past.After), index.TextAt
	if key.withStructure {
		textAt = index.TextWithConflictsAt
	}
	var replayed *text.Doc
	err := o.work.RenderingOn(ctx, heavy.Replayers, min(weight, o.node.Answers().Largest()), 2*weight, func() []memory.Piece {
		if replayed, failure = textAt(past.After); failure != nil {
			return nil
		}
		old.text = docs.Text{Text: replayed.Slice(past.After, key.part.From, key.part.To), Length: replayed.Len(past.After), Version: key.version, AsOf: time.Now()}
		if key.withStructure {
			old.whole, old.at, old.isReplayed = replayed.FreezeFor(past.After), past.After, true
		}
		return old.Pieces()
	})
	if ctx.Err() != nil {
		return oldVersion{}, errReplaying
	}
	return old, heavy.HistoryError(cmp.Or(err, failure))
}
