package node

import "sync"

// Broadcast offers a small message to the listeners of every node, this one included. It may be lost.
func (n *Node) Broadcast(message []byte) {
	tellAll(n.links, n.directory, n.clock.Now(), topicBroadcast, message)
	n.listeners.hear(message)
}

// Listen has hear called with every broadcast. It must not block, nor change the message.
func (n *Node) Listen(hear func(message []byte)) { n.listeners.add(hear) }

type listeners struct {
	mu  sync.Mutex
	all []func([]byte)
}

func (l *listeners) add(hear func([]byte)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, hear)
}

func (l *listeners) hear(message []byte) {
	l.mu.Lock()
	all := l.all
	l.mu.Unlock()
	for _, hear := range all {
		hear(message)
	}
}
