package api

// particulars are what a program may rely on at one route, beyond its summary and its fields. They are keyed by the
// route's ID, and become its description in OpenAPI and in the reference. Rules that routes share are in docs/api.md.
var particulars = map[string][]string{
	"listDocuments": {
		"It lists only the documents that the credential may read. `q` searches no text.",
		"With `order=title` or `order=changed`, `after` takes only a `next` of that order, and a document that changes meanwhile may be missed or come again.",
		"Until `finish-upgrade`, those orders get 409 `format_off`, and one request searches only 2,000 documents.",
	},
	"read": {
		"The range is clamped to the text. `to=0` asks for the version alone.",
	},
	"setTitle": {
		"A watch shows a new title as an edit with `\"act\": \"titled\"`.",
	},
	"edit": {
		"`overlap` and `to_check` are hints, which can be missing if the edit's shard was moving. A rival that arrives later shows only in `passages` and `conflicts`.",
		"If copies of an edit race across midnight, the ledger says which day was charged.",
		"Any request may be the retry of one that was applied, so a refusal takes a round trip to another site. A site that is cut off answers 503.",
		"A retry is recognised though its author's real name has changed. If nothing has the former name any more, it gets a 409 `id_reused` that says that it may have been applied.",
		"An edit of about 1,250 patches or 800 kB gets 503 `overloaded` while others like it have had a fifth of their shard's time.",
	},
	"editBatch": {
		"It takes up to 1,000 edits in any documents, and 16 MiB in all. Each stands or falls alone, none can build on another, and each counts against the credential's rate.",
		"After a 5xx result or silence, send an edit again, alone or in any batch, to any site.",
		"The whole request gets a 4xx only for its credential, for broken JSON or for its size. Nothing in it was then applied.",
		"An edit that waits delays the others' answers, but not their effect.",
	},
	"watch": {
		"Each `reset` and `change` has its version as the event's `id`. A site that lacks `since` waits a second for it, and then answers 503 `behind`.",
		"A `cursor` event is `{\"id\", \"name\", \"site\", \"version\", \"anchor\", \"head\", \"gone\"}`.",
		"After each event of a range, the watcher's text equals a read of that many characters from `from`, at `version`. Edits outside the range show only in a `status`. An `every` near or over 1,000 can make that stale.",
		"A replacement's new words are inside a range if its deletion starts there. A range whose text is all deleted stays, and takes what is inserted there. Two watchers may differ about words that were inserted just where the text before the range was being deleted.",
		"If the range's version is no longer usable, the stream ends, and resuming gets 410.",
		"An `EventSource` resumes a range from the `id` of the `status` that it gets after each event. On an `error` whose last event was no `status`, close it and resume by hand, or it may follow other words.",
	},
	"showCursor": {
		"Cursors are not stored, and may be lost. Repeat yours every 5 s, and forget others' after 15 s or on `gone`. A watcher maps the offsets through the changes that it has seen since `version`.",
		"With security on, `name` is the credential's.",
	},
	"passages": {
		"Passages are runs of text by one author, which cover the range in order. `overlap` marks text that is in a conflict, until that is settled.",
	},
	"outline": {
		"A heading is a line that starts with `#` marks or a clause number, or a paragraph with a heading's style or a computed number, which it gives as `label`. The lines of a table of contents are left out.",
		"A heading's `from` and `to` span its whole section. Titles are cut at 80 characters.",
	},
	"readClause": {
		"In `number`, a word such as \"Section\" and a last full stop do not count. No such clause is 422 `no_match`, and several are 422 `ambiguous`. Without `number` or `around`, it reads the range.",
		"A paragraph's `text` is exactly the document's, so it can be quoted. A reference has `value` if its words are out of date.",
		"An answer has up to 20,000 characters, and up to 100 suggestions and 100 comments. It leaves out rewrites that were found outdated.",
	},
	"replace": {
		"`old` matches in its own case. Where the text has another form of a quote, a space or a line end, that stays, unless `new` differs from `old` there.",
	},
	"reserve": {
		"A request that crosses midnight holds its tokens on the new day. The 409 for an ID that was used or released lasts for at least 30 s.",
		"The bounds on a credential's holds are for all documents and sites together. Requests that race for the last places may all be refused, and while a site is silent a large hold may get 503. Only the holds that a node was granting as it fell silent can pass a bound. Without security there are no bounds.",
		"Without security, a hold counts against the writer of its ID. If its edit has another author, the cost moves to that author's `agent_limit`, which must have room for it.",
	},
	"release": {
		"Releasing twice is harmless. The hold's `id` may stand for its handle, if it has a `:` or a `/`. An administrator may release anyone's hold on a document in its scope.",
	},
	"nameVersion": {
		"Names follow the rule for documents' names. Repeating the request is harmless. Naming another version so is 409 `name_taken`, and of versions that race for a name only one gets it.",
	},
	"listVersions": {
		"They are sorted by name. One that was named before release 0.3 has no `time`.",
	},
	"redline": {
		"It compares word by word. `at` is the offset in the first text and `new_at` in the second. Taken as patches, the changes turn the first into the second.",
		"What cannot be compared in 1.5 s is given in larger pieces, which are still exact. An answer with over 32 MB of context gets 413.",
	},
	"erase": {
		"A repeat gets 204 too, and a document that never was gets 404. Its watches end, and its holds are released.",
		"An edit that races with it either gets 404 and costs nothing, or gets 200 and is charged. One that is sent after the 204 is never charged.",
		"`If-Match` names the legal hold's `ETag`. A legal hold that loses a race with it gets 404.",
	},
	"deleteVersion": {
		"Its name cannot be used again. Words that the document or its history still have stay there.",
	},
	"callOpenAI": {
		"It is sent with `store: false`. One that asked to be stored loses its `metadata` too.",
		"A server other than OpenAI is sent `max_completion_tokens` as `max_tokens` too.",
	},
	"callResponses": {
		"The input may have messages of text, calls of function and custom tools with their outputs, changes of the effort, and reasoning with its `encrypted_content`.",
		"These get 400: `previous_response_id`, `conversation`, `prompt`, an item that is only named by its ID, `background`, `context_management`, and the reasoning mode `pro`. So does a model such as `gpt-5-pro`, unless the operator lists it.",
	},
	"callAnthropic": {
		"`workspace_id` is not passed on, so give the node a key that is for one workspace.",
		"A model that declines before any output costs nothing, where Anthropic does not bill that.",
	},
	"countOpenAI":    {countingRate},
	"countAnthropic": {countingRate},
	"pool": {
		"`spent` is the charges that this site knows of. `day` may be a bare date, for its midnight in UTC.",
		"If some of the site's shards lag, the answer waits for up to 2 s, and is then marked `stale`. It is 503 `behind` if the site has missed a raise or a refund that its charges depend on.",
		"If two sites' clocks are set back, the pool follows them, and open holds lapse. A day that is opened again has only what was left of it and of its budgets.",
	},
	"charges": {
		"Each charge has one line. If an override has given up some, lines with an empty `doc` and `id` have their tokens, so the ledger still adds up to `spent`.",
	},
	"setLimit": {
		"It applies to today and every later day. It gets 409 `limit_too_low` if more than that is spent or held today.",
	},
	"cap": {
		"That agent, or that matter's team, may read it too.",
	},
	"setCap": {
		"Without security, the agent is an edit's author, the writer of a reservation's ID, or a model call's key.",
	},
	"setPrices": {
		"A model is named as its calls name it, and may have 64 prices. If changes race, the higher rates hold. A call's cost is rounded down.",
	},
	"share": {
		"Only an editor or an administrator whose own scope has the document may share it. The same request again succeeds, and other terms under its ID get 409 `id_reused`.",
		"It is matched exactly. If just one person or group that has signed in differs from it only in case, spacing or the encoding of accents, it is made with that spelling.",
	},
	"unshare": {
		"It ends only this share, and gets 404 if there is none. With a key, that 404 also closes the ID to a request that is still on its way.",
	},
	"raiseWall": {
		"It compares names and groups without regard to case, spacing or the encoding of accents. If two sites take different terms under one ID at once, both hold.",
		enforcedThoughCutOff,
	},
	"beginSignIn": {
		"Keep the answer's `secret`, and send the browser to its `url`. A `redirect` that is not the cluster's own gets 403.",
	},
	"finishSignIn": {
		"A wrong state, code or ID token gets 401, and someone in none of the configured groups gets 403. A code works once, so after a lost answer begin again.",
	},
	"signOut": {
		"It revokes the credentials that came from that login, and leaves alone one from `quillmesh credential`.",
	},
	"nodes": {
		"This node comes first.",
	},
	"cluster": {
		"`up` and `rtt_ms` describe the link from this node. `lag_ms` is half of that for another site, and for the node's own site it is the staleness.",
		"A site is `relayed` if it is reached only through the third, and `awaited` if writes wait for a silent node of it.",
	},
	"retire": {repairCredential},
	"override": {
		"It can lose edits. It gets 400 if that site runs, and it is another that does not answer.",
		repairCredential,
	},
	"turnOnFormat": {
		"A 400 names the nodes that are away, or do not read the format.",
	},
	"reopen": {
		"Give the `restores` of `GET /v1/status`. A restore that the cluster does not know gets 412 `changed`.",
	},
	"backup": {
		"The archive has `docs/{doc}`, `versions/{doc}/{name}`, `authors/{doc}`, `ledger/{day}.ndjson` and `manifest.json`.",
	},
	"restoreVersion": {
		"The answer's `version` begins with `restored-`, and names no version of the document. Use `@name` in a redline.",
	},
	"copyDisk": {
		"It is 503 until the site has a full copy, and while it is cut off. It waits until erased text has left the disks, and breaks off if it meets damage.",
	},
	"revoke": {
		"Give `id` or `name`. A name is revoked in upper and lower case alike. A retry under one key gets the `at` that is in force.",
		enforcedThoughCutOff,
	},
	"audit": {
		"`who` is the credential's name, or `(anonymous)` if there was none. A read's record may come more than once.",
		"At each node, a name may add 1,000 refusals and then one a minute, and 10,000 of any other action and then one a second. Beyond that, one line a minute has their `count`.",
		"A name whose records have taken much of the disk's room gets 503 for further acts. Its reads go on, and one line an hour has their `count`.",
		"It is stale at a node that hears no other site, or whose log may lack records. A node that starts answers 503 until it has fetched the log.",
	},
}

const (
	countingRate         = "Each agent may ask a node for 10 counts a second, after a first 100. Beyond that the answer is 503."
	enforcedThoughCutOff = "After 503 `cut_off`, this node enforces it all the same. It passes it on when it can, unless the caller had been shut out."
	repairCredential     = "A node that is starting, or is out of touch with the other sites, wants a credential that was made in the last 15 minutes, after the nodes had started."
)
