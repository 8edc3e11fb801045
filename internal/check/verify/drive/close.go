package drive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// close records how the round ended: whether the nodes agree and work again, and their texts and ledgers.
// Every step waits for the cluster, and one that never succeeds is itself recorded.
func (r *Round) close(ctx context.Context, quiet record.Time) {
	closing := &record.Closing{Quiet: quiet}
	step := func(what string, err error) {
		if err != nil {
			closing.Failures = append(closing.Failures, what+": "+err.Error())
			r.Patience = min(r.Patience, 2*time.Second) // The round has failed; what is left is to gather evidence.
		}
	}
	step("converging", r.converge(ctx))
	closing.Agreed = r.Now()
	if r.Recorders > 1 {
		step("waiting for the other recorders", r.awaitQuiet(ctx))
	}
	step("editing at every site", r.eachDoc(func(doc *document) error { return r.editEverywhere(ctx, doc) }))
	if r.LimitChanges {
		step("restoring the limit", r.persist(ctx, func() error { return failure(r.setLimit(ctx, 0, r.Limit)) }))
	}
	step("converging again", r.converge(ctx))
	settledBy := r.Now() + record.Settling
	step("sending old edits again", r.echo(ctx))
	step("finding the new documents", r.findCreated(ctx))
	if r.Tools {
		step("listing the documents", r.list(ctx))
		step("reading the named versions", r.findNamed(ctx))
	}
	step("reading the final texts", r.eachDoc(func(doc *document) error { return r.readFinal(ctx, doc) }))
	r.recordRevocations(ctx)
	days, err := r.daysToRead(ctx)
	step("reading the pool", err)
	for _, day := range days {
		step("reading the ledgers of "+day, r.readLedgers(ctx, day, settledBy))
	}
	r.Write(record.Event{Closing: closing})
}

// onePerSite picks a node of each site, a different one for each choice.
func (r *Round) onePerSite(choice int) (nodes []int) {
	sites := map[string][]int{}
	for i, node := range r.Nodes {
		sites[node.Site] = append(sites[node.Site], i)
	}
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		nodes = append(nodes, sites[site][choice%len(sites[site])])
	}
	return nodes
}

func (r *Round) converge(ctx context.Context) error {
	return r.persist(ctx, func() error {
		return r.eachDoc(func(doc *document) error {
			_, err := r.agreed(ctx, doc)
			return err
		})
	})
}

// agreed returns the document's version, if every node has the same and none is stale.
func (r *Round) agreed(ctx context.Context, doc *document) (version string, err error) {
	for i, node := range r.Nodes {
		head, err := r.head(ctx, i, doc)
		switch {
		case err != nil:
			return "", fmt.Errorf("%s at %s: %w", doc.name, node.Name, err)
		case head.Stale:
			return "", fmt.Errorf("%s is stale at %s", doc.name, node.Name)
		case i > 0 && head.Version != version:
			return "", fmt.Errorf("%s is at %s at %s, but %s at %s", doc.name, head.Version, node.Name, version, r.Nodes[0].Name)
		}
		version = head.Version
	}
	return version, nil
}

// awaitQuiet waits until the large document has stood still for longer than any recorder goes on retrying.
func (r *Round) awaitQuiet(ctx context.Context) error {
	return r.persist(ctx, func() error {
		before, err := r.agreed(ctx, r.docs[0])
		if err != nil {
			return err
		}
		sleep(ctx, retryAfterEnd+timeout+holdTTL)
		after, err := r.agreed(ctx, r.docs[0])
		if err == nil && after != before {
			err = errors.New("edits still arrive")
		}
		return err
	})
}

// editEverywhere shows that each site acknowledges again.
func (r *Round) editEverywhere(ctx context.Context, doc *document) error {
	c := &client{Round: r, random: r.random(closingStream), doc: doc}
	for _, node := range r.onePerSite(r.Number) {
		err := r.persist(ctx, func() error {
			c.node = node
			b, ok := c.readBase(ctx)
			if !ok {
				return errors.New("no read")
			}
			e := c.compose(b, c.newID())
			c.node = node
			c.attempt(ctx, e)
			c.finish(e)
			return failure(e.Attempts[0].Call)
		})
		if err != nil {
			return fmt.Errorf("%s at %s: %w", doc.name, r.Nodes[node].Name, err)
		}
	}
	return nil
}

