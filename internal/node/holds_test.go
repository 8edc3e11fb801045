package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
)

const holdsLimit = 1_000_000

// secured is a cluster with security on, and a pool whose day does not end.
type secured struct {
	*lab.Cluster
	t     testing.TB
	keys  string
	http  *http.Client
	admin holder
}

func startSecured(t testing.TB, config lab.Config) *secured {
	config.Secure, config.Dir, config.PoolLimit = true, t.TempDir(), holdsLimit
	if config.PoolPeriod == 0 {
		config.PoolPeriod = 10 * 365 * 24 * time.Hour
	}
	s := &secured{Cluster: labtest.Start(t, config), t: t, keys: filepath.Join(config.Dir, "keys")}
	s.http = &http.Client{Transport: &http.Transport{TLSClientConfig: s.TLS, MaxIdleConnsPerHost: 256}}
	t.Cleanup(s.http.CloseIdleConnections)
	s.admin = holder{s, "root", s.Credential("root", auth.Administrator), ""}
	return s
}

// create makes documents, since only those that exist can have holds.
func (s *secured) create(docs ...string) {
	var creating sync.WaitGroup
	for _, doc := range docs {
		creating.Go(func() {
			if r := s.admin.call(s.Nodes[0], "PUT", "/v1/docs/"+doc, nil); r.Version == "" {
				s.t.Errorf("creating %s: %d %s", doc, r.Status, r.Code)
			}
		})
	}
	creating.Wait()
}

// deeds names the documents with the numbers from one up to, and not including, another.
func deeds(from, to int) (docs []string) {
	for i := from; i < to; i++ {
		docs = append(docs, fmt.Sprint("deed-", i))
	}
	return docs
}

// holder speaks plain HTTP with one credential.
type holder struct {
	*secured
	name, token, credentialID string
}

// agent gets its credential from the command line, as an operator would.
func (s *secured) agent(name string, flags ...string) holder {
	command := exec.Command(labtest.Binary(s.t), append([]string{"credential", name, "--keys", s.keys, "--role", "agent"}, flags...)...)
	if !slices.Contains(flags, "--docs") {
		command.Args = append(command.Args, "--docs", "*")
	}
	var said strings.Builder
	command.Stderr = &said
	token, err := command.Output()
	if err != nil {
		s.t.Fatalf("%v: %s", err, &said)
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(said.String(), "ID "), ":")
	return holder{s, name, strings.TrimSpace(string(token)), id}
}

// reply has the fields of every answer that these tests read.
type reply struct {
	Status                                int
	Code, Reservation, Next, Version, Day string
	Doc, ID, Holder, Credential           string
	Tokens, Held, Spent                   int64
	Name, At                              string
	Holds, Agents                         []reply
}

// call repeats a request until it has an answer other than a 5xx.
func (h holder) call(n *lab.Node, method, path string, body any) (r reply) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var encoded []byte
		if body != nil {
			encoded, _ = json.Marshal(body)
		}
		request, _ := http.NewRequest(method, n.URL+path, bytes.NewReader(encoded))
		request.Header.Set("Authorization", "Bearer "+h.token)
		response, err := h.http.Do(request)
		if err != nil {
			continue
		}
		r = reply{Status: response.StatusCode}
		_ = json.NewDecoder(response.Body).Decode(&r) // A 204 has no body.
		response.Body.Close()
		if r.Status < 500 {
			break
		}
	}
	return r
}

func (h holder) reserve(n *lab.Node, doc string, number int, tokens int64) reply {
	body := map[string]any{"id": fmt.Sprint(h.name, ":", number), "tokens": tokens, "ttl_ms": 600_000}
	return h.call(n, "POST", "/v1/docs/"+doc+"/reservations", body)
}

func (h holder) release(n *lab.Node, doc, reservation string) reply {
	return h.call(n, "DELETE", "/v1/docs/"+doc+"/reservations/"+url.PathEscape(reservation), nil)
}

// list reads every page, and gives each hold as "doc id holder tokens".
func (h holder) list(n *lab.Node, query string) (holds []string) {
	for after := ""; ; {
		page := expect(h.t, 200, h.call(n, "GET", "/v1/pool/holds?limit=7&after="+after+query, nil))
		for _, hold := range page.Holds {
			holds = append(holds, fmt.Sprint(hold.Doc, " ", hold.ID, " ", hold.Holder, " ", hold.Tokens))
		}
		if after = page.Next; after == "" {
			return holds
		}
	}
}

func expect(t testing.TB, status int, r reply) reply {
	t.Helper()
	if r.Status != status {
		t.Fatalf("got %d %s, want %d", r.Status, r.Code, status)
	}
	return r
}

