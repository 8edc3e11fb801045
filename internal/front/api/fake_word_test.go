package api

import (
	"context"

	"quillmesh.dev/quillmesh/internal/node"
)

// These only let the table of rights reach their routes. word_test.go tries them on real sites.

func (*fakeNode) ImportWord(context.Context, string, node.Author, []byte, bool) (node.Imported, error) {
	return node.Imported{Version: "v1"}, nil
}

func (*fakeNode) ExportWord(context.Context, node.WordExport) (node.WordFile, error) {
	return node.WordFile{}, nil
}

func (*fakeNode) Structure(context.Context, node.StructureQuery) (node.Structure, error) {
	return node.Structure{}, nil
}

func (*fakeNode) EditStructure(context.Context, node.StructureEdit) (node.Ack, error) {
	return node.Ack{Version: "v1"}, nil
}
