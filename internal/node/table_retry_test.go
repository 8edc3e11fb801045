package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATableThatWasNotSavedIsTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &disk{unsaved: make(chan struct{}, 1)}
		for _, saved := range []bool{true, false} {
			d.retryUnless(saved)
			time.Sleep(2 * time.Second)
			if isDue := len(d.unsaved) > 0; isDue == saved {
				t.Errorf("saved: %v, but due again: %v", saved, isDue)
			}
		}
	})
}
