package loop

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/replica"
)

func TestAMessageDoesNotWaitBehindOtherInput(t *testing.T) {
	h := &Host{runner: &Runner{messages: capacity.NewShare(1 << 20)}}
	o := &owner{host: h, replica: new(replica.Replica)}
	done := 0
	for range 3 * inputsPerStep {
		h.Do(func(*replica.Replica) { done++ })
	}
	for step := 1; step <= 3; step++ {
		h.Step(replica.Address{}, []byte("a vote"))
		more := o.Feed(inputsPerStep)
		if waiting := len(h.messages) + len(o.messages.inputs) - o.messages.fed; waiting > 0 || done != step*inputsPerStep || !more {
			t.Errorf("after step %d, %d messages wait and %d other inputs are done; more: %v", step, waiting, done, more)
		}
	}
	if o.Feed(inputsPerStep) || h.queuedBytes != 0 {
		t.Error("input is left")
	}
}
