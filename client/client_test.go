package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// A script plays a cluster: each request, at whichever node, gets the next answer, and is noted.
type script struct {
	mu      sync.Mutex
	answers []string // "STATUS BODY", or "hang"
	heard   []string // "NODE ID-OR-QUERY"
}

func play(t *testing.T, answers ...string) (*Client, *script) {
	s := &script{answers: answers}
	config := Config{Writer: "w", Patience: time.Second}
	for _, name := range []string{"a", "b"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { s.serve(name, w, r) }))
		t.Cleanup(server.Close)
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c, s
}

func (s *script) serve(node string, w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/readyz" {
		return
	}
	var edit Edit
	json.NewDecoder(r.Body).Decode(&edit)
	s.mu.Lock()
	s.heard = append(s.heard, node+" "+edit.ID+r.URL.RawQuery)
	answer := s.answers[min(len(s.heard), len(s.answers))-1]
	s.mu.Unlock()
	var status int
	if _, err := fmt.Sscan(answer, &status); err != nil {
		<-r.Context().Done()
		return
	}
	w.WriteHeader(status)
	fmt.Fprint(w, answer[4:])
}

func (s *script) expect(t *testing.T, want ...string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.heard, want) {
		t.Errorf("the nodes heard %q, want %q", s.heard, want)
	}
}

const cutOff = `503 {"code":"cut_off"}`

func at(version string) string { return `200 {"version":"` + version + `"}` }

func TestEveryKindOfWriteIsInTheNextReadAtAnotherSite(t *testing.T) {
	ctx := t.Context()
	for name, write := range map[string]func(*Client){
		"create":  func(c *Client) { c.Create(ctx, "d") },
		"send":    func(c *Client) { c.Send(ctx, "d", Sending{}) },
		"receive": func(c *Client) { c.Receive(ctx, "d", Receiving{Turn: "t"}) },
		"title":   func(c *Client) { c.IfMatch(`"1"`).SetTitle(ctx, "d", "Lease") },
	} {
		c, s := play(t, at("v1"), cutOff, at("v0"))
		write(c)
		c.Read(ctx, "d", ReadOptions{})
		c.Find(ctx, "", "", 1)
		read := "b fresh=true"
		if name == "create" { // Its answer has a version, and a site denies that a document exists only once it is fresh.
			read = "b after=v1"
		}
		if got := s.heard[2:]; !slices.Equal(got, []string{read, "b fresh=true&limit=1"}) {
			t.Errorf("after %s, the next site heard %q", name, got)
		}
	}
}

func TestAClientReadsOnAfterItsOwnVersionWasGivenUp(t *testing.T) {
	const gone = `410 {"code":"version_too_old"}`
	c, s := play(t, at("v9"), gone, at("v1"), gone)
	c.Edit(t.Context(), "d", Edit{})
	if _, err := c.Read(t.Context(), "d", ReadOptions{}); err != nil {
		t.Error(err)
	}
	if _, err := c.Read(t.Context(), "d", ReadOptions{After: "v9"}); Code(err) != VersionTooOld {
		t.Error("a version that the caller named gives", err)
	}
	s.expect(t, "a w:1", "a after=v9", "a fresh=true", "a after=v9&fresh=true")
}

func TestParagraphsThatWereAddedAreKnownOnceTheirBaseIsTooOld(t *testing.T) {
	c, _ := play(t, `410 {"code":"version_too_old"}`, at("v9"), `200 {"entries":[{"id":"w:1","state":"applied","version":"v1"}]}`)
	if ack, err := c.AddParagraphs(t.Context(), "d", Addition{ID: "w:1", Base: "v0", Paragraphs: []NewParagraph{{}}}); err != nil || !ack.Duplicate {
		t.Error(ack, err)
	}
}

// Its URL may stand for all the sites.
func TestAWriteWithNoVersionIsReadFreshEvenAtTheSameURL(t *testing.T) {
	c, s := play(t, at("v1"))
	c.Edit(t.Context(), "d", Edit{})
	c.IfMatch(`"1"`).SetTitle(t.Context(), "d", "Lease")
	c.Read(t.Context(), "d", ReadOptions{})
	c.Find(t.Context(), "", "", 1)
	s.expect(t, "a w:1", "a ", "a fresh=true", "a fresh=true&limit=1")
}

func TestAStringThatIsCutWithinACharacterIsRefused(t *testing.T) {
	c, s := play(t, at("v1"))
	if _, err := c.Edit(t.Context(), "d", Edit{Patches: []Patch{{Insert: "€"[:2]}}}); Code(err) != "bad_request" {
		t.Error(err)
	}
	s.expect(t)
}

func TestAnEditKeepsItsIDFromSiteToSite(t *testing.T) {
	c, s := play(t, "hang", cutOff, cutOff, at("v1"), at("v2"))
	for _, want := range []string{"v1", "v2"} {
		if ack, err := c.Edit(t.Context(), "d", Edit{}); err != nil || ack.Version != want {
			t.Fatal(ack, err)
		}
	}
	s.expect(t, "a w:1", "b w:1", "a w:1", "b w:1", "b w:2")
}

