package docx

import (
	"fmt"
	"strings"
	"testing"

	"quillmesh.dev/quillmesh/internal/check/known"
	"quillmesh.dev/quillmesh/internal/core/review"
)

func TestTheirNewClauseCanBeAcceptedAboveOneWhoseStartWeReworded(t *testing.T) {
	const term, fees = "The term is a year.", "Acme pays the fees monthly."
	for _, above := range []string{"", para(plain(term))} {
		for _, clause := range []string{"Acme allows audits.", "The books are open for a year."} {
			for _, ours := range []string{"Zed pays", "Then Acme pays", "pays"} {
				for _, isAgain := range []bool{false, true} { // Their file may have come before our change too.
					t.Run(fmt.Sprint(above != "", clause, ours, isAgain), func(t *testing.T) {
						first := bodyFile(above + para(plain(fees)) + laterClauses)
						n := &talks{opened: open(t, first), theirs: first}
						wanted := strings.Replace(n.Text(0), "Acme pays", clause+"\n"+ours, 1)
						n.send()
						reply := bodyFile(above + para(plain(clause)) + para(plain(fees)) + laterClauses)
						if isAgain {
							n.receive(reply)
						}
						n.replace("Acme pays", ours)
						n.receive(reply)
						n.want("what the same reply brings again", n.receive(reply), ReplyCounts{})
						for _, s := range n.at(0).Suggestions {
							if s.Outdated {
								t.Fatalf("outdated: %v", s.Changes())
							}
							n.decide(s.ID, review.Accepted)
						}
						n.want("the text", n.Text(0), wanted)
						n.sendLawfully()
					})
				}
			}
		}
	}
}

func TestBugRewordingAClausesStartOutdatesTheirPendingClauseAboveIt(t *testing.T) {
	known.Bug(t, "clause-above-1", "is outdated: got true")
	term, fees := para(plain("The term is a year.")), para(plain("Acme pays the fees monthly."))+laterClauses
	n := exchange(t, bodyFile(term+fees), bodyFile(term+para(plain("Audits are allowed."))+fees))
	n.replace("Acme pays", "Zed pays")
	n.want("whether their clause is outdated", n.at(0).Suggestions[0].Outdated, false)
}
