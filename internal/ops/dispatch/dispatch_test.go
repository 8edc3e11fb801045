package dispatch

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// part's one method runs its question.
type part struct{}

type work = func(context.Context) error

func (part) run(ctx context.Context, w work) error { return w(ctx) }

var (
	read   = Declare(Reads, NoAnswer(part.run))
	change = Declare(Changes, NoAnswer(part.run))
)

type gateFunc func(Effect) error

func (f gateFunc) BeforeChange(e Effect) error { return f(e) }

func newRequest(ctx context.Context, gate Gate) *Request {
	return &Request{Table: NewTable(nil, part{}), Context: ctx, Gate: gate}
}

func TestNoChangeBeginsUntilTheGateHasLetItsRequestThrough(t *testing.T) {
	for _, refusal := range []error{nil, errors.New("no record")} {
		synctest.Test(t, func(t *testing.T) {
			var asked, changed atomic.Int64
			r := newRequest(t.Context(), gateFunc(func(Effect) error {
				asked.Add(1)
				for range 100 {
					runtime.Gosched()
				}
				if changed.Load() > 0 {
					t.Error("a change went ahead of the gate")
				}
				return refusal
			}))
			if read.Do(r, func(context.Context) error { return nil }); asked.Load() > 0 {
				t.Error("a read asked the gate")
			}
			var changes sync.WaitGroup
			for range 8 {
				changes.Go(func() {
					if _, err := change.Do(r, func(context.Context) error { changed.Add(1); return nil }); err != refusal {
						t.Errorf("a change gave %v, and the gate %v", err, refusal)
					}
				})
			}
			changes.Wait()
			if asked.Load() != 1 || (changed.Load() == 0) != (refusal != nil) {
				t.Errorf("a gate that gives %v was asked %d times, and %d changes were made", refusal, asked.Load(), changed.Load())
			}
		})
	}
}

func TestARequestWithNoGateOnlyReads(t *testing.T) {
	if _, err := change.Do(newRequest(t.Context(), nil), func(context.Context) error { return nil }); err != errOnlyReads {
		t.Errorf("a change gave %v", err)
	}
}

func TestOperationsShareOneDeadlineUnlessTheyStreamOrHaveTheirOwnTime(t *testing.T) {
	const step = AnswerWithin * 3 / 4
	takeAStep := func(ctx context.Context) error {
		select {
		case <-time.After(step):
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for _, c := range []struct {
		op        Op[work, None]
		streaming bool
		second    error
	}{{read, false, context.DeadlineExceeded}, {read, true, nil}, {read.InOwnTime(), false, nil}, {read.Within(step + 1), false, nil}} {
		synctest.Test(t, func(t *testing.T) {
			r := newRequest(t.Context(), nil)
			r.Streaming = c.streaming
			time.Sleep(time.Minute) // as for a slow body
			_, first := c.op.Do(r, takeAStep)
			if _, second := c.op.Do(r, takeAStep); first != nil || second != c.second {
				t.Errorf("%+v: two steps gave %v and %v", c, first, second)
			}
		})
	}
}

func TestOutlastingWorkGoesOnAndIsAnsweredByTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		hangUp()
		began, ended := time.Now(), make(chan error)
		_, err := read.Outlasting().Do(newRequest(ctx, nil), func(ctx context.Context) error {
			atFirst := ctx.Err()
			time.Sleep(time.Minute)
			ended <- atFirst
			return nil
		})
		if err != context.DeadlineExceeded || time.Since(began) != AnswerWithin {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
		if err := <-ended; err != nil {
			t.Errorf("the work was cut short: %v", err)
		}
	})
}

func TestATableWithoutAPartSaysSo(t *testing.T) {
	r := &Request{Table: NewTable(nil), Context: t.Context()}
	if _, err := read.Do(r, nil); err == nil || r.Table.Complete() || !NewTable(nil, part{}).Complete() {
		t.Errorf("an operation with no part gave %v", err)
	}
}
