package verify

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// model keeps the contract in the simplest way: one lock, one history, and sites that show it a little late.
// It is here to be given bugs. With none it must pass, which shows that the checker does not convict the innocent.
type model struct {
	bug   string
	limit int64

	mu     sync.Mutex
	docs   map[string]*modelDoc
	ledger []record.Charge
	spent  int64
}

type modelDoc struct {
	name    string
	chars   []modelChar
	history []modelEdit // Version n is the text after n edits.
	known   map[string]record.Request
	named   map[string]int
	shown   map[string]int // The newest version that each site acknowledged or showed.
}

type modelChar struct {
	r          rune
	born, died int
	leftOver   bool // A planted bug failed to delete it.
}

type modelEdit struct {
	record.WatchedEdit
	at time.Time
}

const (
	alive = 1 << 30
	lag   = 10 // In edits, so that the machine's speed does not decide what a site shows.
)

var modelDay = time.Now().UTC().Truncate(24 * time.Hour).Format(time.RFC3339)

func (c modelChar) in(version int) bool { return c.born <= version && version < c.died }

func (d *modelDoc) text(version int) (text []rune) {
	for _, c := range d.chars {
		if c.in(version) {
			text = append(text, c.r)
		}
	}
	return text
}

func (d *modelDoc) version(n int) string {
	return fmt.Sprintf("%d-%08x", n, crc32.ChecksumIEEE(fmt.Append(nil, d.name, n)))
}

func (d *modelDoc) parse(version string) (n int, ok bool) {
	fmt.Sscanf(version, "%d-", &n)
	return n, d.version(n) == version
}

// newest is a site's version: all that it has owned up to, and at most the lag behind, unless edits have paused.
func (d *modelDoc) newest(site string) int {
	n := len(d.history)
	if n > 0 && time.Since(d.history[n-1].at) < time.Second {
		n = max(n-lag, d.shown[site])
	}
	d.shown[site] = n
	return n
}

// age is the staleness of a version, in milliseconds.
func (d *modelDoc) age(n int) int64 {
	if n == len(d.history) {
		return 0
	}
	return time.Since(d.history[n].at).Milliseconds() + 1
}

// apply puts each insert straight after its left neighbour at the base.
func (d *modelDoc) apply(id string, base int, patches []record.Patch) {
	now, i, offset := len(d.history)+1, 0, 0
	advance := func(to int, deleting bool) {
		for ; offset < to && i < len(d.chars); i++ {
			if c := &d.chars[i]; c.in(base) {
				if offset++; deleting {
					c.died = min(c.died, now)
				}
			}
		}
	}
	for _, p := range patches {
		advance(p.At, false)
		var inserted []modelChar
		for _, r := range p.Insert {
			inserted = append(inserted, modelChar{r: r, born: now, died: alive})
		}
		d.chars, i = slices.Insert(d.chars, i, inserted...), i+len(inserted)
		advance(p.At+p.Delete, true)
	}
	effect := modelEdit{record.WatchedEdit{ID: id}, time.Now()}
	offset = 0
	for _, c := range d.chars {
		if c.born == now || c.died == now {
			if n := len(effect.Patches); n == 0 || effect.Patches[n-1].At+effect.Patches[n-1].Delete != offset {
				effect.Patches = append(effect.Patches, record.Patch{At: offset})
			}
			if last := &effect.Patches[len(effect.Patches)-1]; c.born == now {
				last.Insert += string(c.r)
			} else {
				last.Delete++
			}
		}
		if c.in(now - 1) {
			offset++
		}
	}
	d.history = append(d.history, effect)
}

type refusal struct {
	status int
	Code   string `json:"code"`
}

// planted says whether to commit the named bug. It never touches the founding edit, so that the check can start.
func (m *model) planted(bug string, d *modelDoc) bool { return m.bug == bug && len(d.history) > 0 }

