package tokens

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/core/dedup"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/pool"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/ops/spend"
	"quillmesh.dev/quillmesh/internal/problem"
)

// SpendQuery asks for a page of the sums of some days' charges.
type SpendQuery struct {
	spend.Query
	Only   spend.Key // a charge must match those of its fields that are set
	Month  time.Time // its first moment, if the days are AsOne
	Secure bool      // an ID begins with its credential's name
	Caller string    // for taking turns
	// Reader, unless it is nil, gets all the charges that are kept from it in the row with no names.
	Reader *auth.Grant
}

// IsForBill reports whether the query is for a month, or tells matters apart, or those whom calls were for.
func (q SpendQuery) IsForBill() bool {
	return q.AsOne || q.By.Matter || q.By.For || q.Only.Matter != ""
}

// Row gives the row of the report that some charges belong to, and whether the query wants it.
func (q SpendQuery) Row(charge Charge, count int64) (key spend.Key, sum spend.Charges, wanted bool) {
	key = spend.Key{Doc: charge.Doc, Agent: SpenderOf(cmp.Or(charge.Call, charge.ID), q.Secure), Model: charge.Model, Matter: charge.Matter, For: charge.For}
	only := spend.Key{
		Doc: cmp.Or(q.Only.Doc, key.Doc), Agent: cmp.Or(q.Only.Agent, key.Agent), Model: cmp.Or(q.Only.Model, key.Model),
		Matter: cmp.Or(q.Only.Matter, key.Matter), For: key.For,
	}
	if text.HaveOneLogin(only.Agent, key.Agent) {
		only.Agent = key.Agent
	}
	return key, spend.Charges{Tokens: charge.Tokens, Count: count, AreMeasured: charge.Call != "", Counts: charge.Counts, Money: charge.Money()}, key == only
}

var errFiltersHidden = problem.New(problem.Forbidden, "some of these charges are in documents or matters that you may not see, "+
	"so they cannot be picked by agent or model: leave that filter out, and group by it")

// picksOthers reports whether the query has a filter that hidden charges may not be put through.
func (q SpendQuery) picksOthers() bool {
	return q.Only.Model != "" || q.Only.Agent != "" && !text.HaveOneLogin(q.Only.Agent, q.Caller)
}

// hiddenRow is Row for charges that are kept from the reader. The answer never depends on their agent or their model,
// except that an agent may know its own total.
func (q SpendQuery) hiddenRow(charge Charge, count int64) (sum spend.Charges, wanted bool, _ error) {
	picksOthers := q.picksOthers()
	if picksOthers {
		q.Only.Agent, q.Only.Model = "", ""
	}
	_, sum, wanted = q.Row(charge, count)
	if sum.AreHidden = true; wanted && picksOthers {
		return sum, false, errFiltersHidden
	}
	return sum, wanted, nil
}

// SpenderOf names whoever used an ID. With security, that is the name of the only credentials that may
// use it, whatever the client has put after that name. It reads no further than the ID's stem, which is all that a dedup.Sum keeps.
func SpenderOf(id string, secure bool) string {
	if secure {
		return auth.OwnerOf(id)
	}
	// A client adds "/<run>" to its name, to count afresh each time it starts.
	if name, _, hasRun := strings.Cut(id, "/"); hasRun {
		return name
	}
	return document.WriterOf(id)
}

// Spend has each node of the site make the page for its own shards. So it takes one round trip, however many days and charges there are.
func (o *Ops) Spend(ctx context.Context, q SpendQuery) (spend.Page, error) {
	if q.Only.Doc != "" {
		shard := mesh.ShardOf(q.Only.Doc)
		page, err := methodSpend.OnShard(ctx, o.node, shard, spendOf{placement.Set(0).With(shard), q})
		if err != nil {
			return spend.Page{}, err
		}
		return q.Merge([]spend.Page{page})
	}
	var pages []spend.Page
	for _, p := range node.Everywhere(ctx, o.node, methodSpend, func(shards placement.Set) spendOf { return spendOf{shards, q} }) {
		if p.Err != nil {
			return spend.Page{}, p.Err
		}
		pages = append(pages, p.Answer)
	}
	return q.Merge(pages)
}

type spendOf struct {
	Shards placement.Set
	SpendQuery
}

// spendHere has callers take turns, a day at a time.
func (o *Ops) spendHere(ctx context.Context, q spendOf) (spend.Page, error) {
	rights := o.node.Policy().Access()
	if rights.SeesEveryCharge(q.Reader) {
		q.Reader = nil
	}
	return q.Page(func(at time.Time, docs *spend.Documents, visit func(spend.Key, spend.Charges)) error {
		docs.IsHidden = func(doc string) bool { return rights.HidesCharge(q.Reader, doc, "") }
		day, err := o.dayAt(at)
		if err != nil {
			return err
		}
		count := func(sum dedup.Sum) error {
			charge := chargeOf(sum.Charge)
			key, charges, wanted := q.Row(charge, sum.Count)
			var refusal error
			if rights.HidesCharge(q.Reader, charge.Doc, charge.Matter) {
				key = spend.Key{}
				charges, wanted, refusal = q.hiddenRow(charge, sum.Count)
			}
			if wanted {
				charges.Money = sum.Worth
				visit(key, charges)
			}
			return cmp.Or(refusal, ctx.Err())
		}
		read := func(l *dedup.Ledger) error { return q.read(l, docs, count) }
		if isInMonth := chargesInMonth(q.Month, at, o.node.Period()); q.AsOne && isInMonth != nil {
			read = func(l *dedup.Ledger) error { return l.Only(isInMonth, count) }
		}
		return o.sums.Run(ctx, q.Caller, func() error {
			ledgers, err := o.ledgersOf(ctx, dayOf{q.Shards, day})
			for i := 0; i < len(ledgers) && err == nil; i++ {
				err = ledgers[i].sum(ctx, day, read)
			}
			return err
		})
	})
}

// read visits the fewest sums that make the page.
func (q SpendQuery) read(l *dedup.Ledger, docs *spend.Documents, visit func(dedup.Sum) error) error {
	switch {
	case q.Only.Doc != "":
		return l.Sums(dedup.Documents{First: q.Only.Doc, IsPast: func(doc string) bool { return doc > q.Only.Doc }}, visit)
	// The row with no names is a day's first, and any document may add to it. A filter is refused by the whole day too,
	// or else the refusal would tell whether a hidden document's name comes after the cursor.
	case q.By.Doc && (q.Reader == nil || docs.First != "" && !q.picksOthers()):
		return l.Sums(dedup.Documents{First: docs.First, IsPast: docs.IsPast}, visit)
	case q.By.Matter, q.Only.Matter != "", q.Reader != nil:
		return l.Sums(dedup.Documents{}, visit)
	}
	return l.SumsBySpender(visit)
}

func (l shardLedger) sum(ctx context.Context, day pool.Day, read func(*dedup.Ledger) error) error {
	err := read(l.Ledger)
	for errors.Is(err, dedup.ErrOvertaken) {
		newer, refusal := l.host.Call(ctx, &replica.Ledger{Day: day})
		if refusal != nil {
			return refusal
		}
		err = read(newer.Charges)
	}
	if err == errFiltersHidden {
		return err
	}
	return l.checkWhole(err)
}
