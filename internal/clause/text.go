// Package clause finds places in a text, by heading, by search or by quotation,
// so that an agent need not read the rest. Offsets count code points.
package clause

import (
	"sort"
	"sync"
	"unicode/utf8"
)

// Text is an unchanging text, with indexes that are built when first needed. It is safe for concurrent use.
type Text struct {
	text   string
	marks  func() []mark
	folded func() string
}

// New takes valid UTF-8.
func New(text string) *Text {
	t := &Text{text: text}
	t.marks = sync.OnceValue(func() []mark { return marksOf(text) })
	t.folded = sync.OnceValue(func() string { return fold(text) })
	return t
}

// mark ties a byte index to an offset, about every markEvery bytes.
type mark struct{ index, offset int }

const markEvery = 1024

func marksOf(text string) []mark {
	marks := make([]mark, 1, len(text)/markEvery+2)
	for last := (mark{}); last.index < len(text); {
		next := min(last.index+markEvery, len(text))
		for next < len(text) && !utf8.RuneStart(text[next]) {
			next++
		}
		last = mark{next, last.offset + utf8.RuneCountInString(text[last.index:next])}
		marks = append(marks, last)
	}
	return marks
}

func (t *Text) offsetOf(index int) int {
	marks := t.marks()
	m := marks[sort.Search(len(marks), func(i int) bool { return marks[i].index > index })-1]
	return m.offset + utf8.RuneCountInString(t.text[m.index:index])
}

// indexOf clamps offset to the text.
func (t *Text) indexOf(offset int) int {
	marks := t.marks()
	m := marks[sort.Search(len(marks), func(i int) bool { return marks[i].offset > offset })-1]
	return m.index + len(Head(t.text[m.index:], offset-m.offset))
}

// Head is the first n code points of s, or all of it.
func Head(s string, n int) string {
	for i := range s {
		if n <= 0 {
			return s[:i]
		}
		n--
	}
	return s
}

// Tail is the last n code points of s, or all of it.
func Tail(s string, n int) string {
	start := len(s)
	for ; n > 0 && start > 0; n-- {
		_, size := utf8.DecodeLastRuneInString(s[:start])
		start -= size
	}
	return s[start:]
}
