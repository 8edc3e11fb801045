package docx

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/problem"
)

// Whatever a reply holds counts as theirs, and goes back to them with the next turn. So a file of ours, or of another deal, must not pass for one.

var (
	errNoReply = problem.New(problem.NotAReply, "this file seems to have been made from another document: "+
		"choose the file that answers this one, or add force=true to take all of it as their changes")
	errOwnCopy = problem.New(problem.NotAReply, "this file has comments, suggestions or hidden words that we did not send, so it seems to be our own copy: "+
		"choose the file that they sent, or add force=true if they did send this one. Its tracked changes then go out as theirs")
)

// CheckAnswers refuses a file that does not seem to be a reply to one that was sent with a mark.
func CheckAnswers(r, sent *Reading, mark Mark, doc Document) error {
	marks, earlier := r.Marks(), sent.Marks()
	isGained := func(m Mark) bool { return !slices.ContainsFunc(earlier, m.hasDocumentOf) }
	switch {
	case slices.ContainsFunc(r.comments, hasInternalRemark):
		return errOwnCopy
	case r.hasMarkOf(sent, mark):
		return nil
	case r.markedSecrets() != 0 || r.lastOwnTie > sent.lastOwnTie || r.hasOurSuggestions(sent, doc) || r.hasOurHidden(sent, doc) || r.hasWithheldComments(sent, doc):
		return errOwnCopy
	case slices.ContainsFunc(marks, isGained) || r.beganElsewhere(sent):
		return errNoReply
	}
	return nil
}

// IsAsWritten reports whether this product wrote the file, for either side, and no editor has saved it since.
func (r *Reading) IsAsWritten() bool { return r.IsCopy(r.main) }

func (r *Reading) hasMarkOf(sent *Reading, mark Mark) bool {
	earlier := sent.Marks()
	return slices.ContainsFunc(r.Marks(), func(m Mark) bool {
		isTheirNextTurn := slices.ContainsFunc(earlier, m.hasDocumentOf) && !slices.Contains(earlier, m) // They use this product too, and the first draft was theirs.
		return mark.hasDocumentOf(m) || isTheirNextTurn
	})
}

// hasWhatWasSent is for a file that has lost the mark. It needs a remark from this negotiation, or a change of ours with its date,
// or most of our paragraphs. Those are no proof, since a precedent gives them to many deals, but an ordinary reply may have nothing else.
func (r *receiver) hasWhatWasSent() bool {
	madeHere, sent, theirs := sayingsOf(r.doc.Comments, false), sayingsOf(r.sentFile.comments, true), sayingsOf(r.theirFile.comments, true)
	for s := range madeHere {
		if sent[s] && theirs[s] {
			return true
		}
	}
	theirChanges := r.theirFile.trackedWords()
	for change := range r.sentFile.trackedWords() {
		if theirChanges[change] && r.isOurs(change.author) {
			return true
		}
	}
	has := map[string]bool{}
	for line := range strings.Lines(strings.Join(r.theirFile.wordings(), "")) {
		has[line] = true
	}
	return slices.ContainsFunc(r.sentFile.wordings(), func(wording string) bool {
		kept, lost := 0, 0
		for line := range strings.Lines(wording) {
			if strings.TrimSpace(line) != "" {
				kept, lost = kept+oneIf(has[line]), lost+oneIf(!has[line])
			}
		}
		return kept > lost
	})
}

