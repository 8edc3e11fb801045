package receiving

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// Editors renumber comments, round their dates, and may take replies out of their threads. So a remark is known by its author and its words,
// unless both its date and its place say that it is another.
type saying struct{ author, words string }

func sayingOf(m review.Remark) saying {
	words := strings.Join(strings.Fields(strings.Map(drafts.AsWritten, strings.ReplaceAll(m.Text, "\n", " "))), "")
	return saying{cmp.Or(wordfile.Shorten(strings.TrimSuffix(m.Author.Name, reading.FromFile)), "Unknown"), words}
}

// A knownThread is one that the document has, or that the sent file had.
type knownThread struct {
	now         *review.Comment // nil if it has been deleted
	replies     map[saying]int  // that the returned file has yet to show
	isFound     bool
	wasResolved bool // in the sent file
	unixMS      int64
	places      []review.Range // where it is, and where what it was sent on now is
	sentOn      string         // the words of the paragraph in which it was sent
}

// isAnother is true of a comment of theirs that says the same as a known thread, but was written at another time and on other paragraphs.
func (r *receiver) isAnother(c *review.Comment, paragraph string, k *knownThread) bool {
	const minute = 60_000 // Word keeps no seconds.
	if paragraph == k.sentOn || c.UnixMS == 0 || k.unixMS == 0 || max(c.UnixMS-k.unixMS, k.unixMS-c.UnixMS) < minute {
		return false
	}
	from, to := r.agreed.Doc.ParagraphAt(c.From).From, r.agreed.Doc.ParagraphAt(max(c.From, c.To-1)).To
	return !slices.ContainsFunc(k.places, func(place review.Range) bool { return place.From <= to && max(place.From, place.To-1) >= from })
}

// placesOf gives a function that says which of the agreed words a comment of a file is on. One within a note is on the word before its mark.
func (r *receiver) placesOf(file *reading.Reading, body *drafts.View, toAgreed []collate.Hunk) func(*review.Comment) (_ review.Range, quote, paragraph string) {
	anchors := anchors(body)
	inNotes := sync.OnceValue(func() map[string]collate.Span { return anchorsInNotes(file, body) })
	return func(c *review.Comment) (review.Range, string, string) {
		anchor, isInBody := anchors[c.Extra[1:]]
		if !isInBody {
			anchor.Span = inNotes()[c.Extra[1:]]
		}
		return r.rangeOf(anchor.following(toAgreed)), reading.Excerpt(body.WordsIn(anchor.Span)), body.ParagraphAround(anchor.From).Of(body.Words)
	}
}

// anchorsInNotes is view.anchors for the comments within notes and text boxes.
func anchorsInNotes(r *reading.Reading, body *drafts.View) map[string]collate.Span {
	anchors, marks := map[string]collate.Span{}, map[[2]string]collate.Span{}
	add := func(holder *ooxml.Node, word collate.Span) {
		holder.Walk(func(n *ooxml.Node) bool {
			if n.Local() == "commentReference" {
				anchors[strings.Clone(n.Attr("id"))] = word
			}
			return true
		})
	}
	for a, s := range body.Within(collate.Span{To: len(body.Words)}) {
		if p := body.PieceOf(a); p != nil && p.Item != nil {
			word := collate.Span{From: strings.LastIndexAny(strings.TrimRight(body.Words[:s.From], " "), " \n") + 1, To: s.From}
			if add(ooxml.Parse(p.Item[markup.KeyXML]), word); vocab.IsNote(p.Kind) {
				marks[p.NoteName()] = word
			}
		}
	}
	for _, kind := range wordfile.NoteKinds {
		_ = r.Each(r.Part(kind+"s"), func(n *ooxml.Node) { add(n, marks[[2]string{n.Name, n.Attr("id")}]) }) // Reading the file has checked it.
	}
	return anchors
}

