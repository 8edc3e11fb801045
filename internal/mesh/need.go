package mesh

// Need is what a message between sites is for. When a line is full, the lowest goes first.
type Need uint8

const (
	// ForEdit is for all that an acknowledgement or an answer waits for. It is sent at once.
	// The others are copies, which take only what the line has to spare.
	ForEdit Need = iota
	// ForVote is for what a replica needs in order to rejoin: entries, their payloads, and snapshots.
	ForVote
	// ForClient is for a text that a request is waiting for.
	ForClient
	// ForText is for the other texts.
	ForText
	// ForHistory is for the edits that led to the texts.
	ForHistory
	// ForLedger is for the ledger and old IDs.
	ForLedger
)
