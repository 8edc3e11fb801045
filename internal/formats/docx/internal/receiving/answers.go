package receiving

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/drafts"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/markup"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/reading"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/formats/docx/internal/writing"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Whatever a reply holds counts as theirs, and goes back to them with the next turn. So a file of ours, or of another deal, must not pass for one.

var (
	ErrNoReply = problem.New(problem.NotAReply, "this file seems to have been made from another document: "+
		"choose the file that answers this one, or add force=true to take all of it as their changes")
	ErrOwnCopy = problem.New(problem.NotAReply, "this file has comments, suggestions or hidden words that we did not send, so it seems to be our own copy: "+
		"choose the file that they sent, or add force=true if they did send this one. Its tracked changes then go out as theirs")
)

// CheckAnswers refuses a file that does not seem to be a reply to one that was sent with a mark.
func CheckAnswers(r, sent *reading.Reading, mark wordfile.Mark, doc writing.Document) error {
	marks, earlier := r.Marks(), sent.Marks()
	isGained := func(m wordfile.Mark) bool { return !slices.ContainsFunc(earlier, m.HasDocumentOf) }
	switch {
	case slices.ContainsFunc(r.Comments, writing.HasInternalRemark):
		return ErrOwnCopy
	case hasMarkOf(r, sent, mark):
		return nil
	case r.MarkedSecrets() != 0 || r.LastOwnTie > sent.LastOwnTie || hasOurSuggestions(r, sent, doc) || hasOurHidden(r, sent, doc) || hasWithheldComments(r, sent, doc):
		return ErrOwnCopy
	case slices.ContainsFunc(marks, isGained) || beganElsewhere(r, sent):
		return ErrNoReply
	}
	return nil
}

func hasMarkOf(r *reading.Reading, sent *reading.Reading, mark wordfile.Mark) bool {
	earlier := sent.Marks()
	return slices.ContainsFunc(r.Marks(), func(m wordfile.Mark) bool {
		isTheirNextTurn := slices.ContainsFunc(earlier, m.HasDocumentOf) && !slices.Contains(earlier, m) // They use this product too, and the first draft was theirs.
		return mark.HasDocumentOf(m) || isTheirNextTurn
	})
}

// hasWhatWasSent is for a file that has lost the mark. It needs a remark from this negotiation, or a change of ours with its date,
// or most of our paragraphs. Those are no proof, since a precedent gives them to many deals, but an ordinary reply may have nothing else.
func (r *receiver) hasWhatWasSent() bool {
	madeHere, sent, theirs := sayingsOf(r.doc.Comments, false), sayingsOf(r.sentFile.Comments, true), sayingsOf(r.theirFile.Comments, true)
	for s := range madeHere {
		if sent[s] && theirs[s] {
			return true
		}
	}
	theirChanges := trackedWords(r.theirFile)
	for change := range trackedWords(r.sentFile) {
		if theirChanges[change] && r.isOurs(change.author) {
			return true
		}
	}
	has := map[string]bool{}
	for line := range strings.Lines(strings.Join(wordings(r.theirFile), "")) {
		has[line] = true
	}
	return slices.ContainsFunc(wordings(r.sentFile), func(wording string) bool {
		kept, lost := 0, 0
		for line := range strings.Lines(wording) {
			if strings.TrimSpace(line) != "" {
				kept, lost = kept+markup.OneIf(has[line]), lost+markup.OneIf(!has[line])
			}
		}
		return kept > lost
	})
}

func sayingsOf(threads []*review.Comment, withImported bool) map[saying]bool {
	all := map[saying]bool{}
	for _, c := range threads {
		for _, m := range append(slices.Clip(c.Replies), c.Remark) {
			if withImported || !reading.IsImported(&m) {
				all[sayingOf(m)] = true
			}
		}
	}
	return all
}

type trackedRun struct {
	author, words string
	minute        int64 // Word keeps no seconds
}

func trackedWords(r *reading.Reading) map[trackedRun]bool {
	all := map[trackedRun]bool{}
	for _, l := range r.Lines {
		for _, p := range l.Pieces {
			for _, by := range []*wordfile.Revision{p.Inserted, p.Deleted} {
				if words := strings.TrimSpace(p.Text); by != nil && words != "" {
					all[trackedRun{by.Author, words, by.UnixMS / 60_000}] = true
				}
			}
		}
	}
	return all
}

