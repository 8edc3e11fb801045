package api

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// A suggestion is made, some words that reach into its own are deleted, and those are put back in each way that there is.
func TestASuggestionComesBackWithItsWords(t *testing.T) {
	t.Parallel()
	const words = "ABCD EFGH\nIJKLM nopq\nRSTU\n"
	cluster := startQuickSites(t)
	for seed := range 36 * *histories {
		way := []string{"undo", "paste", "revert", "restore"}[seed%4]
		isInside := seed%36 >= 24 // The deletion lies wholly inside its words.
		t.Run(fmt.Sprint(way, "/", seed), func(t *testing.T) {
			t.Parallel()
			d := &drafted{sites: cluster.of(t), T: t, Rand: rand.New(rand.NewPCG(seed, 0)), path: fmt.Sprint("/v1/docs/back-", seed)}
			base := d.sites[0].want("PUT "+d.path, "", 201).version()
			send := func(route, id string, status int, request object) {
				t.Helper()
				request["id"], request["base"] = id, base
				request["author"], _, _ = strings.Cut(id, ":")
				base = d.site().want("POST "+d.path+route, encoded(request), status).version()
			}
			accept := func(id string) { base = d.site().want("POST "+d.path+"/suggestions/"+id+"/accept", "", 200).version() }
			state := func() string {
				return decoded[struct{ Suggestions []struct{ State string } }](d.site().want("GET "+d.path+"/suggestions?fresh=true&author=bot", "", 200)).Suggestions[0].State
			}
			send("/edits", "ann:1", 200, object{"patches": []object{{"at": 0, "insert": words}}})
			if d.IntN(2) == 0 {
				send("/structure", "ann:2", 200, object{"operations": []object{{"op": "format", "from": 2, "to": 12, "set": object{"bold": true}}}})
			}
			at, length := 10+d.IntN(3), d.IntN(7)
			if isInside {
				length = max(length, 3)
			}
			send("/edits", "bot:1", 202, object{"mode": "suggest", "patches": []object{{"at": at, "delete": length, "insert": "123"}}})

			from, to := at-d.IntN(11), at+1+d.IntN(9)
			if way == "undo" && length > 3 {
				from, to = at+1, at+2+d.IntN(length)
			}
			if isInside {
				from, to = at+1, at+2+d.IntN(length-2)
			}
			slice := decoded[struct{ Slice json.RawMessage }](d.site().want(fmt.Sprintf("GET %s/slice?at=%s&from=%d&to=%d", d.path, base, from, to), "", 200)).Slice
			before := base
			if send("/edits", "bob:1", 200, object{"patches": []object{{"at": from, "delete": to - from}}}); state() != "outdated" {
				t.Fatalf("with [%d, %d) deleted, it is %s", from, to, state())
			}
			want := words[:at] + "123" + words[at+length:]
			movesWithNeighbours := way == "paste" && from < at && to > at+length
			switch way {
			case "undo", "paste":
				if movesWithNeighbours {
					end := to + 3 - length
					want, from = want[from:end]+want[:from]+want[end:], 0
				}
				send("/structure", "bob:2", 200, object{"undo": way == "undo", "patches": []object{{"at": from, "slice": slice}}})
				send("/structure", "bob:3", 200, object{"patches": []object{{"at": len(words), "copy": object{"version": before, "from": 0, "to": len(words)}}}})
				want += words // A copy does not take it.
			case "restore":
				send("/restore", "bob:2", 200, object{"version": before})
			case "revert":
				d.author = "bob"
				for _, id := range d.revert("revert") {
					d.site().want("GET "+d.path+"/docx?fresh=true", "", 200)
					accept(id)
				}
			}
			if state() != "pending" {
				t.Fatalf("with its words back, it is %s", state())
			}
			if seed%5 == 0 && length > 0 && !isInside { // Its neighbour then goes for good.
				send("/edits", "cat:1", 200, object{"patches": []object{{"at": strings.Index(want, "123") - 1, "delete": 1}}})
				if state() != "outdated" {
					t.Errorf("without its neighbour, it is %s", state())
				}
				d.site().want("POST "+d.path+"/suggestions/bot:1/accept", "", 409)
				return
			}
			accept("bot:1")
			if got := decoded[struct{ Text string }](d.site().want("GET "+d.path+"?fresh=true", "", 200)).Text; got != want {
				t.Errorf("the text is %q, and not %q", got, want)
			}
			// The suggestion meets the edit that took its words, as a merge on its base would, unless that only moved it.
			for list, hasAny := range map[string]bool{"suggestions": false, "conflicts": !movesWithNeighbours} {
				if a := d.site().want("GET "+d.path+"/"+list+"?fresh=true", "", 200); strings.Contains(a.body, `"id"`) != hasAny {
					t.Errorf("it has left %s", a.body)
				}
			}
		})
	}
}
