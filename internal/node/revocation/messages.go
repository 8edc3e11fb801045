package revocation

import "quillmesh.dev/quillmesh/internal/wire"

// The first byte of a message. A node ignores a kind that it does not know.
const (
	kindCompare    byte = iota + 1 // the sender's run, whether it is complete, and its summary
	kindDifference                 // the asker's run, whether the sender is complete, and the records that the asker may lack
	kindOffer                      // a new record
	kindSaved                      // an offered record, and whether the sender has seen a credential that it revokes
)

// Hear takes a message from another node. It does not block, and ignores a message that it cannot read.
func (l *List) Hear(from string, message []byte) {
	r := wire.NewReader(message)
	switch r.Byte() {
	case kindCompare:
		run, complete, theirs := r.Fixed64(), r.Bool(), readSummary(r)
		if r.Err() == nil {
			l.hearCompare(from, run, complete, theirs)
		}
	case kindDifference:
		run, complete, records := r.Fixed64(), r.Bool(), readRecords(r)
		if r.Err() == nil {
			l.hearDifference(from, run, complete, records)
		}
	case kindOffer:
		offered := readRecord(r)
		if r.Err() == nil {
			l.hearOffer(from, offered)
		}
	case kindSaved:
		saved, seen := readRecord(r), r.Bool()
		if r.Err() == nil {
			l.hearSaved(from, saved, seen)
		}
	}
}

func compareMessage(run uint64, complete bool, ours summary) []byte {
	w := wire.Writer{kindCompare}
	w.Fixed64(run)
	w.Bool(complete)
	for _, checksum := range ours {
		w.Uint(checksum)
	}
	return w
}

func differenceMessage(run uint64, complete bool, records []record) []byte {
	w := wire.Writer{kindDifference}
	w.Fixed64(run)
	w.Bool(complete)
	w.Count(len(records))
	for _, r := range records {
		w.Bytes(r.encoded)
	}
	return w
}

func offerMessage(r record) []byte {
	w := wire.Writer{kindOffer}
	w.Bytes(r.encoded)
	return w
}

func savedMessage(r record, seen bool) []byte {
	w := wire.Writer{kindSaved}
	w.Bytes(r.encoded)
	w.Bool(seen)
	return w
}

func readSummary(r *wire.Reader) (s summary) {
	for i := range s {
		s[i] = r.Uint()
	}
	return s
}

func readRecords(r *wire.Reader) (records []record) {
	for range r.Count() {
		records = append(records, readRecord(r))
	}
	return records
}

func readRecord(r *wire.Reader) record {
	decoded, err := decodeRecord(r.Bytes())
	if err != nil {
		r.Fail()
	}
	return decoded
}
