package policy

import "quillmesh.dev/quillmesh/internal/mesh"

// compare asks the other nodes for whatever this list lacks.
func (l *List) compare() {
	cluster := l.config.Cluster()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkComplete(cluster)
	message := compareMessage(l.run, l.Complete(), l.records.summary)
	for _, peer := range cluster.Peers {
		// A starting node also asks those that it has not heard yet, which saves a round trip.
		if peer.Answering || !l.Complete() {
			l.config.Send(peer.Name, message)
		}
	}
}

func (l *List) hearCompare(from string, run uint64, askerComplete bool, theirs summary) {
	l.mu.Lock()
	defer l.mu.Unlock()
	records := l.records.differingFrom(theirs)
	if len(records) > 0 || !askerComplete {
		l.config.Send(from, differenceMessage(run, l.Complete(), records))
	}
}

func (l *List) hearDifference(from string, run uint64, senderComplete bool, records []record) {
	cluster := l.config.Cluster()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.add(records...)
	if run == l.run {
		l.merged[from] = l.merged[from] || senderComplete
		l.checkComplete(cluster)
	}
}

// checkComplete wants the list of every node that answers, and enough lists to cover two sites.
// Where the third site is retired or gone, the partner's list is enough, as it is for the documents.
func (l *List) checkComplete(cluster Cluster) {
	if l.Complete() {
		return
	}
	var byCompleteNode, missingHost mesh.SiteSet
	for _, peer := range cluster.Peers {
		complete, merged := l.merged[peer.Name]
		switch {
		case complete:
			byCompleteNode = byCompleteNode.With(peer.Site)
		case !merged && peer.Answering:
			return
		case !merged && peer.Hosts:
			missingHost = missingHost.With(peer.Site)
		}
	}
	// Nodes that are starting too speak for their site only all together. This node's
	// own disk may be an old one, so only a complete neighbour speaks for its own site.
	byAllHosts := (cluster.Placed &^ missingHost).Without(l.config.Site)
	covered := byCompleteNode | byAllHosts
	if covered.Len() >= 2 || covered&cluster.Partners != 0 {
		l.complete.Store(true)
	}
}
