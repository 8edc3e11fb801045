package history

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// indexer is one job, which takes one document's index some way further.
type indexer struct {
	past      *document.Past
	tuning    Tuning
	stopwatch func() time.Duration
	source    source
	head      head
	// onlyHead has the job just find out how far the index has come.
	onlyHead bool
	// afresh deletes the index that there is.
	afresh bool
	// wordless keeps only the headings of entries, which are enough to tell an edit's copies.
	wordless bool

	rows      rows
	batch     kv.Batch
	blocks    []*block // that it has added to, oldest first
	tokens    costs
	hindsight *text.Hindsight // nil until it is needed
	bytes     int             // of the entries that it has added
	effects   []effect
	steps     steps
}

const (
	// maxEntryBytes is as much as one request can hold.
	maxEntryBytes = 16 << 20
	// maxSeenAgain bounds the words that an entry repeats because a rival deleted them first.
	// Otherwise each of many tiny edits on an old base could cost the disk a whole document.
	maxSeenAgain = 16 << 10
	// maxFurtherLocators bounds an edit's further locators, for the same reason. Beyond it, one locator covers all the rest of a patch.
	maxFurtherLocators = 4 << 10
	// jobBytes of entries end a job.
	jobBytes = 8 << 20
)

func (x *indexer) run() error {
	x.rows = rowsOf(x.past, x.past.Tables.Disk)
	x.tokens = costs{x.rows, map[string]int64{}}
	if err := x.readHead(); err != nil {
		return err
	}
	if x.onlyHead || x.head.version.Includes(x.past.Version) {
		return nil
	}
	err := x.resume()
	if err == nil {
		err = x.addSome()
	}
	if errors.Is(err, document.ErrNotHeld) {
		err = x.crossHole()
	}
	if err != nil && err != errNeedsReplay {
		return err
	}
	return x.commit()
}

// readHead deletes an index that is of no use. After an override or a restore, its numbers may stand for other edits.
// One that is merely ahead, as after a restart, is kept: the log will bring the same edits again.
func (x *indexer) readHead() (err error) {
	var sound bool
	if !x.afresh {
		x.head, sound, err = x.rows.head()
	}
	if err != nil || sound && x.head.sorted == x.past.VersionAt(x.head.sorted.Vector) {
		return err
	}
	x.head, x.source.replay = head{}, replay{}
	var batch kv.Batch
	batch.DeleteRange(x.rows.table, x.rows.table.End())
	return x.past.Tables.Disk.Commit(batch)
}

// resume goes on with the last block that stays.
func (x *indexer) resume() error {
	if !x.past.Version.Includes(x.head.version.Vector) {
		return errAhead
	}
	firm, err := x.rewind()
	last := newBlock(firm)
	if err == nil && x.head.last < firm.Sum() {
		last, err = x.rows.whole(x.head.last)
	}
	x.blocks = []*block{last}
	return err
}

// errAhead passes once the log has been applied again as far as it was before a restart.
var errAhead = errors.New("the index has edits that have yet to be applied again")

func (x *indexer) lastBlock() *block { return x.blocks[len(x.blocks)-1] }

// reached has the edits that are in blocks.
func (x *indexer) reached() mesh.Vector { return x.lastBlock().to }

func (x *indexer) startBlock(from mesh.Vector) {
	x.lastBlock().seal()
	x.blocks = append(x.blocks, newBlock(from))
	x.head.last = x.lastBlock().position()
}

// crossHole goes on from beyond some edits that the history lacks.
func (x *indexer) crossHole() error {
	t, err := x.past.AfterHole(x.reached())
	if err != nil {
		return err
	}
	if x.reached() == (mesh.Vector{}) {
		x.head.first, x.head.expired = t.Version().Sum(), t.Version()
	}
	x.startBlock(t.Version())
	x.source.replay, x.source.neededReplay = replay{t, t.Weight()}, true
	x.hindsight, x.head.replay = nil, acrossHole
	return x.saveImage(t)
}

