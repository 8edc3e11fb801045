package verify

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// decode gives the zero value for a body that was cut short, which every handler refuses.
func decode[T any](r *http.Request) (body T) {
	json.NewDecoder(r.Body).Decode(&body)
	return body
}

func (m *model) replace(site string, d *modelDoc, r *http.Request) any {
	e := decode[struct {
		record.Request
		Old, New string
	}](r)
	base, ok := d.parse(e.Base)
	if !ok {
		return refusal{400, "bad_request"}
	}
	before, _, _ := strings.Cut(string(d.text(base)), e.Old)
	patch := record.Patch{At: utf8.RuneCountInString(before), Delete: utf8.RuneCountInString(e.Old), Insert: e.New}
	if m.planted("leaves the quotation's last word", d) {
		patch.Delete -= record.Width
	}
	e.Patches = []record.Patch{patch}
	edits := len(d.history)
	answer := m.edit(site, d, e.Request)
	if m.planted("leaves the quotation's last word", d) && len(d.history) > edits {
		d.markLeftOver(base, patch.At+patch.Delete)
	}
	return answer
}

func (d *modelDoc) markLeftOver(version, offset int) {
	for i, c := range d.chars {
		if c.in(version) {
			d.chars[i].leftOver = c.leftOver || offset == 0
			offset--
		}
	}
}

// leftOversAreGone reports whether other edits happened to delete every word that a replace left, so that the final texts are right.
func (m *model) leftOversAreGone() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range m.docs {
		if slices.ContainsFunc(d.chars, func(c modelChar) bool { return c.leftOver && c.died == alive }) {
			return false
		}
	}
	return m.bug == "leaves the quotation's last word"
}

// search knows only the search that the check makes: for the first space of a range.
func (m *model) search(site string, d *modelDoc, r *http.Request) any {
	read, ok := m.read(site, d, r).(record.Text)
	if !ok || read.Text == "" {
		return read
	}
	from, _ := strconv.Atoi(r.URL.Query().Get("from"))
	if m.planted("searches one word further on", d) {
		from -= record.Width
	}
	before, after, _ := strings.Cut(read.Text, " ")
	return map[string]any{
		"version": read.Version, "length": read.Length, "stale": read.Stale, "staleness_ms": read.StalenessMS,
		"matches": []any{map[string]any{"from": from + record.Width - 1, "before": before, "text": " ", "after": after}},
	}
}

func (m *model) name(d *modelDoc, r *http.Request) any {
	n, _ := d.parse(decode[record.Text](r).Version)
	if had, taken := d.named[r.PathValue("name")]; taken && had != n {
		return refusal{409, "name_taken"}
	}
	d.named[r.PathValue("name")] = n
	return nil
}

func (m *model) named(site string, d *modelDoc, r *http.Request) any {
	n, ok := d.named[r.PathValue("name")]
	switch {
	case !ok || m.bug == "forgets a site's names" && site == "c":
		return refusal{404, "no_such_version"}
	case m.bug == "names the version before":
		n--
	}
	return record.Text{Version: d.version(n), Text: string(d.text(n))}
}

func (m *model) list(site string) any {
	var docs []any
	for _, name := range slices.Sorted(maps.Keys(m.docs)) {
		if m.bug != "lists too few" || site != "c" || !strings.HasSuffix(name, "-1") {
			docs = append(docs, map[string]string{"name": name})
		}
	}
	return map[string]any{"docs": docs}
}
