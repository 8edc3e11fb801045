package api

import (
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/ops/watch"
)

func TestTheParametersOfARangeWatch(t *testing.T) {
	r := newRig(t, Options{})
	for query, want := range map[string]watch.RangeWatch{
		"from=3&to=9":           {Range: feed.Range{From: 3, To: 9}, Every: 100 * time.Millisecond},
		"from=3&at=v1&every=0":  {Range: feed.Range{From: 3, To: maxOffset}, At: "v1"},
		"every=2000&cursors=on": {},
		"every=2000":            {Range: feed.Range{To: maxOffset}, Every: 2 * time.Second},
		"from=9&to=3":           {}, "to=-1": {}, "to=3&at=": {}, "to=3&since=v1": {}, "to=3&every=x": {},
	} {
		r.node.with(func() { r.node.rangeWatch = watch.RangeWatch{} })
		a := r.do("GET /v1/docs/contract/watch?"+query, "")
		r.node.with(func() {
			if r.node.rangeWatch != want || (want == watch.RangeWatch{}) != (a.StatusCode == 400) {
				t.Errorf("%s: status %d, for %+v", query, a.StatusCode, r.node.rangeWatch)
			}
		})
	}
}

func TestAWatchIsCompressedOnlyIfThatIsAccepted(t *testing.T) {
	r := newRig(t, Options{})
	for accepted, want := range map[string]string{"gzip": "gzip", "br, GZIP;q=0.5": "gzip", "gzip; q=0": "", "identity": "", "br": ""} {
		if got := r.do("GET /v1/docs/contract/watch", "", "Accept-Encoding: "+accepted).Header.Get("Content-Encoding"); got != want {
			t.Errorf("%q got %q", accepted, got)
		}
	}
}
