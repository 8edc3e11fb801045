package access

import (
	"slices"
	"strings"
)

// Scopes are documents' names, and prefixes that end in "*".
type Scopes []string

// Cover reports whether a document is in scope. No other code matches a document's name against a right.
func (s Scopes) Cover(doc string) bool {
	return slices.ContainsFunc(s, func(scope string) bool {
		prefix, open := strings.CutSuffix(scope, "*")
		return doc == scope || open && strings.HasPrefix(doc, prefix)
	})
}

func (s Scopes) coverAll() bool { return slices.Contains(s, "*") }

// Reach is a set of documents: those that someone may read, or on which a rule bears. Nodes send it to each other.
type Reach struct {
	Docs   Scopes
	Except Scopes
}

// Everything reaches every document.
var Everything = Reach{Docs: Scopes{"*"}}

// Has reports whether a document is in the set.
func (r Reach) Has(doc string) bool { return r.Docs.Cover(doc) && !r.Except.Cover(doc) }

// Meets is Has, but also takes "" for all documents, which any wall touches.
func (r Reach) Meets(doc string) bool { return doc == "" || r.Has(doc) }

// Prefixes begin the names of all the set's documents. They are sorted, and none begins another.
func (r Reach) Prefixes() []string {
	var all, distinct []string
	for _, scope := range r.Docs {
		all = append(all, strings.TrimSuffix(scope, "*"))
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(distinct) == 0 || !strings.HasPrefix(prefix, distinct[len(distinct)-1]) {
			distinct = append(distinct, prefix)
		}
	}
	return distinct
}

// Reach gives the documents that a wall hides, or the one that a share gives.
func (r Rule) Reach() Reach {
	if r.Doc != "" {
		return Reach{Docs: Scopes{r.Doc}}
	}
	return Reach{Docs: r.Docs}
}
