package main

import (
	"bytes"
	"compress/gzip"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/internal/core/text"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// usableEdits is how far back a node keeps versions usable at Peak.
const usableEdits = 250_000

// replayTrace does for our text engine what peers/engine.js does for the others.
func replayTrace() row {
	c := newContract()
	first := text.Patch{Insert: c.String()}
	trace := slices.Collect(c.edits(*age))
	authors := make([]text.Author, editors+agents)
	for i := range authors {
		authors[i] = text.Author{Name: strconv.Itoa(i), Agent: i >= editors}
	}
	idle := resident()
	doc := text.New()
	doc.Apply(&text.Edit{Patches: []text.Patch{first}})
	began := time.Now()
	for i, e := range trace {
		now := doc.Version()
		doc.Apply(&text.Edit{Base: now, Seen: now, Key: uint64(i + 1), Author: authors[e.writer], Patches: []text.Patch{e.Patch}})
		if i%10_000 == 0 && i > usableEdits {
			doc.Settle(mesh.Vector{now[0] - usableEdits})
			for doc.Tidy() {
			}
		}
	}
	r := row{"edits": strconv.Itoa(len(trace)), "rate": figure(float64(len(trace)) / time.Since(began).Seconds())}
	r["resident_mb"] = figure(resident() - idle)
	runtime.KeepAlive(trace)

	snapshot := doc.Freeze().Encode()
	r["snapshot_mb"] = figure(float64(gzipped(snapshot)) / 1e6)
	began = time.Now()
	if loaded, err := text.Decode(snapshot); err == nil {
		whole := loaded.Slice(loaded.Version(), 0, loaded.Len(loaded.Version()))
		r["load_ms"], r["sha256"] = figure(millis(time.Since(began))), digest(whole)
	}
	return r
}

// resident is in MB, after a collection.
func resident() float64 {
	debug.FreeOSMemory()
	usage, _ := lab.ProcessUsage(os.Getpid())
	return float64(usage.Resident) / 1e6
}

func gzipped(data []byte) int {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	w.Write(data)
	w.Close()
	return out.Len()
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
