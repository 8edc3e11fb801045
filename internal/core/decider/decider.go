// Package decider says which site decides a shard's suggestions, and keeps that site's decisions from contradicting each other.
//
// Any site logs requests, and never waits for the decider to do so. Only the decider logs decisions, and only in a term:
// a stretch of one view, which begins with that view or with the entry by which the last decider appointed this one.
// A site writes in a view only once it has applied the view's start, and an appointment follows its maker's decisions in one log.
// So when a term begins, its decider has applied every earlier decision that will ever be committed. Its own are in its Pipeline.
package decider

import (
	"maps"
	"slices"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// State is the replicated part: who decides, and which documents may hold requests. The zero State is that of a new shard.
type State struct {
	site  mesh.Site
	term  uint64
	asked map[string]mesh.Vector // by document: a version that has all its requests

	claimants mesh.SiteSet // in this view
}

// Site is the decider, and Term counts the terms.
func (s *State) Site() mesh.Site { return s.site }
func (s *State) Term() uint64    { return s.term }

// BeginView keeps the decider if it is a member, and no other member has claimed its role.
func (s *State) BeginView(members mesh.SiteSet) {
	if claimants := (s.claimants & members).Without(s.site); !members.Has(s.site) {
		s.site = members.First()
	} else if claimants != 0 {
		s.site = claimants.First()
	}
	s.claimants = 0
	s.term++
}

// Claim applies a site's word that the decider has left requests waiting. One in a crash loop may be a member of view after view, and never live to work in one.
func (s *State) Claim(site mesh.Site) { s.claimants = s.claimants.With(site) }

// Appoint applies the decider's entry that hands its role to another member.
func (s *State) Appoint(site mesh.Site) {
	s.site = site
	s.term++
}

// Ask notes that an edit, which the given version has, added a request to a document.
func (s *State) Ask(doc string, version mesh.Vector) {
	if s.asked == nil {
		s.asked = map[string]mesh.Vector{}
	}
	s.asked[doc] = s.asked[doc].Join(version)
}

// Decided applies the decider's word that a version of a document holds no request.
func (s *State) Decided(doc string, version mesh.Vector) {
	if version.Includes(s.asked[doc]) {
		delete(s.asked, doc)
	}
}

// Forget ends the requests of a document that has been erased.
func (s *State) Forget(doc string) { delete(s.asked, doc) }

// Asked reports whether a document may hold requests, and Waiting whether any may.
func (s *State) Asked(doc string) bool {
	_, asked := s.asked[doc]
	return asked
}

func (s *State) Waiting() bool { return len(s.asked) > 0 }

// AskedBy gives a version that has all of a document's requests.
func (s *State) AskedBy(doc string) mesh.Vector { return s.asked[doc] }

// Docs lists the documents that may hold requests, in order.
func (s *State) Docs() []string { return slices.Sorted(maps.Keys(s.asked)) }

// Proto is for a checkpoint.
func (s *State) Proto() *pb.Decider {
	m := &pb.Decider{Site: uint32(s.site), Term: s.term, Claimants: uint32(s.claimants)}
	for _, doc := range s.Docs() {
		m.Asked = append(m.Asked, &pb.Decider_Asked{Doc: doc, Version: pb.Numbers(s.asked[doc])})
	}
	return m
}

// StateFrom undoes Proto.
func StateFrom(m *pb.Decider) State {
	s := State{site: mesh.Site(m.GetSite() % mesh.Sites), term: m.GetTerm(), claimants: mesh.SiteSet(m.GetClaimants())}
	for _, asked := range m.GetAsked() {
		s.Ask(asked.GetDoc(), pb.Vector(asked.GetVersion()))
	}
	return s
}