// echo sends samples of this round's and earlier rounds' edits to every site again, whose bases may be long gone.
func (r *Round) echo(ctx context.Context) error {
	r.echoes = append(r.echoes, r.sample...)
	for i, e := range r.echoes {
		for _, node := range r.onePerSite(i) {
			echo := &record.Echo{Doc: e.Doc, EditID: e.ID}
			err := r.persist(ctx, func() error {
				if echo.Attempt = r.post(ctx, node, e.Doc, e.Request); echo.Refused() {
					return nil
				}
				return failure(echo.Call)
			})
			if err != nil {
				return fmt.Errorf("%s at %s: %w", e.ID, r.Nodes[node].Name, err)
			}
			r.Write(record.Event{Echo: echo})
		}
	}
	return nil
}

func (r *Round) readFinal(ctx context.Context, doc *document) (failures error) {
	for _, node := range r.onePerSite(r.Number + 1) {
		read := &record.Read{Doc: doc.name}
		if err := r.persist(ctx, func() error { r.read(ctx, node, read); return failure(read.Call) }); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s at %s: %w", doc.name, r.Nodes[node].Name, err))
			continue
		}
		r.Write(record.Event{Final: read})
		doc.text = read.Answer.Text
	}
	return failures
}

// daysToRead lists every day that the round can have touched, and a few from earlier rounds, which must not have changed.
func (r *Round) daysToRead(ctx context.Context) ([]string, error) {
	var pool record.Totals
	err := r.persist(ctx, func() error { return failure(r.call(ctx, 0, http.MethodGet, "/v1/pool", nil, &pool)) })
	days := map[string]bool{}
	add := func(day time.Time) { days[day.UTC().Format(time.RFC3339Nano)] = true }
	for named := range r.days {
		if day, err := time.Parse(time.RFC3339, named); err == nil {
			add(day)
		}
	}
	// Where clocks jump, the days between are not worth reading: count on from the first, and back from the last.
	today, _ := time.Parse(time.RFC3339, pool.Day)
	for since := -r.Period; since <= r.Now()+r.Period; since += r.Period {
		for _, day := range []time.Time{r.firstDay.Add(since), today.Add(-since)} {
			if !day.After(today) && !day.Before(r.firstDay.Add(-r.Period)) {
				add(day)
			}
		}
	}
	earlier, random := slices.Sorted(maps.Keys(r.ledgers)), r.random(closingStream)
	for range min(len(earlier), 4) {
		days[earlier[random.IntN(len(earlier))]] = true
	}
	return slices.Sorted(maps.Keys(days)), err
}

// AlsoRead has the round's closing read the ledgers of the days that clocks showed while they were ahead.
func (r *Round) AlsoRead(f *record.Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	from, to := r.began.Add(f.From+f.Ahead).UnixNano(), r.began.Add(f.Over+f.Ahead).UnixNano()
	for day := from - from%int64(r.Period); day <= to; day += int64(r.Period) {
		r.days[time.Unix(0, day).UTC().Format(time.RFC3339Nano)] = true
	}
}

// readLedgers records each site's account of a day, once they have settled or have had their time.
func (r *Round) readLedgers(ctx context.Context, day string, settledBy record.Time) error {
	var ledgers []*record.Ledger
	err := r.persist(ctx, func() (failures error) {
		ledgers = nil
		late := r.Now() > settledBy
		for _, node := range r.onePerSite(len(r.ledgers)) {
			l, err := r.readLedger(ctx, node, day)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", r.Nodes[node].Name, err))
				continue
			}
			if ledgers = append(ledgers, l); !late && (l.All != ledgers[0].All || l.Totals.Spent != l.All.Tokens || l.Totals.Held != 0) {
				failures = errors.Join(failures, errors.New("the accounts have not settled"))
			}
		}
		return failures
	})
	for i, l := range ledgers {
		if i == 0 {
			r.ledgers[day] = l.All
		} else {
			l.Rows = nil
		}
		r.Write(record.Event{Ledger: l})
	}
	return err
}

func (r *Round) readLedger(ctx context.Context, node int, day string) (*record.Ledger, error) {
	l := &record.Ledger{Node: node, Day: day}
	if err := failure(r.call(ctx, node, http.MethodGet, "/v1/pool?day="+day, nil, &l.Totals)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	response, err := r.send(ctx, r.Credential, node, http.MethodGet, "/v1/pool/charges?day="+day, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	for rows, prefix := json.NewDecoder(response.Body), r.idPrefix(); ; {
		var row record.Charge
		if err := rows.Decode(&row); err == io.EOF {
			return l, nil
		} else if err != nil {
			return nil, err
		}
		if l.All.Add(row); strings.HasPrefix(row.ID, prefix) {
			l.Rows = append(l.Rows, row)
		} else {
			l.Others.Add(row)
		}
	}
}
