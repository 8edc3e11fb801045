package reviews

import (
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/lab"
)

// Verdict has the findings by rule, and counts that show what the run reached. docs/checking.md lists the rules.
type Verdict struct {
	Findings map[string][]string

	Duration                     time.Duration
	Contested, Applied, Pending  int                        // Rewrites of the contested sentences. Pending counts those that were ever told so.
	Waits                        map[string][]time.Duration // Of their answers, by site, in order.
	Suggested, Accepted, Races   int
	Clashes, Settled, Lost, Open int // Lost counts the settlers who lost a race.
	Reads, Listings, Entries     int
}

// judge goes through a record.
type judge struct {
	*Record
	Verdict
}

// Judge holds a record against the contract.
func Judge(r *Record) Verdict {
	j := &judge{r, Verdict{Findings: map[string][]string{}, Waits: map[string][]time.Duration{}, Duration: r.Duration}}
	for _, failure := range r.Failures {
		j.find("no-recovery", "%s", failure)
	}
	for _, rewrite := range r.Rewrites {
		j.rewrite(rewrite)
	}
	j.sentences(contested)
	j.sentences(negotiated)
	for _, clash := range r.Clashes {
		j.clash(clash)
	}
	j.listings()
	for i := range r.Ends {
		j.end(&r.Ends[i])
	}
	for _, waits := range j.Waits {
		slices.Sort(waits)
	}
	return j.Verdict
}

func (j *judge) find(rule, format string, args ...any) {
	j.Findings[rule] = append(j.Findings[rule], fmt.Sprintf(format, args...))
}

// expect allows a request no answer but these statuses, a 503 or none, and requires one that is final.
func (j *judge) expect(r *Request, statuses ...int) {
	for _, a := range r.Attempts {
		if a.Status != 0 && a.Status != http.StatusServiceUnavailable && !slices.Contains(statuses, a.Status) {
			j.find("wrong-answer", "%s got %d %s at %s", r.ID, a.Status, a.Code, a.Site)
		}
	}
	if !slices.ContainsFunc(r.Attempts, Attempt.final) {
		j.find("no-recovery", "%s never got an answer", r.ID)
	}
}

// outcomes is all that any site has said of a rewrite, to its author or to those who decided it.
func (r *Rewrite) outcomes() map[client.State]bool {
	said := map[client.State]bool{}
	for _, a := range r.Attempts {
		said[client.State(a.State)] = true
	}
	for _, decision := range r.Decisions {
		for _, a := range decision.Attempts {
			granted, beaten := a.Status == http.StatusOK, a.Code == "already_decided"
			switch accept := decision.ID == "accept"; {
			case granted && accept, beaten && !accept:
				said[client.StateApplied] = true
			case granted, beaten:
				said[client.StateRejected] = true
			case a.Code == "outdated":
				said[client.StateOutdated] = true
			}
		}
	}
	return said
}

// acknowledged is when a site first said that a rewrite was applied or accepted, if any did.
func (r *Rewrite) acknowledged() (at time.Duration, applied bool) {
	acks := []*Attempt{r.first(http.StatusOK)}
	for _, decision := range r.Decisions {
		if decision.ID == "accept" {
			acks = append(acks, decision.first(http.StatusOK))
		}
	}
	for _, ack := range acks {
		if ack != nil && (!applied || ack.Answered < at) {
			at, applied = ack.Answered, true
		}
	}
	return at, applied
}

