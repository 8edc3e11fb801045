package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/prose"
)

const commentOpens, commentCloses = `<w:commentRangeStart w:id="0"/>`, `<w:commentRangeEnd w:id="0"/><w:r><w:commentReference w:id="0"/></w:r>`

func openCommented(t *testing.T, content ...string) opened {
	return open(t, prose.Zip(map[string]string{
		"word/document.xml": "<w:document" + declareW + "><w:body>" + para(content...) + "</w:body></w:document>",
		"word/comments.xml": "<w:comments" + declareW + `><w:comment w:id="0" w:author="Ann">` + para(plain("Why?")) + "</w:comment></w:comments>",
	}))
}

// commented gives the words of each comment's range.
func (o opened) commented() (words []string) {
	for _, c := range o.at(0).Comments {
		words = append(words, o.Text(0)[c.From:c.To])
	}
	return words
}

func TestAnExportedCommentHoldsItsWholeRangeAfterASplit(t *testing.T) {
	for _, old := range []string{"days", "days net", "30"} {
		o := openCommented(t, plain("Pay "), commentOpens, plain("in 30 days"), commentCloses, plain(" net of tax."))
		o.replace(old, "weeks\nor so")
		o.want("the exported comment, after "+old, open(t, o.export(false)).commented(), o.commented())
	}
}

func TestACommentOnAnInsertionHasItsWordsOnceThatIsAccepted(t *testing.T) {
	for _, c := range []struct{ content, accepted, rejected string }{
		{del(1, plain("30")) + commentOpens + ins(1, plain("45")) + commentCloses, "45", ""},
		{commentOpens + del(1, plain("30")) + ins(1, plain("45")) + commentCloses, "45", "30"},
		{commentOpens + ins(1, plain("45")) + ins(2, plain(" long")) + commentCloses, "45 long", ""},
		{ins(1, plain("just ")+commentOpens+plain("45")+commentCloses+plain(" long")), "45", ""},
		{commentOpens + ins(1, plain("just ")) + plain("45") + ins(2, plain(" long")) + commentCloses, "just 45 long", "45"},
		{ins(1, plain("just ")) + commentOpens + plain("45") + commentCloses + ins(2, plain(" long")), "45", "45"},
	} {
		for verdict, wanted := range map[review.Act]string{review.Accepted: c.accepted, review.Rejected: c.rejected} {
			o := openCommented(t, plain("Pay in "), c.content, plain(" days."))
			o.decideAll(verdict)
			o.Age(0, 0)
			o.want(fmt.Sprint(verdict, c.content), o.commented(), []string{wanted})
			o.want(fmt.Sprint("the export of ", verdict, c.content), open(t, o.export(false)).commented(), []string{wanted})
			o.replace(o.Text(0)[len("Pay"):len(o.Text(0))-len("days.\n")], " ")
			o.want("once its words are gone", o.commented(), []string{""})
		}
	}
}

func TestAnExportedCommentHoldsNoMoreWordsThanItsRange(t *testing.T) {
	for _, old := range []string{"in", "days", "in 30 days", "Pay in", "days net"} {
		o := openCommented(t, plain("Pay "), commentOpens, plain("in 30 days"), commentCloses, plain(" net of tax."))
		o.replace(old, "after")
		o.want("the exported comment, after "+old, open(t, o.export(false)).commented(), o.commented())
	}
}

func TestAnExportedCommentKeepsTheInsertionAtOneEndWhenTheOtherIsRewritten(t *testing.T) {
	for _, content := range []string{ins(1, plain("just ")) + plain("45 days"), plain("days 45") + ins(1, plain(" long"))} {
		o := openCommented(t, plain("Pay in "), commentOpens, content, commentCloses, plain("."))
		o.replace("days", "XYZ")
		again := open(t, o.export(false))
		o.decideAll(review.Accepted)
		again.decideAll(review.Accepted)
		o.want("the exported comment", again.commented(), o.commented())
	}
}

