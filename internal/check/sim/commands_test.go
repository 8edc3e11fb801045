package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	index "quillmesh.dev/quillmesh/internal/core/history"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// commands are described in testdata/README.md.
var commands = map[string]func(*scenario, command){
	"begin":    (*scenario).begin,
	"found":    func(s *scenario, _ command) { s.found() },
	"wait":     func(s *scenario, c command) { s.run(must(time.ParseDuration(c.words[0]))) },
	"until":    (*scenario).until,
	"midnight": (*scenario).midnight,
	"show":     each(func(s *scenario, name string) { s.say("%s: %s", name, strings.Join(facts(s.named(name)), ", ")) }),
	"audit":    (*scenario).auditAll,
	"sleepers": (*scenario).sleepers,

	"send":    func(s *scenario, c command) { s.send(c) },
	"edit":    func(s *scenario, c command) { s.await(s.send(c)) },
	"type":    (*scenario).typeRun,
	"stream":  each((*scenario).stream),
	"slowest": (*scenario).slowest,
	"spend":   (*scenario).spend,
	"read":    (*scenario).readText,
	"ledger":  each((*scenario).ledger),
	"history": each((*scenario).countHistory),

	"legal-hold": each((*scenario).legalHold),
	"lift-hold":  each((*scenario).liftLegalHold),
	"erase":      each((*scenario).eraseDoc),
	"on-hold":    each((*scenario).showLegalHold),

	"follow":        each(func(s *scenario, name string) { s.addFollower(s.named(name)) }),
	"erase-another": each((*scenario).eraseAnother),
	"catch-up":      each((*scenario).catchUpFollowers),

	"reserve":   (*scenario).reserve,
	"unreserve": (*scenario).unreserve,
	"owe":       (*scenario).owe,
	"usage":     (*scenario).reportUsage,
	"limit":     (*scenario).setLimit,

	"drop":    (*scenario).addRule,
	"hold":    (*scenario).addRule,
	"release": (*scenario).release,
	"cut":     func(s *scenario, c command) { s.sever(c.words[0], c.words[1]) },
	"isolate": each(func(s *scenario, name string) { s.sever(name, "") }),
	"heal":    (*scenario).mend,
	"route":   func(s *scenario, c command) { s.named(c.words[1]).deceives |= mesh.SiteSetOf(s.site(c.words[0]).id) },
	"unroute": each(func(s *scenario, name string) { s.named(name).deceives = 0 }),

	"crash":   each(func(s *scenario, name string) { s.named(name).kill() }),
	"start":   (*scenario).startOn,
	"replace": (*scenario).replaceOn,
	"pause":   each(func(s *scenario, name string) { s.named(name).paused = true }),
	"resume":  each(func(s *scenario, name string) { s.named(name).resume() }),
	"stall":   each(func(s *scenario, name string) { s.named(name).stalled = true }),
	"unstall": each(func(s *scenario, name string) { s.named(name).stalled = false }),
	"backup":  func(s *scenario, c command) { s.disks[c.options["as"]] = s.site(c.words[0]).disk.Clone() },
	"skew":    func(s *scenario, c command) { s.setClock(s.site(c.words[0]), c.duration("by", 0)) },

	"reboot":   each(func(s *scenario, name string) { delete(s.seals, s.site(name).disk) }),
	"snapshot": each((*scenario).takeSnapshot),
	"revert":   each((*scenario).revertToSnapshot),
	"machine":  func(s *scenario, c command) { s.disks[c.options["as"]] = s.site(c.words[0]).disk },
	"go-back":  (*scenario).startOnEarlierMachine,

	"retire":   each(func(s *scenario, name string) { s.named(name).hosted[0].Retire() }),
	"override": func(s *scenario, c command) { s.named(c.words[0]).hosted[0].Override(s.site(c.options["gone"]).id) },
	"ended":    each(func(s *scenario, name string) { s.reportEnded(s.site(name).id) }),
	"give-up":  (*scenario).giveUp,
	"learn":    each(func(s *scenario, name string) { s.launch(&s.site(name).learner, s.site(name), newDisk()) }),
	"promote":  (*scenario).takeOver,
}

