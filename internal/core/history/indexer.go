package history

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/wire"
)

// indexer is one job, which takes one document's index some way further.
type indexer struct {
	past      *document.Past
	tuning    Tuning
	stopwatch func() time.Duration
	text      *text.Doc // at the head's version. It is nil until it is needed, unless an earlier job has left it.
	head      head
	// tidyWeight is what the text weighed when it was last purged.
	tidyWeight int
	// unloading ends the job without its text, and with an image if that would otherwise be slow to make again.
	unloading bool
	// Without mayCatchUp, the job does nothing for an index that it finds to be far behind.
	mayCatchUp bool
	// afresh deletes the index that there is.
	afresh bool

	rows    rows
	batch   kv.Batch
	blocks  []*block         // that it has added to, oldest first
	tokens  map[string]int64 // the rows of tokensRows that it has changed. Zero deletes one.
	edits   int
	bytes   int
	took    time.Duration // in merging
	effects []effect
	steps   steps
}

const (
	// maxEntryBytes is as much as one request can hold.
	maxEntryBytes = 16 << 20
	// maxSeenAgain bounds the words that an entry repeats because a rival deleted them first.
	// Otherwise each of many tiny edits on an old base could cost the disk a whole document.
	maxSeenAgain = 16 << 10
	// jobBytes of entries end a job.
	jobBytes = 8 << 20
)

func (x *indexer) run() error {
	x.rows, x.tokens = rowsOf(x.past, x.past.Tables.Disk), map[string]int64{}
	if err := x.readHead(); err != nil {
		return err
	}
	isCurrent := x.head.version.Includes(x.past.Version)
	if isCurrent && !x.unloading || x.isFarBehind() && !x.mayCatchUp {
		return nil
	}
	err := x.resume()
	if err == nil {
		err = x.past.Replay(x.text, x.add)
	}
	if errors.Is(err, document.ErrNotHeld) {
		err = x.crossHole()
	}
	if err != nil {
		return err
	}
	err = x.commit()
	if x.unloading {
		x.text = nil
	}
	return err
}

func (x *indexer) isFarBehind() bool {
	return x.past.Version.Sum() > x.head.version.Sum()+x.tuning.FarBehind
}

// readHead deletes an index that is of no use. After an override or a restore, its numbers may stand for other edits.
// One that is merely ahead, as after a restart, is kept: the log will bring the same edits again.
func (x *indexer) readHead() (err error) {
	var sound bool
	if !x.afresh {
		x.head, sound, err = x.rows.head()
	}
	if err != nil || sound && x.head.version == x.past.VersionAt(x.head.version.Vector) {
		return err
	}
	x.head, x.text = head{}, nil
	var batch kv.Batch
	batch.DeleteRange(x.rows.table, x.rows.table.End())
	return x.past.Tables.Disk.Commit(batch)
}

// resume goes on with the last block, and makes the text again if need be.
func (x *indexer) resume() (err error) {
	version := x.head.version.Vector
	last := newBlock(version)
	if x.head.last < version.Sum() {
		last, err = x.rows.whole(x.head.last)
	}
	x.blocks = []*block{last}
	if !x.past.Version.Includes(version) {
		return errAhead
	}
	if err == nil && (x.text == nil || x.text.Version() != version) {
		x.text, err = x.past.TextAt(version, x.head.imagesIn(x.past))
	}
	return err
}

// errAhead passes once the log has been applied again as far as it was before a restart.
var errAhead = errors.New("the index has edits that have yet to be applied again")

func (x *indexer) lastBlock() *block { return x.blocks[len(x.blocks)-1] }

// crossHole goes on from beyond some edits that the history lacks.
func (x *indexer) crossHole() (err error) {
	x.text, err = x.past.AfterHole(x.lastBlock().to)
	if err != nil {
		return err
	}
	if x.lastBlock().to == (mesh.Vector{}) {
		x.head.first, x.head.expired = x.text.Version().Sum(), x.text.Version()
	}
	x.blocks = append(x.blocks, newBlock(x.text.Version()))
	x.head.replay = acrossHole
	return x.saveImage()
}

