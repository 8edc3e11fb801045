package judge

import "slices"

// A mirror is a watcher's copy of the text, in blocks so that a patch moves few words.
type mirror struct {
	blocks [][]word // At least one.
	length int
	digest uint64
}

const blockSize = 1024

func newMirror(words []word) *mirror {
	m := &mirror{length: len(words), digest: digest(edge, words, edge)}
	for block := range slices.Chunk(words, blockSize) {
		m.blocks = append(m.blocks, slices.Clone(block))
	}
	m.blocks = append(m.blocks, nil)
	return m
}

// find returns the block that holds an offset, or ends at it.
func (m *mirror) find(at int) (block, within int) {
	for at > len(m.blocks[block]) {
		at -= len(m.blocks[block])
		block++
	}
	return block, at
}

// slice copies a range, clamped to the text.
func (m *mirror) slice(from, to int) []word {
	from, to = min(from, m.length), min(to, m.length)
	words := make([]word, 0, to-from)
	for block, at := m.find(from); len(words) < to-from; block, at = block+1, 0 {
		rest := m.blocks[block][at:]
		words = append(words, rest[:min(len(rest), to-from-len(words))]...)
	}
	return words
}

// splice replaces n words at an offset. It returns them, and the inserted words with their new neighbours.
func (m *mirror) splice(at, n int, inserted []word) (deleted, result []word) {
	deleted = m.slice(max(at-1, 0), at+n+1)
	left, right := edge, edge
	if at > 0 {
		left, deleted = deleted[0], deleted[1:]
		result = append(result, left)
	}
	result = append(result, inserted...)
	if len(deleted) > n {
		right, deleted = deleted[n], deleted[:n]
		result = append(result, right)
	}
	m.digest += digest(left, inserted, right) - digest(left, deleted, right)
	m.length += len(inserted) - n

	first, within := m.find(at)
	for block, from := first, within; n > 0; block, from = block+1, 0 {
		cut := min(n, len(m.blocks[block])-from)
		m.blocks[block], n = slices.Delete(m.blocks[block], from, from+cut), n-cut
	}
	m.blocks[first] = slices.Insert(m.blocks[first], within, inserted...)
	if grown := m.blocks[first]; len(grown) > 2*blockSize {
		m.blocks = slices.Replace(m.blocks, first, first+1, slices.Collect(slices.Chunk(grown, blockSize))...)
	}
	if len(deleted) > blockSize {
		m.blocks = append(slices.DeleteFunc(m.blocks, func(block []word) bool { return len(block) == 0 }), nil)
	}
	return deleted, result
}
