// Package stored opens any usable version of a document as a sheet, whatever format its structure has, and makes edits of the plans on it.
package stored

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/clash"
	"quillmesh.dev/quillmesh/internal/core/structure/format11"
	"quillmesh.dev/quillmesh/internal/core/structure/format11/pins"
	"quillmesh.dev/quillmesh/internal/core/structure/numbering"
	"quillmesh.dev/quillmesh/internal/core/structure/read"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// Version is one version of a document. It is for one goroutine.
type Version struct {
	sheet     *sheet.Sheet // nil until a version of format 11 has been read
	hasValues bool
	old       *old         // nil unless the sheet must be made from the pins of format 11
	suggested *review.Text // nil unless a suggestion may be waiting
	frozen    *text.Frozen // nil if it is live
	live      *text.Doc    // nil if it is frozen
	at        mesh.Vector
}

type old struct {
	pinned   pins.Text
	reviewed review.Text
}

// At opens a version of a frozen document.
func At(f *text.Frozen, at mesh.Vector) *Version {
	v := &Version{sheet: sheet.At(f, at), hasValues: f.MayHaveValues(), frozen: f, at: at}
	if f.MayHavePins(format11.PinKinds) && !v.findConversion(at, f.Version(), func(at mesh.Vector) *sheet.Sheet { return sheet.At(f, at) }) {
		v.findPins(pins.At(f, at), review.FrozenTextOf(f, at))
	}
	if f.MayHavePins(review.OpenKinds) {
		v.suggested = new(review.FrozenTextOf(f, at))
	}
	return v
}

// Live opens a version of a document, which must not be edited or tidied meanwhile.
func Live(d *text.Doc, at mesh.Vector) *Version {
	v := &Version{sheet: sheet.Live(d, at), hasValues: d.MayHaveValues(), live: d, at: at}
	if d.MayHavePins(format11.PinKinds) && !v.findConversion(at, d.Version(), func(at mesh.Vector) *sheet.Sheet { return sheet.Live(d, at) }) {
		v.findPins(pins.Live(d, at), review.TextOf(d, at))
	}
	if d.MayHavePins(review.OpenKinds) {
		v.suggested = new(review.TextOf(d, at))
	}
	return v
}

// findConversion also finds one of this very version, which gave it the same sheet as values.
// That is the base of every client that read the document before its first new edit.
func (v *Version) findConversion(at, newest mesh.Vector, open func(mesh.Vector) *sheet.Sheet) bool {
	if _, _, found := format11.MarkOf(v.sheet); found {
		return true
	}
	base, result, found := format11.MarkOf(open(newest))
	if !found || base != at {
		return false
	}
	converted := open(result)
	if _, _, found = format11.MarkOf(converted); found {
		v.sheet = converted
	}
	return found
}

func (v *Version) findPins(pinned pins.Text, reviewed review.Text) {
	if format11.IsNeeded(pinned) {
		v.sheet, v.old = nil, &old{pinned, reviewed}
	}
}

// pendingIn finds the guards that have pins of format 11: those of a file's tracked changes, and of a revert that brings back cells.
func pendingIn(reviewed review.Text) format11.Pending {
	pending := format11.Pending{}
	for _, s := range reviewed.Suggestions(review.Whole(), "") {
		maps.Insert(pending, s.Fragments())
		if detail := format11.DecodeDetail(s.Extra); len(detail.Withdrawn) > 0 {
			pending[format11.WholeOf(s.ID)] = detail.Whole
		}
	}
	return pending
}

// MayHaveStructure is false if every usable version of a document is plain text, with no suggestion. It costs next to nothing.
func MayHaveStructure(d *text.Doc) bool {
	return d.MayHaveValues() || d.MayHavePins(format11.PinKinds|review.OpenKinds)
}

// IsPlain is true only of plain text, which may have comments. It is false of a document that has had structure and lost it all.
func (v *Version) IsPlain() bool { return v.old == nil && (!v.hasValues || hasOnlyComments(v.sheet)) }

// HasOnlyWords is true only of plain text that has never had a comment in its looks, and in which no suggestion has lost its words.
// Words alone can then bring back all that was deleted.
func (v *Version) HasOnlyWords() bool {
	return v.old == nil && !v.hasValues && (v.suggested == nil || !v.suggested.HasLostWords())
}

// IsOfFormat11 reports whether the version has structure that has not been converted. Its Sheet then goes through the whole
// document and holds it all in memory, so that must not be asked for on a replica's loop.
func (v *Version) IsOfFormat11() bool { return v.old != nil }

// Sheet is the same one at each call.
func (v *Version) Sheet() *sheet.Sheet {
	if v.sheet == nil {
		v.sheet = format11.Sheet(v.old.pinned, pendingIn(v.old.reviewed))
	}
	return v.sheet
}

