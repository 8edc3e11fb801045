package service

import (
	"testing"

	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/wire"
)

// A replica of an older build could not read the entry, and so would never vote for its sender's log again.
func TestASettingThatNoFormatHasIsNeverLogged(t *testing.T) {
	r := newRig(t, 1<<30)
	r.config.Format.TurnOn(wire.NewestFormat)
	const next = setting.Kind(100)
	before := r.state.Applied()
	answer := r.ask(&Set{Kind: next, Value: setting.Flag(true), Fence: r.fence("", next, "key")})
	if codeOf(answer) != "internal" || r.state.Applied() != before || len(r.appended) > 0 {
		t.Errorf("it gets %s, and the log has gone from %v to %v", codeOf(answer), before, r.state.Applied())
	}
}
