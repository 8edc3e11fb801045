package operation

import (
	"cmp"
	"encoding/base64"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/grid"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/problem"
)

// A client's slice is stored, and exported, so nothing of it is taken on trust. What is malformed is refused.
// What is well formed, but names something that this document does not have, is dropped and counted.

func malformed(format string, args ...any) error {
	return problem.New(problem.BadRequest, "a slice, a look or a paragraph is malformed: "+format, args...)
}

// The sorts of Dropped that are not kinds.
const (
	droppedFormatting = "formatting"
	droppedStyle      = "style"
	droppedTable      = "table"
	droppedNumbering  = "numbering"
)

// These bound what a client may send. An import stays within them.
const (
	mostKeys    = 2 * vocab.MostNested
	mostIDs     = 16
	longestWord = 256 // a tag, or the ID of an edit
	longestPath = 256 // in containers
)

// A checker reads one slice, look or paragraph.
type checker struct {
	*planner
	isForeign bool              // it comes from another document
	kinds     map[string]string // as the client gives them
	counted   map[string]bool   // the objects and ranges that have been dropped
}

// isForeign is false of the slices of an exact request, whose client has fitted them to this document.
func (p *planner) isForeign(s *Slice) bool {
	return s.Document != p.request.Document && !p.request.IsExact
}

func (o *Object) place() (sheet.Place, error) {
	side := slices.Index(sideNames[:], o.Side)
	if side < 0 || len(o.UnsureBy) > longestWord {
		return sheet.Place{}, malformed("an object's side must be left or right, and its unsure_by the ID of an edit")
	}
	place := sheet.Place{State: sheet.Firm, At: o.At, Side: text.Side(side), Order: int(o.Order), By: o.UnsureBy}
	if o.UnsureBy != "" {
		place.State = sheet.Unsure
	}
	return place, nil
}

func (p *planner) checkSlice(s *Slice) (slice sheet.Slice, err error) {
	c := checker{p, p.isForeign(s), s.Kinds, map[string]bool{}}
	if lines := strings.Count(s.Text, "\n"); len(s.Paragraphs) != lines && s.Paragraphs != nil {
		return slice, malformed("it has %d line ends, and %d paragraphs", lines, len(s.Paragraphs))
	}
	slice.Text = s.Text
	for _, run := range s.Runs {
		look, err := c.look(run.Look)
		if err != nil {
			return slice, err
		}
		slice.Runs = append(slice.Runs, text.Run{Length: run.Length, Look: look})
	}
	for _, o := range s.Objects {
		place, err := o.place()
		if err != nil {
			return slice, err
		}
		if p.request.IsUnseen && p.Base().Place(o.ID).State != sheet.Firm {
			place.State = sheet.Unsure // Only a person takes something off the list by saying where it belongs.
		}
		slice.Objects = append(slice.Objects, sheet.Object{ID: o.ID, Place: place})
	}
	if err := slice.Check(); err != nil {
		return slice, malformed("%v", err)
	}
	slice.Objects = slices.DeleteFunc(slice.Objects, func(o sheet.Object) bool { return !c.has(o.ID, canBeObject) })
	marks := make([]sheet.Mark, len(s.Paragraphs))
	for i, paragraph := range s.Paragraphs {
		if marks[i], err = c.mark(paragraph); err != nil {
			return slice, err
		}
	}
	return restyled(slice, func(look text.Look, isEnd bool) text.Look {
		if isEnd && len(marks) > 0 {
			look, marks = marks[0].On(look), marks[1:]
		}
		return look
	}), nil
}

// canBeObject is false of a header, and of a range that never had markers of its own.
func canBeObject(content sheet.Props) bool {
	kind := content.Get(vocab.KindKey)
	opening, _ := vocab.Parts(content)
	return kind != vocab.Header && kind != vocab.Footer && kind != vocab.Comment && (kind != vocab.Field || len(opening) > 0)
}

func canBeRange(content sheet.Props) bool {
	kind := content.Get(vocab.KindKey)
	return vocab.IsListedRange(kind) || kind == vocab.Wrapper || kind == vocab.Comment
}

// has reports whether the document has an object or a range. If not, it counts one that a person would miss.
func (c checker) has(id sheet.ID, fits func(content sheet.Props) bool) bool {
	if content := c.Content(id); !c.isForeign && content != "" && fits(content) {
		return true
	}
	if kind := c.kinds[string(id)]; !c.counted[string(id)] {
		c.counted[string(id)] = true
		c.drop(cmp.Or(kind, vocab.Embedded))
	}
	return false
}

func (p *planner) drop(kind string) {
	if kind == vocab.SimpleField {
		kind = vocab.Field
	}
	if vocab.IsShown(kind) || vocab.IsListedRange(kind) || kind == vocab.Bookmark || kind == vocab.Comment {
		p.dropped[kind]++
	}
}

