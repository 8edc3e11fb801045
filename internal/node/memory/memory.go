// Package memory is a node's one budget for resident memory, and how it is shared out.
package memory

import (
	"fmt"
	"strconv"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
	machine "github.com/pbnjay/memory"
)

// Size is a number of bytes. As a flag, or in the cluster file, it may be written as 512MB, 1GiB, 2G or 1000000000.
type Size int64

const (
	// Least is the smallest budget in which a node has room for the 3 MB contract with its 250,000 usable versions, and for the collector.
	Least Size = 256_000_000
	// mostByDefault leaves a large machine to other programs, and keeps nodes on unlike machines alike.
	mostByDefault Size = 8 << 30
)

// Default is half of the machine's memory or nine tenths of the control group's, and at most 8 GiB.
func Default() Size {
	groupLimit, _ := memlimit.FromCgroup() // Zero if there is none.
	return defaultFor(machine.TotalMemory(), groupLimit)
}

// defaultFor takes zero for a limit that is not known.
func defaultFor(machineBytes, groupLimit uint64) Size {
	budget := uint64(mostByDefault)
	if machineBytes > 0 {
		budget = min(budget, machineBytes/2)
	}
	if groupLimit > 0 {
		budget = min(budget, groupLimit/10*9)
	}
	return max(Size(budget), Least)
}

// Set reads a budget.
func (s *Size) Set(spelt string) error {
	bytes, err := humanize.ParseBytes(spelt)
	if err != nil || bytes > 1<<50 {
		return fmt.Errorf("%q is not a size: write it as 512MB, 1GiB, 2G or a number of bytes", spelt)
	}
	if Size(bytes) < Least {
		return fmt.Errorf("%s is too little memory for a node: give it at least %v", spelt, Least)
	}
	*s = Size(bytes)
	return nil
}

func (s Size) String() string {
	if s == 0 {
		return "0" // so that a flag's help shows no default
	}
	return humanize.Bytes(uint64(s))
}

// Type names the value in a flag's help.
func (Size) Type() string { return "size" }

func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

func (s Size) MarshalText() ([]byte, error) { return strconv.AppendInt(nil, int64(s), 10), nil }

// outsideHeap is what the Go runtime does not count: the program's code, and the least of the store's cache and memtables.
const outsideHeap = 64 << 20

// divided is what the shares are parts of. They set which documents fit, so it must not shrink in a later release.
func (s Size) divided() int { return int(s) - outsideHeap - int(s)/16 }

// Store is what the store may use beyond its least: a thirty-second of what the budget has over 512 MiB.
func (s Size) Store() int { return max(int(s)-512<<20, 0) / 32 }

// Backup is what may wait for a store of backups, once as it was committed and once packed. It comes out of the collector's room.
func (s Size) Backup() int { return min(max(int(s)/40, 12<<20), 256<<20) }

// Index is what the index of words may use beyond its least.
func (s Size) Index() int { return s.Store() / 2 }

// Heap is the limit for the Go runtime. What the shares leave of it is the collector's room for garbage.
func (s Size) Heap() int { return s.divided() - s.Store() - s.Index() }

// Shares are the limits of a node's parts, in bytes. Documents' records and jobs get amounts in proportion to Documents.
// The collector has what the parts are not using. One client cannot fill them all at once.
//
// Pushes and Messages are wide, and fill only if the disk or the loop stalls: a large edit that is
// dropped must be fetched again, and all that follows it in its site's log waits meanwhile.
type Shares struct {
	Documents int // the texts that are loaded, with their deleted text
	Decoded   int // old versions of texts, which were kept in compact form and have readers
	Bodies    int // of requests, and the patches parsed from them
	Answers   int // texts that have been rendered, for as long as a reader or a cache holds them
	Forwards  int // large answers on their way to the neighbour that asked for them
	Feeds     int // changes on their way to watchers
	Logs      int // entries, of all shards
	Inboxes   int // entries that cannot join their logs yet
	Pulls     int // chunks that have been asked for, and are not yet written
	Pushes    int // large edits, likewise
	Messages  int // from other sites, that wait for the loop

	Connections int // of clients, with their headers and open requests
}

// Shares divides the budget. At 512 MB, half of Bodies just holds the largest request that the contract allows.
func (s Size) Shares() Shares {
	heap := s.divided()
	return Shares{
		Documents: heap * 3 / 10, Decoded: heap / 8, Bodies: heap / 12, Answers: heap / 6, Forwards: heap / 12, Feeds: heap / 20,
		Logs: heap / 20, Inboxes: heap / 40, Pulls: heap / 30, Pushes: heap / 8, Messages: heap / 8,
		Connections: heap * 2 / 5,
	}
}
