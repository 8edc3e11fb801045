// Package spend adds up ledgers by day, document, agent, model, matter and whom they were for, a page at a time.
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

	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Key names a row. The fields that a query does not group by are empty, and so is the model of declared tokens.
type Key struct {
	Doc   string `json:"doc,omitzero"`
	Agent string `json:"agent,omitzero"`
	Model string `json:"model,omitzero" jsonschema:"absent for tokens that an agent declared"`

	Matter string `json:"matter,omitzero" jsonschema:"that the document was in when it was charged"`
	For    string `json:"for,omitzero" jsonschema:"the header Quillmesh-For of model calls"`
}

func (k Key) compare(o Key) int {
	return cmp.Or(strings.Compare(k.Doc, o.Doc), strings.Compare(k.Agent, o.Agent), strings.Compare(k.Model, o.Model),
		strings.Compare(k.Matter, o.Matter), strings.Compare(k.For, o.For))
}

// Row is the sum of one day's charges, or one month's, with the same Key.
type Row struct {
	Day time.Time `json:"day,omitzero" jsonschema:"absent in a month's rows"`
	Key
	Tokens   int64 `json:"tokens"`
	Charges  int64 `json:"charges" jsonschema:"how many rows of the ledger this adds up"`
	Measured int64 `json:"measured" jsonschema:"the tokens that the gateway charged for model calls"`
	Declared int64 `json:"declared" jsonschema:"the rest of the tokens, for which there is only an agent's word"`
	Split
	Cost     int64 `json:"cost" jsonschema:"in millionths of the firm's currency: the sum of the charges' costs"`
	Unpriced int64 `json:"unpriced" jsonschema:"the tokens that have no cost, for want of a price or a usage"`
	Hidden   int64 `json:"hidden,omitzero" jsonschema:"only in the row with no names: its tokens that are in documents or matters which the caller may not see"`
}

// Split is the tokens of model calls, by kind.
type Split struct {
	Input      int64 `json:"input" jsonschema:"a model's input, without what was cached"`
	CacheRead  int64 `json:"cache_read"`
	CacheWrite int64 `json:"cache_write"`
	Output     int64 `json:"output" jsonschema:"with the model's reasoning"`
	Unknown    int64 `json:"unknown" jsonschema:"charged for a model call without a usage from its provider"`
}

// SplitOf takes what was charged for model calls, and their providers' counts.
func SplitOf(tokens int64, c pool.Counts) Split {
	return Split{c.Input, c.CacheRead, c.CacheWrite, c.Output, tokens - c.Total()}
}

func (s Split) plus(o Split) Split {
	return Split{s.Input + o.Input, s.CacheRead + o.CacheRead, s.CacheWrite + o.CacheWrite, s.Output + o.Output, s.Unknown + o.Unknown}
}

// Columns are the heading of a CSV file.
var Columns = []string{"day", "doc", "agent", "model", "tokens", "charges", "measured", "declared"}

// BillColumns are the heading of one that is about a month, matters, or whom calls were for. Programs may count on the other's width.
var BillColumns = append(slices.Clip(Columns), "input", "cache_read", "cache_write", "output", "unknown", "matter", "for", "cost", "unpriced")

// formula finds the start of one in a cell, or after a character at which some spreadsheets split a cell.
var formula = regexp.MustCompile(`(^|[;,\t\r\n])([ "]*[-=+@])`)

// Cells are a row's line under Columns.
func (r Row) Cells() []string { return r.BillCells()[:len(Columns)] }

// BillCells are its line under BillColumns. A spreadsheet takes none of them for a formula, though agents choose some.
func (r Row) BillCells() []string {
	cells := []string{"", r.Doc, r.Agent, r.Model}
	if !r.Day.IsZero() {
		cells[0] = r.Day.Format(time.RFC3339Nano)
	}
	for _, count := range []int64{r.Tokens, r.Charges, r.Measured, r.Declared, r.Input, r.CacheRead, r.CacheWrite, r.Output, r.Unknown} {
		cells = append(cells, strconv.FormatInt(count, 10))
	}
	cells = append(cells, r.Matter, r.For, strconv.FormatInt(r.Cost, 10), strconv.FormatInt(r.Unpriced, 10))
	for i, cell := range cells {
		cells[i] = formula.ReplaceAllString(cell, "$1'$2")
		if strings.IndexAny(cell, "\t\r") == 0 {
			cells[i] = "'" + cells[i]
		}
	}
	return cells
}

