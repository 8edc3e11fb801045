package api

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var (
	histories = flag.Uint64("histories", 2, "random ones to take back, for each Word file")
	moreFiles = flag.String("files", "", "a folder with more Word files")
)

// drafted is a document that one author edits at random, at any site.
type drafted struct {
	sites
	*testing.T
	*rand.Rand
	path, author string
	versions     []string // the one that the author began with, and that after each edit
	story        []string
}

func (d *drafted) site() *rig { return d.sites[d.IntN(len(d.sites))] }

func decoded[T any](a answer) (into T) {
	json.Unmarshal([]byte(a.body), &into)
	return into
}

func encoded(v any) string {
	b, _ := json.Marshal(v)
	return string(b)
}

// whole is all that a client can see of the newest version: a line for each paragraph and each item to check, and its file.
func (d *drafted) whole() (version string, lines []string, file string) {
	version = d.site().want("GET "+d.path+"?fresh=true&to=0", "", 200).version()
	for from, more := 0, true; more; more = from > 0 {
		page := decoded[struct {
			Paragraphs []json.RawMessage
			Tables     json.RawMessage
			Next       int
		}](d.site().want(fmt.Sprintf("GET %s/structure?at=%s&from=%d", d.path, version, from), "", 200))
		for _, p := range append(page.Paragraphs, page.Tables) {
			lines = append(lines, string(p))
		}
		from = page.Next
	}
	for _, item := range decoded[struct{ Items []json.RawMessage }](d.site().want("GET "+d.path+"/to-check?limit=1000&at="+version, "", 200)).Items {
		lines = append(lines, string(item))
	}
	return version, lines, d.site().want("GET "+d.path+"/docx?clean=true&force=true&at="+version, "", 200).body
}

func (d *drafted) wantWhole(after string, want []string, wantFile string) {
	d.Helper()
	_, got, file := d.whole()
	for i := range max(len(got), len(want)) {
		if is, was := append(got, "")[min(i, len(got))], append(want, "")[min(i, len(want))]; is != was {
			d.Fatalf("after %s, line %d\n is %s\nwas %s\nThe edits were:\n%s", after, i, is, was, strings.Join(d.story, "\n"))
		}
	}
	if file != wantFile {
		d.Fatalf("after %s the Word file differs. The edits were:\n%s", after, strings.Join(d.story, "\n"))
	}
}

// edit makes a plain, a guarded or a structured one, now and then on the version before.
func (d *drafted) edit() {
	base := d.versions[max(len(d.versions)-1-d.IntN(6)/5, 0)]
	words := []rune(decoded[struct{ Text string }](d.site().want("GET "+d.path+"?at="+base, "", 200)).Text)
	from := d.IntN(len(words) + 1)
	to := min(from+[]int{0, 5, 40, 600}[d.IntN(4)], len(words))
	if d.IntN(2) == 0 { // whole lines
		for ; from > 0 && words[from-1] != '\n'; from-- {
		}
		for ; to < len(words) && (to == from || words[to-1] != '\n'); to++ {
		}
	}
	old := string(words[from:to])
	route, request := d.request(base, from, to, old, d.IntN(len(words)+1))
	request["id"], request["base"] = fmt.Sprintf("%s:%d", d.author, len(d.story)), base
	a := d.site().do("POST "+d.path+route, encoded(request))
	d.story = append(d.story, fmt.Sprintf("%d %s %.400s", a.StatusCode, route, encoded(request)))
	switch a.StatusCode {
	case 200:
		d.versions = append(d.versions, d.site().want("GET "+d.path+"?fresh=true&to=0", "", 200).version())
	case 202, 422: // It is outdated, or there is no table there.
	default:
		d.Fatalf("%s\n%s", d.story[len(d.story)-1], a.body)
	}
}

