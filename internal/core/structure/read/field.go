package read

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"unicode"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
)

// Field is a stretch of text that is more than its words.
type Field struct {
	ID       sheet.ID `json:"id"`
	From     int      `json:"from"`
	To       int      `json:"to"`
	Kind     string   `json:"kind" jsonschema:"reference, link, control or field"`
	Target   string   `json:"target,omitzero"`
	TargetAt *int     `json:"target_at,omitzero" jsonschema:"where the bookmark that it names is"`
	Value    string   `json:"value,omitzero" jsonschema:"what a reference should read, if its text is out of date"`

	// IsRetyped means that someone has changed its words, which nothing may then overwrite.
	IsRetyped bool `json:"-"`
	// IsRedirected means that it is a link whose words have become another address, which is now its Target.
	IsRedirected bool `json:"-"`
	// Note is the note, the text box or the header that it lies in, if any. From and To then count from the start of that.
	Note sheet.ID `json:"-"`
	// Reason says why it is on the list To check, if it is.
	Reason Reason    `json:"-"`
	Tag    vocab.Tag `json:"-"`

	content  sheet.Props
	words    string // unless they are too long to have a fingerprint
	setting  string // the fingerprint of its paragraph's other words, for a reference to a number
	bookmark string
	target   Target
	number   numbering.Reference // with no Forms unless its target has a number that it asks for
	label    string              // what its words depend on: that number, a table of contents' headings, or anyPlace. Empty if that has gone
	proposal string              // what it would read, were it not for the Reason

	isMiscounted bool
	isRepeat     bool // it is known to have just the words of its bookmark
}

// Reference is the Kind of a field that names a bookmark.
const Reference = "reference"

// anyPlace is the label of a bookmark, for a field that asks for no number.
const anyPlace = "*"

// Fields returns those of some whole paragraphs, the outer first, with what each reference should now read.
func (d *Document) Fields(from, to int) []Field {
	return d.fieldsOf(d.Sheet, vocab.Ranges(d.Sheet, from, to), nil)
}

// FieldsIn is Fields for the text of a note, whose references read as if they stood at its mark.
func (d *Document) FieldsIn(note sheet.Object) []Field {
	return d.fieldsIn(note, vocab.Agreed(d.Sheet, d.Sheet.Content(note.ID)))
}

func (d *Document) fieldsIn(note sheet.Object, slice sheet.Slice) []Field {
	if !slices.ContainsFunc(slice.Runs, func(run text.Run) bool { return vocab.HasRanges(run.Look) }) {
		return nil
	}
	fields := d.fieldsOfNote(slice.Open(), note)
	content := d.Sheet.Content(note.ID)
	if content.Get(vocab.RepliedKey) == "" || !slices.ContainsFunc(fields, func(f Field) bool { return f.Reason == Reworded }) {
		return fields
	}
	// The other side saw a reference with its present number. So, as in the body, their changes around it leave it following its clause.
	before, wasInItsSetting := vocab.WithoutChanges(vocab.SliceOf(content)), map[sheet.ID]bool{}
	for _, f := range d.fieldsOfNote(before.Open(), note) {
		wasInItsSetting[f.ID] = f.IsInItsSetting()
	}
	for i, f := range fields {
		if f.Reason == Reworded && wasInItsSetting[f.ID] {
			fields[i].Reason, fields[i].Tag.Setting = "", f.setting
			d.resolve(&fields[i], note.At)
		}
	}
	return fields
}

// AllFields returns those of the text, and then those of its notes, its text boxes and its headers.
func (d *Document) AllFields() []Field { return d.fieldsUpTo(d.Sheet.Len()) }

