package policy

import (
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/proto"

	"quillmesh.dev/quillmesh/internal/core/pb"
	"quillmesh.dev/quillmesh/internal/node/placement"
)

// Hear takes a message from another node. It does not block, and ignores a message that it cannot read or whose kind it does not know.
func (l *List) Hear(from string, message []byte) {
	var m pb.PolicyMessage
	if proto.Unmarshal(message, &m) != nil {
		return
	}
	defer l.gate.release()
	switch kind := m.Kind.(type) {
	case *pb.PolicyMessage_Compare_:
		var theirs summary
		if copy(theirs[:], kind.Compare.Summary) == len(theirs) {
			settings := settingsQuery{kind.Compare.Settings, kind.Compare.SettingBuckets, kind.Compare.Whole, kind.Compare.Part, kind.Compare.Parts}
			l.hearCompare(from, round{kind.Compare.Run, time.Duration(kind.Compare.Asked)}, theirs, settings, Stamp(kind.Compare.Covered))
		}
	case *pb.PolicyMessage_Difference_:
		l.readDifference(from, kind.Difference)
	case *pb.PolicyMessage_News_:
		records, err := l.readAll(kind.News.Records)
		if err == nil {
			l.hearNews(from, Stamp(kind.News.Before), Stamp(kind.News.After), records)
		}
	case *pb.PolicyMessage_Offer_:
		offered, err := l.read(kind.Offer.Record)
		if err == nil {
			l.hearOffer(from, offered)
		}
	case *pb.PolicyMessage_Ask_:
		proposed, err := decodeRecord(kind.Ask.Proposal)
		if err == nil && proposed.proposal != nil {
			l.hearAsk(from, proposed)
		}
	case *pb.PolicyMessage_Saved_:
		saved, err := l.read(kind.Saved.Record)
		if err == nil {
			l.hearSaved(from, saved, receipt{kind.Saved.Seen, decodeStanding(kind.Saved.Standing), decodeStanding(kind.Saved.Clear), kind.Saved.VouchedFor, Stamp(kind.Saved.Stamp)})
		}
	}
}

func (l *List) readDifference(from string, d *pb.PolicyMessage_Difference) {
	a := answer{
		asked: time.Duration(d.Asked), started: time.Now().Add(-time.Duration(d.Running)), isPartial: d.Partial, hasPage: len(d.Settings) > 0,
		standing: decodeStanding(d.Standing), origin: origin(d.Origin), lineage: decodeLineage(d.Lineage),
	}
	settings, err := unpackSettings(d.Settings)
	if err == nil && (a.isPartial || len(settings) > fewSettings && !l.wantsWhole()) {
		settings, err = nil, l.takePage(a, settings)
	}
	if err != nil {
		return
	}
	if records, err := l.readAll(append(d.Records, settings...)); err == nil {
		l.hearDifference(from, d.Run, a, Stamp(d.Stamp), records)
	}
}

func compareMessage(r round, ours summary, settings settingsQuery, covered Stamp) []byte {
	compare := &pb.PolicyMessage_Compare{Run: r.run, Asked: int64(r.asked), Summary: ours[:], Covered: uint64(covered)}
	compare.Settings, compare.SettingBuckets, compare.Whole = settings.sum, settings.buckets, settings.whole
	compare.Part, compare.Parts = settings.part, settings.parts
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Compare_{Compare: compare}})
}

func difference(r round, running time.Duration, standing Standing, stamp Stamp, o origin, own *lineage, records []record) *pb.PolicyMessage_Difference {
	return &pb.PolicyMessage_Difference{
		Run: r.run, Asked: int64(r.asked), Running: int64(running), Standing: standing.encode(), Stamp: uint64(stamp), Records: encodeRecords(records),
		Origin: string(o), Lineage: &pb.PolicyMessage_Lineage{
			Restores: own.restores, Used: own.used, Complete: own.complete,
			GivenUpShares: uint32(own.givenUp.Shares), GivenUpLifts: uint32(own.givenUp.Lifts),
		},
	}
}

func differenceMessage(difference *pb.PolicyMessage_Difference) []byte {
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Difference_{Difference: difference}})
}

func newsMessage(before, after Stamp, records []record) []byte {
	news := &pb.PolicyMessage_News{Before: uint64(before), After: uint64(after), Records: encodeRecords(records)}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_News_{News: news}})
}

func offerMessage(r record) []byte {
	offer := &pb.PolicyMessage_Offer{Record: r.encoded}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Offer_{Offer: offer}})
}

func askMessage(proposed record) []byte {
	ask := &pb.PolicyMessage_Ask{Proposal: proposed.encoded}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Ask_{Ask: ask}})
}

func savedMessage(r record, given receipt) []byte {
	saved := &pb.PolicyMessage_Saved{
		Record: r.encoded, Seen: given.seen, Standing: given.standing.encode(), Clear: given.clear.encode(), VouchedFor: given.vouchedFor,
		Stamp: uint64(given.stamp),
	}
	return pb.Encode(&pb.PolicyMessage{Kind: &pb.PolicyMessage_Saved_{Saved: saved}})
}

func (s Standing) encode() (encoded []uint64) {
	for _, shards := range s {
		encoded = append(encoded, uint64(shards))
	}
	return encoded
}

func decodeStanding(encoded []uint64) (s Standing) {
	for site := range min(len(s), len(encoded)) {
		s[site] = placement.Set(encoded[site])
	}
	return s
}

func decodeLineage(encoded *pb.PolicyMessage_Lineage) *lineage {
	if encoded == nil {
		return nil
	}
	givenUp := GivenUp{Shares: int(encoded.GivenUpShares), Lifts: int(encoded.GivenUpLifts)}
	return &lineage{encoded.Restores, encoded.Used, encoded.Complete, givenUp}
}

func encodeRecords(records []record) (encoded [][]byte) {
	for _, r := range records {
		encoded = append(encoded, r.encoded)
	}
	return encoded
}

// read decodes only a record that is new. Each comes many times, and the link's other messages wait meanwhile.
func (l *List) read(encoded []byte) (record, error) {
	if r, known := l.find(encoded); known {
		return r, nil
	}
	return decodeRecord(encoded)
}

func (l *List) find(encoded []byte) (record, bool) {
	if isSetting(encoded) {
		return record{}, false // The list does not keep it.
	}
	d := sha256.Sum256(encoded)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.records.find(d)
}

func (l *List) readAll(encoded [][]byte) (records []record, err error) {
	records = make([]record, 0, len(encoded))
	for _, data := range encoded {
		r, err := l.read(data)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}
