package docx

import (
	"bytes"

	"quillmesh.dev/quillmesh/internal/front/docx/ooxml"
)

// alternatives are the forms in which a file offers one object to different programs. A reviewer is shown the words of
// the first, so the others may only repeat those.
type alternatives struct {
	outer    *alternatives
	first    []byte // the words that have gone out of the first form
	isRepeat bool   // another is being written
	rest     []byte // what that has yet to repeat
}

// admits reports whether some words may go out next. Outside any alternatives, all may.
func (a *alternatives) admits(words string) (ok bool) {
	switch {
	case a == nil:
		return true
	case a.isRepeat:
		a.rest, ok = bytes.CutPrefix(a.rest, []byte(words))
	case a.outer.admits(words):
		a.first, ok = append(a.first, words...), true
	}
	return ok
}

// alternatives writes the next node, an AlternateContent. It has visit write the content of each form.
func (s *sieve) alternatives(visit func(*ooxml.Node)) {
	holder, a := s.in.Enter(), &alternatives{outer: s.within}
	s.write(listedTag(holder))
	s.within = a
	forms, mayBeSymbol := 0, holder.Name == "mc:AlternateContent"
	for form := s.in.Peek(); form != nil; form = s.in.Peek() {
		if form.Local() != "Choice" && form.Local() != "Fallback" {
			s.in.Next()
			continue
		}
		s.write(listedTag(s.in.Enter()))
		a.isRepeat, a.rest = forms > 0 || form.Local() == "Fallback", a.first
		for n := s.in.Peek(); n != nil; n = s.in.Peek() {
			// A symbol's text to fall back on is in the agreed text: see charactersOf.
			isSymbol := mayBeSymbol && len(a.first) == 0 && form.Name == "mc:Fallback" && n.Name == "t"
			if isSymbol {
				s.within, mayBeSymbol = a.outer, false
			}
			visit(n)
			s.within = a
		}
		s.write(s.in.Leave())
		forms++
	}
	s.within = a.outer
	s.write(s.in.Leave())
}
