package wire

import "sync/atomic"

// A format is the layout and meaning of all that a node keeps on disk or sends to another.
// docs/formats.md says which changes need a new one.
const (
	// BaseFormat is that of a new store. Every later one is turned on while the cluster runs.
	BaseFormat = 12
	// NewestFormat is the last that this build reads. It can write any from BaseFormat to this.
	NewestFormat = 12
)

var formatsBeyondBase atomic.Int64

// FormatOn is the format that this process writes. An encoder must ask before it writes anything newer than BaseFormat.
func FormatOn() int { return BaseFormat + int(formatsBeyondBase.Load()) }

// TurnOn is for the process's node, once its store has the format's stamp.
func TurnOn(format int) { formatsBeyondBase.Store(int64(format - BaseFormat)) }
