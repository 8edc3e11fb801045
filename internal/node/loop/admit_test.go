package loop

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/admission"
	"quillmesh.dev/quillmesh/internal/problem"
)

// stuckHosts share a loop, and take no input until they are ended.
func stuckHosts(t *testing.T, n int) (hosts []*Host, end func()) {
	runner, ended := NewRunner(nil, newBench(t), nil), make(chan struct{})
	t.Cleanup(runner.Close)
	forgetCalls := func() { calls = sync.Pool{New: calls.New} } // A call's channel belongs to the bubble that made it.
	forgetCalls()
	t.Cleanup(forgetCalls)
	open := func() (*replica.Replica, error) {
		<-ended
		return nil, errors.New("no disk")
	}
	for range n {
		hosts = append(hosts, runner.Start(open, Surroundings{}))
	}
	return hosts, func() { close(ended); synctest.Wait() }
}

func editsOf(writer string, n int) (edits []replica.Request) {
	for i := range n {
		edits = append(edits, &replica.Edit{Doc: fmt.Sprint("d", i), ID: fmt.Sprint(writer, ":", i)})
	}
	return edits
}

func TestAllOfALoopsShardsShareOneWindowAndTheLightWriterKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, end := stuckHosts(t, 8)
		heavy := make([][]Answer, len(hosts))
		for i, h := range hosts {
			go func() { heavy[i] = h.CallAll(editsOf("heavy", 1000)) }()
		}
		time.Sleep(admission.Patience * 3 / 4)
		var light error
		go func() { _, light = hosts[0].Call(t.Context(), editsOf("light", 1)[0]) }()
		time.Sleep(admission.Patience / 3)
		end()

		busy, gone := 0, 0
		for _, answers := range heavy {
			for _, a := range answers {
				if a.Err.Code == problem.Overloaded {
					busy++
				} else if a.Err == ErrGone {
					gone++
				}
			}
		}
		if busy < 3000 || busy+gone != 8000 || light != ErrGone {
			t.Errorf("%d edits were refused as busy and %d reached their hosts; the light one got %v", busy, gone, light)
		}
		began := time.Now()
		for range 10 {
			hosts[0].CallAll(editsOf("heavy", 1000))
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("edits queued for %v, so stopped hosts keep their places", waited)
		}
	})
}

func TestAnEditIsMarkedOnceItsCallerStopsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hosts, end := stuckHosts(t, 1)
		defer end()
		h := hosts[0]
		go h.CallAll(editsOf("a", 1))
		go h.Call(t.Context(), editsOf("b", 1)[0])
		for _, gone := range []bool{false, true} {
			time.Sleep(patience * 2 / 3)
			synctest.Wait()
			if len(h.inbox) != 2 || h.inbox[0].call.Gone() != gone || h.inbox[1].call.Gone() != gone {
				t.Errorf("of %d calls, not all have gone=%v", len(h.inbox), gone)
			}
		}
	})
}
