package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/kv/kvtest"
)

// disk is read by a test only while its log is idle.
type disk struct {
	*kvtest.Disk
	mu     sync.Mutex
	broken bool
	bytes  int
}

func (d *disk) Commit(batch kv.Batch) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.broken {
		return errors.New("no space left")
	}
	for _, op := range batch {
		d.bytes += len(op.Key) + len(op.Value)
	}
	return d.Disk.Commit(batch)
}

func (d *disk) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.Disk.Scan(from, to, visit)
}

// diskBytes is the room above a disk's reserve.
const diskBytes = 8 << 20

func (d *disk) hasRoom(bytes int64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return diskBytes-int64(d.bytes) >= bytes
}

func (d *disk) setBroken(broken bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.broken = broken
}

// network runs a log at each of the sites a, b and c, on virtual time.
type network struct {
	*testing.T
	disks map[string]*disk
	stops map[string]func()

	mu   sync.Mutex
	logs map[string]*Log
	cut  string

	failing atomic.Bool // every node says so of its disk
}

func run(t *testing.T, scenario func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t, disks: map[string]*disk{}, stops: map[string]func(){}, logs: map[string]*Log{}}
		for _, site := range []string{"a", "b", "c"} {
			n.start(site, kvtest.NewDisk())
		}
		scenario(n)
		for _, stop := range n.stops {
			stop()
		}
		time.Sleep(time.Second)
	})
}

func (n *network) start(site string, contents *kvtest.Disk) {
	if stop := n.stops[site]; stop != nil {
		stop()
	}
	n.disks[site] = &disk{Disk: contents}
	send := func(to string, message []byte) {
		time.AfterFunc(40*time.Millisecond, func() {
			if l := n.reach(site)[to]; l != nil {
				l.Hear(site, message)
			}
		})
	}
	peers := func() (peers []Peer) {
		for _, name := range slices.Sorted(maps.Keys(n.reach(site))) {
			peers = append(peers, Peer{name, name, n.failing.Load()})
		}
		return peers
	}
	l, err := Open(Config{Site: site, Disk: n.disks[site], Send: send, Peers: peers, HasRoom: n.disks[site].hasRoom})
	if err != nil {
		n.Fatal(err)
	}
	ctx, cancel := context.WithCancel(n.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	n.stops[site] = func() { cancel(); running.Wait() }
	n.mu.Lock()
	defer n.mu.Unlock()
	n.logs[site] = l
}

func (n *network) reach(from string) map[string]*Log {
	n.mu.Lock()
	defer n.mu.Unlock()
	logs := maps.Clone(n.logs)
	maps.DeleteFunc(logs, func(to string, _ *Log) bool { return to == from || to == n.cut || from == n.cut })
	return logs
}

func (n *network) cutOff(site string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut = site
}

func (n *network) act(site string, count int) {
	for i := range count {
		n.logs[site].Add(Record{Who: "ann", Action: "export", Doc: fmt.Sprint("doc-", i)})
	}
	n.logs[site].Flush(n.Context())
}

func (n *network) lines(site string) (all []Line) {
	for after := ""; ; after = all[len(all)-1].Next {
		lines, err := n.logs[site].Lines(after, 700)
		if err != nil {
			n.Fatal(err)
		}
		if len(lines) == 0 {
			return all
		}
		all = append(all, lines...)
	}
}

func (n *network) wantEverywhere(count int) {
	n.Helper()
	time.Sleep(3 * time.Second)
	for _, site := range []string{"a", "b", "c"} {
		if got := n.lines(site); len(got) != count || !slices.Equal(got, n.lines("a")) {
			n.Fatalf("%s has %d lines, want the same %d at every site", site, len(got), count)
		}
	}
}

func TestSiteThatWasCutOffSendsItsRecordsLater(t *testing.T) {
	run(t, func(n *network) {
		n.cutOff("c")
		n.act("a", 3000)
		n.act("c", 5)
		time.Sleep(time.Second)
		if b, c := len(n.lines("b")), len(n.lines("c")); b != 3000 || c != 5 {
			n.Fatalf("while c is cut off, b has %d lines and c has %d", b, c)
		}
		n.cutOff("")
		n.wantEverywhere(3005)
	})
}

func TestSitesThatEachSalvagedPartOfTheLogMakeItWhole(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 4000)
		n.wantEverywhere(4000)
		for _, stop := range n.stops {
			stop()
		}
		salvaged := map[string]*kvtest.Disk{}
		for i, site := range []string{"a", "b", "c"} {
			var batch kv.Batch
			n.disks[site].Scan(byTime, byTime.End(), func(key, value []byte) bool {
				if int(kv.LastNumber(key))/50%3 == i { // Each record is left at just one site.
					batch.Set(slices.Clone(key), slices.Clone(value))
				}
				return true
			})
			salvaged[site] = kvtest.NewDisk()
			salvaged[site].Commit(batch)
		}
		for site, disk := range salvaged {
			n.start(site, disk)
		}
		time.Sleep(2 * time.Minute)
		n.wantEverywhere(4000)
	})
}

