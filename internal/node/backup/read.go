package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"sync"

	"quillmesh.dev/quillmesh/internal/wire"
)

// readSegment is a segment that has been fetched and checked.
type readSegment struct {
	header
	number  uint64
	hash    []byte
	commits []commit
	rows    [][]byte // their ops, in the order of Rows; nil where they were not wanted
	err     error
}

// segments gives some of a run's in order, each checked against the one before, and fetches a few ahead. It ends after an error.
func (r Reader) segments(ctx context.Context, of *run, first, last uint64, wantsRows func(Part, uint64) bool) iter.Seq2[*readSegment, error] {
	return func(yield func(*readSegment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var fetching sync.WaitGroup
		defer fetching.Wait()
		defer cancel()
		var ahead []chan *readSegment
		var previous *readSegment
		for next := first; next <= last || len(ahead) > 0; ahead = ahead[1:] {
			for ; next <= last && len(ahead) < atOnce; next++ {
				fetched := make(chan *readSegment, 1)
				ahead = append(ahead, fetched)
				s := &readSegment{number: next}
				fetching.Go(func() {
					s.err = r.fetch(ctx, of, s, wantsRows)
					fetched <- s
				})
			}
			s := <-ahead[0]
			if s.err == nil && previous != nil && !bytes.Equal(s.Previous, previous.hash) {
				s.err = damaged(segmentName(of.name, previous.number), "it is not the piece that the next one follows")
			}
			if !yield(s, s.err) || s.err != nil {
				return
			}
			previous = s
		}
	}
}

func (r Reader) fetch(ctx context.Context, of *run, s *readSegment, wantsRows func(Part, uint64) bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	name := segmentName(of.name, s.number)
	content, hash, err := r.piece(ctx, name, nil)
	if err != nil {
		return err
	}
	in := wire.NewReader(content)
	err = json.Unmarshal(in.Bytes(), &s.header)
	for s.hash = hash; len(in.Rest()) > 0 && in.Err() == nil; {
		s.commits = append(s.commits, commit{s.At - in.Int(), in.Bytes()})
	}
	switch {
	case err != nil || in.Err() != nil:
		return damaged(name, "it is not laid out as a segment is")
	case s.Site != of.Site || s.number == of.End.Segment && !bytes.Equal(hash, of.End.Hash):
		return damaged(name, "it is not the piece that its run's records name")
	case s.Format > wire.NewestFormat:
		return fmt.Errorf("%s has format %d, and this build reads only up to format %d: use a later one", name, s.Format, wire.NewestFormat)
	}
	s.rows = make([][]byte, len(s.Rows))
	for i, note := range s.Rows {
		if note.Part >= partCount {
			return damaged(name, "it lists a part that no node has")
		}
		if wantsRows(note.Part, s.number) {
			if s.rows[i], _, err = r.piece(ctx, rowsName(of.name, s.number, note.Part), note.Hash); err != nil {
				return err
			}
		}
	}
	return nil
}

// bearsOut checks what the plain index says of a stretch against the encrypted segment.
func (s *readSegment) bearsOut(claim located) error {
	begins := s.number != claim.Base.Segment
	for _, note := range s.Rows {
		begins = begins || note.Part == claim.Part && note.First
	}
	within := claim.From.Segment <= s.number && s.number <= claim.To.Segment
	hole := claim.Base.Segment < s.number && s.number <= claim.To.Segment && !s.Shipped[claim.Part]
	if !begins || hole || within && !s.Whole[claim.Part] || s.number == claim.From.Segment && s.At != claim.From.At {
		return damaged(indexName(claim.run.name, claim.run.End.Index), "what it says of %v is not so in segment %d", claim.Part, s.number)
	}
	return nil
}