// add merges one edit, and notes what it did.
func (x *indexer) add(e *document.Edit) (more bool, err error) {
	before := x.text.Version()
	began := x.stopwatch()
	change := x.text.Apply(&e.Edit)
	took := x.stopwatch() - began
	x.took += took
	x.effects = appendEffects(x.effects[:0], change.Patches)
	var entry *Entry
	if !change.Rejected && !e.Converted {
		entry, err = x.entryOf(e, before, change)
	}
	if x.lastBlock().isFull(x.tuning.BlockEdits) {
		x.blocks = append(x.blocks, newBlock(before))
	}
	x.lastBlock().add(e.Site, x.effects, entry)
	// Some edits cost far more than their size suggests, such as a pin among thousands. The stopwatch also counts waiting, so it is half believed.
	x.head.replay += max(document.SizeOf(&e.Edit).Time(), took/2)
	x.edits++
	if entry != nil {
		x.bytes += entry.Bytes()
	}
	return x.edits < x.tuning.JobEdits && x.bytes < jobBytes && x.took < x.tuning.JobTime, err
}

func appendEffects(effects []effect, patches []text.Patch) []effect {
	growth := 0
	for _, p := range patches {
		f := effect{p.At + growth, utf8.RuneCountInString(p.Insert), p.Delete}
		effects, growth = append(effects, f), growth+f.inserted-f.deleted
	}
	return effects
}

// entryOf returns nil for an edit that only records a suggestion, a comment or a request.
func (x *indexer) entryOf(e *document.Edit, before mesh.Vector, change text.Change) (entry *Entry, err error) {
	act, id := review.ParseID(e.ID)
	entry = &Entry{ID: id, Author: e.Author, UnixMS: e.UnixMS, Tokens: e.Tokens, Reason: e.Reason, Formatting: change.PinKinds&structure.Kinds != 0}
	switch {
	case act == review.Accepted:
		if reviewer, asked := review.TextOf(x.text, before).ReviewerOf(&e.Edit); asked {
			entry.State, entry.DecidedBy = Accepted, reviewer
		}
		entry.Tokens, err = x.takeTokens(id)
	case act == review.Rejected, act == review.Outdated:
		return x.refusal(e, act, id)
	case act != "":
		return nil, nil
	case len(e.Patches) == 0 && !entry.Formatting:
		if e.Tokens > 0 && change.PinKinds&review.SuggestionKinds != 0 {
			x.tokens[id] = e.Tokens
		}
		return nil, nil
	case len(change.Patches) == 0:
		entry.earlier, err = x.earlierCopies(e)
	}
	x.addWords(entry, e, before)
	return entry, err
}

// suggestionOf finds the suggestion that a decision removes. Its head is the first pin to go.
func (x *indexer) suggestionOf(decision *document.Edit, id string) *review.Suggestion {
	if len(decision.Unpins) == 0 {
		return nil
	}
	at := decision.Unpins[0].At
	return review.TextOf(x.text, decision.Base).Find(id, review.Range{From: at, To: at})
}

// refusal is the entry for a suggestion that was not applied.
func (x *indexer) refusal(e *document.Edit, verdict review.Act, id string) (*Entry, error) {
	tokens, err := x.takeTokens(id)
	s := x.suggestionOf(e, id)
	if s == nil {
		return nil, err
	}
	entry := &Entry{ID: id, Author: s.Author, UnixMS: e.UnixMS, Tokens: tokens, Reason: s.Reason, State: Outdated}
	if verdict == review.Rejected {
		entry.State, entry.DecidedBy = Rejected, e.Author.Name
	}
	for _, c := range s.Changes() {
		entry.Patches = append(entry.Patches, Patch{c.Old, c.New})
	}
	x.effects = append(x.effects, effect{at: x.placeNow(e.Base, s.Span().From)})
	return entry, err
}

func (x *indexer) placeNow(base mesh.Vector, at int) int {
	if at >= x.text.Len(base) {
		return x.text.Len(x.text.Version())
	}
	return x.text.PlaceNow(base, at)
}

// takeTokens gives what a suggestion cost when it was recorded. Deciding is free.
func (x *indexer) takeTokens(id string) (int64, error) {
	tokens, recent := x.tokens[id]
	if recent {
		x.tokens[id] = 0
		return tokens, nil
	}
	row, err := x.rows.disk.Get(x.rows.of(tokensRows).Named(id))
	if row != nil {
		x.tokens[id] = 0
	}
	return wire.NewReader(row).Int(), err
}