func sayingsOf(threads []*review.Comment, withImported bool) map[saying]bool {
	all := map[saying]bool{}
	for _, c := range threads {
		for _, m := range append(slices.Clip(c.Replies), c.Remark) {
			if withImported || !isImported(&m) {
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

func (r *Reading) trackedWords() map[trackedRun]bool {
	all := map[trackedRun]bool{}
	for _, l := range r.lines {
		for _, p := range l.pieces {
			for _, by := range []*revision{p.inserted, p.deleted} {
				if words := strings.TrimSpace(p.text); by != nil && words != "" {
					all[trackedRun{by.author, words, by.unixMS / 60_000}] = true
				}
			}
		}
	}
	return all
}

// hasOurSuggestions is for the files of ours that have no mark: a default export, the draft that was imported, or a copy that an earlier release made.
func (r *Reading) hasOurSuggestions(sent *Reading, doc Document) bool {
	for name := range r.exported { // That holds even if they have been decided since.
		if !sent.authors[name] && !slices.ContainsFunc(doc.Suggestions, func(s *review.Suggestion) bool { return isTheirs(s, doc.ImportIsOurs) && nameOf(s) == name }) {
			return true
		}
	}
	const minute = 60_000 // Word keeps no seconds.
	ours := map[revision]bool{}
	for _, s := range doc.Suggestions {
		if s.Extra == "" && r.authors[s.Author.Name] && !sent.authors[s.Author.Name] {
			return true
		} else if !isTheirs(s, doc.ImportIsOurs) {
			ours[revision{author: shorten(nameOf(s)), unixMS: s.UnixMS / minute}] = true
		}
	}
	isOurs := func(by *revision) bool {
		return by != nil && ours[revision{author: by.author, unixMS: by.unixMS / minute}]
	}
	isTracked := func(t tracking) bool { return isOurs(t.inserted) || isOurs(t.deleted) }
	return slices.ContainsFunc(r.lines, func(l line) bool {
		return isTracked(l.mark) || slices.ContainsFunc(l.pieces, func(p piece) bool { return isTracked(p.tracking) })
	})
}

func (r *Reading) hasOurHidden(sent *Reading, doc Document) bool {
	wordsOf := func(r *Reading) string {
		var all strings.Builder
		eachHiddenStretch(r.lines, func(pieces []piece) {
			words, _ := hiddenStretch(pieces)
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

func (r *Reading) hasWithheldComments(sent *Reading, doc Document) bool {
	withheld := map[[2]string]bool{}
	said := func(c *review.Comment) [2]string {
		return [2]string{strings.TrimSuffix(c.Author.Name, fromFile), c.Text}
	}
	for _, c := range doc.Comments {
		withheld[said(c)] = doc.ImportIsOurs && isImported(&c.Remark)
	}
	for _, c := range sent.comments {
		delete(withheld, said(c))
	}
	return slices.ContainsFunc(r.comments, func(c *review.Comment) bool { return withheld[said(c)] })
}

// beganElsewhere is for a file without a mark. Other words alone prove nothing, since the other side may write a draft anew.
// But its comments would outlast the right file, so it may have those only if it also has a paragraph of ours.
func (r *Reading) beganElsewhere(sent *Reading) bool {
	known, ours, theirs := sent.identities(), sent.wordings(), r.wordings()
	if slices.Contains(ours, theirs[0]) { // Only their tracked changes part it from what was sent.
		return false
	}
	if slices.ContainsFunc(r.identities(), func(id string) bool { return !slices.Contains(known, id) }) {
		return true
	}
	if len(r.comments) == 0 {
		return false
	}
	isOurs := map[string]bool{}
	for line := range strings.Lines(strings.Join(ours, "")) {
		isOurs[line] = strings.TrimSpace(line) != ""
	}
	return !slices.ContainsFunc(slices.Collect(strings.Lines(strings.Join(theirs, ""))), func(line string) bool { return isOurs[line] })
}

// identities are what an editor gives a new document, and keeps whenever it saves that.
func (f file) identities() (all []string) {
	note := func(n *ooxml.Node) {
		if n.Local() == "created" || n.Local() == "docId" {
			all = append(all, n.Name+n.Text()+n.Attr("val"))
		}
	}
	top, _ := f.Relationships("")                                // Opening the file has read them.
	_ = f.Each(file{related: top}.part("core-properties"), note) // Properties that cannot be read say nothing.
	_ = f.Each(f.part("settings"), note)                         // Reading the file has checked it.
	return all
}

// wordings gives the body's words with all changes rejected, and with all accepted.
func (r *Reading) wordings() []string {
	d := r.draft(alphabet{}, func(string, tracking) bool { return false })
	return []string{d.view(isAgreed).Words, d.view(isProposed).Words}
}