// commentedAtRandom has some paragraphs with tracked changes, and two comments that may overlap.
func commentedAtRandom(r *rand.Rand) []byte {
	var pieces []string
	for i := range 12 {
		word := plain(fmt.Sprint("w", i, " "))
		pieces = append(pieces, []string{word, word, word, word, ins(i+1, word), del(i+1, word), word + "</w:p><w:p>"}[r.IntN(7)])
	}
	comments := ""
	for _, id := range []string{`"0"`, `"1"`} {
		first := r.IntN(len(pieces))
		last := first + r.IntN(min(5, len(pieces)-first))
		pieces[first] = strings.ReplaceAll(commentOpens, `"0"`, id) + pieces[first]
		pieces[last] += strings.ReplaceAll(commentCloses, `"0"`, id)
		comments += `<w:comment w:id=` + id + ` w:author="Ann">` + para(plain(id)) + "</w:comment>"
	}
	return prose.Zip(map[string]string{
		"word/document.xml": "<w:document" + declareW + "><w:body><w:p>" + strings.Join(pieces, "") + "</w:p></w:body></w:document>",
		"word/comments.xml": "<w:comments" + declareW + ">" + comments + "</w:comments>",
	})
}

func TestExportedCommentsHaveTheirRangesAfterRandomEdits(t *testing.T) {
	// A range that ends with its paragraph may go out without the paragraph's end.
	words := func(o opened) map[string]string {
		byText := map[string]string{}
		for _, c := range o.at(0).Comments {
			if strings.HasPrefix(c.Text, `"`) {
				byText[c.Text] = strings.TrimRight(o.Text(0)[c.From:c.To], "\n")
			}
		}
		return byText
	}
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		o := open(t, commentedAtRandom(r))
		for step := range 5 {
			o.want(fmt.Sprintf("seed %d, step %d: the exported comments", seed, step), words(open(t, o.export(false))), words(o))
			at := r.IntN(len(o.Text(0)))
			deleted := r.IntN(min(8, len(o.Text(0))-at))
			inserted := []string{"X", "YY ", "A\nB", "\n", ""}[r.IntN(4+min(deleted, 1))]
			if r.IntN(5) == 0 {
				o.suggest("bob", text.Patch{At: at, Delete: deleted, Insert: inserted})
			} else {
				o.Patch(0, at, deleted, inserted)
			}
		}
	}
}

func TestANewCommentLeavesThoseOfAnEarlierExportAlone(t *testing.T) {
	remark := func(id string) review.Remark {
		return review.Remark{ID: id, Author: text.Author{Name: "Ann"}, Text: id}
	}
	o := open(t, bodyFile(para(plain("Pay in 30 days."))))
	comment := &review.Comment{Remark: remark("Too long"), Range: review.Range{From: 7, To: 9}, Replies: []review.Remark{remark("We refuse")}}
	o.Apply(0, text.Edit{Pins: comment.Pins()})
	o.Apply(0, text.Edit{Pins: []text.Pin{review.ResolvedPin(comment.ID)}})

	parts := partsOf(t, o.export(false))
	for _, name := range []string{mainPart, "word/comments.xml"} { // The other side's program numbers them from 0.
		parts[name] = strings.NewReplacer(`w:id="1"`, `w:id="0"`, `w:id="2"`, `w:id="1"`).Replace(parts[name])
	}
	o = open(t, zipOf(parts))
	o.Apply(0, text.Edit{Pins: (&review.Comment{Remark: remark("Why?"), Range: review.Range{From: 10, To: 14}}).Pins()})
	var threads []string
	for _, c := range open(t, o.export(false)).at(0).Comments {
		threads = append(threads, fmt.Sprint(c.Text, " ", len(c.Replies), c.Resolved))
	}
	o.want("the threads", threads, []string{"Too long 1 true", "Why? 0 false"})
}
