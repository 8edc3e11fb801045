package bench

import (
	"errors"
	"net/http"
	"time"

	"github.com/segmentio/encoding/json"
)

const maxBatch = 1000

// gather holds an edit for the sender's next batch, which leaves Options.Batch after its first edit came.
func (l *sender) gather(e *edit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.gathered = append(l.gathered, e)
	switch len(l.gathered) {
	case 1:
		time.AfterFunc(l.run.Batch, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.sendGathered()
		})
	case maxBatch:
		l.sendGathered()
	}
}

// sendGathered is called with the sender's lock.
func (l *sender) sendGathered() {
	if len(l.gathered) > 0 {
		l.dispatch(&edit{batch: l.gathered})
		l.gathered = nil
	}
}

// postBatch sends edits in one request, and treats each result as that edit's own answer.
func (w *worker) postBatch(batch []*edit) {
	r := w.sender.run
	var edits []*edit
	body := append(make([]byte, 0, 256*len(batch)), `{"edits":[`...)
	for _, e := range batch {
		if r.stillWanted(e) {
			edits = append(edits, e)
			body = append(append(append(body, `{"doc":"`...), e.doc.name...), `",`...)
			body = append(append(body, e.body[1:]...), ',')
		}
	}
	if len(edits) == 0 {
		return
	}
	body = append(body[:len(body)-1], "]}"...)
	status, answer, inDoubt, err := w.exchange("", "POST /v1/edits", body, func() {
		for _, e := range edits {
			e.sent.set(r.now() - e.due)
		}
	})
	var parsed struct{ Results []json.RawMessage }
	if err != nil {
		w.sender.failed.Store(int64(r.now()))
	} else if status == http.StatusOK && (json.Unmarshal(answer, &parsed) != nil || len(parsed.Results) != len(edits)) {
		r.fail("a batch's answer is malformed", "%d edits got %.300s", len(edits), answer)
		err = errors.New("a malformed answer")
	}
	for i, e := range edits {
		e.inDoubt = e.inDoubt || inDoubt
		if err != nil || status != http.StatusOK {
			r.answered(e, status, answer, err)
			continue
		}
		var result struct{ Status int }
		err := json.Unmarshal(parsed.Results[i], &result)
		e.inDoubt = e.inDoubt || result.Status >= 500
		r.answered(e, result.Status, parsed.Results[i], err)
	}
}