// fieldsUpTo leaves out those of the text and of its notes that lie beyond an offset, which no range may cross.
func (d *Document) fieldsUpTo(end int) []Field {
	fields := d.fieldsOf(d.Sheet, d.rangesUpTo(end), nil)
	for _, note := range d.allLandmarks().notes {
		if note.At <= end {
			fields = append(fields, d.FieldsIn(note.Object)...)
		}
	}
	for _, id := range d.Sheet.Named(vocab.BoxName) {
		if place := d.Sheet.Place(id); place.State.IsPlaced() {
			fields = append(fields, d.FieldsIn(sheet.Object{ID: id, Place: place})...)
		}
	}
	for _, id := range vocab.Headers(d.Sheet) {
		fields = append(fields, d.FieldsIn(sheet.Object{ID: id})...)
	}
	return fields
}

func (d *Document) fieldsOfNote(story *sheet.Sheet, note sheet.Object) []Field {
	return d.fieldsOf(story, vocab.Ranges(story, 0, story.Len()), &note)
}

func (d *Document) fieldsOf(story *sheet.Sheet, ranges []vocab.Range, note *sheet.Object) (fields []Field) {
	for _, r := range ranges {
		if content := d.Content(r.ID); vocab.IsListedRange(content.Get(vocab.KindKey)) {
			fields = sheet.Append(fields, describe(r, content))
		}
	}
	paragraphAt := story.ParagraphAt
	if note == nil {
		paragraphAt = d.ParagraphAt
	}
	for rest := fields; len(rest) > 0; {
		line := paragraphAt(rest[0].From)
		n := sort.Search(len(rest), func(i int) bool { return rest[i].From > line.To })
		readWords(rest[:n], story.Text(line.From, line.To), line.From)
		rest = rest[n:]
	}
	markRivalLinks(fields)
	contentsEnd := 0
	for i := range fields {
		f, at := &fields[i], fields[i].From
		if note != nil {
			f.Note, at = note.ID, note.At
		}
		d.resolve(f, at)
		if f.From < contentsEnd {
			f.Reason = "" // The table is listed as a whole.
		} else if f.IsContents() {
			contentsEnd = f.To
		}
	}
	return fields
}

// markRivalLinks finds the words that concurrent edits have given two links. It marks one of each pair, until that is confirmed.
func markRivalLinks(fields []Field) {
	var reaching *Field
	for i := range fields {
		f := &fields[i]
		if f.Kind != vocab.Link {
			continue
		}
		if reaching != nil && f.From < reaching.To && f.Tag.Checked == "" && cmp.Or(f.content.Get(vocab.MadeKey), reaching.content.Get(vocab.MadeKey)) != "" {
			f.Reason = Rivals
		}
		if reaching == nil || f.To > reaching.To {
			reaching = f
		}
	}
}

// IsInItsSetting reports whether its paragraph's other words are as they were recorded.
func (f *Field) IsInItsSetting() bool { return f.Tag.Setting == f.setting }

// HasOtherWords reports whether they are not those that it first had.
func (f *Field) HasOtherWords() bool {
	first := f.content.Get(vocab.TextKey)
	quoted, _ := sheet.CutRunes(f.words, vocab.LongestQuote)
	return first != "" && quoted != "" && quoted != first
}

// IsNew is true of a reference that was made here, until it is confirmed.
func (f *Field) IsNew() bool { return f.Tag.Order == vocab.ReferenceOrder && f.Tag.Checked == "" }

// describe reads a field's code, or a link's address.
func describe(r vocab.Range, content sheet.Props) Field {
	f := Field{ID: r.ID, From: r.From, To: r.To, Kind: content.Get(vocab.KindKey), Target: content.Get(vocab.TargetKey), Tag: r.Tag, content: content}
	code, verb := strings.Fields(f.code()), ""
	if len(code) > 1 {
		verb = strings.ToUpper(code[0])
	}
	switch {
	case verb == "REF" || verb == "NOTEREF":
		f.bookmark = strings.Trim(code[1], `"`)
		f.Kind, f.Target = Reference, f.bookmark
	case verb == "HYPERLINK" && code[1] != `\l`:
		f.Kind, f.Target = vocab.Link, strings.Trim(code[1], `"`)
	case f.Kind == vocab.Field || f.Kind == vocab.SimpleField:
		f.Kind, f.Target = vocab.Field, strings.TrimSpace(f.Target)
	case f.Kind == vocab.Link && strings.HasPrefix(f.Target, "#"):
		f.bookmark = f.Target[1:]
	}
	return f
}