func (j *judge) rewrite(r *Rewrite) {
	j.expect(&r.Request, http.StatusOK, http.StatusAccepted)
	wanted := map[string]bool{}
	for _, decision := range r.Decisions {
		j.expect(decision, http.StatusOK, http.StatusConflict)
		wanted[decision.ID] = true
	}
	said := r.outcomes()
	_, applied := r.acknowledged()
	decided := said[client.StateApplied] || said[client.StateRejected] || said[client.StateOutdated]
	switch {
	case said[client.StateApplied] && (said[client.StateRejected] || said[client.StateOutdated] || !applied):
		j.find("decided-twice", "%s was said to be %q", r.ID, slices.Sorted(maps.Keys(said)))
	case r.Mode == client.IfUnchanged && !decided:
		j.find("undecided", "%s is still pending", r.ID)
	case said[client.StateRejected] && !wanted["reject"], applied && r.Mode == client.Suggest && !wanted["accept"]:
		j.find("unasked", "%s was said to be %q", r.ID, slices.Sorted(maps.Keys(said)))
	}

	if r.Mode == client.Suggest {
		j.Suggested++
		j.Accepted += one(applied)
		j.Races += one(len(wanted) == 2)
	}
	if r.Doc == contested {
		j.Contested++
		j.Applied += one(applied)
		j.Pending += one(said[client.StatePending])
		if first := r.Attempts[0]; first.final() {
			j.Waits[first.Site] = append(j.Waits[first.Site], first.Answered-first.Sent)
		}
	}
}

func one(counts bool) int {
	if counts {
		return 1
	}
	return 0
}

// chain is the wordings that one sentence has had, each applied to the one before.
type chain struct {
	places map[string]int // By wording. The original has place 0.
	links  []*Rewrite
	last   string
}

func (j *judge) chainOf(doc string, line int) chain {
	next := map[string]*Rewrite{}
	for _, r := range j.Rewrites {
		if r.Doc != doc || r.Line != line {
			continue
		}
		if _, applied := r.acknowledged(); applied && next[r.Old] != nil {
			j.find("rivals-applied", "%s and %s both rewrote %q", next[r.Old].ID, r.ID, r.Old)
		} else if applied {
			next[r.Old] = r
		}
	}
	c := chain{last: wordsOf(lines(j.Originals[doc])[line])}
	c.places = map[string]int{c.last: 0}
	for r := next[c.last]; r != nil; r = next[c.last] {
		delete(next, c.last)
		c.links, c.last = append(c.links, r), r.New
		c.places[r.New] = len(c.links)
	}
	for _, r := range next {
		j.find("garbled", "%s was applied to %q, which is no applied wording", r.ID, r.Old)
	}
	return c
}

// sentences checks that every sentence in every read is one applied wording, and no older than the read claims.
func (j *judge) sentences(doc string) {
	var chains []chain
	for line := range sentences {
		chains = append(chains, j.chainOf(doc, line))
	}
	split := map[int][]string{}
	for _, read := range j.Record.Reads {
		if read.Doc != doc {
			continue
		}
		j.Verdict.Reads++
		if split[read.Text] == nil {
			split[read.Text] = lines(j.Texts[read.Text])
		}
		j.text(split[read.Text], chains, read)
	}
	for _, end := range j.Ends {
		if end.Doc == doc {
			j.text(lines(end.Text), chains, Read{Site: end.Site, FreshAt: time.Duration(1 << 62)})
		}
	}
	for _, r := range j.Rewrites {
		if r.Doc == doc {
			j.outdated(r, chains[r.Line])
		}
	}
}

func (j *judge) text(text []string, chains []chain, read Read) {
	if len(text) != len(chains) {
		j.find("garbled", "%s gave %d lines", read.Site, len(text))
		return
	}
	for line, c := range chains {
		place, whole := c.places[wordsOf(text[line])]
		if !whole || !strings.HasPrefix(text[line], labelOf(line)) {
			j.find("garbled", "%s gave %q", read.Site, text[line])
			continue
		}
		if place == len(c.links) {
			continue
		}
		if at, _ := c.links[place].acknowledged(); at < read.FreshAt {
			j.find("stale-read", "%s claims to be fresh as of %v, and lacks %s of %v", read.Site, read.FreshAt, c.links[place].ID, at)
		}
	}
}

