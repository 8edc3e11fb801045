package docx

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/docx/ooxml"
)

// A line is a paragraph as Word shows it, with the tracked changes in it.
type line struct {
	paragraph structure.Paragraph
	pieces    []piece
	mark      tracking // of its end
	section   string   // the properties of the section that it ends, if any
	adopted   []string // what lay beside the paragraphs whose place it took, within a table or a control
}

// A piece is some characters of one format, or an item.
type piece struct {
	tracking
	text   string
	format *structure.Format
	item   structure.Props
	edited bool // the item ends a field or a control whose words someone has changed
}

// An alteration is one patch of a suggestion, or the new text of a reference.
type alteration struct {
	from, to int
	inserted structure.Fragment
	by       *revision     // nil for a reference
	detail   *changeDetail // nil unless it was imported

	// For a new one:
	ends  []structure.Paragraph // what each of its \n ends
	parts []*alteration         // what is written for it: see fitToCells
	row   uint64                // the one that it deletes, if any
}

// An event is something of no width in the agreed text. At one offset they go by rank, and then by order.
type event struct {
	at, rank, order int
	item            structure.Props
	insertion       *alteration
}

const (
	rankCommentEnd = iota - 2
	rankReplacement
	rankImported
	rankCommentStart
)

// composer weaves the suggestions and the comments into the agreed text.
type composer struct {
	doc         *structure.Document
	alterations []*alteration // in order, and none overlaps another
	removed     map[int]*revision
	edited      map[int]bool // by the Order of a field's last item
	lines       []line
	current     line
}

// alterationsOf returns those that Word can show. It cannot show rivals, so a suggestion that is
// outdated, or that overlaps an older one, becomes a comment. So does one that would give a table other cells, and any reason.
func alterationsOf(doc *structure.Document, suggestions []*review.Suggestion) (parts []*alteration, comments []*review.Comment) {
	var shown []*alteration
	suggestions = slices.Clone(suggestions)
	isNew := func(s *review.Suggestion) int64 { return s.UnixMS * int64(1-min(1, len(s.Extra))) }
	slices.SortStableFunc(suggestions, func(a, b *review.Suggestion) int { return cmp.Compare(isNew(a), isNew(b)) })
	for _, s := range suggestions {
		if s.Outdated {
			comments = append(comments, asComment(s, "the words have changed since"))
			continue
		}
		switch own := ownAlterations(doc, s); {
		case s.Extra == "" && !fitAllToCells(doc, own):
			comments = append(comments, asComment(s, "tracked changes cannot show what it does to the table"))
		case slices.ContainsFunc(own, func(a *alteration) bool { return overlaps(shown, a) }):
			comments = append(comments, asComment(s, "another suggestion changes the same words"))
		default:
			for _, a := range own {
				shown = insertAlteration(shown, a)
			}
			if s.Extra == "" && s.Reason != "" {
				comments = append(comments, commentOn(s, "Reason for this suggestion: "+s.Reason))
			}
		}
	}
	for _, a := range shown {
		if a.detail != nil {
			parts = append(parts, a)
		}
		parts = append(parts, a.parts...)
	}
	return parts, comments
}

// nameOf is that of a suggestion's author, as the file had it if it came from one.
func nameOf(s *review.Suggestion) string {
	if s.Extra == "" {
		return s.Author.Name
	}
	return strings.TrimSuffix(s.Author.Name, fromFile)
}