func (f *Field) code() string { return vocab.CodeOf(f.content) }

// IsContents reports whether it is a table of contents.
func (f *Field) IsContents() bool { return numbering.VerbOf(f.code()) == "TOC" }

// readWords is for the fields that begin in one paragraph.
func readWords(fields []Field, paragraph string, from int) {
	runes := []rune(paragraph)
	var references []vocab.Range
	for i := range fields {
		f := &fields[i]
		if f.To-from <= len(runes) && f.To-f.From <= vocab.LongestFingerprinted {
			f.words = string(runes[f.From-from : f.To-from])
		}
		f.IsRetyped = f.Tag.Words != "" && f.Tag.Words != vocab.Fingerprint(f.words)
		if f.Kind == vocab.Link && vocab.SpellsAddress(f.content) {
			address := cmp.Or(vocab.AddressIn(f.content, f.words), f.Target)
			f.Target, f.IsRedirected = address, address != f.Target
		}
		if vocab.GivesNumber(f.code()) {
			references = append(references, vocab.Range{From: f.From, To: f.To})
		}
	}
	if len(references) == 0 {
		return
	}
	setting := vocab.Fingerprint(vocab.OtherWords(paragraph, from, references))
	for i := range fields {
		if vocab.GivesNumber(fields[i].code()) {
			fields[i].setting = setting
		}
	}
}

// resolve is for a field that stands at an offset of the text.
func (d *Document) resolve(f *Field, at int) {
	if f.bookmark != "" {
		d.findTarget(f, at)
	}
	if len(f.number.Forms) > 0 {
		// Earlier builds did not record whether a person had typed the number that a tracked change gave it. It goes on reading as it did for them:
		// it follows a clause that has another number than at the import, and otherwise keeps its words. Either way it is now listed.
		isAsImported := f.Tag.Checked == "" && f.label == f.number.Imported
		isUnjudged := isAsImported && f.HasOtherWords()
		f.follow(isAsImported && !isUnjudged)
		if isUnjudged && f.proposal != "" {
			f.IsRetyped, f.Value = true, ""
		}
	}
	d.followPosition(f, at)
	switch {
	case f.IsRetyped && f.code() != "" && vocab.IsComputed(f.code()):
		f.Reason = Retyped
	case f.bookmark != "" && f.label == "" && f.content.Get(vocab.TargetLabelKey) != vocab.NoTarget && !f.isAsChecked():
		f.Reason = Broken
	case f.Reason == "" && f.label != "" && f.target.IsUnsure:
		f.Reason = InDoubt
	case f.Reason == "" && f.Value != "" && f.Tag.Checked == "" && f.HasOtherWords():
		f.Reason = Unjudged
	case f.Reason == "" && f.Tag.Checked == "" && f.Note == "" && numbering.CountsWithList(f.code()):
		f.Reason = Uncounted // Only one without words is counted.
	}
}

