package structure

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A comparison of two texts knows nothing of cells. It puts a deleted row back as plain lines, which fall into the next cell,
// and of two equal lines it may take out either. So in and around a table, the lines are matched again here.

// A Comparison gives the patches that turn one text into another.
type Comparison func(old, new string) []text.Patch

// Restore turns the patches that bring back an earlier text into an edit with the same words, which also brings back its cells.
func (d *Document) Restore(patches []text.Patch, compare Comparison) (Edit, error) {
	r := restorer{Document: d, compare: compare, gone: d.goneBlocks(), struck: d.readFates().struck, effort: mostRestoreEffort}
	for _, part := range r.parts(patches) {
		all := d.paragraphs[part.from:part.to]
		n := 0
		for n < len(patches) && patches[n].At <= all[len(all)-1].To {
			n++
		}
		if err := r.restorePart(part, patches[:n]); err != nil {
			return Edit{}, err
		}
		patches = patches[n:]
	}
	return r.edit, nil
}

// mostRestoreEffort bounds the pairs of lines that are tried.
const mostRestoreEffort = 4 << 20

// RestoreBytes is about the most memory that Restore takes, beyond what it takes to read the document.
func (d *Document) RestoreBytes(patches []text.Patch) int {
	const perLine, perPair = 140, 4
	added := 0
	for _, p := range patches {
		added += strings.Count(p.Insert, "\n")
	}
	lines := d.CountParagraphs() + added
	return perLine*lines + perPair*min(d.CountParagraphs()*lines, mostRestoreEffort)
}

var errHugeRestore = problem.New(problem.TooLarge, "that would bring back too many of a large table's cells at once: restore a later version first, or revert the author who deleted them")

type restorer struct {
	*Document
	compare Comparison
	gone    map[int][]*goneBlock // by the index of the paragraph before which they lay
	struck  spans
	effort  int // that is left
	edit    Edit
	growth  int
}

func (r *restorer) add(at int, patches ...text.Patch) {
	for _, p := range patches {
		p.At += at
		r.edit.Patches, r.growth = append(r.edit.Patches, p), r.growth+utf8.RuneCountInString(p.Insert)-p.Delete
	}
}

// parts gives stretches of paragraphs that hold every patch, and that cut through no table.
func (r *restorer) parts(patches []text.Patch) (parts []stretch) {
	all := r.Paragraphs()
	taken := make([]bool, len(all))
	takeAround := func(first, last int) {
		for i := max(0, first-1); i <= min(last+1, len(all)-1); i++ {
			taken[i] = true
		}
	}
	for _, p := range patches {
		takeAround(indexAt(all, p.At), indexAt(all, p.At+p.Delete))
	}
	for i := range all {
		if all[i].place().value != "" || r.gone[i] != nil {
			takeAround(i, i)
		}
	}
	for i := range all {
		if taken[i] && i > 0 && taken[i-1] {
			parts[len(parts)-1].to++
		} else if taken[i] {
			parts = append(parts, stretch{i, i + 1})
		}
	}
	return parts
}

// place is the change that put a paragraph into its cell, if it has one.
func (p *Paragraph) place() change {
	if i := slices.IndexFunc(p.mark.changes, func(c change) bool { return c.key == pathKey }); i >= 0 {
		return p.mark.changes[i]
	}
	return change{}
}

func (r *restorer) restorePart(part stretch, patches []text.Patch) error {
	m := matching{all: r.paragraphs[part.from:part.to], oldest: math.MaxUint64, struck: r.struck}
	hasGone := false
	for i := range m.all {
		m.gone, hasGone = append(m.gone, r.gone[part.from+i]), hasGone || r.gone[part.from+i] != nil
		if place := m.all[i].place(); place.value != "" {
			m.oldest = min(m.oldest, place.stamp)
		}
	}
	if len(patches) > 0 && (hasGone || m.oldest != math.MaxUint64) {
		m.read(r.text, patches)
	}
	switch effort := m.effort(); {
	case m.old == nil:
	case effort <= r.effort:
		r.effort -= effort
		r.follow(&m)
		return nil
	case m.added > 0 && slices.ContainsFunc(slices.Concat(m.gone...), func(b *goneBlock) bool { return b.prints != nil }):
		return errHugeRestore
	}
	r.add(0, patches...)
	return nil
}