func (m *model) edit(site string, d *modelDoc, e record.Request) any {
	base, ok := d.parse(e.Base)
	if !ok || e.Tokens < 0 || !slices.IsSortedFunc(e.Patches, func(a, b record.Patch) int { return a.At - b.At }) {
		return refusal{400, "bad_request"}
	}
	ack := func(duplicate bool) any {
		if !m.planted("hides its own writes", d) {
			d.shown[site] = len(d.history)
		}
		return record.Ack{ID: e.ID, Version: d.version(len(d.history)), Tokens: e.Tokens, Day: modelDay, Duplicate: duplicate}
	}
	known, retry := d.known[e.ID]
	switch last := e.Patches[len(e.Patches)-1]; {
	case retry && m.planted("forgets IDs", d):
	case retry && !reflect.DeepEqual(known, e):
		return refusal{409, "id_reused"}
	case retry && m.planted("charges for retries", d):
		m.charge(d, e)
		return ack(true)
	case retry:
		return ack(true)
	case last.At+last.Delete > len(d.text(base)):
		return refusal{422, "out_of_range"}
	case m.spent+e.Tokens > m.limit && e.Tokens > 0 && !m.planted("overspends", d):
		if m.planted("applies what it refuses", d) {
			d.apply(e.ID, base, e.Patches)
		}
		return refusal{429, "no_headroom"}
	}
	if m.planted("takes back what it showed", d) && e.Tokens == 0 && len(d.history)%5 == 0 {
		first := len(d.history) + 1
		d.apply(e.ID, base, e.Patches)
		for i, c := range d.chars {
			if c.born == first {
				d.chars[i].died = first + 10
			}
		}
		d.known[e.ID] = record.Request{} // Its retries are refused, so it is never acknowledged.
		return refusal{503, "cut_off"}
	}
	d.known[e.ID] = e
	if !m.planted("forgets to charge", d) {
		m.charge(d, e)
	}
	m.misapply(d, e, base)
	return ack(false)
}

// misapply applies an edit, rightly unless a bug says otherwise.
func (m *model) misapply(d *modelDoc, e record.Request, base int) {
	patches := slices.Clone(e.Patches)
	switch p := &patches[0]; {
	case m.planted("drops edits", d) && len(d.history)%10 == 9:
		patches = nil
	case m.planted("cuts a paste short", d) && len([]rune(p.Insert)) > record.MaxWords*record.Width:
		p.Insert = string([]rune(p.Insert)[record.Width:])
	case m.planted("skips one of many patches", d) && len(patches) > record.MaxWords:
		patches = patches[1:]
	case m.planted("drops deletes", d):
		p.Delete = 0
	case m.planted("deletes too much", d) && len(patches) == 1:
		p.Delete += record.Width
	case m.planted("inserts at the start", d) && p.Delete == 0:
		p.At = 0
	case m.planted("is off by one", d):
		p.At++
	}
	d.apply(e.ID, base, patches)
}

func (m *model) charge(d *modelDoc, e record.Request) {
	if e.Tokens > 0 {
		m.ledger, m.spent = append(m.ledger, record.Charge{Doc: d.name, ID: e.ID, Tokens: e.Tokens}), m.spent+e.Tokens
	}
}

func (m *model) read(site string, d *modelDoc, r *http.Request) any {
	if d == nil {
		return refusal{404, "no_such_document"}
	}
	query, n := r.URL.Query(), d.newest(site)
	age := d.age(n)
	if after, ok := d.parse(query.Get("after")); ok && !m.planted("ignores after", d) {
		n = max(n, after)
	}
	if query.Has("fresh") && !m.planted("ignores fresh", d) {
		n = len(d.history)
	}
	if at, ok := d.parse(query.Get("at")); ok {
		n = at
	}
	if m.planted("understates its lag", d) {
		age = 0
	}
	text := d.text(n)
	if site == "c" && n > 1 {
		text = m.misread(d, text, n)
	}
	from, to := 0, len(text)
	if query.Has("to") {
		from, _ = strconv.Atoi(query.Get("from"))
		to, _ = strconv.Atoi(query.Get("to"))
	}
	return record.Text{Text: string(text[min(from, len(text)):min(to, len(text))]), Length: len(text), Version: d.version(n), Site: site, Stale: age > 1000, StalenessMS: age}
}

