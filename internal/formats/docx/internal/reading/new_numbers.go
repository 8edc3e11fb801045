package reading

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// When a change gives a reference another number, either Word has updated it or a person has typed over it.
// Only the file that has the change can tell which, so that is recorded with the new words: see vocab.JudgeNumbers.

// NumbersIn takes a reference's words for computed if they are its target's number in any of some views of one file.
func NumbersIn(views func() []*drafts.View) vocab.IsComputedNumber {
	all := sync.OnceValue(func() (all []map[string]*drafts.Landmark) {
		for _, v := range views() {
			all = append(all, v.Landmarks())
		}
		return all
	})
	return func(code, words string) bool {
		hasNumber := false
		for _, landmarks := range all() {
			mark := landmarks[drafts.LeadsTo(code)]
			n := numbering.Reference{Code: strings.Fields(code), Words: words}
			switch {
			case mark == nil:
			case numbering.RefersToNumber(code) && mark.Label.IsNumber():
				n.Target = mark.Label
				n.Forms, _ = mark.Label.Context(numbering.Label{})
			case !numbering.RefersToNumber(code) && mark.Note != "":
				n.Forms = []string{mark.Note}
			}
			if hasNumber = hasNumber || n.Forms != nil; n.Forms != nil {
				if other, isNumber := n.Renumbered(false); isNumber && other == "" {
					return true
				}
			}
		}
		return !hasNumber || numbering.IsSpelledOut(code) // Those are listed for other reasons.
	}
}

// judgeNumbers is for the tracked changes of an imported file that lie within its references. The plan has the Catalog and the targets' labels.
func (c *changes) judgeNumbers(body *bodyReader) {
	isComputed := NumbersIn(func() []*drafts.View {
		d := drafts.NewDraft(read.Open(c.plan.Sheet), c.File, c.linesOf(body), drafts.Alphabet{}, story.AsProposed, func(string, wordfile.Tracking) bool { return false })
		return []*drafts.View{d.View(drafts.IsProposed), d.View(drafts.IsAgreed)}
	})
	codeOf := func(id sheet.ID) string {
		if content := c.plan.Content(id); content.Get(vocab.TargetLabelKey) != "" {
			return vocab.CodeOf(content)
		}
		return ""
	}
	for _, change := range c.all {
		change.Tracked.Inserted = vocab.JudgeNumbers(change.Tracked.Inserted, codeOf, isComputed)
	}
	for _, h := range c.holders {
		if content := c.plan.Content(h.id); len(h.References) > 0 && len(h.Suggestions) > 0 {
			judged := vocab.JudgeInsertedNumbers(vocab.SliceOf(content), codeOf, isComputed)
			c.plan.SetContent(h.id, vocab.WithSlice(content, vocab.WithSettings(c.plan.Sheet, judged, slices.Collect(maps.Values(h.Suggestions)))))
		}
	}
}

// ComputedNumbers are those of a file's references that read as Word would have written them.
type ComputedNumbers map[string]bool

// Clears is true of an unjudged reference that has one of them.
func (c ComputedNumbers) Clears(it read.Item) bool {
	return it.Reason == read.Unjudged && c[numberKey(it.Bookmark, it.Text)]
}

// ComputedNumbers is given the names under which our changes are tracked in it.
func (r *Reading) ComputedNumbers(ourNames []string) ComputedNumbers {
	d := r.Draft(drafts.Alphabet{}, func(string, wordfile.Tracking) bool { return false })
	wording, keys := d.View(drafts.IsProposed), map[string]bool{}
	isOurs := func(author string) bool { return IsAmong(ourNames, author) }
	isComputed := NumbersIn(func() []*drafts.View { return []*drafts.View{wording, d.View(drafts.Accepting(isOurs))} })
	for code, words := range r.ReferencesIn(wording) {
		if isComputed(code, words) {
			keys[numberKey(drafts.LeadsTo(code), words)] = true
		}
	}
	return keys
}

func numberKey(bookmark, words string) string {
	return vocab.Fingerprint(strings.ToLower(bookmark) + " " + words)
}

// ReferencesIn yields the code and the words of each that gives a number: in a view of the file's body, its text boxes, its notes and its headers.
func (r *Reading) ReferencesIn(body *drafts.View) iter.Seq2[string, string] {
	views, parts := []*drafts.View{body}, map[*wordfile.Part]bool{}
	for a := range body.Within(collate.Span{To: len(body.Words)}) {
		switch p := body.PieceOf(a); {
		case p == nil || p.Text != "":
		case vocab.IsNote(p.Kind):
			parts[r.NoteOf(p)] = true
		case MayHaveFields(p.Item[markup.KeyXML]):
			s := body.StoryOf(p.Item[markup.KeyXML])
			views = append(views, drafts.DraftOfStory(s.Pieces, s.Fields).View(drafts.IsProposed))
		}
	}
	for _, h := range r.Headers {
		parts[h.Part] = true
	}
	for p := range parts {
		if len(p.References) > 0 {
			views = append(views, drafts.DraftOfPart(p).View(drafts.IsProposed))
		}
	}
	return func(yield func(code, words string) bool) {
		for _, v := range views {
			for _, words := range v.References(collate.Span{To: len(v.Words)}) {
				if !yield(v.AtomAt(words.From).Field, words.Of(v.Words)) {
					return
				}
			}
		}
	}
}