func each(do func(*scenario, string)) func(*scenario, command) {
	return func(s *scenario, c command) {
		for _, name := range c.words {
			do(s, name)
		}
	}
}

func (s *scenario) until(c command) {
	name, fact := c.words[0], strings.Join(c.words[1:], " ")
	holds := func() bool { return slices.Contains(facts(s.named(name)), fact) }
	switch fact {
	case "ready":
		holds = func() bool { h := s.named(name).hosted[0]; return h.status.Active && h.Condition().Waiting == "" }
	case "is intercepted":
		holds = func() bool {
			return slices.ContainsFunc(s.rules, func(r *rule) bool {
				return slices.ContainsFunc(r.taken, func(m message) bool { return m.kind == name })
			})
		}
	}
	if !s.runUntil(20*time.Second, holds) {
		s.say("never: %s %s", name, fact)
	}
}

func (s *scenario) midnight(c command) {
	now := wallStart.Add(s.now)
	s.run((pool.DayAt(now, s.setup.Period) + 1).Start(s.setup.Period).Sub(now) + c.duration("plus", 0))
}

func (s *scenario) auditAll(c command) {
	s.converge(30 * time.Second)
	s.run(s.setup.Tuning.Patience)
	s.converge(10 * time.Second)
	if s.failure != nil {
		return
	}
	if s.audit(slices.Contains(c.words, "a-site-was-lost")); s.failure == nil {
		s.say("all sites: %q", letters(s.newestAt(s.sites[0].process)))
	}
}

// letters are sorted, since the order of concurrent inserts depends on the shard's secret.
// What streams have inserted is left out.
func letters(r *reading) string {
	return string(slices.DeleteFunc(slices.Sorted(slices.Values(r.text)), func(c rune) bool { return c >= firstRune }))
}

// newestAt is what a process shows, or else the last text that any did.
func (s *scenario) newestAt(p *process) *reading {
	d := s.docs[scenarioDoc]
	if answer := s.call(p, scenarioDoc, &pendingRequest{request: &replica.Read{Doc: scenarioDoc}}); answer.Err == nil {
		return d.texts[answer.Version]
	}
	return d.readings[len(d.readings)-1]
}

// editOf adds a letter to the end of the text. The same letter again is a retry.
func (s *scenario) editOf(p *process, letter string, c command) *edit {
	if s.edits[letter] == nil {
		base := s.versions[c.options["base"]]
		if base == nil {
			base = s.newestAt(p)
		}
		request := replica.Edit{Doc: scenarioDoc, ID: cmp.Or(c.options["id"], fmt.Sprint("w:", len(s.edits))), Tokens: c.number("cost", 0), Hold: c.options["hold"]}
		s.edits[letter] = s.newEdit(base, len(base.text), len(base.text), []rune(letter), request)
	}
	return s.edits[letter]
}

func (s *scenario) send(c command) (answered *bool) {
	name, letter, answered := c.words[0], c.words[1], new(bool)
	pending := s.editOf(s.named(name), letter, c).pending()
	pending.then = func(a replica.Answer) {
		outcome := "acknowledged"
		if *answered = true; a.Err != nil {
			outcome = fmt.Sprintf("refused: %s", a.Err.Code)
		} else if a.Duplicate {
			outcome = "is a duplicate"
		}
		s.say("%s: %s %s", name, letter, outcome)
	}
	s.submit(s.named(name), scenarioDoc, pending)
	return answered
}

func (s *scenario) await(answered *bool) {
	if !s.runUntil(5*time.Second, func() bool { return *answered }) {
		s.failf("a request had no answer within 5 s")
	}
}

