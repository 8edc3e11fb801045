package api

func (s *server) documentRoutes() []route {
	return []route{
		{"GET /v1/docs", toRead, unaudited, bySite, s.list, "listDocuments", "List or search documents, in pages", documentsParameters, nil, listAnswer{}},
		{"PUT /v1/docs/{doc}", toCreate, "create", bySite, s.create, "createDocument", "Create an empty document, unless it exists", createParameters, nil, createAnswer{}},
		{"GET /v1/docs/{doc}", toRead, opens, byAnswer, s.read, "read", "Read a document, or a range of it", textParameters, nil, readAnswer{}},
		{"GET /v1/docs/{doc}/title", toRead, unaudited, byAnswer, s.title, "title", "Show a document's title, and when it last changed", titleParameters, nil, describedAnswer{}},
		{"PUT /v1/docs/{doc}/title", toImport, "set_title", unmarked, s.setTitle, "setTitle", "Give a document a title", fenceParameters, titleRequest{}, titleAnswer{}},
		{"POST /v1/docs/{doc}/edits", toEdit, unaudited, unmarked, s.edit, "edit", "Edit a document, exactly once", nil, describedEdit{}, ackAnswer{}},
		{"POST /v1/edits", toEdit, unaudited, unmarked, s.editBatch, "editBatch", "Make many edits, each exactly once and each by itself", nil, batchRequest{}, batchAnswer{}},
		{"GET /v1/docs/{doc}/watch", toWatch, opens, byAnswer, s.watch, "watch", "Follow a document, or a range of it; compressed if the request accepts gzip", watchParameters, nil, watchMedia},
		{"POST /v1/docs/{doc}/catch-up", toRead, opens, byAnswer, s.catchUp, "catchUp", "Say what changed since a version, and which of it is yours", nil, catchUpRequest{}, catchUpAnswer{}},
		{"POST /v1/docs/{doc}/cursors", toRead, unaudited, unmarked, s.showCursor, "showCursor", "Show watchers where you are", nil, cursorRequest{}, nil},
		{"GET /v1/docs/{doc}/passages", toRead, opens, byAnswer, s.passages, "passages", "Say who wrote each passage", readParameters, nil, passagesAnswer{}},
		{"GET /v1/docs/{doc}/owner", toRead, unaudited, unmarked, s.owner, "owner", "Name the node of this site that hosts a document", nil, nil, member{}},
	}
}
