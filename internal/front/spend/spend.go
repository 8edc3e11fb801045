// Package spend adds up ledgers by day, document, agent and model, a page at a time.
package spend

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/problem"
)

// Key names a row. The fields that a query does not group by are empty, and so is the model of declared tokens.
type Key struct {
	Doc   string `json:"doc,omitzero"`
	Agent string `json:"agent,omitzero"`
	Model string `json:"model,omitzero" jsonschema:"absent for tokens that an agent declared"`
}

func (k Key) compare(o Key) int {
	return cmp.Or(strings.Compare(k.Doc, o.Doc), strings.Compare(k.Agent, o.Agent), strings.Compare(k.Model, o.Model))
}

// Row is the sum of one day's charges with the same Key.
type Row struct {
	Day time.Time `json:"day"`
	Key
	Tokens   int64 `json:"tokens"`
	Charges  int64 `json:"charges" jsonschema:"how many rows of the ledger this adds up"`
	Measured int64 `json:"measured" jsonschema:"the tokens that the gateway charged for model calls"`
	Declared int64 `json:"declared" jsonschema:"the rest of the tokens, for which there is only an agent's word"`
}

// Columns are the heading of a CSV file.
var Columns = []string{"day", "doc", "agent", "model", "tokens", "charges", "measured", "declared"}

// formula finds the start of one in a cell, or after a character at which some spreadsheets split a cell.
var formula = regexp.MustCompile(`(^|[;,\t\r\n])([ "]*[-=+@])`)

// Cells are a row's line in a CSV file. A spreadsheet takes none of them for a formula, though agents choose the models' names.
func (r Row) Cells() []string {
	cells := []string{r.Day.Format(time.RFC3339Nano), r.Doc, r.Agent, r.Model}
	for _, count := range []int64{r.Tokens, r.Charges, r.Measured, r.Declared} {
		cells = append(cells, strconv.FormatInt(count, 10))
	}
	for i, cell := range cells {
		cells[i] = formula.ReplaceAllString(cell, "$1'$2")
		if strings.IndexAny(cell, "\t\r") == 0 {
			cells[i] = "'" + cells[i]
		}
	}
	return cells
}

// Charge is what one row of a ledger cost.
type Charge struct {
	Tokens     int64
	IsMeasured bool // by the gateway
}

// Ledger visits one day's charges.
type Ledger func(day time.Time, visit func(Key, Charge)) error

// Grouping says which fields of a Key tell rows apart. Days always do.
type Grouping struct{ doc, agent, model bool }

// ParseGrouping reads a list such as "doc,agent". The empty list groups by everything.
func ParseGrouping(list string) (g Grouping, err error) {
	for name := range strings.SplitSeq(cmp.Or(list, "doc,agent,model"), ",") {
		switch name {
		case "day":
		case "doc":
			g.doc = true
		case "agent":
			g.agent = true
		case "model":
			g.model = true
		default:
			return g, problem.New(problem.BadRequest, "by must be some of day, doc, agent and model, with commas between them")
		}
	}
	return g, nil
}

func (g Grouping) of(key Key) (grouped Key) {
	if g.doc {
		grouped.Doc = key.Doc
	}
	if g.agent {
		grouped.Agent = key.Agent
	}
	if g.model {
		grouped.Model = key.Model
	}
	return grouped
}

// Query asks for a page of rows.
type Query struct {
	Days  []time.Time // in order
	By    Grouping
	After string // the next of the page before
	Limit int
	Until time.Time // if set, a page ends with the first day that is added up after this, however few rows it has
}

// Page returns rows in order of day and key, and where the next page begins if there is one.
// Its memory follows the limit, however many rows the ledgers have.
func (q Query) Page(ledger Ledger) (rows []Row, next string, err error) {
	after, err := parseCursor(q.After)
	if err != nil {
		return nil, "", err
	}
	for i, day := range q.Days {
		if day.Before(after.Day) {
			continue
		}
		sums := firstRows{wanted: q.Limit + 1 - len(rows), rows: map[Key]Row{}}
		err := ledger(day, func(key Key, charge Charge) {
			key = q.By.of(key)
			if day.After(after.Day) || key.compare(after.Key) > 0 {
				sums.add(day, key, charge)
			}
		})
		if err != nil {
			return nil, "", err
		}
		rows = append(rows, sums.sorted()...)
		if len(rows) > q.Limit {
			return rows[:q.Limit], cursorAt(rows[q.Limit-1]), nil
		}
		if i+1 < len(q.Days) && !q.Until.IsZero() && time.Now().After(q.Until) {
			return rows, cursorAt(Row{Day: day.Add(time.Nanosecond)}), nil // After all of this day's rows, and before the next day's.
		}
	}
	return rows, "", nil
}

// firstRows adds up the rows with the lowest keys, and forgets the others as it goes.
type firstRows struct {
	wanted  int
	rows    map[Key]Row
	highest *Key // that can still be among them, once some have been forgotten
}

func (f *firstRows) add(day time.Time, key Key, charge Charge) {
	if f.highest != nil && key.compare(*f.highest) > 0 {
		return
	}
	row := f.rows[key]
	row.Day, row.Key, row.Tokens, row.Charges = day, key, row.Tokens+charge.Tokens, row.Charges+1
	if charge.IsMeasured {
		row.Measured += charge.Tokens
	} else {
		row.Declared += charge.Tokens
	}
	f.rows[key] = row
	if len(f.rows) > 2*f.wanted {
		highest := f.sorted()[f.wanted-1].Key
		maps.DeleteFunc(f.rows, func(key Key, _ Row) bool { return key.compare(highest) > 0 })
		f.highest = &highest
	}
}

func (f *firstRows) sorted() []Row {
	rows := slices.SortedFunc(maps.Values(f.rows), func(a, b Row) int { return a.compare(b.Key) })
	return rows[:min(len(rows), f.wanted)]
}

func cursorAt(row Row) string {
	data, _ := json.Marshal(Row{Day: row.Day, Key: row.Key}) // Strings and a time of our own cannot fail.
	return base64.RawURLEncoding.EncodeToString(data)
}

func parseCursor(cursor string) (row Row, err error) {
	data, err := base64.RawURLEncoding.DecodeString(cursor)
	if cursor != "" && (err != nil || json.Unmarshal(data, &row) != nil) {
		return row, problem.New(problem.BadRequest, "after must be the next of the page before")
	}
	return row, nil
}
