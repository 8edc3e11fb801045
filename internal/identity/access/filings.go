package access

import (
	"iter"
	"slices"
)

// A filing is a document in one matter.
type filing struct {
	doc, matter string
	isRefiled   bool
}

// filingsOf yields one filing, unless refilings have raced. The document is listed and billed under the first.
func (s *settings) filingsOf(doc string) iter.Seq[filing] {
	return func(yield func(filing) bool) {
		values := s.filings[doc].Binding()
		if values.OnlyNarrow() && !yield(filing{doc, MatterInName(doc), false}) {
			return
		}
		for _, v := range values {
			if !yield(filing{doc, v.Is, true}) {
				return
			}
		}
	}
}

// name is the document's filed name.
func (f filing) name() string {
	if f.isRefiled {
		return f.matter + "." + f.doc
	}
	return f.doc
}

// isIn reports whether scopes give the document. Its own name's prefixes count only while it is in the matter that they name.
func (f filing) isIn(scopes Scopes) bool {
	if !f.isRefiled {
		return scopes.Cover(f.doc)
	}
	return slices.Contains(scopes, f.doc) || scopes.Cover(f.name()) || f.matter == MatterInName(f.doc) && scopes.Cover(f.doc)
}

// MatterOf gives the matter under which a document is listed and billed, or "" if it is in none.
func (t *Table) MatterOf(doc string) string { return t.MattersOf(doc)[0] }

// MattersOf gives more than one only if refilings have raced.
func (t *Table) MattersOf(doc string) (matters []string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for f := range t.settings.filingsOf(doc) {
		if !slices.Contains(matters, f.matter) {
			matters = append(matters, f.matter)
		}
	}
	return matters
}

// RefiledIn is MatterOf, but gives "" for a document that has never been refiled.
func (t *Table) RefiledIn(doc string) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if values := t.settings.filings[doc].Binding(); !values.OnlyNarrow() {
		return values[0].Is
	}
	return ""
}

// DocsFiledIn lists, in order, the documents that have been refiled, and for which MatterOf gives one of some matters.
func (t *Table) DocsFiledIn(matters ...string) (docs []string) {
	matters = slices.Sorted(slices.Values(matters))
	t.mu.RLock()
	defer t.mu.RUnlock()
	for doc, values := range t.settings.filings {
		if values.OnlyNarrow() {
			continue
		}
		if _, isWanted := slices.BinarySearch(matters, values[0].Is); isWanted {
			docs = append(docs, doc)
		}
	}
	slices.Sort(docs)
	return docs
}

// FiledNames gives the names that a document has besides its own.
func (t *Table) FiledNames(doc string) (names []string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, v := range t.settings.filings[doc].Binding() {
		names = append(names, filing{doc, v.Is, true}.name())
	}
	return names
}

// Touches reports whether a wall's or a setting's reach has a document, under its own name or a filed one.
func (t *Table) Touches(r Reach, doc string) bool {
	return r.Has(doc) || slices.ContainsFunc(t.FiledNames(doc), r.Has)
}

// FilingOf is what a new share of a document must have as its Filing.
func (t *Table) FilingOf(doc string) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings.filingOf(doc)
}

func (s *settings) filingOf(doc string) string {
	if values := s.filings[doc].Binding(); len(values) > 0 {
		return values.Changes().Version()
	}
	return ""
}
