package api

import (
	"archive/zip"
	"bytes"
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/ops/tokens"
)

// timedAnswer notes the longest that its client would have heard nothing.
type timedAnswer struct {
	*httptest.ResponseRecorder
	heard   time.Time
	sent    int
	silence time.Duration
}

func (a *timedAnswer) Flush() {
	if a.Body.Len() > a.sent {
		a.silence, a.heard, a.sent = max(a.silence, time.Since(a.heard)), time.Now(), a.Body.Len()
	}
}

func getTimed(s *server, path string) *timedAnswer {
	a := &timedAnswer{ResponseRecorder: httptest.NewRecorder(), heard: time.Now()}
	s.ServeHTTP(a, httptest.NewRequest("GET", "http://localhost"+path, nil))
	a.Flush()
	return a
}

// slowAudit gives a line at a time, each after a pause.
type slowAudit struct{ *fakeAudit }

func (l slowAudit) Lines(after string, limit int) ([]audit.Line, error) {
	time.Sleep(300 * time.Millisecond)
	lines, err := l.fakeAudit.Lines(after, limit)
	return lines[:min(len(lines), 1)], err
}

func TestALongSearchOfTheAuditLogIsNeverSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := newFakeNode()
		s := newServer(t.Context(), fake, Options{})
		s.audit = slowAudit{&fake.audit}
		for range 3 {
			for range 50 {
				fake.audit.Add(audit.Record{Action: audit.Opened})
			}
			fake.audit.Add(audit.Record{Action: "erase"})
		}
		a := getTimed(s, "/v1/admin/audit?action=erase")
		if a.silence > 2*time.Second || len(strings.Fields(a.Body.String())) != 3 {
			t.Errorf("silent for %v: %d %q", a.silence, a.Code, a.Body)
		}
	})
}

// slowLedger takes some time over its pool, and before the rows of each day.
type slowLedger struct {
	*fakeNode
	pool, before time.Duration
	rows         int
}

func (n slowLedger) Pool(ctx context.Context, day time.Time) (tokens.Pool, error) {
	if err := sleepWithin(ctx, n.pool); err != nil {
		return tokens.Pool{}, err
	}
	return n.fakeNode.Pool(ctx, day)
}

func (n slowLedger) Charges(ctx context.Context, _ time.Time, visit func(tokens.Charge) error) error {
	err := sleepWithin(ctx, n.before)
	for i := 0; err == nil && i < n.rows; i++ {
		err = visit(tokens.Charge{Doc: "lease", ID: "bot:1", Tokens: 1})
	}
	return err
}

func sleepWithin(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestSpendIsAnsweredInTimeHoweverSlowTheNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, format := range []string{"json", "csv"} {
			for _, c := range []struct {
				pool, day time.Duration
				status    int
			}{{0, 1100, 200}, {2500, 1100, 200}, {3500, 3500, 503}, {0, 7000, 503}, {7000, 0, 503}} {
				n := slowLedger{fakeNode: newFakeNode(), pool: c.pool * time.Millisecond, before: c.day * time.Millisecond, rows: 1}
				a := getTimed(newServer(t.Context(), n, Options{}), "/v1/pool/spend?days=30&format="+format)
				whole := format == "json" || a.Code != 200 || strings.Count(a.Body.String(), "lease") == 30
				if a.silence > answerWithin || a.Code != c.status || !whole {
					t.Errorf("%s, %+v: %d after %v: %.200s", format, c, a.Code, a.silence, a.Body)
				}
			}
		}
	})
}

func TestABackupIsNotSilentThroughDaysWithoutCharges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := slowLedger{fakeNode: newFakeNode(), pool: 100 * time.Millisecond}
		a := getTimed(newServer(t.Context(), n, Options{}), "/v1/admin/backup")
		if _, err := zip.NewReader(bytes.NewReader(a.Body.Bytes()), int64(a.Body.Len())); err != nil || a.silence > 2*time.Second {
			t.Errorf("silent for %v: %v", a.silence, err)
		}
	})
}
