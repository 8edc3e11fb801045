package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"quillmesh.dev/quillmesh/internal/identity/auth"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/cluster"
	"quillmesh.dev/quillmesh/internal/node/memory"
)

type serveFlags struct {
	self                    cluster.Node
	pool                    cluster.Cluster
	peers                   []string
	providers, providerKeys []string
	publicURLs, proxies     []string
	providerModels          []string
	file, data, keys        string
	memory                  memory.Size
	history                 days
	backup                  shippingFlags
	clockOffset, stopWithin time.Duration
	insecure, logJSON       bool
}

func (f *serveFlags) add(flags *pflag.FlagSet) {
	flags.SortFlags = false
	flags.StringVar(&f.file, "cluster", "", "a cluster file, in place of --peer and the pool's flags")
	flags.StringVar(&f.self.Site, "site", "", "this node's site")
	flags.StringVar(&f.self.Name, "node", "", "this node's name")
	flags.StringVar(&f.data, "data", "", "the directory for this node's data")
	flags.StringVar(&f.self.Listen, "listen", "", "HOST:PORT for clients")
	flags.StringVar(&f.self.PeerListen, "peer-listen", "", "HOST:PORT for other nodes")
	flags.StringVar(&f.self.URL, "url", "", "where clients reach this node, if not at --listen")
	flags.StringArrayVar(&f.publicURLs, "public-url", nil, "URL, or SITE=URL for each site: where people reach the nodes through a proxy; give every node the same")
	flags.StringSliceVar(&f.proxies, "trusted-proxy", nil, "an `address` or range of proxies whose X-Forwarded-For goes in the audit log")
	flags.StringArrayVar(&f.peers, "peer", nil, "SITE/NODE=HOST:PORT, once for every other node")
	flags.Int64Var(&f.pool.PoolLimit, "pool-limit", cluster.DefaultLimit, "tokens a day, at the cluster's founding")
	flags.DurationVar(&f.pool.PoolPeriod, "pool-period", cluster.DefaultPeriod, "the length of a pool day")
	f.history = days(400 * day)
	flags.Var(&f.history, "history", `how long a new cluster keeps history, such as 400d or 36h; 0 keeps it for ever. Change it later with "quillmesh retention"`)
	flags.Var(&f.memory, "memory", "the most memory that this node may use, such as 512MB or 2GiB (default: the cluster file's, or else half of the machine's, up to 8GiB)")
	f.backup.add(flags)
	flags.StringVar(&f.keys, "keys", "", "the directory of this node's keys (default: the cluster file's)")
	flags.StringArrayVar(&f.providers, "provider", nil, "openai=URL or anthropic=URL: where model calls go, as the base URL that the provider's SDK takes")
	flags.StringArrayVar(&f.providerKeys, "provider-key", nil, "openai=FILE or anthropic=FILE (default: $QUILLMESH_OPENAI_KEY, $QUILLMESH_ANTHROPIC_KEY)")
	flags.StringArrayVar(&f.providerModels, "provider-model", nil, "openai=MODEL or anthropic=MODEL, once for each that agents may call (default: any but a remote router's, and those that search)")
	flags.DurationVar(&f.stopWithin, "stop-within", 15*time.Second, "how long a clean stop may spend handing shards over, and waiting for model calls")
	// --insecure needs no keys, and saves little else: 0.6 ms of an 84.7 ms acknowledgement, and 0.2 to 0.3 s of a restart. Off because anyone who
	// reaches the node could then read, edit and spend; turn it on only for trials on one machine. See journal/decisions/security.md.
	flags.BoolVar(&f.insecure, "insecure", false, "turn off authentication and TLS")
	flags.DurationVar(&f.clockOffset, "clock-offset", 0, "shift this node's wall clock, to test skew")
	// --log-json gives logs that a program can read. Off because text is easier on a terminal; turn it on for a log collector. Not measured; no
	// journal entry.
	flags.BoolVar(&f.logJSON, "log-json", false, "log in JSON")
}

