package api

import (
	"net/http"
	"net/http/pprof"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/formats/docx"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/ops/versions"
	"quillmesh.dev/quillmesh/internal/ops/word"
	"quillmesh.dev/quillmesh/web"
)

// A route is served, guarded, audited and described from this one record, so the four cannot drift apart.
// Its handler only turns a request into operations, and their answers into a response: handler.go applies the rules.
type route struct {
	pattern string // as for http.ServeMux
	needs   right
	audit   action
	fresh   freshness
	serve   func(*call) error
	id      string // in OpenAPI
	summary string
	query   []parameter
	request any // an example of the body's type
	answer  any // the same, or a media; nil for 204
}

// media is the type of an answer that is not JSON.
type media string

func (s *server) routes() []route {
	return []route{
		{"GET /v1/docs", toRead, unaudited, bySite, s.list, "listDocuments", "List or search documents, in pages", documentsParameters, nil, listAnswer{}},
		{"PUT /v1/docs/{doc}", toCreate, "create", bySite, s.create, "createDocument", "Create an empty document, unless it exists", nil, nil, createAnswer{}},
		{"GET /v1/docs/{doc}", toRead, opens, byAnswer, s.read, "read", "Read a document, or a range of it", textParameters, nil, readAnswer{}},
		{"GET /v1/docs/{doc}/title", toRead, unaudited, byAnswer, s.title, "title", "Show a document's title, and when it last changed", titleParameters, nil, describedAnswer{}},
		{"PUT /v1/docs/{doc}/title", toImport, "set_title", unmarked, s.setTitle, "setTitle", "Give a document a title", fenceParameters, titleRequest{}, titleAnswer{}},
		{"POST /v1/docs/{doc}/edits", toEdit, unaudited, unmarked, s.edit, "edit", "Edit a document, exactly once", nil, describedEdit{}, ackAnswer{}},
		{"POST /v1/edits", toEdit, unaudited, unmarked, s.editBatch, "editBatch", "Make many edits, each exactly once and each by itself", nil, batchRequest{}, batchAnswer{}},
		{"GET /v1/docs/{doc}/watch", toWatch, opens, byAnswer, s.watch, "watch", "Follow a document, or a range of it; compressed if the request accepts gzip", watchParameters, nil, media("text/event-stream")},
		{"POST /v1/docs/{doc}/catch-up", toRead, opens, byAnswer, s.catchUp, "catchUp", "Say what changed since a version, and which of it is yours", nil, catchUpRequest{}, catchUpAnswer{}},
		{"POST /v1/docs/{doc}/cursors", toRead, unaudited, unmarked, s.showCursor, "showCursor", "Show watchers where you are", nil, cursorRequest{}, nil},
		{"GET /v1/docs/{doc}/passages", toRead, opens, byAnswer, s.passages, "passages", "Say who wrote each passage", readParameters, nil, passagesAnswer{}},
		{"GET /v1/docs/{doc}/owner", toRead, unaudited, unmarked, s.owner, "owner", "Name the node of this site that hosts a document", nil, nil, member{}},

		{"GET /v1/docs/{doc}/outline", toRead, opens, byAnswer, s.outline, "outline", "List headings", outlineParameters, nil, outlineAnswer{}},
		{"GET /v1/docs/{doc}/search", toRead, opens, byAnswer, s.search, "search", "Find words", searchParameters, nil, searchAnswer{}},
		{"GET /v1/docs/{doc}/clause", toRead, opens, byAnswer, s.clause, "readClause", "Read a clause with its numbers, notes, comments and pending changes", clauseParameters, nil, clauseAnswer{}},
		{"POST /v1/docs/{doc}/replace", toEdit, unaudited, unmarked, s.replace, "replace", "Edit by quotation, exactly once", nil, replaceRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/reservations", toReserve, unaudited, unmarked, s.reserve, "reserve", "Hold tokens for a coming edit", nil, reserveRequest{}, reserveAnswer{}},
		{"DELETE /v1/docs/{doc}/reservations/{reservation}", toReserve, unaudited, unmarked, s.releaseHold, "release", "Return a hold to the pool", nil, nil, nil},

		{"GET /v1/docs/{doc}/suggestions", toRead, opens, byAnswer, s.suggestions, "listSuggestions", "List the undecided suggestions, in pages", suggestionsParameters, nil, suggestionsAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/accept", toDecide, unaudited, unmarked, s.decide(review.Accepted), "accept", "Accept a suggestion, at most once", actorParameters, nil, decisionAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/reject", toReject, unaudited, unmarked, s.decide(review.Rejected), "reject", "Reject a suggestion", actorParameters, rejectRequest{}, decisionAnswer{}},
		{"GET /v1/docs/{doc}/conflicts", toRead, opens, byAnswer, s.conflicts, "listConflicts", "List the conflicts that nobody has settled, in pages", reviewParameters, nil, conflictsAnswer{}},
		{"POST /v1/docs/{doc}/conflicts/{id}/settle", toDecide, unaudited, unmarked, s.settle, "settle", "Put a text in the place of a conflict and close it, at most once", nil, settleRequest{}, ackAnswer{}},
		{"GET /v1/docs/{doc}/comments", toRead, opens, byAnswer, s.comments, "listComments", "List comments with their replies, in pages", reviewParameters, nil, commentsAnswer{}},
		{"POST /v1/docs/{doc}/comments", toEdit, unaudited, unmarked, s.comment, "comment", "Comment on a range, or reply to a comment, exactly once", nil, commentRequest{}, commentAnswer{}},
		{"PATCH /v1/docs/{doc}/comments/{id}", toEdit, unaudited, unmarked, s.amendComment, "amendComment", "Reword one's own comment or reply, or say whether it goes to the other side", actorParameters, amendRequest{}, amendAnswer{}},
		{"DELETE /v1/docs/{doc}/comments/{id}", toEdit, unaudited, unmarked, s.deleteComment, "deleteComment", "Delete one's own reply, or one's own comment with its replies", actorParameters, nil, amendAnswer{}},
		{"POST /v1/docs/{doc}/comments/{id}/resolve", toEdit, unaudited, unmarked, s.resolve, "resolve", "Mark a comment as dealt with", resolveParameters, nil, resolvedAnswer{}},
		{"POST /v1/docs/{doc}/comments/{id}/reopen", toEdit, unaudited, unmarked, s.reopenComment, "reopenComment", "Open a resolved comment again", resolveParameters, nil, resolvedAnswer{}},

		{"PUT /v1/docs/{doc}/docx", toImport, "import", unmarked, s.importWord, "importWord", "Create a document from a Word file", actorParameters, wordMedia, importAnswer{}},
		{"GET /v1/docs/{doc}/docx", toRead, "export", byAnswer, s.exportWord, "exportWord", "Write any document as a Word file", exportParameters, nil, wordMedia},
		{"GET /v1/docs/{doc}/turns", toRead, unaudited, byAnswer, s.turns, "listTurns", "List the turns of a negotiation with their replies, in pages", turnsParameters, nil, turnsAnswer{}},
		{"POST /v1/docs/{doc}/turns", toDecide, "send", unmarked, s.sendTurn, "sendTurn", "Record that a version goes to the other side, exactly once", nil, turnRequest{}, turnAnswer{}},
		{"GET /v1/docs/{doc}/turns/{id}/docx", toRead, "export", byAnswer, s.turnFile, "turnFile", "Give the Word file of a turn", nil, nil, wordMedia},
		{"POST /v1/docs/{doc}/turns/{id}/reply", toDecide, "receive", unmarked, s.receiveReply, "receiveReply", "Take the other side's Word file as suggestions and comments, exactly once", replyParameters, wordMedia, docx.ReplyCounts{}},
		{"GET /v1/docs/{doc}/next-turn", toRead, opens, byAnswer, s.previewTurn, "previewTurn", "List the changes and the comments that a turn would send", nextTurnParameters, nil, previewAnswer{}},
		{"GET /v1/docs/{doc}/next-turn/docx", toRead, "export", byAnswer, s.previewTurnFile, "previewTurnFile", "Write the Word file that a turn would send", nextTurnParameters, nil, wordMedia},
		{"POST /v1/docs/{doc}/which-turn", toDecide, unaudited, unmarked, s.whichTurn, "whichTurn", "Find the turn that a Word file answers", nil, wordMedia, word.Recognised{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/counter", toDecide, unaudited, unmarked, s.counter, "counter", "Make one of the other side's changes with other words, exactly once", nil, counterRequest{}, ackAnswer{}},
		{"GET /v1/docs/{doc}/structure", toRead, opens, byAnswer, s.structure, "readStructure", "Read paragraphs with their formatting, labels and tables, in pages", structureParameters, nil, structureAnswer{}},
		{"POST /v1/docs/{doc}/structure", toEdit, unaudited, unmarked, s.editStructure, "editStructure", "Change formatting, lists and tables, exactly once", nil, structureRequest{}, structureAck{}},
		{"GET /v1/docs/{doc}/slice", toRead, opens, byAnswer, s.slice, "readSlice", "Read a range with all its structure, to paste it or to put it back", readParameters, nil, sliceAnswer{}},
		{"GET /v1/docs/{doc}/to-check", toRead, opens, byAnswer, s.toCheck, "listToCheck", "List what edits have left unsure of its place or without one, in pages", reviewParameters, nil, toCheckAnswer{}},
		{"GET /v1/docs/{doc}/styles", toRead, unaudited, byAnswer, s.styles, "styles", "List a document's styles and lists", choiceParameters, nil, stylesAnswer{}},

		{"GET /v1/docs/{doc}/history", toRead, opens, byAnswer, s.history, "listHistory", "List changes, newest first and in pages, by author or by range", historyParameters, nil, historyAnswer{}},
		{"GET /v1/docs/{doc}/history/text", toRead, opens, bySite, s.pastText, "readPast", "Read a version of any age, or the one at a time", pastTextParameters, nil, pastTextAnswer{}},
		{"POST /v1/docs/{doc}/restore", toDecide, "restore_version", unmarked, s.restoreEarlier, "restoreEarlier", "Go back to an earlier version, by an edit that is made exactly once", nil, restorationRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/revert", toCreate, "revert", unmarked, s.revert, "revert", "Suggest undoing what an author has done since a time, exactly once", nil, revertRequest{}, revertAnswer{}},

		{"GET /v1/docs/{doc}/versions", toRead, unaudited, bySite, s.versions, "listVersions", "List named versions", []parameter{freshParameter}, nil, versionsAnswer{}},
		{"PUT /v1/docs/{doc}/versions/{name}", toCreate, "name_version", bySite, s.nameVersion, "nameVersion", "Keep a version for ever, under a name", nil, nameRequest{}, versions.Label{}},
		{"GET /v1/docs/{doc}/versions/{name}", toRead, opens, bySite, s.version, "readVersion", "Read a named version", []parameter{freshParameter}, nil, namedVersionAnswer{}},
		{"GET /v1/docs/{doc}/redline", toRead, opens, bySite, s.redline, "redline", "Compare two versions", redlineParameters, nil, redlineAnswer{}},

		{"DELETE /v1/docs/{doc}", toErase, "erase", unmarked, s.erase, "erase", "Erase a document for good, with its versions and history", fenceParameters, nil, nil},
		{"DELETE /v1/docs/{doc}/versions/{name}", toErase, "delete_version", unmarked, s.deleteVersion, "deleteVersion", "Erase a named version for good", fenceParameters, nil, nil},
		{"GET /v1/docs/{doc}/legal-hold", toErase, unaudited, bySite, s.onLegalHold, "legalHold", "Say whether a document is on legal hold", []parameter{freshParameter}, nil, legalHoldState{}},
		{"PUT /v1/docs/{doc}/legal-hold", toErase, "legal_hold", unmarked, s.setLegalHold(true), "placeLegalHold", "Keep a document from being erased, and its history from expiring", fenceParameters, nil, legalHoldAnswer{}},
		{"DELETE /v1/docs/{doc}/legal-hold", toErase, "lift_legal_hold", unmarked, s.setLegalHold(false), "liftLegalHold", "Lift a legal hold", fenceParameters, nil, legalHoldAnswer{}},

		{"POST /v1/docs/{doc}" + gateway.OpenAI.Route, toReserve, unaudited, unmarked, s.callModel(gateway.OpenAI), "callOpenAI", "Call a model by OpenAI's chat completions, at the pool's cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.Anthropic.Route, toReserve, unaudited, unmarked, s.callModel(gateway.Anthropic), "callAnthropic", "Call a model by Anthropic's messages, at the pool's cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.Responses.Route, toReserve, unaudited, unmarked, s.callModel(gateway.Responses), "callResponses", "Call a model by OpenAI's Responses, at the pool's cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.ResponsesCount.Route, toReserve, unaudited, unmarked, s.callModel(gateway.ResponsesCount), "countOpenAI", "Have OpenAI count a request's input, at no cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.AnthropicCount.Route, toReserve, unaudited, unmarked, s.callModel(gateway.AnthropicCount), "countAnthropic", "Have Anthropic count a request's input, at no cost", nil, providersOwn{}, providersOwn{}},
		{"GET /v1/docs/{doc}/budget", toRead, unaudited, bySite, s.budget, "budget", "Show a document's budget, and how much of it is used today", budgetParameters, nil, budgetAnswer{}},
		{"PUT /v1/docs/{doc}/budget", toSetBudget, "set_budget", unmarked, s.setBudget, "setBudget", "Cap a day's tokens for a document, and for each agent in it", fenceParameters, budgetLimits{}, budgetLimits{}},
		{"GET /v1/docs/{doc}/spend", toRead, unaudited, bySite, s.spend, "documentSpend", "Add up a document's charges by day, agent and model", spendParameters, nil, spendAnswer{}},
		{"GET /v1/pool/spend", toReadAll, unaudited, bySite, s.spend, "spend", "Add up the charges by day, document, agent and model", spendParameters, nil, spendAnswer{}},

		{"GET /v1/pool", toRead, unaudited, byAnswer, s.pool, "pool", "Show one day of the pool", dayParameters, nil, poolAnswer{}},
		{"GET /v1/pool/charges", toReadAll, "export_ledger", bySite, s.charges, "charges", "Stream one day's ledger", ledgerParameters, nil, ledgerMedia},
		{"GET /v1/pool/overruns", toReadAll, "export_ledger", bySite, s.overruns, "overruns", "Stream what one day's model calls cost beyond its ledger", ledgerParameters, nil, ledgerMedia},
		{"GET /v1/pool/holds", toRead, unaudited, byAnswer, s.holds, "holds", "List open holds, in pages", holdsParameters, nil, holdsAnswer{}},
		{"GET /v1/pool/usage", toReadAll, unaudited, byAnswer, s.usage, "usage", "Show one day's spending by site and by agent", dayParameters, nil, usageAnswer{}},
		{"GET /v1/pool/limit", toRead, unaudited, bySite, s.limit, "limit", "Show the pool's limit, as it was last set", []parameter{freshParameter}, nil, limitAnswer{}},
		{"PUT /v1/pool/limit", toAdminister, "set_limit", unmarked, s.setLimit, "setLimit", "Change the pool's limit", fenceParameters, limitRequest{}, limitRequest{}},

		{"GET /v1/docs/{doc}/shares", toRead, unaudited, byPolicy, s.shares, "listShares", "List a document's shares, in pages", rulesParameters, nil, sharesAnswer{}},
		{"PUT /v1/docs/{doc}/shares/{id}", toShare, "share", unmarked, s.share, "share", "Share a document with a name or a group", []parameter{keyParameter}, shareRequest{}, nil},
		{"DELETE /v1/docs/{doc}/shares/{id}", toUnshare, "unshare", unmarked, s.liftRule, "unshare", "End a share, for good", fenceParameters, nil, nil},
		{"GET /v1/admin/walls", toAdminister, unaudited, byPolicy, s.walls, "listWalls", "List the ethical walls, in pages", rulesParameters, nil, wallsAnswer{}},
		{"PUT /v1/admin/walls/{id}", toShutOut, "raise_wall", unmarked, s.raiseWall, "raiseWall", "Keep names and groups out of a matter", []parameter{hereParameter, keyParameter}, wallRequest{}, spreadAnswer{}},
		{"DELETE /v1/admin/walls/{id}", toAdminister, "lift_wall", unmarked, s.liftRule, "liftWall", "Lift a wall, for good", fenceParameters, nil, nil},

		{"GET /v1/sign-in", toNothing, unaudited, unmarked, s.offersSignOn, "offersSignOn", "Say whether the cluster has single sign-on", nil, nil, signOnAnswer{}},
		{"POST /v1/sign-in", toNothing, unaudited, unmarked, s.beginSignIn, "beginSignIn", "Begin single sign-on", nil, beginSignInRequest{}, beginSignInAnswer{}},
		{"POST /v1/sign-in/finish", toNothing, "sign_in", unmarked, s.finishSignIn, "finishSignIn", "Exchange the provider's code for a credential", nil, signon.Return{}, signInAnswer{}},
		{"POST /v1/sign-out", toSignOut, "sign_out", unmarked, s.signOut, "signOut", "End a credential from single sign-on, at every site", nil, nil, nil},
		{"GET /v1/me", toRead, unaudited, unmarked, s.me, "me", "Say whom the node takes the caller for", meParameters, nil, meAnswer{}},
		{"GET /v1/nodes", toObserve, unaudited, unmarked, s.nodes, "nodes", "List the nodes that a client may fail over to", nil, nil, nodesAnswer{}},
		{"GET /v1/cluster", toObserve, unaudited, unmarked, s.cluster, "cluster", "Show the sites and their links", nil, nil, clusterAnswer{}},
		{"GET /v1/status", toObserve, unaudited, unmarked, s.status, "status", "Show every node and shard", nil, nil, node.Status{}},

		{"POST /v1/admin/retire", toRepair, "retire", unmarked, s.aboutSite(admin.RetireOp), "retire", "Retire an absent site now", nil, siteRequest{}, nil},
		{"POST /v1/admin/override", toRepair, "override", unmarked, s.aboutSite(admin.OverrideOp), "override", "Declare a site gone for good", nil, siteRequest{}, nil},
		{"POST /v1/admin/drain", toAdminister, "drain", unmarked, s.drainNode, "drain", "Move this node's shards to its neighbours", nil, drainRequest{}, nil},
		{"POST /v1/admin/format", toAdminister, "format", unmarked, s.turnOnFormat, "turnOnFormat", "Finish an upgrade: turn on a format that every node reads", nil, formatRequest{}, nil},
		{"GET /v1/admin/retention", toAdminister, unaudited, bySite, s.retention, "retention", "Show how long history is kept", []parameter{freshParameter}, nil, retentionAnswer{}},
		{"PUT /v1/admin/retention", toAdminister, "set_retention", unmarked, s.setRetention, "setRetention", "Change how long history is kept", fenceParameters, retentionRequest{}, retentionRequest{}},
		{"POST /v1/admin/reopen", toAdminister, "reopen", unmarked, s.reopen, "reopen", "Let everyone in again, after a restore of the whole cluster", nil, reopenRequest{}, spreadAnswer{}},
		{"GET /v1/admin/backup", toAdminister, "backup", onlyFresh, s.backup, "backup", "Stream every text, named version and ledger", nil, nil, media("application/zip")},
		{"POST /v1/admin/restore/{doc}/edits", toRestore, "restore", unmarked, s.restoreEdit, "restoreEdit", "Put back words from a backup, under their author's name", nil, restoreEditRequest{}, ackAnswer{}},
		{"PUT /v1/admin/restore/{doc}/versions/{name}/text", toRestore, "restore", bySite, s.restoreVersion, "restoreVersion", "Put back a named version from a backup, under its author's name", restoreVersionParameters, textMedia, versions.Label{}},
		{"GET /v1/admin/disk", toAdminister, "full_backup", onlyFresh, s.copyDisk, "copyDisk", "Stream all that this site's disks hold: its part of a full backup", nil, nil, media("application/zstd")},
		{"POST /v1/admin/revocations", toShutOut, "revoke", unmarked, s.revoke, "revoke", "Revoke a credential, or all of a name's", revokeParameters, revokeRequest{}, revokeAnswer{}},
		{"GET /v1/admin/revocations", toAdminister, unaudited, byPolicy, s.listRevocations, "listRevocations", "List revocations, newest first", revocationsParameters, nil, revocationsAnswer{}},
		{"GET /v1/admin/credentials", toAdminister, unaudited, byLinks, s.listCredentials, "listCredentials", "List the credentials that nodes have issued or been shown, in pages", listParameters, nil, credentialsAnswer{}},
		{"GET /v1/admin/audit", toAdminister, "read_audit", byLinks, s.readAudit, "audit", "Stream the audit log of every site, oldest first", auditParameters, nil, auditMedia},

		{"GET /healthz", toNothing, unaudited, unmarked, s.healthz, "healthz", "200 while the process lives", nil, nil, media("text/plain")},
		{"GET /readyz", toNothing, unaudited, unmarked, s.readyz, "readyz", "200 once the node may answer", []parameter{localParameter}, nil, media("text/plain")},
		{"GET /metrics", toNothing, unaudited, unmarked, s.metrics, "metrics", "Metrics for Prometheus; the pool's need a credential", nil, nil, media("text/plain")},
		{"GET /openapi.json", toNothing, unaudited, unmarked, s.openAPI, "openapi", "This description", nil, nil, media("application/json")},
	}
}

// mounts are other packages' handlers, which OpenAPI leaves out.
func (s *server) mounts() []route {
	mounts := []route{
		{pattern: "POST /mcp", needs: toRead, audit: unaudited, fresh: unmarked, serve: s.serveMCP()},
		{pattern: "GET /debug/pprof/", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Index))},
		{pattern: "GET /debug/pprof/profile", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Profile))},
		{pattern: "GET /debug/pprof/trace", needs: toAdminister, audit: "profile", fresh: unmarked, serve: plain(http.HandlerFunc(pprof.Trace))},
	}
	pages := plain(web.Handler(s.origins))
	for _, pattern := range web.Patterns {
		mounts = append(mounts, route{pattern: pattern, needs: toNothing, audit: unaudited, fresh: unmarked, serve: pages})
	}
	return mounts
}
