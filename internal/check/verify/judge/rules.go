package judge

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A Rule is one thing that the judge checks. docs/checking.md maps each promise to its rules.
type Rule struct {
	Name    string
	Promise string
	// Timed rules can be broken by a slow machine alone. Breaking any other is a wrong answer, or no progress at all.
	Timed bool
	Says  string
}

// Rules lists every rule, in the order of the contract's promises.
var Rules []*Rule

func rule(promise, name, says string) *Rule {
	r := &Rule{Name: name, Promise: promise, Says: says}
	Rules = append(Rules, r)
	return r
}

func timed(promise, name, says string) *Rule {
	r := rule(promise, name, says)
	r.Timed = true
	return r
}

const (
	durable    = "1 Durable"
	convergent = "2 Convergent"
	causal     = "3 Causal"
	overspent  = "4 Never overspent"
	honest     = "5 Honest"
	available  = "6 Available"
	contained  = "11 Contained"
	api        = "The API"
)

var (
	lostEdit     = rule(durable, "lost-edit", "Every acknowledged insert and delete is in the final text.")
	lostText     = rule(durable, "lost-text", "No word goes missing unless an edit deleted it.")
	lostDocument = rule(durable, "lost-document", "No site says 404 for a document whose creation was acknowledged, nor fails to list it.")
	lostName     = rule(durable, "lost-name", "A name that was acknowledged gives its version at every site.")
	ackAlone     = rule(durable, "ack-alone", "A site that is cut off from both others acknowledges nothing.")

	diverged     = rule(convergent, "diverged", "All nodes end with one text and one version.")
	wrongOrder   = rule(convergent, "order", "One order of words fits every text seen, and every author's neighbours.")
	tornText     = rule(convergent, "torn-text", "Every text is made of whole words that a client sent.")
	slowConverge = timed(convergent, "slow-convergence", "Nodes agree within 3 s of the last heal and the last edit.")

	missingCause = rule(causal, "missing-cause", "No edit is seen without the edits that its author had seen.")
	ownWrites    = rule(causal, "own-writes", "A node's plain read has all that it acknowledged or showed before.")
	wrongAfter   = rule(causal, "after", "after=V includes V, and an acknowledgement's version includes its edit.")

	overLimit    = rule(overspent, "over-limit", "No day's charges, nor charges plus holds, pass the limit in force.")
	appliedTwice = rule(overspent, "applied-twice", "An ID is applied once, whichever sites and contents it is sent with.")
	chargedTwice = rule(overspent, "charged-twice", "An ID has one row in all the ledgers.")
	wrongCharge  = rule(overspent, "wrong-charge", "An edit is applied exactly when it is charged, at its cost, on the day it was told.")
	ledgersAgree = rule(overspent, "ledgers-differ", "All sites keep the same ledger, for good, and spent is its sum.")
	refusedTrace = rule(overspent, "refusal-applied", "A request that got a 4xx leaves no trace.")
	earlyDay     = rule(overspent, "early-day", "One fast clock does not open a day, and the day comes back when two are put right.")
	brokenHold   = rule(overspent, "hold", "A hold covers its edit, and returns to the pool when abandoned.")
	emptyHold    = rule(overspent, "empty-hold", "A reservation that gets 200 holds all that it asked for.")
	holdList     = timed(overspent, "hold-list", "A healthy site lists a hold within 1 s of its grant, and drops it within 2 s of its release or its holder's revocation.")

	twoTexts   = rule(honest, "two-texts", "One version means one text, and at=V gives V.")
	partEdit   = rule(honest, "part-edit", "An edit is seen whole or not at all, each insert in one piece.")
	vanished   = rule(honest, "vanished", "An edit that anyone saw is in the final text.")
	falseAge   = rule(honest, "staleness", "staleness_ms is a true bound, and stale follows it.")
	notFresh   = rule(honest, "fresh", "fresh=true includes every edit acknowledged before it was sent.")
	wrongRange = rule(honest, "watched-range", "A watch of a range equals a read of that range at its version, and its ends move with the text.")
	badStream  = rule(honest, "watch", "A stream's changes do just what their edits did.")

	noRecovery = rule(available, "no-recovery", "Once faults end, every node recovers and every site acknowledges.")
	stalled    = timed(available, "stalled", "Two healthy, connected sites keep acknowledging and are not stale.")
	stalePool  = timed(available, "stale-pool", "A healthy site's answers about the pool are not stale.")
	unread     = timed(available, "unread", "A site that is cut off still serves reads.")
	slowStart  = timed(available, "slow-start", "A node is ready within 3 s when the other sites are up.")
	stuckStart = timed(available, "stuck-start", "A node that crashes beside a retired site or a dead node is ready again without them, as is one whose links are reset.")
	stranded   = timed(available, "stranded", "With all links up, no 429 for an edit that the pool could cover.")

	slowRevocation = timed(contained, "slow-revocation", "A credential is revoked at every healthy site within 2 s, whatever it is doing.")
	unrevoked      = rule(contained, "unrevoked", "A node that has known of a revocation never serves that credential again, and in the end no node does.")

	wrongError = rule(api, "wrong-answer", "Each answer has the status and code that the request earned.")
	slowAnswer = timed(api, "slow-answer", "Every request is answered within 5 s.")
	noStatus   = timed(api, "no-status", "A stream is never silent for long.")
)

// A Finding is a broken rule, with its first few examples.
type Finding struct {
	*Rule
	Count    int
	Examples []Example
}

// An Example is one breach, and when it was seen.
type Example struct {
	At     record.Time
	Detail string
}

const maxExamples = 8

type findings struct {
	mu     sync.Mutex
	byRule map[*Rule]*Finding
}

// abridged leaves out the middle of a detail that quotes a very large edit.
func abridged(detail string) string {
	const keep = 2000
	if len(detail) <= 2*keep {
		return detail
	}
	return strings.ToValidUTF8(detail[:keep]+" ... "+detail[len(detail)-keep:], "")
}

func (fs *findings) report(r *Rule, at record.Time, format string, args ...any) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byRule == nil {
		fs.byRule = map[*Rule]*Finding{}
	}
	f := fs.byRule[r]
	if f == nil {
		f = &Finding{Rule: r}
		fs.byRule[r] = f
	}
	// One cause often breaks a rule many times at once. After the first two, keep only examples that stand apart.
	apart := !slices.ContainsFunc(f.Examples, func(e Example) bool { return (e.At - at).Abs() < 2*time.Second })
	if f.Count++; len(f.Examples) < 2 || apart && len(f.Examples) < maxExamples {
		f.Examples = append(f.Examples, Example{at, abridged(fmt.Sprintf(format, args...))})
	}
}