func ownAlterations(doc *structure.Document, s *review.Suggestion) (own []*alteration) {
	var accepted structure.Edit
	growth := 0
	by := &revision{nameOf(s), s.UnixMS}
	for _, g := range s.Guards {
		if s.Extra != "" {
			detail := decodeDetail(s.Extra)
			a := &alteration{from: g.From, to: g.To, inserted: structure.Fragment{Pins: g.Pins}, by: by, detail: &detail}
			if g.Words == "" {
				a.from, a.to = g.From+g.Offset, g.From+g.Offset
			}
			for _, p := range g.Patches {
				a.inserted.Text = p.Insert
			}
			return []*alteration{a}
		}
		for _, pin := range g.Pins {
			pin.At += g.From + growth
			accepted.Pins = append(accepted.Pins, pin)
		}
		for _, p := range g.Patches {
			p.At += g.From
			accepted.Patches, growth = append(accepted.Patches, p), growth+utf8.RuneCountInString(p.Insert)-p.Delete
		}
	}
	for i, ends := range doc.NewEnds(accepted) {
		p := accepted.Patches[i]
		if len(ends) > strings.Count(p.Insert, "\n") { // The \n after it changes, so that is replaced too.
			p.Delete, p.Insert = p.Delete+1, p.Insert+"\n"
		}
		own = append(own, &alteration{from: p.At, to: p.At + p.Delete, inserted: structure.Fragment{Text: p.Insert}, by: by, ends: ends})
	}
	return own
}

func overlaps(sorted []*alteration, a *alteration) bool {
	i := sort.Search(len(sorted), func(i int) bool { return sorted[i].to > a.from })
	return i < len(sorted) && sorted[i].from < a.to
}

func insertAlteration(sorted []*alteration, a *alteration) []*alteration {
	i := sort.Search(len(sorted), func(i int) bool { return cmp.Or(sorted[i].from-a.from, sorted[i].to-a.to) > 0 })
	return slices.Insert(sorted, i, a)
}

func asComment(s *review.Suggestion, why string) *review.Comment {
	lines := []string{"Suggested, but " + why + ":"}
	for _, c := range s.Changes() {
		lines = append(lines, fmt.Sprintf("replace “%s” with “%s”", c.Old, c.New))
	}
	if s.Reason != "" {
		lines = append(lines, s.Reason)
	}
	return commentOn(s, strings.Join(lines, "\n"))
}

func commentOn(s *review.Suggestion, words string) *review.Comment {
	author := s.Author
	author.Name = nameOf(s)
	return &review.Comment{Remark: review.Remark{ID: s.ID, Author: author, UnixMS: s.UnixMS, Text: words}, Range: s.Span()}
}

// compose returns the paragraphs to write. With no remarks, it leaves out the file's own comments too.
func compose(doc *structure.Document, alterations []*alteration, remarks []*remark) []line {
	c := &composer{doc: doc, alterations: alterations, removed: map[int]*revision{}, edited: map[int]bool{}}
	length := doc.Text().Len()
	items := doc.Items(0, length)
	for _, f := range doc.Fields(items) {
		c.edited[f.End] = f.Edited
		reference := &alteration{from: f.From, to: f.To, inserted: structure.Fragment{Text: f.Value}}
		if f.Value != "" && !overlaps(c.alterations, reference) {
			reference.ends = doc.NewEnds(structure.Edit{Patches: []text.Patch{{At: f.From, Insert: f.Value}}})[0] // A file's label may hold anything.
			c.alterations = insertAlteration(c.alterations, reference)
		}
	}
	items = withoutTwins(items, c.alterations)
	events := append(c.insertions(items), eventsOf(items)...)
	events = c.withComments(events, remarks)
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Or(a.at-b.at, a.rank-b.rank, a.order-b.order) })

	next := 0
	c.walk(doc, events, func(at int) (t tracking, until int, hidden bool) {
		for next < len(c.alterations) && c.alterations[next].to <= at {
			next++
		}
		if next == len(c.alterations) {
			return t, length, false
		}
		if a := c.alterations[next]; a.from <= at {
			return tracking{deleted: a.by}, a.to, a.by == nil
		}
		return t, c.alterations[next].from, false
	}, func(order int) tracking { return tracking{deleted: c.removed[order]} })

	all := doc.Paragraphs()
	last := &all[len(all)-1]
	endsInTable := len(c.lines) > 0 && !doc.IsImported() && len(c.lines[len(c.lines)-1].paragraph.Path()) > 0
	if len(c.current.pieces) > 0 || !doc.IsHidden(last) || endsInTable || len(c.lines) == 0 && !doc.IsImported() {
		c.endLine(*last, tracking{})
	}
	c.dropComments(remarks)
	splitWrappers(c.lines)
	balance(c.lines)
	return c.lines
}

