package api

func (s *server) erasingRoutes() []route {
	return []route{
		{"DELETE /v1/docs/{doc}", toErase, "erase", unmarked, s.erase, "erase", "Erase a document for good, with its versions and history", fenceParameters, nil, nil},
		{"DELETE /v1/docs/{doc}/versions/{name}", toErase, "delete_version", unmarked, s.deleteVersion, "deleteVersion", "Erase a named version for good", fenceParameters, nil, nil},
		{"GET /v1/docs/{doc}/legal-hold", toErase, unaudited, bySite, s.onLegalHold, "legalHold", "Say whether a document is on legal hold", []parameter{freshParameter}, nil, legalHoldState{}},
		{"PUT /v1/docs/{doc}/legal-hold", toErase, "legal_hold", unmarked, s.placeLegalHold, "placeLegalHold", "Keep a document from being erased, and its history from expiring", fenceParameters, legalHoldRequest{}, legalHoldAnswer{}},
		{"DELETE /v1/docs/{doc}/legal-hold", toErase, "lift_legal_hold", unmarked, s.liftLegalHold, "liftLegalHold", "Lift a legal hold", fenceParameters, nil, legalHoldAnswer{}},
	}
}