// Charges is what some rows of a ledger cost.
type Charges struct {
	Tokens, Count int64
	AreMeasured   bool // by the gateway
	AreHidden     bool // from the reader, so their Key is empty
	Counts        pool.Counts
	Money         pool.Money
}

// Ledger visits one day's charges. If the rows are by document, it need visit only those of docs.
type Ledger func(day time.Time, docs *Documents, visit func(Key, Charges)) error

// over visits the charges of all the days, whichever is asked for.
func (l Ledger) over(days []time.Time) Ledger {
	return func(_ time.Time, docs *Documents, visit func(Key, Charges)) (err error) {
		for i := 0; i < len(days) && err == nil; i++ {
			err = l(days[i], docs, visit)
		}
		return err
	}
}

// pageDocuments is enough to fill the largest page of a list. A page covers up to twice as many.
const pageDocuments = 1002

// Documents is those of one day that a page covers, which bounds its time however few of their charges are wanted.
type Documents struct {
	First string
	// IsHidden, if it is set, keeps a document from ending a page, since the cursor would name it.
	IsHidden func(doc string) bool
	met      firstRows
}

// IsPast is to be asked of each document from First on that the ledger comes to, in any order.
func (d *Documents) IsPast(doc string) bool {
	if d.IsHidden == nil || !d.IsHidden(doc) {
		d.met.add(time.Time{}, Key{Doc: doc}, Charges{})
	}
	return d.met.highest != nil && doc > d.met.highest.Doc
}

// Grouping says which fields of a Key tell rows apart. Days always do.
type Grouping struct{ Doc, Agent, Model, Matter, For bool }

// ParseGrouping reads a list such as "doc,agent". The empty list is "doc,agent,model".
func ParseGrouping(list string) (g Grouping, err error) {
	for name := range strings.SplitSeq(cmp.Or(list, "doc,agent,model"), ",") {
		switch name {
		case "day":
		case "doc":
			g.Doc = true
		case "agent":
			g.Agent = true
		case "model":
			g.Model = true
		case "matter":
			g.Matter = true
		case "for":
			g.For = true
		default:
			return g, problem.New(problem.BadRequest, "by must be some of day, doc, agent, model, matter and for, with commas between them")
		}
	}
	return g, nil
}

func (g Grouping) of(key Key) (grouped Key) {
	if g.Doc {
		grouped.Doc = key.Doc
	}
	if g.Agent {
		grouped.Agent = key.Agent
	}
	if g.Model {
		grouped.Model = key.Model
	}
	if g.Matter {
		grouped.Matter = key.Matter
	}
	if g.For {
		grouped.For = key.For
	}
	return grouped
}

// Query asks for a page of rows.
type Query struct {
	Days   []time.Time // in order
	AsOne  bool        // the days are added up together, in rows that have none
	By     Grouping
	After  string // the next of the page before
	Limit  int
	Within time.Duration // if set, a page ends with the first day that is added up later than this, however few rows it has
}

// Page is rows in order of day and key, and where the next page begins if there is one.
type Page struct {
	Rows []Row
	Next string
}

