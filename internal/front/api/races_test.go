package api

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

func (f *firm) stage(doc string) *staged {
	return &staged{f, doc, "/v1/docs/" + doc, f.write(f.Nodes[0], doc, "Pay in 30 days.")}
}

func (d *staged) text() string {
	var read struct{ Text, Version string }
	d.must(json.Unmarshal([]byte(d.definitely(d.Nodes[1], d.admin, "GET "+d.path+"?fresh=true", "", 200).body), &read))
	d.base = read.Version
	return read.Text
}

// atEverySite sends copies of a write at once, so that each site logs its own. It gives the versions that they answer with.
func (d *staged) atEverySite(w write) []string {
	versions := make([]string, len(d.Nodes))
	var copies sync.WaitGroup
	for _, n := range d.Nodes {
		d.definitely(n, d.admin, "GET "+d.path+"?fresh=true", "", 200)
	}
	for i, n := range d.Nodes {
		copies.Go(func() {
			var ack struct{ Version string }
			_ = json.Unmarshal([]byte(d.succeed(n, w).body), &ack)
			versions[i] = ack.Version
		})
	}
	copies.Wait()
	return versions
}

func TestOfACounterProposalAndADecisionThatRaceOnlyOneSucceeds(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{})
	for i, rival := range []string{"reject", "accept", "counter", "reject", "accept", "reject"} {
		d := f.stage(fmt.Sprint("deal", i))
		counter := writesByRoute["counter"](d)[0]
		other := write{strings.TrimSuffix(counter.request, "counter") + rival, ""}
		if rival == "counter" {
			other.body = strings.NewReplacer("root:first", "root:second", "Seller", "Agent").Replace(counter.body)
		}
		var won [2]bool
		var race sync.WaitGroup
		for k, w := range []write{counter, other} {
			race.Go(func() {
				time.Sleep(time.Duration(k*i) * 20 * time.Millisecond)
				f.eventually("an answer", func() bool {
					status := f.once(f.Nodes[(i+k)%3], f.admin, w.request, w.body).StatusCode
					won[k] = status == 200
					return status != 0 && status < 500
				})
			})
		}
		race.Wait()
		want := map[string]string{"reject": "days", "accept": "Buyer’s weeks", "counter": "Agent’s weeks"}[rival]
		if won[0] {
			want = "Seller’s weeks"
		}
		if text := d.text(); won[0] == won[1] || text != "Pay in 30 "+want+"." {
			t.Errorf("a counter-proposal and a %s succeed: %v, and the text is %q", rival, won, text)
		}
	}
}

func TestARewordingThatWasGivenUpAtACutOffSiteUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{Delays: new(lab.Triangle(150*time.Millisecond, 150*time.Millisecond, 150*time.Millisecond))})
	for i, cutAfter := range []time.Duration{350, 400, 450} { // It is logged after one round trip, and heard of half a one later.
		d := f.stage(fmt.Sprint("deal", i))
		f.succeed(f.Nodes[0], d.post("/comments", `"from":0,"to":3,"text":"Why?"`))
		amend := "PATCH " + d.path + "/comments/root:first"
		var attempt sync.WaitGroup
		attempt.Go(func() { f.once(f.Nodes[0], f.admin, amend, `{"id":"root:9","revision":0,"text":"Given up"}`) })
		time.Sleep(cutAfter * time.Millisecond)
		f.Isolate(f.Nodes[:1], lab.Reset)
		attempt.Wait()
		var later answer
		f.eventually("an answer", func() bool {
			later = f.once(f.Nodes[1], f.admin, amend, `{"id":"root:10","revision":0,"text":"Later"}`)
			return later.StatusCode != 0 && later.StatusCode < 500
		})
		f.Heal()
		f.succeed(f.Nodes[0], write{"POST " + d.path + "/comments/root:first/resolve", ""})
		if listed := f.definitely(f.Nodes[1], f.admin, "GET "+d.path+"/comments?fresh=true", "", 200).body; strings.Contains(listed, "Later") != (later.StatusCode == 200) {
			t.Errorf("the later rewording got %d, and the comments are %s", later.StatusCode, listed)
		}
	}
}

func TestARevertTakesAnyCopyOfARetriedEditForThatEdit(t *testing.T) {
	t.Parallel()
	f := startPlainFirm(t, lab.Config{})
	var since time.Time
	stage := func(doc string) *staged {
		defer func() { since = time.Now().UTC() }()
		return f.stage(doc)
	}
	revert := func(d *staged, n *lab.Node, id string) (proposes bool) {
		request := fmt.Sprintf(`{"id":"root:%s","base":%q,"author":"root","since":%q}`, id, d.base, since.Format(time.RFC3339Nano))
		return !strings.Contains(f.succeed(n, write{"POST " + d.path + "/revert", request}).body, `"suggestions":[]`)
	}
	d := stage("retried")
	for i, version := range d.atEverySite(d.post("/edits", `"patches":[{"at":4,"insert":"not "}]`)) {
		for k, n := range f.Nodes {
			if d.base = version; !revert(d, n, fmt.Sprint("r", i, k)) {
				t.Errorf("%s finds nothing to undo in the version that %s acknowledged", n, f.Nodes[i])
			}
		}
	}

	d = stage("withdrawn")
	before := d.base
	f.succeed(f.Nodes[0], write{"POST " + d.path + "/edits", fmt.Sprintf(`{"id":"root:typo","base":%q,"patches":[{"at":4,"insert":"not "}]}`, before)})
	d.text()
	d.atEverySite(d.post("/restore", fmt.Sprintf(`"version":%q`, before)))
	if text := d.text(); revert(d, f.Nodes[1], "r") {
		t.Errorf("%q is as its author found it, and a revert would change it", text)
	}
}
