package feed

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unicode/utf8"

	"github.com/segmentio/encoding/json"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// A step is a batch's edits as the watchers of ranges need them. It is made once, for all of them.
// Its regions tell a range that no edit touched how far it has moved, without a look at any edit.
type step struct {
	edits   []stepEdit
	regions []region
}

type stepEdit struct {
	Edit
	growth []int // growth[i] is what the patches before the ith add to the text's length
	bytes  []int // and bytes[i] is about what they take in an event
}

// A region is a stretch of the text before some edits, ends included, outside which they changed nothing.
type region struct {
	from, to int
	growth   int // by this region and all before it
}

// growthBefore is what the regions before the ith add to the text's length.
func growthBefore(regions []region, i int) int {
	if i == 0 {
		return 0
	}
	return regions[i-1].growth
}

// parseStep reads change events back. That is what lets a node serve ranges of a document that another node hosts.
func parseStep(events []byte) (*step, error) {
	s := &step{}
	for line := range bytes.Lines(events) {
		data, ok := bytes.CutPrefix(line, []byte("data: "))
		if !ok {
			continue
		}
		var event struct {
			Edits []struct {
				ID      string       `json:"id"`
				Author  string       `json:"author"`
				Agent   bool         `json:"agent"`
				Overlap bool         `json:"overlap"`
				Patches []text.Patch `json:"patches"`
			} `json:"edits"`
		}
		if err := json.Unmarshal(data, &event); err != nil {
			return nil, err
		}
		s.edits = slices.Grow(s.edits, len(event.Edits))
		for _, e := range event.Edits {
			s.add(Edit{e.ID, text.Author{Name: e.Author, Agent: e.Agent}, text.Change{Patches: e.Patches, Overlap: e.Overlap}})
		}
	}
	s.regions = regionsOf(s.edits)
	return s, nil
}

func (s *step) add(e Edit) {
	growth, bytes := make([]int, len(e.Patches)+1), make([]int, len(e.Patches)+1)
	for i, p := range e.Patches {
		growth[i+1] = growth[i] + utf8.RuneCountInString(p.Insert) - p.Delete
		bytes[i+1] = bytes[i] + patchBytes + EscapedLength(p.Insert)
	}
	s.edits = append(s.edits, stepEdit{e, growth, bytes})
}

// regionsOf returns sorted regions that do not overlap.
func regionsOf(edits []stepEdit) []region {
	switch len(edits) {
	case 0:
		return nil
	case 1:
		regions := make([]region, len(edits[0].Patches))
		for i, p := range edits[0].Patches {
			regions[i] = region{p.At, p.At + p.Delete, edits[0].growth[i+1]}
		}
		return regions
	}
	half := len(edits) / 2
	return compose(regionsOf(edits[:half]), regionsOf(edits[half:]))
}

// compose gives the regions of two runs of edits, the second made after the first.
// It walks the text between the two runs, and joins the regions that touch there.
func compose(first, second []region) []region {
	joined := make([]region, 0, len(first)+len(second))
	var i, j, end int // end is where the last joined region ends, in the text between
	for i < len(first) || j < len(second) {
		shift := growthBefore(first, i)
		var from, to int
		if j == len(second) || i < len(first) && first[i].from+shift <= second[j].from {
			from, to = first[i].from+shift, first[i].to+first[i].growth
			i++
		} else {
			from, to = second[j].from, second[j].to
			j++
		}
		if len(joined) == 0 || from > end {
			joined = append(joined, region{from: from - shift})
		}
		end = max(end, to)
		last := &joined[len(joined)-1]
		last.to = end - growthBefore(first, i)
		last.growth = growthBefore(first, i) + growthBefore(second, j)
	}
	return joined
}

// pass moves a range over the step, unless some edit touches it.
func (s *step) pass(r Range) (moved Range, untouched bool) {
	i, _ := slices.BinarySearchFunc(s.regions, r.From, func(g region, from int) int { return cmp.Compare(g.to, from) })
	if i < len(s.regions) && s.regions[i].from <= r.To {
		return r, false
	}
	shift := growthBefore(s.regions, i)
	return Range{r.From + shift, r.To + shift}, true
}

// follow moves a range over the step, and appends to a JSON list the edits that changed its text.
func (s *step) follow(r Range, list []byte) (Range, []byte) {
	if moved, untouched := s.pass(r); untouched {
		return moved, list
	}
	for k := range s.edits {
		clipped := s.edits[k].Edit
		clipped.Patches = nil
		r = s.edits[k].clip(r, func(_ int, local text.Patch) { clipped.Patches = append(clipped.Patches, local) })
		if len(clipped.Patches) == 0 {
			continue
		}
		if len(list) > 0 {
			list = append(list, ',')
		}
		list = appendEdit(list, &clipped)
	}
	return r, list
}

// bytesWithin is about how much follow would append.
func (s *step) bytesWithin(r Range) (bytes int) {
	if _, untouched := s.pass(r); untouched {
		return 0
	}
	for k := range s.edits {
		e, inside := &s.edits[k], 0
		r = e.clip(r, func(i int, _ text.Patch) { inside += e.bytes[i+1] - e.bytes[i] })
		if inside > 0 {
			bytes += editBytes + inside
		}
	}
	return bytes
}

// clip moves a range over one edit. It visits what each patch did inside the range, with offsets from the range's start.
// An insert is inside if its offset is in the range or at either end.
func (e *stepEdit) clip(r Range, visit func(index int, local text.Patch)) (moved Range) {
	i := sort.Search(len(e.Patches), func(i int) bool { return e.Patches[i].At+e.Patches[i].Delete >= r.From })
	moved = Range{r.From + e.growth[i], r.To + e.growth[i]}
	for ; i < len(e.Patches) && e.Patches[i].At <= r.To; i++ {
		p := e.Patches[i]
		inserted := e.growth[i+1] - e.growth[i] + p.Delete
		start, end := max(p.At, r.From), min(p.At+p.Delete, r.To)
		local := text.Patch{At: start - r.From, Delete: end - start, Insert: p.Insert}
		if p.At < r.From {
			moved.From += inserted - (r.From - p.At)
			local.Insert = ""
		}
		moved.To += inserted - (end - p.At)
		if local.Delete > 0 || local.Insert != "" {
			visit(i, local)
		}
	}
	return moved
}