// withoutTwins leaves out the items that the alterations' insertions have too.
func withoutTwins(items []structure.Item, alterations []*alteration) []structure.Item {
	twins := map[int]bool{}
	for _, a := range alterations {
		if a.detail != nil {
			for _, order := range a.detail.twins {
				twins[order] = true
			}
		}
	}
	return slices.DeleteFunc(items, func(it structure.Item) bool { return twins[it.Order] })
}

func eventsOf(items []structure.Item) (events []event) {
	for _, it := range items {
		events = append(events, event{at: it.At, order: it.Order, item: it.Props})
	}
	return events
}

// insertions places each alteration's new words after its old ones. A new one goes where its words would if it were accepted.
func (c *composer) insertions(items []structure.Item) (events []event) {
	firstAt := func(at int) int { return sort.Search(len(items), func(i int) bool { return items[i].At >= at }) }
	isObject := func(it structure.Item) bool { return structure.IsObject(it.Type()) }
	rows := c.insertedRows()
	for _, a := range c.alterations {
		if within := items[firstAt(a.from):firstAt(a.to+1)]; a.by != nil && a.detail == nil && a.from < a.to && slices.ContainsFunc(within, isObject) {
			events = append(events, c.insertionsAmong(within, a)...)
			continue
		}
		e := event{at: a.to, rank: rankReplacement, insertion: a}
		if a.detail != nil {
			e.rank, e.order = rankImported, a.detail.order
			for order := range c.doc.OpenFragment(a.inserted).Removed() {
				c.removed[order] = a.by
			}
		} else if a.from == a.to {
			for i := firstAt(a.to); i < len(items) && items[i].At == a.to && items[i].Props[structure.ItemOpens] == ""; i++ {
				e.rank, e.order = rankImported, items[i].Order+1
			}
			if order, found := rows[a.to]; found {
				e.rank, e.order = rankImported, max(e.order, order+1)
			}
		}
		events = append(events, e)
	}
	return events
}

// insertedRows gives, by offset, the order of the last imported insertion that has another cell than the one there.
// New words at that offset are of the paragraph below it, unless they go on with one that the insertion ends first.
func (c *composer) insertedRows() map[int]int {
	rows := map[int]int{}
	for _, a := range c.alterations {
		if a.detail == nil || !strings.Contains(a.inserted.Text, "\n") {
			continue
		}
		inserted, below := c.open(a).Paragraphs(), c.doc.Paragraphs()[c.doc.IndexAt(a.to)]
		ended := inserted[:len(inserted)-1]
		isElsewhere := func(p structure.Paragraph) bool { return !slices.Equal(p.Path(), below.Path()) }
		endsElsewhere := strings.HasSuffix(a.inserted.Text, "\n") && isElsewhere(ended[len(ended)-1])
		if endsElsewhere || below.From == a.to && slices.ContainsFunc(ended, isElsewhere) {
			rows[a.to] = max(rows[a.to], a.detail.order)
		}
	}
	return rows
}