func TestARefusalSaysWhetherAnEarlierAttemptMayCount(t *testing.T) {
	const empty = `429 {"code":"no_headroom"}`
	c, _ := play(t, empty, cutOff, empty)
	for _, uncertain := range []bool{false, true} {
		ack, err := c.Edit(t.Context(), "d", Edit{})
		if e, ok := errors.AsType[*Error](err); !ok || e.Code != NoHeadroom || e.Uncertain != uncertain || ack.ID == "" {
			t.Fatalf("got %+v, %+v; want no_headroom with uncertain=%v", ack, e, uncertain)
		}
	}
}

func TestGivingUpTellsWhy(t *testing.T) {
	c, _ := play(t, cutOff)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := c.Edit(ctx, "d", Edit{}); !errors.Is(err, context.DeadlineExceeded) || Code(err) != "cut_off" {
		t.Fatal(err)
	}
}

func TestReadsIncludeOurWrites(t *testing.T) {
	c, s := play(t, at("v1"), at("v2"), at("v3"), at("v4"), at("v5"), cutOff, at("v6"), at("v7"))
	edit := func(base string) { c.Edit(t.Context(), "d", Edit{Base: base}) }
	read := func() { c.Read(t.Context(), "d", ReadOptions{}) }
	edit("v0")
	edit("v1")
	read()
	edit("v0") // Neither of these two is known to include the other.
	edit("v0")
	read()
	read()
	s.expect(t, "a w:1", "a w:2", "a after=v2", "a w:3", "a w:4", "a fresh=true", "b fresh=true", "b after=v6")
}

func TestAWatchResumesElsewhere(t *testing.T) {
	reset := func(version, text string) string {
		return fmt.Sprintf("event: reset\ndata: {\"version\":%q,\"text\":%q}\n\n", version, text)
	}
	change := "event: change\ndata: {\"version\":\"v2\",\"edits\":[{\"patches\":[{\"at\":1,\"insert\":\"b\"}]}]}\n\n"
	c, s := play(t, "200 "+reset("v1", "§")+change[:40], "200 "+change, `410 {"code":"version_too_old"}`,
		"200 "+reset("v9", "z"), `403 {"code":"forbidden"}`)
	var texts []string
	for event, err := range c.Watch(t.Context(), "d", "") {
		switch {
		case err != nil:
			texts = append(texts, Code(err))
		case event.Kind == Reset:
			texts = append(texts, event.Text)
		default:
			text, _ := Apply(texts[len(texts)-1], event.Edits[0].Patches)
			texts = append(texts, text)
		}
	}
	if want := []string{"§", "§b", "z", "forbidden"}; !slices.Equal(texts, want) {
		t.Errorf("saw %q, want %q", texts, want)
	}
	s.expect(t, "a ", "b since=v1", "a since=v2", "a ", "b since=v9")
}

func TestApply(t *testing.T) {
	if got, ok := Apply("§1 may 𝄞", []Patch{{At: 0, Delete: 0, Insert: "«"}, {At: 3, Delete: 3, Insert: "shall"}, {At: 8, Delete: 0, Insert: "»"}}); !ok || got != "«§1 shall 𝄞»" {
		t.Errorf("got %q, %v", got, ok)
	}
	for _, bad := range [][]Patch{{{At: 3}}, {{At: 1, Delete: 2}}, {{At: 1}, {At: 0}}, {{Delete: -1}}} {
		if got, ok := Apply("§1", bad); ok {
			t.Errorf("%v gave %q", bad, got)
		}
	}
}

func FuzzReadEvent(f *testing.F) {
	f.Add("event: cursor\ndata: {}\n\nevent: status\ndata: {\"stale\":true}\n\n")
	f.Fuzz(func(t *testing.T, stream string) {
		event, err := readEvent(bufio.NewReader(strings.NewReader(stream)))
		if err == nil && !slices.Contains([]string{Reset, Change, Status}, event.Kind) {
			t.Fatalf("passed on a %q", event.Kind)
		}
	})
}

func BenchmarkReadingAnEdit(b *testing.B) {
	const edits = 100
	edit := `{"id":"agent-17:4242","author":"agent-17","agent":true,"patches":[{"at":1234567,"delete":32,"insert":"shall indemnify the accrued fees"}]}`
	stream := "event: change\ndata: {\"version\":\"v\",\"edits\":[" + strings.Repeat(edit+",", edits-1) + edit + "]}\n\n"
	for b.Loop() {
		if _, err := readEvent(bufio.NewReader(strings.NewReader(stream))); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*edits), "ns/edit")
}

func TestTheAuditLogComesWithoutItsBlankLines(t *testing.T) {
	long := strings.Repeat("x", 100_000)
	c, _ := play(t, "200 \n\n{}\n\n"+long+"\n{}\n\n")
	var got strings.Builder
	if _, err := c.Audit(t.Context(), nil, &got); err != nil || got.String() != "{}\n"+long+"\n{}\n" {
		t.Errorf("%v: %.50q", err, got.String())
	}
}
