package rpc

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/wire"
)

func double(_ context.Context, request *wire.Reader, answer *wire.Writer) error {
	n := request.Uint()
	if n == 0 {
		return problem.New(problem.OutOfRange, "zero")
	}
	answer.Uint(2 * n)
	return nil
}

func TestCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a, b *Exchange
		a = New(t.Context(), func(to string, m []byte) {
			if to == "b" {
				b.Receive("a", m)
			}
		}, double)
		b = New(t.Context(), func(_ string, m []byte) { a.Receive("b", m); a.Receive("b", m) }, double)
		call := func(to string, n uint64) (uint64, time.Duration, error) {
			start := time.Now()
			r, err := a.Call(t.Context(), to, func(w *wire.Writer) { w.Uint(n) })
			if err != nil {
				return 0, time.Since(start), err
			}
			return r.Uint(), time.Since(start), nil
		}
		if n, _, err := call("b", 21); n != 42 {
			t.Errorf("got %d, %v", n, err)
		}
		if _, _, err := call("b", 0); err == nil || err.(*problem.Error).Code != problem.OutOfRange {
			t.Errorf("a refusal came back as %v", err)
		}
		if _, took, err := call("silent", 1); !errors.Is(err, ErrUnreachable) || took != Within {
			t.Errorf("a lost call took %v: %v", took, err)
		}
		time.AfterFunc(time.Second, func() { a.Abandon("silent") })
		if _, took, err := call("silent", 1); !errors.Is(err, ErrUnreachable) || took != time.Second {
			t.Errorf("an abandoned call took %v: %v", took, err)
		}
		if len(a.waiting) > 0 {
			t.Errorf("%d calls still wait", len(a.waiting))
		}
	})
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte(append(begin(kindRequest, 1), 7)))
	f.Add([]byte(append(begin(kindRefusal, 1), 1, 'a', 0)))
	f.Fuzz(func(t *testing.T, message []byte) {
		New(t.Context(), func(string, []byte) {}, double).Receive("b", message)
	})
}

func TestPanicFailsOnlyItsCall(t *testing.T) {
	var a, b *Exchange
	a = New(t.Context(), func(_ string, m []byte) { b.Receive("a", m) }, double)
	b = New(t.Context(), func(_ string, m []byte) { a.Receive("b", m) }, func(context.Context, *wire.Reader, *wire.Writer) error { panic("a bug") })
	if _, err := a.Call(t.Context(), "b", func(*wire.Writer) {}); !problem.Has(err, problem.Internal) {
		t.Errorf("got %v", err)
	}
}
