package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

// The trace is the benchmark's mix as one sequence, each edit on the text that the one before left,
// which every engine can replay. It is the same every time.
const agents, editors = 400, 150

type edit struct {
	writer int // editors come first
	text.Patch
}

// A contract is the plain text that the trace edits, by lines: what every engine must end with.
type contract struct {
	prose.Writer
	lines   [][]byte
	lengths []int
	weights []float64 // running sums, by Zipf's law
	carets  [editors]struct{ line, offset int }
}

func newContract() *contract {
	c := &contract{Writer: prose.New(1)}
	sum := 0.0
	// In ASCII, bytes, code points and JavaScript's units are all the same.
	ascii := regexp.MustCompile("[^[:ascii:]]").ReplaceAllString(c.Contract(3_000_000), "'")
	for line := range bytes.Lines([]byte(ascii)) {
		c.lines, c.lengths = append(c.lines, slices.Clone(line)), append(c.lengths, len(line))
		sum += 1 / float64(len(c.lines))
		c.weights = append(c.weights, sum)
	}
	return c
}

func (c *contract) String() string { return string(bytes.Join(c.lines, nil)) }

// edits makes the next n edits.
func (c *contract) edits(n int) iter.Seq[edit] {
	return func(yield func(edit) bool) {
		for range n {
			next := c.keystroke
			if c.Float64() < 0.7 {
				next = c.rewrite
			}
			if !yield(next()) {
				return
			}
		}
	}
}

func (c *contract) rewrite() edit {
	line := c.drawLine()
	x, y := 5+c.IntN(56), 5+c.IntN(56)
	remove, insert := min(x, y), max(x, y)
	if c.lengths[line] > prose.ClauseLength {
		remove, insert = insert, remove
	}
	remove = min(remove, c.lengths[line]-1)
	return edit{editors + c.IntN(agents), c.patch(line, c.IntN(c.lengths[line]-remove), remove, insert)}
}

func (c *contract) keystroke() edit {
	writer := c.IntN(editors)
	caret := &c.carets[writer]
	if caret.offset == 0 || caret.offset >= c.lengths[caret.line] || c.Float64() < 0.02 {
		caret.line = c.drawLine()
		caret.offset = c.IntN(c.lengths[caret.line])
	}
	if caret.offset > 0 && c.Float64() < 0.15 {
		caret.offset--
		return edit{writer, c.patch(caret.line, caret.offset, 1, 0)}
	}
	caret.offset++
	return edit{writer, c.patch(caret.line, caret.offset-1, 0, 1)}
}

// drawLine scatters the hot lines over the document.
func (c *contract) drawLine() int {
	n := len(c.lines)
	return (sort.SearchFloat64s(c.weights, c.Float64()*c.weights[n-1])*1237 + n/2) % n
}

func (c *contract) patch(line, offset, remove, insert int) text.Patch {
	words := c.AppendWords(nil, insert)
	c.lines[line] = slices.Replace(c.lines[line], offset, offset+remove, words...)
	c.lengths[line] = len(c.lines[line])
	for _, length := range c.lengths[:line] {
		offset += length
	}
	return text.Patch{At: offset, Delete: remove, Insert: string(words)}
}

// writeTrace is for the peers, which read it with peers/trace.js.
func writeTrace(dir string) error {
	c := newContract()
	if err := os.WriteFile(filepath.Join(dir, "contract.txt"), []byte(c.String()), 0o644); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(dir, "edits.tsv"))
	if err != nil {
		return err
	}
	out := bufio.NewWriter(f)
	for e := range c.edits(*age) {
		fmt.Fprintf(out, "%d\t%d\t%d\t%s\n", e.writer, e.At, e.Delete, e.Insert)
	}
	return errors.Join(out.Flush(), f.Close())
}
