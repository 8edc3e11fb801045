package api

func (s *server) credentialRoutes() []route {
	return []route{
		{"POST /v1/admin/revocations", toShutOut, "revoke", unmarked, s.revoke, "revoke", "Revoke a credential, or all of a name's", revokeParameters, revokeRequest{}, revokeAnswer{}},
		{"GET /v1/admin/revocations", toAdminister, unaudited, byPolicy, s.listRevocations, "listRevocations", "List revocations, newest first", revocationsParameters, nil, revocationsAnswer{}},
		{"GET /v1/admin/credentials", toAdminister, unaudited, byLinks, s.listCredentials, "listCredentials", "List the credentials that nodes have issued or been shown, in pages", listParameters, nil, credentialsAnswer{}},
		{"GET /v1/admin/audit", toAdminister, "read_audit", byLinks, s.readAudit, "audit", "Stream the audit log of every site, oldest first", auditParameters, nil, auditMedia},
	}
}
