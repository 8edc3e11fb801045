package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// reviewing is the oracle's part in the runs with reviews.
type reviewing struct {
	reviewShare   float64 // of the acts that are not reads
	Reviewed      ReviewCoverage
	lastDecisions map[uint64]uint64 // by incarnation
	reusesIDs     bool
	nearMisses    bool
}

// ReviewCoverage counts what a run with reviews reached.
type ReviewCoverage struct {
	Applied, Outdated, Accepted, Rejected, Expired int
	Rivals                                         int // that lost to an applied rewrite of the same words
	Races                                          int // suggestions that people wanted both accepted and rejected
	Settled, SettlersBeaten                        int
	RecordedTwice, DecidedLate                     int
	ListsCompared, ListsPurged, Comments, Replies  int
}

// reviews is what clients have proposed and said about one document.
type reviews struct {
	proposals []*proposal
	comments  []*comment
	lists     map[string]string // the suggestions and comments of each version, as first read
}

// proposal is an edit that is sent as a suggestion. It counts as acknowledged once a site says that it was accepted.
type proposal struct {
	*edit
	mode     review.Mode
	guard    review.Guard
	conflict text.Conflict // that it settles, as its base lists it

	recorded      time.Duration       // when that was first acknowledged
	told          map[review.Act]bool // by any site
	wanted, asked []review.Act        // by people, and of those the requests that were acknowledged
	lastAskedIn   map[review.Act]int  // the count of timelines when the last of those was sent
	siteTexts     [][]rune            // what its site had shown as each copy was sent, or nil
}

type remark struct {
	id    string
	acked time.Duration
}

type comment struct {
	remark
	words   []rune
	replies []*remark
}

// guarded is the characters that must stay side by side. A 0 stands for the start or the end of the text.
func (p *proposal) guarded() []rune {
	words := []rune(p.guard.Words)
	if p.guard.AtStart {
		words = slices.Insert(words, 0, 0)
	}
	if p.guard.AtEnd {
		words = append(words, 0)
	}
	return words
}

func (p *proposal) standsIn(text []rune) bool {
	return strings.Contains("\x00"+string(text)+"\x00", string(p.guarded()))
}

func (p *proposal) noteSiteText(shown *watcher) {
	if shown == nil || !shown.at.Includes(p.base.at) {
		p.siteTexts = append(p.siteTexts, nil)
		return
	}
	p.siteTexts = append(p.siteTexts, shown.text)
}

func (w *World) judgeRecording(p *proposal, sent *pendingRequest, answer replica.Answer) {
	if answer.Err != nil {
		refusals := p.refusals
		if w.edited(sent, answer); p.refusals > refusals && p.recorded != 0 && p.recorded < sent.sent {
			w.failf("retry of recorded suggestion %s refused: %v", p.request.ID, answer.Err)
		}
		return
	}
	if !answer.Duplicate && answer.Tokens < p.request.Tokens {
		w.failf("suggestion %s is acknowledged as new, without its charge", p.request.ID)
	}
	if p.recorded == 0 {
		p.recorded = w.now
	} else {
		w.Reviewed.RecordedTwice++
	}
}

// judgeVerdict holds an answer against all others about its suggestion. One that says accepted is the edit's acknowledgement.
func (w *World) judgeVerdict(p *proposal, answer replica.Answer) {
	for _, verdict := range answer.Verdicts {
		p.told[verdict] = true
	}
	if p.told[review.Accepted] && len(p.told) > 1 {
		w.failf("decided twice: suggestion %s is %v", p.request.ID, p.told)
	}
	if slices.Contains(answer.Verdicts, review.Accepted) {
		if p.acked == 0 {
			p.acked = w.now
		}
		d := w.docs[p.request.Doc]
		d.acks = append(d.acks, ack{p.edit, answer.Version, w.now})
	}
}

// checkLastDecision requires an incarnation to go on saying where its decisions end, also after a handoff.
// Freshness rests on that, but a read that shows it needs a rare order of votes.
func (w *World) checkLastDecision(p *process, status *replica.Status) {
	said := w.lastDecisions[status.Incarnation]
	if status.Decided < said {
		w.failf("forgotten: %s says that its decisions end at %d, and has said %d", p.name(), status.Decided, said)
	}
	w.lastDecisions[status.Incarnation] = status.Decided
}