// knownThreads gives them by what their first remark says now, and by what it said in the sent file.
func (r *receiver) knownThreads() (bySaying map[saying][]*knownThread, all []*knownThread) {
	bySaying = map[saying][]*knownThread{}
	type stamp struct {
		author string
		second int64
	}
	byStamp := map[stamp][]*knownThread{}
	add := func(k *knownThread, c *review.Comment) {
		replies := map[saying]int{}
		for _, reply := range c.Replies {
			replies[sayingOf(reply)]++
			k.replies[sayingOf(reply)] = max(k.replies[sayingOf(reply)], replies[sayingOf(reply)])
		}
		if k.now == c || k.now == nil || sayingOf(k.now.Remark) != sayingOf(c.Remark) {
			bySaying[sayingOf(c.Remark)] = append(bySaying[sayingOf(c.Remark)], k)
		}
	}
	for _, c := range r.doc.Comments {
		k, when := &knownThread{now: c, replies: map[saying]int{}, unixMS: c.UnixMS, places: []review.Range{c.Range}}, stamp{sayingOf(c.Remark).author, c.UnixMS / 1000}
		add(k, c)
		all, byStamp[when] = append(all, k), append(byStamp[when], k)
	}
	isAnonymous, placeOf := isAnonymous(r.theirFile), r.placesOf(r.sentFile, r.sent, r.ours)
	for _, c := range r.sentFile.Comments {
		when, k := stamp{sayingOf(c.Remark).author, c.UnixMS / 1000}, &knownThread{replies: map[saying]int{}, unixMS: c.UnixMS}
		if same := byStamp[when]; len(same) > 0 {
			i := max(0, slices.IndexFunc(same, func(k *knownThread) bool { return sayingOf(k.now.Remark) == sayingOf(c.Remark) }))
			k, byStamp[when] = same[i], slices.Concat(same[:i], same[i+1:])
		} else {
			all = append(all, k)
		}
		place, _, paragraph := placeOf(c)
		k.places, k.sentOn, k.wasResolved = append(k.places, place), paragraph, c.Resolved
		if add(k, c); isAnonymous {
			add(k, underName(c, r.theirFile.Comments[0].Author.Name))
		}
	}
	return bySaying, all
}

// isAnonymous is true of a file from whose comments the personal details were removed.
// Word then gives all authors one name, which is Author in English, and can drop the dates.
func isAnonymous(r *reading.Reading) bool {
	return len(r.Comments) > 0 && !slices.ContainsFunc(r.Comments, func(c *review.Comment) bool {
		return c.Author.Name != r.Comments[0].Author.Name || c.Author.Name != "Author" && c.UnixMS != 0
	})
}

func underName(thread *review.Comment, name string) *review.Comment {
	c := *thread
	c.Author.Name, c.Replies = name, slices.Clone(c.Replies)
	for i := range c.Replies {
		c.Replies[i].Author.Name = name
	}
	return &c
}

// addComments records the remarks of the returned file that are not known, and resolves or reopens the threads that they have.
func (r *receiver) addComments() error {
	r.IsUnmarked = !hasMarkOf(r.theirFile, r.sentFile, r.Mark)
	r.isInDoubt = r.IsUnmarked && len(r.theirFile.Comments) > 0 && !r.hasWhatWasSent()
	bySaying, known := r.knownThreads()
	placeOf := r.placesOf(r.theirFile, r.wording, r.between)
	var strangers []*review.Comment
	for _, c := range r.theirFile.Comments {
		var paragraph string
		c.Range, c.Quote, paragraph = placeOf(c)
		var nearest *knownThread
		distance := func(k *knownThread) int {
			if k.now == nil {
				return r.doc.Sheet.Len() + 1
			}
			return max(k.now.From-c.From, c.From-k.now.From)
		}
		for _, k := range bySaying[sayingOf(c.Remark)] {
			if !k.isFound && (nearest == nil || distance(k) < distance(nearest)) && !r.isAnother(c, paragraph, k) {
				nearest = k
			}
		}
		if nearest == nil {
			strangers = append(strangers, c)
			continue
		}
		nearest.isFound = true
		if added := withoutKnown(c.Replies, nearest.replies); nearest.now != nil {
			r.release(nearest.now, c)
			r.goOn(nearest, added, c.Resolved)
		} else if len(added) > 0 {
			r.begin(c, added)
		}
	}
	r.withholdStrays(known)
	strayed := map[saying]int{}
	for _, k := range known {
		for reply, count := range k.replies {
			strayed[reply] += count
		}
	}
	for _, c := range strangers {
		if added := withoutKnown(append([]review.Remark{c.Remark}, c.Replies...), strayed); len(added) > 0 {
			r.begin(c, added)
		}
	}
	return nil
}

