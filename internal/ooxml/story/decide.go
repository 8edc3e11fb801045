package story

import (
	"cmp"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A Verdict is what has become of a tracked change.
type Verdict uint8

const (
	Pending Verdict = iota
	Accepted
	Rejected
)

// Decide writes an element as Word would after accepting and rejecting some of its tracked changes.
// If it decides any, the moves that are left become deletions and insertions.
func Decide(holder *ooxml.Node, verdictOn func(index int, element *ooxml.Node) Verdict) string {
	d := decider{verdicts: map[*ooxml.Node]Verdict{}}
	for i, n := range trackedIn(holder) {
		if verdict := verdictOn(i, n); verdict != Pending {
			d.verdicts[n] = verdict
		}
	}
	if len(d.verdicts) == 0 {
		return holder.Raw
	}
	d.node(holder, false)
	return string(d.out)
}

type decider struct {
	verdicts      map[*ooxml.Node]Verdict
	out           []byte
	kept, dropped int // runs and rows
}

func (d *decider) write(xml string) { d.out = append(d.out, xml...) }

// takesAway is true of an accepted deletion, and of a rejected insertion.
func (d *decider) takesAway(n *ooxml.Node) bool {
	return IsDeletion(n.Name) && d.verdicts[n] == Accepted || IsInsertion(n.Name) && d.verdicts[n] == Rejected
}

// goes is for a row, a cell or a paragraph's end.
func (d *decider) goes(n *ooxml.Node) bool {
	return slices.ContainsFunc(slices.Collect(marksOf(n)), d.takesAway)
}

// These give the names that elements have outside a pending deletion, and within one.
var (
	keptNames    = map[string]string{"delText": "t", "delInstrText": "instrText", "moveTo": "ins", "moveFrom": "del"}
	deletedNames = map[string]string{"t": "delText", "instrText": "delInstrText"}
)

func (d *decider) node(n *ooxml.Node, isDeleted bool) {
	switch {
	case n.Name == "":
		d.write(n.Raw)
	case strings.HasPrefix(n.Name, "move") && isMarker(n), n.Name == "rPrChange" && d.verdicts[n] == Accepted:
	case n.Name == "rPr" && d.verdicts[n.Child("rPrChange")] == Rejected:
		d.children(n.Child("rPrChange"), isDeleted)
	case d.takesAway(n), n.Name != "p" && d.goes(n):
		d.dropped++
		d.remains(n)
	case d.verdicts[n] != Pending:
		d.children(n, isDeleted)
	default:
		d.element(n, isDeleted)
	}
}

// element leaves out a table, a link or a field that has lost all that it held.
func (d *decider) element(n *ooxml.Node, isDeleted bool) {
	before, name := *d, cmp.Or(keptNames[n.Name], n.Name)
	if isDeleted {
		name = cmp.Or(deletedNames[name], name)
	}
	if n.Name == "r" || n.Name == "tr" {
		d.kept++
	}
	d.write("<" + n.Prefix() + strings.Replace(n.Tag[1+len(n.Prefix()):], n.Name, name, 1))
	if n.IsEmpty() {
		return
	}
	d.children(n, isDeleted || IsDeletion(n.Name))
	d.write("</" + n.Prefix() + name[strings.IndexByte(name, ':')+1:] + ">")
	if isEmptied := d.dropped > before.dropped && d.kept == before.kept; isEmptied && (name == "tbl" || name == "hyperlink" || name == "fldSimple") {
		d.out = d.out[:len(before.out)]
	}
}

// children joins a paragraph whose end goes to the next, whose properties it then has.
func (d *decider) children(holder *ooxml.Node, isDeleted bool) {
	var joined []*ooxml.Node
	for n := range holder.Children() {
		switch {
		case n.Name == "p" && d.goes(n) && canJoinNext(n):
			joined = append(joined, contentOf(n)...)
		case len(joined) == 0:
			d.node(n, isDeleted)
		case n.Name != "p":
			joined = append(joined, n)
		default:
			d.write(n.Open())
			d.node(cmp.Or(n.Child("pPr"), &ooxml.Node{}), isDeleted)
			for _, content := range append(joined, contentOf(n)...) {
				d.node(content, isDeleted)
			}
			d.write(n.Close())
			joined = nil
		}
	}
}

func contentOf(p *ooxml.Node) []*ooxml.Node {
	return slices.DeleteFunc(slices.Collect(p.Children()), func(n *ooxml.Node) bool { return n.Name == "pPr" })
}

// remains writes what must outlive the words around it: a note's own number, and the markers whose other ends may lie elsewhere.
func (d *decider) remains(gone *ooxml.Node) {
	gone.Walk(func(n *ooxml.Node) bool {
		if isMarker(n) {
			d.node(n, false)
		}
		mark := cmp.Or(n.Child("footnoteRef"), n.Child("endnoteRef"), n.Child("commentReference"))
		if mark != nil && insertsOrDeletes(gone) {
			d.write(n.Open() + cmp.Or(n.Child("rPr"), &ooxml.Node{}).Raw + mark.Raw + n.Close())
		}
		return n.Name != "r"
	})
}

// Reversed writes an insertion as a deletion of the same content, or a deletion as an insertion. It is given the start tag to rename.
func Reversed(change *ooxml.Node, tag string) string {
	name, d := map[string]string{"ins": "del", "del": "ins"}[change.Name], decider{}
	if d.write(strings.Replace(tag, change.Name, name, 1)); !change.IsEmpty() {
		d.children(change, name == "del")
		d.write("</" + change.Prefix() + name + ">")
	}
	return string(d.out)
}
