// Package shardlog holds one replica's copy of a shard's three logs, and decides which entries are committed.
//
// Each site appends only to its own log, and copies the other two. An entry passes these stages in order:
//
//	received   it waits in the inbox for the entries before it, or for its view (inbox.go)
//	held       it is in the log, in memory (logs.go)
//	written    it has been handed to the disk (disk.go)
//	durable    the disk has synced it
//	voted      this site has said so, while it had the right to vote (votes.go)
//	committed  two sites have voted for it in the same view, that has been counted (see Commit), and its causes are held here
//
// Every stage from held onwards is a prefix of each log, so a mesh.Vector describes it.
// Of an entry's contents the package knows only its size and its causes, through the functions given to New.
// journal/decisions/protocol-in-full.md explains why the commit rule is safe.
package shardlog

import (
	"fmt"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// Slot is one place in a log. E is the caller's decoded form of an entry.
type Slot[E any] struct {
	Data  []byte
	Entry E // zero once it has been taken to be applied
}

// Logs is the newest part of the three logs, as they are in one view. Entries are numbered from 1.
type Logs[E any] struct {
	site  mesh.Site
	admit func(site mesh.Site, data []byte) (decoded E, mayJoin bool)

	causes       func(E) mesh.Vector
	logs         [mesh.Sites]log[E]
	closedPrefix mesh.Vector // the held entries whose causes are known to be held too
	inbox        inbox
	disk         disk
	votes        votes
}

// New returns the empty logs of a replica at the given site.
//
// Size says how many bytes an entry stands for, which may be more than its length.
// Admit decodes a received entry. That stays in the inbox until admit allows it to join its log, and so do the entries behind it.
// Until then it is neither held nor voted for. Causes gives the entries that must be applied before one.
func New[E any](site mesh.Site, size func(data []byte) int, admit func(site mesh.Site, data []byte) (decoded E, mayJoin bool), causes func(E) mesh.Vector) *Logs[E] {
	l := &Logs[E]{site: site, admit: admit, causes: causes}
	for s := range l.logs {
		l.logs[s].size = size
	}
	return l
}

// Held is where the logs end.
func (l *Logs[E]) Held() mesh.Vector {
	return mesh.Vector{l.logs[0].held(), l.logs[1].held(), l.logs[2].held()}
}

// CausallyClosed is the largest part of some held entries that includes all its own causes, and so can be applied with no other site's help.
func (l *Logs[E]) CausallyClosed(entries mesh.Vector) mesh.Vector {
	return l.extend(l.votes.committed.Meet(entries), entries)
}

// advanceClosed is CausallyClosed for all that is held. It goes on from its last result, so that each entry is looked at once.
func (l *Logs[E]) advanceClosed() mesh.Vector {
	l.closedPrefix = l.extend(l.closedPrefix.Join(l.votes.committed), l.Held())
	return l.closedPrefix
}

// extend adds entries, up to limit, for as long as their causes are among those found. The first to be added must not be committed.
func (l *Logs[E]) extend(found, limit mesh.Vector) mesh.Vector {
	for grew := true; grew; {
		grew = false
		for s := range l.logs {
			for found[s] < limit[s] && found.Includes(l.causes(l.logs[s].at(found[s]+1).Entry)) {
				found[s]++
				grew = true
			}
		}
	}
	return found
}

// Trimmed counts the entries that have been dropped from the front of each log.
func (l *Logs[E]) Trimmed() mesh.Vector {
	return mesh.Vector{l.logs[0].trimmed, l.logs[1].trimmed, l.logs[2].trimmed}
}

// Bytes is the size, as given to New, of the entries that a site's log has in memory.
func (l *Logs[E]) Bytes(site mesh.Site) int { return l.logs[site].bytes }

// Memory is the length of the entries that the logs have in memory.
func (l *Logs[E]) Memory() int { return l.logs[0].memory + l.logs[1].memory + l.logs[2].memory }

// At returns an entry that is held and not trimmed.
func (l *Logs[E]) At(site mesh.Site, seq uint64) Slot[E] { return *l.logs[site].at(seq) }

// Beyond returns the entries of a site's log that follow seq. The caller must not change the slice.
func (l *Logs[E]) Beyond(site mesh.Site, seq uint64) []Slot[E] { return l.logs[site].beyond(seq) }

// Append adds an entry to the end of a site's log, and returns its number.
func (l *Logs[E]) Append(site mesh.Site, slot Slot[E]) uint64 {
	l.logs[site].append(slot)
	return l.logs[site].held()
}

// Take returns a committed entry so that it can be applied. The log keeps only its bytes, for other sites to fetch.
func (l *Logs[E]) Take(site mesh.Site, seq uint64) Slot[E] {
	if seq > l.votes.committed[site] {
		panic(fmt.Sprintf("shardlog: entry %d of site %d is applied, but only %v is committed", seq, site, l.votes.committed))
	}
	slot := l.logs[site].at(seq)
	taken := *slot
	*slot = Slot[E]{Data: taken.Data}
	return taken
}

// Cut drops the entries beyond keep, which a view change did not carry over.
func (l *Logs[E]) Cut(keep mesh.Vector) {
	if !keep.Includes(l.votes.committed) {
		panic(fmt.Sprintf("shardlog: the logs are cut to %v, but %v is committed", keep, l.votes.committed))
	}
	for s := range l.logs {
		l.logs[s].cut(keep[s])
	}
	l.closedPrefix = mesh.Vector{}
	l.disk.forgetBeyond(keep)
}

// Replace swaps an entry that is not committed for another. It is written again, with all that follow it.
func (l *Logs[E]) Replace(dot Dot, slot Slot[E]) {
	if dot.Seq <= l.votes.committed[dot.Site] {
		panic(fmt.Sprintf("shardlog: entry %v is replaced, but %v is committed", dot, l.votes.committed))
	}
	log := &l.logs[dot.Site]
	old := log.at(dot.Seq)
	log.bytes += log.size(slot.Data) - log.size(old.Data)
	*old = slot

	unchanged := l.Held()
	unchanged[dot.Site] = dot.Seq - 1
	l.disk.forgetBeyond(unchanged)
}

// Each visits the encoded entries that are in memory, which are all that another site can fetch.
func (l *Logs[E]) Each(visit func(data []byte)) {
	for s := range l.logs {
		for _, slot := range l.logs[s].slots {
			visit(slot.Data)
		}
	}
}

// Rewrite gives new bytes to the entries for which rewrite returns any. They must mean the same, and are not written again.
func (l *Logs[E]) Rewrite(rewrite func(Slot[E]) []byte) {
	for s := range l.logs {
		log := &l.logs[s]
		for i, old := range log.slots {
			if data := rewrite(old); data != nil {
				log.bytes += log.size(data) - log.size(old.Data)
				log.memory += len(data) - len(old.Data)
				log.slots[i].Data = data
			}
		}
	}
}

// Trim frees the memory of a site's entries up to seq. They must be committed and written.
func (l *Logs[E]) Trim(site mesh.Site, seq uint64) {
	if seq > min(l.votes.committed[site], l.disk.written[site]) {
		panic(fmt.Sprintf("shardlog: site %d is trimmed to %d, with %v committed and %v written", site, seq, l.votes.committed, l.disk.written))
	}
	l.logs[site].trim(seq)
}

// minRun is how many entries a run has at least, however large they are. A fetch takes a round trip, which one entry is not worth.
const minRun = 5

// Run copies out a site's entries in (after, through], and stops early once it has limit bytes and a few entries.
func (l *Logs[E]) Run(site mesh.Site, after, through uint64, limit int) Run {
	run := Run{Site: site, After: after}
	if limit == Unlimited && through > after {
		run.Entries = make([][]byte, 0, through-after)
	}
	for seq := after + 1; seq <= through && (limit > 0 || len(run.Entries) < minRun); seq++ {
		data := l.logs[site].at(seq).Data
		run.Entries = append(run.Entries, data)
		limit -= len(data)
	}
	return run
}

// Runs is Run for all three logs. It leaves out a log whose first wanted entry has been trimmed.
func (l *Logs[E]) Runs(after, through mesh.Vector, limit int) []Run {
	var runs []Run
	for s := range mesh.Everyone.All() {
		if after[s] < through[s] && after[s] >= l.logs[s].trimmed {
			runs = append(runs, l.Run(s, after[s], through[s], limit))
		}
	}
	return runs
}

// log is the newest part of one site's entries.
type log[E any] struct {
	trimmed uint64 // entries before slots[0]
	slots   []Slot[E]
	bytes   int
	memory  int
	size    func(data []byte) int
}

func (l *log[E]) held() uint64           { return l.trimmed + uint64(len(l.slots)) }
func (l *log[E]) at(seq uint64) *Slot[E] { return &l.slots[seq-l.trimmed-1] }

func (l *log[E]) beyond(seq uint64) []Slot[E] { return l.slots[min(seq, l.held())-l.trimmed:] }

func (l *log[E]) append(slot Slot[E]) {
	l.slots = append(l.slots, slot)
	l.bytes += l.size(slot.Data)
	l.memory += len(slot.Data)
}

func (l *log[E]) cut(seq uint64) {
	tail := l.beyond(seq)
	l.forget(tail)
	l.slots = l.slots[:len(l.slots)-len(tail)]
}

func (l *log[E]) trim(seq uint64) {
	if seq <= l.trimmed {
		return
	}
	rest := l.beyond(seq)
	l.forget(l.slots[:len(l.slots)-len(rest)])
	l.trimmed, l.slots = seq, rest
}

func (l *log[E]) forget(slots []Slot[E]) {
	for _, slot := range slots {
		l.bytes -= l.size(slot.Data)
		l.memory -= len(slot.Data)
	}
	clear(slots)
}
