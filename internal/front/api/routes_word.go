package api

import (
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/ops/word"
)

func (s *server) wordRoutes() []route {
	return []route{
		{"PUT /v1/docs/{doc}/docx", toImport, "import", unmarked, s.importWord, "importWord", "Create a document from a Word file", actorParameters, wordMedia, importAnswer{}},
		{"GET /v1/docs/{doc}/docx", toRead, "export", byAnswer, s.exportWord, "exportWord", "Write any document as a Word file", exportParameters, nil, wordMedia},
		{"GET /v1/docs/{doc}/printout", toRead, "export", byAnswer, s.printout, "printout", "Give the headers, footers and pictures that go on paper", choiceParameters, nil, docx.Printout{}},
		{"GET /v1/docs/{doc}/turns", toRead, unaudited, byAnswer, s.turns, "listTurns", "List the turns of a negotiation with their replies, in pages", turnsParameters, nil, turnsAnswer{}},
		{"POST /v1/docs/{doc}/turns", toDecide, "send", unmarked, s.sendTurn, "sendTurn", "Record that a version goes to the other side, exactly once", nil, turnRequest{}, turnAnswer{}},
		{"GET /v1/docs/{doc}/turns/{id}/docx", toRead, "export", byAnswer, s.turnFile, "turnFile", "Give the Word file of a turn", nil, nil, wordMedia},
		{"POST /v1/docs/{doc}/turns/{id}/reply", toDecide, "receive", unmarked, s.receiveReply, "receiveReply", "Take the other side's Word file as suggestions and comments, exactly once", replyParameters, wordMedia, replyAnswer{}},
		{"GET /v1/docs/{doc}/next-turn", toRead, opens, byAnswer, s.previewTurn, "previewTurn", "List the changes and the comments that a turn would send", nextTurnParameters, nil, previewAnswer{}},
		{"GET /v1/docs/{doc}/next-turn/docx", toRead, "export", byAnswer, s.previewTurnFile, "previewTurnFile", "Write the Word file that a turn would send", nextTurnParameters, nil, wordMedia},
		{"POST /v1/docs/{doc}/which-turn", toDecide, unaudited, unmarked, s.whichTurn, "whichTurn", "Find the turn that a Word file answers", nil, wordMedia, word.Recognised{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/counter", toDecide, unaudited, unmarked, s.counter, "counter", "Make one of the other side's changes with other words, exactly once", nil, counterRequest{}, ackAnswer{}},
	}
}
