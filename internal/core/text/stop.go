package text

// stop is the panic with which a merge is abandoned.
type stop struct{ why error }

// Unless does some work on d, and abandons it between two edits once stopped gives an error, which it returns.
// The document must then be thrown away. An edit's size does not tell what it will cost, so stopped is asked before each.
// It must be quick, be safe for concurrent use, and keep to its error once it has given one. It may be nil.
func (d *Doc) Unless(stopped func() error, work func()) (err error) {
	d.stopped = stopped
	defer func() {
		d.stopped = nil
		p := recover()
		if s, ok := p.(stop); ok {
			err = s.why
		} else if p != nil {
			panic(p)
		}
	}()
	work()
	return nil
}

func (d *Doc) isStopped() bool { return d.stopped != nil && d.stopped() != nil }

func (d *Doc) abandonIfStopped() {
	if d.isStopped() {
		panic(stop{d.stopped()})
	}
}
