package pins

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// MarkAccepted ends the author's name with a mark, in those of a version's passages that a tracked insertion of format 8 wrote.
// The text has only a name for each character. So words that were written within such an insertion, under the very same name, get the mark too.
// If an insertion has lost both its ends, only the imported file can say whose it was. So fileInserts is asked whether a name has one there with some words.
func MarkAccepted(f *text.Frozen, version mesh.Vector, passages []text.Passage, mark string, isConverted bool, fileInserts func(name, words string) bool) (marked []text.Passage) {
	t := At(f, version)
	if !isConverted && !mayHaveAcceptedOfFormat8(t) {
		return passages
	}
	for _, in := range acceptedOfFormat8(t) {
		for len(passages) > 0 && passages[0].To <= in.from {
			marked, passages = append(marked, passages[0]), passages[1:]
		}
		if len(passages) == 0 || passages[0].From >= in.to {
			continue
		}
		author, found := in.author(f, version, fileInserts)
		for found && len(passages) > 0 && passages[0].From < in.to && !strings.HasSuffix(author.Name, mark) {
			p := passages[0]
			if p.Author == author && p.From < in.from {
				p.To = in.from
			} else if p.Author == author {
				p.To, p.Author.Name = min(p.To, in.to), author.Name+mark
			} else if p.To > in.to {
				break
			}
			if marked, passages[0].From = append(marked, p), p.To; p.To == passages[0].To {
				passages = passages[1:]
			}
		}
	}
	if marked == nil {
		return passages
	}
	return append(marked, passages...)
}

// An accepted is where the words of a file's tracked insertion are, with any that have since been written among them.
type accepted struct {
	from, to int
	sample   int           // the offset of a character that is surely the insertion's own, or -1
	pins     [3]text.PinID // by which it is found
}

func (in accepted) author(f *text.Frozen, version mesh.Vector, fileInserts func(name, words string) bool) (_ text.Author, found bool) {
	if in.sample >= 0 {
		return f.Passages(version, in.sample, in.sample+1)[0].Author, true
	}
	for _, p := range f.Passages(version, in.from, in.to) {
		if !p.Author.Agent && fileInserts(p.Author.Name, f.Text(version, p.From, p.To)) {
			return p.Author, true
		}
	}
	return text.Author{}, false
}

// ForMarkAccepted has the pins that a conversion must leave, since MarkAccepted has nothing else to go by.
func ForMarkAccepted(t Text) map[text.PinID]bool {
	needed := map[text.PinID]bool{}
	if !mayHaveAcceptedOfFormat8(t) {
		return needed
	}
	for _, in := range acceptedOfFormat8(t) {
		for _, id := range in.pins {
			needed[id] = true
		}
	}
	return needed
}

func mayHaveAcceptedOfFormat8(t Text) bool {
	return hasPins(t, 0, 0, kindPack) && !hasPins(t, 0, t.Len(), kindInserted)
}

// acceptedOfFormat8 finds the insertions of such an import by the layers of their formatting.
func acceptedOfFormat8(t Text) (all []accepted) {
	type ends struct {
		first, last text.PlacedPin // its first boundary's own pin, and the last one's pin that stays with the character before
		lastIndex   int
		lastID      text.PinID // of the last boundary's own pin
	}
	layers, fallbacks := map[stamp]ends{}, map[text.PinID]text.PlacedPin{}
	for pin := range t.Pins(0, t.Len(), text.KindsOf(kindLayer)) {
		data := fields(pin.Data)
		layer, index := stamp(data.uint()), data.int()
		if pin.Data == "" {
			fallbacks[pin.ID] = pin
		}
		if pin.Data == "" || layer >= stampStep {
			continue
		}
		e := layers[layer]
		if index == 1 {
			e.first = pin
		} else if index > e.lastIndex {
			if e.last, e.lastIndex, e.lastID = pin, index, pin.ID; pin.Side == text.Right {
				e.last = fallbacks[pin.ID-1]
			}
		}
		layers[layer] = e
	}
	for _, e := range layers {
		ids := [3]text.PinID{e.first.ID, e.last.ID, e.lastID}
		switch from, to := e.first.At, e.last.At; {
		case e.first.ID == 0 || e.last.ID == 0 || from >= to:
		case !e.last.Dead:
			all = append(all, accepted{from, to, to - 1, ids})
		case !e.first.Dead && e.first.Side == text.Right:
			all = append(all, accepted{from, to, from, ids})
		default:
			all = append(all, accepted{from, to, -1, ids})
		}
	}
	slices.SortFunc(all, func(a, b accepted) int { return cmp.Or(a.from-b.from, a.to-b.to, a.sample-b.sample) })
	return all
}
