package api

func (s *server) structureRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/structure", toRead, opens, byAnswer, s.structure, "readStructure", "Read paragraphs with their formatting, labels and tables, in pages", structureParameters, nil, structureAnswer{}},
		{"POST /v1/docs/{doc}/structure", toEdit, unaudited, unmarked, s.editStructure, "editStructure", "Change formatting, lists and tables, exactly once", nil, structureRequest{}, structureAck{}},
		{"GET /v1/docs/{doc}/slice", toRead, opens, byAnswer, s.slice, "readSlice", "Read a range with all its structure, to paste it or to put it back", readParameters, nil, sliceAnswer{}},
		{"GET /v1/docs/{doc}/to-check", toRead, opens, byAnswer, s.toCheck, "listToCheck", "List what edits have left unsure of its place or without one, in pages", reviewParameters, nil, toCheckAnswer{}},
		{"GET /v1/docs/{doc}/styles", toRead, unaudited, byAnswer, s.styles, "styles", "List a document's styles and lists", choiceParameters, nil, stylesAnswer{}},
	}
}