// checkLists holds a reading's suggestions, comments and conflicts against its text, and against every other reading of that version.
// It leaves out their times, of which the earliest copy's is kept.
func (w *World) checkLists(doc string, r *reading, f *text.Frozen, freshAt time.Duration) {
	d, t := w.docs[doc], review.FrozenTextOf(f, r.at)
	var list strings.Builder
	listed := map[string]bool{}
	for _, s := range t.Suggestions(review.Whole(), "") {
		fmt.Fprintln(&list, s.ID, s.Author, s.Outdated, s.Changes(), s.Span())
		w.checkListed(r, s, listed)
	}
	comments := map[string]*review.Comment{}
	for _, c := range t.Comments(review.Whole()) {
		fmt.Fprintln(&list, c.ID, c.Range, c.Quote, repliesOf(c))
		if comments[c.ID] != nil {
			w.failf("listed twice: comment %s at %v", c.ID, r.at)
		}
		comments[c.ID] = c
	}
	for _, sent := range d.comments {
		w.checkComment(r, sent, comments[sent.id], freshAt)
	}

	r.conflicts = slices.Collect(f.Conflicts(r.at, 0))
	fmt.Fprintln(&list, r.conflicts)

	first, seen := d.lists[r.version]
	if !seen {
		w.checkNoneMissing(r, f.Watermark())
		d.lists[r.version] = list.String()
		return
	}
	if w.Reviewed.ListsCompared++; f.Watermark().Sum() > 0 {
		w.Reviewed.ListsPurged++
	}
	if first != list.String() {
		w.failf("two lists: version %v of %s has\n%s\nand had\n%s", r.at, doc, &list, first)
	}
}

func repliesOf(c *review.Comment) (ids []string) {
	for _, reply := range c.Replies {
		ids = append(ids, reply.ID)
	}
	slices.Sort(ids)
	return ids
}

func (w *World) checkListed(r *reading, s *review.Suggestion, listed map[string]bool) {
	p := w.byRune[[]rune(s.Changes()[0].New)[0]].proposal
	switch {
	case listed[s.ID]:
		w.failf("listed twice: suggestion %s at %v", s.ID, r.at)
	case slices.Contains(r.text, p.inserts[0]):
		w.failf("listed and applied: suggestion %s at %v", s.ID, r.at)
	case !s.Outdated && !p.standsIn(r.text):
		w.failf("listed as pending: the words of %s have changed at %v", s.ID, r.at)
	}
	listed[s.ID] = true
}

// checkComment is given a comment as it was sent, and as it is listed, if it is.
func (w *World) checkComment(r *reading, sent *comment, listed *review.Comment, freshAt time.Duration) {
	due := func(m *remark) bool { return m.acked != 0 && m.acked < freshAt }
	if listed == nil {
		if due(&sent.remark) {
			w.failf("comment lost: %v lacks %s", r.at, sent.id)
		}
		return
	}
	w.Reviewed.Comments++
	replies := repliesOf(listed)
	w.Reviewed.Replies += len(replies)
	missing := func(reply *remark) bool { return due(reply) && !slices.Contains(replies, reply.id) }
	if slices.ContainsFunc(sent.replies, missing) || len(slices.Compact(replies)) != len(listed.Replies) {
		w.failf("reply lost or repeated: %s at %v", sent.id, r.at)
	}
	if listed.From != listed.To && !slices.ContainsFunc(sent.words, func(c rune) bool { return slices.Contains(r.text, c) }) {
		w.failf("comment outlives its words: %s is at %v of %v", sent.id, listed.Range, r.at)
	}
	// Its range has what is left of its words, and nothing that lies beside them.
	for i, c := range sent.words {
		at := slices.Index(r.text, c)
		outside := at < listed.From || at >= listed.To
		loose := i == 0 && at != listed.From || i == len(sent.words)-1 && at != listed.To-1
		if at >= 0 && (outside || loose) {
			w.failf("comment moved: %s is at %v of %v, and one of its characters at %d", sent.id, listed.Range, r.at, at)
		}
	}
}

// auditReviews follows auditText, and adds the charges of the suggestions that were recorded.
func (w *World) auditReviews(doc string, owed map[charge]int64) {
	d, listed := w.docs[doc], map[string]bool{}
	last := w.call(w.sites[0].process, doc, &pendingRequest{request: &replica.Read{Doc: doc, Fresh: true}})
	if last.Err != nil {
		w.failf("read of %s: %v", doc, last.Err)
		return
	}
	for _, s := range review.FrozenTextOf(last.Reading.Text, last.Reading.At).Suggestions(review.Whole(), "") {
		listed[s.ID] = true
	}
	w.askAllVerdicts(d.proposals)
	for _, p := range d.proposals {
		w.auditProposal(p, listed[p.request.ID])
		if key := (charge{doc, p.request.ID}); listed[p.request.ID] || len(p.told) > 0 {
			owed[key] = max(owed[key], p.request.Tokens)
		}
		if p.shown && p.mode == review.Settle {
			w.auditSettlement(d, p, d.texts[last.Version])
		} else if p.shown {
			w.auditGuard(d, p)
		}
	}
}

// askAllVerdicts requires each site to know all that any has said.
func (w *World) askAllVerdicts(proposals []*proposal) {
	known := map[*proposal][]int{}
	for _, s := range w.sites {
		waiting := len(proposals)
		for _, p := range proposals {
			request := w.verdictRequest(p, 0)
			request.then = func(a replica.Answer) {
				waiting--
				known[p] = append(known[p], len(a.Verdicts))
			}
			w.submit(s.process, p.request.Doc, request)
		}
		if !w.runUntil(5*time.Second, func() bool { return waiting == 0 }) {
			w.failf("stuck: %s does not give verdicts", siteName(s.id))
			return
		}
	}
	for _, p := range proposals {
		if slices.Min(known[p]) != len(p.told) {
			w.failf("verdict lost: %s was %v, and the sites know of %v", p.request.ID, slices.Sorted(maps.Keys(p.told)), known[p])
		}
	}
}

