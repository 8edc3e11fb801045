package vocab

import (
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A binding is a range, while its story is being finished.
type binding struct {
	content sheet.Props
	order   int
	home    *Strand // that of its first marker
	// opening and closing are its markers, as indexes of tokens. Its words begin after the last of the first.
	opening []int
	closing int
	isApart bool

	code      string
	hasResult bool
	hasWords  bool            // in its home
	pieces    map[*Strand]int // its index among each strand's ranges
}

// draft is what a strand has while its story is being finished.
type draft struct {
	slice  sheet.Slice
	text   strings.Builder
	ranges []Range
	owners []*binding // of each range
}

// Finish binds the markers into ranges, writes all the contents, and returns the story's own slice.
func (s *Story) Finish() sheet.Slice {
	bindings := s.pair()
	s.measure(bindings)
	for _, strand := range s.strands {
		strand.slice.Text = strand.text.String()
		strand.fingerprint()
	}
	s.paint(bindings)
	s.place(bindings)
	for _, strand := range s.strands {
		if strand.hiddenAs != 0 {
			s.builder.setContent(strand.hiddenAs, WithSlice(sheet.Props("").With(KindKey, Hidden), strand.slice))
		}
		strand.draft = draft{slice: strand.slice}
	}
	s.tokens = nil
	return s.slice
}

// pair gives, for each token, the range of which it is a marker, if any.
func (s *Story) pair() []*binding {
	bindings := make([]*binding, len(s.tokens))
	var fields, wrappers []*binding
	comments, lastWords := map[int]*binding{}, -1
	end := func(b *binding, i int) {
		b.closing = i
		for _, marker := range append(b.opening, i) {
			bindings[marker] = b
		}
	}
	for i, t := range s.tokens {
		begun := func(content sheet.Props) *binding {
			return &binding{content: content, order: t.order, home: t.strand, opening: []int{i}, isApart: t.isApart}
		}
		var field *binding
		if len(fields) > 0 {
			field = fields[len(fields)-1]
		}
		switch kind := t.look.Get(KindKey); {
		case t.kind == wordsToken:
			lastWords = i
		case t.kind == coverToken:
			comments[t.order] = begun("")
			comments[t.order].closing, bindings[i] = len(s.tokens), comments[t.order]
		case t.kind == uncoverToken && comments[t.order] != nil:
			end(comments[t.order], i)
			delete(comments, t.order)
		case t.kind != itemToken:
		case OpensWrapper(kind):
			wrappers = append(wrappers, begun(wrapperContent(t.look)))
		case kind == WrapperEnd && len(wrappers) > 0:
			end(wrappers[len(wrappers)-1], i)
			wrappers = wrappers[:len(wrappers)-1]
		case kind == FieldStart:
			fields = append(fields, begun(sheet.Props("").With(KindKey, Field)))
		case field == nil:
		case (kind == FieldCode || kind == FieldResult) && !field.hasResult:
			field.addMarker(i, t)
			field.isApart = field.isApart || lastWords > field.opening[0]
		case kind == FieldEnd:
			field.isApart = field.isApart || t.isApart || t.strand != field.home || !field.hasResult && lastWords > field.opening[0]
			field.content = field.content.With(TargetKey, field.code)
			end(field, i)
			fields = fields[:len(fields)-1]
		}
	}
	return bindings
}

func wrapperContent(marker sheet.Props) (content sheet.Props) {
	for _, key := range []string{KindKey, PlaceholderKey, OwnLookKey, LockedKey} {
		content = content.With(key, marker.Get(key))
	}
	return content.With(TargetKey, JoinCode("", marker.Get(TargetKey)))
}

// addMarker leaves out of the code what a tracked change would add to it.
func (b *binding) addMarker(i int, t token) {
	b.opening, b.isApart = append(b.opening, i), b.isApart || t.isApart || t.strand != b.home
	if t.strand == b.home {
		b.code = JoinCode(b.code, t.look.Get(TextKey))
	}
	b.hasResult = t.look.Get(KindKey) == FieldResult
}

// MostNested is how many ranges can hold one character. Any that lie deeper are kept as their markers.
const MostNested = 64

// eachWords visits each token of words, with the ranges that hold it.
func (s *Story) eachWords(bindings []*binding, visit func(t token, holders []*binding)) {
	var open []*binding
	for i, t := range s.tokens {
		switch b := bindings[i]; {
		case t.kind == wordsToken:
			visit(t, open)
		case b == nil:
		case i == b.closing:
			open = slices.DeleteFunc(open, func(other *binding) bool { return other == b })
		case i != b.opening[len(b.opening)-1] || b.content.Get(KindKey) == Field && !b.hasResult:
		case len(open) < MostNested:
			open = append(open, b)
		default:
			b.isApart = true
		}
	}
}

// measure gives each strand its text and its ranges.
func (s *Story) measure(bindings []*binding) {
	s.eachWords(bindings, func(t token, holders []*binding) {
		d := &t.strand.draft
		d.text.WriteString(t.words)
		for _, b := range holders {
			if b.pieces == nil {
				b.pieces = map[*Strand]int{}
			}
			if _, found := b.pieces[t.strand]; !found {
				b.pieces[t.strand] = len(d.ranges)
				d.ranges, d.owners = append(d.ranges, Range{ID: b.id(s.builder.file), From: t.at, Tag: Tag{Order: b.order}}), append(d.owners, b)
			}
			d.ranges[b.pieces[t.strand]].To, b.hasWords = t.at+t.length, b.hasWords || t.strand == b.home
		}
	})
}

// LongestQuote is the most characters that a range's content keeps of its words.
const LongestQuote = 200

// fingerprint completes the tags, a paragraph at a time.
func (d *draft) fingerprint() {
	from, next := 0, 0
	for line := range strings.Lines(d.slice.Text) {
		end, first := from+utf8.RuneCountInString(line), next
		for next < len(d.ranges) && d.ranges[next].From < end {
			next++
		}
		if first < next {
			d.fingerprintIn(strings.TrimSuffix(line, "\n"), from, first, next)
		}
		from = end
	}
}

func (d *draft) fingerprintIn(paragraph string, from, first, end int) {
	runes := []rune(paragraph)
	var references []Range
	var tags []*Tag
	for i := first; i < end; i++ {
		r, b := &d.ranges[i], d.owners[i]
		words, kind := runes[r.From-from:min(r.To-from, len(runes))], b.content.Get(KindKey)
		if IsListedRange(kind) && b.content.Get(TextKey) == "" {
			b.content = b.content.With(TextKey, string(words[:min(len(words), LongestQuote)]))
		}
		if IsListedRange(kind) && kind != Link && len(words) == r.To-r.From && len(words) <= LongestFingerprinted {
			r.Words = Fingerprint(string(words))
		}
		if GivesNumber(CodeOf(b.content)) {
			references, tags = append(references, *r), append(tags, &r.Tag)
		}
	}
	if len(references) > 0 {
		setting := Fingerprint(OtherWords(paragraph, from, references))
		for _, tag := range tags {
			tag.Setting = setting
		}
	}
}

// paint gives each strand its runs.
func (s *Story) paint(bindings []*binding) {
	s.eachWords(bindings, func(t token, holders []*binding) {
		d := &t.strand.draft
		for _, b := range holders {
			r := d.ranges[b.pieces[t.strand]]
			t.look = t.look.With(RangeKey(r.ID), r.Tag.Encode())
		}
		if last := len(d.slice.Runs) - 1; last >= 0 && d.slice.Runs[last].Look == t.look {
			d.slice.Runs[last].Length += t.length
		} else {
			d.slice.Runs = append(d.slice.Runs, text.Run{Length: t.length, Look: t.look})
		}
	})
}

// place writes the contents, and gives each strand its objects.
//
// Of those at one offset, some stay with the character before, and the rest with the one after. The first are those
// up to the last item that opens nothing, unless a range's words or an insertion have begun before that.
func (s *Story) place(bindings []*binding) {
	type gap struct {
		first   int // the first of the strand's objects that lies in it, and still stays with the character after
		isEnded bool
	}
	gaps := map[*Strand]gap{}
	var bookmarks []token // at the start of the paragraph that is under way
	for i, t := range s.tokens {
		objects, g, b := &t.strand.slice.Objects, gaps[t.strand], bindings[i]
		switch {
		case t.kind == wordsToken:
			g = gap{first: len(*objects)}
			if t.words == "\n" {
				for _, bookmark := range bookmarks {
					s.builder.setContent(bookmark.order, bookmark.look.With(ParagraphKey, string(sheet.Mark(t.look).ID())))
				}
				bookmarks = nil
			}
		case t.kind == insertionToken:
			g.isEnded = true
		case t.kind == itemToken:
			if s.writeContent(i, b) {
				*objects = append(*objects, sheet.Object{ID: s.builder.file.ItemID(t.order), Place: sheet.Place{State: sheet.Firm, At: t.at, Side: text.Right, Order: t.order}})
			}
			if t.atStart && t.look.Get(KindKey) == Bookmark {
				bookmarks = append(bookmarks, t)
			}
			g.isEnded = g.isEnded || t.atStart || b != nil && b.hasWords && i != b.closing
			for ; !g.isEnded && t.look.Get(OpensKey) == "" && g.first < len(*objects); g.first++ {
				(*objects)[g.first].Side = text.Left
			}
		}
		gaps[t.strand] = g
	}
}

// writeContent writes what a token's ID names, and reports whether that is an object.
func (s *Story) writeContent(i int, b *binding) (isObject bool) {
	t := s.tokens[i]
	switch {
	case b == nil:
		s.builder.setContent(t.order, t.look)
		return true
	case b.isApart:
		if i == b.opening[0] && len(b.pieces) > 0 {
			s.builder.plan.SetContent(b.id(s.builder.file), b.content)
		}
		s.builder.setContent(t.order, t.look)
		return true
	case i != b.opening[0]:
		return false
	}
	parts := func(markers ...int) string {
		var all []Part
		for _, marker := range markers {
			all = append(all, Part{s.tokens[marker].order, s.builder.define(s.tokens[marker].look)})
		}
		return encodeParts(all)
	}
	s.builder.setContent(b.order, b.content.With(opensKey, parts(b.opening...)).With(closesKey, parts(b.closing)))
	return !b.hasWords
}

const apartSuffix = "R"

// FirstMarker is the ID that Items gives the first marker of a range.
func FirstMarker(id sheet.ID) sheet.ID { return sheet.ID(strings.TrimSuffix(string(id), apartSuffix)) }

// id differs from that of the first marker, if that is an object of its own.
func (b *binding) id(file File) sheet.ID {
	if b.isApart {
		return file.ItemID(b.order) + apartSuffix
	}
	return file.ItemID(b.order)
}
