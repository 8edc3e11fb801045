package sheet

import (
	"iter"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Some keys are never stored. They are laid over the characters that go into a slice, and lifted off the plan that inserts it.

// An Overlay gives more keys to some characters of a range. Its spans are in order, and do not overlap.
type Overlay func(from, to int) []Span

// Overlaid returns the same sheet with those keys in its looks.
func (s *Sheet) Overlaid(keys Overlay) *Sheet { return Open(overlaid{s.source, keys, false}) }

// Relooked is Overlaid, but those characters have no other keys.
func (s *Sheet) Relooked(looks Overlay) *Sheet { return Open(overlaid{s.source, looks, true}) }

type overlaid struct {
	Source
	keys     Overlay
	replaces bool
}

func (o overlaid) Runs(from, to int) iter.Seq[text.Run] {
	return func(yield func(text.Run) bool) {
		at, spans := max(from, 0), o.keys(from, to)
		for run := range o.Source.Runs(from, to) {
			for end := at + run.Length; at < end; {
				next, look := end, run.Look
				if len(spans) > 0 && at < spans[0].From {
					next = min(end, spans[0].From)
				} else if len(spans) > 0 {
					if o.replaces {
						look = ""
					}
					for key, value := range spans[0].Look.All() {
						look = look.With(key, value)
					}
					if next = min(end, spans[0].To); next == spans[0].To {
						spans = spans[1:]
					}
				}
				if !yield(text.Run{Length: next - at, Look: look}) {
					return
				}
				at = next
			}
		}
	}
}

// Lift takes back all the keys with a prefix that the plan has given. It returns the first characters that had each.
func (p *Plan) Lift(prefix string) (lifted map[string]Span) {
	for start, x := range p.draft.pieces.within(0, p.Len()) {
		for _, look := range [...]*text.Look{&x.look, &x.paints} {
			for key, value := range look.All() {
				if !strings.HasPrefix(key, prefix) {
					continue
				}
				if *look = look.With(key, ""); lifted == nil {
					lifted = map[string]Span{}
				}
				if _, found := lifted[key]; !found && value != isSet {
					lifted[key] = Span{From: start, To: start + x.length}
				}
			}
		}
	}
	return lifted
}