// auditProposal holds a suggestion's verdicts against the last text and list, and against what people asked for.
func (w *World) auditProposal(p *proposal, listed bool) {
	accepted, rejected, outdated := p.told[review.Accepted], p.told[review.Rejected], p.told[review.Outdated]
	id, exists, counts := p.request.ID, listed || len(p.told) > 0, &w.Reviewed
	switch {
	case accepted != p.shown:
		w.failf("wrong verdict: %s is %v, and in the text: %v", id, p.told, p.shown)
	case listed && (accepted || rejected):
		w.failf("decided and listed: %s is %v", id, p.told)
	case !exists && p.recorded != 0:
		w.failf("lost or undecided: suggestion %s", id)
	case exists && p.refusals == p.attempts:
		w.failf("suggestion %s was refused every time, and recorded", id)
	case exists && len(p.told) == 0 && (p.mode == review.IfUnchanged || w.stillAsks(p, review.Accepted) || w.stillAsks(p, review.Rejected)):
		w.failf("undecided: %s has no verdict", id)
	case p.mode == review.Settle && accepted:
		counts.Settled++
	case p.mode == review.Settle && !outdated:
	case rejected && !slices.Contains(p.wanted, review.Rejected), accepted && p.mode == review.Suggest && !slices.Contains(p.wanted, review.Accepted):
		w.failf("unasked: %s is %v", id, p.told)
	case listed && w.stillAsks(p, review.Rejected):
		w.failf("undecided: %s was to be rejected", id)
	case outdated && !rejected && !listed && w.setup.Tuning.MaxOutdated > len(w.docs[p.request.Doc].proposals):
		w.failf("suggestion lost: outdated %s is not listed", id)
	case outdated && !rejected && !listed:
		counts.Expired++
	case rejected:
		counts.Rejected++
	case outdated:
		counts.Outdated++
	case accepted && p.mode == review.Suggest:
		counts.Accepted++
	case accepted:
		counts.Applied++
	}
	if slices.Contains(p.asked, review.Accepted) && slices.Contains(p.asked, review.Rejected) {
		counts.Races++
	}
}

// stillAsks reports whether a person's request was logged in the last timeline. An earlier one may have lapsed, and its client was not acknowledged.
func (w *World) stillAsks(p *proposal, verdict review.Act) bool {
	return slices.Contains(p.asked, verdict) && p.lastAskedIn[verdict] == w.timelines
}

// auditGuard checks that an applied suggestion's words had been changed neither at its own site, nor by an acknowledged edit, nor by an earlier decision.
func (w *World) auditGuard(d *history, p *proposal) {
	if !slices.ContainsFunc(p.siteTexts, func(shown []rune) bool { return shown == nil || w.mayHaveStoodIn(p, shown) }) {
		w.failf("applied to changed words: its own site had shown that those of %s had changed", p.request.ID)
	}
	for _, e := range d.edits {
		if e.proposal == nil && e.shown && e.acked != 0 && e.acked < p.composed && w.changesWordsOf(e, p) {
			w.failf("applied to changed words: edit %s had been acknowledged before %s was sent", e.request.ID, p.request.ID)
		}
	}
	for _, other := range d.proposals {
		if other == p || !w.changesWordsOf(other.edit, p) {
			continue
		}
		mutual := other.mode != review.Settle && w.changesWordsOf(p.edit, other)
		if other.shown && (mutual || other.shownIn < p.shownIn) {
			w.failf("rivals: %s and %s were both applied", other.request.ID, p.request.ID)
		}
		if mutual && other.told[review.Outdated] {
			w.Reviewed.Rivals++
		}
	}
}

// mayHaveStoodIn allows for characters that came between a suggestion's words and may have been deleted again.
func (w *World) mayHaveStoodIn(p *proposal, shown []rune) bool {
	guarded := p.guarded()
	return p.standsIn(slices.DeleteFunc(slices.Clone(shown), func(c rune) bool { return w.mayBeGone(c) && !slices.Contains(guarded, c) }))
}

// mayBeGone reports whether an edit that was applied deletes a character.
func (w *World) mayBeGone(c rune) bool {
	deletes := func(e *edit) bool { return e.shown && slices.Contains(e.deletes, c) }
	return w.deleted[c] && slices.ContainsFunc(w.docs[w.byRune[c].request.Doc].edits, deletes)
}

// changesWordsOf reports whether an edit deletes some of a suggestion's words, or leaves something between them for good.
func (w *World) changesWordsOf(e *edit, p *proposal) bool {
	guarded := p.guarded()
	if slices.ContainsFunc(e.deletes, func(c rune) bool { return slices.Contains(guarded, c) }) {
		return true
	}
	between := strings.Contains(string(guarded), string([]rune{e.left, e.right}))
	return between && slices.ContainsFunc(e.inserts, func(c rune) bool { return !w.mayBeGone(c) })
}
