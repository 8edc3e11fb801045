package rewrite

import (
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// A change is the lines that some patches touch, before and after, and what has become of their words.
type change struct {
	grain
	base     *sheet.Sheet
	old, new side
	regions  []region
	spans    []sheet.Span   // the looks of the old lines
	objects  []sheet.Object // those on deleted characters
	symbols  map[string]int

	// These are worked out when they are first needed.
	sureLines map[pair]bool // by old line and new
	repeated  []bool        // by old line
}

type side struct {
	tokens []token
	lines  []line
	length int // up to the end of the last token, in the whole text

	// See rivals.go.
	unpaired     map[trait][]int
	sorted       []int
	pairedBefore []int32
}

// A region is some neighbouring old lines, and the new lines that stand in their place.
type region struct{ old, new bounds }

// bounds are the indexes [from, to).
type bounds struct{ from, to int }

func (b bounds) count() int { return b.to - b.from }

const none = -1

// A token is a word, a sign, some spaces or a line's end. No token has both kept characters and others.
type token struct {
	words      string
	at, length int
	kind       kind
	symbol     int // the same for equal words
	line       int
	isKept     bool
	twin       int  // the token of the other side that this one is, or none
	hasMoved   bool // its twin was found out of the text's order
}

type kind uint8

const (
	word kind = iota
	sign
	space
	lineEnd
)

// counts reports whether a comparison goes by this token. Spaces and ends only follow their neighbours.
func (t *token) counts() bool { return t.kind <= sign }

type line struct {
	tokens  bounds // the last is its end
	region  int
	changed bool // not all of it is kept

	// Of an old line:
	mark     sheet.Mark
	children []int
	heir     int

	// Of a new line:
	parent   int
	isRooted bool // it has words of its parent that no patch touched
	model    int  // the old line that it is like, which is its parent if it has one
	holder   int  // the old line in whose cell it lies

	mayBeRow bool // see possibleFirstRows
}

func (s *side) tokensOf(line int) []token {
	return s.tokens[s.lines[line].tokens.from:s.lines[line].tokens.to]
}
func (s *side) end(line int) *token { return &s.tokens[s.lines[line].tokens.to-1] }
func (s *side) start(line int) int  { return s.tokens[s.lines[line].tokens.from].at }

// words returns a line without its end.
func (s *side) words(line int) string {
	var b strings.Builder
	tokens := s.tokensOf(line)
	for _, t := range tokens[:len(tokens)-1] {
		b.WriteString(t.words)
	}
	return b.String()
}

// readChange reads all that the rule needs of the sheet, and no more than the lines that the patches touch.
func readChange(s *sheet.Sheet, patches []text.Patch, g grain) *change {
	c := &change{grain: g, base: s, symbols: map[string]int{}}
	for lines, own := range touchedLines(s, patches) {
		c.addRegion(s, lines, own)
	}
	return c
}

// touchedLines yields each stretch of lines that some patches touch, with those patches.
func touchedLines(s *sheet.Sheet, patches []text.Patch) iter.Seq2[[]sheet.Paragraph, []text.Patch] {
	return func(yield func([]sheet.Paragraph, []text.Patch) bool) {
		for len(patches) > 0 {
			var lines []sheet.Paragraph
			n, end := 0, none
			for ; n < len(patches) && (n == 0 || patches[n].At <= end); n++ {
				if last := patches[n].At + patches[n].Delete; last > end {
					lines = slices.AppendSeq(lines, s.Paragraphs(max(patches[n].At, end+1), last))
					end = lines[len(lines)-1].To
				}
			}
			if !yield(lines, patches[:n]) {
				return
			}
			patches = patches[n:]
		}
	}
}

func (c *change) addRegion(s *sheet.Sheet, lines []sheet.Paragraph, patches []text.Patch) {
	from, to := lines[0].From, lines[len(lines)-1].To+1
	r := region{old: bounds{from: len(c.old.lines)}, new: bounds{from: len(c.new.lines)}}
	c.old.length, c.new.length = from, from+c.new.length-c.old.length
	rest := s.Text(from, to)
	if to > s.Len() {
		rest += "\n" // The text's end stands for the last line's.
	}
	next := func(length int) (words string) {
		words, rest = sheet.CutRunes(rest, length)
		return words
	}
	for _, patch := range patches {
		c.addKept(next(patch.At - c.old.length))
		c.add(&c.old, next(patch.Delete), false)
		c.add(&c.new, patch.Insert, false)
		c.objects = append(c.objects, s.ObjectsOn(patch.At, patch.At+patch.Delete)...)
	}
	// Patches that replace whole lines have nothing to do with the next one.
	if isAtStart := c.old.isAtStart() && c.new.isAtStart(); !isAtStart || len(c.old.lines) == r.old.from {
		c.addKept(rest)
	}
	r.old.to, r.new.to = len(c.old.lines), len(c.new.lines)
	for i := range r.old.count() {
		c.old.lines[r.old.from+i].mark = lines[i].Mark
	}
	c.regions, c.spans = append(c.regions, r), slices.AppendSeq(c.spans, s.Spans(from, to))
}

func (s *side) isAtStart() bool {
	return len(s.tokens) == 0 || s.tokens[len(s.tokens)-1].kind == lineEnd
}

func (c *change) addKept(words string) {
	i, j := len(c.old.tokens), len(c.new.tokens)
	c.isFull = !c.hasRoomFor(0)
	c.add(&c.old, words, true)
	c.add(&c.new, words, true)
	for ; i < len(c.old.tokens); i, j = i+1, j+1 {
		c.old.tokens[i].twin, c.new.tokens[j].twin = j, i
	}
}

func (c *change) add(s *side, words string, isKept bool) {
	for line := range strings.Lines(words) {
		if stretch := strings.TrimSuffix(line, "\n"); stretch != "" && c.isWhole(stretch, isKept) {
			c.addToken(s, token{words: stretch, length: utf8.RuneCountInString(stretch), kind: word}, isKept)
			line = line[len(stretch):]
		}
		for line != "" {
			t := firstToken(line)
			c.addToken(s, t, isKept)
			line = line[len(t.words):]
		}
	}
}

func (c *change) addToken(s *side, t token, isKept bool) {
	if s.isAtStart() {
		s.lines = append(s.lines, line{tokens: bounds{from: len(s.tokens)}, region: len(c.regions), heir: none, parent: none})
	}
	t.at, t.line, t.isKept, t.twin = s.length, len(s.lines)-1, isKept, none
	if t.counts() {
		t.symbol = c.symbolOf(t.words)
	}
	s.tokens, s.length = append(s.tokens, t), s.length+t.length
	l := &s.lines[t.line]
	l.tokens.to, l.changed = len(s.tokens), l.changed || !isKept
}

func (c *change) symbolOf(words string) int {
	symbol, known := c.symbols[words]
	if !known {
		symbol = len(c.symbols) + 1
		c.symbols[words] = symbol
	}
	return symbol
}

func firstToken(words string) token {
	first, size := utf8.DecodeRuneInString(words)
	t := token{kind: kindOf(first), length: 1}
	if t.kind == space || t.kind == word && !standsAlone(first) {
		for _, r := range words[size:] {
			if kindOf(r) != t.kind || standsAlone(r) {
				break
			}
			t.length, size = t.length+1, size+utf8.RuneLen(r)
		}
	}
	t.words = words[:size]
	return t
}

func kindOf(r rune) kind {
	switch {
	case r == '\n':
		return lineEnd
	case unicode.IsSpace(r):
		return space
	case unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r):
		return word
	}
	return sign
}

// standsAlone is true of the letters of scripts that put no spaces between words.
func standsAlone(r rune) bool {
	return r > unicode.MaxLatin1 && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}
