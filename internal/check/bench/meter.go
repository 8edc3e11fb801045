package bench

import (
	"context"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
)

// A reading is one process's meters at one moment. What could not be read is zero.
type reading struct {
	name           string
	at             time.Time
	cpu            time.Duration
	resident, heap int64
	missed         bool  // a node that is not local gave no metrics, though it may have been running
	snapshot       int64 // its latest snapshot, and all the chunks that it has pulled
	peak           int64 // of resident, since the process started. For a node that is not local, only its present value is known.
}

// readMeters reads every node, and last this process, whose cost includes a local cluster's proxies.
func (r *run) readMeters(ctx context.Context) []reading {
	var senders []*sender
	for _, s := range r.sites {
		senders = append(senders, s.senders...)
	}
	readings := make([]reading, len(senders))
	var all sync.WaitGroup
	for i, l := range senders {
		all.Go(func() { readings[i] = r.readNode(ctx, l) })
	}
	all.Wait()
	own, _ := lab.ProcessUsage(os.Getpid())
	return append(readings, reading{name: loadProcess, at: time.Now(), cpu: own.CPU, resident: own.Resident})
}

const loadProcess = "load"

// readNode asks the kernel about a local node, and believes the metrics of any other.
func (r *run) readNode(ctx context.Context, l *sender) reading {
	var metrics map[string]float64
	if l.node == nil || l.node.State() == lab.Running {
		metrics = r.scrape(ctx, l)
	}
	m := reading{name: l.address, at: time.Now(),
		cpu:      time.Duration(metrics["process_cpu_seconds_total"] * float64(time.Second)),
		resident: int64(metrics["process_resident_memory_bytes"]),
		heap:     int64(metrics["go_gc_heap_live_bytes"]),
		snapshot: int64(metrics["quillmesh_snapshot_bytes"] + metrics["quillmesh_chunk_bytes_pulled_total"]),
	}
	m.peak, m.missed = m.resident, l.node == nil && m.resident == 0
	if l.node != nil {
		m.name = l.node.Name
		if usage, err := l.node.Usage(); err == nil {
			m.cpu, m.resident, m.peak = usage.CPU, usage.Resident, usage.Peak
		}
	}
	return m
}

// scrape returns a node's metrics that have no labels.
func (r *run) scrape(ctx context.Context, l *sender) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	page, _ := r.request(ctx, http.MethodGet, l.url+"/metrics", "")
	metrics := map[string]float64{}
	for line := range strings.Lines(string(page)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			metrics[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return metrics
}

// costs leaves out a node that was down at the end, or whose start was missed. One that restarted is charged for its new process only.
func costs(before, after []reading) (list []NodeCost) {
	for i, end := range after {
		start := before[i]
		if end.cpu < start.cpu {
			start.cpu = 0
		}
		if end.resident > 0 && !start.missed {
			cores := (end.cpu - start.cpu).Seconds() / end.at.Sub(start.at).Seconds()
			list = append(list, NodeCost{end.name, round(cores), megabytes(end.resident), megabytes(end.heap)})
		}
	}
	return list
}
