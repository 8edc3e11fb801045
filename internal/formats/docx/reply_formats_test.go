package docx

import (
	"fmt"
	"testing"

	"quillmesh.dev/quillmesh/internal/core/review"
)

func TestTheirFormattingStaysPendingIfTheFileComesBackUnchanged(t *testing.T) {
	for since, seeds := range map[string][]uint64{
		"we have made its words a heading": {28, 1629, 2263},
		"we have done the same":            {1232, 1621},
		"we have done a part of it":        {1638, 2976},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(since, " ", seed), func(t *testing.T) { playOnATable(t, seed) })
		}
	}
}

func TestTheirFormattingIsFoundBehindWordsThatBothSidesDeleted(t *testing.T) {
	for gone, first := range map[string]string{
		"all ": para(plain("Pay "), styledRun("<w:b/>", "all "), plain("fees now")),
		"\n":   para(plain("Pay ")) + para(plain("fees now")),
	} {
		n := &talks{opened: open(t, bodyFile(first)), theirs: bodyFile(first)}
		n.send()
		n.replace(gone, "")
		n.receive(bodyFile(para(styledRun("<w:b/>", "Pay fees now"))))
		n.decideAll(review.Accepted)
		n.want("whether the next word is bold", n.Open(0).Sheet.LookAt(len("Pay ")).Get("bold"), "true")
	}
}
