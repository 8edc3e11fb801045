package api

import "quillmesh.dev/quillmesh/internal/ops/versions"

func (s *server) backupRoutes() []route {
	return []route{
		{"POST /v1/admin/reopen", toAdminister, "reopen", unmarked, s.reopen, "reopen", "Let everyone in again, after a restore of the whole cluster", nil, reopenRequest{}, spreadAnswer{}},
		{"GET /v1/admin/backup", toBackUp, "backup", onlyFresh, s.backup, "backup", "Stream every text, named version and ledger", nil, nil, media("application/zip")},
		{"POST /v1/admin/restore/{doc}/edits", toRestore, "restore", unmarked, s.restoreEdit, "restoreEdit", "Put back words from a backup, under their author's name", nil, restoreEditRequest{}, ackAnswer{}},
		{"PUT /v1/admin/restore/{doc}/versions/{name}/text", toRestore, "restore", bySite, s.restoreVersion, "restoreVersion", "Put back a named version from a backup, under its author's name", restoreVersionParameters, textMedia, versions.Label{}},
		{"GET /v1/admin/disk", toBackUp, "full_backup", onlyFresh, s.copyDisk, "copyDisk", "Stream all that this site's disks hold: its part of a full backup", nil, nil, media("application/zstd")},
	}
}
