package service

import "quillmesh.dev/quillmesh/internal/problem"

var errListing = problem.New(problem.Behind, "this site is still copying its list of documents: try again, or at another site")

// areCurrent reports whether the replica knows all about some documents that its applied entries say, and asks for all that it lacks. See document/listing.go.
func (s *Service) areCurrent(docs []string) bool {
	all := true
	for _, name := range docs {
		all = s.state.Docs.Current(name, s.state) && all
	}
	return all
}

func (edit *Edit) documents() []string           { return []string{edit.Doc} }
func (x *conversion) documents() []string        { return []string{x.edit.Doc} }
func (read *Read) documents() []string           { return []string{read.Doc} }
func (create *Create) documents() []string       { return []string{create.Doc} }
func (im *Import) documents() []string           { return []string{im.Doc} }
func (erase *Erase) documents() []string         { return []string{erase.Doc} }
func (h *History) documents() []string           { return []string{h.Doc} }
func (v *Verdict) documents() []string           { return []string{v.Doc} }
func (get *Get) documents() []string             { return []string{get.Doc} }
func (set *Set) documents() []string             { return []string{set.Doc} }
func (request *PoolRequest) documents() []string { return []string{request.Doc} }
func (q *Summaries) documents() []string         { return q.Docs }
func (*Search) documents() []string              { return nil }
func (*List) documents() []string                { return nil }
func (*Staleness) documents() []string           { return nil }
func (*Ledger) documents() []string              { return nil }
func (*CapUse) documents() []string              { return nil }
func (*Closed) documents() []string              { return nil }
func (*Totals) documents() []string              { return nil }
func (*Holds) documents() []string               { return nil }