// misread gives one site's text, rightly unless a bug says otherwise.
func (m *model) misread(d *modelDoc, text []rune, n int) []rune {
	switch m.bug {
	case "labels an old text with a new version":
		return d.text(n - 1)
	case "merges in another order":
		return append(text[record.Width:], text[:record.Width]...)
	case "shows edits in part":
		text = nil
		for _, c := range d.chars {
			if c.in(n) || c.born <= n && c.died%4 == 3 {
				text = append(text, c.r)
			}
		}
	case "shows effects before their causes":
		text = nil
		for _, c := range d.chars {
			if c.in(n) && c.born%4 != 0 {
				text = append(text, c.r)
			}
		}
	}
	return text
}

func (m *model) watch(site string, w http.ResponseWriter, r *http.Request) {
	send := func(kind string, data record.WatchData) {
		line, _ := json.Marshal(data)
		fmt.Fprintf(w, "event: %s\ndata: %s\n\n", kind, line)
	}
	for sent := -1; r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
		m.mu.Lock()
		d := m.docs[r.PathValue("doc")]
		n, kind := d.newest(site), "change"
		data, age := record.WatchData{Version: d.version(n)}, d.age(n)
		if sent < 0 {
			kind, data.Text, sent = "reset", string(d.text(n)), n
		}
		for _, e := range d.history[sent:n] {
			if m.planted("mislabels a watcher's edits", d) {
				e.ID = d.history[0].ID
			}
			data.Edits = append(data.Edits, e.WatchedEdit)
		}
		m.mu.Unlock()
		send(kind, data)
		send("status", record.WatchData{Version: data.Version, Stale: age > 1000, StalenessMS: age})
		http.NewResponseController(w).Flush()
		sent = n
	}
}

func (m *model) site(site string) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, answer func(*modelDoc, *http.Request) any) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			m.mu.Lock()
			body := answer(m.docs[r.PathValue("doc")], r)
			m.mu.Unlock()
			if refused, ok := body.(refusal); ok {
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(refused.status)
			}
			rows, ok := body.([]record.Charge)
			if !ok {
				json.NewEncoder(w).Encode(body)
			}
			for _, row := range rows {
				json.NewEncoder(w).Encode(row)
			}
		})
	}
	handle("PUT /v1/docs/{doc}", func(_ *modelDoc, r *http.Request) any {
		m.docs[r.PathValue("doc")] = &modelDoc{name: r.PathValue("doc"), known: map[string]record.Request{}, named: map[string]int{}, shown: map[string]int{}}
		return nil
	})
	handle("GET /v1/docs/{doc}", func(d *modelDoc, r *http.Request) any { return m.read(site, d, r) })
	handle("POST /v1/docs/{doc}/edits", func(d *modelDoc, r *http.Request) any { return m.edit(site, d, decode[record.Request](r)) })
	handle("POST /v1/docs/{doc}/replace", func(d *modelDoc, r *http.Request) any { return m.replace(site, d, r) })
	handle("GET /v1/docs/{doc}/search", func(d *modelDoc, r *http.Request) any { return m.search(site, d, r) })
	handle("PUT /v1/docs/{doc}/versions/{name}", m.name)
	handle("GET /v1/docs/{doc}/versions/{name}", func(d *modelDoc, r *http.Request) any { return m.named(site, d, r) })
	handle("GET /v1/docs", func(*modelDoc, *http.Request) any { return m.list(site) })
	handle("POST /v1/docs/{doc}/reservations", func(*modelDoc, *http.Request) any { return refusal{503, "overloaded"} })
	handle("GET /v1/pool", func(_ *modelDoc, r *http.Request) any {
		if day := r.URL.Query().Get("day"); day != "" && day != modelDay {
			return record.Totals{Day: day, Limit: m.limit}
		}
		return record.Totals{Day: modelDay, Limit: m.limit, Spent: m.spent}
	})
	handle("GET /v1/pool/charges", func(_ *modelDoc, r *http.Request) any {
		switch {
		case r.URL.Query().Get("day") != modelDay:
			return []record.Charge{}
		case m.bug == "loses a site's ledger rows" && site == "c":
			return m.ledger[1:]
		}
		return m.ledger
	})
	mux.HandleFunc("GET /v1/docs/{doc}/watch", func(w http.ResponseWriter, r *http.Request) { m.watch(site, w, r) })
	return mux
}