func (s *secured) awaitHeld(t *testing.T, nodes lab.Group, tokens int64) {
	t.Helper()
	for _, n := range nodes {
		eventually(t, func() error {
			pool := s.admin.call(n, "GET", "/v1/pool", nil)
			return complain(pool.Status != 200 || pool.Held != tokens, "%s answers %d with %d held, want %d", n, pool.Status, pool.Held, tokens)
		})
	}
}

func TestHoldsAreListedAndAnAdministratorReleasesThem(t *testing.T) {
	t.Parallel()
	s := startSecured(t, sized(t, 2, 2, 1))
	s.create(append(deeds(10, 40), "lease")...)
	bot, other := s.agent("bot"), s.agent("other")
	var bots []string
	for i := 10; i < 40; i++ {
		expect(t, 200, bot.reserve(s.Nodes[i%len(s.Nodes)], fmt.Sprint("deed-", i), i, 10))
		bots = append(bots, fmt.Sprintf("deed-%d bot:%[1]d bot 10", i))
	}
	lease := expect(t, 200, other.reserve(s.Nodes[0], "lease", 1, 500))
	others := []string{"lease other:1 other 500"}
	s.awaitHeld(t, s.Nodes, 800)

	narrow := s.agent("clerk", "--role", "administrator", "--docs", "lea*")
	for _, n := range s.Nodes {
		for _, c := range []struct {
			who   holder
			query string
			want  []string
		}{
			{s.admin, "", slices.Concat(bots, others)},
			{s.admin, "&holder=other", others},
			{narrow, "", others},
			{bot, "", bots},
			{other, "", others},
		} {
			if got := c.who.list(n, c.query); !slices.Equal(got, c.want) {
				t.Fatalf("%s%s at %s sees %q, want %q", c.who.name, c.query, n, got, c.want)
			}
		}
	}
	expect(t, 403, bot.call(s.Nodes[0], "GET", "/v1/pool/holds?holder=other", nil))
	listed := s.admin.call(s.Nodes[1], "GET", "/v1/pool/holds?holder=other", nil).Holds[0]
	if listed.Reservation != lease.Reservation || listed.Credential != other.credentialID {
		t.Errorf("the list gives %+v", listed)
	}

	expect(t, 403, bot.release(s.Nodes[1], "lease", listed.Reservation))
	expect(t, 403, bot.release(s.Nodes[1], "lease", listed.ID))
	expect(t, 403, narrow.release(s.Nodes[1], "deed-10", "bot:10"))
	expect(t, 204, s.admin.release(s.Nodes[1], "lease", listed.Reservation))
	expect(t, 204, s.admin.release(s.Nodes[2], "deed-10", "bot:10"))
	s.awaitHeld(t, s.Nodes, 290)
	if got := s.admin.list(s.Nodes[3], ""); !slices.Equal(got, bots[1:]) {
		t.Errorf("after two releases the list is %q", got)
	}
}

func TestRevocationFreesHoldsWhereverTheyWereMade(t *testing.T) {
	t.Parallel()
	s := startSecured(t, sized(t, 2, 1, 1))
	s.create(deeds(0, 30)...)
	stolen, renewed, rogue, bystander := s.agent("bot"), s.agent("bot"), s.agent("rogue"), s.agent("bystander")
	for i := range 30 {
		n, doc := s.Nodes[i%len(s.Nodes)], fmt.Sprint("deed-", i)
		expect(t, 200, stolen.reserve(n, doc, i, 1000))
		expect(t, 200, rogue.reserve(n, doc, i, 100))
	}
	away := s.Site(lab.Northmoor)
	expect(t, 200, renewed.reserve(away[0], "deed-0", 100, 10))
	expect(t, 200, bystander.reserve(away[0], "deed-0", 1, 1))
	s.awaitHeld(t, s.Nodes, 33_011)

	// The site that keeps a quarter of the holds is down, and the other two free them without it.
	away.Kill()
	expect(t, 200, s.admin.call(s.Nodes[0], "POST", "/v1/admin/revocations", map[string]string{"id": stolen.credentialID}))
	s.awaitHeld(t, s.Except(away), 3_011)
	must(t, away.Start())
	s.awaitHeld(t, s.Nodes, 3_011)

	// A revoked name's new credential keeps its holds.
	revoked := expect(t, 200, s.admin.call(away[0], "POST", "/v1/admin/revocations", map[string]string{"name": "rogue"}))
	expect(t, 200, s.agent("rogue", "--after", revoked.At).reserve(s.Nodes[1], "deed-0", 200, 5))
	s.awaitHeld(t, s.Nodes, 16)
}

func TestACredentialHoldsAQuarterOfThePoolUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	s := startSecured(t, sized(t, 1, 1, 1))
	s.create("deed", "lease")
	bot := s.agent("bot")
	if r := expect(t, 403, bot.reserve(s.Nodes[0], "deed", 1, holdsLimit)); r.Code != "hold_limit" {
		t.Errorf("the code is %q", r.Code)
	}
	first := expect(t, 200, bot.reserve(s.Nodes[0], "deed", 1, holdsLimit/4))
	expect(t, 200, bot.reserve(s.Nodes[2], "deed", 1, holdsLimit/4)) // A retry is no new hold.
	s.awaitHeld(t, s.Nodes, holdsLimit/4)
	for _, n := range s.Nodes {
		expect(t, 403, bot.reserve(n, "lease", 2, 1))
	}

	// The bound is counted again from the disk.
	must(t, s.Nodes[1].Restart())
	s.awaitHeld(t, s.Nodes, holdsLimit/4)
	expect(t, 403, bot.reserve(s.Nodes[1], "lease", 2, 1))

	// A short pool is still 429.
	expect(t, 429, s.agent("large", "--hold-percent", "100").reserve(s.Nodes[0], "deed", 1, holdsLimit))

	expect(t, 204, bot.release(s.Nodes[0], "deed", first.Reservation))
	expect(t, 200, bot.reserve(s.Nodes[0], "lease", 2, 1))
}

func TestABurstDoesNotPassTheBoundOnHolds(t *testing.T) {
	t.Parallel()
	const bound = 20
	s := startSecured(t, sized(t, 3, 1, 1))
	s.create(append(deeds(0, 200), deeds(1000, 1002+bound)...)...)
	burst := func(h holder, nodes lab.Group) int {
		var granted atomic.Int64
		var asking sync.WaitGroup
		for i := range 200 {
			asking.Go(func() {
				if r := h.reserve(nodes[i%len(nodes)], fmt.Sprint("deed-", i), i, 1); r.Status == 200 {
					granted.Add(1)
				} else if r.Code != "hold_limit" {
					t.Errorf("got %d %s", r.Status, r.Code)
				}
			})
		}
		asking.Wait()
		return int(granted.Load())
	}

	bot, group := s.agent("bot", "--holds", fmt.Sprint(bound)), s.Site(lab.Varnholm)
	granted := burst(bot, group)
	for i := 1000; granted <= bound && bot.reserve(group[i%3], fmt.Sprint("deed-", i), i, 1).Status == 200; i++ {
		granted++ // Requests that race may refuse each other, and leave room.
	}
	if granted != bound {
		t.Errorf("one site granted %d holds, want %d", granted, bound)
	}
	if everywhere := burst(s.agent("everywhere", "--holds", fmt.Sprint(bound)), s.Nodes); everywhere > bound {
		t.Errorf("three sites at once granted %d holds, and the bound is %d", everywhere, bound)
	}
}

// docsByHost makes a document at each of the nodes of one site.
func (s *secured) docsByHost(t *testing.T, at *lab.Node, nodes int) map[string]string {
	time.Sleep(3 * time.Second) // until the shards have their places
	hosted := map[string]string{}
	for i := 0; len(hosted) < nodes; i++ {
		var owner struct{ Node string }
		doc := fmt.Sprint("deed-", i)
		expect(t, 201, s.admin.call(at, "PUT", "/v1/docs/"+doc, nil))
		if s.admin.sendBytes(t, at, "GET", "/v1/docs/"+doc+"/owner", nil, &owner) == 200 {
			hosted[owner.Node] = doc
		}
	}
	return hosted
}

// The bounds are exact at one site, so a neighbour that does not answer may not be counted as holding nothing.
func TestASlowNeighbourDoesNotLiftTheBoundOnHolds(t *testing.T) {
	const bound = 20
	s := startSecured(t, sized(t, 2, 1, 1))
	first, second := s.Site(lab.Varnholm)[0], s.Site(lab.Varnholm)[1]
	hosted := s.docsByHost(t, first, 2)
	bot := s.agent("bot", "--holds", fmt.Sprint(bound))
	for i := range bound {
		expect(t, 200, bot.reserve(second, hosted[second.Name], i, 1))
	}
	expect(t, 403, bot.reserve(first, hosted[first.Name], bound, 1))

	second.Pause()
	resume := time.AfterFunc(2200*time.Millisecond, second.Resume)
	defer resume.Stop()
	var more atomic.Int64
	var asking sync.WaitGroup
	for i := range bound {
		asking.Go(func() {
			if bot.reserve(first, hosted[first.Name], 100+i, 1).Status == 200 {
				more.Add(1)
			}
		})
	}
	asking.Wait()
	second.Resume()
	if more.Load() > 0 {
		t.Errorf("one site granted %d holds to a credential that may have %d", bound+more.Load(), bound)
	}
}

