package receiving

import (
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
)

// A reference means the clause that has its bookmark. So once their changes are accepted, each bookmark that their file refers to
// must lie in the paragraph in which that file has it. If it lies nowhere, its references are listed as broken.

// followBookmarks places a new one at once if it is on our words, since it changes nothing. Any other comes with a change.
func (r *receiver) followBookmarks() error {
	isNamed := map[string]bool{} // true if by a reference, and false if only by a link
	for a := range r.wording.Within(collate.Span{To: len(r.wording.Words)}) {
		if strings.HasPrefix(a.Field, `HYPERLINK \l`) || strings.HasPrefix(a.Field, "REF ") {
			isNamed[drafts.LeadsTo(a.Field)] = false
		}
	}
	for code := range r.theirFile.ReferencesIn(r.wording) {
		isNamed[drafts.LeadsTo(code)] = true
	}
	if len(isNamed) == 0 {
		return nil
	}
	sent, theirs := r.sent.Landmarks(), r.wording.Landmarks()
	for _, name := range slices.Sorted(maps.Keys(isNamed)) {
		if theirs[name] != nil {
			r.followBookmark(name, sent[name], theirs[name])
		}
		if (theirs[name] != nil || isNamed[name]) && len(r.plan.Named(vocab.BookmarkName(name))) == 0 {
			r.plan.SetContent(r.plan.NewID(), vocab.NamedBookmark(name))
		}
	}
	return nil
}

func (r *receiver) followBookmark(name string, sent, theirs *drafts.Landmark) {
	paragraph := r.wording.ParagraphAround(theirs.From)
	h, isInHunk := drafts.HunkWith(r.theirs, theirs.From)
	_, hasNewEnd := drafts.HunkWith(r.theirs, paragraph.To)
	_, isOurs := r.agreed.Doc.Target(name)
	switch {
	case sent != nil && !r.hasMoved(sent, theirs):
	case isInHunk && (sent != nil || hasNewEnd || theirs.Note != "" || strings.Contains(h.New.Of(r.wording.Words), "\n")):
		r.translator.Bookmarks[theirs.From] = append(r.translator.Bookmarks[theirs.From], name)
	case sent != nil:
		r.suggestBookmark(name, theirs.From)
	case !isOurs:
		r.placeBookmark(name, collate.Span{From: theirs.From, To: paragraph.To})
	}
}

// hasMoved reports whether accepting their words would leave a bookmark that was sent in another paragraph than their file has it in.
func (r *receiver) hasMoved(sent, theirs *drafts.Landmark) bool {
	h, isInHunk := drafts.HunkWith(r.theirs, theirs.From)
	if i := sort.Search(len(r.theirs), func(i int) bool { return r.theirs[i].Old.To > sent.From }); i < len(r.theirs) && r.theirs[i].Old.From <= sent.From {
		if sent.Note != "" || strings.Contains(r.sent.Words[sent.From:r.theirs[i].Old.To], "\n") {
			return isInHunk || theirs.Len() > 0 // Some editors leave the empty bookmark of a deleted paragraph on the next.
		}
	}
	at, paragraph := collate.Follow(r.theirs, sent.From), r.wording.ParagraphAround(theirs.From)
	isTypedAhead := at < theirs.To || isInHunk && h.By != 0 && at == h.New.To // Word puts what is typed at a clause's start within its bookmark.
	return at < paragraph.From || at > paragraph.To && !isTypedAhead
}

// suggestBookmark is for one that they have moved to other words of ours. It comes with a change that replaces the first of those by itself.
func (r *receiver) suggestBookmark(name string, at int) {
	from := collate.Follow(collate.Invert(r.theirs), at)
	if p := r.wording.PieceOf(r.wording.AtomAt(at)); p == nil {
		r.suggestOutdated(nil, r.offsetOf(collate.Follow(r.ours, from)), "", "", CannotTake("the place to which a cross-reference leads"))
		return
	}
	words := r.wording.AtomAt(at).Key
	_, length := utf8.DecodeRuneInString(words)
	length += strings.IndexByte(words[length:]+" ", ' ')
	i := sort.Search(len(r.theirs), func(i int) bool { return r.theirs[i].Old.From > from })
	if i < len(r.theirs) {
		length = min(length, r.theirs[i].Old.From-from)
	}
	r.theirs = slices.Insert(r.theirs, i, collate.Hunk{Old: collate.Span{From: from, To: from + length}, New: collate.Span{From: at, To: at + length}})
	r.translator.Bookmarks[at] = append(r.translator.Bookmarks[at], name)
	r.between = collate.Compose(collate.Invert(r.theirs), r.ours)
}

// placeBookmark is given the rest of their paragraph. It does nothing if the agreed text has none of that.
func (r *receiver) placeBookmark(name string, rest collate.Span) {
	kept := rest.From
	for i := sort.Search(len(r.between), func(i int) bool { return r.between[i].Old.To > kept }); i < len(r.between) && r.between[i].Old.From <= kept; i++ {
		kept = r.between[i].Old.To
	}
	at, end := collate.Follow(r.between, rest.From), collate.Follow(r.between, kept)
	if kept > rest.To || r.agreed.AtomAt(end) == nil {
		return
	}
	at += strings.LastIndexByte(r.agreed.Words[at:end], '\n') + 1
	id, content := r.plan.NewID(), vocab.NamedBookmark(name)
	place := sheet.Place{State: sheet.Firm, At: r.offsetOf(at), Side: text.Right, Order: math.MaxInt32} // Whatever they insert here comes before it.
	if p := r.agreed.PieceOf(r.agreed.AtomAt(at)); p != nil && p.Note != "" {
		place = r.doc.Sheet.Place(p.Note)
		place.Order--
	} else if kept == rest.To && rest.Len() > 0 { // Only the paragraph's end is the same, so it may be another clause.
		place.State = sheet.Unsure
	} else if r.plan.ParagraphAt(place.At).From == place.At {
		content = content.With(vocab.ParagraphKey, string(vocab.NameParagraph(r.plan, place.At)))
	}
	r.plan.SetContent(id, content)
	r.plan.SetPlace(id, place)
}

// bookmarksIn names those that a span of their wording brings.
func (r *receiver) bookmarksIn(s collate.Span) (names []string) {
	for _, part := range r.wording.Within(s) {
		names = append(names, r.translator.Bookmarks[part.From]...)
	}
	return names
}

// replaceBookmarks has a change take those that it brings away from their present places.
func (r *receiver) replaceBookmarks(c *reading.Change, brought collate.Span) {
	others := len(c.Tracked.Removed)
	for _, name := range r.bookmarksIn(brought) {
		for _, id := range r.doc.Sheet.Named(vocab.BookmarkName(name)) {
			if r.doc.Sheet.Place(id).State != sheet.Gone {
				c.Tracked.Removed = append(c.Tracked.Removed, id)
			}
		}
	}
	if len(c.Tracked.Removed) > others {
		c.Reason = strings.TrimSpace(c.Reason + "\nMoves the target of a cross-reference here.")
	}
}

// gainsBookmark reports whether what is wanted in a cluster brings one that its pending changes lack.
func (r *receiver) gainsBookmark(c *cluster, proposed func() map[string]*drafts.Landmark) bool {
	for _, h := range c.wanted {
		for _, name := range r.bookmarksIn(h.New) {
			if mark := proposed()[name]; mark == nil {
				return true
			} else if _, isPending := drafts.HunkWith(c.pending, mark.From); !isPending {
				return true
			}
		}
	}
	return false
}
