package numbering

import (
	"slices"
	"strings"
)

// Reference is a field that gives the number of a clause or a note.
type Reference struct {
	Code  []string
	Words string

	Target   Label    // zero for a note
	Forms    []string // of the target's label, shortest first. There is at least one
	TooShort int      // how many of those would name something else from here

	// Imported is the target's label at the import, and Shortest what ShortestForm gave then.
	Imported, Shortest string
}

// Label is the fullest of its forms.
func (r Reference) Label() string { return r.Forms[len(r.Forms)-1] }

// ShortestForm is the shortest that names the target from here, or "" if the reference does not read as one that does.
// Such a reference keeps its shape: its list may only seem to have levels above.
func (r Reference) ShortestForm() string {
	present, _ := CutPosition(r.Words, r.Code)
	if slices.ContainsFunc(r.Forms[r.TooShort:], func(form string) bool { return BareNumber(form) == BareNumber(present) }) {
		return r.Forms[r.TooShort]
	}
	return ""
}

// CannotBeLengthened reports whether the reference has come to need more of its label, whose levels would run together.
func (r Reference) CannotBeLengthened() bool {
	keepsItsWords := strings.Count(r.Label(), " ") == strings.Count(r.Imported, " ") // unlike an Article that is now a Section
	return r.Shortest != "" && len(r.Forms[r.TooShort]) > len(r.Shortest) && keepsItsWords && !areLegible(r.Forms)
}

// Renumbered returns what the reference should read, or "" if it is right. It fails for words that are no label's.
// One that isAsImported is left as it reads, right or wrong, unless it has come to need more of its label.
func (r Reference) Renumbered(isAsImported bool) (value string, ok bool) {
	forms, shortest := r.Forms, r.Shortest
	if r.CannotBeLengthened() {
		shortest = ""
	}
	if shortest != "" {
		forms = forms[r.TooShort:]
	}
	if needsMore := shortest != "" && len(forms[0]) > len(shortest); isAsImported && !needsMore {
		return "", true
	}
	present, position := CutPosition(r.Words, r.Code)
	value, ok = rewritten(present, forms, func() []string { return append(r.Target.AtEveryLevel(), r.Imported) })
	if value != "" {
		value += position
	}
	return value, ok
}