// withholdStrays makes the threads internal that came in a file without the mark, once one that has it lacks them. The first may have been another deal's.
func (r *receiver) withholdStrays(known []*knownThread) {
	for _, k := range known {
		if c := k.now; !r.IsUnmarked && !k.isFound && c != nil && c.External && !c.InDoubt && slices.Contains(r.Unmarked, c.Step()) {
			r.Pins = append(r.Pins, review.HoldBack(c.ID, c.Remark))
		}
	}
}

// release shares the remarks of a thread that were held back, if a file that is not in doubt has them too.
func (r *receiver) release(thread, theirs *review.Comment) {
	for i, m := range append([]review.Remark{thread.Remark}, thread.Replies...) {
		isSaid := func(reply review.Remark) bool { return reply.External && sayingOf(reply) == sayingOf(m) }
		if !r.isInDoubt && m.InDoubt && !m.External && (i == 0 && theirs.External || slices.ContainsFunc(theirs.Replies, isSaid)) {
			r.Pins = append(r.Pins, review.Release(thread.ID, m)...)
		}
	}
}

func (r *receiver) holdBackIfInDoubt(thread string, remarks ...review.Remark) {
	for _, m := range remarks {
		if r.isInDoubt && m.External {
			r.Pins = append(r.Pins, review.HoldBack(thread, m))
		}
	}
}

// withoutKnown uses up those that it leaves out.
func withoutKnown(remarks []review.Remark, known map[saying]int) (added []review.Remark) {
	for _, m := range remarks {
		if known[sayingOf(m)] > 0 {
			known[sayingOf(m)]--
		} else {
			added = append(added, m)
		}
	}
	return added
}

func (r *receiver) newRemark(theirs review.Remark, follows int) review.Remark {
	r.Comments++
	return review.Remark{
		ID: review.ReplyID(review.ImportedCommentPrefix, r.Step, r.Comments), Author: reading.AuthorOf(theirs.Author.Name, r.MarkNames),
		UnixMS: theirs.UnixMS, Text: theirs.Text, Extra: reading.InReply, External: theirs.External, Follows: follows,
	}
}

// goOn takes a thread's state from their file if they have changed that, or have answered and left it open. An editor that knows no such state reopens nothing.
func (r *receiver) goOn(k *knownThread, replies []review.Remark, isResolved bool) {
	for i, reply := range replies {
		reply = r.newRemark(reply, len(k.now.Replies)+i)
		r.Pins = append(r.Pins, review.ReplyPin(k.now.ID, reply))
		r.holdBackIfInDoubt(k.now.ID, reply)
	}
	hasChanged := isResolved != k.wasResolved && r.theirFile.Part("commentsExtended") != ""
	if isResolved != k.now.Resolved && (len(replies) > 0 && !isResolved || hasChanged && !r.hadState(k.now, isResolved)) {
		thread, _ := r.reviewed.Thread(k.now.ID) // It is one of that text's.
		r.Pins = append(r.Pins, thread.Pin(review.Resolution{Reopens: !isResolved}))
	}
}

// hadState reports whether their last file for this turn gave a thread that already.
func (r *receiver) hadState(thread *review.Comment, isResolved bool) bool {
	if r.Previous == nil {
		return false
	}
	previous, err := r.Previous()
	return err == nil && slices.ContainsFunc(previous.Comments, func(c *review.Comment) bool {
		return c.Resolved == isResolved && sayingOf(c.Remark) == sayingOf(thread.Remark)
	})
}