// ForSlices is the Sheet to take slices of. Those then bring back the suggestions on their words, and mark the words of open conflicts.
func (v *Version) ForSlices() *sheet.Sheet {
	s := v.withPinKeys(v.Sheet())
	if v.frozen == nil || v.IsPlain() {
		return s
	}
	return s.Overlaid(clash.Marking(func(from, to int) iter.Seq2[int, int] { return v.frozen.ConflictRanges(v.at, from, to) }))
}

// ForRestoring is ForSlices without those marks. A restore must list its conflicts itself, since some may still be open.
func (v *Version) ForRestoring() *sheet.Sheet { return v.withPinKeys(v.Sheet()) }

func (v *Version) withPinKeys(s *sheet.Sheet) *sheet.Sheet {
	if v.suggested == nil {
		return s
	}
	return s.Overlaid(v.suggested.PinKeys)
}

// Labels are the numbers and the headings of a version's paragraphs.
type Labels interface {
	Label(offset int) string
	PlaceInList(offset int) numbering.Label
	Heading(offset int) (h numbering.Heading, isHeading bool)
}

// Labels reads only as far as an offset, in either format.
func (v *Version) Labels(upTo int) Labels {
	if v.old != nil {
		return pins.OpenUpTo(v.old.pinned, upTo)
	}
	return read.OpenUpTo(v.sheet, upTo)
}

// KeptLabels is read.OpenKeptLabels, in either format.
func (v *Version) KeptLabels(upTo int, mayCount func() bool) (_ Labels, canKeep bool) {
	if v.old != nil {
		return nil, false
	}
	kept, canKeep := read.OpenKeptLabels(v.sheet, upTo, mayCount)
	if kept == nil {
		return nil, canKeep
	}
	return kept, false
}

// KeepLabels may follow if that says so. It takes the Labels of the whole version, or nil if it has too many paragraphs to have any.
func (v *Version) KeepLabels(all Labels) {
	if d, isCounted := all.(*read.Document); isCounted {
		d.KeepLabels()
	} else {
		read.KeepNoLabels(v.sheet)
	}
}

// HiddenAmong returns the parts of some ranges that Word would hide, each with a look that says only that.
func (v *Version) HiddenAmong(ranges []sheet.Span) (hidden []sheet.Span) {
	add := func(from, to int) {
		if from < to {
			hidden = append(hidden, sheet.Span{From: from, To: to, Look: text.Look("").With("hidden", "true")})
		}
	}
	if v.old == nil && v.hasValues {
		for _, words := range read.Open(v.sheet).HiddenWords() {
			for _, r := range ranges {
				add(max(r.From, words.From), min(r.To, words.To))
			}
		}
	} else if v.old != nil {
		d := pins.Open(v.old.pinned)
		if !d.MayHide() {
			return nil
		}
		for _, r := range ranges {
			for _, run := range d.Hidden(r.From, r.To) {
				add(run.From, run.To)
			}
		}
	}
	return hidden
}

// PackageBytes is the memory that it takes to read the file from which the document came. It does not read a version of format 11 whole.
func (v *Version) PackageBytes() int {
	if v.old != nil {
		return pins.Open(v.old.pinned).PackageBytes()
	}
	return vocab.PackageBytes(v.sheet, "")
}

// Plan begins the edit with an ID and a key, which has this version as its base.
func (v *Version) Plan(edit string, key uint64) *sheet.Plan {
	return sheet.NewPlan(v.Sheet(), edit, key)
}

// Emit gives an edit the patches, the values and the Before of a plan on this version. Its pins and unpins follow the edit's own.
// The edit should have its Author: see listOwnRaces.
func (v *Version) Emit(p *sheet.Plan, strength text.Strength, e *text.Edit) {
	noteStructure(p)
	v.emit(p, strength, nil, false, e)
	v.noteForRaces(p, strength, e)
}

// noteForRaces records what a concurrent edit could undo unseen. It follows the edit's Before, since there is nothing in it to take back.
func (v *Version) noteForRaces(p *sheet.Plan, strength text.Strength, e *text.Edit) {
	if v.old != nil {
		return
	}
	paints := cmp.Or(e.Values, &text.Values{}).Paints
	values := read.Removals(p, paints, strength)
	if strength == text.Editing {
		maps.Copy(values, read.MovesAndFormatting(p, paints, v.missed(p, paints)))
	}
	if len(values) == 0 {
		return
	}
	if v.IsPlain() {
		p.SetValue(commentedKey, "1") // A move leaves plain text plain.
	}
	for key, value := range values {
		p.SetValue(key, value)
	}
	emitValuesAgain(p, strength, e)
}

func emitValuesAgain(p *sheet.Plan, strength text.Strength, e *text.Edit) {
	e.Values = p.Emit(strength).Values
	vocab.SpareComments(p.Sheet, e.Values)
}

