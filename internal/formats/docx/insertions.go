package docx

import (
	"slices"
	"strings"
)

// Insertions has the words of a file's tracked insertions, by their authors.
type Insertions map[string][]string

// Insertions joins those of one author that touch.
func (r *Reading) Insertions() Insertions {
	all, author := Insertions{}, ""
	var words strings.Builder
	add := func(by *revision, more string) {
		if words.Len() > 0 && (by == nil || by.author != author) {
			all[author] = append(all[author], words.String())
			words.Reset()
		}
		if by != nil {
			author = by.author
			words.WriteString(more)
		}
	}
	for _, l := range r.lines {
		for _, p := range l.pieces {
			if p.text != "" {
				add(p.inserted, p.text)
			}
		}
		add(l.mark.inserted, "\n")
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
