package history

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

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
	text      *text.Doc // at the head's firm point. It is nil until it is needed, unless an earlier job has left it.
	head      head
	// tidyWeight is what the text weighed when it was last purged.
	tidyWeight int
	// unloading ends the job without its text, and with an image if that would otherwise be slow to make again.
	unloading bool
	// Without mayCatchUp, the job does nothing for an index that it finds to be far behind.
	mayCatchUp bool
	// afresh deletes the index that there is.
	afresh bool
	// wordless keeps only the headings of entries, which are enough to tell an edit's copies.
	wordless bool

	rows    rows
	batch   kv.Batch
	blocks  []*block // that it has added to, oldest first
	tokens  costs
	firm    *firmPoint // nil unless the text is a fork
	spent   spent
	effects []effect
	steps   steps
}

// spent is the work that a job has done on its firm edits, or on its loose ones.
type spent struct {
	edits, bytes int
	merging      time.Duration
}

const (
	// maxEntryBytes is as much as one request can hold.
	maxEntryBytes = 16 << 20
	// maxSeenAgain bounds the words that an entry repeats because a rival deleted them first.
	// Otherwise each of many tiny edits on an old base could cost the disk a whole document.
	maxSeenAgain = 16 << 10
	// maxFurtherMarks bounds an edit's further marks, for the same reason. Beyond it, one mark covers all the rest of a patch.
	maxFurtherMarks = 4 << 10
	// jobBytes of entries end a job.
	jobBytes = 8 << 20
)

func (x *indexer) run() error {
	x.rows = rowsOf(x.past, x.past.Tables.Disk)
	x.tokens = costs{x.rows, map[string]int64{}}
	if err := x.readHead(); err != nil {
		return err
	}
	isCurrent := x.head.version.Includes(x.past.Version)
	if isCurrent && !x.unloading || x.isFarBehind() && !x.mayCatchUp {
		return nil
	}
	err := x.resume()
	if err == nil {
		err = x.replay()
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
	if err != nil || sound && x.head.sorted == x.past.VersionAt(x.head.sorted.Vector) {
		return err
	}
	x.head, x.text = head{}, nil
	var batch kv.Batch
	batch.DeleteRange(x.rows.table, x.rows.table.End())
	return x.past.Tables.Disk.Commit(batch)
}

// resume goes on with the last firm block, and makes the text again if need be.
func (x *indexer) resume() error {
	if !x.past.Version.Includes(x.head.version.Vector) {
		return errAhead
	}
	err := x.rewind()
	firm := x.head.firm
	last := newBlock(firm)
	if err == nil && x.head.last < firm.Sum() {
		last, err = x.rows.whole(x.head.last)
	}
	x.blocks = []*block{last}
	if err == nil && (x.text == nil || x.text.Version() != firm) {
		x.text, err = x.past.TextAt(firm, x.head.imagesIn(x.past))
	}
	return err
}

// errAhead passes once the log has been applied again as far as it was before a restart.
var errAhead = errors.New("the index has edits that have yet to be applied again")

func (x *indexer) lastBlock() *block { return x.blocks[len(x.blocks)-1] }

func (x *indexer) startBlock() {
	x.blocks = append(x.blocks, newBlock(x.text.Version()))
	x.head.last = x.lastBlock().position()
}

// crossHole goes on from beyond some edits that the history lacks.
func (x *indexer) crossHole() (err error) {
	x.text, err = x.past.AfterHole(x.lastBlock().to)
	if err != nil {
		return err
	}
	if x.lastBlock().to == (mesh.Vector{}) {
		x.head.first, x.head.expired = x.text.Version().Sum(), x.text.Version()
	}
	x.startBlock()
	x.firm, x.head.replay = nil, acrossHole
	return x.saveImage()
}

// replay adds edits until there are none left, or the job has done enough. Loose edits that are so dear become firm.
func (x *indexer) replay() (err error) {
	order, tidyWeight := x.past.InOrder(x.text.Version(), x.past.Version), x.text.Weight()
	for err == nil && x.text.Version() != x.past.Version {
		if err := x.addNext(order); err != nil {
			return err
		}
		if x.spent.edits >= x.tuning.JobEdits || x.spent.bytes >= jobBytes || x.spent.merging >= x.tuning.JobTime {
			x.firm = nil
			break
		}
		if x.firm == nil {
			tidyWeight, err = x.past.PurgeIfDue(x.text, tidyWeight)
		}
	}
	return err
}

func (x *indexer) addNext(order *document.Order) error {
	e, err := order.Next()
	if err != nil {
		return err
	}
	x.text.Settle(order.Watermark())
	x.forkIfLoose(e)
	why := x.text.Unless(x.past.Stopped, func() { err = x.add(e) })
	return cmp.Or(why, err)
}

// add merges one edit, and notes what it did.
func (x *indexer) add(e *document.Edit) (err error) {
	if x.lastBlock().isFull(x.tuning.BlockEdits) {
		x.startBlock()
	}
	before := x.text.Version()
	began := x.stopwatch()
	forRevert := forRevertOf(e, x.text)
	change := x.text.Apply(&e.Edit)
	took := x.stopwatch() - began
	x.effects = appendEffects(x.effects[:0], change.Patches)
	var entry *Entry
	if !change.Rejected && !isOfVersion01(e) {
		entry, err = x.entryOf(e, before, change)
	}
	if entry != nil && x.wordless {
		entry.Patches, entry.removed, entry.Reason = nil, "", ""
	} else if entry != nil && !e.IsBeforeFormat12() {
		entry.forRevert = &forRevert
	}
	x.lastBlock().add(e, x.effects, entry)
	// Some edits cost far more than their size suggests, such as a pin among thousands. The stopwatch also counts waiting, so it is half believed.
	x.head.replay += max(document.SizeOf(&e.Edit).Time(), took/2)
	x.spent.edits++
	if entry != nil && entry.hadRivals { // Its marks may have taken far longer than the merge.
		took = x.stopwatch() - began
	}
	x.spent.merging += took
	if entry != nil {
		x.spent.bytes += entry.Bytes()
	}
	return err
}

// isOfVersion01 also knows an edit that a build of format 8 converted, which has no mark but its lack of a time.
func isOfVersion01(e *document.Edit) bool { return e.Converted || e.OfFormat8 && e.UnixMS == 0 }

func appendEffects(effects []effect, patches []text.Patch) []effect {
	growth := 0
	for _, p := range patches {
		f := effect{at: p.At + growth, inserted: utf8.RuneCountInString(p.Insert), deleted: p.Delete}
		effects, growth = append(effects, f), growth+f.inserted-f.deleted
	}
	return effects
}

// entryOf returns nil for an edit that only records a suggestion, a comment or a request.
func (x *indexer) entryOf(e *document.Edit, before mesh.Vector, change text.Change) (entry *Entry, err error) {
	act, id := review.ParseID(e.ID)
	entry = &Entry{ID: id, Author: e.Author, UnixMS: e.UnixMS, Tokens: e.Tokens, Reason: e.Reason, Formatting: stored.ChangesStructure(change)}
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
	case act != "", len(e.Patches) == 0 && id != review.ImportID && change.PinKinds&review.CommentKinds != 0:
		return nil, nil
	case len(e.Patches) == 0 && !entry.Formatting:
		if e.Tokens > 0 && change.PinKinds&review.SuggestionKinds != 0 {
			_, err = x.tokens.swap(x.lastBlock(), id, e.Tokens)
		}
		return nil, err
	case len(change.Patches) == 0:
		entry.earlier, err = x.earlierCopies(e)
	}
	x.addWords(entry, e, before)
	if entry.isKeystroke() && len(x.effects) == 1 && !entry.hadRivals {
		entry.wordEnds = wordEndsOf(x.text, x.effects[0], entry.Patches[0])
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
		return review.TextOf(x.text, before).ReviewerOf(&decision.Edit)
	}
	return decision.Reviewer()
}

