package node

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
)

// PastRead asks for the text at a version of any age, or else at a time.
type PastRead struct {
	Doc, Caller string
	Version     string
	Time        time.Time
	Range       *Range // nil for the whole text
}

// ReadPast gives a Text without its staleness. Only a site that is fresh can tell which version a time means.
func (n *Node) ReadPast(ctx context.Context, read PastRead) (Text, error) {
	t, _, err := methodReadPast.byAnyWay(ctx, n, mesh.ShardOf(read.Doc), read)
	return t, err
}

func (n *Node) readPastHere(ctx context.Context, read PastRead) (t Text, err error) {
	ctx, cancel := context.WithTimeout(ctx, readWithin)
	defer cancel()
	if read.Version == "" {
		_, err = n.withHistory(ctx, read.Caller, replica.History{Doc: read.Doc, Fresh: true}, func(_ context.Context, past *service.Past, r *history.Reader) error {
			version, err := r.VersionAt(read.Time.UnixMilli())
			if err == nil {
				read.Version = past.NameOf(version)
			}
			return err
		})
	}
	if err == nil {
		t, err = n.readHere(ctx, Read{Doc: read.Doc, At: read.Version, Range: read.Range})
	}
	if !problem.Has(err, problem.VersionTooOld) || read.Version == "" {
		return t, err
	}
	var r *replay
	request := replica.History{Doc: read.Doc, After: read.Version, Unindexed: true}
	_, err = n.withHistory(ctx, read.Caller, request, func(_ context.Context, past *service.Past, index *history.Reader) error {
		r = n.replays.of(n, read, past, index)
		return nil
	})
	if err != nil {
		return Text{}, err
	} else if r == nil {
		return Text{}, errReplaying
	}
	select {
	case <-r.done:
		return r.text, r.err
	case <-ctx.Done():
		return Text{}, errReplaying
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
	part                 Range
}

type replay struct {
	done  chan struct{}
	lapse *time.Timer // ends it if its caller stops asking
	text  Text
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
func (rs *replays) of(n *Node, read PastRead, past *service.Past, index *history.Reader) *replay {
	key := replayKey{read.Doc, read.Caller, read.Version, Range{0, math.MaxInt32}}
	if read.Range != nil {
		key.part = *read.Range
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r := rs.byRead[key]; r != nil {
		r.lapse.Reset(replayUnasked)
		return r
	} else if !rs.haveRoom(read.Caller) {
		return nil
	}
	if rs.byRead == nil {
		rs.byRead = map[replayKey]*replay{}
	}
	ctx, cancel := context.WithCancel(memory.WithOwner(n.life, key.caller))
	r := &replay{done: make(chan struct{}), lapse: time.AfterFunc(replayUnasked, cancel)}
	rs.byRead[key] = r
	n.workers.Go(func() {
		defer cancel()
		began := time.Now()
		r.text, r.err = n.replayText(ctx, key, past, index)
		close(r.done)
		if r.err == nil && time.Since(began) > readWithin/4 { // A quicker one is not worth the memory.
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

func (n *Node) replayText(ctx context.Context, key replayKey, past *service.Past, index *history.Reader) (t Text, failure error) {
	defer problem.Survive(&failure)
	past.Stopped = ctx.Err
	weight := index.Weight(past.After)
	err := n.renderingOn(ctx, replayers, min(weight, n.budget.answers.Largest()), 2*weight, func() []memory.Piece {
		replayed, err := index.TextAt(past.After)
		if err != nil {
			failure = err
			return nil
		}
		t = Text{Text: replayed.Slice(past.After, key.part.From, key.part.To), Length: replayed.Len(past.After), Version: key.version, asOf: time.Now()}
		return t.pieces()
	})
	if ctx.Err() != nil {
		return Text{}, errReplaying
	}
	return t, historyError(cmp.Or(err, failure))
}
