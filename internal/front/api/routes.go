package api

import (
	"net/http"
	"net/http/pprof"
	"strings"

	"quillmesh.dev/quillmesh/internal/core/review"
	"quillmesh.dev/quillmesh/internal/front/gateway"
	"quillmesh.dev/quillmesh/internal/identity/access"
	"quillmesh.dev/quillmesh/internal/identity/signon"
	"quillmesh.dev/quillmesh/internal/node"
	"quillmesh.dev/quillmesh/internal/node/memory"
	"quillmesh.dev/quillmesh/internal/ops/admin"
	"quillmesh.dev/quillmesh/internal/problem"
	"quillmesh.dev/quillmesh/web"
)

// A route is served, guarded, audited and described from this one record, so the four cannot drift apart.
type route struct {
	pattern string // as for http.ServeMux
	needs   right
	audit   action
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
		{"GET /v1/docs", toRead, unaudited, s.marked(s.list), "listDocuments", "List or search documents, in pages", documentsParameters, nil, listAnswer{}},
		{"PUT /v1/docs/{doc}", toCreate, "create", s.marked(s.create), "createDocument", "Create an empty document, unless it exists", nil, nil, createAnswer{}},
		{"GET /v1/docs/{doc}", toRead, opens, s.read, "read", "Read a document, or a range of it", readParameters, nil, readAnswer{}},
		{"GET /v1/docs/{doc}/title", toRead, unaudited, s.title, "title", "Show a document's title, and when it last changed", titleParameters, nil, describedAnswer{}},
		{"PUT /v1/docs/{doc}/title", toImport, "set_title", s.setTitle, "setTitle", "Give a document a title", nil, titleRequest{}, titleAnswer{}},
		{"POST /v1/docs/{doc}/edits", toEdit, unaudited, s.edit, "edit", "Edit a document, exactly once", nil, editRequest{}, ackAnswer{}},
		{"POST /v1/edits", toEdit, unaudited, s.editBatch, "editBatch", "Make many edits, each exactly once and each by itself", nil, batchRequest{}, batchAnswer{}},
		{"GET /v1/docs/{doc}/watch", toWatch, opens, s.watch, "watch", "Follow a document, or a range of it; compressed if the request accepts gzip", watchParameters, nil, media("text/event-stream")},
		{"POST /v1/docs/{doc}/catch-up", toRead, opens, s.catchUp, "catchUp", "Say what changed since a version, and which of it is yours", nil, catchUpRequest{}, catchUpAnswer{}},
		{"POST /v1/docs/{doc}/cursors", toRead, unaudited, s.showCursor, "showCursor", "Show watchers where you are", nil, cursorRequest{}, nil},
		{"GET /v1/docs/{doc}/passages", toRead, opens, s.passages, "passages", "Say who wrote each passage", readParameters, nil, passagesAnswer{}},
		{"GET /v1/docs/{doc}/owner", toRead, unaudited, s.owner, "owner", "Name the node of this site that hosts a document", nil, nil, member{}},

		{"GET /v1/docs/{doc}/outline", toRead, opens, s.outline, "outline", "List headings", outlineParameters, nil, outlineAnswer{}},
		{"GET /v1/docs/{doc}/search", toRead, opens, s.search, "search", "Find words", searchParameters, nil, searchAnswer{}},
		{"POST /v1/docs/{doc}/replace", toEdit, unaudited, s.replace, "replace", "Edit by quotation, exactly once", nil, replaceRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/reservations", toReserve, unaudited, s.reserve, "reserve", "Hold tokens for a coming edit", nil, reserveRequest{}, reserveAnswer{}},
		{"DELETE /v1/docs/{doc}/reservations/{reservation}", toReserve, unaudited, s.releaseHold, "release", "Return a hold to the pool", nil, nil, nil},

		{"GET /v1/docs/{doc}/suggestions", toRead, opens, s.suggestions, "listSuggestions", "List the undecided suggestions, in pages", suggestionsParameters, nil, suggestionsAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/accept", toDecide, unaudited, s.decide(review.Accepted), "accept", "Accept a suggestion, at most once", actorParameters, nil, decisionAnswer{}},
		{"POST /v1/docs/{doc}/suggestions/{id}/reject", toReject, unaudited, s.decide(review.Rejected), "reject", "Reject a suggestion", actorParameters, nil, decisionAnswer{}},
		{"GET /v1/docs/{doc}/conflicts", toRead, opens, s.conflicts, "listConflicts", "List the conflicts that nobody has settled, in pages", reviewParameters, nil, conflictsAnswer{}},
		{"POST /v1/docs/{doc}/conflicts/{id}/settle", toDecide, unaudited, s.settle, "settle", "Put a text in the place of a conflict and close it, at most once", nil, settleRequest{}, ackAnswer{}},
		{"GET /v1/docs/{doc}/comments", toRead, opens, s.comments, "listComments", "List comments with their replies, in pages", reviewParameters, nil, commentsAnswer{}},
		{"POST /v1/docs/{doc}/comments", toEdit, unaudited, s.comment, "comment", "Comment on a range, or reply to a comment, exactly once", nil, commentRequest{}, commentAnswer{}},
		{"POST /v1/docs/{doc}/comments/{id}/resolve", toEdit, unaudited, s.resolve, "resolve", "Mark a comment as dealt with", actorParameters, nil, resolvedAnswer{}},

		{"PUT /v1/docs/{doc}/docx", toImport, "import", s.importWord, "importWord", "Create a document from a Word file", actorParameters, wordMedia, importAnswer{}},
		{"GET /v1/docs/{doc}/docx", toRead, "export", s.exportWord, "exportWord", "Write any document as a Word file", exportParameters, nil, wordMedia},
		{"GET /v1/docs/{doc}/structure", toRead, opens, s.structure, "readStructure", "Read paragraphs with their formatting, labels and tables, in pages", structureParameters, nil, structureAnswer{}},
		{"POST /v1/docs/{doc}/structure", toFormat, unaudited, s.editStructure, "editStructure", "Change formatting, lists and tables, exactly once", nil, structureRequest{}, ackAnswer{}},
		{"GET /v1/docs/{doc}/styles", toRead, unaudited, s.styles, "styles", "List a document's styles and lists", choiceParameters, nil, stylesAnswer{}},

		{"GET /v1/docs/{doc}/history", toRead, opens, s.history, "listHistory", "List changes, newest first and in pages, by author or by range", historyParameters, nil, historyAnswer{}},
		{"GET /v1/docs/{doc}/history/text", toRead, opens, s.marked(s.pastText), "readPast", "Read a version of any age, or the one at a time", pastTextParameters, nil, pastTextAnswer{}},
		{"POST /v1/docs/{doc}/restore", toDecide, "restore_version", s.restoreEarlier, "restoreEarlier", "Go back to an earlier version, by an edit that is made exactly once", nil, restorationRequest{}, ackAnswer{}},
		{"POST /v1/docs/{doc}/revert", toCreate, "revert", s.revert, "revert", "Suggest undoing what an author has done since a time, exactly once", nil, revertRequest{}, revertAnswer{}},

		{"GET /v1/docs/{doc}/versions", toRead, unaudited, s.marked(s.versions), "listVersions", "List named versions", []parameter{freshParameter}, nil, versionsAnswer{}},
		{"PUT /v1/docs/{doc}/versions/{name}", toCreate, "name_version", s.marked(s.nameVersion), "nameVersion", "Keep a version for ever, under a name", nil, nameRequest{}, label{}},
		{"GET /v1/docs/{doc}/versions/{name}", toRead, opens, s.marked(s.version), "readVersion", "Read a named version", []parameter{freshParameter}, nil, namedVersionAnswer{}},
		{"GET /v1/docs/{doc}/redline", toRead, opens, s.marked(s.redline), "redline", "Compare two versions", redlineParameters, nil, redlineAnswer{}},

		{"DELETE /v1/docs/{doc}", toErase, "erase", s.erase, "erase", "Erase a document for good, with its versions and history", nil, nil, nil},
		{"DELETE /v1/docs/{doc}/versions/{name}", toErase, "delete_version", s.deleteVersion, "deleteVersion", "Erase a named version for good", nil, nil, nil},
		{"GET /v1/docs/{doc}/legal-hold", toErase, unaudited, s.legalHold(admin.KeepLegalHold), "legalHold", "Say whether a document is on legal hold", nil, nil, legalHoldAnswer{}},
		{"PUT /v1/docs/{doc}/legal-hold", toErase, "legal_hold", s.legalHold(admin.PlaceLegalHold), "placeLegalHold", "Keep a document from being erased, and its history from expiring", nil, nil, legalHoldAnswer{}},
		{"DELETE /v1/docs/{doc}/legal-hold", toErase, "lift_legal_hold", s.legalHold(admin.LiftLegalHold), "liftLegalHold", "Lift a legal hold", nil, nil, legalHoldAnswer{}},

		{"POST /v1/docs/{doc}" + gateway.OpenAI.Route, toReserve, unaudited, s.callModel(gateway.OpenAI), "callOpenAI", "Call a model by OpenAI's chat completions, at the pool's cost", nil, providersOwn{}, providersOwn{}},
		{"POST /v1/docs/{doc}" + gateway.Anthropic.Route, toReserve, unaudited, s.callModel(gateway.Anthropic), "callAnthropic", "Call a model by Anthropic's messages, at the pool's cost", nil, providersOwn{}, providersOwn{}},
		{"GET /v1/docs/{doc}/budget", toRead, unaudited, s.marked(s.budget), "budget", "Show a document's budget, and how much of it is used today", []parameter{freshParameter}, nil, budgetAnswer{}},
		{"PUT /v1/docs/{doc}/budget", toSetBudget, "set_budget", s.setBudget, "setBudget", "Cap a day's tokens for a document, and for each agent in it", nil, budgetLimits{}, budgetLimits{}},
		{"GET /v1/docs/{doc}/spend", toRead, unaudited, s.marked(s.spend), "documentSpend", "Add up a document's charges by day, agent and model", spendParameters, nil, spendAnswer{}},
		{"GET /v1/pool/spend", toReadAll, unaudited, s.marked(s.spend), "spend", "Add up the charges by day, document, agent and model", spendParameters, nil, spendAnswer{}},

		{"GET /v1/pool", toRead, unaudited, s.pool, "pool", "Show one day of the pool", dayParameters, nil, poolAnswer{}},
		{"GET /v1/pool/charges", toReadAll, "export_ledger", s.marked(s.charges), "charges", "Stream one day's ledger", ledgerParameters, nil, ledgerMedia},
		{"GET /v1/pool/holds", toRead, unaudited, s.holds, "holds", "List open holds, in pages", holdsParameters, nil, holdsAnswer{}},
		{"GET /v1/pool/usage", toReadAll, unaudited, s.usage, "usage", "Show one day's spending by site and by agent", dayParameters, nil, usageAnswer{}},
		{"PUT /v1/pool/limit", toAdminister, "set_limit", s.setLimit, "setLimit", "Change the pool's limit", nil, limitRequest{}, limitRequest{}},

		{"GET /v1/docs/{doc}/shares", toRead, unaudited, s.markedByPolicy(s.shares), "listShares", "List a document's shares, in pages", listParameters, nil, sharesAnswer{}},
		{"PUT /v1/docs/{doc}/shares/{id}", toShare, "share", s.share, "share", "Share a document with a name or a group", nil, shareRequest{}, nil},
		{"DELETE /v1/docs/{doc}/shares/{id}", toUnshare, "unshare", s.liftRule, "unshare", "End a share, for good", nil, nil, nil},
		{"GET /v1/admin/walls", toAdminister, unaudited, s.markedByPolicy(s.walls), "listWalls", "List the ethical walls, in pages", listParameters, nil, wallsAnswer{}},
		{"PUT /v1/admin/walls/{id}", toShutOut, "raise_wall", s.raiseWall, "raiseWall", "Keep names and groups out of a matter", nil, wallRequest{}, nil},
		{"DELETE /v1/admin/walls/{id}", toAdminister, "lift_wall", s.liftRule, "liftWall", "Lift a wall, for good", nil, nil, nil},

		{"GET /v1/sign-in", toNothing, unaudited, s.offersSignOn, "offersSignOn", "Say whether the cluster has single sign-on", nil, nil, signOnAnswer{}},
		{"POST /v1/sign-in", toNothing, unaudited, s.beginSignIn, "beginSignIn", "Begin single sign-on", nil, beginSignInRequest{}, beginSignInAnswer{}},
		{"POST /v1/sign-in/finish", toNothing, "sign_in", s.finishSignIn, "finishSignIn", "Exchange the provider's code for a credential", nil, signon.Return{}, signInAnswer{}},
		{"POST /v1/sign-out", toSignOut, "sign_out", s.signOut, "signOut", "End a credential from single sign-on, at every site", nil, nil, nil},
		{"GET /v1/me", toRead, unaudited, s.me, "me", "Say whom the node takes the caller for", meParameters, nil, meAnswer{}},
		{"GET /v1/nodes", toObserve, unaudited, s.nodes, "nodes", "List the nodes that a client may fail over to", nil, nil, nodesAnswer{}},
		{"GET /v1/cluster", toObserve, unaudited, s.cluster, "cluster", "Show the sites and their links", nil, nil, clusterAnswer{}},
		{"GET /v1/status", toObserve, unaudited, s.status, "status", "Show every node and shard", nil, nil, node.Status{}},

		{"POST /v1/admin/retire", toRepair, "retire", s.aboutSite(s.node.Retire), "retire", "Retire an absent site now", nil, siteRequest{}, nil},
		{"POST /v1/admin/override", toRepair, "override", s.aboutSite(s.node.Override), "override", "Declare a site gone for good", nil, siteRequest{}, nil},
		{"POST /v1/admin/drain", toAdminister, "drain", s.drainNode, "drain", "Move this node's shards to its neighbours", nil, drainRequest{}, nil},
		{"GET /v1/admin/backup", toAdminister, "backup", s.onlyFresh(s.backup), "backup", "Stream every text, named version and ledger", nil, nil, media("application/zip")},
		{"POST /v1/admin/restore/{doc}/edits", toRestore, "restore", s.restoreEdit, "restoreEdit", "Put back words from a backup, under their author's name", nil, restoreEditRequest{}, ackAnswer{}},
		{"PUT /v1/admin/restore/{doc}/versions/{name}/text", toRestore, "restore", s.marked(s.restoreVersion), "restoreVersion", "Put back a named version from a backup, under its author's name", restoreVersionParameters, textMedia, label{}},
		{"GET /v1/admin/disk", toAdminister, "full_backup", s.onlyFresh(s.copyDisk), "copyDisk", "Stream all that this site's disks hold: its part of a full backup", nil, nil, media("application/zstd")},
		{"POST /v1/admin/revocations", toShutOut, "revoke", s.revoke, "revoke", "Revoke a credential, or all of a name's", nil, revokeRequest{}, revokeAnswer{}},
		{"GET /v1/admin/revocations", toAdminister, unaudited, s.markedByPolicy(s.listRevocations), "listRevocations", "List revocations, newest first", nil, nil, revocationsAnswer{}},
		{"GET /v1/admin/credentials", toAdminister, unaudited, s.markedIfAlone(s.listCredentials), "listCredentials", "List the credentials that nodes have issued or been shown, in pages", listParameters, nil, credentialsAnswer{}},
		{"GET /v1/admin/audit", toAdminister, "read_audit", s.markedIfAlone(s.readAudit), "audit", "Stream the audit log of every site, oldest first", auditParameters, nil, auditMedia},

		{"GET /healthz", toNothing, unaudited, s.healthz, "healthz", "200 while the process lives", nil, nil, media("text/plain")},
		{"GET /readyz", toNothing, unaudited, s.readyz, "readyz", "200 once the node may answer", nil, nil, media("text/plain")},
		{"GET /metrics", toNothing, unaudited, s.metrics, "metrics", "Metrics for Prometheus; the pool's need a credential", nil, nil, media("text/plain")},
		{"GET /openapi.json", toNothing, unaudited, s.openAPI, "openapi", "This description", nil, nil, media("application/json")},
	}
}

// mounts are other packages' handlers, which OpenAPI leaves out.
func (s *server) mounts() []route {
	mounts := []route{
		{pattern: "POST /mcp", needs: toRead, audit: unaudited, serve: s.serveMCP()},
		{pattern: "GET /debug/pprof/", needs: toAdminister, audit: "profile", serve: plain(http.HandlerFunc(pprof.Index))},
		{pattern: "GET /debug/pprof/profile", needs: toAdminister, audit: "profile", serve: plain(http.HandlerFunc(pprof.Profile))},
		{pattern: "GET /debug/pprof/trace", needs: toAdminister, audit: "profile", serve: plain(http.HandlerFunc(pprof.Trace))},
	}
	pages := plain(web.Handler(s.origins))
	for _, pattern := range web.Patterns {
		mounts = append(mounts, route{pattern: pattern, needs: toNothing, audit: unaudited, serve: pages})
	}
	return mounts
}

func (s *server) newMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, r := range append(s.routes(), s.mounts()...) {
		mux.Handle(r.pattern, s.handler(r))
	}
	mux.HandleFunc("/", s.unrouted)
	return mux
}

