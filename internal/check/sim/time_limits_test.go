package sim

import (
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// These show open bugs of the time limits in promises 2, 6 and 11. No core takes any time here, so none of them needs a busy machine.

const promised = 3 * time.Second

// limitLineTo has the large messages to a site share a line of so many bytes a second.
// As on a real link, small ones do not wait for them, and a repeat is dropped while the first is on its way.
func (w *World) limitLineTo(site mesh.Site, rate int) (sent *int) {
	sent = new(int)
	var sending []byte
	var freeAt time.Duration
	arrivals := map[uint32]time.Duration{}
	w.tamper = func(data []byte) []byte { sending = data; return data }
	w.intercept = func(m message) bool {
		data := sending
		if sending = nil; m.to.Site != site || len(data) < 16<<10 {
			return false
		}
		if sum := crc32.ChecksumIEEE(data); arrivals[sum] < w.now {
			*sent += len(data)
			freeAt = max(freeAt, w.now) + time.Duration(len(data))*time.Second/time.Duration(rate)
			arrivals[sum] = freeAt + standardDelay[m.from.site.id][site]
			w.after(arrivals[sum]-w.now, func() { w.deliver(m) })
		}
		return true
	}
	return sent
}

// bulky is a document that is too large for the oracle, in the shard that a liveness check runs.
type bulky struct {
	*World
	t       *testing.T
	name    string
	version string
	length  int
	noise   *rand.ChaCha8
}

func newBulky(t *testing.T, tuning replica.Tuning) *bulky {
	w := NewWorld(1, Setup{Docs: docIn[:1], Seals: true, Limit: mesh.Shards, Period: 24 * time.Hour, Tuning: tuning}, nil)
	w.found()
	b := &bulky{World: w, t: t, noise: rand.NewChaCha8([32]byte{})}
	for i := 0; b.name == "" || mesh.ShardOf(b.name) != w.shards[0]; i++ {
		b.name = fmt.Sprint("contract-", i)
	}
	b.do(&replica.Create{Doc: b.name})
	return b
}

func (b *bulky) ask(site mesh.Site, request replica.Request) replica.Answer {
	answer := b.call(b.sites[site].process, b.name, &pendingRequest{request: request, apart: true})
	if b.failure != nil {
		b.t.Fatal(b.failure)
	}
	return answer
}

func (b *bulky) do(request replica.Request) {
	answer := b.ask(0, request)
	if answer.Err != nil {
		b.t.Fatal(answer.Err)
	}
	b.version = answer.Version
}

// rewrite replaces up to so many characters at the start with as many new ones.
func (b *bulky) rewrite(characters int) {
	noise := make([]byte, characters/4*3)
	b.noise.Read(noise)
	patch := text.Patch{Delete: min(characters, b.length), Insert: base64.StdEncoding.EncodeToString(noise)}
	b.do(&replica.Edit{Doc: b.name, ID: b.newID(), Base: b.version, Patches: []text.Patch{patch}})
	b.length = max(b.length, characters)
}

func (b *bulky) typing() *replica.Edit {
	return &replica.Edit{Doc: b.name, ID: b.newID(), Base: b.version, Patches: []text.Patch{{Insert: "x"}}}
}

// timeUntil is how long a site takes to grant a request that is sent again and again.
func (b *bulky) timeUntil(site mesh.Site, request replica.Request) time.Duration {
	began := b.now
	for answer := b.ask(site, request); answer.Err != nil; answer = b.ask(site, request) {
		if b.run(10 * time.Millisecond); b.now-began > time.Minute {
			b.t.Fatalf("it is refused for good: %v%s", answer.Err, b.describe())
		}
	}
	return (b.now - began).Round(time.Millisecond)
}

// The text needs 0.6 s of the line. But a site cannot show it before it has copied what its usable versions have deleted.
func TestBugAReturningSiteCopiesOldVersionsBeforeItShowsTheText(t *testing.T) {
	known.Bug(t, "stalls-4", `after 100 rewrites, it had the text in 1?\d(\.\d+)?s`)
	for _, rewrites := range []int{0, 100} {
		b := newBulky(t, replica.Standard)
		b.stop(2)
		b.rewrite(3_000_000)
		for range rewrites {
			b.rewrite(200_000)
		}
		b.run(20 * time.Second)
		b.sites[2].disk = newDisk()
		b.limitLineTo(2, 5e6)
		b.revive(2)
		if took := b.timeUntil(2, &replica.Read{Doc: b.name, After: b.version}); took > promised {
			t.Fatalf("after %d rewrites, it had the text in %v", rewrites, took)
		}
	}
}

// No site is retired, so A and C are "two running sites that can reach each other".
func TestBugWritesWaitForHistoryIfASiteReturnsWhileTheThirdIsAway(t *testing.T) {
	known.Bug(t, "K30", "with B down: true, C acknowledged after")
	tuning := replica.Standard
	tuning.WindowEdits, tuning.CandidateEdits, tuning.WindowTime = 4, 2, time.Second     // The text is small, and its history long.
	tuning.TailBytes, tuning.CheckpointBytes, tuning.MinReplay = 16, 1, time.Microsecond // C needs a snapshot.
	tuning.RetireAfter = time.Hour
	for _, down := range []bool{false, true} {
		b := newBulky(t, tuning)
		b.stop(2)
		for range 200 {
			b.rewrite(200_000)
		}
		if b.run(20 * time.Second); down {
			b.stop(1)
		}
		b.limitLineTo(2, 5e6)
		b.revive(2)
		if took := b.timeUntil(2, b.typing()); took > promised {
			t.Fatalf("with B down: %v, C acknowledged after %v", down, took)
		}
	}
}

// A checkpoint is due by the log's bytes, however many entries those are, and a node has 64 such logs.
func TestBugAStartReplaysMoreThanABusyCoreCanInTime(t *testing.T) {
	known.Bug(t, "K31", "entries to replay")
	const replayTime = 26 * time.Microsecond // for one entry, at best, in the starts of journal/decisions/late-returns.md
	b := newBulky(t, replica.Standard)
	for range 5000 {
		b.submit(b.sites[0].process, b.name, &pendingRequest{apart: true, request: b.typing(), then: func(replica.Answer) {}})
		b.run(time.Millisecond)
	}
	b.run(time.Second)
	p := b.sites[2].process
	restarted := must(replica.Open(replica.Config{
		Site: 2, Shard: b.shards[0], Disk: p.disk.Clone(), Board: p.board, Shared: p.newShared(), Rand: rand.NewPCG(1, 0), Tuning: replica.Standard,
	}))
	entries := p.hosted[0].status.Held.Sum() - restarted.Condition().Applied.Sum()
	if takes := mesh.Shards * time.Duration(entries) * replayTime; takes > promised {
		t.Errorf("it has %d entries to replay: %v of a busy core, if every shard has as many", entries, takes)
	}
}

// The bystander's edit needs one round trip of 160 ms, and is allowed two.
func TestBugOneClientsReusedIDsPauseTheOtherDocumentsOfItsShard(t *testing.T) {
	known.Bug(t, "K34", "beside reused IDs: true, an edit of another document")
	for _, reuses := range []bool{false, true} {
		b, doc := newBulky(t, replica.Standard), docIn[0]
		base := b.docs[doc].texts[b.call(b.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc}}).Version]
		var meddle func()
		meddle = func() {
			id := b.newID()
			for _, s := range b.sites[:2] {
				if !reuses {
					id = b.newID()
				}
				b.submit(s.process, doc, b.composeOn(base, doc, id, 0).pending())
			}
			b.after(100*time.Millisecond, meddle)
		}
		meddle()
		for range 20 {
			if took := b.timeUntil(2, b.typing()); took > 320*time.Millisecond {
				t.Fatalf("beside reused IDs: %v, an edit of another document took %v", reuses, took)
			}
		}
	}
}
