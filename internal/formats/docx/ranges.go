package docx

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A bookmark, a comment's range and a range that may be edited each have two markers, which may lie in different paragraphs,
// or between paragraphs. Edits can take one and leave the other.

// A marker is the start or the end of such a range.
type marker struct {
	kind, id string
	isEnd    bool
}

const commentRange = "commentRange"

func markerOf(n *ooxml.Node) (m marker, found bool) {
	kind, isEnd := strings.CutSuffix(n.Local(), "End")
	kind = strings.TrimSuffix(kind, "Start")
	if kind != "bookmark" && kind != commentRange && kind != "perm" {
		return m, false
	}
	return marker{kind, n.Attr("id"), isEnd}, true
}

func (m marker) start() marker { return marker{m.kind, m.id, false} }

// markersIn yields those among some elements, and not those within them.
func markersIn(xml string) iter.Seq2[marker, *ooxml.Node] {
	return func(yield func(marker, *ooxml.Node) bool) {
		if !strings.Contains(xml, "Start") && !strings.Contains(xml, "End") {
			return
		}
		for n := range ooxml.Parse(xml).Children() {
			if m, found := markerOf(n); found && !yield(m, n) {
				return
			}
		}
	}
}

// A placedMarker is in a line's piece, or else before or after that line.
type placedMarker struct {
	marker
	line  int
	piece *piece
}

// completeRanges sees to it that each range goes out with both its markers, or with neither, unless the file itself had it otherwise.
func (e *exporter) completeRanges() error {
	halves := e.halves()
	if len(halves) == 0 {
		return nil
	}
	whole, err := e.wholeRanges()
	broken := map[string]bool{} // the IDs of comments
	for _, half := range halves {
		if half.kind == commentRange && whole[half.start()] {
			broken[half.id] = true
		}
	}
	if len(broken) > 0 {
		for _, r := range e.remarks {
			r.lostAnchor = broken[r.id]
		}
		e.layOut()
		halves = e.halves()
	}
	ends := map[int][]piece{}
	for _, half := range halves {
		switch {
		case !whole[half.start()]:
		case !half.isEnd && half.line < len(e.lines):
			xml := "<w:" + half.kind + `End w:id="` + ooxml.Escape(half.id) + `"/>`
			ends[half.line] = append(ends[half.line], pieceOf(property.Props{vocab.KindKey: vocab.Markup, keyXML: xml}))
		case half.piece != nil:
			*half.piece = piece{}
		default:
			e.omitted[half.marker] = true
		}
	}
	for i, pieces := range ends {
		e.lines[i].pieces = append(e.lines[i].pieces, pieces...)
	}
	return err
}

// halves gives the starts that no end would follow, and the ends that would follow no start.
func (e *exporter) halves() (halves []placedMarker) {
	e.omitted = map[marker]bool{}
	for _, r := range e.remarks {
		for _, kind := range r.reanchored {
			e.omitted[marker{commentRange, r.id, kind != commentStart}] = true
		}
	}
	e.bringInBookmarks()
	open := map[marker][]int{} // indexes of halves
	for m := range e.markers() {
		switch starts := open[m.start()]; {
		case !m.isEnd:
			open[m.marker], halves = append(starts, len(halves)), append(halves, m)
		case len(starts) == 0:
			halves = append(halves, m)
		default:
			halves[starts[len(starts)-1]], open[m.start()] = placedMarker{}, starts[:len(starts)-1]
		}
	}
	return slices.DeleteFunc(halves, func(m placedMarker) bool { return m.kind == "" })
}

// markers yields those that the body will have, in order.
func (e *exporter) markers() iter.Seq[placedMarker] {
	return func(yield func(placedMarker) bool) {
		goesOn, begun := true, map[uint64]bool{}
		visit := func(xml string, line int, p *piece) {
			for m := range markersIn(xml) {
				goesOn = goesOn && (p == nil && e.omitted[m] || yield(placedMarker{m, line, p}))
			}
		}
		for i := range e.lines {
			l := &e.lines[i]
			visitStrays := func(strays []stray, neighbour int) {
				for _, s := range strays {
					if e.hasPlaceFor(s, i, neighbour) {
						visit(s.xml, i, nil)
					}
				}
			}
			visitStrays(e.sourceOf(l).before, i-1)
			for _, c := range l.path {
				if !c.IsNew() && !begun[c.ID] {
					visit(e.doc.Definition(c.Def)[keyXML], i, nil)
				}
				begun[c.ID] = true
			}
			for j, p := range l.pieces {
				if p.item[keyRun] == "" && !vocab.OpensWrapper(p.kind) {
					visit(p.item[keyXML], i, &l.pieces[j])
				}
			}
			visitStrays(e.sourceOf(l).after, i+1)
		}
		visit(e.origin.epilogue, len(e.lines), nil)
	}
}

