package writing

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// The standard lets notes have any IDs, in any order. But LibreOffice 7.4 takes the nth mark for that of the nth note, and would show
// the other side the wrong words. So a file's notes are numbered without gaps, and stored, in the order of their marks.
// Nothing of ours depends on those IDs: a reply's notes are found by their marks, in each file by itself.

// A noteOrder gives out the IDs of the footnotes, or of the endnotes, while the body is written.
type noteOrder struct {
	stored      []string        // the IDs that they have in their part
	isSeparator map[string]bool // those keep theirs
	given       map[string]int
	next        int
}

// noteOrders has one for each kind of which a file has any.
type noteOrders map[string]*noteOrder

// orderNotes gives none for a default export or the firm's copy whose marks are those of the imported file. That goes out as it came.
func (e *Exporter) orderNotes() (noteOrders, error) {
	orders, err := noteOrdersOf(e.File)
	if err != nil || len(orders) == 0 || e.clean || e.turn != nil {
		return orders, err
	}
	var marks, imported []string
	for _, l := range e.Lines {
		for _, p := range l.Pieces {
			marks = appendMarks(marks, p.Item[markup.KeyXML])
		}
	}
	original, stop := e.File.OpenAhead(e.File.MainPart)
	defer stop()
	for tags := bufio.NewReader(original); err == nil || err == bufio.ErrBufferFull; {
		var tag []byte
		if tag, err = tags.ReadSlice('>'); bytes.Contains(tag, []byte(inMarkName)) {
			imported = appendMarks(imported, string(tag))
		}
	}
	if err != io.EOF {
		return nil, err
	} else if slices.Equal(marks, imported) {
		return nil, nil
	}
	return orders, nil
}

// appendMarks adds the kind and the ID of each in some XML.
func appendMarks(marks []string, xml string) []string {
	if strings.Contains(xml, inMarkName) {
		for _, found := range noteReference.FindAllStringSubmatch(xml, -1) {
			marks = append(marks, found[2]+found[3])
		}
	}
	return marks
}

func noteOrdersOf(f wordfile.File) (orders noteOrders, err error) {
	orders = noteOrders{}
	for _, kind := range wordfile.NoteKinds {
		o := &noteOrder{isSeparator: map[string]bool{}, given: map[string]int{}, next: math.MaxInt32}
		err = cmp.Or(err, eachSeparator(f, func(n *ooxml.Node) {
			if n.Name == kind {
				o.isSeparator[strings.Clone(n.Attr("id"))] = true
			}
		}), f.Each(f.Part(kind+"s"), func(n *ooxml.Node) {
			if id := strings.Clone(n.Attr("id")); IsSeparator(n) {
				o.isSeparator[id] = true
			} else if number, _ := n.Int("id"); isNote(n) && !o.isSeparator[id] {
				o.stored, o.next = append(o.stored, id), min(o.next, number)
			}
		}))
		if len(o.stored) > 0 {
			o.next, orders[kind] = min(o.next, math.MaxInt16), o // Word keeps an ID in 32 bits.
		}
	}
	return orders, err
}

func (o *noteOrder) idFor(stored string) string {
	if o == nil || o.isSeparator[stored] {
		return stored
	}
	if _, isGiven := o.given[stored]; !isGiven {
		for o.isSeparator[strconv.Itoa(o.next)] {
			o.next++
		}
		o.given[strings.Clone(stored)], o.next = o.next, o.next+1
	}
	return strconv.Itoa(o.given[stored])
}

const inMarkName = "noteReference"

var noteReference = regexp.MustCompile(`(<(?:[\w.-]+:)?(footnote|endnote)Reference\s(?:[^>]*?\s)?(?:[\w.-]+:)?id\s*=\s*["'])([^"']*)`)

// inMarks gives the marks in some XML their new IDs.
func (orders noteOrders) inMarks(xml string) string {
	if !strings.Contains(xml, inMarkName) {
		return xml
	}
	return noteReference.ReplaceAllStringFunc(xml, func(mark string) string {
		found := noteReference.FindStringSubmatch(mark)
		return found[1] + orders[found[2]].idFor(found[3])
	})
}

// isAsStored reports whether the marks so far are those of the first notes, with the IDs that those have.
func (o *noteOrder) isAsStored() bool {
	byID := func(a, b string) int { return o.given[a] - o.given[b] }
	marked := slices.SortedFunc(maps.Keys(o.given), byID)
	return slices.Equal(marked, o.stored[:min(len(marked), len(o.stored))]) &&
		!slices.ContainsFunc(marked, func(id string) bool { return o.idFor(id) != id })
}

// sortNotes is for once the body has been written. It brings the parts into line with that, and the set of the notes that have marks.
func (orders noteOrders) sortNotes(f wordfile.File, marked map[[2]string]bool) (err error) {
	maps.DeleteFunc(orders, func(_ string, o *noteOrder) bool { return o.isAsStored() })
	if len(orders) == 0 {
		return nil
	}
	were := slices.Collect(maps.Keys(marked))
	clear(marked)
	for _, name := range were {
		marked[[2]string{name[0], orders[name[0]].idFor(name[1])}] = true
	}
	for _, kind := range wordfile.NoteKinds { // A note may have the mark of another, of either kind.
		o, notes := orders[kind], map[int]string{}
		if o == nil {
			err = cmp.Or(err, f.Amend(f.Part(kind+"s"), func(n *ooxml.Node) string { return orders.inMarks(n.Raw) }))
			continue
		}
		take := func(n *ooxml.Node) string {
			stored := n.Attr("id")
			if !isNote(n) || o.isSeparator[stored] {
				return n.Raw
			}
			id := o.idFor(stored)
			notes[o.given[stored]] += strings.Clone(orders.inMarks(WithID(n, id)))
			return ""
		}
		err = cmp.Or(err, f.Change(f.Part(kind+"s"), "", ooxml.Change{Child: take, End: func() string {
			var sorted strings.Builder
			for _, id := range slices.Sorted(maps.Keys(notes)) {
				sorted.WriteString(notes[id])
			}
			return sorted.String()
		}}))
	}
	return err
}
