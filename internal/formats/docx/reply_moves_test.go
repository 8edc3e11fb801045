package docx

import (
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

func TestHalfOfAMoveIsOutdatedWithTheOther(t *testing.T) {
	const fees, tax, law = "The fees are due within thirty days.", "Tax is extra, at the rate of the day on which it is billed.", "The law is that of Varnholm."
	lines := func(all ...string) (xml string) {
		for _, words := range all {
			xml += para(plain(words))
		}
		return xml + laterClauses
	}
	for name, c := range map[string]struct{ first, reply, old, new string }{
		"down, and we changed it":       {lines(fees, tax, law), lines(tax, law, fees), "thirty", "sixty"},
		"up, and we changed it":         {lines(tax, law, fees), lines(fees, tax, law), "thirty", "sixty"},
		"we changed where it goes":      {lines(fees, tax, law, "Signed."), lines(tax, law, fees, "Signed."), "Varnholm.\nSigned.", "Oslo.\nSealed."},
		"a sentence, and we changed it": {lines(fees+" "+tax, law), lines(tax, law+" "+fees), "thirty", "sixty"},
	} {
		t.Run(name, func(t *testing.T) {
			n := &talks{opened: open(t, bodyFile(c.first)), theirs: bodyFile(c.first)}
			n.send()
			n.replace(c.old, c.new)
			n.receive(bodyFile(c.reply))
			listed := n.changes()
			n.want("what the same reply brings again", n.receive(bodyFile(c.reply)), ReplyCounts{})
			n.want("the list", n.changes(), listed)
			for _, s := range n.at(0).Suggestions {
				if !s.Outdated {
					n.decide(s.ID, review.Accepted)
				}
			}
			n.want("the clauses on fees", strings.Count(n.Text(0), "The fees"), 1)
		})
	}
}