// thawShare keeps the thawing of a text to a small part of its job. In a flood on a starved node, it could otherwise be all of every job.
const thawShare = 4

// addSome adds edits until there are none left, or the job has done enough.
func (x *indexer) addSome() error {
	began, order := x.stopwatch(), x.past.InOrder(x.reached(), x.past.Version)
	x.source.hasReplayedEnough = func(edits int) bool { return edits >= x.tuning.JobEdits || x.stopwatch()-began >= x.tuning.JobTime/2 }
	limit := x.tuning.JobTime
	for edits := 1; x.reached() != x.past.Version; edits++ {
		if err := x.addNext(order, x.past.Version); err != nil {
			return err
		}
		took := x.stopwatch() - began
		if edits == 1 && x.source.thawed != nil {
			limit = max(limit, thawShare*took)
		}
		if edits >= x.tuning.JobEdits || x.bytes >= jobBytes || took >= limit {
			break
		}
	}
	return nil
}

func (x *indexer) addNext(order *document.Order, target mesh.Vector) error {
	e, err := order.Next()
	if err == nil && x.past.Stopped != nil {
		err = x.past.Stopped()
	}
	if err == nil && (x.hindsight == nil || !x.hindsight.Reaches(&e.Edit)) {
		x.hindsight, err = x.source.lookBack(x.reached(), e, target)
	}
	if err != nil {
		return err
	}
	why := x.hindsight.Doc().Unless(x.past.Stopped, func() { err = x.add(e) })
	return cmp.Or(why, err)
}

// add notes what one edit did.
func (x *indexer) add(e *document.Edit) (err error) {
	before := x.reached()
	if x.lastBlock().isFull(x.tuning.BlockEdits) {
		x.startBlock(before)
	}
	forRevert := forRevertOf(e, x.hindsight)
	outcome := x.hindsight.Pass(&e.Edit)
	x.effects = appendEffects(x.effects[:0], outcome.Splices)
	var replacements *parted
	if len(x.effects) > 0 && e.OldestBase() != before {
		replacements = partedOf(e.AsWritten(), x.effects, x.hindsight)
	}
	var entry *Entry
	if !outcome.Rejected && !isOfVersion01(e) {
		entry, err = x.entryOf(e, before, outcome)
	}
	if entry != nil && x.wordless {
		entry.Patches, entry.removed, entry.Reason, entry.Rejection = nil, "", "", ""
	} else if entry != nil && !e.IsBeforeFormat12() {
		entry.forRevert = &forRevert
		if entry.hadRivals || mayJoinPatches(e, outcome) {
			forRevert.base = new(e.Base)
		}
	}
	b := x.lastBlock()
	x.bytes -= b.size()
	b.add(e, x.effects, replacements, entry)
	x.bytes += b.size()
	x.head.replay += document.SizeOf(&e.Edit).Time()
	return err
}

func mayJoinPatches(e *document.Edit, outcome *text.Outcome) bool {
	return len(e.Patches) > 1 && !slices.EqualFunc(outcome.Splices, e.Patches, func(s text.Splice, p text.Patch) bool { return s.Deleted == p.Delete })
}

// isOfVersion01 also knows an edit that a build of format 8 converted, which has no mark but its lack of a time.
func isOfVersion01(e *document.Edit) bool { return e.Converted || e.OfFormat8 && e.UnixMS == 0 }

func appendEffects(effects []effect, splices []text.Splice) []effect {
	growth := 0
	for _, s := range splices {
		f := effect{at: s.At + growth, inserted: s.Inserted, deleted: s.Deleted}
		effects, growth = append(effects, f), growth+f.inserted-f.deleted
	}
	return effects
}