// suggestionOf finds the suggestion that a decision removes. Its head is the first pin to go.
func (x *indexer) suggestionOf(decision *document.Edit, id string) *review.Suggestion {
	if len(decision.Unpins) == 0 {
		return nil
	}
	at := decision.Unpins[0].At
	if s := review.TextOf(x.text, decision.Base).Find(id, review.Range{From: at, To: at}); s != nil {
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

// addWords reads what an edit deleted from its entry, or else from the text at its base, which is still usable just after the merge.
func (x *indexer) addWords(entry *Entry, e *document.Edit, before mesh.Vector) {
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
			deleted = x.text.Slice(e.Base, p.At, p.At+length)
		}
		entry.Patches = append(entry.Patches, Patch{cut(deleted), cut(p.Insert)})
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
	left := maxFurtherMarks
	for _, p := range e.Patches {
		if isCopy || p.Insert == "" && p.Delete > 0 {
			x.effects = append(x.effects, effect{at: x.placeNow(e.Base, p.At)})
		}
		if p.Delete > 1 {
			left -= x.markFurtherPieces(e.Base, p, left, seen > maxFurtherMarks)
		}
	}
	slices.SortStableFunc(x.effects, func(a, b effect) int { return a.at - b.at })
}

// markFurtherPieces marks each place but the first at which a patch's deleted characters lie, up to so many, and returns how many.
// Whether there are more depends on edits that some version may lack. So if there could be, it also notes all that they lie within.
func (x *indexer) markFurtherPieces(base mesh.Vector, p text.Patch, most int, mayHaveMore bool) (marks int) {
	placeOf := func(i int) int { return x.placeNow(base, p.At+i) }
	start, end := placeOf(0), placeOf(p.Delete-1)
	marked := start
	var bisect func(first, last, firstPlace, lastPlace int)
	bisect = func(first, last, firstPlace, lastPlace int) {
		switch {
		case firstPlace == lastPlace || marks == most:
		case first+1 == last:
			x.effects, marks, marked = append(x.effects, effect{at: lastPlace, further: true}), marks+1, lastPlace
		default:
			middle := (first + last) / 2
			place := placeOf(middle)
			bisect(first, middle, firstPlace, place)
			bisect(middle, last, place, lastPlace)
		}
	}
	bisect(0, p.Delete-1, start, end)
	if marked < end {
		x.effects = append(x.effects, effect{at: marked, further: true, covers: end - marked})
	}
	if mayHaveMore && start < end {
		x.effects = append(x.effects, effect{at: start, further: true, covers: end - start, onlyBounds: true})
	}
	return marks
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
	version := x.text.Version()
	if x.firm != nil {
		x.text, x.head = x.firm.text, x.firm.head
	}
	// An image that later edits would soon thin out is not worth writing.
	later := time.Duration(x.past.Version.Sum()-version.Sum()) * document.Size{Patches: 1}.Time()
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
	x.tokens.addTo(&x.batch)
	x.head.version, x.head.firm, x.head.sorted = x.past.VersionAt(version), x.text.Version(), x.past.VersionAt(x.past.Version)
	x.rows.putHead(&x.batch, &x.head)
	return x.past.Tables.Disk.Commit(x.batch)
}