// typeRun makes an edit of each letter, taking the given sites in turn, and is silent if all are acknowledged.
func (s *scenario) typeRun(c command) {
	for i, letter := range c.words[1] {
		p := s.named(string(c.words[0][i%len(c.words[0])]))
		if err := s.call(p, scenarioDoc, s.editOf(p, string(letter), c).pending()).Err; err != nil {
			s.say("%s: %c refused: %s", p.name(), letter, err.Code)
		}
	}
}

// spend pays a token at a time, for edits that it takes out again, until the site refuses.
func (s *scenario) spend(c command) {
	p, spent := s.named(c.words[0]), 0
	for ; spent < 100; spent++ {
		base := s.newestAt(p)
		e := s.newEdit(base, 0, 0, []rune{firstRune + rune(len(s.byRune))}, replica.Edit{Doc: scenarioDoc, ID: s.newID(), Tokens: 1})
		if s.call(p, scenarioDoc, e.pending()).Err != nil {
			break
		}
		base = s.newestAt(p)
		s.call(p, scenarioDoc, s.newEdit(base, 0, 1, nil, replica.Edit{Doc: scenarioDoc, ID: s.newID()}).pending())
		s.docs[scenarioDoc].edits[len(s.docs[scenarioDoc].edits)-1].shown = true // a deletion leaves no sign of itself
	}
	s.say("%s spends %d", p.name(), spent)
}

func (s *scenario) reserve(c command) {
	s.callPool(c, pool.Request{Kind: pool.Reserve, Hold: c.words[1], Tokens: c.number("cost", 1), TTL: c.duration("ttl", time.Hour)})
}

func (s *scenario) unreserve(c command) {
	s.callPool(c, pool.Request{Kind: pool.Release, Hold: c.words[1]})
}

func (s *scenario) owe(c command) {
	s.callPool(c, pool.Request{Kind: pool.Owe, Hold: c.words[1], Tokens: c.number("cost", 1), TTL: time.Hour, Model: "m"})
}

func (s *scenario) reportUsage(c command) {
	s.callPool(c, pool.Request{Kind: pool.ReportUsage, Hold: c.words[1], Tokens: c.number("cost", 1), TTL: time.Hour})
}

// setLimit counts in the scenario's shard's tokens, as begin does.
func (s *scenario) setLimit(c command) {
	limit := must(strconv.ParseInt(c.words[1], 10, 64)) + s.setup.Limit - s.allotted()
	s.limits = append(s.limits, limit)
	if err := s.awaitAnswer(func(then func(replica.Answer)) { s.readAndSet(s.named(c.words[0]), limitChange(limit), then) }).Err; err != nil {
		s.say("%s: %s refused: %s", c.words[0], c.verb, err.Code)
	}
}

func (s *scenario) callPool(c command, request pool.Request) {
	if err := s.call(s.named(c.words[0]), scenarioDoc, &pendingRequest{request: &replica.PoolRequest{Request: request}}).Err; err != nil {
		s.say("%s: %s refused: %s", c.words[0], c.verb, err.Code)
	}
}

// stream sends a paid edit every 10 ms, until slowest.
func (s *scenario) stream(name string) {
	base := s.newestAt(s.named(name))
	s.waits[name] = 0
	var again func()
	again = func() {
		if _, streaming := s.waits[name]; !streaming {
			return
		}
		e := s.newEdit(base, 0, 0, []rune{firstRune + rune(len(s.byRune))}, replica.Edit{Doc: scenarioDoc, ID: s.newID(), Tokens: 1}).pending()
		e.then = func(a replica.Answer) {
			if a.Err != nil {
				s.say("%s: a streamed edit refused: %s", name, a.Err.Code)
			} else if longest, streaming := s.waits[name]; streaming {
				s.waits[name] = max(longest, s.now-e.sent)
			}
		}
		s.submit(s.named(name), scenarioDoc, e)
		s.after(10*time.Millisecond, again)
	}
	again()
}

