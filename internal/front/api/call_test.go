package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAnAnswerThatCannotBeEncodedIsNeverTakenForAWholeOne(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		writeJSON(w, []time.Time{time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)})
	}))
	defer server.Close()
	response, err := http.Get(server.URL)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil {
		t.Errorf("the answer is %d %q", response.StatusCode, body)
	}
}
