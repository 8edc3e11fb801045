package judge

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// watcher replays what one watcher received, across its connections.
type watcher struct {
	*trial
	file    record.File
	view    *view
	text    *mirror // Nil before the first reset, and from a change that made no sense until the next.
	applied []bool  // By edit, since the text was last replaced.
	version string
	node    record.Node
	now     moment
	opened  record.Time
	// Events can wait in buffers, so the time one arrives does not prove when it was written. It was written after proven.
	proven   moment
	statuses []record.Time // Arrivals since the last change.
}

func (w *watcher) String() string {
	return fmt.Sprintf("r%d-%s on %s at %s (connected at %.3fs)", w.file.Recorder, w.file.Part, w.view.doc.name, w.node.Name, w.opened.Seconds())
}

func (t *trial) replay(f record.File) error {
	w := &watcher{trial: t, file: f, now: moment{recorder: f.Recorder}}
	return f.Each(func(event record.Event) {
		if e := event.Watch; e != nil && (w.view != nil || t.docs[e.Doc] != nil) {
			w.receive(e)
		}
	})
}

func (w *watcher) receive(e *record.Watch) {
	if gap := e.At - w.now.at; e.Kind != "open" && gap > statusLimit && w.mustAnswer(w.node.Name, w.now.at, e.At) {
		w.report(noStatus, e.At, "%v heard nothing for %v", w, gap)
	}
	w.now.at = e.At
	var err error
	switch e.Kind {
	case "open":
		if w.view == nil {
			w.view = views{}.of(w.docs[e.Doc], &w.clocks)
			w.applied = make([]bool, len(w.view.doc.edits))
		}
		w.node, w.opened, w.proven, w.statuses = w.headers[w.file.Recorder].Nodes[e.Node], e.At, w.now, nil
	case "reset":
		if err = w.replace(e.Data.Text); err == nil {
			w.reach(e.Data.Version)
		}
	case "change":
		err = w.change(e.Data)
	case "status":
		w.status(e.Data)
	case "garbled":
		err = errors.New(e.Data.Text)
	}
	if err != nil {
		w.report(badStream, e.At, "%v: %s to version %s: %v", w, e.Kind, e.Data.Version, err)
		w.text = nil
	}
}

func (w *watcher) replace(text string) error {
	words, err := w.view.doc.parse(text)
	if err != nil {
		return err
	}
	clear(w.view.has)
	clear(w.applied)
	w.text, w.statuses = newMirror(words), nil
	w.view.glance = false
	w.show(w.view, words, w.now, w)
	w.view.glance = true
	return nil
}

func (w *watcher) reach(version string) {
	w.version = version
	w.view.changed(w.now) // The text may be as it was, and yet have later edits: those that delete only what had gone.
	w.tally.watchedVersions.Add(1)
	if w.checkVersion(w.view.doc, version, versionFacts{w.text.length * record.Width, w.text.digest, w.node.Name}, w, w.now.at) {
		w.checkClaims(w.view, version, w.text.slice)
	}
}

func (w *watcher) change(data record.WatchData) error {
	if w.version == "" {
		return errors.New("no reset came first")
	}
	if w.text == nil {
		return nil
	}
	w.statuses = nil
	for _, e := range data.Edits {
		apply := w.applyEdit
		if e.ID == "" {
			apply = w.applyDifference
		}
		if err := apply(e); err != nil {
			return err
		}
	}
	w.reach(data.Version)
	return nil
}

// applyDifference applies a catch-up, which may cut through words on its way to a sound text.
func (w *watcher) applyDifference(e record.WatchedEdit) error {
	if len(e.Patches) == 0 {
		return nil
	}
	words := make([]record.Word, w.text.length)
	for i, index := range w.text.slice(0, w.text.length) {
		words[i] = w.view.doc.words[index].word
	}
	old := []rune(record.Spell(words))
	text, kept := make([]rune, 0, len(old)), 0
	for _, p := range e.Patches {
		if p.At < kept || p.Delete < 0 || p.At+p.Delete > len(old) {
			return fmt.Errorf("a catch-up's patch at %d is out of order or range", p.At)
		}
		text, kept = append(append(text, old[kept:p.At]...), []rune(p.Insert)...), p.At+p.Delete
	}
	return w.replace(string(append(text, old[kept:]...)))
}