func (s *scenario) slowest(c command) {
	for _, name := range c.words {
		s.say("%s: the longest wait was %v", name, s.waits[name].Truncate(20*time.Millisecond))
		delete(s.waits, name)
	}
}

func (s *scenario) legalHold(name string) {
	a := s.awaitAnswer(func(then func(replica.Answer)) { s.readAndSet(s.named(name), holdChange(scenarioDoc, true), then) })
	if a.Err != nil {
		s.say("%s: legal hold refused: %s", name, a.Err.Code)
	}
}

// liftLegalHold does not wait for the answer.
func (s *scenario) liftLegalHold(name string) {
	s.readAndSet(s.named(name), holdChange(scenarioDoc, false), func(replica.Answer) {})
}

// eraseDoc does not wait for the answer.
func (s *scenario) eraseDoc(name string) {
	s.readAndErase(s.named(name), scenarioDoc, scenarioDoc, func(a replica.Answer) {
		if a.Err != nil {
			s.say("%s: erasure refused: %s", name, a.Err.Code)
		}
	})
}

// eraseAnother spares the scenario's own document, which the oracle goes on reading.
func (s *scenario) eraseAnother(name string) {
	p, d := s.named(name), &followedDoc{name: s.nameInShard("another")}
	s.askToFollow(p, &replica.Create{Doc: d.name}, func(replica.Answer) { s.eraseFollowed(p, d) })
}

func (s *scenario) catchUpFollowers(name string) {
	for _, f := range s.followers {
		s.awaitCatchUp(f, s.named(name))
		s.say("a follower at %s has had %d of the events that it is owed", name, s.Followed.Checked)
	}
}

func (s *scenario) showLegalHold(name string) {
	a := s.call(s.named(name), scenarioDoc, &pendingRequest{request: &replica.Get{Doc: scenarioDoc, Kind: setting.LegalHold, Fresh: true}})
	s.say("%s on legal hold: %v", name, a.Value.On())
}

func (s *scenario) countHistory(name string) {
	a := s.call(s.named(name), scenarioDoc, &pendingRequest{request: &replica.History{Doc: scenarioDoc, Fresh: true}})
	if a.Err != nil {
		s.say("%s: history refused: %s", name, a.Err.Code)
		return
	}
	s.withIndex(a, func(r *index.Reader) {
		listed := s.listHistory(r, index.Query{})
		s.wantListed(listed, s.acknowledgedEdits(scenarioDoc))
		s.say("%s lists %d changes", name, len(listed))
	})
}

func (s *scenario) readText(c command) {
	request := &replica.Read{Doc: scenarioDoc, Fresh: slices.Contains(c.words, "fresh")}
	if at := s.versions[c.options["at"]]; at != nil {
		request.At = at.version
	}
	if after := s.versions[c.options["after"]]; after != nil {
		request.After = after.version
	}
	if c.options["at"] == "forged" {
		genuine := s.newestAt(s.named(c.words[0])).version
		signature := len(genuine) - 9
		request.At = genuine[:signature] + "AAAAAAAA" + genuine[signature+8:]
	}
	answer := s.call(s.named(c.words[0]), scenarioDoc, &pendingRequest{request: request, forged: c.options["at"] == "forged"})
	if answer.Err != nil {
		s.say("%s: read refused: %s", c.words[0], answer.Err.Code)
		return
	}
	r := s.docs[scenarioDoc].texts[answer.Version]
	if name := c.options["as"]; name != "" {
		s.versions[name] = r
	}
	s.say("%s reads %q", c.words[0], letters(r))
}

// ledger prints what each day has cost, counting days from 1.
func (s *scenario) ledger(name string) {
	p, first := s.named(name), pool.DayAt(wallStart, s.setup.Period)
	today := p.Clock().Today
	first = today.On(first.Date())
	for day := first; day <= today; day++ {
		if err := s.call(p, scenarioDoc, &pendingRequest{request: &replica.Ledger{Day: day}}).Err; err != nil {
			s.say("%s: ledger refused: %s", name, err.Code)
			return
		}
		s.say("%s, day %d: charges %d, tokens %d", name, day-first+1, len(s.auditDay(p, day)), s.totals(p, day).Spent)
	}
}