func (d *Document) findTarget(f *Field, at int) {
	target, found := d.Target(f.bookmark)
	if !found {
		return
	}
	f.target, f.TargetAt = target, &target.At
	code := f.code()
	if f.Kind != Reference || !vocab.GivesNumber(code) {
		f.label = anyPlace
		d.compareRepeated(f)
		return
	}
	n := numbering.Reference{Code: strings.Fields(code), Words: f.words, Imported: f.content.Get(vocab.TargetLabelKey), Shortest: f.content.Get(vocab.ShortestKey)}
	if n.Target = d.allLabels()[d.IndexAt(target.At)]; !numbering.RefersToNumber(code) {
		n.Forms = slices.DeleteFunc([]string{d.noteOf(target.Bookmark)}, func(label string) bool { return label == "" })
		// A file that has rules for its notes may count them by page. It does not, if this reference read as we count.
		f.isMiscounted = n.Shortest == "" && d.landmarks.hasRules
	} else if n.Target.IsNumber() {
		n.Forms, n.TooShort = numbering.FormsFor(n.Target, d.labels[:d.IndexAt(at)+1], n.Code)
		// One that never read as its paragraph's label may give the number of a field within that.
		f.isMiscounted = n.Target.IsUnsure || n.Shortest == "" && len(d.listFields(d.IndexAt(target.At))) > 0
	}
	if len(n.Forms) > 0 {
		f.number, f.label = n, n.Label()
	}
}

// compareRepeated lists a reference that no longer has the words which it repeats. Word would write those over it.
func (d *Document) compareRepeated(f *Field) {
	id := sheet.ID(f.content.Get(vocab.RepeatsKey))
	if id == "" {
		return
	}
	end := d.ParagraphAt(f.target.At).To // An export ends it there if it has lost its end.
	if place := d.Sheet.Place(id); place.State.IsPlaced() && place.At >= f.target.At {
		end = min(end, place.At)
	}
	words := d.WordsBetween(f.target.At, end)
	if whole, adjoining := d.Adjoining(f.target.At, end); adjoining != f.content.Get(vocab.AdjoiningKey) {
		words = whole
	}
	if f.label, f.isRepeat = f.label+words, words == f.words; !f.isRepeat && !f.isAsChecked() {
		f.Reason, f.proposal = OutOfDate, words
	}
}

// Adjoining gives some words with all that runs on from them without a space, and the letters, figures and signs of that. So "1," or "-" before "100" counts, and a bracket does not.
// Scripts that have no capitals are left out, since some have no spaces either.
func (d *Document) Adjoining(from, to int) (whole, adjoining string) {
	counts := func(r rune) bool {
		return unicode.In(r, unicode.Number, unicode.Lower, unicode.Upper, unicode.Symbol, unicode.Dash) || r == '%'
	}
	runsOn := func(r rune) bool {
		return counts(r) || strings.ContainsRune(noBreakSpaces, r) || !unicode.IsSpace(r) && !unicode.IsLetter(r)
	}
	isIdle := func(r rune) bool { return !counts(r) }
	before, after := d.WordsBetween(max(0, from-vocab.LongestQuote), from), d.WordsBetween(to, min(d.Sheet.Len(), to+vocab.LongestQuote))
	before = strings.TrimLeftFunc(before[len(strings.TrimRightFunc(before, runsOn)):], func(r rune) bool { return isIdle(r) && r != '.' && r != ',' })
	after = strings.TrimRightFunc(after[:len(after)-len(strings.TrimLeftFunc(after, runsOn))], isIdle)
	return before + d.WordsBetween(from, to) + after, before + after
}

const noBreakSpaces = "\u00a0\u2007\u202f"

// WouldBeOverwritten reports whether it is a reference to a bookmark's words that has been given others, which that does not have.
func (f *Field) WouldBeOverwritten() bool {
	return f.Kind == Reference && !vocab.GivesNumber(f.code()) && f.HasOtherWords() && !f.isRepeat
}

// WordsBetween gives no more than a field's words are compared in.
func (d *Document) WordsBetween(from, to int) string {
	return d.Sheet.Text(from, max(from, min(to, from+vocab.LongestFingerprinted+1)))
}

// isAsChecked reports whether what its words depend on is as it was when they were imported, confirmed or brought up to date.
func (f *Field) isAsChecked() bool {
	if f.Tag.Checked != "" {
		return f.Tag.Checked == vocab.Fingerprint(f.label)
	}
	return f.label != "" && f.label == f.content.Get(vocab.TargetLabelKey)
}

