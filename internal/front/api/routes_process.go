package api

func (s *server) processRoutes() []route {
	return []route{
		{"GET /healthz", toNothing, unaudited, unmarked, s.healthz, "healthz", "200 while the process lives", nil, nil, media("text/plain")},
		{"GET /readyz", toNothing, unaudited, unmarked, s.readyz, "readyz", "200 once the node may answer", []parameter{localParameter, promptParameter}, nil, media("text/plain")},
		{"GET /metrics", toNothing, unaudited, unmarked, s.metrics, "metrics", "Metrics for Prometheus; the pool's and the routes' need a credential", nil, nil, media("text/plain")},
		{"GET /openapi.json", toNothing, unaudited, unmarked, s.openAPI, "openapi", "This description", nil, nil, media("application/json")},
	}
}
