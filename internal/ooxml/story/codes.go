package story

import (
	"bytes"
	"fmt"
	"strings"
)

// Codes are a field's code with every tracked change rejected, and with every one accepted.
type Codes struct{ Agreed, Proposed string }

// Add goes on with one piece of the code.
func (c *Codes) Add(piece string, isInserted, isDeleted bool) {
	if !isInserted && len(c.Agreed) < longestCode {
		c.Agreed += strings.Clone(piece)
	}
	if !isDeleted && len(c.Proposed) < longestCode {
		c.Proposed += strings.Clone(piece)
	}
}

// Describe tells a reviewer what differs, since no page shows a code. It gives "" if nothing does.
func (c Codes) Describe() string {
	switch agreed, proposed := strings.TrimSpace(c.Agreed), strings.TrimSpace(c.Proposed); {
	case agreed == proposed:
		return ""
	case agreed == "":
		return "Adds a link or a field: " + proposed
	case proposed == "":
		return "Removes a link or a field: " + agreed
	default:
		return fmt.Sprintf("Changes a link or a field from %s to %s", agreed, proposed)
	}
}

// noteWords keeps the first of those that some changes insert and delete.
func (t Tracking) noteWords(words string) {
	if c := t.Inserted; c != nil && len(c.inserts) < longestCode {
		c.inserts = append(c.inserts, words...)
	}
	if c := t.Deleted; c != nil && len(c.deletes) < longestCode {
		c.deletes = append(c.deletes, words...)
	}
}

// addCode gives each change of a field's code all of that.
func (f *Field) addCode(piece string, t Tracking) {
	if f.codes == nil {
		f.codes = &Codes{}
	}
	f.codes.Add(piece, t.Inserted != nil, t.Deleted != nil)
	for _, change := range []*Change{t.Inserted, t.Deleted} {
		if change != nil && (len(change.codes) == 0 || change.codes[len(change.codes)-1] != f.codes) {
			change.codes = append(change.codes, f.codes)
		}
	}
}

// mostDescribed bounds the fields that are quoted for one change.
const mostDescribed = 10

// DescribeCodes is for the fields whose codes one change touches. A field that comes or goes with its words needs no remark,
// unless the change leaves the words as they are.
func DescribeCodes(all []*Codes, changesWords bool) string {
	var lines []string
	var whole Codes
	for _, c := range all[:min(len(all), mostDescribed)] {
		if c.Agreed != "" && c.Proposed != "" {
			lines = append(lines, c.Describe())
		} else if !changesWords {
			whole.Add(c.Agreed+c.Proposed+" ", c.Agreed == "", c.Proposed == "")
		}
	}
	return strings.TrimSpace(strings.Join(append(lines, whole.Describe()), "\n"))
}

// DescribeCodes is that function for one of a story's changes.
func (c *Change) DescribeCodes() string {
	return DescribeCodes(c.codes, !bytes.Equal(c.inserts, c.deletes))
}
