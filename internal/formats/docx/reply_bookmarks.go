package docx

import (
	"iter"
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
)

// A reference means the clause that has its bookmark. So once their changes are accepted, each bookmark that their file refers to
// must lie in the paragraph in which that file has it. If it lies nowhere, its references are listed as broken.

// followBookmarks places a new one at once if it is on our words, since it changes nothing. Any other comes with a change.
func (r *receiver) followBookmarks() error {
	isNamed := map[string]bool{} // true if by a reference, and false if only by a link
	for a := range r.wording.within(collate.Span{To: len(r.wording.Words)}) {
		if strings.HasPrefix(a.field, `HYPERLINK \l`) || strings.HasPrefix(a.field, "REF ") {
			isNamed[leadsTo(a.field)] = false
		}
	}
	for code := range r.theirFile.referencesIn(r.wording) {
		isNamed[leadsTo(code)] = true
	}
	if len(isNamed) == 0 {
		return nil
	}
	sent, theirs := r.sent.landmarks(), r.wording.landmarks()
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

func (r *receiver) followBookmark(name string, sent, theirs *landmark) {
	paragraph := r.wording.paragraphAround(theirs.From)
	h, isInHunk := hunkWith(r.theirs, theirs.From)
	_, hasNewEnd := hunkWith(r.theirs, paragraph.To)
	_, isOurs := r.agreed.doc.Target(name)
	switch {
	case sent != nil && !r.hasMoved(sent, theirs):
	case isInHunk && (sent != nil || hasNewEnd || theirs.note != "" || strings.Contains(h.New.Of(r.wording.Words), "\n")):
		r.translator.bookmarks[theirs.From] = append(r.translator.bookmarks[theirs.From], name)
	case sent != nil:
		r.suggestBookmark(name, theirs.From)
	case !isOurs:
		r.placeBookmark(name, collate.Span{From: theirs.From, To: paragraph.To})
	}
}

// hunkWith finds the one whose new words have a byte.
func hunkWith(hunks []collate.Hunk, at int) (_ collate.Hunk, found bool) {
	if i := sort.Search(len(hunks), func(i int) bool { return hunks[i].New.To > at }); i < len(hunks) && hunks[i].New.From <= at {
		return hunks[i], true
	}
	return collate.Hunk{}, false
}

// hasMoved reports whether accepting their words would leave a bookmark that was sent in another paragraph than their file has it in.
func (r *receiver) hasMoved(sent, theirs *landmark) bool {
	h, isInHunk := hunkWith(r.theirs, theirs.From)
	if i := sort.Search(len(r.theirs), func(i int) bool { return r.theirs[i].Old.To > sent.From }); i < len(r.theirs) && r.theirs[i].Old.From <= sent.From {
		if sent.note != "" || strings.Contains(r.sent.Words[sent.From:r.theirs[i].Old.To], "\n") {
			return isInHunk || theirs.Len() > 0 // Some editors leave the empty bookmark of a deleted paragraph on the next.
		}
	}
	at, paragraph := collate.Follow(r.theirs, sent.From), r.wording.paragraphAround(theirs.From)
	isTypedAhead := at < theirs.To || isInHunk && h.By != 0 && at == h.New.To // Word puts what is typed at a clause's start within its bookmark.
	return at < paragraph.From || at > paragraph.To && !isTypedAhead
}

// suggestBookmark is for one that they have moved to other words of ours. It comes with a change that replaces the first of those by itself.
func (r *receiver) suggestBookmark(name string, at int) {
	from := collate.Follow(collate.Invert(r.theirs), at)
	if p := r.wording.pieceOf(r.wording.atomAt(at)); p == nil {
		r.suggestOutdated(nil, r.offsetOf(collate.Follow(r.ours, from)), "", "", cannotTake("the place to which a cross-reference leads"))
		return
	}
	words := r.wording.atomAt(at).key
	_, length := utf8.DecodeRuneInString(words)
	length += strings.IndexByte(words[length:]+" ", ' ')
	i := sort.Search(len(r.theirs), func(i int) bool { return r.theirs[i].Old.From > from })
	if i < len(r.theirs) {
		length = min(length, r.theirs[i].Old.From-from)
	}
	r.theirs = slices.Insert(r.theirs, i, collate.Hunk{Old: collate.Span{From: from, To: from + length}, New: collate.Span{From: at, To: at + length}})
	r.translator.bookmarks[at] = append(r.translator.bookmarks[at], name)
	r.between = collate.Compose(collate.Invert(r.theirs), r.ours)
}

// placeBookmark is given the rest of their paragraph. It does nothing if the agreed text has none of that.
func (r *receiver) placeBookmark(name string, rest collate.Span) {
	kept := rest.From
	for i := sort.Search(len(r.between), func(i int) bool { return r.between[i].Old.To > kept }); i < len(r.between) && r.between[i].Old.From <= kept; i++ {
		kept = r.between[i].Old.To
	}
	at, end := collate.Follow(r.between, rest.From), collate.Follow(r.between, kept)
	if kept > rest.To || r.agreed.atomAt(end) == nil {
		return
	}
	at += strings.LastIndexByte(r.agreed.Words[at:end], '\n') + 1
	id, content := r.plan.NewID(), vocab.NamedBookmark(name)
	place := sheet.Place{State: sheet.Firm, At: r.offsetOf(at), Side: text.Right, Order: math.MaxInt32} // Whatever they insert here comes before it.
	if p := r.agreed.pieceOf(r.agreed.atomAt(at)); p != nil && p.note != "" {
		place = r.doc.Sheet.Place(p.note)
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
	for _, part := range r.wording.within(s) {
		names = append(names, r.translator.bookmarks[part.From]...)
	}
	return names
}

// replaceBookmarks has a change take those that it brings away from their present places.
func (r *receiver) replaceBookmarks(c *change, brought collate.Span) {
	others := len(c.tracked.Removed)
	for _, name := range r.bookmarksIn(brought) {
		for _, id := range r.doc.Sheet.Named(vocab.BookmarkName(name)) {
			if r.doc.Sheet.Place(id).State != sheet.Gone {
				c.tracked.Removed = append(c.tracked.Removed, id)
			}
		}
	}
	if len(c.tracked.Removed) > others {
		c.reason = strings.TrimSpace(c.reason + "\nMoves the target of a cross-reference here.")
	}
}

// gainsBookmark reports whether what is wanted in a cluster brings one that its pending changes lack.
func (r *receiver) gainsBookmark(c *cluster, proposed func() map[string]*landmark) bool {
	for _, h := range c.wanted {
		for _, name := range r.bookmarksIn(h.New) {
			if mark := proposed()[name]; mark == nil {
				return true
			} else if _, isPending := hunkWith(c.pending, mark.From); !isPending {
				return true
			}
		}
	}
	return false
}

// replacedBookmarks are those that a change removes, and brings again elsewhere. A file may have each name only once.
func replacedBookmarks(s *sheet.Sheet, t vocab.Tracked) (replaced []sheet.ID) {
	for _, o := range t.Inserted.Objects {
		if content := s.Content(o.ID); content.Get(vocab.KindKey) == vocab.Bookmark {
			replaced = append(replaced, slices.DeleteFunc(s.Named(content.Get(sheet.NameKey)), func(id sheet.ID) bool { return !slices.Contains(t.Removed, id) })...)
		}
	}
	return replaced
}

// referencesIn yields the code and the words of each that gives a number: in a view of the file's body, its text boxes, its notes and its headers.
func (r *Reading) referencesIn(body *view) iter.Seq2[string, string] {
	views, parts := []*view{body}, map[*part]bool{}
	for a := range body.within(collate.Span{To: len(body.Words)}) {
		switch p := body.pieceOf(a); {
		case p == nil || p.text != "":
		case vocab.IsNote(p.kind):
			parts[r.noteOf(p)] = true
		case mayHaveFields(p.item[keyXML]):
			s := body.storyOf(p.item[keyXML])
			views = append(views, draftOfStory(s.Pieces, s.Fields).view(isProposed))
		}
	}
	for _, h := range r.headers {
		parts[h.part] = true
	}
	for p := range parts {
		if len(p.references) > 0 {
			views = append(views, p.draft().view(isProposed))
		}
	}
	return func(yield func(code, words string) bool) {
		for _, v := range views {
			for _, words := range v.references(collate.Span{To: len(v.Words)}) {
				if !yield(v.atomAt(words.From).field, words.Of(v.Words)) {
					return
				}
			}
		}
	}
}
