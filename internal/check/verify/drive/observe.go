package drive

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// readLarge reads the whole of the large document, in every way, every two seconds or so.
func (r *Round) readLarge(ctx, running context.Context) error {
	out, err := record.Create(r.dir, r.Recorder, "texts")
	if err != nil {
		return err
	}
	c := &client{Round: r, random: r.random(readerStream), doc: r.docs[0]}
	for sleep(running, c.upTo(4*time.Second)) {
		read := c.plan()
		if old := c.planOld(); c.chance(0.3) && old.At != c.doc.founded {
			read = old
		}
		read.From, read.To = 0, 0
		r.read(ctx, c.random.IntN(len(r.Nodes)), read)
		out.Write(record.Event{Read: read})
	}
	return out.Close()
}

func (r *Round) pollPool(ctx, running context.Context) {
	var polls sync.WaitGroup // A paused node must not leave a hole in the chart, nor a slow answer go unheard.
	defer polls.Wait()
	for random := r.random(poolStream); sleep(running, 200*time.Millisecond); {
		node := random.IntN(len(r.Nodes))
		polls.Go(func() {
			var pool record.Pool
			pool.Call = r.call(ctx, node, http.MethodGet, "/v1/pool", nil, &pool.Totals)
			r.Write(record.Event{Pool: &pool})
		})
	}
}

// changeLimits lowers and restores the limit through the second half of the round, one request at a time.
func (r *Round) changeLimits(ctx, running context.Context) {
	c := &client{Round: r, random: r.random(limitStream)}
	for pause := r.Duration / 2; sleep(running, pause); pause = c.upTo(min(2*r.Period, 20*time.Second)) {
		limit := r.Limit
		if c.chance(0.7) {
			limit = r.Limit / 100 * (40 + c.random.Int64N(55))
		}
		r.setLimit(ctx, c.random.IntN(len(r.Nodes)), limit)
	}
}

func (r *Round) setLimit(ctx context.Context, node int, limit int64) record.Call {
	c := r.call(ctx, node, http.MethodPut, "/v1/pool/limit", map[string]int64{"limit": limit}, nil)
	r.Write(record.Event{Limit: &record.Limit{Call: c, Limit: limit}})
	return c
}

// A watcher follows one document, and moves to another node now and then, or when its stream ends.
type watcher struct {
	*client
	out     *record.Writer
	version string
}

// watch runs the i'th watcher. The first three follow the large document.
func (r *Round) watch(ctx context.Context, i int) error {
	out, err := record.Create(r.dir, r.Recorder, fmt.Sprint("watch", i))
	if err != nil {
		return err
	}
	w := &watcher{client: &client{Round: r, random: r.random(watcherStream + uint64(i)), node: i % len(r.Nodes), doc: r.docs[0]}, out: out}
	if i >= 3 && len(r.docs) > 1 {
		w.doc = r.docs[1+(i-3)/2%(len(r.docs)-1)]
	}
	for ctx.Err() == nil {
		w.follow(ctx)
		if w.node = w.random.IntN(len(r.Nodes)); w.chance(0.1) {
			w.version = ""
		}
		if w.chance(0.1) {
			sleep(ctx, w.upTo(5*time.Second)) // It falls behind, and has to be caught up.
		}
		sleep(ctx, 100*time.Millisecond)
	}
	return out.Close()
}

func (w *watcher) follow(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second+w.upTo(time.Minute))
	defer cancel()
	silence := time.AfterFunc(timeout, cancel)
	defer silence.Stop()
	path, sent := "/v1/docs/"+w.doc.name+"/watch", w.Now()
	if w.version != "" {
		path += "?since=" + url.QueryEscape(w.version)
	}
	response, err := w.send(ctx, w.Credential, w.node, http.MethodGet, path, nil)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		if response.StatusCode == http.StatusGone {
			w.version = ""
		}
		return
	}
	w.out.Write(record.Event{Watch: &record.Watch{Kind: "open", Doc: w.doc.name, Node: w.node, At: sent, Data: record.WatchData{Version: w.version}}})
	kind := ""
	for lines := bufio.NewReaderSize(response.Body, 64<<10); ; silence.Reset(timeout) {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			w.out.Write(record.Event{Watch: &record.Watch{Kind: "close", At: w.Now()}})
			return
		}
		if name, ok := bytes.CutPrefix(line, []byte("event:")); ok {
			kind = string(bytes.TrimSpace(name))
		} else if data, ok := bytes.CutPrefix(line, []byte("data:")); ok {
			w.receive(kind, data)
		}
	}
}

func (w *watcher) receive(kind string, data []byte) {
	event := &record.Watch{Kind: kind, At: w.Now()}
	if err := json.Unmarshal(data, &event.Data); err != nil {
		event.Kind, event.Data.Text = "garbled", err.Error()
	} else if kind == "reset" || kind == "change" {
		w.version = event.Data.Version
		w.doc.watched.Store(&position{version: w.version})
	}
	w.out.Write(record.Event{Watch: event})
}
