package sheet

import "quillmesh.dev/quillmesh/internal/core/text"

// A property is set under a paragraph's ID, which only one part has if a concurrent edit splits the paragraph.
// One that must hold for every part is also painted on the whole line, and so reaches any \n that is put there meanwhile.

// spreadKey is that paint's key. Only a stored mark has it.
const spreadKey = propsKey + "s"

// SpreadProperty is SetProperty, but also for those parts. It spares any that has a value of its own, such as a pasted cell.
func (p *Plan) SpreadProperty(at int, name, value string) {
	line := p.ParagraphAt(at)
	p.SetProperty(at, name, value)
	change := Props("").With("name", name).With("was", line.Props().Get(name)).With("is", value)
	p.draft.paint(line.From, min(line.To+1, p.Len()), spreadKey, string(change))
}

// withSpread moves what has been spread over a stored mark into its properties.
func (m Mark) withSpread() Mark {
	change := Props(text.Look(m).Get(spreadKey))
	if change == "" {
		return m
	}
	m = Mark(text.Look(m).With(spreadKey, ""))
	if name := change.Get("name"); m.Props().Get(name) == change.Get("was") {
		return m.WithProps(m.Props().With(name, change.Get("is")))
	}
	return m
}
