package review

import (
	"cmp"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Resolution resolves a comment, or reopens it. Each is a pin that is never removed. The one that follows most others holds,
// and of rivals a reopening, since a comment that is wrongly open is still seen.
type Resolution struct {
	Key     string // the same for each attempt at one request, or empty
	By      string
	Reopens bool

	follows int
}

type resolutions []Resolution

// last is a reopening if there are none.
func (all resolutions) last() Resolution {
	if len(all) == 0 {
		return Resolution{Reopens: true}
	}
	rank := map[bool]int{true: 1}
	return slices.MaxFunc(all, func(a, b Resolution) int {
		return cmp.Or(a.follows-b.follows, rank[a.Reopens]-rank[b.Reopens], cmp.Compare(a.By, b.By))
	})
}

// ResolvedPin marks a comment of a file as resolved, by nobody in particular.
func ResolvedPin(comment string) text.Pin {
	var w wire.Writer
	writeShort(&w, comment)
	return text.Pin{Kind: commentMark, Data: string(w)}
}

// Needs is false of a resolution that has been made, or would change nothing.
func (t Thread) Needs(r Resolution) bool {
	isRetry := r.Key != "" && slices.ContainsFunc(t.resolutions, func(made Resolution) bool { return made.Key == r.Key })
	return !isRetry && t.resolutions.last().Reopens != r.Reopens
}

// Pin records one. It differs from an amendment in naming no remark.
func (t Thread) Pin(r Resolution) text.Pin {
	var w wire.Writer
	writeShort(&w, t.Comment)
	w.Text("")
	w.Text(r.Key)
	w.Text(r.By)
	w.Bool(r.Reopens)
	w.Count(len(t.resolutions))
	return text.Pin{Kind: commentMark, Data: string(w)}
}

// resolutionOf is for a pin of the kind commentMark that is no amendment.
func resolutionOf(mark text.PlacedPin) Resolution {
	_, rest := cutShort(mark.Data)
	if rest == "" {
		return Resolution{}
	}
	_, rest = cutText(rest)
	r := wire.NewReader([]byte(rest))
	return Resolution{r.Text(), r.Text(), r.Bool(), int(r.Uint())}
}