func (s *server) handler(route route) http.HandlerFunc {
	refuse := refuserFor(route.pattern)
	hasDoc, edits := strings.Contains(route.pattern, "{doc}"), isEdit(strings.TrimPrefix(route.pattern, "POST "))
	serve := func(c *call) (err error) {
		if c.who, err = s.enter(c.r, route.needs); err != nil {
			return err
		}
		defer c.leave()
		if hasDoc {
			c.doc = c.r.PathValue("doc")
			if err := checkName("document", c.doc); err != nil {
				return err
			}
		}
		if err := s.authorize(c); err != nil {
			return err
		}
		if name := c.who.name(); name != "" && !edits { // An edit renders nothing and is soon over, so it is spared the copies.
			c.r = c.r.WithContext(memory.WithOwner(c.r.Context(), name))
			if !route.needs.shutsOut {
				defer c.endAtRevocation()()
			}
		}
		if c.who.credential != nil && (c.changes || route.needs.shutsOthersOut()) {
			c.r = c.r.WithContext(access.WithCaller(c.r.Context(), access.CallerOf(c.who.credential)))
		}
		c.out = guardedWriter{ResponseWriter: c.w, call: c, harmless: route.needs.shutsOut} // A caller may shut out itself.
		c.w = &c.out
		return c.out.finish(s.serveAudited(route, c))
	}
	return func(w http.ResponseWriter, r *http.Request) {
		c := &call{w: w, r: r, needs: route.needs, changes: route.needs.changes(r.Method)}
		if err := serve(c); err != nil {
			s.recordRefusal(c, err)
			refuse(w, err)
		}
	}
}

// unrouted gives the mux's 404 and 405 the form of every other error.
func (s *server) unrouted(w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		refuse(w, problem.New(problem.NotFound, "no such path: /openapi.json lists them"))
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	refuse(w, problem.New(problem.MethodNotAllowed, "use %s for this path", strings.Join(allowed, " or ")))
}
