package sheet

import (
	"iter"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// Within does some work on a sheet, unless that would read more than so many characters of it. It is then stopped, and must be thrown away.
func (s *Sheet) Within(characters int, work func(*Sheet)) (finished bool) {
	m := &metered{s.source, characters}
	defer func() {
		if m.left < 0 {
			recover()
		}
	}()
	work(Open(m))
	return true
}

// perItem is the characters that take about as long to read as a run, a pin or a register.
const perItem = 8

type metered struct {
	Source
	left int
}

func (m *metered) spend(characters int) {
	if m.left -= characters; m.left < 0 {
		panic("sheet: the work has read all that it may")
	}
}

func (m *metered) Text(from, to int) string {
	m.spend(max(min(to, m.Len())-from, 0))
	return m.Source.Text(from, to)
}

func (m *metered) Runs(from, to int) iter.Seq[text.Run] {
	return func(yield func(text.Run) bool) {
		m.Source.Runs(from, to)(func(run text.Run) bool {
			m.spend(perItem)
			return yield(run)
		})
	}
}

// lineEnds counts the characters that it passes, and looks no further than it may.
func (m *metered) lineEnds(from, to int) iter.Seq2[int, text.Look] {
	return func(yield func(int, text.Look) bool) {
		passed, to := max(from, 0), min(to, m.Len())
		for end, look := range lineEnds(m.Source, passed, min(to, passed+m.left)) {
			m.spend(end - passed + perItem)
			if passed = end; !yield(end, look) {
				return
			}
		}
		m.spend(max(to-passed, 0))
	}
}

func (m *metered) Pins(from, to int) iter.Seq[text.PlacedPin] {
	return func(yield func(text.PlacedPin) bool) {
		m.Source.Pins(from, to)(func(pin text.PlacedPin) bool {
			m.spend(perItem)
			return yield(pin)
		})
	}
}

func (m *metered) Heads(key string) []text.Head {
	m.spend(perItem)
	return m.Source.Heads(key)
}

func (m *metered) Registers(prefix string) iter.Seq2[string, []text.Head] {
	return func(yield func(string, []text.Head) bool) {
		m.Source.Registers(prefix)(func(key string, heads []text.Head) bool {
			m.spend(perItem)
			return yield(key, heads)
		})
	}
}
