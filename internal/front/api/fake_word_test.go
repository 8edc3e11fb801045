package api

import (
	"context"

	"quillmesh.dev/quillmesh/internal/ops/docs"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

// These only let the table of rights reach their routes. word_test.go tries them on real sites.

func (*fakeNode) ImportWord(context.Context, string, docs.Author, []byte, bool) (word.Imported, error) {
	return word.Imported{Version: "v1"}, nil
}

func (*fakeNode) ExportWord(context.Context, word.WordExport) (word.WordFile, error) {
	return word.WordFile{}, nil
}
