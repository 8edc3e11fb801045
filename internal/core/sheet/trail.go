package sheet

import (
	"iter"
	"math"
	"slices"
	"sort"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Trail follows some edits, its own, through all that came with them and after them, so that they can be taken back.
// It is given every change to the text in turn, from just before the first of its own. It reads no text.
type Trail struct {
	tree    *stretch
	made    uint64
	changes uint64 // numbers the one in hand
	count   int    // of the stretches in the tree
	writes  map[string]*trailedRegister
	objects map[ID]*trailedObject
}

// A trailedRegister is one that own edits have written. Several of those may have been concurrent.
type trailedRegister struct {
	was   string
	seen  map[string]bool // that value, and all that they wrote
	heads []string        // those that none of them has replaced

	earlier *trailedRegister // what own edits had written before somebody else did
}

type trailedObject struct {
	was Place
	// seen has that placement, and all that own edits have made since. Several of those may have been concurrent.
	seen map[placementName]bool
}

type placementName struct {
	state State
	token uint64
}

// Change is a patch as it was applied: At is in the text before its edit.
type Change struct {
	At       int
	Deleted  int
	Inserted int

	// These are for an own change, and for another that a revert will take back: see PassRevert.
	By   *Deed
	When int64

	// Only an own change needs these.
	Words   string // those deleted
	IsPlain bool   // what it replaced of the structure is not known: see TakeBack
	HasOld  bool   // those inserted contain them
	// It Continues the replacement of the change before it, from which a rival's words have parted it.
	Continues bool
}

// Deed names an edit by its site, and its number there.
type Deed struct {
	Site   mesh.Site
	Number uint64
	Author string // empty for an own edit
}

func (d *Deed) author() string {
	if d == nil {
		return ""
	}
	return d.Author
}

// Other answers questions about somebody else's edit. Any function may be nil.
type Other struct {
	Author     func() string
	HasWritten func(words string) bool         // just those, in one patch
	HasAdded   func(words string, at int) bool // A patch writes again all that it deletes, with just those at an offset.
	HasMissed  func(*Deed) bool                // Its base lacks that edit.
	// Overrules is told of each offset at which a change deletes words that own edits wrote, or the place of some that they deleted.
	Overrules func(c Change, at int)
}

// NewTrail returns one that has followed nothing.
func NewTrail() *Trail {
	t := &Trail{writes: map[string]*trailedRegister{}, objects: map[ID]*trailedObject{}}
	t.tree = t.newStretch(stretch{length: math.MaxInt / 2}) // longer than any text
	return t
}

// Stretches counts what it has had to keep apart, which its memory is in proportion to.
func (t *Trail) Stretches() int { return t.count }

// Pass follows somebody else's edit. What that deletes is not brought back. Nor are words on both sides of which it deletes,
// or those of whose replacement it deletes the last.
func (t *Trail) Pass(changes []Change) { t.PassKnowing(changes, Other{}) }

// PassKnowing is Pass for an edit of which more is known. It does not overrule a deletion that it had missed.
func (t *Trail) PassKnowing(changes []Change, other Other) {
	for _, c := range slices.Backward(changes) {
		if c.By == nil && t.tree.resize(c.At, c.At+c.Deleted, c.Inserted-c.Deleted) {
			continue
		}
		if t.isPutBackBy(c, other) {
			t.passPutBack(c, "", anyTime)
			continue
		}
		t.pass(c, other)
	}
}

func (t *Trail) pass(c Change, other Other) {
	t.changes++
	left, right := t.cut(t.tree, c.At, text.Left)
	var deleted *stretch
	if c.Deleted > 0 {
		deleted, right = t.cut(right, c.Deleted, text.Right)
	}
	isLater := lastOf(left).isFollowed() || firstOf(right).isFollowed()
	t.drop(deleted)
	at := c.At
	for s := range deleted.all() {
		if (s.kind == own || s.kind == gone) && other.Overrules != nil {
			other.Overrules(c, at)
		}
		at += s.width()
		s.lose(true)
		isLater = isLater || s.kind != buried && s.isFollowed()
	}
	for s := range deleted.all() {
		switch {
		case s.isAbsent() && (s.isReplaced() || other.HasMissed != nil && other.HasMissed(s.by)):
			left = t.addAbsent(left, *s)
		case !s.isAbsent() && c.By != nil && s.by.author() != c.By.Author:
			left = t.addAbsent(left, stretch{kind: buried, length: s.length, by: c.By, when: c.When, isLater: s.isFollowed()})
		}
	}
	if c.Inserted > 0 {
		left = t.insert(left, c, stretch{length: c.Inserted, isLater: isLater, by: c.By}, firstOf(right), other.Author)
	}
	t.tree = concat(left, right)
}

// addAbsent adds words that lie in the place of the change in hand.
func (t *Trail) addAbsent(tree *stretch, words stretch) *stretch {
	words.change = t.changes
	return concat(tree, t.newStretch(words))
}

// insert adds the words of the change in hand to a tree. If that deletes nothing, they take the place of the absent words just before them.
// Words that stand ahead of another writer's also stand ahead of the absent ones in their place.
// That holds whoever wrote them, so that the trails of different authors agree on where absent words lie.
func (t *Trail) insert(tree *stretch, c Change, words stretch, next *stretch, writer func() string) *stretch {
	tree, atEnd := t.cut(tree, widthOf(tree), text.Right)
	if words.change = t.changes; atEnd != nil && writer != nil {
		words.writer = writer()
	}
	isAhead := !next.isAbsent() && (words.kind != next.kind || words.writer != next.writer)
	var behind *stretch
	t.drop(atEnd)
	for s := range atEnd.all() {
		switch {
		case behind != nil || isAhead && next.isInPlaceOf(s):
			behind = concat(behind, t.newStretch(*s))
		case c.Deleted == 0:
			tree = t.addAbsent(tree, *s)
		default:
			tree = concat(tree, t.newStretch(*s))
		}
	}
	return concat(concat(tree, t.newStretch(words)), behind)
}

func (s *stretch) isInPlaceOf(absent *stretch) bool {
	return s.change == absent.change || s.kind == own && absent.isReplaced() && absent.partOf.whole() == s.partOf.whole()
}

func (t *Trail) drop(tree *stretch) {
	for range tree.all() {
		t.count--
	}
}

// firstOf and lastOf pass over buried words.
func firstOf(tree *stretch) *stretch {
	for s := range tree.all() {
		if s.kind != buried {
			return s
		}
	}
	return nil
}

func lastOf(tree *stretch) *stretch {
	if tree == nil {
		return nil
	}
	if last := lastOf(tree.right); last != nil {
		return last
	}
	if tree.kind != buried {
		return tree
	}
	return lastOf(tree.left)
}

// Take follows an own edit. The changes since turn its base into the text that it was applied to.
func (t *Trail) Take(changes []Change, r Replaced, since []Change) {
	survivors := survivorsOf(since)
	for _, x := range r.repainted {
		for from, to := range survivors.of(x.from, x.to) {
			t.update(from, to, func(s *stretch) { s.notePaint(x.was, x.is) })
		}
	}
	for _, span := range r.deleted {
		for from, to := range survivors.of(span.From, span.To) {
			t.update(from, to, func(s *stretch) { s.look = span.Look })
		}
	}
	for _, w := range r.writes {
		t.noteWrite(w)
	}
	for _, m := range r.moves {
		t.noteMove(m, survivors)
	}
	for i, made := range slices.Backward(replacementsOf(changes)) {
		t.replace(changes[i], made)
		t.noteFlanks(changes[i])
	}
}

func (t *Trail) noteWrite(w rewrite) {
	r := t.writes[w.key]
	switch {
	case r != nil && r.seen[w.was]:
	case r != nil && w.key == endKey && len(r.heads) > 1: // It reads as all its heads together.
		r.heads = nil
	default: // Any earlier own write has been replaced by somebody else's.
		r = &trailedRegister{was: w.was, seen: map[string]bool{w.was: true}, earlier: r}
		t.writes[w.key] = r
	}
	r.seen[w.is], r.heads = true, append(slices.DeleteFunc(r.heads, func(head string) bool { return head == w.was || head == w.is }), w.is)
}

func (t *Trail) update(from, to int, change func(*stretch)) {
	left, rest := t.cut(t.tree, from, text.Left)
	middle, right := t.cut(rest, to-from, text.Right)
	for s := range middle.all() {
		if !s.isAbsent() {
			change(s)
		}
	}
	t.tree = concat(concat(left, middle), right)
}

// notePaint keeps the earlier value of a key that only own edits have set since.
func (s *stretch) notePaint(was, is text.Look) {
	wasMark, was := splitMark(was)
	isMark, is := splitMark(is)
	if wasMark != isMark {
		if !s.isMadeOfOwn(wasMark) {
			s.wasMark, s.marks, s.marksRaced = wasMark, []Mark{wasMark}, false
		} else if wasMark != s.isMark {
			s.marksRaced = true
		}
		if s.isMark = isMark; !slices.Contains(s.marks, isMark) {
			s.marks = append(slices.Clip(s.marks), isMark)
		}
	}
	for key, value := range Changes(was, is) {
		earlier, seen, heads := isSet+was.Get(key), text.Look(s.seen.Get(key)), text.Look(s.is.Get(key))
		if seen.Get(earlier) == "" {
			s.was, seen, heads = s.was.With(key, earlier), text.Look("").With(earlier, isSet), ""
		}
		s.seen = s.seen.With(key, string(seen.With(isSet+value, isSet)))
		s.is = s.is.With(key, string(heads.With(earlier, "").With(isSet+value, isSet)))
	}
}

// isMadeOfOwn reports whether each key of a mark is as in one of the stretch's marks.
func (s *stretch) isMadeOfOwn(mark Mark) bool {
	for key, value := range Changes(text.Look(s.isMark), text.Look(mark)) {
		if !slices.ContainsFunc(s.marks, func(m Mark) bool { return text.Look(m).Get(key) == value }) {
			return false
		}
	}
	return s.marks != nil
}

// isAsLeft reports whether nobody else has changed the mark that own edits gave the stretch.
func (s *stretch) isAsLeft(mark Mark) bool {
	return mark == s.isMark || s.marksRaced && s.isMadeOfOwn(mark)
}

// unpainted takes back those keys of a stored look that are still as own edits left them.
func (s *stretch) unpainted(look text.Look) text.Look {
	for key, heads := range s.is.All() {
		if text.Look(heads).Get(isSet+look.Get(key)) != "" {
			look = look.With(key, s.was.Get(key)[len(isSet):])
		}
	}
	if mark, _ := splitMark(look); s.isAsLeft(mark) {
		look = s.wasMark.On(look)
	}
	return look
}

func (t *Trail) noteMove(m move, survivors survivors) {
	if o := t.objects[m.id]; o != nil && o.isFree(m.was.State, m.wasToken) {
		o.seen[placementName{m.is, m.isToken}] = true
		return
	}
	o := &trailedObject{m.was, map[placementName]bool{{m.was.State, m.wasToken}: true, {m.is, m.isToken}: true}}
	if t.objects[m.id] = o; m.was.State.IsPlaced() {
		for from, to := range survivors.of(m.was.Char(), m.was.Char()+1) {
			t.update(from, to, func(s *stretch) { s.anchors = append(slices.Clip(s.anchors), anchor{0, o}) })
		}
	}
}

// isFree reports whether an object is where own edits left it, or else that nobody has chosen its place.
func (o *trailedObject) isFree(state State, token uint64) bool {
	return state.isUnchosen() || o.seen[placementName{state, token}]
}

func (s State) isUnchosen() bool {
	return s == Loose || s == Unsure
}

func (t *Trail) replace(c Change, made *replacement) {
	t.changes++
	left, rest := t.cut(t.tree, c.At, text.Left)
	var deleted *stretch
	if c.Deleted > 0 {
		deleted, rest = t.cut(rest, c.Deleted, text.Right)
	} else {
		left = t.takeInEnd(left, made)
		made.takeIn(firstOf(rest))
	}
	t.drop(deleted)
	for s := range deleted.all() {
		made.takeIn(s)
		s.lose(false)
		kept := *s
		if !s.isAbsent() {
			kept.words, c.Words = CutRunes(c.Words, s.length)
			kept.kind, kept.look = gone, s.unpainted(s.look)
			kept.by, kept.when, kept.isPlain, kept.partOf = c.By, c.When, c.IsPlain, made
		}
		if s.kind != own {
			left = t.addAbsent(left, kept)
		}
	}
	if c.Inserted > 0 {
		left = t.insert(left, c, stretch{kind: own, length: c.Inserted, isPlain: c.IsPlain, partOf: made}, firstOf(rest), nil)
	}
	t.tree = concat(left, rest)
}

// takeInEnd has a replacement take in what is own at the end of a tree, and the words that are gone from there.
func (t *Trail) takeInEnd(tree *stretch, r *replacement) *stretch {
	present, atEnd := t.cut(tree, widthOf(tree), text.Right)
	if present != nil {
		r.takeIn(lastOf(present))
	}
	for s := range atEnd.all() {
		r.takeIn(s)
	}
	return concat(present, atEnd)
}

// survivors are the ranges of a base that a later text still has, in order.
type survivors []survivor

type survivor struct{ from, to, shift int }

func survivorsOf(since []Change) (all survivors) {
	from, shift := 0, 0
	for _, p := range since {
		all = append(all, survivor{from, p.At, shift})
		from, shift = p.At+p.Deleted, shift+p.Inserted-p.Deleted
	}
	return append(all, survivor{from, math.MaxInt, shift})
}

// of yields the ranges of the later text that are left of one in the base.
func (all survivors) of(from, to int) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for _, s := range all[sort.Search(len(all), func(i int) bool { return all[i].to > from }):] {
			if s.from >= to || s.from < s.to && !yield(max(from, s.from)+s.shift, min(to, s.to)+s.shift) {
				return
			}
		}
	}
}
