package reviews

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/operation"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/stored"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// SuggestedFormat is what a suggestion sets on words that it keeps, or on the paragraph that ends at From.
type SuggestedFormat struct {
	From      int              `json:"from"`
	To        int              `json:"to"`
	Look      operation.Values `json:"look,omitempty" jsonschema:"the keys that change; an empty value removes one"`
	Paragraph operation.Values `json:"paragraph,omitempty" jsonschema:"likewise, for the paragraph that ends at from"`
}

// SuggestedObject is a note, a picture, a link or the like that a suggestion adds, moves or removes.
type SuggestedObject struct {
	ID     sheet.ID `json:"id"`
	Kind   string   `json:"kind"`
	Change string   `json:"change" jsonschema:"added, moved or removed"`
	Text   string   `json:"text,omitzero" jsonschema:"the words of a note that it adds, or the address of a link"`
}

// Beneath is the suggestion from whose new words another deletes some.
type Beneath struct {
	ID  string `json:"id"`
	At  int    `json:"at" jsonschema:"the offset in its new words"`
	Old string `json:"old"`
}

// InPart says where a suggestion lies in its note, header or footer.
type InPart struct {
	ID   sheet.ID `json:"id" jsonschema:"that of the note"`
	Text string   `json:"text" jsonschema:"its old words, with up to 200 characters of the part on each side"`
	At   int      `json:"at" jsonschema:"where they begin in text"`
}

const quotedBeside = 200

// quote is for a suggestion in a part, whose pins lie at an offset.
func (item *Suggestion) quote(ctx context.Context, part *vocab.PartChange, s *sheet.Sheet, at int) {
	content := s.Content(part.Holder)
	var q vocab.Quotation
	if item.Cut = ctx.Err() != nil; !item.Cut {
		q = part.Quote(s, vocab.SliceOf(content))
	}
	if mark := s.Place(part.Holder); mark.State.IsPlaced() {
		at = mark.At
	}
	_, before := sheet.CutRunes(q.Before, utf8.RuneCountInString(q.Before)-quotedBeside)
	after, _ := sheet.CutRunes(q.After, quotedBeside)
	item.Part, item.In = content.Get(vocab.KindKey), &InPart{part.Holder, before + q.Old + after, utf8.RuneCountInString(before)}
	item.Patches = []SuggestedPatch{{At: at, Old: q.Old, New: q.New}}
}

// quoteWholeNote lists a reply's change that only adds a note, or only removes one, as a change in that note.
func (item *Suggestion) quoteWholeNote(s *review.Suggestion, v *stored.Version) {
	g := s.Guards[0]
	if !item.Theirs || len(item.Patches) > 0 || g.Tracked == nil || len(g.Tracked.Removed)+len(g.Tracked.Inserted.Objects) != 1 {
		return
	}
	patch, ids := SuggestedPatch{At: g.From + g.Offset}, g.Tracked.Removed
	words := &patch.Old
	if len(ids) == 0 {
		ids, words = []sheet.ID{g.Tracked.Inserted.Objects[0].ID}, &patch.New
	}
	if content := v.Sheet().Content(ids[0]); vocab.IsNote(content.Get(vocab.KindKey)) {
		*words = strings.TrimSpace(vocab.Agreed(v.Sheet(), content).Text)
		item.Part, item.In, item.Patches = content.Get(vocab.KindKey), &InPart{ID: ids[0], Text: patch.Old}, []SuggestedPatch{patch}
	}
}

func itemOf(s *review.Suggestion) Suggestion {
	item := Suggestion{Byline: BylineOf(s.ID, s.Author, s.UnixMS), State: Pending, Reason: s.Reason, Theirs: s.IsFromReply(), Untracked: s.IsUntracked()}
	if s.Outdated {
		item.State = Outdated
	}
	for _, c := range s.Changes() {
		item.Patches = append(item.Patches, SuggestedPatch{At: c.At, Old: c.Old, New: c.New})
	}
	if len(item.Patches) == 0 && s.Outdated {
		item.At = s.Span().From
	}
	if s.On != "" {
		item.On = &Beneath{s.On, s.Within, s.Guards[0].Words}
	}
	return item
}

// mostDescribed bounds the characters that are read to describe one suggestion, since each of its patches may lie in one endless line.
const mostDescribed = 4 * MaxGuardedBytes

// describe adds what accepting a suggestion would do besides changing words.
func (item *Suggestion) describe(s *review.Suggestion, base *sheet.Sheet, doc string) {
	item.Cut = !base.Within(mostDescribed, func(base *sheet.Sheet) {
		p := s.Plan(base, 0)
		item.describeWords(p, doc)
		item.describeKeptWords(p)
		item.describeParagraphs(p, s.Guards)
		item.describeObjects(p)
	})
}

