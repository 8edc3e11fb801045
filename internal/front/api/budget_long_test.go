//go:build long

package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/node"
)

// longestGap types in a new document at every node during some work, and returns the longest wait for an acknowledgement.
func (f *firm) longestGap(doc string, work func()) (longest time.Duration) {
	base := f.write(f.Nodes[0], doc, "x")
	var stop atomic.Bool
	var typing sync.WaitGroup
	var mu sync.Mutex
	for _, n := range f.Nodes {
		f.insert(n, doc, base, 0, "x")
		typing.Go(func() {
			for ; !stop.Load(); time.Sleep(20 * time.Millisecond) {
				began := time.Now()
				f.insert(n, doc, base, 0, "x")
				mu.Lock()
				longest = max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	work()
	stop.Store(true)
	typing.Wait()
	return longest
}

func TestManyRejectionsOfOneLargeSuggestionAreContained(t *testing.T) {
	const length = 4_000_000
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Standard})
	mallory, base := f.as("mallory", auth.Editor, "scratch"), f.write(f.Nodes[0], "scratch", strings.Repeat("a", length))
	version := f.definitely(f.Nodes[0], mallory, "POST /v1/docs/scratch/edits", suggestionToDelete("mallory:100", base, length), 202).version()
	for _, n := range f.Nodes {
		f.definitely(n, mallory, "GET /v1/docs/scratch?to=0&after="+version, "", 200)
		staggered(240, 0, func() { f.once(n, mallory, "GET /v1/me", "") }) // opens the connections
	}
	quiet := f.longestGap("quiet", func() { time.Sleep(3 * time.Second) })
	var sent atomic.Int64
	gap := f.longestGap("contract", func() {
		f.wantWithinBudget("240 rejections of one suggestion at each site", func() {
			staggered(3*240, 0, func() {
				f.once(f.Nodes[sent.Add(1)%3], mallory, "POST /v1/docs/scratch/suggestions/mallory:100/reject", "")
			})
			time.Sleep(2 * time.Second)
		})
	})
	if gap > max(2*time.Second, 10*quiet) {
		t.Errorf("a document in another shard acknowledged nothing for %v; its longest wait had been %v", gap, quiet)
	}
}

func TestUnreadRangeWatchesOfOneReaderStayWithinTheBudget(t *testing.T) {
	const clause = "The seller shall not be liable.\n"
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	n, mallory, stingy := f.Nodes[0], f.as("mallory", auth.Reader, "*"), f.stingyTransport()
	f.write(n, "contract", strings.Repeat(clause, 3_000_000/len(clause)))
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	watch := func() {
		for range 20 {
			response, err := stingy.RoundTrip(f.get(n, mallory, "/v1/docs/contract/watch?from=0").WithContext(ctx))
			if err != nil || response.StatusCode == 200 {
				return
			}
			response.Body.Close()
			time.Sleep(50 * time.Millisecond)
		}
	}
	f.wantWithinBudget("one reader's watches of a range", func() {
		staggered(8, 0, func() {
			for range 240 / 8 {
				watch()
			}
		})
		time.Sleep(time.Second)
	})
	opens := func(who string) bool {
		response, err := f.client.Do(f.get(n, who, "/v1/docs/contract/watch?from=0"))
		f.must(err)
		defer response.Body.Close()
		return response.StatusCode == 200
	}
	if !opens(f.admin) {
		t.Error("meanwhile someone else's watch is refused")
	}
	hangUp()
	f.eventually("served again", func() bool { return opens(mallory) })
}

// JSON makes each of these characters six bytes, and no reader asks twice.
// writeConflictOfLongDeletions gives the document "lease" a list of conflicts that is 100 MB of JSON.
func (f *firm) writeConflictOfLongDeletions(n *lab.Node) {
	const piece, deletions = 1_500_000, 8
	bases := []string{f.write(n, "lease", " ")}
	for i := range 2 {
		edit := fmt.Sprintf(`{"id":"root/%d","base":%q,"patches":[{"at":0,"insert":"%s"}]}`, i, bases[0], strings.Repeat(`\u0001`, piece))
		bases[0] = f.definitely(n, f.admin, "POST /v1/docs/lease/edits", edit, 200).version()
	}
	for i := range deletions {
		bases = append(bases, f.insert(n, "lease", bases[i], piece, fmt.Sprint(i)))
	}
	for i, base := range bases[1:] {
		name := fmt.Sprint("rival", i)
		f.definitely(n, f.as(name, auth.Editor, "*"), "POST /v1/docs/lease/edits", editBy(name, base, 0, 2*piece, ""), 200)
	}
}

func TestListingsOfAConflictOfLongDeletionsStayWithinTheBudget(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	f.writeConflictOfLongDeletions(f.Nodes[0])
	f.leaveListingsUnread(f.Nodes[0])
}

// One of the two nodes forwards the listings.
func TestListingsOfAConflictOfLongDeletionsStayWithinTheBudgetInAGroup(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Nodes: 2, Delays: &lab.Delays{}})
	f.writeConflictOfLongDeletions(f.Nodes[0])
	for _, n := range f.Site(lab.Varnholm) {
		f.leaveListingsUnread(n)
	}
}

func TestAConflictOfLongDeletionsAndOtherAnswersLeaveEachOtherRoom(t *testing.T) {
	f := startPlainFirm(t, lab.Config{Memory: nodeBudget, Delays: &lab.Delays{}})
	n, mallory := f.Nodes[0], f.as("mallory", auth.Reader, "lease")
	f.writeConflictOfLongDeletions(n)
	f.write(n, "contract", strings.Repeat("The Buyer pays.\n", 200_000))
	var unread *http.Response
	f.eventually("listed beside another document's text", func() bool {
		f.definitely(n, f.admin, "GET /v1/docs/contract", "", 200)
		var err error
		unread, err = f.stingyTransport().RoundTrip(f.get(n, mallory, "/v1/docs/lease/conflicts"))
		return err == nil && unread.StatusCode == 200
	})
	defer unread.Body.Close()
	var status struct{ Memory node.MemoryStatus }
	f.must(json.Unmarshal([]byte(f.definitely(n, f.admin, "GET /v1/status", "", 200).body), &status))
	shares := status.Memory.Shares
	if answers := shares[slices.IndexFunc(shares, func(s node.MemoryShare) bool { return s.Name == "answers" })]; answers.UsedBytes > answers.LimitBytes*3/4 {
		t.Errorf("one unread list leaves too little for others: %+v", answers)
	}
}

func (f *firm) leaveListingsUnread(n *lab.Node) {
	const readers = 12
	stingy := f.stingyTransport()
	ctx, hangUp := context.WithTimeout(f.Context(), 45*time.Second)
	defer hangUp()
	var listed, asked atomic.Int64
	f.wantWithinBudget("unread listings of one conflict", func() {
		staggered(readers, 200*time.Millisecond, func() {
			reader := f.as(fmt.Sprint("reader", asked.Add(1)), auth.Reader, "*")
			if response, err := stingy.RoundTrip(f.get(n, reader, "/v1/docs/lease/conflicts").WithContext(ctx)); err == nil && response.StatusCode == 200 {
				listed.Add(1)
			}
		})
	})
	if listed.Load() == 0 {
		f.Error("nobody was given the list")
	}
}