// insertionsAmong is for a new suggestion that replaces the words around some items. So that Word's acceptance gives what ours would,
// each item has before it the new words that would come before it, and an object that would go is marked as deleted.
func (c *composer) insertionsAmong(items []structure.Item, a *alteration) (events []event) {
	words, written, ends := []rune(a.inserted.Text), 0, a.ends
	next := event{at: a.to, rank: rankReplacement} // after the items that have been passed
	write := func(e event, upTo int) {
		e.insertion = &alteration{from: a.from, to: a.to, inserted: structure.Fragment{Text: string(words[written:upTo])}, by: a.by, ends: ends}
		events, written, ends = append(events, e), upTo, ends[strings.Count(e.insertion.inserted.Text, "\n"):]
	}
	for i, landing := range c.doc.Landings(text.Patch{At: a.from, Delete: a.to - a.from, Insert: a.inserted.Text}, items) {
		switch it := items[i]; {
		case landing == structure.Gone && structure.IsObject(it.Type()):
			c.removed[it.Order] = a.by
		case landing == structure.Gone:
		case it.At < a.to && landing > written:
			write(event{at: it.At, order: it.Order}, landing)
		case it.At == a.to:
			write(next, max(written, landing))
			next.rank, next.order = rankImported, it.Order+1
		}
	}
	write(next, len(words))
	return events
}

// withComments anchors the remarks that are new, or whose own anchors went with a deleted paragraph or a rejected insertion,
// or no longer hold just their range.
func (c *composer) withComments(events []event, remarks []*remark) []event {
	anchors := map[string]map[string]int{commentStart: {}, commentEnd: {}, commentReference: {}} // their offsets, by type and ID
	for _, e := range events {
		items := []structure.Item{{Props: e.item}}
		if a := e.insertion; a != nil && a.detail != nil && len(remarks) > 0 {
			inserted := c.open(a)
			items = inserted.Items(0, inserted.Text().Len())
		}
		for _, it := range items {
			if byID := anchors[it.Type()]; byID != nil {
				byID[it.Props[keyComment]] = e.at
			}
		}
	}
	agreed := c.doc.Text()
	for _, r := range remarks {
		from, to := r.thread.From, r.thread.To
		if to > 0 && (to > from || to == agreed.Len()) && agreed.Text(to-1, to) == "\n" {
			from, to = min(from, to-1), to-1
		}
		r.reanchored = r.anchorsToPlace(anchors, from, to)
		for _, kind := range r.reanchored {
			e := event{at: to, rank: rankCommentEnd, item: r.anchorItem(kind)}
			switch {
			case kind == commentStart && from == to && len(r.reanchored) == 1: // It must come before the file's own end.
			case kind == commentStart || from == to:
				e.at, e.rank = from, rankCommentStart
			}
			events = append(events, e)
		}
	}
	return events
}

// anchorsToPlace gives the types of those that the file's own cannot serve for. Of a range that has only grown, an end that is
// still right stays, since it may hold a tracked insertion.
func (r *remark) anchorsToPlace(own map[string]map[string]int, from, to int) []string {
	all := []string{commentStart, commentEnd, commentReference}
	ownFrom, hasStart := own[commentStart][r.id]
	ownTo, hasEnd := own[commentEnd][r.id]
	reference, hasReference := own[commentReference][r.id]
	switch {
	case r.isNew() || r.lostAnchor:
		return all
	case strings.HasPrefix(r.Extra, elsewhere):
		return nil
	case !hasReference, hasStart && hasEnd && from < to && (ownFrom > from || ownTo < to):
		return all
	}
	ownTo = min(ownTo, reference) // An import ends the range at the first of them.
	switch {
	case !hasStart || !hasEnd || ownFrom >= ownTo, ownFrom >= from && ownTo <= r.thread.To:
		return nil
	case ownFrom == from:
		return all[1:]
	case ownTo == to:
		return all[:1]
	}
	return all
}

// dropComments removes the file's own anchors of the comments that have been given others, or of all if there are to be none.
func (c *composer) dropComments(remarks []*remark) {
	stale := map[string][]string{}
	for _, r := range remarks {
		stale[r.id] = r.reanchored
	}
	for i := range c.lines {
		c.lines[i].pieces = slices.DeleteFunc(c.lines[i].pieces, func(p piece) bool {
			id := p.item[keyComment]
			return id != "" && (slices.Contains(stale[id], p.item[structure.ItemType]) || len(remarks) == 0)
		})
	}
}