// hasPlaceFor reports whether there is a gap at a stray's depth between its line and a neighbour of that.
func (e *exporter) hasPlaceFor(s stray, line, neighbour int) bool {
	path := e.lines[line].path
	if s.depth >= len(path) || neighbour < 0 || neighbour == len(e.lines) {
		return s.depth <= len(path)
	}
	other := e.lines[neighbour].path
	return s.depth >= len(other) || !slices.Equal(path[:s.depth+1], other[:s.depth+1])
}

// bringInBookmarks is for those that began between paragraphs. One that no longer names the paragraph after its marker gets
// a marker where it now is, and one that has been cut gets none.
func (e *exporter) bringInBookmarks() {
	type outside struct {
		marker
		within stray
		xml    string
		source int // of the paragraph after it

		endsContainer bool // and so is written with the paragraph before
	}
	byName, repeated := map[string]outside{}, []string{}
	add := func(strays []stray, source int, endsContainer bool) {
		for _, s := range strays {
			for m, n := range markersIn(s.xml) {
				if name := n.Attr("name"); name != "" && source <= len(e.origin.sources) {
					if _, found := byName[name]; found {
						repeated = append(repeated, name)
					}
					byName[name] = outside{m, s, n.Raw, source, endsContainer}
				}
			}
		}
	}
	for i, s := range e.origin.sources {
		add(s.before, i+1, false)
		add(s.after, i+2, true)
	}
	for _, name := range repeated {
		delete(byName, name)
	}
	if len(byName) == 0 {
		return
	}
	for _, b := range byName {
		e.omitted[b.marker] = true
	}
	isBefore := func(b outside, i int) bool {
		if b.endsContainer {
			return i > 0 && e.lines[i-1].source == b.source-1 && e.hasPlaceFor(b.within, i-1, i)
		}
		return e.lines[i].source == b.source && e.hasPlaceFor(b.within, i, i-1)
	}
	for i, l := range e.lines {
		for j, p := range l.pieces {
			b, found := byName[p.item[vocab.TargetKey]]
			switch {
			case !found || p.kind != vocab.Bookmark || p.item[keyXML] != "":
			case isBefore(b, i):
				delete(e.omitted, b.marker)
			default:
				l.pieces[j].item = p.item.With(property.Props{keyXML: b.xml})
			}
		}
	}
}

// withoutOmitted is for whole elements that lie outside the paragraphs.
func (e *exporter) withoutOmitted(xml string) string {
	rest, _ := cutMarkers(xml, func(m marker) bool { return e.omitted[m] })
	return rest
}

// cutMarkers takes some out from among whole elements.
func cutMarkers(xml string, goes func(marker) bool) (rest, markers string) {
	var kept, cut strings.Builder
	for m, n := range markersIn(xml) {
		if goes(m) {
			before, after, _ := strings.Cut(xml, n.Raw)
			kept.WriteString(before)
			cut.WriteString(n.Raw)
			xml = after
		}
	}
	return kept.String() + xml, cut.String()
}

// wholeRanges gives the starts of those that had both their markers in the file, in order.
func (e *exporter) wholeRanges() (whole map[marker]bool, err error) {
	part, err := e.file.Open(e.file.main)
	whole, tags := map[marker]bool{}, bufio.NewReader(part)
	for err == nil || err == bufio.ErrBufferFull {
		var tag []byte
		tag, err = tags.ReadSlice('>')
		tag = tag[max(0, bytes.LastIndexByte(tag, '<')):]
		if !bytes.Contains(tag, []byte("Start")) && !bytes.Contains(tag, []byte("End")) {
			continue
		}
		for m := range markersIn(strings.TrimRight(string(tag), "/>") + "/>") {
			if _, hasStart := whole[m.start()]; hasStart || !m.isEnd {
				whole[m.start()] = m.isEnd
			}
		}
		err = cmp.Or(e.ctx.Err(), err)
	}
	if err == io.EOF {
		err = nil
	}
	return whole, err
}
