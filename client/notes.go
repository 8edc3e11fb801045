package client

import "context"

// Operation is one change to a document's notes, links or cross-references. The functions here make them.
type Operation struct {
	Op     string `json:"op"`
	ID     string `json:"id,omitempty"`
	At     int    `json:"at,omitempty"`
	From   int    `json:"from,omitempty"`
	To     int    `json:"to,omitempty"`
	Kind   string `json:"kind,omitempty"`
	Text   string `json:"text,omitempty"`
	Target string `json:"target,omitempty"`
}

// AddFootnote puts one's mark at an offset.
func AddFootnote(at int, text string) Operation { return Operation{Op: "add_note", At: at, Text: text} }

// AddEndnote is like AddFootnote.
func AddEndnote(at int, text string) Operation {
	return Operation{Op: "add_note", At: at, Text: text, Kind: "endnote"}
}

// EditNote gives a footnote or an endnote other words. Those that stay keep their formatting. It is for a person, in the mode Merge.
func EditNote(id, text string) Operation { return Operation{Op: "edit_note", ID: id, Text: text} }

// AddLink has the words [from, to) lead to an address, whatever they led to before.
func AddLink(from, to int, address string) Operation {
	return Operation{Op: "add_link", From: from, To: to, Target: address}
}

// AddReference puts the number of the clause that holds an offset in the place of [from, to), which may be empty. It then follows that clause.
func AddReference(from, to, clause int) Operation {
	return Operation{Op: "add_reference", From: from, To: to, At: clause}
}

// RemoveObject removes a note. A link or a cross-reference leaves its words.
func RemoveObject(id string) Operation { return Operation{Op: "remove_object", ID: id} }

// Operating is an edit that makes some Operations, all of them or none. Their offsets refer to the text at Base.
type Operating struct {
	// ID makes a retry harmless. The client numbers one that has none.
	ID         string      `json:"id"`
	Base       string      `json:"base"`
	Operations []Operation `json:"operations"`
	Tokens     int64       `json:"tokens,omitempty"`
	Mode       Mode        `json:"mode,omitempty"` // Merge if it is empty
	Reason     string      `json:"reason,omitempty"`
	Author     string      `json:"author,omitempty"` // only without a credential
}

// Operate is Edit for an Operating.
func (c *Client) Operate(ctx context.Context, doc string, o Operating) (Ack, error) {
	return c.post(ctx, doc, "/structure", &o.ID, o.Base, &o)
}
