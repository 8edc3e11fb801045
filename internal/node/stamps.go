package node

import (
	"quillmesh.dev/quillmesh/internal/node/peer"
	"quillmesh.dev/quillmesh/internal/node/policy"
	"quillmesh.dev/quillmesh/internal/wire"
)

// stampingLinks put the checksum of this node's revocations, walls and shares on every message that may tell of something that people have done.
// The receiver then takes no notice of it until it has all that this node has now. They also label every message with the format that is on.
type stampingLinks struct {
	*peer.Mesh
	policy *policy.List
	format *wire.Switch
}

func (l stampingLinks) Send(to string, topic peer.Topic, message []byte) {
	l.Mesh.Send(to, l.stamped(topic), message)
}

func (l stampingLinks) SendBulk(to string, topic peer.Topic, message []byte) {
	l.Mesh.SendBulk(to, l.stamped(topic), message)
}

func (l stampingLinks) SendCopy(to string, topic peer.Topic, about peer.Copy, message []byte) {
	l.Mesh.SendCopy(to, l.stamped(topic), about, message)
}

// stamped exempts only the topics that it names, so a new one is safe.
func (l stampingLinks) stamped(topic peer.Topic) peer.Topic {
	labelled := topic | peer.Topic(l.format.On()-wire.BaseFormat)<<topicBits
	switch topic {
	case topicPing, topicGroup, topicProcessEnded: // They tell only of nodes.
		return labelled
	case topicReports, topicAsk: // They tell only of counts of tokens.
		return labelled
	case topicNotice: // It tells only that nothing has been done.
		return labelled
	case topicPolicy: // It brings the list for which the others wait.
		return labelled
	}
	return labelled | peer.Topic(l.policy.Stamp())<<(topicBits+labelBits)
}

// From its lowest bit, a peer.Topic holds the topic, the label and the stamp.
const (
	topicBits = 10
	labelBits = 64 - policy.StampBits - topicBits
)

const _ = uint(1<<labelBits - 1 - (wire.NewestFormat - wire.BaseFormat)) // The label must fit.

func splitStamp(stamped peer.Topic) (topic peer.Topic, format wire.Format, stamp policy.Stamp) {
	label := wire.Format(stamped >> topicBits & (1<<labelBits - 1))
	return stamped & (1<<topicBits - 1), wire.BaseFormat + label, policy.Stamp(stamped >> (topicBits + labelBits))
}
