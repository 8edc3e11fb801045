package review

import "quillmesh.dev/quillmesh/internal/core/text"

// AuthorsOf gives those who made the suggestions, the comment or the reply that the text has under an ID.
func (t Text) AuthorsOf(id string) (authors []text.Author) {
	for s := range t.named(id, Everywhere) {
		authors = append(authors, s.Author)
	}
	if comment, found := t.comment(id); found {
		authors = append(authors, comment.Author)
	}
	if reply, _, found := t.Reply(id); found {
		authors = append(authors, reply.Author)
	}
	return authors
}
