package bench

import (
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/prose"
)

const (
	reviewerCount = 30
	thinkingTime  = time.Second // between a suggestion and its decision
	screenful     = 5000        // characters
)

// reviewers work on the first document beside the load. Their pace does not follow the rate of edits.
type reviewers struct {
	run      *run
	staff    [reviewerCount]identity
	ids      atomic.Int64
	changes  sync.Map // a *change for the ID of each suggestion and reformatting
	comments sync.Map // the words of each comment that was acknowledged, by its ID
}

// A visit is one reviewer's errand.
type visit struct {
	author
	*reviewers
	doc  *document
	home *site
	due  time.Duration
	who  identity
}

// hire gives the reviewers their identities, which every errand needs.
func (rv *reviewers) hire() {
	for i := range rv.staff {
		rv.staff[i] = rv.run.newIdentity(rv.name(int64(i)), auth.Editor)
	}
}

// start sends the reviewers on their errands until the load ends.
func (rv *reviewers) start() {
	for _, errand := range []struct {
		every time.Duration // in the whole cluster
		do    func(visit)
	}{
		{time.Second / 5, visit.suggestAndDecide},
		{time.Second / 2, visit.comment},
		{time.Second, visit.readStructure},
		{time.Second, visit.readClause},
		{time.Second, visit.readToCheck},
	} {
		rv.repeat(errand.every*3/time.Duration(len(rv.run.homes)), true, errand.do)
	}
}

// repeat begins a visit in each period while edits are being sent, at each site in turn, and does not wait for its end.
// With scatter, the visit is at a random moment of its period, and otherwise at the end.
func (rv *reviewers) repeat(period time.Duration, scatter bool, do func(visit)) {
	r := rv.run
	random, began := prose.New(r.Seed+uint64(rv.ids.Add(1))<<32), r.now()
	r.load.Go(func() {
		for n := 0; ; n++ {
			due := began + time.Duration(n+1)*period
			if scatter {
				due -= time.Duration(random.Int64N(int64(period)))
			}
			if sleep(r.loading, due-r.now()) != nil {
				return
			}
			v := visit{author{Writer: prose.New(random.Uint64()), zipf: r.zipf}, rv, r.docs[0], r.homes[n%len(r.homes)], due, rv.staff[n%reviewerCount]}
			if r.pace.Load().rate > 0 {
				r.load.Go(func() { do(v) })
			}
		}
	})
}

func (rv *reviewers) name(reviewer int64) string {
	return fmt.Sprintf("%s-reviewer%d", rv.run.id, reviewer)
}

// nextID takes the reviewers in turn. The ID lacks the prefix that a credential demands.
func (rv *reviewers) nextID() (reviewer int64, id string) {
	n := rv.ids.Add(1)
	return n % reviewerCount, fmt.Sprintf("%s:%d", rv.name(n%reviewerCount), n/reviewerCount+1)
}

// newID also hands the rest of the visit to the reviewer whom the ID names.
func (v *visit) newID() string {
	reviewer, id := v.nextID()
	v.who = v.staff[reviewer]
	return v.who.prefix + id
}

func (v visit) mirror() *mirror {
	now := v.run.now()
	return v.doc.source(v.doc.route(v.home, 0, now), now)
}

// words chooses a few in the newest version, in a clause that is drawn as the edits' are.
func (v visit) words() (base *view, from, to int) {
	base = v.mirror().newest.Load()
	from, room := editable(base, v.clause(len(base.clauses)))
	length := min(room, leastRewrite+v.IntN(topRewrite-leastRewrite+1))
	from += v.IntN(room - length + 1)
	return base, from, from + length
}

func (v visit) ask(q question, into any) reply {
	q.credential = v.who.credential
	return v.run.timedAsk(v.due, v.doc, v.home, q, into)
}

func (v visit) path(rest string) string { return "/v1/docs/" + v.doc.name + rest }

// suggestAndDecide accepts two suggestions in three, and rejects the others and those that have become outdated.
func (v visit) suggestAndDecide() {
	base, from, to := v.words()
	id, c := v.newID(), &change{due: v.due, words: string(v.AppendWords(nil, leastRewrite+v.IntN(topRewrite-leastRewrite+1)))}
	v.changes.Store(id, c)
	body := fmt.Appendf(nil, `{"id":%q,"base":%q,"mode":"suggest","patches":[{"at":%d,"delete":%d,"insert":%q}]}`, id, base.version, from, to-from, c.words)
	var ack client.Ack
	if !v.ask(question{step: suggesting, line: v.doc.post, body: body, status: http.StatusAccepted}, &ack).answered {
		return
	}
	if ack.ID != id || ack.State != client.StatePending && ack.State != client.StateOutdated {
		v.run.fail("wrong suggestion", "%s was answered with %+v", id, ack)
	}
	time.Sleep(thinkingTime)
	if v.IntN(3) > 0 {
		switch got := v.decide(id, "accept", "accepted", "outdated"); {
		case !got.answered:
			return
		case !got.declined:
			c.end(applied)
			return
		}
	}
	if v.decide(id, "reject", "rejected", "").answered {
		c.end(notApplied)
	}
}

