package judge

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// A word is the index of a record.Word within its document.
type word = int32

// document is all that the record says of one document.
type document struct {
	name    string
	index   map[record.Word]word
	words   []wordFacts
	opening int // The first words are the opening text.
	edits   []*edit
	serials map[record.Serial]*edit
	ids     map[string][]*edit

	unanswered int                // Edits that may or may not have been applied.
	acked      duties             // Every acknowledged edit.
	byNode     map[string]*duties // What each node acknowledged or showed.
	ackedAt    map[string][]*edit // By the acknowledgement's version.
	rangesAt   map[string][]*read // Ranged reads, by version, to compare with a whole text.

	mu        sync.Mutex
	versions  map[string]versionFacts
	pairs     []pair
	successor []atomic.Int32 // The last pair noted for each word, plus one, which spares most repeats.
}

type wordFacts struct {
	word     record.Word
	author   *edit // Nil in the opening text.
	deleters []*edit
}

// edit is one content that a client sent, and its fate.
type edit struct {
	*record.Edit
	doc          *document
	number       int // In doc.edits.
	recorder     int
	node         func(int) record.Node
	first        word // It inserts first, first+1, ...
	inserts      int32
	deleted      []word
	causes       []*edit
	sent         moment
	ack          *record.Attempt // The earliest acknowledgement.
	neverApplied bool            // Certainly never applied.
	charged      bool
	shown        atomic.Bool
}

func (e *edit) acked() moment { return moment{e.recorder, e.ack.Done} }

// applied says that the system has owned up to the edit.
func (e *edit) applied() bool { return e.ack != nil || e.shown.Load() }

func (e *edit) String() string {
	var attempts []string
	for _, a := range e.Attempts {
		attempts = append(attempts, fmt.Sprintf("%s %.3f-%.3fs %s", e.node(a.Node).Name, a.Sent.Seconds(), a.Done.Seconds(), outcome(a)))
	}
	return fmt.Sprintf("edit %s of %s (%d tokens; %s)", e.Request.ID, e.Doc, e.Request.Tokens, strings.Join(attempts, ", "))
}

func outcome(a record.Attempt) string {
	switch {
	case a.Status == 0:
		return "no answer"
	case a.Duplicate:
		return "200 duplicate"
	}
	return strings.TrimSpace(fmt.Sprint(a.Status, " ", a.Code))
}

func newDocument(name string, opening []record.Word) *document {
	d := &document{
		name: name, opening: len(opening),
		index: map[record.Word]word{}, serials: map[record.Serial]*edit{}, ids: map[string][]*edit{},
		byNode: map[string]*duties{}, ackedAt: map[string][]*edit{}, rangesAt: map[string][]*read{},
		versions: map[string]versionFacts{},
	}
	for _, w := range opening {
		d.addWord(w, nil)
	}
	return d
}

func (d *document) addWord(w record.Word, author *edit) {
	d.index[w] = word(len(d.words))
	d.words = append(d.words, wordFacts{word: w, author: author})
}

func (d *document) addEdit(e *edit) {
	e.doc, e.number, e.first = d, len(d.edits), word(len(d.words))
	d.edits = append(d.edits, e)
	d.serials[e.Serial] = e
	d.ids[e.Request.ID] = append(d.ids[e.Request.ID], e)
	for _, w := range e.Result {
		if w >= e.Serial.Word(0) && w < e.Serial.Word(max(e.Bulk, record.MaxWords)) {
			d.addWord(w, e)
			e.inserts++
		}
	}
}

// link ties an edit to the words that its author saw. A word that nobody sent is left for the read that showed it to answer for.
func (d *document) link(e *edit) {
	cause := func(c *edit) {
		if n := len(e.causes); c != nil && c != e && (n == 0 || e.causes[n-1] != c) {
			e.causes = append(e.causes, c)
		}
	}
	for _, w := range e.Deleted {
		if i, ok := d.index[w]; ok {
			e.deleted = append(e.deleted, i)
			d.words[i].deleters = append(d.words[i].deleters, e)
			cause(d.words[i].author)
		}
	}
	var result []word
	for _, w := range e.Result {
		if i, ok := d.index[w]; ok {
			result = append(result, i)
			cause(d.words[i].author)
		}
	}
	cause(d.serials[e.Needs])
	d.noteOrder(result)
	e.Result, e.Deleted = nil, nil
}

func (d *document) dutiesOf(node string) *duties {
	if d.byNode[node] == nil {
		d.byNode[node] = new(duties)
	}
	return d.byNode[node]
}

// parse turns a text into the document's words.
func (d *document) parse(text string) ([]word, error) {
	spelt, err := record.Parse(text)
	if err != nil {
		return nil, err
	}
	words := make([]word, len(spelt))
	for i, w := range spelt {
		// Most words follow the one that was written before them, which spares the look-up.
		if next := words[max(i-1, 0)] + 1; int(next) < len(d.words) && d.words[next].word == w {
			words[i] = next
			continue
		}
		var ok bool
		if words[i], ok = d.index[w]; !ok {
			return nil, fmt.Errorf("word %d is %v, which was neither in the opening text nor sent in this round", i, w)
		}
	}
	return words, nil
}

// describe names a word and its author, for a finding.
func (d *document) describe(w word) string {
	if author := d.words[w].author; author != nil {
		return fmt.Sprintf("%v from %v", d.words[w].word, author)
	}
	return fmt.Sprintf("%v from the opening text of %s", d.words[w].word, d.name)
}
