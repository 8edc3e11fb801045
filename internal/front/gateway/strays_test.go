package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/ops/tokens"
	"quillmesh.dev/quillmesh/internal/problem"
)

// farPool keeps one call's debt as the pool does, beyond a link that can be cut or a host that can be paused.
type farPool struct {
	cutFrom, cutUntil time.Time
	paused            time.Duration // for which the request for the hold lies unread

	mu       sync.Mutex
	debt     tokens.Hold
	reported bool
	reports  atomic.Int32 // all that were sent
}

var errNoAnswer = problem.New(problem.CutOff, "no answer")

func (p *farPool) ifReached(do func()) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); now.After(p.cutFrom) && now.Before(p.cutUntil) {
		return errNoAnswer
	}
	do()
	return nil
}

func (p *farPool) isOpen() bool { return time.Now().Before(p.debt.Expires) }

func (p *farPool) OweCall(_ context.Context, call tokens.ModelCall, held int64, lasting time.Duration) (string, error) {
	owe := func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.debt = tokens.Hold{ID: call.ID, Model: call.Model, Tokens: held, Expires: time.Now().Add(lasting)}
	}
	if p.paused > 0 {
		time.AfterFunc(p.paused, owe)
		return "", errNoAnswer
	}
	owe()
	return "reservation", nil
}

func (p *farPool) RenewCall(_ context.Context, _ tokens.ModelCall, lasting time.Duration) error {
	return p.ifReached(func() {
		if p.isOpen() && !p.reported {
			p.debt.Expires = time.Now().Add(lasting)
		}
	})
}

func (p *farPool) ReportCall(_ context.Context, call tokens.ModelCall, cost int64, lasting time.Duration) error {
	p.reports.Add(1)
	return p.ifReached(func() {
		if p.isOpen() && !p.reported && call.ID == p.debt.ID {
			p.reported, p.debt.Tokens, p.debt.Expires = true, cost, time.Now().Add(lasting)
		}
	})
}

func (p *farPool) Holds(context.Context, tokens.HoldQuery) (page tokens.HoldPage, err error) {
	err = p.ifReached(func() {
		if p.isOpen() {
			page.Holds = []tokens.Hold{p.debt}
		}
	})
	return page, err
}

func (p *farPool) owed() (tokens int64, open bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.debt.Tokens, p.isOpen()
}

const fiftyTokens = `{"usage":{"prompt_tokens":20,"completion_tokens":30}}`

func TestNoCutOrPauseOfUnderTenMinutesChangesACharge(t *testing.T) {
	for seed := range uint64(60) {
		atDesk(t, func(t *testing.T, d *desk) {
			random := rand.New(rand.NewPCG(seed, 0))
			upTo := func(most time.Duration) time.Duration { return 1 + time.Duration(random.Int64N(int64(most))) }
			pool, want, idle := &farPool{}, int64(50), upTo(time.Hour)
			d.pool, d.answer, d.silence = pool, fiftyTokens, upTo(9*time.Minute)
			if fault := upTo(10 * time.Minute); seed%2 == 0 {
				pool.paused, want = fault, 0
			} else {
				pool.cutFrom = time.Now().Add(idle + upTo(d.silence))
				pool.cutUntil = pool.cutFrom.Add(fault)
			}
			go d.KeepSweeping()
			time.Sleep(idle)
			d.call(OpenAI, `{"model":"m"}`)
			time.Sleep(time.Hour)
			if charged, open := pool.owed(); charged != want || open || d.memory.Used() != 0 || d.register.hasWithdrawn() {
				t.Errorf("seed %d: charged %d, want %d; %d bytes are kept", seed, charged, want, d.memory.Used())
			}
		})
	}
}

// unsurePool saves a hold, and cannot say so.
type unsurePool struct{ *farPool }

func (p unsurePool) OweCall(ctx context.Context, call tokens.ModelCall, held int64, lasting time.Duration) (string, error) {
	p.farPool.OweCall(ctx, call, held, lasting)
	return "", errNoAnswer
}

func TestAHoldWithAnUnknownOutcomeIsCancelledAtOnce(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		pool := unsurePool{&farPool{}}
		d.pool = pool
		go d.KeepSweeping()
		if answer := d.call(OpenAI, `{"model":"m"}`).Body.String(); answer != errNoAnswer.Error() {
			t.Errorf("the caller got %q", answer)
		}
		synctest.Wait()
		wantCancelled(t, d, pool.farPool, 1)
		time.Sleep(2 * lease)
		wantCancelled(t, d, pool.farPool, 1)
	})
}

func TestAHoldThatIsMadeAfterItsCancellationIsCancelledOnceMore(t *testing.T) {
	for _, late := range []time.Duration{time.Millisecond, 5 * time.Second, 30 * time.Second, 9 * time.Minute} {
		atDesk(t, func(t *testing.T, d *desk) {
			pool := &farPool{paused: late}
			d.pool = pool
			go d.KeepSweeping()
			d.call(OpenAI, `{"model":"m"}`)
			synctest.Wait()
			wantCancelled(t, d, pool, 1)
			time.Sleep(late + min(late+2*firstSweepGap, longestSweepGap))
			wantCancelled(t, d, pool, 2)
			time.Sleep(2 * lease)
			wantCancelled(t, d, pool, 2)
		})
	}
}

func wantCancelled(t *testing.T, d *desk, pool *farPool, times int32) {
	t.Helper()
	if owed, _ := pool.owed(); owed != 0 || d.memory.Used() != 0 || pool.reports.Load() != times {
		t.Errorf("%d tokens and %d bytes are kept after %d cancellations, want %d", owed, d.memory.Used(), pool.reports.Load(), times)
	}
}

func TestANodeThatStopsCancelsALateHoldFirst(t *testing.T) {
	atDesk(t, func(t *testing.T, d *desk) {
		pool := &farPool{paused: time.Second}
		d.pool = pool
		d.call(OpenAI, `{"model":"m"}`)
		time.Sleep(2 * time.Second)
		d.Finish(t.Context())
		if owed, _ := pool.owed(); owed != 0 {
			t.Errorf("%d tokens are owed", owed)
		}
	})
}

func TestOnlyACallsOwnNodeGivesItUpAfterARestart(t *testing.T) {
	for node, staysOpen := range map[string]bool{"east/e1": false, "west/e1": true} {
		atDesk(t, func(t *testing.T, d *desk) {
			pool := &farPool{}
			id, _ := d.register.newCall("drafter")
			pool.OweCall(t.Context(), tokens.ModelCall{ID: id, Model: "m"}, 900, lease)
			go New(t.Context(), node, pool, d.memory, nil).KeepSweeping()
			time.Sleep(10 * time.Second)
			if owed, open := pool.owed(); owed != 900 || open != staysOpen {
				t.Errorf("after %s has started, %d tokens are owed, and open is %t", node, owed, open)
			}
		})
	}
}
