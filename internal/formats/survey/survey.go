// Package survey finds how two Word files differ, apart from what a reply takes over: their words, and some of their formatting.
//
// It reads each file with all changes accepted, and makes a fact of every element and attribute that applies to a character, known to us or not.
// Then it compares the facts of the characters that both files have. A difference passes only if saving.go says that saving a file causes it.
package survey

import (
	"cmp"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/collate"
	"quillmesh.dev/quillmesh/internal/ooxml"
	"quillmesh.dev/quillmesh/internal/ooxml/story"
)

// File is one that has been read without an error. It is for one goroutine.
type File struct {
	*ooxml.Archive
	Styles story.Styles
	// Stored gives the value to which a control is bound, or else something that changes whenever that does.
	Stored func(binding *ooxml.Node) (value string, isExact bool)
	Afford ooxml.Afford
	// IsOurs is for the file that was sent. What anyone else has inserted there is still to be decided, with all that it has.
	IsOurs func(author string) bool

	main    string
	related []ooxml.Relationship
	editor  string // the program that says it has saved the file
	styles
	notes   map[[2]string]string // their XML, by kind and ID
	links   map[string]map[string]ooxml.Relationship
	digests map[string]uint64 // by part
	err     error
}

// Text is a body with its notes, or a header or a footer.
type Text struct {
	collate.Text
	spans    []span
	sections []*facts
	whole    *facts       // of the file
	struck   map[use]bool // see noteStruck
	editor   string
	isOurs   func(author string) bool
}

// A span is some bytes of a Text that have the same facts.
type span struct {
	end int
	setting
}

// A setting is what the elements around a character say of it.
type setting struct {
	of         [subjects]*facts
	where      string
	insertedBy string // the author of a tracked change
	// isUnread means that the comparison of words does not see it.
	isUnread bool
}

// What facts can be about.
const (
	ofRun = iota
	ofField
	ofWrapper
	ofObject
	ofParagraph // Only its end has these,
	ofCell
	ofRow
	ofTable // up to here.
	subjects
)

// These stand in a Text for an object, and for the end of a paragraph within an object or a note.
const object, innerEnd = "\ufffc", "\u2029"

// Body must be called before Part.
func (f *File) Body() (*Text, error) {
	f.main, f.related, f.err = f.Main()
	f.notes, f.links = map[[2]string]string{}, map[string]map[string]ooxml.Relationship{}
	top, _ := f.Relationships("")                                        // Main has read them.
	_ = f.Each(partOf(top, "extended-properties"), func(n *ooxml.Node) { // Properties that cannot be read name no editor.
		if n.Local() == "Application" || n.Local() == "AppVersion" {
			f.editor += n.Text()
		}
	})
	f.digests = map[string]uint64{}
	f.readStyles()
	for _, kind := range []string{"footnotes", "endnotes"} {
		f.each(kind, func(n *ooxml.Node) { f.notes[[2]string{n.Name, n.Attr("id")}] = n.Raw })
	}
	t := f.read("body", f.main)
	t.whole.values["theme"] = strconv.FormatUint(f.digestOf(partOf(f.related, "theme")), 36)
	f.each("settings", func(n *ooxml.Node) {
		if !idleSettings[n.Local()] {
			t.whole.values.add("settings ", n)
		}
	})
	return t, f.err
}

// Part reads a header or a footer. One that is not there is empty.
func (f *File) Part(kind, name string) (*Text, error) {
	t := f.read(kind, name)
	return t, f.err
}

func partOf(related []ooxml.Relationship, kind string) string {
	for _, r := range related {
		if r.Type == kind {
			return r.Target
		}
	}
	return ""
}

// each visits copies of the children of a part, which may be kept.
func (f *File) each(kind string, visit func(*ooxml.Node)) {
	const treeBytes = 4 // for each byte of its XML
	f.err = cmp.Or(f.err, f.Each(partOf(f.related, kind), func(n *ooxml.Node) {
		if f.Afford(treeBytes * len(n.Raw)) {
			visit(ooxml.Scan(strings.Clone(n.Raw), n.Prefix()).Next())
		}
	}))
}

func (f *File) relationship(part, id string) (r ooxml.Relationship, found bool) {
	if f.links[part] == nil {
		all, err := f.Relationships(part)
		f.links[part], f.err = map[string]ooxml.Relationship{}, cmp.Or(f.err, err)
		for _, r := range all {
			f.links[part][r.ID] = r
		}
	}
	r, found = f.links[part][id]
	return r, found
}

func setOf(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}
