package reviews

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// answerWithin is the contract's limit, and a little more.
const answerWithin = 6 * time.Second

// send makes one attempt: a POST if there is a body. It returns the status, or 0 if no whole answer came.
func (r *run) send(ctx context.Context, n *lab.Node, path string, body []byte, answer any) int {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, bytes.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.http.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(answer) != nil {
		return 0
	}
	return response.StatusCode
}

func (r *run) attempt(ctx context.Context, n *lab.Node, path string, body []byte) Attempt {
	a := Attempt{Site: n.Site, Sent: r.now()}
	a.Status = r.send(ctx, n, path, body, &a.Answer)
	a.Answered = r.now()
	return a
}

// insist repeats a GET at one node until it succeeds, or is refused for good.
func (r *run) insist(ctx context.Context, n *lab.Node, path string, answer any) error {
	for {
		status := r.send(ctx, n, path, nil, answer)
		if status == http.StatusOK {
			return nil
		}
		if (Attempt{Status: status}).final() || !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("%s answers %d to %s", n.Name, status, path)
		}
	}
}

// list gathers one field of every page. The path must have a query.
func list[T any](ctx context.Context, r *run, n *lab.Node, path, field string) (all []T, err error) {
	for asked := path; ; {
		var page map[string]json.RawMessage
		if err := r.insist(ctx, n, asked+"&limit=1000", &page); err != nil {
			return nil, err
		}
		var items []T
		if err := json.Unmarshal(page[field], &items); err != nil {
			return nil, fmt.Errorf("%s from %s: %w", path, n.Name, err)
		}
		all = append(all, items...)
		var next string
		if json.Unmarshal(page["next"], &next) != nil || next == "" {
			return all, nil
		}
		route, query, _ := strings.Cut(path, "?")
		values, _ := url.ParseQuery(query) // It is our own.
		values.Del("at")                   // The next page's name has the version.
		values.Set("after", next)
		asked = route + "?" + values.Encode()
	}
}

// sleep is false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	timer, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-timer.Done()
	return ctx.Err() == nil
}
