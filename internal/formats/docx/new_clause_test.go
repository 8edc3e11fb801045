package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/text"
)

func TestTheBodyOfANewClauseIsNoHeading(t *testing.T) {
	const clause, next = "Limitation of Use\nClient shall not resell.\n", "Limitation of Liability\nEXCEPT"
	labels := func(o opened) string {
		var all []string
		for _, words := range []string{clause, "Client shall not resell", next} {
			from, _ := o.find(words)
			all = append(all, o.Open(0).Label(from))
		}
		return strings.Join(all, "|")
	}
	for _, quoted := range []string{"", "Limitation of Liability", next} {
		for _, isSuggested := range []bool{false, true} {
			t.Run(fmt.Sprint(len(quoted), isSuggested), func(t *testing.T) {
				o := open(t, []byte(readFile(t, "testdata/docxodus-contract-xrefs.docx")))
				at, _ := o.find(next)
				if patch := (text.Patch{At: at, Delete: len(quoted), Insert: clause + quoted}); isSuggested {
					o.suggest("agent", patch)
					inWord := open(t, o.export(false))
					inWord.decideAll(review.Accepted)
					inWord.want("the labels of the tracked export, accepted", labels(inWord), "6.||7.")
					o.decideAll(review.Accepted)
				} else {
					o.Apply(0, text.Edit{Patches: []text.Patch{patch}})
				}
				o.want("the labels", labels(o), "6.||7.")
				o.want("the labels of the export", labels(open(t, o.export(true))), "6.||7.")
				o.want("whether it is listed", o.isListed(read.Clause), true)
			})
		}
	}
}