// follow makes the patches of the cheapest matching. Lines that differ are compared by their words, but never across the edge of a cell.
func (r *restorer) follow(m *matching) {
	var old, new stretch // the lines that are still to be compared
	flush := func() {
		if old.from < old.to || new.from < new.to {
			r.add(m.all[old.from].From, r.compare(strings.Join(m.old[old.from:old.to], ""), strings.Join(m.new[new.from:new.to], ""))...)
		}
		old.from, new.from = old.to, new.to
	}
	m.solve()
	var last *Paragraph // the one that the latest new line is a wording of, if any
	for old.to < len(m.old) || new.to < len(m.new) {
		s := m.bestStep(old.to, new.to)
		isSame := s.old == 1 && s.new == 1 && m.old[old.to] == m.new[new.to]
		if isSame || s.block != nil || old.from < old.to && m.all[old.from].place().value != m.all[old.to].place().value {
			flush()
		}
		if s.block != nil {
			r.keepMark(last, m.all[old.to].From)
			r.bringBack(s.block, m.all[old.to].From, m.new[new.to:new.to+s.new])
			new.from += s.new
		}
		if s.new > 0 && s.old > 0 {
			last = &m.all[old.to]
		} else if s.new > 0 {
			last = nil
		}
		if old.to, new.to = old.to+s.old, new.to+s.new; isSame {
			old.from, new.from = old.to, new.to
		}
	}
	flush()
}

// keepMark is for the paragraph before a block that comes back. If it has no mark, it would take the block's.
func (r *restorer) keepMark(p *Paragraph, blockAt int) {
	if p != nil && !p.marked {
		r.edit.Pins = append(r.edit.Pins, text.Pin{At: blockAt + r.growth - 1, Side: text.Right, Kind: kindMark, Data: p.mark.encode()})
	}
}

func (r *restorer) bringBack(b *goneBlock, at int, lines []string) {
	end := at + r.growth
	for i, l := range lines {
		end += utf8.RuneCountInString(l)
		r.edit.Pins = append(r.edit.Pins, text.Pin{At: end - 1, Side: text.Right, Kind: kindMark, Data: b.marks[i]})
	}
	r.add(at, text.Patch{Insert: strings.Join(lines, "")})
	for _, part := range b.parts {
		part.isBack = true
	}
	b.isBack = true
}

// A matching finds the cheapest way from some paragraphs to the lines that they are to become.
type matching struct {
	all    []Paragraph
	gone   [][]*goneBlock // before each
	oldest stamp          // of their cells
	struck spans

	old, new       []string // with their \n. The last have none, and go together.
	prints         []string // of the new ones
	added, removed int      // the \n in the patches, which bound how far a line can lie from its match
	toAdd          []step   // by old line
	toDelete       []int    // likewise, the costs
	costs          []int32  // of the rest of the way, by old line and by that distance
}

// The costs of the steps. A line comes or goes most cheaply where the structure shows that one went or came. Taking out one line
// and putting in another costs less than two rewordings, so that lines which are equal are not moved into each other's cells.
const (
	costOfRewording = 8
	costOfAmending  = 6 // a line that keeps its start or its end

	costOfDeletingNew  = 5 // a line that was typed beside another, or a cell that was added to its table
	costOfDeleting     = 8
	costOfDeletingCell = 14

	costOfAddingStruck  = 2 // where an imported paragraph was deleted
	costOfAddingInstead = 4 // likewise, before a new line: with that one's deletion, more than its rewording
	costOfAdding        = 6
	costOfAddingToCell  = 13
	costOfAddingAtBlock = 16 // where deleted cells could have the line

	costOfSplitting = 3
	costOfBlock     = 2
	costOfUnknown   = 2 // for each line of a block whose words were not kept
	impossible      = math.MaxInt32 / 2
)

func (m *matching) costToDelete(i int) int {
	place := m.all[i].place()
	wasSplit := func(first int) bool {
		return first >= 0 && first+1 < len(m.all) && m.all[first].Source() == 0 && m.all[first].place().value == m.all[first+1].place().value
	}
	switch {
	case wasSplit(i-1) || wasSplit(i) || place.value != "" && place.stamp > m.oldest:
		return costOfDeletingNew
	case place.value == "":
		return costOfDeleting
	}
	return costOfDeletingCell
}

// stepToAdd puts a line before a paragraph. One that was deleted there gets its mark back, or it might take that of a cell which goes.
func (m *matching) stepToAdd(i int) step {
	isOfCells := func(b *goneBlock) bool { return !b.endsCell }
	switch p := &m.all[i]; {
	case slices.ContainsFunc(m.gone[i], isOfCells):
		return step{new: 1, cost: costOfAddingAtBlock}
	case m.struck.has(p.first.source):
		cost := costOfAddingStruck
		if m.costToDelete(i) == costOfDeletingNew && (p.From < p.To || m.added == m.removed) {
			cost = costOfAddingInstead
		}
		return step{new: 1, cost: cost, block: &goneBlock{marks: []string{p.first.inherited().encode()}}}
	case i > 0 && slices.ContainsFunc(m.gone[i-1], isOfCells):
		return step{new: 1, cost: costOfAddingAtBlock}
	case p.place().value == "":
		return step{new: 1, cost: costOfAdding}
	}
	return step{new: 1, cost: costOfAddingToCell}
}