// The lost node's shards cannot be taken over while a second site is lost too. The third site counts them.
func TestASiteThatHasLostANodeStillGrantsHolds(t *testing.T) {
	s := startSecured(t, sized(t, 2, 1, 1))
	first, second := s.Site(lab.Varnholm)[0], s.Site(lab.Varnholm)[1]
	hosted := s.docsByHost(t, first, 2)
	bot := s.agent("bot", "--holds", "2")
	expect(t, 200, bot.reserve(second, hosted[second.Name], 1, 1))
	s.awaitHeld(t, s.Nodes, 1)

	for _, lost := range []*lab.Node{second, s.Site(lab.KestrelBay)[0]} {
		lost.Pause()
		defer lost.Resume()
	}
	expect(t, 200, bot.reserve(first, hosted[first.Name], 2, 1))
	expect(t, 403, bot.reserve(first, hosted[first.Name], 3, 1))
}

func TestAReservationNeverSucceedsWithNothingHeld(t *testing.T) {
	t.Parallel()
	t.Run("after a release", func(t *testing.T) {
		t.Parallel()
		s := startSecured(t, sized(t, 1, 1, 1))
		s.create("deed")
		bot := s.agent("bot")
		hold := expect(t, 200, bot.reserve(s.Nodes[0], "deed", 1, 100))
		expect(t, 204, bot.release(s.Nodes[0], "deed", hold.Reservation))
		if r := bot.reserve(s.Nodes[0], "deed", 1, 100); r.Code != "id_reused" {
			t.Errorf("got %d %s with %d tokens", r.Status, r.Code, r.Tokens)
		}
	})
	t.Run("across midnight", func(t *testing.T) {
		t.Parallel()
		config := sized(t, 1, 1, 1)
		config.Delays, config.PoolPeriod = nil, time.Second
		s := startSecured(t, config)
		s.create("deed")
		bot, until := s.agent("bot"), time.Now().Add(4*time.Second)
		var asking sync.WaitGroup
		var number atomic.Int64
		for i := range 30 {
			asking.Go(func() {
				for time.Now().Before(until) {
					if r := bot.reserve(s.Nodes[i%3], "deed", int(number.Add(1)), 1); r.Status == 200 && r.Tokens != 1 {
						t.Errorf("got 200 with %d tokens", r.Tokens)
						return
					} else if r.Status != 200 && r.Status != 429 {
						t.Errorf("got %d %s", r.Status, r.Code)
					}
				}
			})
		}
		asking.Wait()
	})
}

func TestUsageCannotBeDisguised(t *testing.T) {
	t.Parallel()
	s := startSecured(t, sized(t, 1, 1, 1))
	bot, n := s.agent("bot"), s.Nodes[0]
	base := s.admin.call(n, "PUT", "/v1/docs/deed", nil).Version
	for _, id := range []string{"bot:a", "bot:x:1", "bot:y/z:1", "bot/run:1"} {
		edit := map[string]any{"id": id, "base": base, "tokens": 10, "patches": []any{map[string]any{"at": 0, "insert": "x"}}}
		expect(t, 200, bot.call(n, "POST", "/v1/docs/deed/edits", edit))
	}
	var agents []reply
	eventually(t, func() error {
		agents = s.admin.call(n, "GET", "/v1/pool/usage", nil).Agents
		return complain(len(agents) == 0, "no usage")
	})
	if len(agents) != 1 || agents[0].Name != "bot" || agents[0].Spent != 40 {
		t.Errorf("the agents are %+v", agents)
	}
}

// BenchmarkEditBesideHolds times a bystander's edits in a shard that has many open holds.
func BenchmarkEditBesideHolds(b *testing.B) {
	s := startSecured(b, lab.Config{Delays: &lab.Delays{}})
	n := s.Nodes[0]
	bot := holder{s, "bot", s.Credential("bot", auth.Agent), ""}
	base := s.admin.call(n, "PUT", "/v1/docs/deed", nil).Version
	var holds, edits atomic.Int64
	for _, open := range []int64{0, 30_000, 170_000} {
		var asking sync.WaitGroup
		for range 128 {
			asking.Go(func() {
				for holds.Load() < open {
					bot.reserve(n, "deed", int(holds.Add(1)), 1)
				}
			})
		}
		asking.Wait()
		b.Run(fmt.Sprint(open), func(b *testing.B) {
			var took []time.Duration
			for b.Loop() {
				time.Sleep(5 * time.Millisecond)
				edit := map[string]any{"id": fmt.Sprint("root:", edits.Add(1)), "base": base, "patches": []any{map[string]any{"at": 0, "insert": "x"}}}
				sent := time.Now()
				base = expect(b, 200, s.admin.call(n, "POST", "/v1/docs/deed/edits", edit)).Version
				took = append(took, time.Since(sent))
			}
			slices.Sort(took)
			for name, rank := range map[string]int{"p50-ms": len(took) / 2, "p99-ms": len(took) * 99 / 100, "max-ms": len(took) - 1} {
				b.ReportMetric(took[rank].Seconds()*1000, name)
			}
		})
	}
}
