package read

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"quillmesh.dev/quillmesh/internal/core/sheet"
	"quillmesh.dev/quillmesh/internal/core/structure/vocab"
)

// Item is one thing on the list To check. A person confirms, places or removes it.
type Item struct {
	ID       string `json:"id"`
	Kind     string `json:"kind" jsonschema:"that of an object or a field; or bookmark, typed_reference, table, clause, wording, contents for a table of those, or file for the imported one"`
	State    string `json:"state" jsonschema:"unsure if it is in the text, or loose if it has no place"`
	At       *int   `json:"at,omitzero" jsonschema:"absent if it is loose"`
	Text     string `json:"text"`
	Edit     string `json:"edit" jsonschema:"the ID of the edit that left it so; empty if no one edit did"`
	Reason   Reason `json:"reason"`
	To       int    `json:"to,omitzero" jsonschema:"where its words end, if it has any in the text"`
	Value    string `json:"value,omitzero" jsonschema:"what a reference would read if it followed its target, or an object with its tracked changes accepted"`
	TargetAt *int   `json:"target_at,omitzero" jsonschema:"where the clause that a typed reference means begins"`
	// Rivals are the other wordings that a note was given at the same time as Text.
	Rivals []string `json:"rivals,omitempty" jsonschema:"the other wordings that concurrent edits gave a note"`
	// Bookmark is that of a reference.
	Bookmark string `json:"-"`
}

// Reason says why something is on the list.
type Reason string

const (
	Moved      Reason = "moved"       // an edit changed the words that an object stood by, and chose a place for it
	Lost       Reason = "lost"        // an object's place has gone, or all of a link's or a field's words
	Retyped    Reason = "retyped"     // somebody has changed the words of a field, so it can no longer follow anything
	Broken     Reason = "broken"      // a reference no longer names a clause, a note or a place
	InDoubt    Reason = "doubt"       // an edit had to choose which line a reference's clause became
	Reworded   Reason = "reworded"    // a reference is out of date, in a paragraph whose other words have changed
	Renumbered Reason = "renumbered"  // the clause that a typed reference means has another number, or has gone
	Uncomputed Reason = "uncomputed"  // a reference's target has another number, which we cannot write as it does, or may not since it is locked
	OutOfDate  Reason = "out_of_date" // the headings of a table of contents have changed, or the words that a reference repeats
	Rivals     Reason = "rivals"      // concurrent edits gave an object different contents, or some words two links
	InText     Reason = "in_text"     // hidden words are in the text, where plain reads show them
	Torn       Reason = "torn"        // paragraphs lie between two parts of one table
	InCell     Reason = "in_cell"     // an edit has put new lines in a table's first or last cells, and may have meant them to stand outside it
	InRow      Reason = "in_row"      // an edit may have left a row's words under the wrong headings
	NewClause  Reason = "new_clause"  // a plain edit has put several lines before a heading, and had to choose which of them are headings
	Unseen     Reason = "unseen"      // an edit moved some words while another formatted their paragraph
	WordsOnly  Reason = "words_only"  // a settlement brought back some words, whose structure was no longer known
	Unjudged   Reason = "unjudged"    // a reference is out of date, but 0.3 accepted its number from the other side, who may have typed it
	Removed    Reason = "removed"     // a person removed it, and an edit that had not seen that brought it back with its words
	Tracked    Reason = "tracked"     // an object has tracked changes within it, which are no suggestions
	Unread     Reason = "unread"      // Word shows words of the imported file that the text lacks, or hides some that it has
	Uncounted  Reason = "uncounted"   // a field counts with a list in a way that we cannot follow, so the labels behind it may be wrong
)

// Contents is the Kind of a table of those.
const Contents = "contents"

// HiddenID names one of the HiddenWords, at one version.
func HiddenID(words sheet.Span) string { return "H" + strconv.Itoa(words.From) }

// longestText is the most characters that an item quotes.
const longestText = 1000

// ToCheck goes through the whole document. It gives the items in the text's order, and then those that are loose.
// It does not quote the words of a hidden object, since agents read the list.
func (d *Document) ToCheck() []Item { return d.ToCheckWith(d.Sheet.Len(), nil, nil) }

// ToCheckWith gives the start of that list: the items up to an offset, or all of it if that is the text's end.
// It is given what a caller has found in the imported file's XML. A doubt is listed until a person confirms it.
func (d *Document) ToCheckWith(upTo int, doubts []Item, unrecorded []Unrecorded) []Item {
	end := d.endOfRanges(upTo)
	doubts = slices.DeleteFunc(slices.Concat(doubts, d.listFieldsToCheck(upTo)), func(it Item) bool {
		return d.Sheet.Value(confirmationOf(it.ID)) != ""
	})
	for i := range doubts {
		doubts[i].State = sheet.Unsure.String()
	}
	items := slices.Concat(doubts, d.fieldsToCheck(end), d.unrecordedToCheck(unrecorded), d.objectsToCheck(end), d.LinesToCheck(),
		d.citingUpTo(end).toCheck(), d.formattingToCheck(), d.clashesToCheck())
	for _, words := range d.hiddenWordsUpTo(end) {
		items = append(items, d.itemOn(words.From, words.To, Item{ID: HiddenID(words), Kind: vocab.Hidden, Reason: InText}))
	}
	offsetOf := func(it Item) int { return *cmp.Or(it.At, new(math.MaxInt)) }
	if upTo < d.Sheet.Len() {
		items = slices.DeleteFunc(items, func(it Item) bool { return offsetOf(it) > upTo })
	}
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Compare(offsetOf(a), offsetOf(b)) })
	listed := map[string]bool{}
	return append([]Item{}, slices.DeleteFunc(items, func(it Item) bool {
		isRepeat := listed[it.ID]
		listed[it.ID] = true
		return isRepeat
	})...)
}

