package operation

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/problem"
)

func isAboutCitation(op Operation) bool { return strings.HasPrefix(op.ID, read.CitationPrefix) }

// checkCitation deals with a typed reference that is listed. Placing it makes it a live one.
func (p *planner) checkCitation(op Operation) error {
	d := p.current()
	if d.citations == nil {
		d.citations = d.CitationsToCheck()
	}
	p.work += len(d.citations)
	i := slices.IndexFunc(d.citations, func(it read.Item) bool { return it.ID == op.ID })
	if i < 0 {
		return errNoSuch(op.ID)
	}
	switch op.From, op.To = *d.citations[i].At, d.citations[i].To; op.Op {
	case "confirm":
		d.ConfirmCitation(p.Plan, op.From)
		return nil
	case "place":
		return p.addReference(op, numbering.BareNumber(d.PlaceInList(op.At).InFull()))
	}
	return problem.New(problem.OutOfRange, "%.40q is some words: confirm or place it, or change them", op.ID)
}

func (p *planner) checkUnrecorded(op Operation) error {
	if op.Op != "confirm" {
		return problem.New(problem.OutOfRange, "%.40q lies where it cannot be changed here: confirm it, bring its clause back, or change it in Word", op.ID)
	}
	read.ConfirmUnrecorded(p.Plan, op.ID)
	return nil
}