func (c checker) look(values Values) (look text.Look, err error) {
	if len(values) > mostKeys {
		return "", malformed("a look has over %d keys", mostKeys)
	}
	def, err := c.def(values[vocab.DefKey], vocab.ForText)
	look = vocab.WithDef(look, def)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		value := values[key]
		switch id, isRange := strings.CutPrefix(key, vocab.RangePrefix); {
		case key == vocab.DefKey || value == "":
		case isRange && (!sheet.ID(id).IsValid() || len(value) > longestWord):
			return "", malformed("%.40q is not a range with its tag", key)
		case isRange && (vocab.KindOf(c.Sheet, sheet.ID(id)) == vocab.Suggestion && !c.isForeign || c.has(sheet.ID(id), canBeRange)):
			look = look.With(key, vocab.DecodeTag(value).Encode())
		case isRange:
		case !property.OfText.Has(key):
			return "", malformed("a look has no key %.40q", key)
		case c.allows(property.OfText, def, key, value):
			look = look.With(key, value)
		}
	}
	return look, err
}

// def takes only one that has been used for the same sort of thing, since an export writes it there unread.
func (c checker) def(name string, use vocab.Use) (property.Def, error) {
	def := vocab.DefOf(text.Look("").With(vocab.DefKey, name))
	if name != "" && def <= 0 {
		return 0, malformed("%.40q is not a definition", name)
	}
	return c.ownDef(def, use), nil
}

func (c checker) ownDef(def property.Def, use vocab.Use) property.Def {
	if def == 0 || c.isForeign {
		return 0
	}
	if !vocab.IsUsed(c.Sheet, def, use) {
		c.dropped[droppedFormatting]++
		return 0
	}
	return def
}

// allows is true of a value that a client could set, or that the definition has. It counts any other.
func (c checker) allows(set property.Set, def property.Def, name, value string) bool {
	known, dropped := c.base.Catalog, ""
	switch {
	case def != 0 && c.base.Definition(def)[name] == value:
	case !set.Allows(name, value):
		dropped = droppedFormatting
	case name == "style" && c.isForeign && known.Style(value).Name == "":
		dropped = droppedStyle
	case name == "list" && value != "none" && (known.List(value) == nil || c.isForeign && numbering.BuiltInList(value) == nil):
		dropped = droppedNumbering
	}
	if dropped != "" {
		c.dropped[dropped]++
	}
	return dropped == ""
}

func (c checker) mark(paragraph Paragraph) (sheet.Mark, error) {
	props, err := c.props(paragraph.Props)
	if len(paragraph.IDs) > mostIDs || slices.ContainsFunc(paragraph.IDs, func(id sheet.ID) bool { return !id.IsValid() }) {
		return "", malformed("a paragraph has up to %d IDs, of letters and digits", mostIDs)
	}
	if c.isForeign && props != "" {
		return sheet.NewMark(c.NewID(), props), err
	}
	var mark sheet.Mark
	for _, id := range paragraph.IDs {
		if !c.isForeign {
			mark = mark.WithID(id)
		}
	}
	return mark.WithProps(props), err
}

func (c checker) props(values Values) (props sheet.Props, err error) {
	def, err := c.def(values[vocab.DefKey], vocab.ForParagraph)
	props = vocab.WithDef(props, def)
	for _, key := range slices.Sorted(maps.Keys(values)) {
		switch value := values[key]; {
		case key == vocab.DefKey || value == "" || key == vocab.DoubtKey && c.isForeign:
		case key == vocab.PathKey:
			path, ok := c.path(value)
			if !ok {
				return "", malformed("a paragraph's %q is not a path of tables, rows and cells", key)
			}
			props = props.With(key, vocab.EncodePath(path))
		case key == vocab.DoubtKey && len(value) <= longestWord:
			props = props.With(key, value)
		case !property.OfParagraph.Has(key):
			return "", malformed("a paragraph cannot have that %.40q", key)
		case !c.allows(property.OfParagraph, def, key, value):
		case key == "style" && c.isForeign:
			props = props.With(key, c.base.Catalog.StyleFor(value))
		default:
			props = props.With(key, value)
		}
	}
	return props, err
}

// path keeps the shape of another document's tables, and nothing else of them.
func (c checker) path(value string) (path []grid.Container, ok bool) {
	encoded, err := base64.RawURLEncoding.DecodeString(value)
	path = vocab.PathOf(sheet.Props("").With(vocab.PathKey, string(encoded)))
	if err != nil || len(path) > longestPath || vocab.EncodePath(path) != string(encoded) || !grid.IsValid(path) {
		return nil, false
	}
	for i := range path {
		path[i].Def = c.ownDef(path[i].Def, vocab.ForContainer(path[i].Kind))
	}
	return slices.DeleteFunc(path, func(step grid.Container) bool { return step.Kind == grid.BlockWrapper && step.Def == 0 }), true
}
