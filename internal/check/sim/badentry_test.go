package sim

import (
	"bytes"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Site A has a bug, or a later build: one of its entries reaches the others with other bytes than it should.
func TestAPeersBadEntryStopsNobody(t *testing.T) {
	const good = "\x01\x00\x00\x06marker" // one patch, at 0, that deletes nothing
	for name, bad := range map[string]string{
		"unreadable":   "\x01\x00\x00\x06mark\xff\xff",
		"out of range": "\x01\x7f\x00\x06marker",
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(1, scenarioSetup(command{}), nil)
			w.onStop = func(p *process, err error) { w.failf("%s stops: %v", p.name(), err) }
			w.found()
			spoilt := 0
			w.tamper = func(data []byte) []byte {
				spoilt += bytes.Count(data, []byte(good))
				return bytes.ReplaceAll(data, []byte(good), []byte(bad))
			}
			a := w.sites[0].process
			base := w.call(a, scenarioDoc, &pendingRequest{request: &replica.Create{Doc: scenarioDoc}}).Version
			a.hosted[0].Submit(&replica.Edit{Doc: scenarioDoc, ID: "a:1", Base: base, Patches: []text.Patch{{Insert: "marker"}}}, &pendingRequest{})
			a.step(a.hosted[0])
			w.run(time.Second)
			a.kill()

			w.expectProgress(0b110)
			if w.failure != nil || spoilt == 0 {
				t.Errorf("after %d bad entries: %v", spoilt, w.failure)
			}
		})
	}
}
