package format11_test

import (
	"slices"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
)

func TestThePinsHideWhatTheirSheetHides(t *testing.T) {
	offsets := func(spans []sheet.Span) (all []int) {
		for _, s := range spans {
			for at := s.From; at < s.To; at++ {
				all = append(all, at)
			}
		}
		return all
	}
	eachRecord(t, func(t *testing.T, all []record) {
		for i, r := range all {
			d := load(t, r)
			v := stored.Live(d.Doc, d.Version())
			length := v.Sheet().Len()
			got := offsets(v.HiddenAmong([]sheet.Span{{To: length / 2}, {From: length / 2, To: length}}))
			if want := offsets(read.Open(v.Sheet()).HiddenWords()); !slices.Equal(got, want) {
				t.Errorf("record %d: %v are hidden, and should be %v", i, got, want)
			} else if len(got) > 0 {
				t.Logf("record %d has %d hidden characters", i, len(got))
			}
		}
	})
}