func (s *scenario) addRule(c command) {
	from, to, _ := strings.Cut(c.words[0], ">")
	s.rules = append(s.rules, &rule{from: from, to: to, kinds: c.words[1:], holds: c.verb == "hold"})
}

func (s *scenario) sever(a, b string) {
	s.rules = append(s.rules, &rule{from: a, to: b}, &rule{from: b, to: a})
}

// release delivers what has been held so far, whatever else has been cut since, and holds no more.
func (s *scenario) release(c command) {
	from, to, _ := strings.Cut(strings.Join(c.words, ""), ">")
	s.rules = slices.DeleteFunc(s.rules, func(r *rule) bool {
		if !r.holds || len(c.words) > 0 && (r.from != from || r.to != to) {
			return false
		}
		for _, m := range r.taken {
			s.after(0, func() { s.deliver(m) })
		}
		return true
	})
}

func (s *scenario) mend(command) {
	s.rules = slices.DeleteFunc(s.rules, func(r *rule) bool { return !r.holds })
}

// giveUp tells the oracle that history goes back to what one site holds, and which edits that costs.
func (s *scenario) giveUp(c command) {
	h, d := s.named(c.words[0]).hosted[0], s.docs[scenarioDoc]
	s.committed[h.shard], s.newest[h.shard] = h.status.Committed, h.status.View
	if letter := c.options["id-of"]; letter != "" {
		s.edits[letter].acked, s.edits[letter].base.givenUp = 0, true
		return
	}
	for _, letter := range strings.Join(c.words[1:], "") {
		e := s.byRune[letter]
		e.acked, e.shown = 0, false
		d.acks = slices.DeleteFunc(d.acks, func(a ack) bool { return a.edit == e })
		for _, r := range d.readings {
			r.givenUp = r.givenUp || slices.Contains(r.text, letter)
		}
	}
	d.news, d.textGivenUp = nil, c.options["text"] == "lost"
}

func (s *scenario) startOn(c command) {
	for _, name := range c.words {
		site := s.site(name)
		site.givenUp = c.options["timeline"] == "given-up"
		switch disk := c.options["disk"]; disk {
		case "":
		case "empty":
			site.disk = newDisk()
		case "damaged":
			s.damageLogs(site)
		case "foreign":
			other := NewWorld(2, s.setup, nil)
			other.found()
			site.disk = other.sites[site.id].disk
		default:
			site.disk = s.disks[disk].Clone()
		}
		if c.options["by"] == "restore" {
			s.markRestored(site)
		}
		s.start(site.id)
	}
}

// replaceOn starts a process while the old one lives on, with a copy of its disk unless another is named.
func (s *scenario) replaceOn(c command) {
	site := s.site(c.words[0])
	site.process.linger()
	site.disk = site.disk.Clone()
	s.startOn(c)
}

func (s *scenario) takeOver(c command) {
	site := s.site(c.words[0])
	if slices.Contains(c.words, "also") {
		site.process.linger()
	} else {
		s.leave(site)
	}
	if slices.Contains(c.words, "votes-only") {
		site.predecessors[s.shards[0]].HandOff(mesh.Vector{})
	}
	s.register(site.learner)
}

// sleepers says who sleeps, and whose own claim is to be less than half a second stale.
func (s *scenario) sleepers(command) {
	for _, site := range s.sites {
		h := site.process.hosted[0]
		state, freshness := "is awake", "stale"
		if h.asleep {
			state = "sleeps"
		}
		if s.now-h.freshAt < 500*time.Millisecond {
			freshness = "fresh"
		}
		s.say("%s %s, and is %s", site.process.name(), state, freshness)
	}
}
