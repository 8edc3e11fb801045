package review

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Remark is what one person said: a comment, or a reply to one.
type Remark struct {
	ID     string
	Author text.Author
	UnixMS int64
	Text   string
	Extra  string // means nothing here. It keeps what a Word file said of the remark.
	// Mentions names those whom it calls on.
	Mentions []string
	// Follows is how many replies its thread had before it. That puts it after each of them, whatever the clocks say.
	Follows int
	// External lets it go to the other side. A reply goes only with its comment.
	External bool
	// Revision is how often its author has changed it. It is set when a remark is listed.
	Revision int
	// InDoubt is true of one that has been held back, so that any person may say whether it goes out. It is set likewise.
	InDoubt bool
}

// IsFromFile is true of one that was imported. Its author is only a name in that file, and is nobody who writes here.
func (m *Remark) IsFromFile() bool { return m.Extra != "" }

// Comment is a remark about a range of the text.
type Comment struct {
	Remark
	Range             // empty once its words are gone
	IsUnsure   bool   // its Range is a guess: see gone.go
	Quote      string // the words as its author saw them
	Replies    []Remark
	Resolved   bool
	ResolvedBy string     // if that is known
	Cover      sheet.ID   // names the key that its characters have in their looks. Without one, it lies between two pins
	Among      []sheet.ID // the covers that tell its own characters between those: see Tie. With neither, it is from before format 12: see gone.go
	Pin        text.PinID // its first, once it has been read from a text
}

// MaxQuote is how many code points of a comment's words are kept with it.
const MaxQuote = 16 << 10

// Quote returns what a comment on a range keeps of it.
func (t Text) Quote(r Range) string { return t.slice(t.at, r.From, min(r.To, r.From+MaxQuote)) }

// Pins records a comment, with any replies. They must be added by one edit, one after the other.
func (c *Comment) Pins() []text.Pin {
	bounds := around(c.Range, commentStart, commentEnd)
	bounds[0].Data = c.encode(c.ID, c.Quote, c.covers())
	pins := bounds[:]
	if c.Cover != "" {
		pins = pins[:1] // It is its place while it has no words.
	}
	for _, reply := range c.Replies {
		pins = append(pins, ReplyPin(c.ID, reply))
	}
	if c.Resolved {
		pins = append(pins, ResolvedPin(c.ID))
	}
	return pins
}

// ReplyPin records a reply. Replies that follow equally many are listed by their times, and those that one edit adds at one time stay in order.
func ReplyPin(comment string, reply Remark) text.Pin {
	return text.Pin{Kind: commentReply, Data: reply.encode(comment, "", "")}
}

// Thread is what a reply or a resolution needs to know of a comment.
type Thread struct {
	Comment string
	Replies int // with those that have been deleted
	Listed  int // without them
	Deleted bool

	resolutions resolutions
}

// Thread finds the comment that has an ID, or that has a reply with that ID.
func (t Text) Thread(id string) (thread Thread, found bool) {
	thread.Comment = id
	if _, found = t.comment(id); !found {
		_, thread.Comment, found = t.Reply(id)
	}
	amended := t.amendments()
	for pin := range t.replies() {
		if commentOf(pin) != thread.Comment {
			continue
		}
		if pin.Kind == commentReply {
			thread.Replies++
			if reply, _, _ := decodeRemark(pin.Data); !amended[remarkID{thread.Comment, reply.ID}].isDeleted() {
				thread.Listed++
			}
		} else if !isAmendment(pin) {
			thread.resolutions = append(thread.resolutions, resolutionOf(pin))
		}
	}
	thread.Deleted = amended.ofComment(thread.Comment).isDeleted()
	return thread, found
}

// comment finds one as it was first written.
func (t Text) comment(id string) (comment Remark, found bool) {
	for start := range t.pinsFrom(0, commentStart) {
		if !marksAcceptedWords(start) && commentOf(start) == id {
			comment, _, _ = decodeRemark(start.Data)
			return comment, true
		}
	}
	return Remark{}, false
}

