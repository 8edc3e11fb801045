// Package cold measures what a firm's documents cost while nobody uses them, on real processes.
package cold

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"quillmesh.dev/quillmesh/client"
	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

// Options describe one run.
type Options struct {
	Binary    string
	Dir       string // If it has been filled before, it keeps the documents that it has.
	Documents int
	Memory    memory.Size
	Port      int

	Only     []string      // the names of the steps to take, or none for all
	Requests int           // of each kind
	Idle     time.Duration // how long to watch the idle nodes
	Missed   int           // the documents that a site misses while it is away
	Out      io.Writer
}

type run struct {
	Options
	*lab.Cluster
	admin *client.Client // of the first site
}

// Run fills a secure cluster with the standard links, if it is new, and prints a line for each figure. A wrong answer is an error.
func Run(ctx context.Context, o Options) (err error) {
	r := &run{Options: o}
	if r.Cluster, err = lab.New(lab.Config{Binary: o.Binary, Dir: o.Dir, Port: o.Port, Memory: o.Memory, Secure: true}); err != nil {
		return err
	}
	defer r.Close()
	if r.admin, err = r.clientAt(r.Nodes[0], r.Credential("admin", auth.Administrator)); err != nil {
		return err
	}
	if err := r.fillOnce(ctx); err != nil {
		return err
	}
	return errors.Join(r.measure(ctx), r.Nodes.Stop())
}

func (r *run) clientAt(n *lab.Node, credential string) (*client.Client, error) {
	return client.New(client.Config{URLs: []string{n.URL}, CA: r.CA, Credential: credential})
}

func (r *run) print(what, format string, figures ...any) {
	fmt.Fprintf(r.Out, "%-28s %s\n", what, fmt.Sprintf(format, figures...))
}

func (r *run) startAll(ctx context.Context) error {
	if err := r.Nodes.Start(); err != nil {
		return err
	}
	return r.Nodes.WaitReady(ctx)
}

func (r *run) fillOnce(ctx context.Context) error {
	note := filepath.Join(r.Dir, "documents")
	if count, err := os.ReadFile(note); err == nil {
		r.Documents, err = strconv.Atoi(string(count))
		return err
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	began := time.Now()
	if err := r.startAll(ctx); err != nil {
		return err
	}
	// An erasure makes every site take a checkpoint.
	var names [mesh.Shards]string
	for i := range 100 * mesh.Shards {
		name := fmt.Sprint("first-", i)
		names[mesh.ShardOf(name)] = name
	}
	err := inParallel(ctx, len(names), len(names), func(ctx context.Context, i int) error {
		if _, err := r.admin.Create(ctx, names[i]); err != nil {
			return err
		}
		return r.admin.Erase(ctx, names[i])
	})
	time.Sleep(3 * time.Second)
	if err = errors.Join(err, r.Nodes.Stop()); err != nil {
		return err
	}
	if err := fill(ctx, []string{r.Nodes[0].Data, r.Nodes[1].Data, r.Nodes[2].Data}, r.Documents); err != nil {
		return err
	}
	r.print("filled", "%d documents in %.0f s", r.Documents, time.Since(began).Seconds())
	return os.WriteFile(note, []byte(strconv.Itoa(r.Documents)), 0o644)
}
