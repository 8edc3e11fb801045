package entry

import (
	"quillmesh.dev/quillmesh/internal/core/change"
	"quillmesh.dev/quillmesh/internal/core/document"
	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/mesh"
)

// News is what followers are told of an entry that changes a document's record. It follows from the entry's bytes alone.
func (e *Entry) News() change.News {
	switch e.Kind {
	case Create:
		return change.News{Kinds: change.KindsOf(change.Created)}
	case Announce:
		return change.News{Kinds: change.KindsOf(change.Changed)}
	case Edit:
		return e.newsOfEdit()
	}
	return change.News{Kinds: change.KindsOf(change.Silent)}
}

func (e *Entry) newsOfEdit() change.News {
	edit := &e.Edit
	news := change.DecodeNews(edit.Facts[document.FactNews])
	if news.Kinds == 0 {
		news.Kinds = review.KindsOf(edit.ID, &edit.Edit)
		if edit.Payload != nil && edit.Payload.Size.Pins > 0 {
			// Its site had yet to hear that format 13 is on, and its pins are not at hand. An event too many is better than one too few.
			news.Kinds |= change.KindsOf(change.Comment, change.Suggestion)
		}
	}
	if edit.ID == review.ImportID && edit.Seen == (mesh.Vector{}) {
		news.Kinds |= change.KindsOf(change.Created)
	}
	news.Kinds |= change.KindsOf(change.Changed)
	return news
}
