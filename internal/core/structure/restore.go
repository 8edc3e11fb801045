package structure

import (
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A restore guesses nothing about structure. Its patches make the text the earlier one, and then each paragraph, character and item
// is given what the earlier version had at that offset. So it is right whichever of two equal lines the patches kept.
// That choice matters only to comments, authors and concurrent edits, for whose sake the paragraphs that both versions have are kept.

// A Comparison gives the patches that turn one text into another. It may take a share of the work that is allowed for all of a restore's.
type Comparison func(old, new string, share float64) []text.Patch

var errOtherImport = problem.New(problem.OutOfRange, "that version is of another Word file, which was imported under this name at the same time: restore a later one")

// Restore makes the edit that brings back an earlier version of the same document. It depends only on that, on the version that
// d was opened on, and on the edit's ID.
func (d *Document) Restore(id string, earlier *Snapshot, compare Comparison) (Edit, error) {
	if earlier.imported != 0 && earlier.imported != d.importID() {
		return Edit{}, errOtherImport
	}
	r := restorer{plan: d.newPlan(id), earlier: earlier}
	r.work = math.MinInt // RestoreBytes allows for every paragraph.
	if err := r.makeDrafts(r.patches(compare)); err != nil {
		return Edit{}, err
	}
	r.findTouched()
	r.restoreItems()
	r.restoreMarks()
	r.restoreFormats()
	r.restoreUpdates()
	r.rememberRows()
	return r.finish(), nil
}

// RestoreBytes is about the most memory that Restore takes, beyond what it takes to read the document.
func (d *Document) RestoreBytes(earlierText string) int {
	return d.text.Len() + 2*ParagraphBytes*(1+strings.Count(earlierText, "\n"))
}

type restorer struct {
	*plan
	earlier *Snapshot
	touched []bool // by paragraph at the base: a patch reaches it
	growths []int  // by patch: what those before it add to the text. There is one more, for them all
}

// patches compares what lies between the \n that both versions have.
func (r *restorer) patches(compare Comparison) (patches []text.Patch) {
	type difference struct {
		at       int
		old, new string
	}
	var differences []difference
	bytes := 0
	old, new := lineCutter{rest: r.text.Text(0, r.text.Len())}, lineCutter{rest: r.earlier.Text}
	last := &twin{old: len(r.paragraphs) - 1, new: len(r.earlier.paragraphs) - 1}
	for _, same := range append(commonParagraphs(r.paragraphs, r.earlier.paragraphs), last) {
		at := r.paragraphs[old.passed].From
		if d := (difference{at, old.through(same.old), new.through(same.new)}); d.old != d.new {
			differences, bytes = append(differences, d), bytes+len(d.old)+len(d.new)
		}
	}
	for _, d := range differences {
		for _, p := range compare(d.old, d.new, float64(len(d.old)+len(d.new))/float64(bytes)) {
			p.At += d.at
			patches = append(patches, p)
		}
	}
	return patches
}

// A lineCutter hands out a text in pieces of whole lines.
type lineCutter struct {
	rest   string
	passed int
}

// through gives the lines that are left up to one, without its \n.
func (c *lineCutter) through(line int) string {
	start, length := c.rest, -1
	for ; c.passed <= line; c.passed++ {
		var words string
		words, c.rest, _ = strings.Cut(c.rest, "\n")
		length += len(words) + 1
	}
	return start[:length]
}

// commonParagraphs knows a paragraph by its number in the import, or else as the last of so many in its cell. It leaves out the two last lines.
func commonParagraphs(old, new []Paragraph) []*twin {
	bySource, byCell := map[int]int{}, map[cellEnd]int{}
	for i, end := range cellEnds(old) {
		bySource[old[i].Source()], byCell[end] = i, i
	}
	delete(bySource, 0)
	delete(byCell, cellEnd{})
	var chain twinChain
	for j, end := range cellEnds(new) {
		i, found := bySource[new[j].Source()]
		if !found {
			i, found = byCell[end]
		}
		if found {
			chain.add(i, j)
		}
	}
	return chain.longest()
}

// A cellEnd is the zero value for a paragraph that ends no cell.
type cellEnd struct {
	path       string
	paragraphs int
}

func cellEnds(all []Paragraph) []cellEnd {
	ends, count := make([]cellEnd, len(all)-1), 0
	for i := range ends {
		if count++; all[i].place() != all[i+1].place() {
			if all[i].place() != "" {
				ends[i] = cellEnd{all[i].place(), count}
			}
			count = 0
		}
	}
	return ends
}

// place is a paragraph's encoded Path.
func (p *Paragraph) place() string {
	path, _ := p.mark.changed(pathKey)
	return path
}

func (r *restorer) findTouched() {
	r.touched, r.growths = make([]bool, len(r.paragraphs)), []int{0}
	for i, p := range r.edit.Patches {
		for k, last := r.IndexAt(p.At), r.IndexAt(p.At+p.Delete); k <= last; k++ {
			r.touched[k] = true
		}
		r.growths = append(r.growths, r.growths[i]+utf8.RuneCountInString(p.Insert)-p.Delete)
	}
}

// moved is where an offset of the base will lie, if no patch deletes on both sides of it.
func (r *restorer) moved(offset int) int {
	patches := r.edit.Patches
	return offset + r.growths[sort.Search(len(patches), func(i int) bool { return patches[i].At >= offset })]
}

// restoreMarks has the drafts look like the earlier paragraphs, with which they now go one for one.
func (r *restorer) restoreMarks() {
	stamp := r.nextStamp()
	for i := range r.drafts {
		d, wanted := &r.drafts[i], &r.earlier.paragraphs[i]
		changes := r.changesTo(d.mark, wanted.mark, stamp)
		differs := len(changes) > 0 || d.mark.def != wanted.mark.def || d.mark.source != wanted.mark.source
		if isLastAndEmpty := i == len(r.drafts)-1 && d.From == d.To; isLastAndEmpty && !wanted.marked {
			r.edit.Unpins, d.disturbed = append(r.edit.Unpins, r.marks[d.base]...), d.disturbed || d.marked || r.touched[d.base]
		} else if differs || d.changed || !d.marked && (r.touched[d.base] || isLastAndEmpty) {
			d.mark, d.changed = wanted.mark.with(changes...), true
		}
	}
}

// changesTo gives those that undo one mark's differences from another. A concurrent change of that mark repeats the rest of it, so they need a later stamp.
func (r *restorer) changesTo(now, wanted mark, stamp stamp) (changes []change) {
	for _, c := range slices.Concat(now.changes, wanted.changes) {
		if value := r.own(&Paragraph{mark: wanted}, c.key); value != r.own(&Paragraph{mark: now}, c.key) {
			changes = append(changes, change{c.key, value, stamp})
		}
	}
	return changes
}

// restoreFormats paints the words that come back, unless they are sure to look right anyway, and those that stay but look different.
func (r *restorer) restoreFormats() {
	now, then := runList(r.Runs(0, r.text.Len())), runList(r.earlier.runs)
	var wrong stretches // of the new text
	compare := func(from, to int, format Format) {
		for _, run := range then.within(from, to) {
			if !format.equal(run.Format) {
				wrong = append(wrong, stretch{max(from, run.From), min(to, run.To)})
			}
		}
	}
	passed := 0
	keep := func(to, growth int) {
		for _, run := range now.within(passed, to) {
			compare(max(passed, run.From)+growth, min(to, run.To)+growth, run.Format)
		}
	}
	for i, p := range r.edit.Patches {
		keep(p.At, r.growths[i])
		passed = p.At + p.Delete
		from, to := p.At+r.growths[i], passed+r.growths[i+1]
		first, last := r.paragraphAt(p.At), r.paragraphAt(passed)
		switch around := now.within(p.At-1, passed+1); {
		case (first != last || strings.Contains(p.Insert, "\n")) && r.hasLooseBoundary(first.From, last.To):
			wrong = append(wrong, stretch{min(from, r.moved(first.From)), max(to, r.moved(last.To))})
		case len(around) == 1 && first.From < p.At && passed < first.To:
			compare(from, to, around[0].Format)
		default:
			wrong = append(wrong, stretch{from, to})
		}
	}
	keep(r.text.Len(), r.growths[len(r.edit.Patches)])
	r.paintAs(then, wrong.with(nil))
}

// hasLooseBoundary looks for a soft one whose character is gone. Where that lies depends on where its paragraph begins.
func (r *restorer) hasLooseBoundary(from, to int) bool {
	for pin := range r.text.Pins(from, to, text.KindsOf(kindBase, kindLayer)) {
		if pin.Dead && pin.Side == text.Right {
			return true
		}
	}
	return false
}

// within gives the runs that have a character in a range.
func (runs runList) within(from, to int) runList {
	if from >= to {
		return nil
	}
	runs = runs[sort.Search(len(runs), func(i int) bool { return runs[i].To > from }):]
	return runs[:sort.Search(len(runs), func(i int) bool { return runs[i].From >= to })]
}

// paintAs adds one layer, which gives some stretches the formats of some runs.
func (r *restorer) paintAs(runs runList, all stretches) {
	layer, index := r.nextStamp(), 0
	boundary := func(at int, with paint) {
		r.edit.Pins = appendAnchor(r.edit.Pins, kindLayer, anchor{group: layer, index: index, at: at, data: with.encode()}, !r.startsDraft(at))
		index++
	}
	for _, s := range all.within(0, r.drafts[len(r.drafts)-1].To) {
		for _, run := range runs.within(s.from, s.to) {
			boundary(max(s.from, run.From), paint{covers: true, Format: run.Format})
		}
		boundary(s.to, paint{})
	}
}

func (p *plan) startsDraft(offset int) bool { return p.drafts[p.draftAt(offset)].From == offset }

// restoreUpdates brings back the record of which references' words are not a person's.
func (r *restorer) restoreUpdates() {
	if slices.Equal(r.updates(), r.earlier.updated) {
		return
	}
	for pin := range r.text.Pins(0, 0, text.KindsOf(kindUpdated)) {
		r.unpin(pin)
	}
	for _, data := range r.earlier.updated {
		r.edit.Pins = append(r.edit.Pins, text.Pin{Kind: kindUpdated, Data: data})
	}
}

func (p *plan) unpin(pin text.PlacedPin) {
	p.edit.Unpins = append(p.edit.Unpins, text.Unpin{ID: pin.ID, At: pin.At})
}

// rememberRows lets a revert bring back the cells that the restore deletes.
func (r *restorer) rememberRows() {
	for i, p := range r.edit.Patches {
		first, next := r.IndexAt(p.At), r.IndexAt(p.At+p.Delete)
		isWhole := p.Insert == "" && r.paragraphs[first].From == p.At && r.paragraphs[next].From == p.At+p.Delete
		if isWhole && slices.ContainsFunc(r.paragraphs[first:next], func(p Paragraph) bool { return p.place() != "" }) {
			r.rememberBlock(&Block{First: first, Last: next - 1}, p.At+r.growths[i])
		}
	}
}