// EmitPlain is Emit for a plan that only the rule for plain edits has changed. That gives plain text no structure.
func (v *Version) EmitPlain(p *sheet.Plan, strength text.Strength, e *text.Edit) {
	v.emit(p, strength, nil, true, e)
}

// EmitAccepted is Emit for the Plan of a suggestion.
func (v *Version) EmitAccepted(p *sheet.Plan, s *review.Suggestion, e *text.Edit) {
	if s.HasStructure() {
		noteStructure(p)
		defer v.noteForRaces(p, s.Strength(), e)
	}
	v.emit(p, s.Strength(), s, !s.HasStructure(), e)
}

func (v *Version) emit(p *sheet.Plan, strength text.Strength, accepts *review.Suggestion, isPlain bool, e *text.Edit) {
	mixed, isSheet := clash.LiftMarks(p), v.old == nil && !v.IsPlain()
	if v.suggested != nil {
		pins, unpins := v.suggested.StandIns(p, strength)
		e.Pins, e.Unpins = append(e.Pins, pins...), append(e.Unpins, unpins...)
	} else {
		p.Lift(vocab.PinPrefix)
	}
	if v.old != nil {
		format11.Emit(p, strength).Into(e)
	} else {
		p.Emit(strength).Into(e)
	}
	vocab.SpareComments(p.Sheet, e.Values)
	base, meanings := v.withPinKeys(p.Base().WithForeseen()), ""
	if accepts != nil {
		meanings = accepts.Meanings
	}
	if isSheet && accepts != nil && accepts.Mode == review.Settle { // A revert of a settlement brings back the words of its conflict.
		base = base.Overlaid(clash.Marking(everything))
	}
	e.Before = p.ReplacedIn(base).Encode()
	if read.RecordSplits(p) {
		emitValuesAgain(p, strength, e)
	}
	if !isSheet {
		return
	}
	// These come last, so that no revert takes back a log, or a record which all that read alike share.
	clash.ListMixed(p, mixed)
	hasNoted, cuts := clash.Note(p, e, strength)
	read.RecordCuts(p, cuts)
	hasNoted = accepts == nil && v.listOwnRaces(p, e) || hasNoted || len(mixed) > 0
	hasNoted = isPlain && listMisread(p, e, accepts) || hasNoted
	if strength == text.Editing && read.RecordTypedCitations(p, meanings, isPlain) || hasNoted {
		emitValuesAgain(p, strength, e)
	}
}

// listMisread is for a plain edit. It spares those that the editor makes, which only type or only delete, and are not guarded.
func listMisread(p *sheet.Plan, e *text.Edit, accepts *review.Suggestion) (hasListed bool) {
	if accepts != nil && accepts.Mode == review.Settle {
		return false
	}
	isByProgram := e.Author.Agent || accepts != nil && (accepts.Author.Agent || accepts.Mode == review.IfUnchanged)
	replaces := func(patch text.Patch) bool { return patch.Delete > 0 && patch.Insert != "" }
	return (isByProgram || slices.ContainsFunc(e.Patches, replaces)) && clash.ListMisread(p, e.Patches, !isByProgram)
}

func everything(from, to int) iter.Seq2[int, int] {
	return func(yield func(int, int) bool) { yield(from, to) }
}

// Conversion converts a document's newest version, which is of format 11. It must be the next edit that a site logs, and follow no other.
func Conversion(f *text.Frozen, site mesh.Site, key uint64) *text.Edit {
	var e text.Edit
	base, result := f.Version(), f.Version()
	result[site]++
	format11.Convert(pins.At(f, base), pendingIn(review.FrozenTextOf(f, base)), key).Into(&e)
	format11.Mark(&e, base, result)
	covering := sheet.NewPlan(sheet.At(f, base), vocab.NoEdit, key)
	e.Pins = append(e.Pins, review.FrozenTextOf(f, base).CoverOldComments(covering)...)
	if covers := covering.Emit(text.Converting).Values; covers != nil {
		e.Values.Paints, e.Values.Writes = append(e.Values.Paints, covers.Paints...), append(e.Values.Writes, covers.Writes...)
	}
	return &e
}

// PinKinds are those by which an edit of any format changes the structure.
const PinKinds = pins.Kinds | 1<<sheet.PinKind

// ChangesStructure reports whether an edit did more to it than give looks to its own words.
func ChangesStructure(c text.Change) bool {
	return c.SetsValues || c.PinKinds&PinKinds != 0
}

// MarkAccepted ends the author's name with a mark, in those of a version's passages that a tracked insertion of format 8 wrote.
func MarkAccepted(f *text.Frozen, at mesh.Vector, passages []text.Passage, mark string, fileInserts func(name, words string) bool) []text.Passage {
	_, _, isConverted := format11.MarkOf(sheet.At(f, at))
	return pins.MarkAccepted(f, at, passages, mark, isConverted, fileInserts)
}