func TestRecordsBehindOneThatNoDiskHasArePassedOn(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 10)
		salvaged := n.salvage("a", func(key []byte) bool { return kv.LastNumber(key) != 5 })
		time.Sleep(time.Second)
		n.stops["b"]()
		n.stops["c"]()
		n.start("a", salvaged)
		n.start("b", kvtest.NewDisk())
		n.start("c", kvtest.NewDisk())
		n.wantEverywhere(9)
	})
}

// salvage stops a site, and gives a disk with those of its records that are kept.
func (n *network) salvage(site string, kept func(key []byte) bool) *kvtest.Disk {
	n.stops[site]()
	var batch kv.Batch
	n.disks[site].Scan(byTime, byTime.End(), func(key, value []byte) bool {
		if kept(key) {
			batch.Set(slices.Clone(key), slices.Clone(value))
		}
		return true
	})
	salvaged := kvtest.NewDisk()
	salvaged.Commit(batch)
	return salvaged
}

func TestAfterRandomDamageEachSitesFirstAnswerHasAllThatAnyDiskKept(t *testing.T) {
	for seed := range uint64(12) {
		run(t, func(n *network) {
			random, sites, total := rand.New(rand.NewPCG(seed, 0)), []string{"a", "b", "c"}, 0
			for _, site := range sites {
				count := random.IntN(1500)
				n.act(site, count)
				total += count
			}
			n.wantEverywhere(total)
			left, disks := map[string]bool{}, map[string]*kvtest.Disk{}
			for _, site := range sites {
				keeps, changeEvery := random.IntN(2) == 0, 1+random.IntN(300)
				disks[site] = n.salvage(site, func(key []byte) bool {
					if keeps = keeps != (random.IntN(changeEvery) == 0); keeps {
						left[string(key)] = true
					}
					return keeps
				})
			}
			time.Sleep(time.Second)
			for range 2 { // The second start is amid the copying.
				for _, site := range sites {
					n.start(site, disks[site])
				}
				time.Sleep(askEvery + time.Duration(random.IntN(150))*time.Millisecond)
			}
			for _, site := range sites {
				n.logs[site].AwaitCaughtUp(n.Context())
				if got := len(n.lines(site)); got != len(left) || n.logs[site].MayLack() {
					n.Fatalf("seed %d: %s answers with %d of %d lines, and may lack some: %v", seed, site, got, len(left), n.logs[site].MayLack())
				}
			}
			n.wantEverywhere(len(left))
		})
	}
}

func TestASalvagedLogSaysThatItMayLackRecordsUntilItHasHeardEverySite(t *testing.T) {
	for name, kept := range map[string]func([]byte) bool{
		"a gap":   func(key []byte) bool { return kv.LastNumber(key) != 5 },
		"the end": func(key []byte) bool { return kv.LastNumber(key) != 9 },
	} {
		run(t, func(n *network) {
			n.act("a", 10)
			n.wantEverywhere(10)
			n.cutOff("c")
			a, b := n.salvage("a", kept), n.salvage("b", kept)
			n.start("a", a)
			n.start("b", b)
			n.logs["a"].AwaitCaughtUp(n.Context())
			n.cutOff("")
			for n.logs["a"].MayLack() {
				time.Sleep(time.Millisecond)
			}
			if got := len(n.lines("a")); got != 10 {
				n.Errorf("%s: it is sure of %d lines", name, got)
			}
		})
	}
}

