package node

// Status is the whole cluster as one node sees it. It is served as JSON, and printed by `quillmesh status`.
type Status struct {
	Site    string        `json:"site"`
	Node    string        `json:"node"`
	Ready   bool          `json:"ready"`
	Waiting []string      `json:"waiting,omitempty"` // what this site's replicas wait for, and what an operator can do
	Sites   []string      `json:"sites"`
	Nodes   []NodeStatus  `json:"nodes"`
	Shards  []ShardStatus `json:"shards"` // this site's replicas
	// Backfilled is true once every replica at this site holds all ledger rows and old IDs.
	Backfilled bool `json:"backfilled"`
}

// NodeStatus is one node, and the link to it.
type NodeStatus struct {
	Site        string  `json:"site"`
	Node        string  `json:"node"`
	URL         string  `json:"url,omitempty"`
	Build       string  `json:"build,omitempty"`
	Up          bool    `json:"up"`
	Relayed     bool    `json:"relayed,omitempty"` // reached only through another node
	Draining    bool    `json:"draining,omitempty"`
	Refused     string  `json:"refused,omitempty"` // why we will not talk to it
	RoundTripMS float64 `json:"round_trip_ms"`
	Shards      int     `json:"shards"`
}

// ShardStatus is one replica.
type ShardStatus struct {
	Shard       int              `json:"shard"`
	Node        string           `json:"node"`
	State       string           `json:"state"`
	Waiting     string           `json:"waiting,omitempty"`
	Epoch       uint64           `json:"epoch"`
	Roster      []string         `json:"roster"`
	Retired     string           `json:"retired,omitempty"` // the site that the other two have retired
	Applied     [3]uint64        `json:"applied"`           // entries of each site's log
	Lag         map[string]int64 `json:"lag,omitempty"`     // entries that each other site lacks
	StalenessMS int64            `json:"staleness_ms"`
	Quota       int64            `json:"quota"` // today's tokens that this replica may spend
	Backfilled  bool             `json:"backfilled"`
}

// Owner is the node of this site that hosts a document.
type Owner struct {
	Shard int    `json:"shard"`
	Node  string `json:"node"`
	URL   string `json:"url,omitempty"`
}
