package transfer

import "quillmesh.dev/quillmesh/internal/core/document"

// sizes is what a refill has seen of the documents so far, from which it estimates the rest.
type sizes struct {
	texts, textBytes, largestText int
	edits, editBytes              int
	historyEdits                  int // that the documents seen still lack
}

func (s *sizes) noteText(m document.Manifest, gap *document.Gap) {
	bytes := sizeOf(idsOf("", m.Chunks()))
	s.texts, s.textBytes, s.largestText = s.texts+1, s.textBytes+bytes, max(s.largestText, bytes)
	s.historyEdits += int(m.ImageVersion.Join(gap.After).Sum() - gap.After.Sum())
	s.noteSegments(m.Tail)
}

// noteSegments returns how many edits they hold.
func (s *sizes) noteSegments(segments []document.Segment) (edits int) {
	for _, segment := range segments {
		edits += int(segment.To.Sum() - segment.From.Sum())
		s.editBytes += segment.Chunk.Size
	}
	s.edits += edits
	return edits
}

// Lacking estimates the bytes of texts and history that are still to be copied, if so many documents are not yet listed.
func (e *Endpoint) Lacking(unlisted int) (bytes int) {
	for _, f := range e.Puller.fetches {
		bytes += sizeOf(f.todo) + f.inFlight.total()
	}
	s := &e.refiller.sizes
	usualText := (s.textBytes - s.largestText) / max(s.texts-1, 1) // The largest comes first, and says little of the rest.
	return bytes + usualText*(len(e.refiller.texts)+unlisted) + max(s.historyEdits, 0)*(s.editBytes/max(s.edits, 1))
}
