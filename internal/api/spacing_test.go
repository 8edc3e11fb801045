package api

import (
	"bytes"
	"math/rand/v2"
	"net/http/httptest"
	"testing"
	"time"
)

func TestSpacingSavesUpNoTurns(t *testing.T) {
	var s spacing
	for _, now := range []time.Time{time.Unix(1, 0), time.Unix(60, 0)} {
		for n := range time.Duration(3) {
			if wait := s.take(now); wait != n*hugePieceEvery {
				t.Errorf("piece %d at %v waits %v", n, now.Unix(), wait)
			}
		}
	}
}

func TestAHugeEventArrivesWhole(t *testing.T) {
	event, got := make([]byte, 2*hugeEvent+1), httptest.NewRecorder()
	rand.NewChaCha8([32]byte{}).Read(event)
	out := &stream{out: patientWriter{w: got}, huge: new(spacing)}
	if err := out.send(event); err != nil || !bytes.Equal(got.Body.Bytes(), event) {
		t.Errorf("%d of %d bytes arrived, or others: %v", got.Body.Len(), len(event), err)
	}
}