func (d *drafted) request(base string, from, to int, old string, elsewhere int) (route string, _ object) {
	reworded := strings.NewReplacer(" the ", " that ", ". ", ".\n", "e ", "es ").Replace(old) + []string{"", " more", "\nA new clause.\n"}[d.IntN(3)]
	operation := func(op object) (string, object) { return "/structure", object{"operations": []object{op}} }
	switch choice := d.IntN(10); {
	case choice == 0:
		return "/edits", object{"patches": []object{{"at": from, "delete": to - from}}}
	case choice == 1 && old != "":
		return "/replace", object{"old": old, "new": reworded, "from": from, "to": to, "mode": "if_unchanged"}
	case choice == 2 && elsewhere >= to:
		return "/edits", object{"patches": []object{{"at": from, "delete": to - from}, {"at": elsewhere, "copy": object{"version": base, "from": from, "to": to}}}}
	case choice == 3 && elsewhere >= to:
		return "/edits", object{"patches": []object{{"at": from, "delete": to - from}, {"at": elsewhere, "insert": old}}}
	case choice == 4:
		return "/structure", object{"patches": []object{{"at": from, "delete": to - from, "insert": "New"}}}
	case choice == 5:
		return operation(object{"op": "format", "from": from, "to": to, "set": object{"bold": d.IntN(2) == 0, "size": 9}})
	case choice == 6:
		return operation(object{"op": "paragraph", "from": from, "to": to, "set": object{"list": "legal", "level": d.IntN(3)}})
	case choice == 7:
		names := []string{"insert_row", "insert_column", "delete_row", "delete_column", "merge_cells", "update_references"}
		return operation(object{"op": names[d.IntN(len(names))], "at": from})
	case choice == 8:
		return operation(object{"op": "make_table", "from": from, "to": to, "columns": 1})
	}
	return "/edits", object{"patches": []object{{"at": from, "delete": to - from, "insert": reworded}}}
}

func (d *drafted) draft(author, start string) {
	d.author, d.versions, d.story = author, []string{start}, nil
	for range 1 + d.IntN(8) {
		d.edit()
	}
}

// revert returns the suggestions.
func (d *drafted) revert(id string) []string {
	request := object{"id": id, "author": d.author, "by": "partner", "since": "2020-01-01T00:00:00Z"}
	return decoded[struct{ Suggestions []string }](d.site().want("POST "+d.path+"/revert", encoded(request), 200)).Suggestions
}

func (d *drafted) wantNothingToRevert(after string) {
	d.Helper()
	if again := d.revert("again-" + d.author); len(again) > 0 {
		d.Fatalf("after %s, a revert has %d suggestions: %s\nThe edits were:\n%s", after, len(again), d.site().do("GET "+d.path+"/suggestions?author=partner&fresh=true", "").body, strings.Join(d.story, "\n"))
	}
}

func TestARevertAndARestoreGiveBackTheWholeDocument(t *testing.T) {
	t.Parallel()
	files := map[string]string{"generated": wordContract(1, 20_000)}
	paths, _ := filepath.Glob("../../formats/docx/testdata/*.docx")
	more, _ := filepath.Glob(filepath.Join(*moreFiles, "*.docx"))
	for _, path := range append(paths, more...) {
		file, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		files[filepath.Base(path)] = string(file)
	}
	cluster, count := startQuickSites(t), 0
	for name, file := range files {
		for seed := range *histories {
			count++
			path := fmt.Sprint("/v1/docs/deal-", count)
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				d := &drafted{sites: cluster.of(t), T: t, Rand: rand.New(rand.NewPCG(seed, uint64(len(file)))), path: path}
				d.sites[0].want("PUT "+path+"/docx", file, 201)
				d.takeBackTwice()
			})
		}
	}
}

func (d *drafted) takeBackTwice() {
	start, lines, file := d.whole()
	d.draft("first", start)
	for _, id := range d.revert("revert") {
		d.site().want("POST "+d.path+"/suggestions/"+url.PathEscape(id)+"/accept", "", 200)
	}
	d.wantWhole("a revert", lines, file)
	d.wantNothingToRevert("a revert")

	start, _, _ = d.whole()
	d.draft("second", start)
	base, _, _ := d.whole()
	d.site().want("POST "+d.path+"/restore", encoded(object{"id": "partner:1", "base": base, "version": start}), 200)
	d.wantWhole("a restore", lines, file)
	d.wantNothingToRevert("a restore")
}