// Page takes memory that follows the limit, however many rows the ledgers have.
func (q Query) Page(ledger Ledger) (Page, error) {
	began := time.Now()
	after, err := parseCursor(q.After)
	if err != nil {
		return Page{}, err
	}
	var rows []Row
	days := q.Days
	if q.AsOne {
		days, ledger = []time.Time{{}}, ledger.over(q.Days)
	}
	for i, day := range days {
		if day.Before(after.Day) {
			continue
		}
		sums := firstRows{wanted: q.Limit + 1 - len(rows), rows: map[Key]Row{}}
		docs := Documents{met: firstRows{wanted: pageDocuments, rows: map[Key]Row{}}}
		if day.Equal(after.Day) {
			docs.First = after.Doc
		}
		err := ledger(day, &docs, func(key Key, charges Charges) {
			key = q.By.of(key)
			if q.After == "" || day.After(after.Day) || key.compare(after.Key) > 0 {
				sums.add(day, key, charges)
			}
		})
		if err != nil {
			return Page{}, err
		}
		last := docs.met.highest
		rows = append(rows, slices.DeleteFunc(sums.sorted(), func(r Row) bool { return last != nil && r.Doc > last.Doc })...)
		if len(rows) > q.Limit {
			return q.full(rows), nil
		}
		if last != nil {
			return Page{rows, cursorAt(Row{Day: day, Key: Key{Doc: last.Doc + "\x00"}})}, nil // After all of that document's rows.
		}
		if i+1 < len(days) && q.Within != 0 && time.Since(began) > q.Within {
			return Page{rows, cursorAt(Row{Day: day.Add(time.Nanosecond)})}, nil // After all of this day's rows, and before the next day's.
		}
	}
	return Page{Rows: rows}, nil
}

func (q Query) full(rows []Row) Page { return Page{rows[:q.Limit], cursorAt(rows[q.Limit-1])} }

// Merge adds up the query's pages of different ledgers. It ends where the first of them does, since a later row may lack a part.
func (q Query) Merge(pages []Page) (merged Page, _ error) {
	var rows []Row
	var last Row
	for _, p := range pages {
		rows = append(rows, p.Rows...)
		end, err := parseCursor(p.Next)
		if err != nil {
			return Page{}, err
		}
		if p.Next != "" && (merged.Next == "" || inOrder(end, last) < 0) {
			merged.Next, last = p.Next, end
		}
	}
	slices.SortFunc(rows, inOrder)
	for _, row := range rows {
		row.Unknown = row.Measured - row.Input - row.CacheRead - row.CacheWrite - row.Output // A node of release 0.3 sends no Split.
		if row.Unknown+row.Declared > row.Unpriced {                                         // Nor what is unpriced.
			row.Unpriced = row.Tokens
		}
		n := len(merged.Rows)
		switch {
		case merged.Next != "" && inOrder(row, last) > 0:
		case n > 0 && inOrder(row, merged.Rows[n-1]) == 0:
			merged.Rows[n-1] = row.plus(merged.Rows[n-1])
		default:
			merged.Rows = append(merged.Rows, row)
		}
	}
	if len(merged.Rows) > q.Limit {
		return q.full(merged.Rows), nil
	}
	return merged, nil
}

func inOrder(a, b Row) int { return cmp.Or(a.Day.Compare(b.Day), a.compare(b.Key)) }

func (r Row) plus(o Row) Row {
	return Row{r.Day, r.Key, r.Tokens + o.Tokens, r.Charges + o.Charges, r.Measured + o.Measured, r.Declared + o.Declared, r.Split.plus(o.Split),
		pool.AddCosts(r.Cost, o.Cost), r.Unpriced + o.Unpriced, r.Hidden + o.Hidden}
}

// firstRows adds up the rows with the lowest keys, and forgets the others as it goes.
type firstRows struct {
	wanted  int
	rows    map[Key]Row
	highest *Key // that can still be among them, once some have been forgotten
}

func (f *firstRows) add(day time.Time, key Key, charges Charges) {
	if f.highest != nil && key.compare(*f.highest) > 0 {
		return
	}
	row := Row{Day: day, Key: key, Tokens: charges.Tokens, Charges: charges.Count, Cost: charges.Money.Cost, Unpriced: charges.Tokens - charges.Money.Priced}
	if charges.AreMeasured {
		row.Measured, row.Split = charges.Tokens, SplitOf(charges.Tokens, charges.Counts)
	} else {
		row.Declared = charges.Tokens
	}
	if charges.AreHidden {
		row.Hidden = charges.Tokens
	}
	f.rows[key] = row.plus(f.rows[key])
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
