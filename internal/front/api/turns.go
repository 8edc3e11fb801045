package api

import (
	"bytes"
	"cmp"
	"net/http"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/word"
	"quillmesh.dev/quillmesh/internal/problem"
)

type turnRequest struct {
	ID      string `json:"id"`
	As      string `json:"as,omitzero" jsonschema:"the name under which our changes are tracked; that of the last turn if absent"`
	Against string `json:"against,omitzero" jsonschema:"until a reply has come: import if the imported file was theirs, or none for a first draft of our own"`
	Force   bool   `json:"force,omitzero" jsonschema:"sends even while a conflict or an item to check is open"`
	Version string `json:"version,omitzero" jsonschema:"the one to send, such as a preview's; the present one if absent"`
	Author  string `json:"author,omitzero" jsonschema:"without security, who sends it"`
}

type turnAnswer struct {
	ID      string `json:"id"`
	Version string `json:"version"`
}

type turnsAnswer struct {
	Turns        []word.Turn `json:"turns"`
	Next         string      `json:"next,omitzero" jsonschema:"the after of the next page; absent on the last"`
	NeedsAgainst bool        `json:"needs_against" jsonschema:"no reply has come yet"`
	Imported     bool        `json:"imported" jsonschema:"the document came from a Word file"`
}

type previewAnswer struct {
	Version string `json:"version"`
	word.Preview
}

type replyAnswer struct {
	docx.ReplyCounts
	word.Caution
	word.Agreement
}

var (
	nextTurnParameters = []parameter{
		{"as", "string", "as for a turn"}, {"against", "string", "as for a turn"}, {"force", "boolean", "as for a turn"}, {"at", "string", "the version to send"},
	}
	replyParameters = append([]parameter{
		{"id", "string", "chosen as an edit's is; required"}, {"force", "boolean", "takes even a file that does not seem to be a reply"},
		{"replace", "boolean", "takes even one that seems to be old, or that lacks undecided changes which came since its turn"},
	}, actorParameters...)
	turnsParameters = append([]parameter{freshParameter, {"at", "string", "lists those that this version had"}}, listParameters...)
)

// longestAs is what a Word file is read to have of an author.
const longestAs = 100

func (c *call) terms(id, author string) (word.Terms, error) {
	actor, err := c.who.writer(id, author)
	actor.Name = cmp.Or(actor.Name, id)
	return word.Terms{Doc: c.doc, ID: id, Author: actor, Caller: c.who.name()}, err
}

func checkSending(q word.Sending) error {
	switch {
	case q.Against != "" && q.Against != word.AgainstImport && q.Against != word.AgainstNone:
		return problem.New(problem.BadRequest, "against must be import or none")
	case len(q.As) > longestAs || strings.TrimSpace(q.As) != q.As || strings.ContainsAny(q.As, "\ufffd\ufffe\uffff"):
		return problem.New(problem.BadRequest, "as must be a name of at most %d bytes, with no space at either end", longestAs)
	}
	return checkPerson("as", q.As)
}

func (c *call) replyCreated(isNew bool, answer any) error {
	if c.begin(); isNew {
		c.w.WriteHeader(http.StatusCreated)
	}
	writeJSON(c.w, answer)
	return nil
}

func (s *server) sendTurn(c *call) error {
	var request turnRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	terms, err := c.terms(request.ID, request.Author)
	q := word.Sending{Terms: terms, As: request.As, Against: request.Against, Version: request.Version, Force: request.Force}
	if err := cmp.Or(err, checkSending(q)); err != nil {
		return err
	}
	sent, err := word.SendOp.Do(&c.req, q)
	if err != nil {
		return err
	}
	return c.replyCreated(sent.IsNew, turnAnswer{request.ID, sent.Version})
}

func (c *call) nextTurn() (word.WordFile, error) {
	query := c.query()
	q := word.Sending{Terms: word.Terms{Doc: c.doc, Caller: c.who.name()}, As: query.Get("as"), Against: query.Get("against"), Version: query.Get("at"), Force: query.flag("force")}
	if err := cmp.Or(query.err, checkSending(q)); err != nil {
		return word.WordFile{}, err
	}
	return word.NextTurnOp.Do(&c.req, q)
}