func (c *composer) open(a *alteration) *structure.Document {
	if len(a.detail.withdrawn) > 0 {
		return c.doc.OpenFragment(a.detail.whole)
	}
	return c.doc.OpenFragment(a.inserted)
}

// trackingAt says how the characters from an offset on are tracked, and how far that holds.
type trackingAt func(at int) (t tracking, until int, hidden bool)

// walk adds the agreed text, or an imported insertion.
func (c *composer) walk(doc *structure.Document, events []event, track trackingAt, trackItem func(order int) tracking) {
	length := doc.Text().Len()
	runs, paragraphs, rest := doc.Runs(0, length), doc.Paragraphs(), doc.Text().Text(0, length)
	formatAt := func(at int) *structure.Format {
		i := sort.Search(len(runs), func(i int) bool { return runs[i].To > at })
		if i == len(runs) {
			return &structure.Format{}
		}
		return &runs[i].Format
	}
	for at := 0; ; {
		for ; len(events) > 0 && events[0].at <= at; events = events[1:] {
			e := events[0]
			switch a := e.insertion; {
			case a == nil:
				c.current.pieces = append(c.current.pieces, piece{tracking: trackItem(e.order), item: e.item, edited: c.edited[e.order]})
			case a.detail != nil:
				c.insertImported(a)
			case a.from == a.to && at > paragraphs[0].From:
				c.insertNew(a, formatAt(at-1))
			default:
				c.insertNew(a, formatAt(a.from))
			}
		}
		if at == length {
			return
		}
		t, until, hidden := track(at)
		if at == paragraphs[0].To {
			c.endLine(paragraphs[0], t)
			paragraphs, rest, at = paragraphs[1:], rest[1:], at+1
			continue
		}
		run := &runs[sort.Search(len(runs), func(i int) bool { return runs[i].To > at })]
		end := min(until, run.To, paragraphs[0].To)
		if len(events) > 0 {
			end = min(end, events[0].at)
		}
		words := head(rest, end-at)
		if !hidden {
			c.current.pieces = append(c.current.pieces, piece{tracking: t, text: words, format: &run.Format})
		}
		rest, at = rest[len(words):], end
	}
}

// head is the first n code points of s.
func head(s string, n int) string {
	for i := range s {
		if n == 0 {
			return s[:i]
		}
		n--
	}
	return s
}

func (c *composer) endLine(p structure.Paragraph, mark tracking) {
	c.current.paragraph, c.current.mark = p, mark
	c.lines, c.current = append(c.lines, c.current), line{}
}

func (c *composer) insertNew(a *alteration, format *structure.Format) {
	t, paragraphs := tracking{inserted: a.by}, a.ends
	if a.by != nil {
		revealed := c.doc.Revealed(*format, a.from, a.to)
		format = &revealed
	}
	for words := range strings.Lines(a.inserted.Text) {
		words, ends := strings.CutSuffix(words, "\n")
		if words != "" {
			c.current.pieces = append(c.current.pieces, piece{tracking: t, text: words, format: format})
		}
		if ends {
			c.endLine(paragraphs[0], t)
			paragraphs = paragraphs[1:]
		}
	}
}

func (c *composer) insertImported(a *alteration) {
	inserted, withdrawn := c.open(a), a.detail.withdrawn
	length, items := inserted.Text().Len(), map[int]*revision{}
	for i, w := range withdrawn {
		items[w.item] = &withdrawn[i].by
	}
	c.walk(inserted, eventsOf(inserted.Items(0, length)), func(at int) (tracking, int, bool) {
		for len(withdrawn) > 0 && withdrawn[0].to <= at {
			withdrawn = withdrawn[1:]
		}
		switch {
		case len(withdrawn) == 0:
			return tracking{inserted: a.by}, length, false
		case withdrawn[0].from > at:
			return tracking{inserted: a.by}, withdrawn[0].from, false
		}
		return tracking{a.by, &withdrawn[0].by}, withdrawn[0].to, false
	}, func(order int) tracking { return tracking{a.by, items[order]} })
}