func TestALogThatLostItsLastRecordsRemembersThatUntilItHasHeardEverySite(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 10)
		n.wantEverywhere(10)
		n.cutOff("c")
		kept := func(key []byte) bool { return kv.LastNumber(key) != 9 }
		a, b := n.salvage("a", kept), n.salvage("b", kept)
		n.start("b", b)
		for start := range 2 {
			n.start("a", a)
			n.logs["a"].AwaitCaughtUp(n.Context())
			if got := len(n.lines("a")); got != 10 && !n.logs["a"].MayLack() {
				n.Errorf("at start %d it is sure of %d lines", start+1, got)
			}
		}
		n.cutOff("")
		n.wantEverywhere(10)
		n.cutOff("c")
		n.start("a", a)
		n.logs["a"].AwaitCaughtUp(n.Context())
		if n.logs["a"].MayLack() {
			n.Error("it is still in doubt, though it has heard every site")
		}
	})
}

func TestOldDiskLosesNothingAndReusesNoNumber(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 1)
		old := n.disks["a"].Clone()
		n.act("a", 2)
		n.wantEverywhere(3)
		n.start("a", old)
		n.act("a", 4)
		n.wantEverywhere(7)
	})
}

func TestEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 4000)
		n.wantEverywhere(4000)
		n.cutOff("a")
		n.start("a", kvtest.NewDisk())
		brief, cancel := context.WithTimeout(n.Context(), 4*time.Second)
		defer cancel()
		if n.logs["a"].AwaitCaughtUp(brief) == nil {
			n.Fatal("it answers without having heard from anyone")
		}
		n.cutOff("")
		n.logs["a"].AwaitCaughtUp(n.Context())
		if got := len(n.lines("a")); got != 4000 {
			n.Fatalf("it answers with %d lines", got)
		}
	})
}

func TestRecordsOutlastAFullDisk(t *testing.T) {
	run(t, func(n *network) {
		n.disks["a"].setBroken(true)
		n.act("a", maxUnsaved+50)
		n.disks["a"].setBroken(false)
		time.Sleep(summariseEvery)
		n.wantEverywhere(maxUnsaved + 1)
		if last := n.lines("b")[maxUnsaved]; last.Count != 50 {
			n.Fatalf("the last line is %+v", last)
		}
	})
}

func TestALogThatCannotSaveOtherSitesRecordsSaysThatItMayLackSome(t *testing.T) {
	run(t, func(n *network) {
		for _, isBroken := range []bool{true, false} {
			n.disks["a"].setBroken(isBroken)
			n.act("b", 1)
			if time.Sleep(10 * time.Second); n.logs["a"].MayLack() != isBroken {
				n.Errorf("with %d of the records, it may lack some: %v", len(n.lines("a")), !isBroken)
			}
		}
	})
}

func TestFloodOfRefusalsIsCountedAndHidesNothingElse(t *testing.T) {
	run(t, func(n *network) {
		const perMinute, minutes = 20_000, 60
		for range minutes {
			for range perMinute {
				n.logs["a"].Add(Record{Who: "(anonymous)", Action: Refused, From: "203.0.113.77:50000", Detail: "unauthenticated: GET /v1/docs/{doc}"})
			}
			n.logs["a"].Add(Record{Who: "ann", Action: Refused})
			time.Sleep(time.Minute)
		}
		time.Sleep(time.Second)
		counted, lines := map[string]int{}, n.lines("b")
		for _, l := range lines {
			counted[l.Who] += max(l.Count, 1)
		}
		if counted["(anonymous)"] != perMinute*minutes || counted["ann"] != minutes || len(lines) > refusalBurst+3*minutes {
			n.Fatalf("%d lines count %v", len(lines), counted)
		}
		n.Logf("%d refusals made %d lines, and %d bytes of keys and values", perMinute*minutes, len(lines), n.disks["b"].bytes)
	})
}