// outdated checks that a rewrite was called outdated only if another changed its words, and that its author was given a later wording.
func (j *judge) outdated(r *Rewrite, c chain) {
	if r.outcomes()[client.StateOutdated] && r.Old == c.last {
		j.find("falsely-outdated", "nobody changed the words of %s", r.ID)
	}
	for _, a := range r.Attempts {
		if a.Current != nil && c.places[a.Current.Text] <= c.places[r.Old] {
			j.find("wrong-wording", "%s quoted %q, and was told that it now reads %q", r.ID, r.Old, a.Current.Text)
		}
	}
}

func (j *judge) listings() {
	first := map[Listing]Listing{}
	for _, l := range j.Record.Listings {
		key := Listing{Doc: l.Doc, List: l.List, Version: l.Version}
		other, seen := first[key]
		if !seen {
			first[key] = l
		} else if other.Hash != l.Hash {
			j.find("lists-differ", "%s and %s give different %s of %s at %s", other.Site, l.Site, l.List, l.Doc, l.Version)
		}
		j.Verdict.Listings += one(seen)
	}
}

// end checks what one site has of one document, after the faults.
func (j *judge) end(e *End) {
	first := j.Ends[slices.IndexFunc(j.Ends, func(other End) bool { return other.Doc == e.Doc })]
	if !reflect.DeepEqual([]any{e.Text, e.Suggestions, e.Comments, e.Conflicts}, []any{first.Text, first.Suggestions, first.Comments, first.Conflicts}) {
		j.find("lists-differ", "%s and %s end with different texts or lists of %s", first.Site, e.Site, e.Doc)
	}
	j.suggestions(e)
	j.charges(e)
	j.history(e)
	j.past(e, &first)
	switch e.Doc {
	case negotiated:
		j.comments(e)
	case clashing:
		j.conflicts(e)
		return
	}
	if len(e.Conflicts) > 0 {
		j.find("false-conflict", "%s lists %+v, though each rewrite of %s was applied to unchanged words", e.Site, e.Conflicts[0], e.Doc)
	}
}

// keptOutdated is how many outdated suggestions a document lists before the oldest leave.
const keptOutdated = 20_000

func (j *judge) suggestions(e *End) {
	listed := map[string]int{}
	for _, s := range e.Suggestions {
		listed[s.ID]++
	}
	for _, r := range j.Rewrites {
		if r.Doc != e.Doc {
			continue
		}
		said := r.outcomes()
		want := one(!said[client.StateApplied] && !said[client.StateRejected])
		expired := said[client.StateOutdated] && listed[r.ID] == 0 && len(listed) >= keptOutdated
		if listed[r.ID] != want && !expired {
			j.find("wrong-list", "%s lists %s %d times, which was said to be %q", e.Site, r.ID, listed[r.ID], slices.Sorted(maps.Keys(said)))
		}
	}
}

func (j *judge) charges(e *End) {
	charged := map[string]int64{}
	for _, row := range e.Charges {
		charged[row.ID] += row.Tokens
	}
	for _, r := range j.Rewrites {
		if r.Doc == e.Doc && charged[r.ID] != r.Tokens {
			j.find("wrong-charge", "%s charged %d for %s, which cost %d", e.Site, charged[r.ID], r.ID, r.Tokens)
		}
	}
}

func (j *judge) comments(e *End) {
	if len(e.Comments) != len(j.Comments) {
		j.find("wrong-comment", "%s lists %d of %d comments", e.Site, len(e.Comments), len(j.Comments))
	}
	for _, c := range j.Comments {
		j.expect(&c.Request, http.StatusOK)
		var sent, got []string
		for _, reply := range c.Replies {
			j.expect(reply, http.StatusOK)
			sent = append(sent, reply.ID)
		}
		i := slices.IndexFunc(e.Comments, func(listed client.Comment) bool { return listed.ID == c.ID })
		if i < 0 {
			j.find("wrong-comment", "%s lacks %s", e.Site, c.ID)
			continue
		}
		listed := e.Comments[i]
		for _, reply := range listed.Replies {
			got = append(got, reply.ID)
		}
		slices.Sort(sent)
		slices.Sort(got)
		inPlace := listed.To <= len(e.Text) && e.Text[listed.From:listed.To] == labelOf(c.Line)
		if !inPlace || listed.Author != c.Author || !slices.Equal(sent, got) {
			j.find("wrong-comment", "%s lists %+v for line %d, with the replies %q", e.Site, listed, c.Line, sent)
		}
	}
}

