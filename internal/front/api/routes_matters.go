package api

func (s *server) matterRoutes() []route {
	return []route{
		{"GET /v1/matters", toRead, unaudited, byPolicy, s.matters, "listMatters", "List the matters that the caller may see, in pages", mattersParameters, nil, mattersAnswer{}},
		{"GET /v1/matters/{id}", toRead, unaudited, byPolicy, s.matter, "matter", "Show a matter, with its team", []parameter{freshParameter}, nil, matterAnswer{}},
		{"PUT /v1/matters/{id}", toAdminister, "set_matter", unmarked, s.setMatter, "setMatter", "Create a matter, or replace all its settings", fenceParameters, matterSettings{}, waitingAnswer{}},
		{"GET /v1/docs/{doc}/matter", toAccount, unaudited, byPolicy, s.filing, "filing", "Say which matter a document is in", []parameter{freshParameter}, nil, filingAnswer{}},
		{"PUT /v1/docs/{doc}/matter", toAdminister, "refile", unmarked, s.refile, "refile", "Move a document into a matter, and end its shares", fenceParameters, filingRequest{}, waitingAnswer{}},
	}
}
