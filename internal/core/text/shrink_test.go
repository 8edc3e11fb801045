package text

import "testing"

// A burst leaves nothing behind once the watermark has passed it, though edits go on.
func TestHistoryNarrowsAfterBurst(t *testing.T) {
	narrow := defaultLimits
	narrow.leafSegments, narrow.blockLeaves = 8, 4
	d := newDoc(New().Version(), &narrow)
	const burst = 2000
	for range burst {
		write(d, Patch{Insert: "ab"})
	}
	wide := len(d.history.ranks)
	write(d, Patch{Delete: 2*burst - 2})
	d.Settle(d.Version())
	before := d.Version()
	write(d, Patch{At: 1, Insert: "-"})
	tidyAll(d)
	if names := len(d.history.ranks); wide < 100 || names > 2*len(d.blocks) {
		t.Errorf("%d blocks have %d names, after %d", len(d.blocks), names, wide)
	}
	if was, is := d.Slice(before, 0, 9), d.Slice(d.Version(), 0, 9); was != "ab" || is != "a-b" {
		t.Errorf("the text went from %q to %q", was, is)
	}
}