func (item *Suggestion) describeWords(p *sheet.Plan, doc string) {
	shift := 0
	for i, patch := range item.Patches {
		from, length := patch.At+shift, utf8.RuneCountInString(patch.New)
		slice := p.Slice(from, from+length)
		if len(slice.Objects) > 0 || slices.ContainsFunc(slice.Runs, func(run text.Run) bool { return run.Look != "" }) {
			item.Patches[i].Slice = withoutHiddenWords(operation.SliceOf(p.Sheet, doc, from, from+length))
		}
		shift += length - utf8.RuneCountInString(patch.Old)
	}
}

func (p SuggestedPatch) addsParagraphs() bool { return p.Old == "" && strings.HasSuffix(p.New, "\n") }

func (item *Suggestion) addsParagraphs() bool {
	return item.State == Pending && item.Part == "" && slices.ContainsFunc(item.Patches, SuggestedPatch.addsParagraphs)
}

// additions gives the new paragraphs that may have labels.
func (item *Suggestion) additions(s *review.Suggestion, base *sheet.Sheet) (all []read.Addition) {
	base.Within(mostDescribed, func(base *sheet.Sheet) {
		p, shift := s.Plan(base, 0), 0
		for i, patch := range item.Patches {
			from, length := patch.At+shift, utf8.RuneCountInString(patch.New)
			shift += length - utf8.RuneCountInString(patch.Old)
			if !patch.addsParagraphs() {
				continue
			}
			var props []sheet.Props
			for paragraph := range p.Paragraphs(from, from+length-1) {
				props = append(props, paragraph.Props())
			}
			if slices.ContainsFunc(props, func(one sheet.Props) bool { return one != "" }) {
				all = append(all, read.Addition{At: patch.At, Props: props, Labels: &item.Patches[i].Labels})
			}
		}
	})
	return all
}

// withoutHiddenWords is for a list that agents read.
func withoutHiddenWords(slice operation.Slice) *operation.Slice {
	for i := range slice.Objects {
		slice.Objects[i].Holds = nil
	}
	return &slice
}

func (item *Suggestion) describeKeptWords(p *sheet.Plan) {
	values := p.Emit(text.Editing).Values
	if vocab.SpareComments(p.Sheet, values); values == nil {
		return
	}
	for _, paint := range values.Paints {
		onlyRetags := strings.HasPrefix(paint.Key, vocab.RangePrefix) && paint.Value != "" && p.Base().LookAt(paint.From).Get(paint.Key) != ""
		if paint.Key < sheet.FirstKey || onlyRetags {
			continue
		}
		if last := len(item.Formats) - 1; last >= 0 && item.Formats[last].From == paint.From && item.Formats[last].To == paint.To {
			item.Formats[last].Look[paint.Key] = paint.Value
		} else {
			item.Formats = append(item.Formats, SuggestedFormat{From: paint.From, To: paint.To, Look: operation.Values{paint.Key: paint.Value}})
		}
	}
}

// describeParagraphs looks at those whose ends are guarded and kept. A suggestion changes no others.
func (item *Suggestion) describeParagraphs(p *sheet.Plan, guards []review.Guard) {
	base, patches, shift := p.Base(), item.Patches, 0
	for _, g := range guards {
		for line := range base.Paragraphs(g.From, g.To) {
			if line.To >= g.To && g.To < base.Len() {
				break
			}
			for ; len(patches) > 0 && patches[0].end() <= line.To; patches = patches[1:] {
				shift += patches[0].At + utf8.RuneCountInString(patches[0].New) - patches[0].end()
			}
			if len(patches) > 0 && patches[0].At <= line.To {
				continue
			}
			is, changed := p.ParagraphAt(line.To+shift), operation.Values{}
			for name := range sheet.Changes(line.Props(), is.Props()) {
				changed[name] = operation.ParagraphOf(is.Mark).Props[name]
			}
			if len(changed) > 0 {
				item.Formats = append(item.Formats, SuggestedFormat{From: line.To, To: min(line.To+1, base.Len()), Paragraph: changed})
			}
		}
	}
}

func (p SuggestedPatch) end() int { return p.At + utf8.RuneCountInString(p.Old) }

func (item *Suggestion) describeObjects(p *sheet.Plan) {
	for _, id := range p.Placed() {
		object := SuggestedObject{ID: id, Kind: vocab.KindOf(p.Sheet, id)}
		was, is := p.Base().Place(id).State, p.State(id)
		switch {
		case !vocab.IsShown(object.Kind) && !vocab.IsListedRange(object.Kind), was == is && !is.IsPlaced():
			continue
		case is == sheet.Gone || was.IsPlaced() && !is.IsPlaced():
			object.Change = "removed"
		case was.IsPlaced():
			object.Change = "moved"
		default:
			object.Change = "added"
		}
		if object.Change != "moved" {
			if content := cmp.Or(p.Content(id), p.Base().Content(id)); vocab.IsNote(object.Kind) {
				object.Text = strings.TrimSpace(vocab.Agreed(p.Sheet, content).Text)
			} else if object.Kind == vocab.Link || object.Kind == vocab.Field {
				object.Text = strings.TrimSpace(content.Get(vocab.TargetKey))
			}
		}
		item.Objects = append(item.Objects, object)
	}
}
