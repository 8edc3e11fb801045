package view

// A site of several nodes may have several copies of a shard. This file compares them.

// Arrival is what a node knows of how a shard came to it. The zero Arrival is of one that was its own already.
type Arrival int

const (
	// TakesOver is of a shard that comes from another node. A blank disk then stands for no loss.
	TakesOver Arrival = iota + 1
	// MayBeOld is of one that is taken back from a node which may have worked on it, and then lost that disk.
	MayBeOld
	// ReplacesSite is TakesOver for a new node of a site that has lost all of its own, and so has nobody to attest the takeover.
	ReplacesSite
)

// Supersedes reports whether this replica's disk has installed a view that starts with all that a stopped copy helped to commit.
// That copy voted in no view after its DiskInstalled, and a later view starts with all that an earlier one has committed, or ever can.
// The ballots of a history that was given up may be higher than any in the one that goes on.
func (s *State) Supersedes(stopped *State) bool {
	goesOnWithoutIt := s.active() && !s.SharesTrunk(stopped) && s.DiskInstalled != stopped.DiskInstalled
	return stopped.DiskInstalled.Less(s.DiskInstalled) || goesOnWithoutIt
}

// ErasuresBind reports whether what this replica's disk has erased is also to be taken out of a stopped copy.
// Until it has been in a view, that disk may be from a history that was given up, with an erasure that has been undone.
func (s *State) ErasuresBind(stopped *State) bool {
	return !s.Installed.IsZero() || s.SharesTrunk(stopped) && !stopped.Restored
}