// resolve checks the flags, and reads the files that they name. The keys are nil under --insecure.
func (f *serveFlags) resolve(flags *pflag.FlagSet) (config node.Config, keys *auth.Keys, err error) {
	config = node.Config{Dir: f.data, ClockOffset: f.clockOffset, History: time.Duration(f.history), Build: build()}
	if f.self.Name == "" || f.data == "" {
		return config, nil, errors.New("--node and --data are required: see quillmesh serve --help")
	}
	if f.stopWithin < 0 {
		return config, nil, errors.New("--stop-within must not be negative")
	}
	if f.file != "" {
		config.Cluster, config.Self, err = f.fromFile(flags)
	} else {
		config.Cluster, config.Self, err = f.fromFlags()
	}
	config.Memory = cmp.Or(f.memory, config.Cluster.Memory, memory.Default())
	if err == nil {
		config.Backup, err = f.backup.resolve(config.Cluster.Backup)
	}
	if err != nil || f.insecure {
		return config, nil, err
	}
	if f.keys == "" && f.file == "" {
		return config, nil, errors.New("a node is secure unless told otherwise: make keys with quillmesh init and give --keys DIR, or give --insecure")
	}
	keys, err = auth.LoadKeys(cmp.Or(f.keys, filepath.Dir(f.file)), config.Self.String())
	return config, keys, err
}

func (f *serveFlags) fromFile(flags *pflag.FlagSet) (c cluster.Cluster, self cluster.Node, err error) {
	for _, name := range []string{"peer", "pool-limit", "pool-period", "public-url", "trusted-proxy"} {
		if flags.Changed(name) {
			return c, self, fmt.Errorf("--%s cannot go with --cluster: put it in the file", name)
		}
	}
	if c, err = cluster.Load(f.file); err != nil {
		return c, self, err
	}
	self, err = c.Find(f.self.Site, f.self.Name)
	self.Listen, self.PeerListen = cmp.Or(f.self.Listen, self.Listen), cmp.Or(f.self.PeerListen, self.PeerListen)
	self.URL = cmp.Or(f.self.URL, self.URL)
	return c, self, err
}

func (f *serveFlags) fromFlags() (c cluster.Cluster, self cluster.Node, err error) {
	if f.self.Site == "" || f.self.Listen == "" || f.self.PeerListen == "" {
		return c, self, errors.New("without --cluster, give --site, --listen, --peer-listen and a --peer for every other node")
	}
	c = f.pool
	c.Nodes = []cluster.Node{f.self}
	for _, flag := range f.peers {
		peer, err := cluster.ParsePeer(flag)
		if err != nil {
			return c, self, err
		}
		if peer.String() != f.self.String() { // One list may serve every node.
			c.Nodes = append(c.Nodes, peer)
		}
	}
	for _, flag := range f.publicURLs {
		if err := c.SetPublicURL(flag); err != nil {
			return c, self, err
		}
	}
	c.TrustedProxies = make([]cluster.Network, len(f.proxies))
	for i, flag := range f.proxies {
		if err := c.TrustedProxies[i].UnmarshalText([]byte(flag)); err != nil {
			return c, self, err
		}
	}
	return c, f.self, c.Check()
}

func (f *serveFlags) logHandler() slog.Handler {
	if f.logJSON {
		return slog.NewJSONHandler(os.Stderr, nil)
	}
	return slog.NewTextHandler(os.Stderr, nil)
}

// days is a duration that may also be given in days.
type days time.Duration

const day = 24 * time.Hour

func (d *days) Type() string { return "duration" }
func (d *days) String() string {
	return strconv.FormatFloat(time.Duration(*d).Hours()/24, 'g', -1, 64) + "d"
}

func (d *days) Set(value string) error {
	duration, err := time.ParseDuration(value)
	if number, inDays := strings.CutSuffix(value, "d"); inDays {
		var count uint64
		count, err = strconv.ParseUint(number, 10, 16)
		duration = time.Duration(count) * day
	}
	if err != nil || duration < 0 {
		return errors.New("give a duration such as 400d or 36h")
	}
	*d = days(duration)
	return nil
}
