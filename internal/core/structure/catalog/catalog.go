// Package catalog has what a document's paragraphs and runs may name: its styles and its lists, with those that every document has.
package catalog

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
)

// Store is where a document keeps what its imports defined.
type Store interface {
	// Default gives the style of a paragraph that names none, if an import said which.
	Default() (style string, isImported bool)
	// Record returns some JSON by its name, or nothing.
	Record(name string) string
	// Names returns the rest of each record's name that has a prefix.
	Names(prefix string) []string
}

// The names of records. They are part of the stored format.
const (
	StylePrefix = "style:" // and the ID of a Style
	ListPrefix  = "list:"  // and the ID of a numbering.List
	KeptName    = "kept"
	// ListNamePrefix is followed by the name by which a field may know a list, in lower case. The record is that list's ID.
	ListNamePrefix = "listname:"
)

// Catalog decodes each record when it is first asked for, and is for one goroutine.
type Catalog struct {
	store     Store
	styles    map[string]*Style
	lists     map[string]*numbering.List
	namesakes map[string]string // see StyleFor
}

// Open reads nothing yet.
func Open(store Store) *Catalog { return &Catalog{store: store} }

func (c *Catalog) decode(name string, into any) bool {
	record := c.store.Record(name)
	return record != "" && json.Unmarshal([]byte(record), into) == nil
}

// IsImported reports whether the document came from a file.
func (c *Catalog) IsImported() bool {
	_, isImported := c.store.Default()
	return isImported
}

// DefaultStyle is the ID of the style of a paragraph that names none.
func (c *Catalog) DefaultStyle() string {
	id, _ := c.store.Default()
	return cmp.Or(id, "Normal")
}

// Style returns the default one for "", and an empty one if there is none of that name.
func (c *Catalog) Style(id string) *Style {
	style := c.styles[id]
	if style != nil {
		return style
	}
	style = &Style{}
	switch {
	case id == "":
		style = c.Style(c.DefaultStyle())
	case !c.decode(StylePrefix+id, style) && BuiltInStyles[id] != nil:
		style = BuiltInStyles[id]
	}
	if c.styles == nil {
		c.styles = map[string]*Style{}
	}
	c.styles[id] = style
	return style
}

// Hides is IsHidden for a run with some style, or none, in a paragraph with another. That has the default one if there is none of its name.
func (c *Catalog) Hides(own, textStyle, paragraphStyle string) bool {
	paragraph := c.Style(paragraphStyle)
	if paragraph.Name == "" {
		paragraph = c.Style("")
	}
	return IsHidden(own, textStyle != "" && c.Style(textStyle).Text["hidden"] == "true", paragraph.Text["hidden"] == "true")
}

// StyleFor is the style that a paragraph gets when it is given one. For a built-in style, that is the file's own of the same name,
// if it has one: Word translates IDs but not names, and takes two styles of one name to be the same.
func (c *Catalog) StyleFor(id string) string {
	if BuiltInStyles[id] == nil || !c.IsImported() || c.store.Record(StylePrefix+id) != "" {
		return id
	}
	if c.namesakes == nil {
		c.namesakes = map[string]string{}
		for _, own := range slices.Backward(c.names(StylePrefix, nil)) {
			if style := c.Style(own); !style.ForText {
				c.namesakes[strings.ToLower(style.Name)] = own
			}
		}
		c.namesakes["normal"] = cmp.Or(c.namesakes["normal"], c.DefaultStyle())
	}
	return cmp.Or(c.namesakes[strings.ToLower(BuiltInStyles[id].Name)], id)
}

// List returns nil if there is none of that name.
func (c *Catalog) List(id string) *numbering.List {
	list, known := c.lists[id]
	if known {
		return list
	}
	list = &numbering.List{}
	if !c.decode(ListPrefix+id, list) {
		list = numbering.BuiltInList(id)
	}
	if c.lists == nil {
		c.lists = map[string]*numbering.List{}
	}
	c.lists[id] = list
	return list
}

// ListNamed gives the one that a field names, or nil.
func (c *Catalog) ListNamed(name string) *numbering.List {
	var id string
	if !c.decode(ListNamePrefix+name, &id) {
		return nil
	}
	return c.List(id)
}

// Kept is what the import counted.
func (c *Catalog) Kept() (kept []Kept) {
	c.decode(KeptName, &kept)
	return kept
}

// Styles lists the document's styles and lists, the built-in ones included.
func (c *Catalog) Styles() Styles {
	all := Styles{Word: c.IsImported(), DefaultStyle: c.DefaultStyle(), Kept: c.Kept()}
	for _, id := range c.names(StylePrefix, slices.Collect(maps.Keys(BuiltInStyles))) {
		if c.StyleFor(id) != id {
			continue
		}
		style := c.Style(id)
		view := StyleView{id, style.Name, "paragraph", property.OfParagraph.Look(style.Paragraph), property.OfText.Look(style.Text)}
		if style.ForText {
			view.Kind = "text"
		}
		all.Styles = append(all.Styles, view)
	}
	for _, id := range c.names(ListPrefix, numbering.BuiltInNames()) {
		if list := c.List(id); list != nil {
			all.Lists = append(all.Lists, ListView{id, list.FirstLabels()})
		}
	}
	return all
}

func (c *Catalog) names(prefix string, builtIn []string) []string {
	names := append(c.store.Names(prefix), builtIn...)
	slices.Sort(names)
	return slices.Compact(names)
}
