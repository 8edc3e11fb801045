package cold

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
)

type step struct {
	name string
	take func(*run, context.Context) error
}

var steps = []step{
	{"index", (*run).awaitIndex}, {"words", (*run).awaitWords}, {"start", (*run).start}, {"idle", (*run).idle}, {"open", (*run).open},
	{"lists", (*run).lists}, {"text", (*run).findWords}, {"week", (*run).week}, {"erase", (*run).erase}, {"return", (*run).comeBack},
}

// Steps names those that a run can take, in their order.
func Steps() (names []string) {
	for _, s := range steps {
		names = append(names, s.name)
	}
	return names
}

func (r *run) measure(ctx context.Context) error {
	if slices.ContainsFunc(r.Only, func(name string) bool { return !slices.Contains(Steps(), name) }) {
		return fmt.Errorf("the steps are %s", strings.Join(Steps(), ", "))
	}
	began := time.Now()
	if err := r.startAll(ctx); err != nil {
		return err
	}
	r.print("all three are ready", "%.1f s, with %d documents", time.Since(began).Seconds(), r.Documents)
	for _, s := range steps {
		if len(r.Only) > 0 && !slices.Contains(r.Only, s.name) {
			continue
		}
		if err := s.take(r, ctx); err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return nil
}

func inParallel(ctx context.Context, count, atOnce int, do func(ctx context.Context, i int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range atOnce {
		workers.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < count && err == nil; i = int(next.Add(1)) - 1 {
				err = do(ctx, i)
			}
			return err
		})
	}
	return workers.Wait()
}

// cost is what a node has used.
type cost struct {
	lab.Usage
	writtenMB float64 // to files and to sockets
}

func costOf(n *lab.Node) (c cost) {
	c.Usage, _ = n.Usage() // A node that has ended fails its next request.
	if p, err := procfs.NewProc(n.PID()); err == nil {
		written, _ := p.IO()
		c.writtenMB = float64(written.WChar) / 1e6
	}
	return c
}

func (c cost) since(before cost) cost {
	c.CPU, c.writtenMB = c.CPU-before.CPU, c.writtenMB-before.writtenMB
	return c
}

// awaitQuiet returns once no node has written much for two seconds.
func (r *run) awaitQuiet(ctx context.Context) error {
	written := func() (megabytes float64) {
		for _, n := range r.Nodes {
			megabytes += costOf(n).writtenMB
		}
		return megabytes
	}
	for before := written(); ctx.Err() == nil; {
		time.Sleep(2 * time.Second)
		now := written()
		if now-before < 0.5 {
			break
		}
		before = now
	}
	return ctx.Err()
}

// awaitIndex is for a new folder, whose nodes build the list's index as after an upgrade.
func (r *run) awaitIndex(ctx context.Context) error {
	began := time.Now()
	return errors.Join(r.awaitQuiet(ctx), r.printWork("quiet after", began))
}