// entryOf returns nil for an edit that only records a suggestion, a comment or a request.
func (x *indexer) entryOf(e *document.Edit, before mesh.Vector, outcome *text.Outcome) (entry *Entry, err error) {
	act, id := review.ParseID(e.ID)
	entry = &Entry{ID: id, Author: e.Author, UnixMS: e.UnixMS, Tokens: e.Tokens, Reason: e.Reason}
	entry.Formatting = stored.ChangesStructure(text.Change{SetsValues: outcome.SetsValues, PinKinds: outcome.PinKinds})
	if formatting, isSure := formats(e, act); isSure {
		entry.Formatting = formatting
	}
	switch {
	case act == review.Accepted:
		if reviewer, asked := x.reviewerOf(e, before); asked {
			entry.State, entry.DecidedBy = Accepted, reviewer
		}
		entry.Tokens, err = x.tokens.swap(x.lastBlock(), id, 0)
	case act == review.Rejected, act == review.Outdated:
		return x.refusal(e, act, id)
	case act != "", len(e.Patches) == 0 && id != review.ImportID && outcome.PinKinds&review.CommentKinds != 0:
		return nil, nil
	case len(e.Patches) == 0 && !entry.Formatting:
		if e.Tokens > 0 && outcome.PinKinds&review.SuggestionKinds != 0 {
			_, err = x.tokens.swap(x.lastBlock(), id, e.Tokens)
		}
		return nil, err
	case len(outcome.Splices) == 0:
		entry.earlier, err = x.earlierCopies(e)
	}
	x.addWords(entry, e, outcome)
	if entry.isKeystroke() && len(x.effects) == 1 && !entry.hadRivals {
		entry.wordEnds = wordEndsOf(x.hindsight, x.effects[0], entry.Patches[0])
	}
	return entry, err
}

// formats reports whether an edit changes the structure, if its entry tells. The entry does not say of which kind the pins are that it removes.
func formats(e *document.Edit, act review.Act) (formatting, isSure bool) {
	formatting = slices.ContainsFunc(e.Pins, func(p text.Pin) bool { return stored.PinKinds.Has(p.Kind) }) ||
		e.Values != nil && len(e.Values.Paints)+len(e.Values.Writes) > 0
	return formatting, !e.IsBeforeFormat12() && (formatting || len(e.Patches) > 0 || len(e.Unpins) == 0 || act != "")
}

func (x *indexer) reviewerOf(decision *document.Edit, before mesh.Vector) (name string, asked bool) {
	if decision.IsBeforeFormat12() {
		return review.TextOf(x.hindsight.Doc(), before).ReviewerOf(&decision.Edit)
	}
	return decision.Reviewer()
}

// suggestionOf finds the suggestion that a decision removes. Its head is the first pin to go.
func (x *indexer) suggestionOf(decision *document.Edit, id string) *review.Suggestion {
	if len(decision.Unpins) == 0 {
		return nil
	}
	at := decision.Unpins[0].At
	if s := review.TextOf(x.hindsight.Doc(), decision.Base).Find(id, review.Range{From: at, To: at}); s != nil {
		return s
	}
	return review.OutdatedEarly(&decision.Edit)
}

// refusal is the entry for a suggestion that was not applied.
func (x *indexer) refusal(e *document.Edit, verdict review.Act, id string) (*Entry, error) {
	tokens, err := x.tokens.swap(x.lastBlock(), id, 0)
	s := x.suggestionOf(e, id)
	if s == nil {
		return nil, err
	}
	entry := &Entry{ID: id, Author: s.Author, UnixMS: e.UnixMS, Tokens: tokens, Reason: s.Reason, State: Outdated}
	if verdict == review.Rejected {
		entry.State, entry.DecidedBy, entry.Rejection = Rejected, e.Author.Name, e.Reason
	}
	for _, c := range s.Changes() {
		entry.Patches = append(entry.Patches, Patch{c.Old, c.New})
	}
	x.effects = append(x.effects, effect{at: placeNow(x.hindsight, e.Base, s.Span().From)})
	return entry, err
}

