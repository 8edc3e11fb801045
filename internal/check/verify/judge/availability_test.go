package judge

import (
	"slices"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

func TestAStallIsFoundWhereverItBegins(t *testing.T) {
	const ms = time.Millisecond
	call := func(sent, done record.Time) record.Call { return record.Call{Sent: sent * ms, Done: done * ms} }
	for name, c := range map[string]struct {
		asked       []record.Call
		acked, want []record.Time
	}{
		"one attempt that waits":            {[]record.Call{call(1500, 4600)}, []record.Time{1400 * ms, 4600 * ms}, []record.Time{1500 * ms}},
		"while another is acknowledged":     {[]record.Call{call(1500, 4600), call(4000, 4100)}, []record.Time{4100 * ms, 4600 * ms}, nil},
		"three that are turned away":        {[]record.Call{call(2500, 2510), call(2900, 2910), call(3300, 3310)}, []record.Time{5600 * ms}, []record.Time{2500 * ms}},
		"one that is, with nobody after it": {[]record.Call{call(2500, 2510)}, nil, nil},
	} {
		if got := stalls(c.asked, c.acked); !slices.Equal(got, c.want) {
			t.Errorf("%s: stalls at %v, want %v", name, got, c.want)
		}
	}
}
