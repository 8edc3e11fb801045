package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/node/directory"
	"quillmesh.dev/quillmesh/internal/node/placement"
	"quillmesh.dev/quillmesh/internal/node/store"
	"quillmesh.dev/quillmesh/internal/problem"
)

// The node's own records. The replicas' keys begin with 's'.
var (
	keyIdentity = []byte("n/identity")
	keyTable    = []byte("n/table")
)

// settings must be the same at every node of a cluster. They are named for the flags that set them.
func (c Config) settings() map[string]string {
	return map[string]string{
		"--peer sites":  strings.Join(c.Cluster.Sites(), ", "),
		"--pool-limit":  strconv.FormatInt(c.Cluster.PoolLimit, 10),
		"--pool-period": c.Cluster.PoolPeriod.String(),
	}
}

// disk is a node's store, with the node's own records in it.
type disk struct {
	*store.Store
	unsaved chan struct{} // the table has changed
}

// contents is what a node finds on its disk as it starts.
type contents struct {
	table   *placement.Table
	copies  placement.Set // the shards that have data
	hadDisk bool          // one that was set aside as damaged, so this is no founding
}

// openDisk starts on an empty store if the one it finds is damaged: the other sites have the data.
// Damage that readMore finds counts too.
func openDisk(config Config, readMore func(kv.Disk) error) (*disk, contents, error) {
	d, found, err := loadDisk(config, readMore)
	if !errors.Is(err, store.ErrDamaged) {
		return d, found, err
	}
	aside, moveErr := store.SetAside(config.Dir)
	if moveErr != nil {
		return nil, contents{}, errors.Join(err, moveErr)
	}
	slog.Error("the data on disk is damaged: starting empty, and fetching it again from the other sites", "error", err, "kept_in", aside)
	return loadDisk(config, readMore)
}

func loadDisk(config Config, readMore func(kv.Disk) error) (*disk, contents, error) {
	opened, err := store.Open(config.Dir)
	if err != nil {
		return nil, contents{}, fmt.Errorf("--data %s: %w", config.Dir, err)
	}
	d := &disk{opened, make(chan struct{}, 1)}
	found, err := d.read(config)
	if err == nil {
		err = readMore(opened)
	}
	if err != nil {
		d.Close()
		return nil, contents{}, err
	}
	return d, found, nil
}

func (d *disk) read(config Config) (found contents, err error) {
	found.hadDisk = store.WasSetAside(config.Dir)
	found.table, err = d.loadTable()
	if err != nil {
		return found, err
	}
	for shard := range placement.All.Each() {
		holds, err := replica.HoldsData(d.Store, shard)
		if err != nil {
			return found, err
		}
		if holds {
			found.copies = found.copies.With(shard)
		}
	}
	return found, d.checkIdentity(config, found.table.Founded|found.copies != 0)
}

// CheckFullCopy fails unless this node has all of each shard that it hosts: every text, all history and the whole ledger.
func (n *Node) CheckFullCopy() error {
	incomplete := 0
	for shard := range n.directory.Layout().Mine.Each() {
		if h := n.replicas.Current(shard); h == nil || !h.Condition().Serving || !h.Condition().Backfilled {
			incomplete++
		}
	}
	switch {
	case incomplete > 0:
		return problem.New(problem.Recovering, "this node is still copying %d of its shards from the other sites, "+
			"so a copy of its disk would not be a full one: ask again when it has caught up", incomplete)
	case !n.Ready() || !n.policy.Complete():
		return problem.New(problem.Recovering, "this node is starting or stopping, so a copy of its disk may not be a full one: ask again")
	}
	return nil
}

// CopyDisk writes the store as of one instant, for store.Restore. It writes nothing unless that is a full copy.
func (n *Node) CopyDisk(w io.Writer) error { return n.disk.Backup(&checkedWriter{w, n.CheckFullCopy}) }

// checkedWriter makes a check before its first write, which comes after the instant that is copied.
type checkedWriter struct {
	io.Writer
	check func() error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	if w.check != nil {
		if err := w.check(); err != nil {
			return 0, err
		}
		w.check = nil
	}
	return w.Writer.Write(data)
}

func (d *disk) loadTable() (*placement.Table, error) {
	record, err := d.Get(keyTable)
	if record == nil {
		return &placement.Table{}, err
	}
	table, err := placement.Decode(record)
	if err != nil {
		return nil, fmt.Errorf("%w: the table of shards: %v", store.ErrDamaged, err)
	}
	return table, nil
}

// checkIdentity refuses a disk that belongs to another node, or to a cluster founded otherwise.
// Until the node has been part of a cluster, a mistaken command line can simply be corrected.
func (d *disk) checkIdentity(config Config, joined bool) error {
	identity := config.settings()
	identity["--site"], identity["--node"] = config.Self.Site, config.Self.Name
	record, err := d.Get(keyIdentity)
	if err != nil {
		return err
	}
	if record == nil || !joined {
		record, _ = json.Marshal(identity)
		return d.save(keyIdentity, record)
	}
	var recorded map[string]string
	if err := json.Unmarshal(record, &recorded); err != nil {
		return fmt.Errorf("%w: the node's identity: %v", store.ErrDamaged, err)
	}
	for _, flag := range slices.Sorted(maps.Keys(identity)) {
		if recorded[flag] != identity[flag] {
			return fmt.Errorf("the disk in %s was made with %s %s, not %s: restore the command line, or give this node its own disk and keep this one (the pool's limit is changed with PUT /v1/pool/limit)",
				config.Dir, flag, recorded[flag], identity[flag])
		}
	}
	return nil
}

// keepSaving writes the table whenever it changes, and ends the node if its disk turns out to be damaged.
func (n *Node) keepSaving(ctx context.Context) {
	for {
		select {
		case <-n.disk.unsaved:
			if err := n.disk.saveTable(n.directory.Layout()); err != nil {
				slog.Error("cannot save the table of shards", "error", err)
			}
		case <-n.disk.Damaged():
			n.end(store.ErrDamaged)
			return
		case <-ctx.Done():
			return
		}
	}
}

func (d *disk) tableChanged() { signal(d.unsaved) }

func (d *disk) saveTable(layout *directory.Layout) error { return d.save(keyTable, layout.Encoded) }

func (d *disk) save(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, value)
	return d.Commit(batch)
}

// erase starts to remove a shard's data.
func (d *disk) erase(shard mesh.Shard) <-chan error {
	erased := make(chan error, 1)
	go func() {
		var batch kv.Batch
		batch.DeleteRange(replica.Prefix(shard), kv.After(replica.Prefix(shard)))
		batch.Scrub(replica.Prefix(shard), kv.After(replica.Prefix(shard))) // This node will not hear of the shard's later erasures.
		erased <- d.Commit(batch)
	}()
	return erased
}
