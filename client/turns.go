package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"time"
)

// What a turn is tracked against, until a reply has come.
const (
	AgainstImport = "import" // The imported file was theirs.
	AgainstNone   = "none"   // It is a first draft of our own.
)

// Sending says how a document goes to the other side.
type Sending struct {
	ID      string `json:"id"`                // chosen by the client if it is empty
	As      string `json:"as,omitempty"`      // the name under which our changes are tracked; that of the last turn if it is empty
	Against string `json:"against,omitempty"` // needed until a reply has come
	Version string `json:"version,omitempty"` // the present one if it is empty
	Force   bool   `json:"force,omitempty"`   // sends what is Unsettled
}

// Turn says that a version went to the other side.
type Turn struct {
	ID      string    `json:"id"`
	Version string    `json:"version"`
	Time    time.Time `json:"time"`
	By      string    `json:"by"`
	As      string    `json:"as"`
	Replies []struct {
		ID   string    `json:"id"`
		Time time.Time `json:"time"`
		By   string    `json:"by"`
		Received
	} `json:"replies"`
}

// Received counts what was new in a reply.
type Received struct {
	Suggestions int `json:"suggestions"`
	Untracked   int `json:"untracked"` // of those
	Comments    int `json:"comments"`
	// Unmarked means that the file may be another deal's, whose words the next turn would show: ask a person before sending one.
	// Warning says so in words, or gives another cause for doubt. Of a document's Turns, only the last reply has either.
	Unmarked bool   `json:"unmarked"`
	Warning  string `json:"warning"`
	// SameText is true if our agreed text is now known to be that of their file. Only Receive sets it: later, ask HasSameText.
	SameText bool `json:"-"`
}

func turnPath(doc, turn string) string { return docPath(doc) + "/turns/" + idInPath(turn) }

// Send records a turn, and gives its ID and its version. TurnFile then gives the file. After an error, send it again under that ID.
func (c *Client) Send(ctx context.Context, doc string, s Sending) (turn Turn, err error) {
	if s.ID == "" {
		s.ID, err = c.NextID(ctx)
	}
	if err == nil {
		err = c.call(ctx, request{method: http.MethodPost, path: docPath(doc) + "/turns", body: s}, &turn)
	}
	turn.ID = s.ID
	return turn, err
}

// TurnFile writes the .docx of a turn. After an error, discard what was written.
func (c *Client) TurnFile(ctx context.Context, doc, turn string, to io.Writer) error {
	return c.download(ctx, request{path: turnPath(doc, turn) + "/docx"}, copyFile(to))
}

// Turns lists all that have been acknowledged, oldest first.
func (c *Client) Turns(ctx context.Context, doc string) (turns []Turn, err error) {
	for query := (url.Values{"fresh": {"true"}}); ; {
		var page struct {
			Turns []Turn `json:"turns"`
			Next  string `json:"next"`
		}
		err := c.call(ctx, request{method: http.MethodGet, path: docPath(doc) + "/turns", query: query}, &page)
		if turns = append(turns, page.Turns...); err != nil || page.Next == "" {
			return turns, err
		}
		query.Set("after", page.Next)
	}
}

// HasSameText reports whether the agreed text is known to be that of the other side's last file, which must have come.
func (c *Client) HasSameText(ctx context.Context, doc string) (bool, error) {
	var next struct {
		Same bool `json:"same_text"`
	}
	err := c.call(ctx, request{path: docPath(doc) + "/next-turn", method: http.MethodGet, query: url.Values{"force": {"true"}}}, &next)
	return next.Same, err
}

// WhichTurn gives the ID of the turn that a file answers, or "" if that cannot be told.
func (c *Client) WhichTurn(ctx context.Context, doc string, file []byte) (string, error) {
	var answer struct {
		Turn string `json:"turn"`
	}
	err := c.call(ctx, request{method: http.MethodPost, path: docPath(doc) + "/which-turn", body: rawBody{wordType, file}, leavesDocument: true}, &answer)
	return answer.Turn, err
}

// Receiving is the other side's file.
type Receiving struct {
	ID    string // chosen by the client if it is empty
	Turn  string
	File  []byte
	Force bool // takes what is NotAReply
	// Replace takes what is Unsettled: a file that seems to be old, or that lacks undecided changes which came since its turn.
	Replace bool
}

// Receive records a reply, whole or not at all. Their changes become suggestions, and the agreed text stays as it is.
// To receive the last file again adds nothing.
func (c *Client) Receive(ctx context.Context, doc string, r Receiving) (received Received, err error) {
	if r.ID == "" {
		if r.ID, err = c.NextID(ctx); err != nil {
			return Received{}, err
		}
	}
	query := url.Values{"id": {r.ID}}
	if r.Force {
		query.Set("force", "true")
	}
	if r.Replace {
		query.Set("replace", "true")
	}
	var answer struct {
		Received
		Same bool `json:"same_text"`
	}
	err = c.call(ctx, request{method: http.MethodPost, path: turnPath(doc, r.Turn) + "/reply", query: query, body: rawBody{wordType, r.File}}, &answer)
	answer.SameText = answer.Same
	return answer.Received, err
}

// Counter makes one of their changes with other words in the place of some that it inserts, or of all if old is empty, and closes it.
// The base is a version that lists it.
func (c *Client) Counter(ctx context.Context, doc, base, suggestion, old, text string) (Ack, error) {
	body := struct {
		ID   string `json:"id"`
		Base string `json:"base"`
		Old  string `json:"old"`
		Text string `json:"text"`
	}{"", base, old, text}
	return c.post(ctx, doc, "/suggestions/"+idInPath(suggestion)+"/counter", &body.ID, base, &body)
}
