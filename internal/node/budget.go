package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"quillmesh.dev/quillmesh/internal/core/capacity"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// budget is what a node's parts have of its memory and its disk.
type budget struct {
	total                  memory.Size
	least                  atomic.Int64 // of any node's total
	bodies, answers, feeds *memory.Pool
	forwards, decoded      *memory.Pool
	documents              *document.Resources
	replicas               replica.Capacity
	messages, connections  *capacity.Share
}

func newBudget(total memory.Size, stopwatch func() time.Duration) *budget {
	shares := total.Shares()
	documents := document.NewResources(shares.Documents, stopwatch)
	documents.ProcessorTime, documents.Connections = processorTime, capacity.NewShare(shares.Connections)
	documents.Cores = runtime.GOMAXPROCS(0)
	documents.LogFault = func(doc, work string, err error) {
		slog.Error("a bug stopped some work on a document", "doc", doc, "work", work, "error", err)
	}
	return &budget{
		total:  total,
		bodies: memory.NewPool(shares.Bodies), answers: memory.NewPool(shares.Answers), feeds: memory.NewPool(shares.Feeds),
		forwards: memory.NewPool(shares.Forwards), decoded: memory.NewPool(shares.Decoded),
		documents: documents,
		replicas: replica.Capacity{
			Logs: capacity.NewShare(shares.Logs), Inboxes: capacity.NewShare(shares.Inboxes),
			Pulls: capacity.NewShare(shares.Pulls), Pushes: capacity.NewShare(shares.Pushes), Disk: new(capacity.Disk),
		},
		messages: capacity.NewShare(shares.Messages), connections: documents.Connections,
	}
}

// Bodies is the memory for requests' bodies, and for what is made of them on their way to a replica.
func (n *Node) Bodies() *memory.Pool { return n.budget.bodies }

// Connections is the memory for clients' connections, their headers and their open requests.
func (n *Node) Connections() *capacity.Share { return n.budget.connections }

// MemoryStatus is a node's budget, and what each part uses of its share.
type MemoryStatus struct {
	BudgetBytes int64         `json:"budget_bytes"`
	Shares      []MemoryShare `json:"shares"`
	// LeastBudgetBytes is that of any node in the cluster. It sets how large a document may be.
	LeastBudgetBytes int64  `json:"least_budget_bytes"`
	Warning          string `json:"warning,omitempty"`
}

// MemoryShare is one part of a node's budget.
type MemoryShare struct {
	Name       string `json:"name"`
	UsedBytes  int    `json:"used_bytes"`
	LimitBytes int    `json:"limit_bytes"`
}

// DiskStatus is the space on a node's disk.
type DiskStatus struct {
	FreeBytes    int64  `json:"free_bytes"`
	ReserveBytes int64  `json:"reserve_bytes"` // with less than this free, the node refuses edits
	Warning      string `json:"warning,omitempty"`
}

func (b *budget) describeMemory() MemoryStatus {
	type counted interface {
		Used() int
		Limit() int
	}
	of := func(name string, c counted) MemoryShare { return MemoryShare{name, c.Used(), c.Limit()} }
	texts, records, jobs := b.documents.Shares()
	return MemoryStatus{BudgetBytes: int64(b.total), LeastBudgetBytes: b.least.Load(), Shares: []MemoryShare{
		of("documents", texts), of("records", records), of("jobs", jobs), of("bodies", b.bodies), of("answers", b.answers), of("feeds", b.feeds),
		of("logs", b.replicas.Logs), of("inboxes", b.replicas.Inboxes), of("pulls", b.replicas.Pulls), of("pushes", b.replicas.Pushes),
		of("messages", b.messages), of("forwards", b.forwards), of("decoded", b.decoded), of("connections", b.connections),
	}}
}

func (b *budget) describeDisk() DiskStatus {
	disk := b.replicas.Disk
	s := DiskStatus{FreeBytes: disk.Free(), ReserveBytes: disk.Reserve()}
	remedy := fmt.Sprintf("it goes on by itself once over %s is free", humanize.Bytes(uint64(s.ReserveBytes)))
	switch {
	case s.FreeBytes < s.ReserveBytes/2:
		s.Warning = "this node's disk is all but full, so it refuses edits and has stopped following the other sites: " + remedy
	case s.FreeBytes < s.ReserveBytes:
		s.Warning = "this node's disk is nearly full, so it refuses edits: " + remedy
	}
	return s
}

// saveUsageEvery is how much of what each name has taken a crash can forget.
const saveUsageEvery = 5 * time.Second

func (n *Node) keepSavingUsage(ctx context.Context) {
	save := func() {
		n.budget.documents.FadeWrites(n.Now())
		if !n.hasRoomToFollow() {
			return
		}
		if err := n.budget.documents.Usage.Save(n.disk); err != nil {
			slog.Error("cannot save what each name has taken of the disk", "error", err)
		}
	}
	if every(ctx, saveUsageEvery, save); errors.Is(context.Cause(ctx), context.Canceled) {
		save()
	}
}

const measureDiskEvery = 100 * time.Millisecond

// keepMeasuringDisk goes by the last figures if the file system gives none.
func (n *Node) keepMeasuringDisk(ctx context.Context) {
	warned := ""
	for ticks := time.Tick(measureDiskEvery); ctx.Err() == nil; {
		if free, total, err := n.disk.Space(); err == nil {
			n.budget.replicas.Disk.Measured(free, total)
		}
		switch status := n.budget.describeDisk(); {
		case status.Warning == warned:
		case status.Warning == "":
			warned = ""
			slog.Info("the disk has room again", "free_bytes", status.FreeBytes)
		default:
			warned = status.Warning
			slog.Error(warned, "free_bytes", status.FreeBytes)
		}
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}