// history is promise 9.
func (j *judge) history(e *End) {
	entries := map[string][]Entry{}
	for _, entry := range e.History {
		entries[entry.ID] = append(entries[entry.ID], entry)
	}
	check := func(r *Request, applied bool, old, new string) {
		found := entries[r.ID]
		j.Entries += len(found)
		if len(found) != one(applied) {
			j.find("wrong-history", "%s has %s %d times; applied: %t", e.Site, r.ID, len(found), applied)
		} else if applied && (found[0].Author != r.Author || found[0].Tokens != r.Tokens || !found[0].turns(old, new)) {
			j.find("wrong-history", "%s has %+v for %s, by which %s turned %q into %q", e.Site, found[0], r.ID, r.Author, old, new)
		}
	}
	for _, r := range j.Rewrites {
		if _, applied := r.acknowledged(); r.Doc == e.Doc {
			check(&r.Request, applied, r.Old, r.New)
		}
	}
	for _, clash := range j.Record.Clashes {
		for _, c := range slices.Concat(clash.Edits, clash.Settles) {
			if e.Doc == clashing {
				check(&c.Request, c.succeeded(), c.Deleted, c.Inserted)
			}
		}
	}
}

// turns reports whether an entry's patches, at some places, make one wording of the other.
func (e Entry) turns(old, new string) bool {
	if len(e.Patches) == 0 {
		return old == new
	}
	p, rest := e.Patches[0], Entry{Patches: e.Patches[1:]}
	for at := 0; at <= min(len(old), len(new)) && old[:at] == new[:at]; at++ {
		oldRest, deleted := strings.CutPrefix(old[at:], p.Deleted)
		newRest, inserted := strings.CutPrefix(new[at:], p.Inserted)
		if deleted && inserted && rest.turns(oldRest, newRest) {
			return true
		}
	}
	return false
}

func (v Verdict) String() string {
	var b strings.Builder
	perSecond := func(count int) float64 { return float64(count) / v.Duration.Seconds() }
	fmt.Fprintf(&b, "%d rewrites of the contested sentences (%.0f a second): %d applied (%.0f a second), and %d pending at first.\n",
		v.Contested, perSecond(v.Contested), v.Applied, perSecond(v.Applied), v.Pending)
	for _, site := range lab.Sites {
		if waits := v.Waits[site]; len(waits) > 0 {
			at := func(percent int) time.Duration { return waits[len(waits)*percent/100].Round(time.Millisecond) }
			fmt.Fprintf(&b, "  %s answered %d: p50 %v, p90 %v, p99 %v\n", site, len(waits), at(50), at(90), at(99))
		}
	}
	fmt.Fprintf(&b, "%d suggestions: %d accepted, and %d raced both ways. %d clashes: %d settled, with %d settlers beaten, and %d left open.\n",
		v.Suggested, v.Accepted, v.Races, v.Clashes, v.Settled, v.Lost, v.Open)
	fmt.Fprintf(&b, "Checked %d reads, %d pairs of lists and %d entries of history.\n", v.Reads, v.Listings, v.Entries)
	for _, rule := range slices.Sorted(maps.Keys(v.Findings)) {
		found := v.Findings[rule]
		fmt.Fprintf(&b, "WRONG %s, %d times: %s\n", rule, len(found), strings.Join(found[:min(3, len(found))], "; "))
	}
	return b.String()
}