// Reply finds a reply as it was first written, and the ID of its comment.
func (t Text) Reply(id string) (reply Remark, comment string, found bool) {
	for pin := range t.pins(t.at, 0, 0, text.KindsOf(commentReply)) {
		reply, _, _ := decodeRemark(pin.Data)
		if reply.ID == id {
			return reply, commentOf(pin), true
		}
	}
	return Remark{}, "", false
}

// replies yields the pins of all replies, resolutions and amendments.
func (t Text) replies() iter.Seq[text.PlacedPin] {
	return t.pins(t.at, 0, 0, text.KindsOf(commentReply, commentUpdate))
}

func commentOf(pin text.PlacedPin) string {
	comment, _ := cutShort(pin.Data)
	return comment
}

// Comments lists a page of the comments that have not been deleted, in the order of the text.
func (t Text) Comments(page *Page) (list []*Comment) {
	byEnd, byID := map[text.PinID]*Comment{}, map[string]*Comment{}
	lostFirst := map[*Comment]bool{}
	replyBytes, amended := map[string]int{}, t.amendments()
	for pin := range t.replies() {
		replyBytes[strings.Clone(commentOf(pin))] += len(pin.Data)
	}
	for _, start := range t.commentStarts(page, amended) {
		taken := page.takes(start.PlacedPin)
		if page.More {
			break
		}
		if !taken {
			continue
		}
		c := decodeComment(start.Data)
		c.Range, c.Pin = start.covered, start.ID
		c.Remark = amended.ofComment(c.ID).applyTo(c.Remark)
		page.Bytes += replyBytes[c.ID]
		if list, byID[c.ID] = append(list, c), c; c.Cover == "" {
			byEnd[start.ID+1], lostFirst[c] = c, start.Dead
		}
	}
	var frayed []*Comment
	for end := range t.pinsFrom(page.Within.From, commentEnd) {
		if len(byEnd) == 0 {
			break
		} else if end.Data == sentinelData {
			continue
		}
		if c := byEnd[end.ID]; c != nil && end.At > c.From {
			if c.To = end.At; lostFirst[c] && end.Dead {
				frayed = append(frayed, c)
			}
		}
		delete(byEnd, end.ID)
	}
	slices.SortFunc(frayed, func(a, b *Comment) int { return a.From - b.From })
	t.closeIfGone(frayed)
	t.addAcceptedWords(byID)
	t.addReplies(byID, amended)
	if page.MarkNames {
		for _, c := range list {
			c.markAuthors()
		}
	}
	return list
}

func (t Text) addReplies(comments map[string]*Comment, amended amendmentsByRemark) {
	var pins []text.PlacedPin
	for pin := range t.replies() {
		if comments[commentOf(pin)] != nil {
			pins = append(pins, pin)
		}
	}
	slices.SortFunc(pins, func(a, b text.PlacedPin) int { return cmp.Compare(a.ID, b.ID) })
	made := map[*Comment]resolutions{}
	for _, pin := range pins {
		c := comments[commentOf(pin)]
		if pin.Kind == commentUpdate {
			if !isAmendment(pin) {
				made[c] = append(made[c], resolutionOf(pin))
			}
			continue
		}
		reply, _, _ := decodeRemark(pin.Data)
		if own := amended[remarkID{c.ID, reply.ID}]; !own.isDeleted() {
			c.Replies = append(c.Replies, own.applyTo(reply))
		}
	}
	for _, c := range comments {
		if last := made[c].last(); !last.Reopens {
			c.Resolved, c.ResolvedBy = true, last.By
		}
		slices.SortStableFunc(c.Replies, func(a, b Remark) int { return cmp.Or(a.Follows-b.Follows, cmp.Compare(a.UnixMS, b.UnixMS)) })
	}
}
