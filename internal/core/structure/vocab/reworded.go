package vocab

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/sheet"
)

// What a note's content has once its words have been changed here.
const (
	// RewordedKey is "true". Its words are then those of its slice, whatever its file says.
	RewordedKey = "reworded"
	// RepliedKey is "true" once a reply has written changes into its slice. A header may have it too.
	RepliedKey = "replied"
	// RivalsKey has the wordings that lost to a concurrent one, until a person has seen them: see RivalWordings.
	RivalsKey = "rivals"

	overwrittenPrefix = "overwritten:" // and the ID of the suggestion of a PartChange
	formerPrefix      = "former:"      // a register of the document: and a note's ID, and the Fingerprint of a slice
	rivalsSeparator   = "\x00"
)

// WithOverwritten records that the words of a PartChange's suggestion, or those beside them, have been changed.
func WithOverwritten(content sheet.Props, suggestion string) sheet.Props {
	return content.With(overwrittenPrefix+suggestion, "true")
}

// IsOverwritten is true of one that is therefore outdated.
func (c PartChange) IsOverwritten(s *sheet.Sheet) bool {
	content := s.Content(c.Holder)
	return content.Get(overwrittenPrefix+c.Suggestion) != "" || content.Get(overwrittenPrefix+c.On) != ""
}

// RivalWordings are those that concurrent edits gave a note, other than the one that it shows.
func RivalWordings(s *sheet.Sheet, id sheet.ID) (wordings []string) {
	wordsOf := func(content sheet.Props) string { return strings.TrimSpace(Agreed(s, content).Text) }
	for _, content := range append(s.RivalContents(id), s.Content(id)) {
		wordings = append(append(wordings, wordsOf(content)), strings.Split(content.Get(RivalsKey), rivalsSeparator)...)
	}
	slices.Sort(wordings)
	shown := wordsOf(s.Content(id))
	return slices.DeleteFunc(slices.Compact(wordings), func(words string) bool { return words == "" || words == shown })
}

// Clashes are the keys of a note's content that name changes which were accepted at one site while they were overwritten at another.
func Clashes(s *sheet.Sheet, content sheet.Props) (keys []string) {
	for key := range content.All() {
		if suggestion, found := strings.CutPrefix(key, overwrittenPrefix); found && IsAccepted(s, suggestion) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Settled is a content whose RivalWordings and Clashes a person has seen.
func Settled(s *sheet.Sheet, content sheet.Props) sheet.Props {
	for _, key := range Clashes(s, content) {
		content = content.With(key, "")
	}
	return content.With(RivalsKey, "")
}

// SetNote gives a note another content. It keeps the RivalWordings, which its author may not have seen, and adds to them.
func SetNote(p *sheet.Plan, id sheet.ID, content sheet.Props, rivals ...string) {
	p.SetContent(id, content.With(RivalsKey, strings.Join(append(RivalWordings(p.Sheet, id), rivals...), rivalsSeparator)))
}

func formerKey(id sheet.ID, content sheet.Props) string {
	return formerPrefix + string(id) + "/" + Fingerprint(content.Get(SliceKey))
}

// SetFormer records the content from which a note was reworded to its present one.
func SetFormer(p *sheet.Plan, id sheet.ID, former sheet.Props) {
	p.SetValue(formerKey(id, p.Content(id)), string(former))
}

// Former gives that back, if it is known.
func Former(s *sheet.Sheet, id sheet.ID) sheet.Props {
	return sheet.Props(s.Value(formerKey(id, s.Content(id))))
}