func TestOneNameCannotFillTheDisksAndWhatItDoesIsStillCounted(t *testing.T) {
	run(t, func(n *network) {
		const minutes, perMinute = 100, 60
		flood := Record{Who: "mallory", Action: "share", Detail: strings.Repeat("x", 1000)}
		for range minutes {
			for _, l := range n.logs {
				for range perMinute {
					l.Add(flood)
				}
			}
			time.Sleep(time.Minute)
		}
		if !n.disks["a"].hasRoom(diskBytes / 8) {
			n.Fatal("the log has taken the disk")
		}
		if err := n.logs["a"].Save(flood, time.Second); err != errHeavy {
			n.Errorf("an act that is only counted may go on: %v", err)
		}
		if err := n.logs["a"].Save(Record{Who: "ann", Action: "share"}, time.Second); err != nil {
			n.Errorf("somebody else's act: %v", err)
		}
		if err := n.logs["a"].Save(Record{Who: "mallory", Action: "erase"}, time.Second); err != nil {
			n.Errorf("an erasure, which makes room: %v", err)
		}
		time.Sleep(heavySummaryEvery + summariseEvery)
		counted, summaries := 0, 0
		for _, l := range n.lines("b") {
			counted, summaries = counted+max(l.Count, 1), summaries+min(l.Count, 1)
		}
		if counted != 3*minutes*perMinute+3 || summaries > 3*3 {
			n.Errorf("the log counts %d acts, with %d summaries", counted, summaries)
		}
	})
}

func TestOpeningsAreRecordedOnceAnHour(t *testing.T) {
	run(t, func(n *network) {
		for range 90 {
			for _, r := range []Record{{Who: "ann", Doc: "x"}, {Who: "ann", Doc: "y"}, {Who: "bob", Doc: "x"}} {
				r.Action = Opened
				n.logs["a"].Add(r)
			}
			time.Sleep(time.Minute)
		}
		n.wantEverywhere(6)
	})
}

func TestCredentialsAreListedOnceEach(t *testing.T) {
	run(t, func(n *network) {
		for _, l := range n.logs {
			for _, name := range []string{"cy", "ann", "bob"} {
				l.Add(Record{Who: name, Action: "first_use", Credential: &Credential{ID: "ID", Name: name}})
			}
		}
		time.Sleep(time.Second)
		first, next, _ := n.logs["a"].Credentials("", 2)
		rest, end, _ := n.logs["b"].Credentials(next, 2)
		if len(first) != 2 || first[0].Name != "ann" || len(rest) != 1 || rest[0].Name != "cy" || end != "" {
			n.Fatalf("got %v, then %v, then %q", first, rest, end)
		}
	})
}

func TestSaveSaysWhetherTheRecordIsOnDisk(t *testing.T) {
	run(t, func(n *network) {
		opening := Record{Who: "ann", Action: Opened, Doc: "lease"}
		n.disks["a"].setBroken(true)
		for range 2 { // The second is a repeat, for which the first stands.
			if n.logs["a"].Save(opening, time.Second) == nil {
				n.Fatal("saved on a disk that takes nothing")
			}
		}
		n.disks["a"].setBroken(false)
		if err := n.logs["a"].Save(opening, time.Second); err != nil {
			n.Fatal(err)
		}
		if lines, _ := n.logs["a"].Lines("", 10); len(lines) != 1 {
			n.Errorf("the disk has %v", lines)
		}
	})
}

func TestALogIsNotCurrentUntilItHasTheRecordsOfASiteThatWasCutOff(t *testing.T) {
	run(t, func(n *network) {
		time.Sleep(2 * time.Second)
		n.cutOff("c")
		n.act("c", 4000)
		time.Sleep(2 * time.Second)
		if !n.logs["a"].Current() {
			n.Error("it waits for the site that is away")
		}
		n.cutOff("")
		for !n.logs["a"].Current() {
			time.Sleep(time.Millisecond)
		}
		if got := len(n.lines("a")); got != 4000 {
			n.Errorf("it is current with %d lines", got)
		}
	})
}

