package node

import "testing"

func TestNoTwoMethodsShareANumber(t *testing.T) {
	for number := range 256 {
		users := 0
		for _, m := range methods {
			if m.is(byte(number)) {
				users++
			}
		}
		if users > 1 {
			t.Errorf("%d methods have the number %d", users, number)
		}
	}
}
