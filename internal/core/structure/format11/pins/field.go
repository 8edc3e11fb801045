package pins

import (
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Field is a stretch of text that is more than its words.
type Field struct {
	From     int    `json:"from"`
	To       int    `json:"to"`
	Kind     string `json:"kind" jsonschema:"reference, link, control or field"`
	Target   string `json:"target,omitzero"`
	TargetAt *int   `json:"target_at,omitzero" jsonschema:"where the bookmark that it names is"`
	Value    string `json:"value,omitzero" jsonschema:"what a reference should read, if its text is out of date"`

	// Edited means that someone has changed its words, which nothing may then overwrite. End is the Order of its last item.
	Edited bool `json:"-"`
	End    int  `json:"-"`

	start     int                 // the Order of its first item
	imported  string              // its ItemWords
	code      string              // of a field proper
	targetKey string              // of a reference to a number
	number    numbering.Reference // likewise

	inNote      *NoteReference // nil for a field of the text. Otherwise From and End are those of the note's mark
	indexInNote int
}

// fieldsOf matches the items that open and close fields. It leaves out any that lack one of them.
func fieldsOf(items []Item) (found []Field) {
	var open, wrappers []Field
	for _, it := range items {
		top := len(open) - 1
		switch kind := it.Type(); {
		case kind == FieldStart:
			open = append(open, Field{From: -1, Kind: "field", start: it.Order})
		case OpensWrapper(kind):
			wrappers = append(wrappers, wrapperField(it))
		case kind == WrapperEnd && len(wrappers) > 0:
			f := wrappers[len(wrappers)-1]
			wrappers = wrappers[:len(wrappers)-1]
			f.To, f.End, f.imported = it.At, it.Order, it.Props[ItemWords]
			if f.Kind != Wrapper {
				found = append(found, f)
			}
		case top < 0:
		case kind == FieldCode:
			open[top].code = JoinCode(open[top].code, it.Props[ItemText])
		case kind == FieldResult:
			open[top].From = it.At
		case kind == FieldEnd:
			f := open[top]
			open = open[:top]
			f.To, f.End, f.imported = it.At, it.Order, it.Props[ItemWords]
			if f.From >= 0 {
				found = append(found, f)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b Field) int { return a.From - b.From })
	return found
}

func wrapperField(it Item) Field {
	f := Field{From: it.At, start: it.Order, Kind: it.Type(), Target: JoinCode("", it.Props[ItemTarget])}
	if f.Kind == SimpleField {
		f.Kind, f.code = "field", f.Target
	}
	return f
}

// isEdited is false of a field with no fingerprint, and of words that update_references wrote.
func (r resolver) isEdited(f *Field) bool {
	prints := r.fingerprintsOf(f)
	return len(prints) > 0 && (f.To-f.From > LongestFingerprinted || !slices.Contains(prints, Fingerprint(r.text.Text(f.From, f.To))))
}

// fingerprintsOf gives those of the words that update_references wrote into a field, or else that of the import's, if it has one.
func (r resolver) fingerprintsOf(f *Field) (prints []string) {
	for _, written := range r.written {
		if print := written[strconv.Itoa(f.End)]; print != "" {
			prints = append(prints, print)
		}
	}
	if len(prints) == 0 && f.imported != "" {
		return []string{f.imported}
	}
	return prints
}

// importedLabels is the key, in the contents, of the resolver's imported.
const importedLabels = "labels"

type resolver struct {
	*Document
	bookmarks map[string]int // index in the landmarks
	// imported has the label that each bookmark had at the import. While it has that label, the references to it
	// are left as they read, right or wrong, unless somebody has asked for them all to be updated.
	imported Props
	written  []Props // fingerprints by a field's End. Only concurrent updates leave several sets.
}

func (d *Document) newResolver() resolver {
	r := resolver{Document: d, bookmarks: make(map[string]int, len(d.allLandmarks()))}
	if !d.referencesUpdated() {
		r.imported = d.labelsAtImport()
	}
	for pin := range d.text.Pins(0, 0, text.KindsOf(kindUpdated)) {
		data := fields(pin.Data)
		r.written = append(r.written, data.props())
	}
	for i, it := range d.allLandmarks() {
		if name := d.defs.value(it.def, ItemTarget); name != "" {
			r.bookmarks[name] = i
		}
	}
	return r
}

func (d *Document) labelsAtImport() Props {
	return d.defs.get(Def(d.defs.get(contents).Number(importedLabels)))
}

func (d *Document) referencesUpdated() bool {
	for range d.text.Pins(0, 0, text.KindsOf(kindUpdated)) {
		return true
	}
	return false
}

// noteLabels numbers the notes, and gives their labels by Order.
func (d *Document) noteLabels() map[int]string {
	if d.notes != nil {
		return d.notes
	}
	d.notes = map[int]string{}
	counter := vocab.NoteCounter{Sections: d.sections()}
	for _, it := range d.allLandmarks() {
		if kind := d.defs.value(it.def, ItemType); kind != Bookmark {
			d.notes[it.Order] = counter.Next(it.At, kind, d.defs.value(it.def, ItemLabel), d.defs.value(it.def, ItemFormat))
		}
	}
	return d.notes
}

func (r resolver) resolve(f *Field) {
	words := strings.Fields(f.code)
	verb := ""
	if len(words) > 1 {
		verb = strings.ToUpper(words[0])
	}
	bookmark := ""
	switch {
	case verb == "REF" || verb == "NOTEREF":
		bookmark = strings.Trim(words[1], `"`)
		f.Kind, f.Target = "reference", bookmark
	case verb == "HYPERLINK" && words[1] != `\l`:
		f.Kind, f.Target = Link, strings.Trim(words[1], `"`)
	case f.Kind == "field":
		f.Target = strings.TrimSpace(f.code)
	case f.Kind == Link && strings.HasPrefix(f.Target, "#"):
		bookmark = f.Target[1:]
	}
	i, found := r.bookmarks[bookmark]
	if bookmark == "" || !found {
		return
	}
	at := r.landmarks[i].At
	f.TargetAt = &at
	if f.Kind != "reference" || f.From == f.To || f.To-f.From > numbering.LongestReference || numbering.IsSpelledOut(f.code) {
		return
	}
	var forms []string
	tooShort, l := 0, r.allLabels()[r.IndexAt(at)]
	if RefersToNumber(f.code) && l.IsNumber() {
		forms, tooShort = numbering.FormsFor(l, r.allLabels()[:r.IndexAt(f.From)+1], words)
	} else if verb == "NOTEREF" {
		forms = r.noteAfter(i)
	}
	if len(forms) == 0 {
		return
	}
	f.targetKey = verb + " " + bookmark
	f.number = numbering.Reference{
		Code: words, Words: r.wordsOf(f), Target: l, Forms: forms, TooShort: tooShort,
		Imported: r.labelsAtImport()[f.targetKey], Shortest: r.labelsAtImport()[f.name()],
	}
	// A note that came with a tracked change has no record of whether the file counted as we do.
	mayBeMiscounted := f.inNote != nil && verb == "NOTEREF" && f.number.Shortest == "" && r.countsNotesOtherwise()
	if f.Edited || mayBeMiscounted || r.labelsAtImport()[miscountedKey(f)] != "" {
		return
	}
	f.Value, _ = f.number.Renumbered(r.isAsImported(f))
	present, _ := numbering.CutPosition(f.number.Words, words)
	// An import of format 8 has no fingerprints. Any number but the one that the clause had then may be a person's.
	if f.Value != "" && len(r.fingerprintsOf(f)) == 0 && !isFormOf(present, r.labelsAtImport()[f.targetKey]) {
		f.Value, f.Edited = "", true
	}
}

func (r resolver) isAsImported(f *Field) bool {
	imported := r.imported[f.targetKey]
	return f.number.Label() == imported || f.inNote == nil && r.labelsAtImport()[settingKey(f)] == "" && runTogether(f.number.Forms) == imported
}

// runTogether gives the fullest of a label's forms as imports recorded it before format 11, with nothing between its levels.
func runTogether(forms []string) string {
	label := forms[0]
	for i, form := range forms[1:] {
		label = strings.TrimRight(strings.TrimSuffix(form, forms[i]), ". ") + label
	}
	return label
}

// miscountedKey marks a reference to a note that the file did not number as we do. Its notes may start again on each page.
func miscountedKey(f *Field) string { return "miscounted " + f.name() }

// isFormOf reports whether a reference reads as a label, or as its last parts in brackets.
func isFormOf(reference, label string) bool {
	reference, label = numbering.BareNumber(reference), numbering.BareNumber(label)
	withoutStops := strings.ReplaceAll(reference, ".", "") // as format 8 recorded "2.b"
	return reference == label || withoutStops == label || strings.HasPrefix(reference, "(") && strings.HasSuffix(label, reference)
}

// mostBeforeNote is how many bookmarks may lie between a note and the one that names it.
const mostBeforeNote = 100

func (r resolver) noteAfter(bookmark int) []string {
	for _, it := range r.landmarks[bookmark:min(bookmark+mostBeforeNote, len(r.landmarks))] {
		if it.At > r.landmarks[bookmark].At {
			break
		}
		if label, isNote := r.noteLabels()[it.Order]; isNote {
			return []string{label}
		}
	}
	return nil
}