// hasOurSuggestions is for the files of ours that have no mark: a default export, the draft that was imported, or a copy that an earlier release made.
func hasOurSuggestions(r *reading.Reading, sent *reading.Reading, doc writing.Document) bool {
	for name := range r.Exported { // That holds even if they have been decided since.
		if !sent.AuthorSet[name] && !slices.ContainsFunc(doc.Suggestions, func(s *review.Suggestion) bool {
			return writing.IsTheirs(s, doc.ImportIsOurs) && writing.NameOf(s) == name
		}) {
			return true
		}
	}
	const minute = 60_000 // Word keeps no seconds.
	ours := map[wordfile.Revision]bool{}
	for _, s := range doc.Suggestions {
		if s.Extra == "" && r.AuthorSet[s.Author.Name] && !sent.AuthorSet[s.Author.Name] {
			return true
		} else if !writing.IsTheirs(s, doc.ImportIsOurs) {
			ours[wordfile.Revision{Author: wordfile.Shorten(writing.NameOf(s)), UnixMS: s.UnixMS / minute}] = true
		}
	}
	isOurs := func(by *wordfile.Revision) bool {
		return by != nil && ours[wordfile.Revision{Author: by.Author, UnixMS: by.UnixMS / minute}]
	}
	isTracked := func(t wordfile.Tracking) bool { return isOurs(t.Inserted) || isOurs(t.Deleted) }
	return slices.ContainsFunc(r.Lines, func(l wordfile.Line) bool {
		return isTracked(l.Mark) || slices.ContainsFunc(l.Pieces, func(p wordfile.Piece) bool { return isTracked(p.Tracking) })
	})
}

func hasOurHidden(r *reading.Reading, sent *reading.Reading, doc writing.Document) bool {
	wordsOf := func(r *reading.Reading) string {
		var all strings.Builder
		writing.EachHiddenStretch(r.Lines, func(pieces []wordfile.Piece) {
			words, _ := drafts.HiddenStretch(pieces)
			all.WriteString(words + "\n")
		})
		return all.String()
	}
	has, had := wordsOf(r), wordsOf(sent)
	if has == had || has == "" {
		return false
	}
	var hidden []string
	for _, o := range doc.Sheet.AllObjects() {
		if content := doc.Sheet.Content(o.ID); content.Get(vocab.HiddenHereKey) != "" || doc.ImportIsOurs && content.Get(vocab.KindKey) == vocab.Hidden {
			hidden = append(hidden, vocab.SliceOf(content).Text)
		}
	}
	for _, words := range read.Open(doc.Sheet).HiddenWords() {
		hidden = append(hidden, doc.Sheet.Text(words.From, words.To))
	}
	return slices.ContainsFunc(hidden, func(words string) bool { return strings.Contains(has, words) && !strings.Contains(had, words) })
}

func hasWithheldComments(r *reading.Reading, sent *reading.Reading, doc writing.Document) bool {
	withheld := map[[2]string]bool{}
	said := func(c *review.Comment) [2]string {
		return [2]string{strings.TrimSuffix(c.Author.Name, reading.FromFile), c.Text}
	}
	for _, c := range doc.Comments {
		withheld[said(c)] = doc.ImportIsOurs && reading.IsImported(&c.Remark)
	}
	for _, c := range sent.Comments {
		delete(withheld, said(c))
	}
	return slices.ContainsFunc(r.Comments, func(c *review.Comment) bool { return withheld[said(c)] })
}

// beganElsewhere is for a file without a mark. Other words alone prove nothing, since the other side may write a draft anew.
// But its comments would outlast the right file, so it may have those only if it also has a paragraph of ours.
func beganElsewhere(r *reading.Reading, sent *reading.Reading) bool {
	known, ours, theirs := identities(sent.File), wordings(sent), wordings(r)
	if slices.Contains(ours, theirs[0]) { // Only their tracked changes part it from what was sent.
		return false
	}
	if slices.ContainsFunc(identities(r.File), func(id string) bool { return !slices.Contains(known, id) }) {
		return true
	}
	if len(r.Comments) == 0 {
		return false
	}
	isOurs := map[string]bool{}
	for line := range strings.Lines(strings.Join(ours, "")) {
		isOurs[line] = strings.TrimSpace(line) != ""
	}
	return !slices.ContainsFunc(slices.Collect(strings.Lines(strings.Join(theirs, ""))), func(line string) bool { return isOurs[line] })
}

// identities are what an editor gives a new document, and keeps whenever it saves that.
func identities(f wordfile.File) (all []string) {
	note := func(n *ooxml.Node) {
		if n.Local() == "created" || n.Local() == "docId" {
			all = append(all, n.Name+n.Text()+n.Attr("val"))
		}
	}
	top, _ := f.Relationships("")                                         // Opening the file has read them.
	_ = f.Each(wordfile.File{Related: top}.Part("core-properties"), note) // Properties that cannot be read say nothing.
	_ = f.Each(f.Part("settings"), note)                                  // Reading the file has checked it.
	return all
}

// wordings gives the body's words with all changes rejected, and with all accepted.
func wordings(r *reading.Reading) []string {
	d := r.Draft(drafts.Alphabet{}, func(string, wordfile.Tracking) bool { return false })
	return []string{d.View(drafts.IsAgreed).Words, d.View(drafts.IsProposed).Words}
}
