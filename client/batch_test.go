package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// slowNodes answers every request after 100 ms, with no socket, so that time can be simulated.
type slowNodes struct {
	noBatches bool

	mu       sync.Mutex
	requests int
	sentAt   map[string]time.Time // the first attempt, by ID
}

// result depends on the edit's base: "dear" is refused for good, and "lost" is unknown at the first node.
func (n *slowNodes) result(host, doc string, edit Edit) map[string]any {
	if _, again := n.sentAt[edit.ID]; !again {
		n.sentAt[edit.ID] = time.Now()
	}
	switch {
	case edit.Base == "dear":
		return map[string]any{"status": 429, "code": NoHeadroom, "cap": "agent:w"}
	case edit.Base == "lost" && host == "a":
		return map[string]any{"status": 503, "code": "behind"}
	}
	return map[string]any{"status": 200, "version": doc + "/" + edit.ID}
}

func (n *slowNodes) RoundTrip(r *http.Request) (*http.Response, error) {
	defer time.Sleep(100 * time.Millisecond)
	var body struct {
		Edit
		Edits []struct {
			Doc string
			Edit
		}
	}
	json.NewDecoder(r.Body).Decode(&body)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.requests++
	w := httptest.NewRecorder()
	switch {
	case r.URL.Path != "/v1/edits":
		result := n.result(r.URL.Host, strings.Split(r.URL.Path, "/")[3], body.Edit)
		w.WriteHeader(result["status"].(int))
		json.NewEncoder(w).Encode(result)
	case n.noBatches:
		w.WriteHeader(http.StatusNotFound)
	case len(body.Edits) > maxBatch:
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	default:
		var results []any
		for _, e := range body.Edits {
			results = append(results, n.result(r.URL.Host, e.Doc, e.Edit))
		}
		json.NewEncoder(w).Encode(map[string]any{"results": results})
	}
	return w.Result(), nil
}

// editAll starts edits so far apart, checks every answer, and returns the longest that one waited to be sent.
func (n *slowNodes) editAll(t *testing.T, count int, apart time.Duration, bases ...string) (longest time.Duration) {
	n.sentAt = map[string]time.Time{}
	c, _ := New(Config{URLs: []string{"http://a", "http://b"}, HTTP: &http.Client{Transport: n}})
	var all sync.WaitGroup
	for i := range count {
		id, doc, base := fmt.Sprint("w:", i), fmt.Sprint("d", i%7), bases[i%len(bases)]
		all.Go(func() {
			began := time.Now()
			ack, err := c.Edit(t.Context(), doc, Edit{ID: id, Base: base})
			refusal, isRefused := errors.AsType[*Error](err)
			if base == "dear" && !(isRefused && refusal.Code == NoHeadroom && refusal.Cap == "agent:w") || base != "dear" && ack.Version != doc+"/"+id {
				t.Errorf("%s on %s got %+v, %v", id, base, ack, err)
			}
			n.mu.Lock()
			defer n.mu.Unlock()
			longest = max(longest, n.sentAt[id].Sub(began))
		})
		time.Sleep(apart)
	}
	all.Wait()
	return longest
}

func TestEditsThatDoNotCrowdNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &slowNodes{}
		if waited := max(n.editAll(t, manyInFlight, 0, "v"), n.editAll(t, 200, batchGap, "v")); waited != 0 {
			t.Errorf("an edit waited %v", waited)
		}
	})
}

func TestEditsThatCrowdShareRequestsAndKeepTheirOwnOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, apart := range []time.Duration{0, 50 * time.Microsecond} {
			n := &slowNodes{}
			waited := n.editAll(t, 2500, apart, "v", "dear", "v", "lost")
			if waited > batchGap || n.requests > 250 {
				t.Errorf("%v apart: %d requests, and an edit waited %v", apart, n.requests, waited)
			}
		}
	})
}

func TestANodeWithoutBatchesGetsEditsSingly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		(&slowNodes{noBatches: true}).editAll(t, 100, 0, "v", "dear")
	})
}
