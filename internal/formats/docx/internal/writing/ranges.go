package writing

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
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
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
	piece *wordfile.Piece
}

// completeRanges sees to it that each range goes out with both its markers, or with neither, unless the file itself had it otherwise.
func (e *Exporter) completeRanges() error {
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
	ends := map[int][]wordfile.Piece{}
	for _, half := range halves {
		switch {
		case !whole[half.start()]:
		case !half.isEnd && half.line < len(e.Lines):
			xml := "<w:" + half.kind + `End w:id="` + ooxml.Escape(half.id) + `"/>`
			ends[half.line] = append(ends[half.line], PieceOf(property.Props{vocab.KindKey: vocab.Markup, markup.KeyXML: xml}))
		case half.piece != nil:
			*half.piece = wordfile.Piece{}
		default:
			e.omitted[half.marker] = true
		}
	}
	for i, pieces := range ends {
		e.Lines[i].Pieces = append(e.Lines[i].Pieces, pieces...)
	}
	return err
}

// halves gives the starts that no end would follow, and the ends that would follow no start.
func (e *Exporter) halves() (halves []placedMarker) {
	e.omitted = map[marker]bool{}
	for _, r := range e.remarks {
		for _, kind := range r.reanchored {
			e.omitted[marker{commentRange, r.id, kind != reading.CommentStart}] = true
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
func (e *Exporter) markers() iter.Seq[placedMarker] {
	return func(yield func(placedMarker) bool) {
		goesOn, begun := true, map[uint64]bool{}
		visit := func(xml string, line int, p *wordfile.Piece) {
			for m := range markersIn(xml) {
				goesOn = goesOn && (p == nil && e.omitted[m] || yield(placedMarker{m, line, p}))
			}
		}
		for i := range e.Lines {
			l := &e.Lines[i]
			visitStrays := func(strays []wordfile.Stray, neighbour int) {
				for _, s := range strays {
					if e.hasPlaceFor(s, i, neighbour) {
						visit(s.XML, i, nil)
					}
				}
			}
			visitStrays(e.sourceOf(l).Before, i-1)
			for _, c := range l.Path {
				if !c.IsNew() && !begun[c.ID] {
					visit(e.Doc.Definition(c.Def)[markup.KeyXML], i, nil)
				}
				begun[c.ID] = true
			}
			for j, p := range l.Pieces {
				if p.Item[markup.KeyRun] == "" && !vocab.OpensWrapper(p.Kind) {
					visit(p.Item[markup.KeyXML], i, &l.Pieces[j])
				}
			}
			visitStrays(e.sourceOf(l).After, i+1)
		}
		visit(e.Origin.Epilogue, len(e.Lines), nil)
	}
}

// hasPlaceFor reports whether there is a gap at a stray's depth between its line and a neighbour of that.
func (e *Exporter) hasPlaceFor(s wordfile.Stray, line, neighbour int) bool {
	path := e.Lines[line].Path
	if s.Depth >= len(path) || neighbour < 0 || neighbour == len(e.Lines) {
		return s.Depth <= len(path)
	}
	other := e.Lines[neighbour].Path
	return s.Depth >= len(other) || !slices.Equal(path[:s.Depth+1], other[:s.Depth+1])
}

// bringInBookmarks is for those that began between paragraphs. One that no longer names the paragraph after its marker gets
// a marker where it now is, and one that has been cut gets none.
func (e *Exporter) bringInBookmarks() {
	type outside struct {
		marker
		within wordfile.Stray
		xml    string
		source int // of the paragraph after it

		endsContainer bool // and so is written with the paragraph before
	}
	byName, repeated := map[string]outside{}, []string{}
	add := func(strays []wordfile.Stray, source int, endsContainer bool) {
		for _, s := range strays {
			for m, n := range markersIn(s.XML) {
				if name := n.Attr("name"); name != "" && source <= len(e.Origin.Sources) {
					if _, found := byName[name]; found {
						repeated = append(repeated, name)
					}
					byName[name] = outside{m, s, n.Raw, source, endsContainer}
				}
			}
		}
	}
	for i, s := range e.Origin.Sources {
		add(s.Before, i+1, false)
		add(s.After, i+2, true)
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
			return i > 0 && e.Lines[i-1].Source == b.source-1 && e.hasPlaceFor(b.within, i-1, i)
		}
		return e.Lines[i].Source == b.source && e.hasPlaceFor(b.within, i, i-1)
	}
	for i, l := range e.Lines {
		for j, p := range l.Pieces {
			b, found := byName[p.Item[vocab.TargetKey]]
			switch {
			case !found || p.Kind != vocab.Bookmark || p.Item[markup.KeyXML] != "":
			case isBefore(b, i):
				delete(e.omitted, b.marker)
			default:
				l.Pieces[j].Item = p.Item.With(property.Props{markup.KeyXML: b.xml})
			}
		}
	}
}

// withoutOmitted is for whole elements that lie outside the paragraphs.
func (e *Exporter) withoutOmitted(xml string) string {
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
func (e *Exporter) wholeRanges() (whole map[marker]bool, err error) {
	part, err := e.File.Open(e.File.MainPart)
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
