package read

import (
	"maps"
	"slices"
	"sort"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A keptCount is what a count of all the paragraphs found, as a sheet's LineMemo keeps it. So most versions need no count of their own.
// It has a line for each key, in order: the key, a space, and its value.
type keptCount string

// unkept stands for a count that depends on more than a LineMemo may, or that found too much to keep.
const unkept keptCount = "?"

// memoOf is not disturbed by the records of typed references, on which no label depends.
func memoOf(s *sheet.Sheet, purpose string) text.LineMemo {
	return s.LineMemo(vocab.CitedPrefix).For(purpose)
}

// roomForCounts is the bytes that all of a document's may take.
func (d *Document) roomForCounts() int { return 4<<10 + d.Sheet.Len()/2 }

// keepCount takes the keys and the value of each paragraph with a label. Values that share a key are joined, and an empty key is left out.
func (d *Document) keepCount(memo text.LineMemo, entryOf func(i int) (keys []string, value string)) {
	memo.Keep(string(d.countToKeep(entryOf)), d.roomForCounts())
}

func (d *Document) countToKeep(entryOf func(i int) (keys []string, value string)) keptCount {
	if !d.labelsFollowMarks() {
		return unkept
	}
	values, bytes := map[string][]string{}, 0
	for i, label := range d.allLabels() {
		if label.List == nil {
			continue
		}
		keys, value := entryOf(i)
		for _, key := range keys {
			if bytes += len(key) + len(value) + 2; bytes > d.roomForCounts() {
				return unkept
			}
			if key != "" && !strings.ContainsAny(key, " \n") { // No ID has one, nor any citation's number.
				values[key] = append(values[key], value)
			}
		}
	}
	var lines strings.Builder
	lines.Grow(bytes)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		lines.WriteString(key + " " + strings.Join(values[key], " ") + "\n")
	}
	return keptCount(lines.String())
}

// valuesOf gives nothing if it lacks the key.
func (c keptCount) valuesOf(key string) string {
	lineAt := func(at int) (key, values string) {
		line, _, _ := strings.Cut(string(c[strings.LastIndexByte(string(c[:at]), '\n')+1:]), "\n")
		key, values, _ = strings.Cut(line, " ")
		return key, values
	}
	found, values := lineAt(sort.Search(len(c), func(at int) bool {
		found, _ := lineAt(at)
		return found >= key
	}))
	if found != key {
		return ""
	}
	return values
}

// labelsFollowMarks is false if an edit within one paragraph could change a label: by moving a field, or by filling one that is not counted while it is empty.
func (d *Document) labelsFollowMarks() bool {
	if len(d.Sheet.Named(listFieldName)) > 0 {
		return false
	}
	all := d.Paragraphs()
	isInList := func(p sheet.Paragraph) bool { return d.Catalog.List(d.Effective(p.Props(), "list")) != nil }
	if last := all[len(all)-1]; last.Props() == "" && isInList(last) {
		return false
	}
	return !slices.ContainsFunc(all, func(p sheet.Paragraph) bool { return isInList(p) && vocab.IsBreak(d.Sheet, p.Mark) })
}