// earlierCopies is for an edit that changed no text. It is a retry that another site logged too, or else rivals had done all its deleting.
func (x *indexer) earlierCopies(e *document.Edit) (earlier mesh.Vector, err error) {
	// A site logs no edit whose ID it knows, so the search ends at the blocks that it had seen.
	seen := e.Seen
	seen[e.Site] = x.text.Version()[e.Site]
	search := func(b *block) (more bool) {
		earlier = b.copiesOf(e.ID, &x.steps)
		return earlier == mesh.Vector{} && !seen.Includes(b.from)
	}
	for _, b := range slices.Backward(x.blocks) {
		if !search(b) {
			return earlier, nil
		}
	}
	err = x.rows.backwards(summaryRows, x.head.first, x.blocks[0].position(), func(s span, _ []byte) (bool, error) {
		b, err := x.rows.whole(s.position())
		return err == nil && search(b), err
	})
	return earlier, err
}

// addWords reads what an edit deleted from the text at its base, which is still usable just after the merge.
func (x *indexer) addWords(entry *Entry, e *document.Edit, before mesh.Vector) {
	removed, seen := 0, 0
	for _, f := range x.effects {
		removed += f.deleted
	}
	room, readable := maxEntryBytes, removed+maxSeenAgain
	cut := func(words string) string {
		if len(words) > room {
			words, entry.Truncated = strings.ToValidUTF8(words[:room], ""), true
		}
		room -= len(words)
		return words
	}
	for _, p := range e.Patches {
		length := min(p.Delete, readable, room+1)
		entry.Truncated = entry.Truncated || length < p.Delete
		entry.Patches = append(entry.Patches, Patch{cut(x.text.Slice(e.Base, p.At, p.At+length)), cut(p.Insert)})
		readable, seen = readable-length, seen+p.Delete
	}
	isCopy := entry.earlier != mesh.Vector{}
	if seen == removed && !isCopy {
		return
	}
	var words strings.Builder
	growth := 0
	for _, f := range x.effects {
		words.WriteString(cut(x.text.Slice(before, f.at-growth, f.at-growth+min(f.deleted, room+1))))
		growth += f.inserted - f.deleted
	}
	entry.hadRivals, entry.removed = true, words.String()
	for _, p := range e.Patches {
		if isCopy || p.Insert == "" && p.Delete > 0 {
			x.effects = append(x.effects, effect{at: x.placeNow(e.Base, p.At)})
		}
	}
	slices.SortStableFunc(x.effects, func(a, b effect) int { return a.at - b.at })
}

// saveImage keeps the text as it is now.
func (x *indexer) saveImage() error {
	frozen := x.text.Freeze()
	defer frozen.Release()
	w := imageStore(x.past).NewWriter(x.past.Name, 1<<20)
	_, err := frozen.WriteTo(w)
	chunks, lastErr := w.Finish()
	newest := image{x.text.Version(), x.text.Weight(), x.head.replay, chunks}
	x.head.images, x.head.replay = thinned(append(x.head.images, newest), x.tuning.ImageAfter), 0
	return errors.Join(err, lastErr, x.head.deleteOtherImages(&x.batch, x.past))
}

// timePerByte of its weight is what a text's image must save before it is worth its room on the disk.
const timePerByte = 20 * time.Nanosecond

// unloadingShare of Tuning.ImageAfter is as much replay as the next query about an idle document should wait for.
const unloadingShare = 30

func (x *indexer) commit() error {
	// An image that later edits would soon thin out is not worth writing.
	later := time.Duration(x.past.Version.Sum()-x.text.Version().Sum()) * document.Size{Patches: 1}.Time()
	imageAfter := longestReplay(later, x.tuning.ImageAfter)
	if x.unloading {
		imageAfter /= unloadingShare
	}
	imageIsDue := x.head.replay > max(imageAfter, time.Duration(x.text.Weight())*timePerByte)
	if imageIsDue || x.text.Weight() > x.tidyWeight*3/2 { // Purging reads the whole text, and costs more than many jobs' merging.
		document.Tidy(x.text)
		x.tidyWeight = x.text.Weight()
	}
	if imageIsDue {
		if err := x.saveImage(); err != nil {
			return err
		}
	}
	for _, b := range x.blocks {
		if b.from != b.to {
			x.rows.put(&x.batch, b)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(x.tokens)) {
		key := x.rows.of(tokensRows).Named(id)
		if x.tokens[id] == 0 {
			x.batch.Delete(key)
			continue
		}
		var row wire.Writer
		row.Int(x.tokens[id])
		x.batch.Set(key, row)
	}
	x.head.version, x.head.last = x.past.VersionAt(x.text.Version()), x.lastBlock().position()
	x.rows.putHead(&x.batch, &x.head)
	return x.past.Tables.Disk.Commit(x.batch)
}
