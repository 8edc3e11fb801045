package judge

import (
	"errors"
	"fmt"
	"net/http"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// call is a request, and the recorder that sent it.
type call struct {
	record.Call
	recorder int
	what     string
}

// load reads the recorders' main files, and indexes them by document.
func load(files []record.File) (*trial, error) {
	t := &trial{docs: map[string]*document{}, holds: map[string]*record.Hold{}, headers: make([]*record.Header, record.MaxRecorders)}
	var reads, finals []unparsed
	for _, f := range files {
		if f.Recorder < 0 || f.Recorder >= record.MaxRecorders {
			return nil, fmt.Errorf("%s: no such recorder", f.Path)
		}
		if f.Part != "main" {
			continue
		}
		if t.headers[f.Recorder] != nil {
			return nil, fmt.Errorf("%s: a second record by recorder %d; judge one round at a time", f.Path, f.Recorder)
		}
		ended := false
		err := f.Each(func(event record.Event) {
			switch {
			case t.headers[f.Recorder] == nil && event.Header == nil: // Nothing before the header can be understood.
			case event.Read != nil && event.Read.Name != "":
				t.calls = append(t.calls, call{event.Read.Call, f.Recorder, "read named"})
				t.names.reads, reads = append(t.names.reads, event.Read), append(reads, unparsed{event.Read, f.Recorder})
				for _, rival := range event.Read.Rivals {
					reads = append(reads, unparsed{&record.Read{Call: event.Read.Call, Doc: event.Read.Doc, At: rival.Version, Answer: rival}, f.Recorder})
				}
			case event.Read != nil:
				what := "read"
				if event.Read.At != "" {
					what = "read at"
				}
				t.calls = append(t.calls, call{event.Read.Call, f.Recorder, what})
				if event.Read.Status == http.StatusNotFound { // Only documents whose creation was acknowledged are read.
					t.report(lostDocument, event.Read.Done, "%s said 404 for %s", t.headers[f.Recorder].Nodes[event.Read.Node].Name, event.Read.Doc)
				}
				if r := event.Read; r.Status/100 == 5 && r.After == "" && r.At == "" && !r.Fresh {
					t.denied = append(t.denied, r)
				}
				reads = append(reads, unparsed{event.Read, f.Recorder})
			case event.Final != nil:
				finals = append(finals, unparsed{event.Final, f.Recorder})
			case event.End != nil:
				ended, t.skipped = true, t.skipped+event.End.Skipped
			default:
				t.take(event, f.Recorder)
			}
		})
		if err != nil {
			return nil, err
		}
		if !ended {
			return nil, fmt.Errorf("%s: the recorder did not finish", f.Path)
		}
	}
	if err := t.complete(); err != nil {
		return nil, err
	}
	t.indexEdits()
	t.reads, t.finals = t.parseAll(reads), t.parseAll(finals)
	t.indexReads()
	return t, nil
}

// unparsed is a read whose words cannot be looked up until every edit is known.
type unparsed struct {
	read     *record.Read
	recorder int
}

func (t *trial) parseAll(list []unparsed) (reads []*read) {
	for _, u := range list {
		if r := t.newRead(u.read, u.recorder); r != nil {
			reads = append(reads, r)
		}
	}
	return reads
}

func (t *trial) take(event record.Event, recorder int) {
	switch {
	case event.Header != nil:
		t.headers[recorder] = event.Header
	case event.Opening != nil:
		words, err := record.Parse(event.Opening.Text)
		if err != nil {
			t.report(tornText, 0, "opening text of %s: %v", event.Opening.Doc, err)
		}
		t.docs[event.Opening.Doc] = newDocument(event.Opening.Doc, words)
		t.names.opened = append(t.names.opened, event.Opening.Doc)
	case event.Edit != nil:
		t.edits = append(t.edits, t.newEdit(event.Edit, recorder))
	case event.Create != nil:
		t.calls = append(t.calls, call{event.Create.Call, recorder, "create"})
		if event.Create.OK() {
			t.names.created = append(t.names.created, event.Create.Doc)
		}
	case event.Naming != nil:
		t.names.namings = append(t.names.namings, event.Naming)
		t.calls = append(t.calls, call{event.Naming.Call, recorder, "name"})
	case event.Listing != nil:
		t.names.listings = append(t.names.listings, event.Listing)
	case event.Pool != nil:
		t.pools = append(t.pools, event.Pool)
		t.calls = append(t.calls, call{event.Pool.Call, recorder, "pool"})
	case event.Limit != nil:
		t.limits = append(t.limits, event.Limit)
		t.calls = append(t.calls, call{event.Limit.Call, recorder, "limit"})
	case event.Hold != nil:
		t.holds[event.Hold.Reservation] = event.Hold
		t.reservations = append(t.reservations, event.Hold)
		t.calls = append(t.calls, call{event.Hold.Call, recorder, "reserve"})
	case event.Followed != nil:
		t.followed = append(t.followed, event.Followed)
		for _, look := range event.Followed.Looks {
			t.calls = append(t.calls, call{look.Call, recorder, "list holds"})
		}
		if event.Followed.FreedBy != record.ByRevocation {
			t.calls = append(t.calls, call{event.Followed.Freeing[0], recorder, "release"})
		}
	case event.Revocation != nil:
		t.revocations = append(t.revocations, event.Revocation)
		for _, attempt := range event.Revocation.Attempts {
			t.calls = append(t.calls, call{attempt, recorder, "revoke"})
		}
	case event.Fault != nil && event.Fault.ByClients:
		t.scripts = append(t.scripts, event.Fault)
	case event.Fault != nil:
		t.faults = append(t.faults, event.Fault)
	case event.Hiccup != nil:
		t.hiccups = append(t.hiccups, event.Hiccup)
	case event.Echo != nil:
		t.echoes = append(t.echoes, event.Echo)
	case event.Ledger != nil:
		t.ledgers = append(t.ledgers, event.Ledger)
	case event.Closing != nil:
		t.closing = event.Closing
	}
}

func (t *trial) newEdit(sent *record.Edit, recorder int) *edit {
	e := &edit{Edit: sent, recorder: recorder, sent: moment{recorder, never}, neverApplied: true}
	e.node = func(i int) record.Node { return t.headers[recorder].Nodes[i] }
	for i := range e.Attempts {
		a := &e.Attempts[i]
		t.calls = append(t.calls, call{a.Call, recorder, "edit"})
		e.sent.at = min(e.sent.at, a.Sent)
		e.neverApplied = e.neverApplied && a.Refused()
		if a.OK() && (e.ack == nil || a.Done < e.ack.Done) {
			e.ack = a
		}
	}
	return e
}

// complete checks that no recorder's part is missing, since its words would look invented.
func (t *trial) complete() error {
	first := t.headers[0]
	if first == nil || t.closing == nil {
		return errors.New("found no record by recorder 0, which opens and closes a round")
	}
	for recorder := range min(first.Recorders, record.MaxRecorders) {
		if h := t.headers[recorder]; h == nil || h.Seed != first.Seed || h.Round != first.Round {
			return fmt.Errorf("found no record by recorder %d of seed %d, round %d", recorder, first.Seed, first.Round)
		}
	}
	for _, e := range t.edits {
		if t.docs[e.Doc] == nil {
			return fmt.Errorf("the record has no opening text for %s", e.Doc)
		}
	}
	return nil
}

func (t *trial) indexEdits() {
	for _, e := range t.edits {
		t.docs[e.Doc].addEdit(e)
	}
	for _, d := range t.docs {
		d.startOrder()
	}
	for _, e := range t.edits {
		d := e.doc
		d.link(e)
		if e.ack != nil {
			d.acked.add(e.acked(), e)
		} else if !e.neverApplied {
			d.unanswered++
		}
		for _, a := range e.Attempts {
			if a.OK() {
				d.dutiesOf(e.node(a.Node).Name).add(moment{e.recorder, a.Done}, e)
				d.ackedAt[a.Version] = append(d.ackedAt[a.Version], e)
			}
		}
	}
}

// indexReads learns from each read how the clocks relate, and the newest edit that its node may no longer hide.
func (t *trial) indexReads() {
	t.clocks.reset(t.closing.Agreed)
	for _, r := range t.reads {
		var newest *edit
		for _, w := range r.words {
			if e := r.doc.words[w].author; e != nil {
				t.clocks.learn(e.sent, r.done())
				if newest == nil || e.sent.at > newest.sent.at {
					newest = e
				}
			}
		}
		if newest != nil && r.plain() {
			r.doc.dutiesOf(r.node.Name).add(r.done(), newest)
		}
		if !r.whole() {
			r.doc.rangesAt[r.Answer.Version] = append(r.doc.rangesAt[r.Answer.Version], r)
		}
	}
	for _, d := range t.docs {
		d.acked.sort()
		for _, ds := range d.byNode {
			ds.sort()
		}
	}
}
