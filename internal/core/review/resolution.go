package review

import (
	"cmp"
	"math"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Resolution resolves a comment, or reopens it. Each is a pin that is never removed. The one that follows most others holds,
// and of rivals a reopening, since a comment that is wrongly open is still seen.
// Every reply brings a reopening, and a thread stays resolved only if whoever resolved it had all of those.
type Resolution struct {
	Key     string // the same for each attempt at one request, or empty
	By      string
	Reopens bool

	follows int
	asker   *string // whose Key it is, which release 0.3 does not record
	isReply bool    // it came with one
	// repliesSeen is how many of those its thread had. Earlier releases do not record that, and are taken to have seen all.
	repliesSeen int
}

const sawAllReplies = math.MaxInt

type resolutions []Resolution

// last is a reopening if there are none.
func (all resolutions) last() Resolution {
	if len(all) == 0 {
		return Resolution{Reopens: true}
	}
	rank := map[bool]int{true: 1}
	last := slices.MaxFunc(all, func(a, b Resolution) int {
		return cmp.Or(a.follows-b.follows, rank[a.Reopens]-rank[b.Reopens], cmp.Compare(a.By, b.By),
			cmp.Compare(a.repliesSeen, b.repliesSeen))
	})
	last.Reopens = last.Reopens || last.repliesSeen < all.replies()
	return last
}

func (all resolutions) replies() (count int) {
	for _, r := range all {
		if r.isReply {
			count++
		}
	}
	return count
}

// ResolvedPin marks a comment of a file as resolved, by nobody in particular.
func ResolvedPin(comment string) text.Pin {
	var w wire.Writer
	writeShort(&w, comment)
	return text.Pin{Kind: commentUpdate, Data: string(w)}
}

// Changes reports whether a resolution finds the comment otherwise than it asks.
func (t Thread) Changes(r Resolution) bool { return t.resolutions.last().Reopens != r.Reopens }

// Needs reports whether a resolution must be recorded. One with a new key must be, even if it changes nothing, or its retry could.
// A key names one person's request for one act.
func (t Thread) Needs(r Resolution) bool {
	if r.Key == "" {
		return t.Changes(r)
	}
	return !slices.ContainsFunc(t.resolutions, func(made Resolution) bool {
		return made.Key == r.Key && made.Reopens == r.Reopens && (made.asker == nil || text.LoginOf(*made.asker) == text.LoginOf(r.By))
	})
}

// Pin records one. It differs from an amendment in naming no remark.
// One that changes nothing is a copy of the last under its own key, so it beats no rival that the last would not.
func (t Thread) Pin(r Resolution) text.Pin {
	asker := r.By
	r.follows = len(t.resolutions)
	if last := t.resolutions.last(); !t.Changes(r) {
		r.By, r.follows = last.By, last.follows
	}
	return t.encode(r, asker)
}

// ReopeningPin goes with a reply, even to a thread that is open: somebody may be resolving it at another site.
func (t Thread) ReopeningPin(by string) text.Pin {
	return t.encode(Resolution{By: by, Reopens: true, follows: len(t.resolutions), isReply: true}, by)
}

func (t Thread) encode(r Resolution, asker string) text.Pin {
	var w wire.Writer
	writeShort(&w, t.Comment)
	w.Text("")
	w.Text(r.Key)
	w.Text(r.By)
	w.Bool(r.Reopens)
	w.Count(r.follows)
	w.Text(asker)
	w.Bool(r.isReply)
	w.Count(t.resolutions.replies())
	return text.Pin{Kind: commentUpdate, Data: string(w)}
}

// resolutionOf is for a pin of the kind commentUpdate that is no amendment.
func resolutionOf(update text.PlacedPin) Resolution {
	_, rest := cutShort(update.Data)
	if rest == "" {
		return Resolution{repliesSeen: sawAllReplies}
	}
	_, rest = cutText(rest)
	r := wire.NewReader([]byte(rest))
	made := Resolution{Key: r.Text(), By: r.Text(), Reopens: r.Bool(), follows: int(r.Uint())}
	if len(r.Rest()) > 0 {
		made.asker = new(r.Text())
	}
	if made.repliesSeen = sawAllReplies; len(r.Rest()) > 0 {
		made.isReply, made.repliesSeen = r.Bool(), int(r.Uint())
	}
	return made
}
