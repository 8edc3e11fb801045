package read

import (
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Release 0.3 recorded no reference in a header or a text box, and none that is locked. Those are only in the XML, where a caller must find them.

// Unrecorded is such a reference, which reads as if it stood at an offset.
type Unrecorded struct {
	Code, Words string
	IsLocked    bool
	At          int
}

// UnrecordedPrefix begins the ID of such an item.
const UnrecordedPrefix = "unrecorded-"

func (d *Document) fieldOf(u Unrecorded) Field {
	content := sheet.Props("").With(vocab.KindKey, vocab.Field).With(vocab.TargetKey, u.Code)
	if u.IsLocked {
		content = content.With(vocab.LockedKey, "true")
	}
	f := describe(vocab.Range{To: len([]rune(u.Words))}, content)
	f.words = u.Words
	d.resolve(&f, u.At)
	return f
}

// Renumbered gives what one should read, or "" if it is right or that cannot be told.
func (d *Document) Renumbered(u Unrecorded) string { return d.fieldOf(u).Value }

// unrecordedToCheck leaves out those whose bookmark the file never had. An ID names what the words depend on, so a confirmation lasts only as long as that.
func (d *Document) unrecordedToCheck(all []Unrecorded) (items []Item) {
	for _, u := range all {
		f := d.fieldOf(u)
		id := UnrecordedPrefix + vocab.Fingerprint(u.Code+"\n"+u.Words+"\n"+f.label+"\n"+string(f.Reason))
		if f.Reason != "" && len(d.Sheet.Named(vocab.BookmarkName(f.bookmark))) > 0 && d.Sheet.Value(confirmationOf(id)) == "" {
			items = append(items, Item{ID: id, Kind: Reference, State: sheet.Unsure.String(), At: &u.At, Text: u.Words, Reason: f.Reason, Value: f.proposal})
		}
	}
	return items
}

func confirmationOf(unrecorded string) string {
	return vocab.CitedPrefix + "/" + vocab.Fingerprint(unrecorded)
}

// ConfirmUnrecorded takes such an item off the list, or a doubt.
func ConfirmUnrecorded(p *sheet.Plan, id string) { p.SetValue(confirmationOf(id), "1") }