// begin records some remarks as a thread, where one of theirs lies.
func (r *receiver) begin(theirs *review.Comment, remarks []review.Remark) {
	c := review.Comment{Remark: r.newRemark(remarks[0], 0), Range: theirs.Range, Quote: cmp.Or(r.reviewed.Quote(theirs.Range), theirs.Quote), Resolved: theirs.Resolved}
	for i, reply := range remarks[1:] {
		c.Replies = append(c.Replies, r.newRemark(reply, i))
	}
	defer r.holdBackIfInDoubt(c.ID, append(slices.Clip(c.Replies), c.Remark)...)
	if r.isCrowded(c.Range) {
		r.Pins = append(r.Pins, c.Pins()...)
		return
	}
	c.Cover = vocab.NewCover(r.plan, c.ID)
	vocab.Cover(r.plan, c.From, c.To, c.Cover)
	for _, change := range r.insertionsIn(c.Range) { // The comment is to be on their words, once those are accepted.
		inserted := change.Tracked.Inserted
		for i, run := range inserted.Runs {
			inserted.Runs[i].Look = run.Look.With(vocab.RangeKey(c.Cover), vocab.Tag{}.Encode())
		}
		c.Quote = cmp.Or(c.Quote, reading.Excerpt(inserted.Text))
	}
	r.Pins = append(r.Pins, c.Pins()...)
}

// isCrowded reports whether either end of a range lies in as many others as it may: see review.MaxCovers.
func (r *receiver) isCrowded(words review.Range) bool {
	ranges := 0
	for _, at := range []int{words.From, max(words.From, words.To-1)} {
		for range vocab.RangesIn(r.plan.LookAt(at)) {
			ranges++
		}
	}
	return ranges >= review.MaxCovers
}

// insertionsIn gives the new changes of the words of a range, and no others.
func (r *receiver) insertionsIn(words review.Range) (within []*reading.Change) {
	for _, c := range r.changes[sort.Search(len(r.changes), func(i int) bool { return r.changes[i].From >= words.From }):] {
		if c.To > words.To || len(within) == review.MaxCovers {
			break
		}
		within = append(within, c)
	}
	return within
}

// following gives a span in the new text of some hunks, with all the new words of those that it reaches into.
func following(hunks []collate.Hunk, s collate.Span) collate.Span {
	from := collate.Follow(hunks, s.From)
	if s.Len() == 0 {
		return collate.Span{From: from, To: from}
	}
	to := collate.Follow(hunks, s.To-1) + 1
	if i := sort.Search(len(hunks), func(i int) bool { return hunks[i].Old.To >= s.To }); i < len(hunks) && hunks[i].Old.From < s.To {
		to = hunks[i].New.To
	}
	return collate.Span{From: from, To: to}
}

// An anchor is where a comment lies in a view. It may also begin or end on words that the view leaves out.
type anchor struct {
	collate.Span
	beginsStruck, endsStruck bool
}

// following also has the words that the hunks bring back at such an end.
func (a anchor) following(hunks []collate.Hunk) collate.Span {
	s := following(hunks, a.Span)
	for _, h := range hunks[sort.Search(len(hunks), func(i int) bool { return hunks[i].Old.From >= a.From }):] {
		if h.Old.From > a.To {
			break
		}
		if a.beginsStruck && h.Old.From == a.From || a.endsStruck && h.Old.From == a.To {
			s = collate.Span{From: min(s.From, h.New.From), To: max(s.To, h.New.To)}
		}
	}
	return s
}

// anchors gives that of each comment, by its ID in the file.
func anchors(v *drafts.View) map[string]anchor {
	anchors, firstAtoms, hasEnded, next := map[string]anchor{}, map[string]int{}, map[string]bool{}, 0
	find := func(atom int) (at int, isStruck bool) {
		i, isShown := slices.BinarySearch(v.Shown, int32(atom))
		return v.Starts[i], !isShown
	}
	for i, l := range v.Lines {
		for j, p := range l.Pieces {
			id := p.Item[markup.KeyComment]
			if id == "" || hasEnded[id] {
				continue
			}
			for next < len(v.Atoms) && cmp.Or(int(v.Atoms[next].Line)-i, int(v.Atoms[next].Piece)-j) < 0 {
				next++
			}
			a, hasBegun := anchors[id]
			if a.To, _ = find(next); !hasBegun {
				a.From, firstAtoms[id] = a.To, next
			} else if next > firstAtoms[id] {
				_, a.beginsStruck = find(firstAtoms[id])
				_, a.endsStruck = find(next - 1)
			}
			anchors[id], hasEnded[id] = a, p.Kind != reading.CommentStart
		}
	}
	return anchors
}