// balance drops the parts of fields and wrappers whose other parts are gone, since Word refuses a file that has them.
// It also frees the words that someone has changed, or deleted, from whatever would bring the old ones back.
func balance(lines []line) {
	type field struct {
		parts    []*piece
		code     string
		hasWords bool
	}
	var fields []field
	drop := func(parts ...*piece) {
		for _, p := range parts {
			*p = piece{}
		}
	}
	for _, l := range lines {
		var wrappers []*piece
		for i := range l.pieces {
			p, top := &l.pieces[i], len(fields)-1
			switch kind := p.item[structure.ItemType]; {
			case structure.OpensWrapper(kind):
				wrappers = append(wrappers, p)
			case kind == structure.WrapperEnd && len(wrappers) > 0:
				release(wrappers[len(wrappers)-1], p)
				wrappers = wrappers[:len(wrappers)-1]
			case kind == structure.FieldStart:
				fields = append(fields, field{parts: []*piece{p}})
			case top >= 0 && (kind == structure.FieldCode || kind == structure.FieldResult):
				fields[top].parts, fields[top].code = append(fields[top].parts, p), structure.JoinCode(fields[top].code, p.item[structure.ItemText])
			case top >= 0 && kind == structure.FieldEnd:
				if f := fields[top]; !f.hasWords && structure.VerbOf(f.code) == "REF" || p.edited && isComputed(f.code) {
					drop(append(f.parts, p)...)
				} else if top > 0 {
					fields[top-1].hasWords = true
				}
				fields = fields[:top]
			case kind == structure.WrapperEnd || kind == structure.FieldCode || kind == structure.FieldResult || kind == structure.FieldEnd:
				drop(p)
			case top >= 0:
				fields[top].hasWords = true
			}
		}
		drop(wrappers...)
	}
	for _, f := range fields {
		drop(f.parts...)
	}
}

// isComputed is false of the fields whose words are their own.
func isComputed(code string) bool {
	verb := structure.VerbOf(code)
	return verb != "HYPERLINK" && verb != "FORMTEXT" && verb != "TOC"
}

// release is for the two ends of a wrapper. A control with no fingerprint may have been changed.
func release(start, end *piece) {
	switch kind := start.item[structure.ItemType]; {
	case kind == structure.SimpleField && end.edited && isComputed(start.item[structure.ItemTarget]):
		*start, *end = piece{}, piece{}
	case kind == structure.Control && (end.edited || end.item[structure.ItemWords] == ""):
		start.item = start.item.With(structure.Props{keyXML: unbound(start.item[keyXML])})
	}
}

// bindings are the properties by which a control shows other words than those that it holds.
var bindings = setOf("dataBinding showingPlcHdr date dropDownList comboBox checkbox")

// unbound takes those out of the XML that begins a control.
func unbound(xml string) string { return controlWithout(bindings, xml) }

// controlWithout takes some properties out of the XML that begins a control.
func controlWithout(properties map[string]bool, xml string) string {
	at := max(0, strings.LastIndexByte(xml[:max(0, strings.Index(xml, "sdtPr"))], '<'))
	if all := ooxml.Scan(xml[at:], "w:").Next(); all.Local() == "sdtPr" {
		kept := elementsOf(all, nil)
		kept.nodes = slices.DeleteFunc(kept.nodes, func(n *ooxml.Node) bool { return properties[n.Local()] })
		if len(kept.nodes) < len(elementsOf(all, nil).nodes) {
			return xml[:at] + all.Open() + kept.String() + all.Close() + xml[at+len(all.Raw):]
		}
	}
	return xml
}
