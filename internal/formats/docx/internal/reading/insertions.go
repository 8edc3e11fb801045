package reading

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
)

// Insertions has the words of a file's tracked insertions, by their authors.
type Insertions map[string][]string

// Insertions joins those of one author that touch.
func (r *Reading) Insertions() Insertions {
	all, author := Insertions{}, ""
	var words strings.Builder
	add := func(by *wordfile.Revision, more string) {
		if words.Len() > 0 && (by == nil || by.Author != author) {
			all[author] = append(all[author], words.String())
			words.Reset()
		}
		if by != nil {
			author = by.Author
			words.WriteString(more)
		}
	}
	for _, l := range r.Lines {
		for _, p := range l.Pieces {
			if p.Text != "" {
				add(p.Inserted, p.Text)
			}
		}
		add(l.Mark.Inserted, "\n")
	}
	add(nil, "")
	return all
}

// Have reports whether deletions could leave some words of an author's insertion.
func (all Insertions) Have(author, words string) bool {
	return slices.ContainsFunc(all[author], func(inserted string) (found bool) {
		for _, letter := range words {
			if _, inserted, found = strings.Cut(inserted, string(letter)); !found {
				break
			}
		}
		return found
	})
}