// applyEdit applies one edit, and checks that it does what its author asked and nothing else.
func (w *watcher) applyEdit(watched record.WatchedEdit) error {
	d := w.view.doc
	deleted, inserted, err := w.patch(watched.Patches)
	if err != nil {
		return fmt.Errorf("edit %s: %w", watched.ID, err)
	}
	w.view.changed(w.now)
	w.tally.watchedEdits.Add(1)
	if len(deleted)+len(inserted) == 0 {
		return nil // Others had deleted the same words, or it is a second copy.
	}
	i := slices.IndexFunc(d.ids[watched.ID], func(e *edit) bool { return e.does(deleted, inserted) })
	if i < 0 {
		return fmt.Errorf("%+v is not the work of %s: %v", watched.Patches, watched.ID, d.ids[watched.ID])
	}
	e := d.ids[watched.ID][i]
	if w.applied[e.number] {
		w.report(appliedTwice, w.now.at, "%v got twice %v", w, e)
	}
	w.applied[e.number] = true
	if e.recorder == w.file.Recorder {
		w.proven.at = max(w.proven.at, e.sent.at)
	}
	if len(e.deleted) > record.MaxWords && slices.ContainsFunc(e.deleted, func(d word) bool { return w.view.has[d] }) {
		w.report(partEdit, w.now.at, "%v got only some of the deletes of %v", w, e)
	}
	w.checkShown(w.view, e, w)
	w.checkPieces(e, watched.Patches)
	return nil
}

// does says that the edit inserts exactly these words, and deletes at least those.
func (e *edit) does(deleted, inserted []word) bool {
	for i, w := range inserted {
		if w != e.first+word(i) {
			return false
		}
	}
	return len(inserted) == int(e.inserts) && !slices.ContainsFunc(deleted, func(w word) bool { return !slices.Contains(e.doc.words[w].deleters, e) })
}

// checkPieces checks that the stream puts nothing between the words of one insert.
func (w *watcher) checkPieces(e *edit, watched []record.Patch) {
	var pieces []int // Where each of the author's inserts ends, among all that the edit inserts.
	end := 0
	for _, p := range e.Patches {
		end += len(p.Insert)
		pieces = append(pieces, end)
	}
	end = 0
	for i, p := range watched[:len(watched)-1] {
		end += len(p.Insert)
		if _, whole := slices.BinarySearch(pieces, end); end > 0 && watched[i+1].At > p.At+p.Delete && !whole {
			w.report(partEdit, w.now.at, "%v got an insert in pieces: %+v for %v", w, watched, e)
			return
		}
	}
}

func (w *watcher) patch(patches []record.Patch) (deleted, inserted []word, err error) {
	d, shift, kept, length := w.view.doc, 0, 0, w.text.length*record.Width
	for _, p := range patches {
		if p.At < kept || p.Delete < 0 || p.At+p.Delete > length || p.At%record.Width != 0 || p.Delete%record.Width != 0 {
			return nil, nil, fmt.Errorf("patch %+v is out of order, out of range or inside a word", p)
		}
		words, err := d.parse(p.Insert)
		if err != nil {
			return nil, nil, err
		}
		gone, result := w.text.splice(p.At/record.Width+shift, p.Delete/record.Width, words)
		d.noteOrder(result)
		w.view.hide(gone)
		for _, word := range words {
			if w.view.has[word] {
				w.report(appliedTwice, w.now.at, "%v got a second copy of %s", w, d.describe(word))
			}
			w.view.has[word] = true
		}
		deleted, inserted = append(deleted, gone...), append(inserted, words...)
		shift, kept = shift+len(words)-len(gone), p.At+p.Delete
	}
	return deleted, inserted, nil
}

func (w *watcher) status(data record.WatchData) {
	if data.Stale != (data.StalenessMS > 1000) {
		w.report(falseAge, w.now.at, "%v: stale=%v at %d ms", w, data.Stale, data.StalenessMS)
	}
	if w.text == nil {
		return
	}
	w.tally.statuses.Add(1)
	// A version may move on with no change to the text, and is then held to that text.
	if data.Version != w.version {
		w.reach(data.Version)
	}
	// A backlog arrives in a burst. Statuses that trickle in, with nothing between them, are being read as they are written.
	if n := len(w.statuses); n == 0 || w.now.at-w.statuses[n-1] > 100*time.Millisecond {
		w.statuses = append(w.statuses, w.now.at)
	}
	if n := len(w.statuses); n > 3 {
		w.proven.at = max(w.proven.at, w.statuses[n-4]-time.Second)
	}
	if d, ok := w.view.doc.acked.unmet(w.view, w.proven.add(-staleness(data.StalenessMS)), 256); ok {
		w.report(falseAge, w.now.at, "%v claims %d ms at version %s, but lacks %v", w, data.StalenessMS, data.Version, why{w.view, d.edit})
	}
}
