package drive

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A rangeWatcher follows one range from node to node. After each event it reads that range at that version.
type rangeWatcher struct {
	*client
	out          *record.Writer
	version      string // empty until it has had a reset
	from, length int
}

// watchRange runs the i'th watcher of a range. Every other one is in a small document, whose edits often cross its ends.
func (r *Round) watchRange(ctx context.Context, i int) error {
	out, err := record.Create(r.dir, r.Recorder, fmt.Sprint("range", i))
	if err != nil {
		return err
	}
	w := &rangeWatcher{client: &client{Round: r, random: r.random(rangeStream + uint64(i)), doc: r.docs[i%2%len(r.docs)]}, out: out}
	for ctx.Err() == nil {
		if w.version == "" || w.chance(0.2) {
			w.choose()
		}
		w.node = w.random.IntN(len(r.Nodes))
		w.follow(ctx)
		sleep(ctx, w.upTo(500*time.Millisecond))
	}
	return out.Close()
}

// choose takes a new range, where clients edit.
func (w *rangeWatcher) choose() {
	w.version, w.from, w.length = "", w.plan().From, w.random.IntN(2*window)*record.Width
	if w.doc.words <= smallDoc {
		w.from = w.random.IntN(smallDoc) * record.Width
	}
}

func (w *rangeWatcher) follow(ctx context.Context) {
	streaming, cancel := context.WithTimeout(ctx, time.Second+w.upTo(15*time.Second))
	defer cancel()
	path := fmt.Sprintf("/v1/docs/%s/watch?from=%d&to=%d&every=%d", w.doc.name, w.from, w.from+w.length, w.random.IntN(300))
	if w.version != "" {
		path += "&at=" + url.QueryEscape(w.version)
	}
	sent := w.Now()
	response, err := w.send(streaming, w.Credential, w.node, http.MethodGet, path, nil)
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
	for lines := bufio.NewReader(response.Body); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return
		}
		if name, ok := bytes.CutPrefix(line, []byte("event:")); ok {
			kind = string(bytes.TrimSpace(name))
		} else if data, ok := bytes.CutPrefix(line, []byte("data:")); ok {
			w.receive(ctx, kind, data)
		}
	}
}

func (w *rangeWatcher) receive(ctx context.Context, kind string, data []byte) {
	event := &record.Watch{Kind: kind, At: w.Now()}
	if err := json.Unmarshal(data, &event.Data); err != nil {
		event.Kind, event.Data.Text = "garbled", err.Error()
	}
	w.out.Write(record.Event{Watch: event})
	w.version, w.from = event.Data.Version, event.Data.From
	if kind == "reset" {
		w.length = utf8.RuneCountInString(event.Data.Text)
	}
	for _, edit := range event.Data.Edits {
		for _, p := range edit.Patches {
			w.length += utf8.RuneCountInString(p.Insert) - p.Delete
		}
	}
	if w.length <= 0 || w.version == "" {
		return
	}
	node := w.node
	if w.chance(0.1) {
		node = w.elsewhere(node, w.random)
	}
	read := &record.Read{Doc: w.doc.name, From: w.from, To: w.from + w.length, At: w.version}
	w.read(ctx, node, read)
	w.out.Write(record.Event{Read: read})
}
