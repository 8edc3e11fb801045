// Package doclist indexes a shard's documents by name, title and time of change, so that a list reads little more than it shows.
//
// The law: a search gives what a scan of all the records would.
//
// A document has a line, with its name, its time and its folded title. A volume holds the lines of a range of names, once in each order,
// and says which of them have each run of three bytes. Saving a record rewrites no volume. It writes a loose line, which outranks
// the volume's until the two are merged. The volumes are built from the records, one at a time, and a search reads the records
// that they do not cover yet. So a small shard, or one from before the index, needs none.
//
// No key has more than two bytes of a title, since a scrub takes only values out of the disk's files.
package doclist

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/wire"
)

// Entry is what the index has of a document.
type Entry struct {
	Name      string
	Title     string `json:",omitempty"` // A search gives it folded.
	ChangedMS int64  `json:",omitempty"`
}

// Records visits the entries of a shard's saved records whose names sort from the given one on, until visit returns false.
type Records func(disk kv.Reader, from string, visit func(Entry) bool) error

// Index is where one shard's index is on a disk. It is safe for concurrent use.
type Index struct {
	Disk    kv.Disk
	Table   kv.Table
	Records Records
}

// beyondNames sorts after every name.
const beyondNames = "\x7f"

// justAfter is the first string that sorts after a name.
func justAfter(name string) string { return name + "\x00" }

// A volume is kept under its bound. It holds the names up to that, and beyond the bound of the volume before.
func (x Index) sizes() kv.Table              { return x.part('s') }               // by bound: how many lines
func (x Index) fences(o Order) kv.Table      { return x.part('0' + byte(o)) }     // by bound: the first line of each block
func (x Index) volume(bound string) kv.Table { return x.part('v').Within(bound) } // its blocks and postings
func (x Index) loose() kv.Table              { return x.part('l') }               // by name
func (x Index) built() kv.Table              { return x.part('b') }               // one row: the last bound, which is beyondNames once all are built

func (x Index) part(letter byte) kv.Table { return slices.Clip(append(slices.Clip(x.Table), letter)) }

func (x Index) builtThrough(disk kv.Reader) (string, error) {
	bound, err := disk.Get(x.built())
	return string(bound), err
}

// isListed is false for the system's own documents, such as named versions.
func isListed(name string) bool { return !strings.Contains(name, "~") }

// Fold is the same for words that differ only in their case, or in how their letters are encoded.
func Fold(words string) string {
	if !strings.ContainsFunc(words, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return strings.ToLower(words)
	}
	return norm.NFKC.String(cases.Fold().String(norm.NFKD.String(words)))
}

// line is an Entry whose title is folded, and whose bytes may be those of a row.
type line struct {
	name, title []byte
	changedMS   int64
}

func lineOf(e Entry) line { return line{[]byte(e.Name), []byte(Fold(e.Title)), e.ChangedMS} }

// placeOf is lineOf for an entry that a search has given.
func placeOf(e Entry) line { return line{[]byte(e.Name), []byte(e.Title), e.ChangedMS} }

func (l line) entry() Entry { return Entry{string(l.name), string(l.title), l.changedMS} }

func (l line) clone() line { return line{bytes.Clone(l.name), bytes.Clone(l.title), l.changedMS} }

func (l line) write(w *wire.Writer) {
	w.Bytes(l.name)
	w.Bytes(l.title)
	w.Int(l.changedMS)
}

// eachLine decodes a row of lines, until visit returns false.
func eachLine(row []byte, visit func(line) bool) error {
	for r := wire.NewReader(row); len(r.Rest()) > 0; {
		l := line{r.Bytes(), r.Bytes(), r.Int()}
		if err := r.Err(); err != nil {
			return damaged(err)
		}
		if !visit(l) {
			break
		}
	}
	return nil
}

func appendLines(lines []line, row []byte) ([]line, error) {
	err := eachLine(row, func(l line) bool {
		lines = append(lines, l)
		return true
	})
	return lines, err
}

// scanLines visits the lines of some rows. A line is valid only during its visit.
func scanLines(disk kv.Reader, from, to []byte, visit func(line) bool) error {
	var malformed error
	more := true
	each := func(l line) bool {
		more = visit(l)
		return more
	}
	err := disk.Scan(from, to, func(_, row []byte) bool {
		malformed = eachLine(row, each)
		return more && malformed == nil
	})
	return cmp.Or(malformed, err)
}

func damaged(err error) error { return kv.Damaged("list of documents", err) }

func (l line) has(words [][]byte) bool {
	for _, word := range words {
		if !bytes.Contains(l.title, word) && !bytes.Contains(l.name, word) {
			return false
		}
	}
	return true
}
