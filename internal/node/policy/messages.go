package policy

import (
	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
)

// Hear takes a message from another node. It does not block, and ignores a message that it cannot read or whose kind it does not know.
func (l *List) Hear(from string, message []byte) {
	var m pb.PolicyMessage
	if proto.Unmarshal(message, &m) != nil {
		return
	}
	switch kind := m.Kind.(type) {
	case *pb.PolicyMessage_Compare_:
		var theirs summary
		if copy(theirs[:], kind.Compare.Summary) == len(theirs) {
			l.hearCompare(from, kind.Compare.Run, kind.Compare.Complete, theirs)
		}
	case *pb.PolicyMessage_Difference_:
		records, err := decodeRecords(kind.Difference.Records)
		if err == nil {
			l.hearDifference(from, kind.Difference.Run, kind.Difference.Complete, records)
		}
	case *pb.PolicyMessage_Offer_:
		offered, err := decodeRecord(kind.Offer.Record)
		if err == nil {
			l.hearOffer(from, offered)
		}
	case *pb.PolicyMessage_Saved_:
		saved, err := decodeRecord(kind.Saved.Record)
		if err == nil {
			l.hearSaved(from, saved, kind.Saved.Seen)
		}
	}
}

func compareMessage(run uint64, complete bool, ours summary) []byte {
	compare := &pb.PolicyMessage_Compare{Run: run, Complete: complete, Summary: ours[:]}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Compare_{Compare: compare}})
}

func differenceMessage(run uint64, complete bool, records []record) []byte {
	difference := &pb.PolicyMessage_Difference{Run: run, Complete: complete}
	for _, r := range records {
		difference.Records = append(difference.Records, r.encoded)
	}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Difference_{Difference: difference}})
}

func offerMessage(r record) []byte {
	offer := &pb.PolicyMessage_Offer{Record: r.encoded}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Offer_{Offer: offer}})
}

func savedMessage(r record, seen bool) []byte {
	saved := &pb.PolicyMessage_Saved{Record: r.encoded, Seen: seen}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Saved_{Saved: saved}})
}

func decodeRecords(encoded [][]byte) (records []record, err error) {
	for _, data := range encoded {
		r, err := decodeRecord(data)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}
