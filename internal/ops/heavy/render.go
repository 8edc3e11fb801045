package heavy

import (
	"bytes"
	"context"
	"math"
	"runtime"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/internal/slots"
)

// HeaviestListings may work in more memory than other readers would ever leave free. They set aside only some, and so run one at a time.
var HeaviestListings = cores{slots.NewFairQueue(1)}

// PageBytes is about the most text in a page, beyond its first item.
const PageBytes = 1 << 20

// KeepPage is for the node that has made a page, unless that failed.
func (h *Work) KeepPage(ctx context.Context, caller string, page node.InPieces, err error) error {
	if err != nil {
		return err
	}
	return h.node.KeepIfRoom(memory.WithOwner(ctx, caller), page.Pieces())
}

const (
	// SmallText is as many code points as can be rendered without taking turns.
	SmallText = 64 << 10
)

// cores is the slots at some kind of long work, which the owners of requests share fairly.
type cores struct{ queue *slots.FairQueue }

// Large reads keep to a quarter of the cores, and leave the rest to edits. An old version can take minutes, so those have a quarter of their own.
// So have the plans of edits, which must not wait behind readers.
var Renderers, Replayers, planners = quarterOfCores(), quarterOfCores(), quarterOfCores()

func quarterOfCores() cores { return cores{slots.NewFairQueue(max(1, runtime.GOMAXPROCS(0)/4))} }

// InSlot does work that goes through so many code points of a text.
func (c cores) InSlot(ctx context.Context, length int, work func()) error {
	if length <= SmallText {
		work()
		return nil
	}
	return c.queue.Run(ctx, memory.Owner(ctx), func() error {
		work()
		return nil
	})
}

// Rendering makes a large answer in its slot, and counts it against the request's owner for as long as anything holds it.
// The length is in code points, and mostBytes is about the most that the answer can take.
func (h *Work) Rendering(ctx context.Context, length, mostBytes int, render func() []memory.Piece) error {
	return h.RenderingOn(ctx, Renderers, length, mostBytes, render)
}

func (h *Work) RenderingOn(ctx context.Context, c cores, length, mostBytes int, render func() []memory.Piece) error {
	answers, owner := h.node.Answers(), memory.Owner(ctx)
	renderAndTrack := func() {
		for _, piece := range render() {
			answers.Track(owner, piece)
		}
	}
	if length <= SmallText {
		renderAndTrack()
		return nil
	}
	if length > answers.Largest() {
		return problem.New(problem.TooLarge, "this node has the memory to answer with %d characters at once: read the text in ranges, or have the operator raise --memory", answers.Largest())
	}
	held := memory.Held(ctx)
	mostBytes = min(held+mostBytes, answers.Largest())
	rendered := false
	renderIfRoom := func() {
		rendered = answers.Enlarge(owner, held, mostBytes)
		if rendered {
			defer answers.Give(owner, mostBytes-held)
			renderAndTrack()
		}
	}
	// Answers that have been sent still count until they are collected. A collection that is under way may miss some.
	for range 3 {
		err := c.InSlot(ctx, length, renderIfRoom)
		if err != nil || rendered {
			return err
		}
		select {
		case <-memory.Collect():
		case <-ctx.Done():
			return node.ErrNoRoomToRead
		}
	}
	return node.ErrNoRoomToRead
}

// TextBytes is about the most that so many code points of a text take.
func TextBytes(t *text.Frozen, length int) int {
	return min(utf8.UTFMax*length, max(length, t.Weight()))
}

// CheckEscaped is for an answer whose text is encoded as JSON all at once. It is given the bytes that this would take.
func (h *Work) CheckEscaped(bytes int) error {
	if most := h.node.Answers().Largest(); bytes > most {
		return problem.New(problem.TooLarge, "this node has the memory to send %d bytes of JSON at once: ask for a range of the text, or have the operator raise --memory", most)
	}
	return nil
}

func EscapedInserts(patches []text.Patch) (bytes int) {
	for _, p := range patches {
		bytes += feed.EscapedLength(p.Insert)
	}
	return bytes
}

func PatchesPiece(patches []text.Patch) memory.Piece {
	inserted := 0
	for _, p := range patches {
		inserted += len(p.Insert)
	}
	return memory.Slice(patches, inserted)
}

// SheetBytes is about the memory that it takes to go through the sheet of a reading, which v has opened.
func SheetBytes(r *replica.Reading, v *stored.Version) int {
	lineFeeds := r.Text.MostLineFeeds(r.At)
	if read.ParagraphBytes*lineFeeds > r.Text.Weight()/2 { // Only then is the true count worth a pass through the version.
		lineFeeds = 0
		for piece := range r.Text.Reader(r.At).Pieces(0, math.MaxInt) {
			lineFeeds += bytes.Count(piece.Text, []byte{'\n'})
		}
	}
	most := r.Text.Weight() + read.ParagraphBytes*(lineFeeds+1)
	if v.IsOfFormat11() { // It is read, built as a sheet, and read again.
		return 3 * most
	}
	return most
}

// BodyPieces count an edit's body for as long as it is on its way to the log.
func BodyPieces(e *text.Edit) []memory.Piece {
	pieces := []memory.Piece{PatchesPiece(e.Patches), PinsPiece(e.Pins), memory.String(e.Before)}
	if v := e.Values; v != nil {
		_, size := v.Size()
		pieces = append(pieces, memory.Slice(v.Looks, 0), memory.Slice(v.Paints, 0), memory.Slice(v.Writes, 0), memory.Object(v, size))
	}
	return pieces
}

// WithStructure counts the memory that some work on a document's structure takes.
func (h *Work) WithStructure(ctx context.Context, mostBytes int, work func() []memory.Piece) error {
	return h.withStructureOn(ctx, Renderers, mostBytes, work)
}

// WithPlan is WithStructure for the plan of an edit.
func (h *Work) WithPlan(ctx context.Context, mostBytes int, work func() []memory.Piece) error {
	return h.withStructureOn(ctx, planners, mostBytes, work)
}

func (h *Work) withStructureOn(ctx context.Context, c cores, mostBytes int, work func() []memory.Piece) error {
	if largest := h.node.Answers().Largest(); mostBytes > 4*largest || memory.Held(ctx) > largest {
		return problem.New(problem.TooLarge, "this node lacks the memory to go through this document's structure: split it, reject its longest suggestions, or have the operator raise --memory")
	}
	return h.RenderingOn(ctx, c, min(mostBytes/16, h.node.Answers().Largest()), mostBytes, work)
}

// PinsPiece counts an edit's pins for as long as it is on its way to the log.
func PinsPiece(pins []text.Pin) memory.Piece {
	data := 0
	for _, pin := range pins {
		data += len(pin.Data)
	}
	return memory.Slice(pins, data)
}
