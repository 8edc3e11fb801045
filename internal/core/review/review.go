// Package review keeps suggestions and comments as pins in a document's text. It has no state of its own:
// it turns a request into pins, and the pins at a version back into lists.
//
// A suggestion leaves the text as it is. It guards some ranges, and holds the patches that would change them:
//
//	head     at the start of the first range, with all that the suggestion says
//	bounds   a start and an end for each range, whose IDs follow the head's
//	margins  the same again, but staying with the characters just outside the range (margin.go)
//
// Those pins follow their characters through an undo or a paste (stand_in.go). After them come its lookouts, which stay where they are (meeting.go).
//
// A request asks the deciding site to accept or reject a suggestion. It is a pair of pins around the suggestion.
// That site answers each request with one edit, a decision, which removes the request (decision.go).
//
// A comment is a pin, and a key in the looks of its characters (cover.go). Replies, and the updates that resolve a comment
// or amend a remark (amendment.go), are pins at the start of the text.
package review

import (
	"iter"
	"math"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

const (
	openHead text.PinKind = 4 + iota
	openBound
	outdatedHead // These have kinds of their own because they pile up in busy clauses, where the others must stay quick to find.
	outdatedBound
	requestStart
	requestEnd
	commentStart
	commentEnd
	commentReply
	commentUpdate                    // resolves a comment, or amends a remark
	rankEdge                         // see rank.go
	margin        = text.LookoutKind // A margin has no data, and so is no lookout.
)

var (
	// SuggestionKinds and CommentKinds are the pins on which each list depends.
	SuggestionKinds = text.KindsOf(openHead, outdatedHead)
	CommentKinds    = text.KindsOf(commentStart, commentReply, commentUpdate)
	// OpenKinds are there while a suggestion waits.
	OpenKinds = text.KindsOf(openHead)
	// Kinds is all of this package's, but for stand-ins.
	Kinds = text.KindsOf(margin+1) - text.KindsOf(openHead)
	// RequestKinds are the pins that the deciding site must act on.
	RequestKinds = text.KindsOf(requestStart, requestEnd)
)

// Text is a document at one version.
type Text struct {
	live   *text.Doc // one of these is nil
	frozen *text.Frozen
	at     mesh.Vector
	pins   pinReader
	slice  func(at mesh.Vector, from, to int) string
	length func(at mesh.Vector) int
	runs   func(at mesh.Vector, from, to int) iter.Seq[text.Run]

	standIns *standIns
}

// TextOf is for the goroutine that owns the document.
func TextOf(d *text.Doc, at mesh.Vector) Text {
	return Text{d, nil, at, d.Pins, d.Slice, d.Len, d.Runs, nil}.withStandIns(d.MayHavePins)
}

// FrozenTextOf is for any goroutine.
func FrozenTextOf(f *text.Frozen, at mesh.Vector) Text {
	return Text{nil, f, at, f.Pins, f.Text, f.Len, f.Runs, nil}.withStandIns(f.MayHavePins)
}

// Version is the one that it reads.
func (t Text) Version() mesh.Vector { return t.at }

// pinsFrom yields the pins of some kinds, from an offset to the end of the text.
func (t Text) pinsFrom(offset int, kinds ...text.PinKind) iter.Seq[text.PlacedPin] {
	return t.pins(t.at, offset, Everywhere.To, text.KindsOf(kinds...))
}

// Range is the code points in [From, To).
type Range struct{ From, To int }

// Everywhere is a range that has all of any text.
var Everywhere = Range{0, math.MaxInt32}

// Touches reports whether two ranges overlap or meet.
func (r Range) Touches(other Range) bool { return r.From <= other.To && other.From <= r.To }

func (r Range) holds(other Range) bool { return r.From <= other.From && other.To <= r.To }

// around returns pins that stay with a range's first and last characters, so that typing beside it stays outside.
// Those of an empty range both stay with the next character, so that they can never cross.
func around(r Range, start, end text.PinKind) [2]text.Pin {
	pins := [2]text.Pin{{At: r.From, Side: text.Right, Kind: start}, {At: r.To, Side: text.Left, Kind: end}}
	if r.From == r.To {
		pins[1].Side = text.Right
	}
	return pins
}

// Page picks part of a list, and is told how that turned out.
type Page struct {
	Within      Range // only those that begin here count
	Reaching    bool  // and so do the comments and open suggestions that reach into it
	Skip, Limit int
	OnlyOpen    bool                   // leaves out the suggestions that the deciding site has found outdated
	Only        func(*Suggestion) bool // if it is set, picks among them. They have not been placed
	MarkNames   bool                   // see FromFile
	MaxBytes    int                    // ends a page early, though never before its first item

	More  bool // the list goes on
	Bytes int  // of the page's items

	seen int
}

// Whole returns the page that has all of a list.
func Whole() *Page { return &Page{Within: Everywhere, Limit: math.MaxInt, MaxBytes: math.MaxInt} }

// takes reports whether the list's next item is on the page. After the page's last, it sets More.
func (p *Page) takes(item text.PlacedPin) bool {
	taken := p.seen - p.Skip
	p.seen++
	p.More = taken >= p.Limit || taken > 0 && p.Bytes >= p.MaxBytes
	if taken < 0 || p.More {
		return false
	}
	p.Bytes += len(item.Data)
	return true
}

// Len counts its characters.
func (t Text) Len() int { return t.length(t.at) }
