package deploy

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quillmesh.dev/quillmesh/internal/lab"
	"quillmesh.dev/quillmesh/internal/lab/labtest"
	"quillmesh.dev/quillmesh/internal/node/audit"
	"quillmesh.dev/quillmesh/internal/node/store"
)

// recordActs adds records that do not pack well to a stopped node's audit log.
func recordActs(t *testing.T, n *lab.Node, count int) {
	disk := must(store.Open(n.Data))
	defer disk.Close()
	log := must(audit.Open(audit.Config{Site: n.Site, Disk: disk, Peers: func() []audit.Peer { return nil }, HasRoom: func(int64) bool { return true }}))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { log.Run(ctx); close(stopped) }()
	random := rand.NewChaCha8([32]byte{})
	for i := range count {
		noise := make([]byte, 500)
		random.Read(noise)
		log.Add(audit.Record{Who: fmt.Sprint("lawyer", i), Action: "planted", Detail: fmt.Sprintf("%x", noise)})
	}
	stop()
	<-stopped
}

func plantedActsAt(n *lab.Node) (count int) {
	response, err := http.Get(n.URL + "/v1/admin/audit")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	lines, _ := io.ReadAll(response.Body)
	return strings.Count(string(lines), `"planted"`)
}

// Every record is still on two disks.
func TestADamagedBlockOfTheAuditLogAtEachSiteLosesNoRecord(t *testing.T) {
	damageAuditLogs(t, func(site int, table []byte) { table[len(table)*(site+1)/4] ^= 0xff })
}

func TestADamagedFooterAtEverySiteLosesNoAuditRecord(t *testing.T) {
	damageAuditLogs(t, func(_ int, table []byte) { table[len(table)-1] ^= 0xff })
}

// damageAuditLogs damages each site's largest table, and wants all the records at every site.
func damageAuditLogs(t *testing.T, damage func(site int, table []byte)) {
	t.Parallel()
	const records = 3000
	c := labtest.New(t, lab.Config{Delays: &lab.Delays{}})
	startAndAwaitRecords := func() {
		t.Helper()
		must(0, c.Nodes.Start())
		for _, n := range c.Nodes {
			for end := time.Now().Add(time.Minute); plantedActsAt(n) != records; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("%s has %d of %d records", n, plantedActsAt(n), records)
				}
			}
		}
	}
	recordActs(t, c.Nodes[0], records)
	startAndAwaitRecords()
	c.Nodes.Kill()
	for i, n := range c.Nodes {
		must(0, must(store.Open(n.Data)).Close()) // This makes a table of the write-ahead log.
		var largest string
		var content []byte
		for _, table := range must(filepath.Glob(filepath.Join(n.Data, "store", "db", "*.sst"))) {
			if c := must(os.ReadFile(table)); len(c) > len(content) {
				largest, content = table, c
			}
		}
		damage(i, content)
		must(0, os.WriteFile(largest, content, 0o600))
		// All three find their damage before any has been mended, as their patrols may after a common start.
		if disk, err := store.Open(n.Data); err == nil {
			_ = disk.Scan([]byte("n"), []byte("o"), func(_, _ []byte) bool { return true })
			disk.Close()
		}
	}
	startAndAwaitRecords()
	for _, n := range c.Nodes {
		if len(must(filepath.Glob(filepath.Join(n.Data, "damaged-*")))) == 0 {
			t.Errorf("%s has met no damage", n)
		}
	}
}
