package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/kv"
	"quillmesh.dev/quillmesh/internal/placement"
	"quillmesh.dev/quillmesh/internal/replica"
	"quillmesh.dev/quillmesh/internal/store"
)

// The node's own records. The replicas' keys begin with 's'.
var (
	keyIdentity = []byte("n/identity")
	keyTable    = []byte("n/table")
)

// settings must be the same at every node of a cluster. They are named for the flags that set them.
func (n *Node) settings() map[string]string {
	return map[string]string{
		"--peer sites":  strings.Join(n.sites, ", "),
		"--pool-limit":  strconv.FormatInt(n.config.Cluster.PoolLimit, 10),
		"--pool-period": n.config.Cluster.PoolPeriod.String(),
	}
}

// openDisk starts on an empty store if the one it finds is damaged: the other sites have the data.
func (n *Node) openDisk() error {
	err := n.loadDisk()
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	aside, moveErr := store.SetAside(n.config.Dir)
	if moveErr != nil {
		return errors.Join(err, moveErr)
	}
	slog.Error("the data on disk is damaged: starting empty, and fetching it again from the other sites", "error", err, "kept_in", aside)
	return n.loadDisk()
}

func (n *Node) loadDisk() (err error) {
	n.hadDisk = store.WasSetAside(n.config.Dir)
	if n.disk, err = store.Open(n.config.Dir); err != nil {
		return fmt.Errorf("--data %s: %w", n.config.Dir, err)
	}
	defer func() {
		if err != nil {
			n.disk.Close()
		}
	}()
	table, err := n.loadTable()
	if err != nil {
		return err
	}
	n.layout.Store(n.newLayout(table))
	if err := n.openRevocations(); err != nil {
		return err
	}
	n.steward.copies = 0
	for shard := range placement.All.Each() {
		if holds, err := replica.HoldsData(n.disk, shard); err != nil {
			return err
		} else if holds {
			n.steward.copies = n.steward.copies.With(shard)
		}
	}
	n.steward.startedEmpty = table.Founded|n.steward.copies == 0
	return n.checkIdentity(!n.steward.startedEmpty)
}

// CopyDisk writes the store as of one instant, for store.Restore.
func (n *Node) CopyDisk(w io.Writer) error { return n.disk.Backup(w) }

func (n *Node) loadTable() (*placement.Table, error) {
	record, err := n.disk.Get(keyTable)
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
func (n *Node) checkIdentity(joined bool) error {
	identity := n.settings()
	identity["--site"], identity["--node"] = n.Site(), n.Name()
	record, err := n.disk.Get(keyIdentity)
	if err != nil {
		return err
	}
	if record == nil || !joined {
		record, _ = json.Marshal(identity)
		return n.save(keyIdentity, record)
	}
	var recorded map[string]string
	if err := json.Unmarshal(record, &recorded); err != nil {
		return fmt.Errorf("%w: the node's identity: %v", store.ErrDamaged, err)
	}
	for _, flag := range slices.Sorted(maps.Keys(identity)) {
		if recorded[flag] != identity[flag] {
			return fmt.Errorf("the disk in %s was made with %s %s, not %s: restore the command line, or start on an empty directory (the pool's limit is changed with PUT /v1/pool/limit)",
				n.config.Dir, flag, recorded[flag], identity[flag])
		}
	}
	return nil
}

// keepSaving writes the table whenever it changes, and ends the node if its disk turns out to be damaged.
func (n *Node) keepSaving() {
	for {
		select {
		case <-n.unsaved:
			if err := n.saveTable(); err != nil {
				slog.Error("cannot save the table of shards", "error", err)
			}
		case <-n.disk.Damaged():
			n.end(store.ErrDamaged)
			return
		case <-n.life.Done():
			return
		}
	}
}

func (n *Node) saveTable() error { return n.save(keyTable, n.layout.Load().encoded) }

func (n *Node) save(key, value []byte) error {
	var batch kv.Batch
	batch.Set(key, value)
	return n.disk.Commit(batch)
}