// endOfRanges is the end of the first paragraph, from that with an offset on, beyond which no range goes on.
func (d *Document) endOfRanges(offset int) int {
	i := d.IndexAt(offset)
	for vocab.HasRanges(d.Sheet.LookAt(d.paragraphs[i].To)) {
		i++
	}
	return d.paragraphs[i].To
}

func (d *Document) itemOn(from, to int, it Item) Item {
	it.State, it.At, it.To, it.Text = sheet.Unsure.String(), &from, to, d.Sheet.Text(from, min(to, from+longestText))
	return it
}

// mostContents bounds the tables of contents that are compared with the document, each of which goes through all of it.
// Any more are listed as Uncomputed.
const mostContents = 20

func (d *Document) fieldsToCheck(end int) (items []Item) {
	compared := 0
	for _, f := range d.fieldsUpTo(end) {
		it := Item{ID: string(f.ID), Kind: f.Kind, Reason: f.Reason, Value: f.proposal}
		if f.Reason == Unjudged {
			it.Bookmark = f.bookmark
		}
		if f.Reason == Rivals {
			it.Value = f.Target
		}
		if f.IsContents() && f.Note == "" {
			it.Kind, it.Reason = Contents, ""
			if compared++; compared > mostContents && f.Tag.Checked == "" {
				it.Reason = Uncomputed
			} else if compared <= mostContents {
				if f.label = d.headingsOf(f); !f.isAsChecked() {
					it.Reason = OutOfDate
				}
			}
		}
		if it.Reason == "" && d.wasRemoved(f.ID) {
			it.Reason = Removed
		}
		if f.Reason == InDoubt {
			it.Edit = f.target.By
		}
		switch {
		case it.Reason == "":
		case f.Note == "":
			items = append(items, d.itemOn(f.From, f.To, it))
		default:
			it.State, it.At, it.Text = sheet.Unsure.String(), new(d.Sheet.Place(f.Note).At), f.words
			items = append(items, it)
		}
	}
	return items
}

// cursorBookmark is where Word's caret was when it saved the file.
const cursorBookmark = "_GoBack"

func (d *Document) objectsToCheck(end int) (items []Item) {
	all := d.Sheet.AllObjects()
	withWords := sync.OnceValue(func() map[sheet.ID]bool { return d.rangesWithWords(all) })
	for _, o := range all {
		if end < d.Sheet.Len() && (!o.State.IsPlaced() || o.At > end) {
			continue
		}
		content := d.Content(o.ID)
		kind := content.Get(vocab.KindKey)
		it := Item{ID: string(o.ID), Kind: kind, State: o.State.String(), Edit: o.By, Reason: Moved}
		hasRivals := content.Get(vocab.SliceKey) != "" && len(d.Sheet.RivalContents(o.ID)) > 0 || content.Get(vocab.RivalsKey) != ""
		if hasRivals && vocab.IsNote(kind) {
			it.Rivals = vocab.RivalWordings(d.Sheet, o.ID)
			hasRivals = len(it.Rivals) > 0
		}
		hasRivals = hasRivals || len(vocab.Clashes(d.Sheet, content)) > 0
		switch {
		case hasRivals && (o.State == sheet.Firm || !vocab.IsShown(kind)):
			it.State, it.Reason = sheet.Unsure.String(), Rivals
		case o.State.IsPlaced() && d.wasRemoved(o.ID):
			it.State, it.Reason = sheet.Unsure.String(), Removed
		case o.State == sheet.Firm:
			continue
		case kind == vocab.Bookmark:
			if _, found := d.Locate(o); found || content.Get(vocab.TargetKey) == cursorBookmark {
				continue
			}
			it.Text = content.Get(vocab.TargetKey)
		case vocab.IsListedRange(kind):
			f := describe(vocab.Range{}, content)
			it.Kind, it.Text = f.Kind, cmp.Or(content.Get(vocab.TextKey), f.Target)
		case !vocab.IsShown(kind):
			continue
		}
		if !vocab.IsShown(kind) && withWords()[o.ID] {
			continue
		}
		if o.State.IsPlaced() {
			it.At = &o.At
		} else if it.Reason == Moved {
			it.Reason = Lost
		}
		if it.Text == "" && kind != vocab.Hidden {
			words := []rune(strings.TrimSpace(cmp.Or(vocab.Agreed(d.Sheet, content).Text, content.Get(vocab.TextKey))))
			it.Text = string(words[:min(len(words), longestText)])
		}
		if it.Edit == vocab.NoEdit {
			it.Edit = ""
		}
		items = append(items, it)
	}
	return items
}

// rangesWithWords has those whose words are in the text, or in hidden words that are there or on the list.
func (d *Document) rangesWithWords(objects []sheet.Object) map[sheet.ID]bool {
	hasWords := map[sheet.ID]bool{}
	for _, r := range d.rangesUpTo(d.Sheet.Len()) {
		hasWords[r.ID] = true
	}
	for _, o := range objects {
		if content := d.Content(o.ID); content.Get(vocab.KindKey) == vocab.Hidden {
			for _, run := range vocab.SliceOf(content).Runs {
				for id := range vocab.RangesIn(run.Look) {
					hasWords[id] = true
				}
			}
		}
	}
	return hasWords
}
