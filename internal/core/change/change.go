// Package change says where in a shard's logs each document last changed, and how far a follower has come.
//
// There is no log of events. A document's record keeps the position of its latest change of each kind, in each of the three logs.
// The law: a follower is told of a document's kind if that position is beyond its place. Positions are the same at every site,
// and travel with the records. So a place means the same everywhere, and outlasts any trimming, handoff or refill.
package change

import (
	"slices"
	"strings"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Kind is stored, and is part of every Place. There can be no more than eight.
type Kind uint8

const (
	Created Kind = iota
	Changed      // any new version, or a refiling
	Comment
	Suggestion
	Decision
	Turn
	Erased
	// Silent is any other change to a record, and every change to a companion. No follower is told of it.
	// With it, the positions name every record that differs from an earlier checkpoint's.
	Silent
	kindCount
)

var names = [Silent]string{"created", "changed", "comment", "suggestion", "decision", "turn", "erased"}

// String is the name that clients know.
func (k Kind) String() string {
	if k >= Silent {
		return "silent"
	}
	return names[k]
}

// Named undoes String, for the kinds that clients know.
func Named(name string) (Kind, bool) {
	i := slices.Index(names[:], name)
	return Kind(i), i >= 0
}

// Kinds is a set.
type Kinds uint8

// Told is all the kinds that a follower can be told of.
const Told Kinds = 1<<Silent - 1

func KindsOf(kinds ...Kind) (set Kinds) {
	for _, k := range kinds {
		set |= 1 << k
	}
	return set
}

func (set Kinds) Has(k Kind) bool { return set&(1<<k) != 0 }

// News is what one entry does to its document.
type News struct {
	Kinds    Kinds
	Mentions []string // of a Comment. No name has a control character.
}

// Encode gives "" for no news.
func (n News) Encode() string {
	if n.Kinds == 0 {
		return ""
	}
	return string([]byte{byte(n.Kinds)}) + strings.Join(n.Mentions, "\n")
}

// DecodeNews undoes Encode.
func DecodeNews(encoded string) (n News) {
	if len(encoded) > 0 {
		n.Kinds = Kinds(encoded[0])
	}
	if len(encoded) > 1 {
		n.Mentions = strings.Split(encoded[1:], "\n")
	}
	return n
}

// Anyone stands for the names that a record has no room for. It counts as a mention of everybody.
const Anyone = "\x00"

// Fold gives a name the one spelling under which it is mentioned.
func Fold(name string) string { return strings.ToLower(name) }

// Change is a document's latest change of one kind, in one log.
type Change struct {
	Doc      string
	Kind     Kind
	Version  string   `json:",omitempty"` // has this change, and perhaps later ones. An erased document has none.
	Mentions []string `json:",omitempty"` // folded
	Site     mesh.Site
	Seq      uint64
}

// Step orders the changes of one log. An entry has a step for each kind, so that a page can end between two of its changes.
func (c *Change) Step() uint64 { return c.Seq*uint64(kindCount) + uint64(c.Kind) }

// Place is how far a follower has come in one shard.
type Place struct {
	Timeline uint32
	Steps    mesh.Vector // the last that it has passed in each log
}

// After is the place that has passed all the changes of some entries.
func After(timeline uint32, entries mesh.Vector) Place {
	for site, seq := range entries {
		entries[site] = (seq+1)*uint64(kindCount) - 1
	}
	return Place{timeline, entries}
}

// NextEntry is the first entry of a log that may have a change beyond the place.
func (p Place) NextEntry(site mesh.Site) uint64 { return (p.Steps[site] + 1) / uint64(kindCount) }

// Passed is for a change of the place's shard and timeline.
func (p Place) Passed(c *Change) bool { return c.Step() <= p.Steps[c.Site] }

// Includes is false of two places on different timelines.
func (p Place) Includes(other Place) bool {
	return p.Timeline == other.Timeline && p.Steps.Includes(other.Steps)
}

// Page is one shard's next changes.
type Page struct {
	// Reset says that history may have been wound back since the place that was asked about.
	Reset bool `json:",omitempty"`
	// Passing each change in turn leads from From to Through.
	From, Through Place
	Changes       []Change `json:",omitempty"`
	// More says that the replica has applied entries beyond Through.
	More bool `json:",omitempty"`
}