// costToReword is given lines with their \n.
func costToReword(old, new string) int {
	const kept = 4
	switch {
	case old == new:
		return 0
	case min(len(old), len(new)) > kept && (old[:kept] == new[:kept] || strings.HasSuffix(old, new[len(new)-kept-1:])):
		return costOfAmending
	}
	return costOfRewording
}

func (m *matching) read(t Text, patches []text.Patch) {
	from, to := m.all[0].From, m.all[len(m.all)-1].To
	var result strings.Builder
	at := from
	for _, p := range patches {
		result.WriteString(t.Text(at, p.At) + p.Insert)
		at = p.At + p.Delete
		m.added, m.removed = m.added+strings.Count(p.Insert, "\n"), m.removed+indexAt(m.all, at)-indexAt(m.all, p.At)
	}
	m.old, m.new = strings.SplitAfter(t.Text(from, to), "\n"), strings.SplitAfter(result.String()+t.Text(at, to), "\n")
}

// leeway is how much further a line may lie from its match than the patches say. They take a line that went and one that came for a rewording.
const leeway = 2

func (m *matching) width() int { return m.added + m.removed + 2*leeway + 1 }

// effort counts the trial of a block's line as less than a pair.
func (m *matching) effort() int {
	tried := 0
	for _, blocks := range m.gone {
		for _, b := range blocks {
			tried += len(b.marks) * min(m.width(), max(0, len(m.new)-len(b.marks)))
		}
	}
	return len(m.old)*m.width() + tried/16
}

func (m *matching) solve() {
	for _, l := range m.new {
		m.prints = append(m.prints, Fingerprint(strings.TrimSuffix(l, "\n")))
	}
	for i := range m.all {
		m.toDelete, m.toAdd = append(m.toDelete, m.costToDelete(i)), append(m.toAdd, m.stepToAdd(i))
	}
	m.costs = make([]int32, len(m.old)*m.width())
	for i := len(m.old) - 1; i >= 0; i-- {
		for j := min(len(m.new)-1, i+m.added+leeway); j >= max(0, i-m.removed-leeway); j-- {
			m.costs[m.index(i, j)] = int32(m.bestStep(i, j).cost)
		}
	}
}

func (m *matching) index(i, j int) int { return i*m.width() + j - i + m.removed + leeway }

func (m *matching) costFrom(i, j int) int {
	switch {
	case i == len(m.old) && j == len(m.new):
		return 0
	case i >= len(m.old) || j >= len(m.new) || j-i > m.added+leeway || i-j > m.removed+leeway:
		return impossible
	}
	return int(m.costs[m.index(i, j)])
}

// A step passes some old lines and some new ones. Its cost includes the rest of the way.
type step struct {
	old, new, cost int
	block          *goneBlock
}

func (m *matching) bestStep(i, j int) step {
	best := step{cost: impossible}
	try := func(s step) {
		if s.cost += m.costFrom(i+s.old, j+s.new); s.cost < best.cost {
			best = s
		}
	}
	isBack := func(b *goneBlock) bool { return b.isBack }
	for _, b := range m.gone[i] {
		if !b.isBack && !slices.ContainsFunc(b.parts, isBack) && j+len(b.marks) < len(m.new) {
			try(step{new: len(b.marks), cost: b.costAs(m.prints[j:]), block: b})
		}
	}
	try(step{old: 1, new: 1, cost: costToReword(m.old[i], m.new[j])})
	if j+1 < len(m.new) && isSplitOf(m.old[i], m.new[j], m.new[j+1]) {
		try(step{old: 1, new: 2, cost: costOfSplitting})
	}
	try(step{old: 1, cost: m.toDelete[i]})
	try(m.toAdd[i])
	return best
}

// isSplitOf reports whether a line has the words of two others, of which neither is empty.
func isSplitOf(line, first, second string) bool {
	rest, found := strings.CutPrefix(line, strings.TrimSuffix(first, "\n"))
	return found && rest == second && len(first) > 1 && len(second) > 1
}

// costAs is that of taking the first of some lines for a block's. About half of them may have been reworded before it was deleted.
func (b *goneBlock) costAs(prints []string) int {
	if b.prints == nil {
		return costOfBlock + costOfUnknown*len(b.marks)
	}
	reworded := 0
	for i, print := range b.prints {
		if print != prints[i] {
			reworded++
		}
	}
	if reworded > (len(b.prints)+1)/2 || b.endsCell && reworded == len(b.prints) {
		return impossible
	}
	return costOfBlock*max(1, len(b.parts)) + costOfRewording*reworded
}