func (v visit) decide(id, verb, state, mayDecline string) reply {
	var decided struct{ State string }
	v.due = v.run.now()
	got := v.ask(question{step: judging, line: "POST " + v.path("/suggestions/"+url.PathEscape(id)+"/"+verb), body: []byte("{}"), mayDecline: mayDecline}, &decided)
	if got.answered && !got.declined && decided.State != state {
		v.run.fail("wrong decision", "%s was to be %s, and is %s", id, state, decided.State)
	}
	return got
}

func (v visit) comment() {
	base, from, to := v.words()
	if from == to { // Rewrites have left the clause only its first characters.
		from = max(0, to-1)
	}
	id, words := v.newID(), string(v.AppendWords(nil, 80))+"?"
	body := fmt.Appendf(nil, `{"id":%q,"base":%q,"from":%d,"to":%d,"text":%q}`, id, base.version, from, to, words)
	if v.ask(question{step: commenting, line: "POST " + v.path("/comments"), body: body}, new(client.Ack)).answered {
		v.comments.Store(id, words)
	}
}

func (v visit) readStructure() {
	_, from, _ := v.words()
	v.readParagraphs(readingStructure, "/structure?from=%d&to=%d", from, from+screenful)
}

func (v visit) readClause() {
	_, at, _ := v.words()
	v.readParagraphs(readingSection, "/clause?around=%d", at)
}

// readParagraphs holds the answer to a plain read of its version.
func (v visit) readParagraphs(s step, route string, offsets ...int) {
	// The newest version may be shorter than the one in which the place was chosen.
	last := v.mirror().newest.Load().length * 9 / 10
	var query []any
	for _, offset := range offsets {
		query = append(query, min(offset, last))
	}
	var got paragraphs
	line := "GET " + v.path(fmt.Sprintf(route, query...))
	if !v.ask(question{step: s, line: line}, &got).answered {
		return
	}
	if len(got.Paragraphs) == 0 {
		v.run.fail("wrong "+string(s), "%s has no paragraphs", line)
		return
	}
	var read client.Document
	from, to := got.Paragraphs[0].From, got.Paragraphs[len(got.Paragraphs)-1].To
	if !v.run.call(v.doc, v.home, "GET "+v.path(fmt.Sprintf("?at=%s&from=%d&to=%d", got.Version, from, to)), nil, &read) {
		return
	}
	if err := got.check(read.Text); err != nil {
		v.run.fail("wrong "+string(s), "%s at %s: %v", line, got.Version, err)
	}
}

func (v visit) readToCheck() {
	var list struct{ Items []client.ItemToCheck }
	if !v.ask(question{step: readingToCheck, line: "GET " + v.path("/to-check")}, &list).answered {
		return
	}
	if err := checkItems(list.Items); err != nil {
		v.run.fail("wrong to_check", "%v", err)
	}
}

// reformatEvery has someone set the font of the whole text, or number all of it, in turn, on a base as old as the agents' oldest.
func (rv *reviewers) reformatEvery(period time.Duration) {
	operations := [...]string{
		`"op":"format","set":{"font":"Arial"}`, `"op":"paragraph","set":{"list":"legal"}`,
		`"op":"format","set":{"font":"Cambria"}`, `"op":"paragraph","set":{"list":"decimal"}`,
	}
	var turns atomic.Int64
	rv.repeat(period, false, func(v visit) {
		operation := operations[int(turns.Add(1)-1)%len(operations)]
		base, id, c := v.mirror().since(v.due-oldestBase), v.newID(), &change{due: v.due}
		v.changes.Store(id, c)
		body := fmt.Appendf(nil, `{"id":%q,"base":%q,"operations":[{%s,"from":0,"to":%d}]}`, id, base.version, operation, base.length-1)
		if v.ask(question{step: reformatting, line: "POST " + v.path("/structure"), body: body}, new(client.Ack)).answered {
			c.end(applied)
		}
	})
}
