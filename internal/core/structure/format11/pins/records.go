package pins

import (
	"iter"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/catalog"
	"quillmesh.dev/quillmesh/internal/core/structure/property"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// This file gives package format11 what an import recorded, and no view shows.

// AllPins yields those that hold a text's structure, whether or not they still decide anything.
func AllPins(t Text) iter.Seq[text.PlacedPin] {
	return t.Pins(0, t.Len(), Kinds|text.KindsOf(kindStandIn))
}

// Catalog is what the import recorded.
func (d *Document) Catalog() Catalog {
	c := Catalog{Styles: map[string]*Style{}, Lists: map[string]*List{}, Sections: d.recordedSections(), PackageBytes: d.PackageBytes()}
	c.DefaultStyle, _ = d.defs.Default()
	d.defs.named(catalog.KeptName, &c.Kept)
	for _, id := range d.defs.Names(stylePrefix) {
		c.Styles[id] = d.style(id)
	}
	for _, id := range d.defs.Names(listPrefix) {
		c.Lists[id] = d.list(id)
	}
	for _, source := range d.defs.Names(breakPrefix) {
		c.Breaks = append(c.Breaks, property.Numbers(source)...)
	}
	return c
}

// NoteReferences decodes ItemReferences.
func NoteReferences(encoded string) (all []NoteReference) {
	for data := fields(encoded); data != ""; {
		all = append(all, NoteReference{data.int(), data.text(), data.text()})
	}
	return all
}

// FieldRecord is what is known of a field besides its words.
type FieldRecord struct {
	// Start is the Order of its first item. For one in a note it is that of the note, and Index counts that note's references from 1.
	Start, Index int

	HasFingerprint bool
	IsRetyped      bool // its words are a person's
	HasLostSetting bool // it may no longer be a reference
	IsOutOfDate    bool
	HadTarget      bool // the import had the bookmark that it names
	// Imported is its target's label at the import, and Shortest the form of that which would do. Either may be unknown.
	Imported, Shortest string
	// IsUpdated means that somebody has asked for all references to be brought up to date.
	IsUpdated bool
}

// FieldRecords has one for each field of the text, and of its notes.
func (d *Document) FieldRecords() (records []FieldRecord) {
	items, r, bookmarks := d.Items(0, d.text.Len()), d.newResolver(), d.importedBookmarks()
	isUpdated := d.referencesUpdated()
	add := func(f *Field, record FieldRecord) {
		name := strings.TrimPrefix(f.Target, "#")
		record.IsOutOfDate, record.HadTarget, record.IsUpdated = f.Value != "", bookmarks[name], isUpdated
		record.Imported, record.Shortest = d.labelsAtImport()[VerbOf(f.code)+" "+name], d.labelsAtImport()[f.name()]
		if f.targetKey != "" && r.isAsImported(f) {
			record.Imported = f.number.Label()
		}
		isCounted := f.targetKey != "" && f.inNote == nil && d.labelsAtImport()[miscountedKey(f)] == ""
		if VerbOf(f.code) == "NOTEREF" && record.Shortest == "" && isCounted && d.countsNotesOtherwise() {
			record.Shortest = f.number.Label()
		}
		records = append(records, record)
	}
	for _, f := range fieldsOf(items) {
		f.Edited = r.isEdited(&f)
		r.resolve(&f)
		add(&f, FieldRecord{Start: f.start, HasFingerprint: len(r.fingerprintsOf(&f)) > 0, IsRetyped: f.Edited, HasLostSetting: r.hasLostSetting(&f)})
	}
	for _, f := range d.fieldsInNotes(items) {
		add(&f, FieldRecord{Start: f.End, Index: f.indexInNote + 1, HasFingerprint: true})
	}
	return records
}

// importedBookmarks has the names of those that have since gone too.
func (d *Document) importedBookmarks() map[string]bool {
	names := map[string]bool{}
	for def := contents + 1; d.defs.entry(def) != ""; def++ {
		if d.defs.value(def, ItemType) == Bookmark {
			names[d.defs.value(def, ItemTarget)] = true
		}
	}
	return names
}