// follow keeps the one rule for references. No rule can tell what a number means in a sentence that has changed, so a reference
// is brought up to date only if its words and its paragraph's other words are as they were recorded. Otherwise it is listed.
func (f *Field) follow(isAsImported bool) {
	canCompute := f.words != "" && f.To-f.From <= numbering.LongestReference && !numbering.IsSpelledOut(f.code()) && !f.isMiscounted
	if canCompute {
		f.proposal, canCompute = f.number.Renumbered(isAsImported)
	}
	switch {
	case f.IsRetyped:
	case f.content.Get(vocab.LockedKey) != "":
		if (!canCompute || f.proposal != "") && !f.isAsChecked() {
			f.Reason = Uncomputed
		}
	case !canCompute && !f.isAsChecked(), f.number.CannotBeLengthened() && f.Tag.Checked != vocab.Fingerprint(f.label):
		f.Reason = Uncomputed
	case f.proposal != "" && !f.IsInItsSetting():
		f.Reason = Reworded
	default:
		f.Value = f.proposal
	}
}

// Update gives what a reference would read if somebody asked for all to be brought up to date, or "" if it would stay.
// Unlike Value, it also corrects one that its file had wrong.
func (f Field) Update() string {
	if len(f.number.Forms) == 0 {
		return ""
	}
	if f.Value != "" && givesPosition(f.code()) {
		return f.Value
	}
	f.Value = ""
	f.follow(false)
	return f.Value
}

// ReadsRight reports whether a reference's words are a form of its target's label, whoever typed them.
func (f Field) ReadsRight() bool { return len(f.number.Forms) > 0 && f.number.ShortestForm() != "" }

// Doubt returns its target, if a plain edit had to choose that.
func (f Field) Doubt() (t Target, isUnsure bool) { return f.target, f.target.IsUnsure }

// Words are its present ones, unless they are too long to have a fingerprint.
func (f Field) Words() string { return f.words }

// Retag gives it another tag in a plan, or with "" leaves only its words.
func (f Field) Retag(p *sheet.Plan, tag string) {
	if f.Note != "" {
		vocab.Retag(p, f.Note, f.ID, tag)
	} else {
		p.Paint(f.From, f.To, vocab.RangeKey(f.ID), tag)
	}
}

// Bookmark is the name of the one that it names, if any.
func (f Field) Bookmark() string { return f.bookmark }

// CheckedTag is the tag of a field that has been brought up to date with some words, or confirmed with "".
func (d *Document) CheckedTag(f Field, words string) vocab.Tag {
	if f.IsContents() {
		f.label = d.headingsOf(f)
	}
	tag := vocab.Tag{Order: f.Tag.Order, Setting: f.setting, Checked: vocab.Fingerprint(f.label)}
	if words = cmp.Or(words, f.words); words != "" && f.content.Get(vocab.KindKey) != vocab.Link {
		tag.Words = vocab.Fingerprint(words)
	}
	return tag
}

// RecordTargets ends an import. Its references and tables of contents are taken to be right as they are. It returns AllFields.
func RecordTargets(p *sheet.Plan) []Field {
	d := Open(p.Sheet)
	fields := d.AllFields()
	for _, f := range fields {
		content := f.content
		switch {
		case content.Get(vocab.TargetLabelKey) != "":
		case f.IsContents():
			content = content.With(vocab.TargetLabelKey, d.headingsOf(f))
		case len(f.number.Forms) > 0:
			content = content.With(vocab.TargetLabelKey, f.label).With(vocab.ShortestKey, f.number.ShortestForm())
		case f.bookmark != "" && f.label == "":
			content = content.With(vocab.TargetLabelKey, vocab.NoTarget)
		}
		if content != f.content {
			p.SetContent(f.ID, content)
		}
	}
	d.recordCitations(p)
	return fields
}
