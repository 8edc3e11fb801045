// Package watch feeds the changes of a document to its watchers, from whichever node can answer for it.
package watch

import (
	"github.com/prometheus/client_golang/prometheus"

	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/feed"
	"quillmesh.dev/quillmesh/internal/ops/heavy"
)

// Ops carries out this package's operations at one node.
type Ops struct {
	node *node.Runtime
	work *heavy.Work

	feeds *feed.Hub
}

func New(n *node.Runtime, work *heavy.Work) *Ops {
	o := &Ops{node: n, work: work}
	o.feeds = feed.NewHub(n.Life(), n.FeedBacklogs(), func(doc string) feed.Source { return &source{node: n, doc: doc} })
	n.Attach(o)
	return o
}

// Metrics counts the feeds and their watchers.
func (o *Ops) Metrics() []prometheus.Collector {
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillmesh_feeds", Help: "Documents being watched at this node."}, func() float64 {
			feeds, _ := o.feeds.Audience()
			return float64(feeds)
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "quillmesh_watchers", Help: "Clients and nodes watching here."}, func() float64 {
			_, readers := o.feeds.Audience()
			return float64(readers)
		}),
	}
}
