package api

import (
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
)

func (s *server) clusterRoutes() []route {
	return []route{
		{"GET /v1/nodes", toObserve, unaudited, unmarked, s.nodes, "nodes", "List the nodes that a client may fail over to", nil, nil, nodesAnswer{}},
		{"GET /v1/cluster", toObserve, unaudited, unmarked, s.cluster, "cluster", "Show the sites and their links", nil, nil, clusterAnswer{}},
		{"GET /v1/status", toObserve, unaudited, unmarked, s.status, "status", "Show every node and shard", nil, nil, node.Status{}},
		{"POST /v1/admin/retire", toRepair, "retire", unmarked, s.aboutSite(admin.RetireOp), "retire", "Retire an absent site now", nil, siteRequest{}, nil},
		{"POST /v1/admin/override", toRepair, "override", unmarked, s.aboutSite(admin.OverrideOp), "override", "Declare a site gone for good", nil, siteRequest{}, nil},
		{"POST /v1/admin/drain", toAdminister, "drain", unmarked, s.drainNode, "drain", "Move this node's shards to its neighbours", nil, drainRequest{}, nil},
		{"POST /v1/admin/format", toAdminister, "format", unmarked, s.turnOnFormat, "turnOnFormat", "Finish an upgrade: turn on a format that every node reads", nil, formatRequest{}, nil},
		{"GET /v1/admin/retention", toAdminister, unaudited, bySite, s.retention, "retention", "Show how long history is kept", []parameter{freshParameter}, nil, retentionAnswer{}},
		{"PUT /v1/admin/retention", toAdminister, "set_retention", unmarked, s.setRetention, "setRetention", "Change how long history is kept", fenceParameters, retentionRequest{}, retentionRequest{}},
	}
}