func placeNow(h *text.Hindsight, base mesh.Vector, at int) int {
	if t := h.Doc(); at >= t.Len(base) {
		return t.Len(h.Version())
	}
	return h.Locate(base, at)
}

// earlierCopies is for an edit that changed no text. It is a retry that another site logged too, or else rivals had done all its deleting.
func (x *indexer) earlierCopies(e *document.Edit) (earlier mesh.Vector, err error) {
	// A site logs no edit whose ID it knows, so the search ends at the blocks that it had seen.
	seen := e.Seen
	seen[e.Site] = x.hindsight.Version()[e.Site]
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

// addWords reads what an edit deleted from its entry, or else from the text at its base.
func (x *indexer) addWords(entry *Entry, e *document.Edit, outcome *text.Outcome) {
	removed, seen := deletedBy(x.effects), 0
	room, readable := maxEntryBytes, removed+maxSeenAgain
	cut := func(words string) string {
		if len(words) > room {
			words, entry.Truncated = strings.ToValidUTF8(words[:room], ""), true
		}
		room -= len(words)
		return words
	}
	quotes, isQuoted := e.Deleted()
	for i, p := range e.Patches {
		length := min(p.Delete, readable, room+1)
		entry.Truncated = entry.Truncated || length < p.Delete
		var deleted string
		if isQuoted {
			deleted = quotes[i]
		} else {
			deleted = x.hindsight.Doc().Slice(e.Base, p.At, p.At+length)
		}
		entry.Patches = append(entry.Patches, Patch{cut(deleted), cut(p.Insert)})
		readable, seen = readable-length, seen+p.Delete
	}
	if isCopy := (entry.earlier != mesh.Vector{}); isCopy || seen != removed {
		entry.hadRivals, entry.removed = true, cut(string(outcome.Deleted))
	}
	x.locatePatches(e, entry, seen > maxFurtherLocators)
}

// saveImage keeps a text as it is now.
func (x *indexer) saveImage(t *text.Doc) error {
	t.IgnoreConflicts()
	frozen := t.Freeze()
	defer frozen.Release()
	w := imageStore(x.past).NewWriter(x.past.Name, 1<<20)
	_, err := frozen.WriteTo(w)
	chunks, lastErr := w.Finish()
	newest := image{t.Version(), t.Weight(), x.head.replay, chunks}
	x.head.images, x.head.replay = thinned(append(x.head.images, newest), x.tuning.ImageAfter), 0
	return errors.Join(err, lastErr, x.head.deleteOtherImages(&x.batch, x.past))
}

// timePerByte of its weight is what a text's image must save before it is worth its room on the disk.
const timePerByte = 20 * time.Nanosecond

func (x *indexer) saveImageIfDue(t *text.Doc) error {
	// An image that later edits would soon thin out is not worth writing.
	later := time.Duration(x.past.Version.Sum()-x.reached().Sum()) * document.Size{Patches: 1}.Time()
	if x.head.replay <= max(longestReplay(later, x.tuning.ImageAfter), time.Duration(t.Weight())*timePerByte) {
		return nil
	}
	if t == x.source.text {
		document.Tidy(t)
		x.source.tidyWeight = t.Weight()
	}
	return x.saveImage(t)
}

func (x *indexer) commit() error {
	if x.hindsight != nil {
		if err := x.saveImageIfDue(x.hindsight.Doc()); err != nil {
			return err
		}
	}
	var scratch placer
	for _, b := range x.blocks {
		if b.from != b.to {
			x.rows.put(&x.batch, b, &scratch)
		}
	}
	x.tokens.addTo(&x.batch)
	x.head.version, x.head.sorted = x.past.VersionAt(x.reached()), x.past.VersionAt(x.past.Version)
	x.rows.putHead(&x.batch, &x.head)
	return x.past.Tables.Disk.Commit(x.batch)
}
