package docx

import (
	"fmt"
	"testing"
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
