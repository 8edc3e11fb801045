package api

import "quillmesh.dev/quillmesh/internal/ops/versions"

func (s *server) historyRoutes() []route {
	return []route{
		{"GET /v1/docs/{doc}/history", toRead, opens, byAnswer, s.history, "listHistory", "List changes, newest first and in pages, by author or by range", historyParameters, nil, historyAnswer{}},
		{"GET /v1/docs/{doc}/history/text", toRead, opens, bySite, s.pastText, "readPast", "Read a version of any age, or the one at a time", pastTextParameters, nil, pastTextAnswer{}},
		{"POST /v1/docs/{doc}/restore", toDecide, "restore_version", unmarked, s.restoreEarlier, "restoreEarlier", "Go back to an earlier version, by an edit that is made exactly once", nil, restorationRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/revert", toCreate, "revert", unmarked, s.revert, "revert", "Suggest undoing what an author has done since a time, exactly once", nil, revertRequest{}, revertAnswer{}},
		{"GET /v1/docs/{doc}/versions", toRead, unaudited, bySite, s.versions, "listVersions", "List named versions", []parameter{freshParameter}, nil, versionsAnswer{}},
		{"PUT /v1/docs/{doc}/versions/{name}", toCreate, "name_version", bySite, s.nameVersion, "nameVersion", "Keep a version for ever, under a name", nil, nameRequest{}, versions.Label{}},
		{"GET /v1/docs/{doc}/versions/{name}", toRead, opens, bySite, s.version, "readVersion", "Read a named version", []parameter{freshParameter}, nil, namedVersionAnswer{}},
		{"GET /v1/docs/{doc}/redline", toRead, opens, bySite, s.redline, "redline", "Compare two versions", redlineParameters, nil, redlineAnswer{}},
	}
}