// awaitWords waits for the index of the texts' words. That is written in bursts, so a quiet node may still be making it.
func (r *run) awaitWords(ctx context.Context) error {
	began := time.Now()
	for _, n := range r.Nodes {
		c, err := r.clientAt(n, r.Credential("admin", auth.Administrator))
		for hits := (client.Hits{Partial: true}); err == nil && hits.Partial; time.Sleep(time.Second) {
			hits, err = c.SearchDocuments(ctx, client.SearchQuery{Words: "unheard"})
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(r.awaitQuiet(ctx), r.printWork("words are indexed after", began))
}

func (r *run) printWork(what string, began time.Time) error {
	c := costOf(r.Nodes[0])
	disk, err := r.Nodes[0].DiskBytes()
	r.print(what, "%.0f s, %.0f s of CPU; peak %d MB; disk %d MB", time.Since(began).Seconds(), c.CPU.Seconds(), c.Peak/1e6, disk/1e6)
	return err
}

// startOne returns how long a stopped node takes to acknowledge a new document.
func (r *run) startOne(ctx context.Context, n *lab.Node) (time.Duration, error) {
	c, err := r.clientAt(n, r.Credential("admin", auth.Administrator))
	began := time.Now()
	if err = errors.Join(err, n.Start(), n.WaitReady(ctx)); err == nil {
		_, err = c.Create(ctx, fmt.Sprint("zz-started-", began.UnixNano()))
	}
	return time.Since(began), err
}

func (r *run) start(ctx context.Context) error {
	r.Nodes[0].Kill()
	took, err := r.startOne(ctx, r.Nodes[0])
	r.print("a start after a kill", "%.1f s", took.Seconds())
	return err
}

func (r *run) idle(ctx context.Context) error {
	err := r.awaitQuiet(ctx)
	before := costOf(r.Nodes[0])
	time.Sleep(r.Idle)
	c := costOf(r.Nodes[0]).since(before)
	r.print("idle", "%.3f cores; writes %.0f kB/s; resident %d MB", c.CPU.Seconds()/r.Idle.Seconds(), 1000*c.writtenMB/r.Idle.Seconds(), c.Resident/1e6)
	return err
}

// timed makes one request at a time.
func (r *run) timed(what string, request func() error) error {
	var ms []float64
	before := costOf(r.Nodes[0])
	for range max(r.Requests, 1) {
		began := time.Now()
		if err := request(); err != nil {
			return fmt.Errorf("%s: %w", what, err)
		}
		ms = append(ms, time.Since(began).Seconds()*1000)
	}
	slices.Sort(ms)
	cpu := costOf(r.Nodes[0]).since(before).CPU.Seconds() * 1000 / float64(len(ms))
	r.print(what, "p50 %.0f; p99 %.0f; CPU %.0f ms", ms[len(ms)/2], ms[len(ms)*99/100], cpu)
	return nil
}

func (r *run) anyNumber() int { return rand.IntN(r.Documents) }

func (r *run) open(ctx context.Context) error {
	return r.timed("a cold open", func() error {
		number := r.anyNumber()
		d, err := r.admin.Read(ctx, paperOf(number).name, client.ReadOptions{})
		if err == nil && d.Text != textOf(number) {
			err = fmt.Errorf("%s has another text", paperOf(number).name)
		}
		return err
	})
}

func (r *run) erase(ctx context.Context) error {
	name := fmt.Sprint(paperOf(r.anyNumber()).name, "-erased-", time.Now().Unix())
	_, err := r.admin.Create(ctx, name)
	if err = errors.Join(err, r.admin.SetTitle(ctx, name, "A secret"), r.awaitQuiet(ctx)); err != nil {
		return err
	}
	before := costOf(r.Nodes[0])
	err = r.admin.Erase(ctx, name)
	time.Sleep(10 * time.Second) // The store gathers its scrubs.
	err = errors.Join(err, r.awaitQuiet(ctx))
	c := costOf(r.Nodes[0]).since(before)
	r.print("an erasure", "writes %.0f MB; %.1f s of CPU", c.writtenMB, c.CPU.Seconds())
	return err
}

// comeBack has a site miss an import. With under a megabyte of it in a shard, the logs would do, and no snapshot would be measured.
func (r *run) comeBack(ctx context.Context) error {
	away, donors := r.Nodes[2], r.Nodes[:2]
	away.Kill()
	began, before := time.Now(), costOf(donors[0])
	matter := fmt.Sprint("zz-", began.Unix())
	err := inParallel(ctx, r.Missed, 1000, func(ctx context.Context, i int) error {
		name := fmt.Sprint(matter, ".missed-", i)
		base, err := r.admin.Create(ctx, name)
		if err == nil {
			_, err = r.admin.Edit(ctx, name, client.Edit{Base: base, Patches: []client.Patch{{Insert: textOf(i)}}})
		}
		return err
	})
	if err != nil {
		return err
	}
	r.print("created", "%d at %.0f a second; %.0f µs of CPU each", r.Missed, float64(r.Missed)/time.Since(began).Seconds(),
		costOf(donors[0]).since(before).CPU.Seconds()*1e6/float64(max(r.Missed, 1)))
	time.Sleep(time.Until(began.Add(20 * time.Second))) // The logs are kept for a site that has only just gone.
	donorsCPU := func() float64 { return (costOf(donors[0]).CPU + costOf(donors[1]).CPU).Seconds() }
	began, cpuBefore := time.Now(), donorsCPU()
	took, err := r.startOne(ctx, away)
	c, lastErr := r.clientAt(away, r.Credential("admin", auth.Administrator))
	for status := []byte{}; errors.Join(err, lastErr) == nil && !backfilled.Match(status); time.Sleep(200 * time.Millisecond) {
		status, err = c.Status(ctx)
	}
	snapshots, metricsErr := r.snapshotsInstalled(away)
	r.print("a stale site's return", "%.1f s; whole after %.1f s; %s snapshots; peak %d MB; donors' CPU %.1f s",
		took.Seconds(), time.Since(began).Seconds(), snapshots, costOf(away).Peak/1e6, donorsCPU()-cpuBefore)
	if err = errors.Join(err, lastErr, metricsErr); err != nil {
		return err
	}
	listed := 0
	for q := (client.DocQuery{Matter: matter, Limit: 1000}); err == nil && (listed == 0 || q.After != "") && r.Missed > 0; {
		var page client.DocPage
		page, err = c.FindPage(ctx, q)
		if listed, q.After = listed+len(page.Docs), page.Next; listed == 0 {
			break
		}
	}
	if err == nil && listed != r.Missed {
		err = fmt.Errorf("the site lists %d of the %d documents that it missed", listed, r.Missed)
	}
	return err
}

func (r *run) snapshotsInstalled(n *lab.Node) (count string, _ error) {
	asker := http.Client{Transport: &http.Transport{TLSClientConfig: r.TLS, DisableKeepAlives: true}, Timeout: time.Minute}
	answer, err := asker.Get(n.URL + "/metrics")
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	metrics, err := io.ReadAll(answer.Body)
	_, count, _ = strings.Cut(string(metrics), "\nquillmesh_snapshots_installed_total ")
	count, _, _ = strings.Cut(count, "\n")
	return count, err
}

var backfilled = regexp.MustCompile(`"backfilled": *true`)
