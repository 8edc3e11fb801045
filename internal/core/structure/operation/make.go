package operation

import (
	"cmp"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A link or a reference never changes its target: it is replaced by a new one. So whatever takes back a look takes that back too.

// linkColor is the one that Word gives.
const linkColor = "0563C1"

const longestAddress = 2000

func checkAddress(address string) error {
	u, err := url.Parse(address)
	isOdd := func(r rune) bool { return r == '"' || r == '\\' || unicode.IsSpace(r) || !unicode.IsGraphic(r) }
	if err == nil && len(address) <= longestAddress && !strings.ContainsFunc(address, isOdd) {
		if (u.Scheme == "https" || u.Scheme == "http") && u.Host != "" || (u.Scheme == "mailto" || u.Scheme == "tel") && u.Opaque != "" {
			return nil
		}
	}
	return problem.New(problem.BadRequest, "a link's target must begin with https://, http://, mailto: or tel:, "+
		"and have up to %d bytes, with no space, quotation mark or backslash", longestAddress)
}

// makeObject is for an exact request, whose slices, looks and puts then name it. It does nothing if the document has that ID already.
func (p *planner) makeObject(op Operation) error {
	id := sheet.ID(op.ID)
	// A file's objects have digits or an I, and its paragraphs a P. An export would take such an ID for one of those.
	if !id.IsValid() || op.ID != strings.ToLower(op.ID) || !unicode.IsLetter(rune(op.ID[0])) {
		return problem.New(problem.BadRequest, "make needs an id of small letters and digits, which begins with a letter")
	}
	if p.Content(id) != "" {
		return nil
	}
	switch op.Kind {
	case vocab.Link:
		p.SetContent(id, vocab.NewLink(p.Plan, op.Target, op.Text))
		return checkAddress(op.Target)
	case vocab.Bookmark:
		p.SetContent(id, vocab.NewBookmark(id))
	case "reference":
		p.SetContent(id, vocab.NewReference(p.Plan, sheet.ID(op.Target), op.Text, false))
	default:
		return p.makeNote(id, op)
	}
	return nil
}

func (p *planner) makeNote(id sheet.ID, op Operation) error {
	kind := cmp.Or(op.Kind, vocab.Footnote)
	if !vocab.IsNote(kind) {
		return problem.New(problem.BadRequest, "%s cannot have the kind %.40q: docs/structure.md lists them", op.Op, kind)
	}
	words, err := noteWords(op.Text)
	p.work += workPerThing * len(p.Named(vocab.NoteName(kind, false)))
	p.SetContent(id, vocab.NewNote(p.Sheet, kind, words))
	return err
}

// addNote puts it behind any others there.
func (p *planner) addNote(op Operation) error {
	id, place := p.NewID(), sheet.Place{State: sheet.Firm, At: op.At, Side: text.Left}
	if p.isLineStart(op.At) {
		place.Side = text.Right
	}
	for _, other := range p.Objects(op.At, op.At) {
		place.Order, p.work = max(place.Order, other.Order+1), p.work+workPerThing
	}
	p.SetPlace(id, place)
	return p.makeNote(id, op)
}

// addLink takes its words out of any other link.
func (p *planner) addLink(op Operation) error {
	words := p.Text(op.From, op.To)
	if strings.TrimSpace(words) == "" || strings.Contains(words, "\n") {
		return problem.New(problem.OutOfRange, "a link needs some words of one paragraph: give from and to")
	}
	if err := cmp.Or(checkAddress(op.Target), p.spend(0, workPerThing*len(words))); err != nil {
		return err
	}
	for _, r := range vocab.Ranges(p.Sheet, op.From, op.To) {
		if vocab.IsLink(p.Content(r.ID)) {
			p.Paint(r.From, r.To, vocab.RangeKey(r.ID), "")
			p.emptied[r.ID] = true
		}
	}
	id := p.NewID()
	p.SetContent(id, vocab.NewLink(p.Plan, op.Target, words))
	p.SetPlace(id, sheet.Place{State: sheet.Loose, By: vocab.NoEdit})
	p.Paint(op.From, op.To, vocab.RangeKey(id), vocab.Tag{Order: vocab.LinkOrder}.Encode())
	p.Paint(op.From, op.To, "underline", "true")
	p.Paint(op.From, op.To, "color", linkColor)
	return nil
}

// addReference bookmarks the clause at once. The number is written with the other splices.
func (p *planner) addReference(op Operation, number string) error {
	switch {
	case number == "":
		return problem.New(problem.OutOfRange, "the paragraph at %d has no number to refer to: give an offset in a numbered clause as at", op.At)
	case strings.Contains(p.Text(op.From, op.To), "\n"):
		return problem.New(problem.OutOfRange, "a reference can replace words of only one paragraph")
	}
	bookmark, id := p.NewID(), p.NewID()
	p.SetContent(bookmark, vocab.NewBookmark(bookmark))
	p.placeBookmark(bookmark, p.lineAt(op.At).From)
	p.SetContent(id, vocab.NewReference(p.Plan, bookmark, number, number != p.current().PlaceInList(op.At).InFull()))
	p.splices = append(p.splices, splice{from: op.From, to: op.To, refers: id})
	return p.spend(1, op.To-op.From)
}

// writeReference returns the words that it has replaced. It looks like the first of them, and lies in whatever lies around them.
func (p *planner) writeReference(s splice, copier *copier) (deleted sheet.Slice) {
	like := s.from
	if s.from == s.to && !p.isLineStart(s.from) {
		like--
	}
	words := sheet.Words(p.Content(s.refers).Get(vocab.TextKey), vocab.Formatting(p.LookAt(like)))
	if s.from < s.to {
		deleted = p.takeOut(s)
	}
	p.Replace(s.from, s.from, copier.adapt(words, s.from, s.from))
	p.Paint(s.from, s.from+words.Len(), vocab.RangeKey(s.refers), vocab.Tag{Order: vocab.ReferenceOrder}.Encode())
	p.SetPlace(s.refers, sheet.Place{State: sheet.Loose, By: vocab.NoEdit})
	return deleted
}

// confirmReferences has the new ones follow their clauses from now on. That depends on their paragraphs' words, so it comes last.
// The other references there go on following theirs.
func (p *planner) confirmReferences() {
	written := slices.DeleteFunc(p.splices, func(s splice) bool { return s.refers == "" })
	if len(written) == 0 {
		return
	}
	before := p.patched.fields // as addReference read them
	p.patched = nil
	for _, s := range written {
		p.confirmField(s.refers)
	}
	for _, id := range slices.Sorted(maps.Keys(before)) {
		if was, pieces := before[id][0], p.current().fields[id]; len(pieces) == 1 && was.IsInItsSetting() && !pieces[0].IsInItsSetting() {
			was.Tag.Setting = p.current().CheckedTag(pieces[0], "").Setting
			p.tag(pieces[0], was.Tag.Encode())
		}
	}
}
