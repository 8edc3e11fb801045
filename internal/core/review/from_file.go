package review

import (
	"strings"

	"quillmesh.dev/quillmesh/internal/core/text"
)

// FromFile ends a name that came from a file, where authors are known by their credentials. A credential's has no space, or else ends with a parenthesis.
// An import adds it. One of format 8 did not, nor does one without security, so it is also added when such a name is listed or accepted.
const FromFile = " [Word]"

// marked is given what a Word file said of a suggestion or a remark, which is nothing if it came from none.
func marked(author text.Author, extra string) text.Author {
	if extra != "" && !strings.HasSuffix(author.Name, FromFile) {
		author.Name += FromFile
	}
	return author
}

// MarkedName is for an entry of the history. It adds FromFile if that is a file's tracked change, and lacks it.
func MarkedName(id, author string) string {
	if strings.HasPrefix(id, ImportedChangePrefix) && !strings.HasSuffix(author, FromFile) {
		return author + FromFile
	}
	return author
}

// MarkAuthor adds FromFile if it is missing. A request that is then made of the suggestion has the decision do so too.
func (s *Suggestion) MarkAuthor() {
	if author := marked(s.Author, s.Extra); author != s.Author {
		s.Author, s.markedLate = author, true
	}
}

// authorOf is the name under which a page lists a suggestion.
func (p *Page) authorOf(head text.PlacedPin) string {
	h := headerOf(head.Data)
	if !p.MarkNames || !strings.HasPrefix(h.id, ImportedChangePrefix) {
		return h.author
	}
	s := decodeSuggestion(head)
	return marked(s.Author, s.Extra).Name
}

func (c *Comment) markAuthors() {
	c.Author = marked(c.Author, c.Extra)
	for i, reply := range c.Replies {
		c.Replies[i].Author = marked(reply.Author, reply.Extra)
	}
}
