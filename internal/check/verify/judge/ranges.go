package judge

import (
	"errors"
	"fmt"
	"slices"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// rangeWatcher replays what one watcher of a range received, and the reads that it made of the same range.
type rangeWatcher struct {
	*trial
	file record.File
	doc  *document
	node record.Node

	known   bool // false before a range's first reset, and from an event that made no sense until the next
	version string
	from    int
	text    []rune
	words   []word
}

func (w *rangeWatcher) String() string {
	return fmt.Sprintf("r%d-%s on %s at %s", w.file.Recorder, w.file.Part, w.doc.name, w.node.Name)
}

func (t *trial) replayRange(f record.File) error {
	w, views := &rangeWatcher{trial: t, file: f}, views{}
	return f.Each(func(event record.Event) {
		if e := event.Watch; e != nil && (w.doc != nil || t.docs[e.Doc] != nil) {
			if err := w.receive(e); err != nil {
				t.report(wrongRange, e.At, "%v: %s to version %s: %v", w, e.Kind, e.Data.Version, err)
				w.known = false
			}
		}
		if r := t.newRead(event.Read, f.Recorder); r != nil {
			w.compare(r)
			t.checkRead(r, views)
		}
	})
}

func (w *rangeWatcher) receive(e *record.Watch) (err error) {
	switch {
	case e.Kind == "open":
		w.doc, w.node = w.docs[e.Doc], w.headers[w.file.Recorder].Nodes[e.Node]
		w.known = w.known && e.Data.Version != "" // Without a version it has taken another range.
		return nil
	case e.Kind == "garbled":
		return errors.New(e.Data.Text)
	case e.Kind == "reset":
		w.text = []rune(e.Data.Text)
	case !w.known:
		return nil
	}
	for _, edit := range e.Data.Edits {
		end := len(w.text)
		for _, p := range slices.Backward(edit.Patches) {
			if p.At < 0 || p.Delete < 0 || p.At+p.Delete > end {
				return fmt.Errorf("patch %+v is out of order or range", p)
			}
			w.text, end = slices.Replace(w.text, p.At, p.At+p.Delete, []rune(p.Insert)...), p.At
		}
	}
	words, err := w.doc.parse(string(w.text))
	if err == nil && w.known {
		err = w.checkEnds(words)
	}
	w.known, w.version, w.from, w.words = true, e.Data.Version, e.Data.From, words
	return err
}

// checkEnds finds a range that has slipped. A word leaves a range only by being deleted, and enters only by being inserted.
func (w *rangeWatcher) checkEnds(words []word) error {
	had := make(map[word]bool, len(w.words))
	for _, old := range w.words {
		had[old] = true
	}
	for _, now := range words {
		if !had[now] && w.doc.words[now].author == nil {
			return fmt.Errorf("the range took in %s", w.doc.describe(now))
		}
		delete(had, now)
	}
	for gone := range had {
		if len(w.doc.words[gone].deleters) == 0 {
			return fmt.Errorf("the range lost %s, which nobody deleted", w.doc.describe(gone))
		}
	}
	return nil
}

func (w *rangeWatcher) compare(r *read) {
	if !w.known {
		return
	}
	w.tally.watchedRanges.Add(1)
	if r.At != w.version || r.From != w.from || !slices.Equal(r.words, w.words) {
		w.report(wrongRange, r.Done, "%v has %q from %d at version %s, which is not what this gave: %v", w, string(w.text), w.from, w.version, r)
	}
}
