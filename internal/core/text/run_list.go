package text

import (
	"iter"
	"math"
	"slices"
	"sort"
)

// runList gives a value to each of the characters that a leaf stores, deleted or not.
// Those beyond the last run have the zero value. No run is empty, and neighbours differ.
type runList[T comparable] []storedRun[T]

type storedRun[T comparable] struct {
	end   int32
	value T
}

// start is where the run at an index begins, or would.
func (l runList[T]) start(i int) int {
	if i == 0 {
		return 0
	}
	return int(l[i-1].end)
}

func (l runList[T]) end() int { return l.start(len(l)) }

// find returns the index of the run that holds a character, or else the number of runs.
func (l runList[T]) find(char int) int {
	return sort.Search(len(l), func(i int) bool { return int(l[i].end) > char })
}

func (l runList[T]) at(char int) (value T) {
	if i := l.find(char); i < len(l) {
		return l[i].value
	}
	return value
}

// between yields the runs that cover [from, to), cut to that range, each with its end.
func (l runList[T]) between(from, to int) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for i := l.find(from); from < to; i++ {
			var value T
			if from = to; i < len(l) {
				from, value = min(to, int(l[i].end)), l[i].value
			}
			if !yield(from, value) {
				return
			}
		}
	}
}

// extended gives a value to the characters from the list's end to a later one, if there are any.
func (l runList[T]) extended(end int, value T) runList[T] {
	if end <= l.end() {
		return l
	}
	if last := len(l) - 1; last >= 0 && l[last].value == value {
		l[last].end = int32(end)
		return l
	}
	return append(l, storedRun[T]{int32(end), value})
}

// trimmed drops a last run that says nothing.
func (l runList[T]) trimmed() runList[T] {
	var zero T
	if last := len(l) - 1; last >= 0 && l[last].value == zero {
		return l[:last]
	}
	return l
}

// packed is trimmed for a list that is likely to stay as it is. It gives back spare room.
func (l runList[T]) packed() runList[T] {
	if l = l.trimmed(); len(l) == 0 {
		return nil
	}
	return shrinkToFit(l)
}

// update changes the values of the characters [from, to).
func (l *runList[T]) update(from, to int, change func(T) T) {
	if from >= to {
		return
	}
	// The runs on either side are written again too, since the new ones may join them.
	old := *l
	first, last := max(old.find(from)-1, 0), min(old.find(to)+1, len(old))
	middle := make(runList[T], 0, 8)
	for end, value := range old.between(old.start(first), from) {
		middle = middle.extended(end, value)
	}
	for end, value := range old.between(from, to) {
		middle = middle.extended(end, change(value))
	}
	for end, value := range old.between(to, old.start(last)) {
		middle = middle.extended(end, value)
	}
	if last == len(old) {
		middle = middle.trimmed()
	}
	if more := len(middle) - (last - first); more > 0 {
		*l = insertSpace(old, last, more)
	} else {
		*l = slices.Delete(old, last+more, last)
	}
	copy((*l)[first:], middle)
}

func (l *runList[T]) set(from, to int, value T) { l.update(from, to, func(T) T { return value }) }

// makeRoom adds count characters, which have the zero value, before the one at an index.
func (l *runList[T]) makeRoom(at, count int) {
	if at >= l.end() {
		return
	}
	for i := l.find(at); i < len(*l); i++ {
		(*l)[i].end += int32(count)
	}
	var zero T
	l.set(at, at+count, zero)
}

// cut returns the runs of the characters [from, to), as a list of their own.
func (l runList[T]) cut(from, to int) (part runList[T]) {
	for end, value := range l.between(from, min(to, l.end())) {
		part = part.extended(end-from, value)
	}
	return part.packed()
}

// joined returns a new list, in which another's runs follow from a character on.
func (l runList[T]) joined(at int, next runList[T]) runList[T] {
	var zero T
	both := slices.Clone(l).extended(at, zero)
	for _, r := range next {
		both = both.extended(at+int(r.end), r.value)
	}
	return both.packed()
}

// closeUp removes the characters that are purged.
func (l *runList[T]) closeUp(purged purgedRuns) {
	kept := (*l)[:0]
	for _, r := range *l {
		kept = kept.extended(purged.after(slotOf(int(r.end), 0)).char(), r.value)
	}
	clear((*l)[len(kept):])
	*l = kept.packed()
}

// endAt returns the end of the run that holds a character. That of the characters beyond the last run has none.
func (l runList[T]) endAt(char int) int {
	if i := l.find(char); i < len(l) {
		return int(l[i].end)
	}
	return math.MaxInt
}

// runCursor reads a list at characters that never fall.
type runCursor[T comparable] struct{ rest runList[T] }

// advanceTo gives a character's value, and the end of its run as endAt does.
func (c *runCursor[T]) advanceTo(char int) (value T, end int) {
	for len(c.rest) > 0 && int(c.rest[0].end) <= char {
		c.rest = c.rest[1:]
	}
	if len(c.rest) == 0 {
		return value, math.MaxInt
	}
	return c.rest[0].value, int(c.rest[0].end)
}
