package docx

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func paragraphsOfLines(words string) (body string) {
	for l := range strings.Lines(words) {
		body += "<w:p>" + plainRun(strings.TrimSuffix(l, "\n")) + "</w:p>"
	}
	return body
}

func TestTheLawsHoldHoweverTheTextsEnd(t *testing.T) {
	for _, c := range []struct {
		ours, theirs string
		cut          int    // from the end of ours, while theirs is pending
		typed        string // there
	}{
		{"Pay", "Pay\n\n", 0, ""},
		{"Pay\n", "Pay\nnow\n", 0, ""},
		{"Pay\nnow", "Pay\n\n", 0, ""},
		{"Pay\nnow", "Pay\nlater\n", 0, " soon"},
		{"Pay", "Pay\nnow\n\n", 0, "\n"},
		{"Pay\n", "Pay\nnow\n", 1, ""},
	} {
		for _, isImported := range []bool{false, true} {
			t.Run(fmt.Sprint(c, isImported), func(t *testing.T) {
				n := &talks{opened: openText(t, "Old\n"), importIsOurs: true}
				if isImported {
					n.opened = open(t, bodyFile(paragraphsOfLines("Old\n")))
				}
				n.Patch(0, 0, len("Old\n"), c.ours)
				n.sendLawfully()
				n.receive(bodyFile(paragraphsOfLines(c.theirs)))
				if c.cut > 0 || c.typed != "" {
					n.Patch(0, len(c.ours)-c.cut, c.cut, c.typed)
				}
				n.want("what is new if it comes back as it went", n.receive(n.sendLawfully()), ReplyCounts{})
				n.acceptLawfully(rand.New(rand.NewPCG(1, 1)))
			})
		}
	}
}
