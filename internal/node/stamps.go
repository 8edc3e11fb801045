package node

import (
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/policy"
)

// stampingLinks put the checksum of this node's revocations, walls and shares on every message that may tell of something that people have done.
// The receiver then takes no notice of it until it has all that this node has now.
type stampingLinks struct {
	*peer.Mesh
	policy *policy.List
}

func (l stampingLinks) Send(to string, topic peer.Topic, message []byte) {
	l.Mesh.Send(to, l.stamped(topic), message)
}

func (l stampingLinks) SendBulk(to string, topic peer.Topic, message []byte) {
	l.Mesh.SendBulk(to, l.stamped(topic), message)
}

// stamped exempts only the topics that it names, so a new one is safe.
func (l stampingLinks) stamped(topic peer.Topic) peer.Topic {
	switch topic {
	case topicPing, topicGroup, topicProcessEnded: // They tell only of nodes.
		return topic
	case topicReports, topicAsk: // They tell only of counts of tokens.
		return topic
	case topicPolicy: // It brings the list for which the others wait.
		return topic
	}
	return topic | peer.Topic(l.policy.Stamp())<<topicBits
}

// topicBits is what a stamp leaves of a peer.Topic.
const topicBits = 64 - policy.StampBits

func splitStamp(stamped peer.Topic) (peer.Topic, policy.Stamp) {
	return stamped & (1<<topicBits - 1), policy.Stamp(stamped >> topicBits)
}
