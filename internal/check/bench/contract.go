package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/prose"
)

// importContract makes the real contract from a Word file, unless the document is there already.
func importContract(ctx context.Context, c *client.Client, name string, size int) error {
	_, err := c.ImportWord(ctx, name, prose.New(1).WordContract(prose.WordOptions{Size: size}))
	if refusal := new(client.Error); errors.As(err, &refusal) && refusal.Code == "exists" {
		return nil
	}
	return err
}

// A kind says what an edit of the real contract does to its clauses.
type kind uint8

const (
	wording kind = iota // a rewrite or a keystroke, as in plain text
	adding
	joining
	citing
	formatting
	moving
)

// kinds has the step under which each kind is reported, and its share of all edits.
// Clauses are joined as often as they are added, so that their number stays steady.
var kinds = [...]struct {
	step  step
	share float64
}{
	adding:     {"add", 1.0 / 300},
	joining:    {"join", 1.0 / 300},
	citing:     {"cite", 1.0 / 300},
	formatting: {"format", 1.0 / 1000},
	moving:     {"move", 1.0 / 2000},
}

// kind draws that of an agent's edit.
func (a author) kind() kind {
	x := a.Float64() * agentShare
	for k, of := range kinds {
		if x -= of.share; x < 0 {
			return kind(k)
		}
	}
	return wording
}

// redraft turns a rewrite into an edit of another kind, by the same writer and on the same base.
// Clauses are added, cited in and formatted where the rewrites are. They are joined and moved anywhere,
// since rival moves of the hottest clause would each leave a copy, and the text would grow without end.
func (a author) redraft(d draft, k kind) draft {
	clauses := d.base.clauses
	switch k {
	case adding:
		d.at = int(clauses[a.clause(len(clauses))].to)
		d.change = fmt.Sprintf(`"patches":[{"at":%d,"insert":%s}]`, d.at, strconv.Quote("\n"+a.Sentence()))
	case citing:
		articles := 1 + d.base.length/10_000
		d.change = fmt.Sprintf(`"patches":[{"at":%d,"insert":" under clause %d.%d "}]`, d.at, 1+a.IntN(articles), 1+a.IntN(12))
	case joining:
		for try := 0; try < 20 && d.change == ""; try++ { // The next line may be a heading or a cell.
			if i := a.IntN(len(clauses)); clauses[(i+1)%len(clauses)].from == clauses[i].to+1 {
				d.change = fmt.Sprintf(`"patches":[{"at":%d,"delete":1,"insert":" "}]`, clauses[i].to)
			}
		}
	case formatting:
		d.change, d.insert = a.format(d), 0
	case moving:
		d.change = move(d.base.version, clauses[a.IntN(len(clauses))], int(clauses[a.IntN(len(clauses))].from))
	}
	if d.change != "" {
		d.kind = k
	}
	return d
}

// format sets a property of the words that a rewrite would replace, or of their paragraph.
func (a author) format(d draft) string {
	op, set := "format", [...]string{`"bold":true`, `"italic":true`, `"highlight":"yellow"`}[a.IntN(3)]
	if d.remove == 0 || a.IntN(4) == 0 {
		op, set = "paragraph", [...]string{`"style":"Clause"`, `"style":"Subclause"`, `"align":"left"`}[a.IntN(3)]
	}
	return fmt.Sprintf(`"operations":[{"op":%q,"from":%d,"to":%d,"set":{%s}}]`, op, d.at, d.at+d.remove, set)
}

// move takes a clause with its line feed to the start of a line. It returns "" if the clause is there already.
func move(base string, clause span, to int) string {
	from, end := int(clause.from), int(clause.to)+1
	cut := fmt.Sprintf(`{"at":%d,"delete":%d}`, from, end-from)
	paste := fmt.Sprintf(`{"at":%d,"copy":{"version":%q,"from":%d,"to":%d}}`, to, base, from, end)
	switch {
	case to < from:
		return `"patches":[` + paste + "," + cut + "]"
	case to > end:
		return `"patches":[` + cut + "," + paste + "]"
	}
	return ""
}