func (s *server) previewTurn(c *call) error {
	file, err := c.nextTurn()
	if err != nil {
		return err
	}
	c.restsOn(file.Of.Staleness)
	return c.reply(previewAnswer{file.Of.Version, file.Preview})
}

func (s *server) previewTurnFile(c *call) error { return c.replyWithWord(c.nextTurn()) }

func (s *server) turnFile(c *call) error {
	return c.replyWithWord(word.TurnFileOp.Do(&c.req, word.TurnFile{Doc: c.doc, Turn: c.r.PathValue("id"), Caller: c.who.name()}))
}

func (s *server) turns(c *call) error {
	q := c.query()
	choice, limit := docs.Choice{Doc: c.doc, At: q.version("at"), Fresh: q.flag("fresh"), Caller: c.who.name()}, q.pageSize()
	if q.err != nil {
		return q.err
	}
	turns, err := word.TurnsOp.Do(&c.req, choice)
	if err != nil {
		return err
	}
	answer := turnsAnswer{Turns: turns.List, NeedsAgainst: turns.NeedsAgainst, Imported: turns.IsImported}
	for i, turn := range turns.List {
		if turn.ID == idOfAlias(q.Get("after")) {
			answer.Turns = turns.List[i+1:]
		}
	}
	if len(answer.Turns) > limit {
		answer.Turns, answer.Next = answer.Turns[:limit], answer.Turns[limit-1].ID
	}
	c.restsOn(turns.Of.Staleness)
	return s.replyWithIDs(c, answer)
}

func (s *server) receiveReply(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxWordFile); err != nil {
		return err
	}
	query := c.query()
	terms, err := c.terms(query.Get("id"), query.Get("author"))
	q := word.Receiving{Terms: terms, Turn: c.r.PathValue("id"), Force: query.flag("force"), Replace: query.flag("replace"), MarkNames: c.who.credential != nil}
	if err := cmp.Or(err, query.err); err != nil {
		return err
	}
	q.File = bytes.Clone(b.bytes) // The work may outlast the request.
	received, err := word.ReceiveOp.Do(&c.req, q)
	if err != nil {
		return err
	}
	return c.replyCreated(received.IsNew, replyAnswer{received.ReplyCounts, received.Caution, received.Agreement})
}

func (s *server) whichTurn(c *call) error {
	var b body
	defer s.release(&b)
	if err := s.readBody(c, &b, maxWordFile); err != nil {
		return err
	}
	found, err := word.RecogniseOp.Do(&c.req, word.Receiving{Terms: word.Terms{Doc: c.doc, Caller: c.who.name()}, File: b.bytes})
	if err != nil {
		return err
	}
	return s.replyWithIDs(c, found)
}

type counterRequest struct {
	ID     string  `json:"id"`
	Base   string  `json:"base" jsonschema:"a version that lists the suggestion"`
	Old    string  `json:"old,omitzero" jsonschema:"some of the words that it inserts; all of them if absent"`
	Text   *string `json:"text" jsonschema:"to stand in their place"`
	Author string  `json:"author,omitzero"`
}

func (s *server) counter(c *call) error {
	var request counterRequest
	if err := s.decode(c, &request); err != nil {
		return err
	}
	edit, err := c.who.newEdit(c.doc, editTerms{ID: request.ID, Base: request.Base, Author: request.Author})
	if err != nil {
		return err
	} else if request.Text == nil {
		return problem.New(problem.BadRequest, "give text: the words to propose instead, which may be empty")
	}
	ack, err := word.CounterOp.Do(&c.req, word.Counter{Edit: edit, Suggestion: c.r.PathValue("id"), Old: request.Old, New: *request.Text, Caller: c.who.name()})
	if err != nil {
		return err
	}
	return s.acknowledge(c, edit.ID, ack)
}