func TestOtherNamesRecordsDoNotCrowdOutAnActs(t *testing.T) {
	for _, flood := range []string{Refused, "export"} {
		run(t, func(n *network) {
			for i := range maxUnsaved + 50 {
				n.logs["a"].Add(Record{Who: fmt.Sprint("agent-", i%10), Action: flood})
			}
			if flood == Refused {
				n.logs["a"].Add(Record{Who: "root", Action: "first_use", Doc: "lease"})
			}
			if err := n.logs["a"].Save(Record{Who: "root", Action: "erase", Doc: "lease"}, time.Second); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			kept := slices.DeleteFunc(n.lines("a"), func(l Line) bool { return l.Doc != "lease" })
			if want := map[string]int{Refused: 2, "export": 1}[flood]; len(kept) != want {
				t.Errorf("after a flood of %q the log has %+v", flood, kept)
			}
		})
	}
}

func TestAnActIsRefusedIfItsRecordFindsNoRoom(t *testing.T) {
	run(t, func(n *network) {
		n.disks["a"].setBroken(true)
		n.act("a", maxUnsaved)
		time.Sleep(time.Minute)
		if err := n.logs["a"].Save(Record{Who: "root", Action: "erase", Doc: "lease"}, time.Second); err == nil {
			t.Error("the erasure may go ahead")
		}
	})
}

func TestAReadsRecordIsOnSomeDiskOrTheReadFails(t *testing.T) {
	run(t, func(n *network) {
		n.disks["a"].setBroken(true)
		if err := n.logs["a"].SaveAnywhere(Record{Who: "ann", Action: Opened, Doc: "acme"}, time.Second); err != nil {
			n.Fatal(err)
		}
		if lines := append(n.lines("b"), n.lines("c")...); len(lines) == 0 || lines[0].Site != "a" || lines[0].Doc != "acme" {
			n.Errorf("the other sites have %+v", lines)
		}
		n.cutOff("a")
		if n.logs["a"].SaveAnywhere(Record{Who: "ann", Action: Opened, Doc: "zeta"}, time.Second) == nil {
			n.Error("a read goes on with its record on no disk")
		}
	})
}

func TestEachCredentialOfOneLoginIsListedOnce(t *testing.T) {
	run(t, func(n *network) {
		editor, reader := Credential{ID: "LOGIN", Name: "ann", Role: "editor"}, Credential{ID: "LOGIN", Name: "ann", Role: "reader"}
		var ofRelease kv.Batch
		ofRelease.Set(credentials.Within("ann").Named("LOGIN"), []byte(`{"id":"LOGIN","name":"ann","role":"editor"}`))
		n.disks["c"].Commit(ofRelease)
		for site, c := range map[string]*Credential{"a": &editor, "b": &reader, "c": &editor} {
			n.logs[site].Add(Record{Who: "ann", Action: "first_use", Credential: c})
		}
		time.Sleep(3 * time.Second)
		for site, l := range n.logs {
			if listed, _, _ := l.Credentials("", 10); len(listed) != 2 || listed[0].Role == listed[1].Role {
				n.Errorf("%s lists %+v", site, listed)
			}
		}
	})
}

func TestNodesThatAreShortOfRoomAreStillAsked(t *testing.T) {
	run(t, func(n *network) {
		n.failing.Store(true)
		n.act("b", 1)
		n.start("a", kvtest.NewDisk())
		time.Sleep(3 * time.Second)
		if len(n.lines("a")) != 1 || !n.logs["a"].Current() {
			n.Errorf("a node that has started has %v", n.lines("a"))
		}
	})
}

func TestATimeOfAnyYearHasItsPlaceInTheLog(t *testing.T) {
	run(t, func(n *network) {
		n.act("a", 1)
		time.Sleep(10 * time.Second)
		for year, want := range map[int]int{1: 1, 1000: 1, 1600: 1, 2400: 0, 9999: 0} {
			if lines, err := n.logs["a"].Lines(PlaceAt(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)), 10); len(lines) != want || err != nil {
				n.Errorf("since the year %d it has %d records: %v", year, len(lines), err)
			}
		}
	})
}
