package clients

// A write is described by requests such as "PUT $doc/title {...}", whose words with $ a scene fills in.
type write struct {
	after            []string
	shownBy, shownAs string // a path, and what its answer has once the write is made
	undoneBy         []string
	makesVersion     bool
	mayRefuse        string // with this code, since its retry cannot be told from a new request
}

const (
	comment    = `POST $doc/comments {"id":"root:1","base":"$base","from":0,"to":3,"text":"Why?"}`
	resolve    = "POST $doc/comments/root:1/resolve"
	suggest    = `POST $doc/replace {"id":"root:1","base":"$base","old":"30","new":"60","mode":"suggest"}`
	hold       = "PUT $doc/legal-hold"
	name       = `PUT $doc/versions/signed {"version":"$base"}`
	share      = `PUT $doc/shares/s {"name":"ann","role":"reader"}`
	wall       = `PUT /v1/admin/walls/$name {"docs":["$name"],"names":["ann"]}`
	text       = "$doc?fresh=true"
	comments   = "$doc/comments?fresh=true"
	suggested  = "$doc/suggestions?fresh=true"
	budget     = "$doc/budget?fresh=true"
	legalHold  = "$doc/legal-hold?fresh=true"
	shares     = "$doc/shares?fresh=true"
	walls      = "/v1/admin/walls?fresh=true&id=$name"
	namedTexts = "$doc/versions?fresh=true"
	turn       = `POST $doc/turns {"id":"root:turn","as":"Us","against":"none"}`
	reply      = "POST $doc/turns/root:turn/reply?id=root:reply $file"
)

var (
	rewording  = []string{`POST $doc/replace {"id":"ann:1","author":"ann","base":"$first","old":"30","new":"45"}`}
	rivals     = []string{rewording[0], `POST $doc/replace {"id":"bob:1","author":"bob","base":"$first","old":"30","new":"90"}`}
	makesSixty = write{shownBy: text, shownAs: `"Pay in 60 days."`, makesVersion: true}
	saysNow    = write{shownBy: text, shownAs: `"Pay now in 30 days."`, makesVersion: true}
)

func (w write) following(requests ...string) write {
	w.after = requests
	return w
}

var writes = map[string]write{
	"createDocument": {shownBy: "$doc-new?fresh=true", shownAs: `"text":""`, undoneBy: []string{"DELETE $doc-new"}},
	"importWord":     {shownBy: "$doc-new?fresh=true", shownAs: "Pay in", mayRefuse: "exists"},
	"erase":          {shownBy: text, shownAs: `"code":"no_such_document"`},

	"edit":           saysNow,
	"restoreEdit":    saysNow,
	"replace":        makesSixty,
	"accept":         makesSixty.following(suggest),
	"settle":         makesSixty.following(rivals...),
	"counter":        makesSixty.following(turn, reply),
	"editStructure":  {shownBy: "$doc/structure?fresh=true", shownAs: `"kind":"footnote"`, makesVersion: true},
	"reject":         {after: []string{suggest}, shownBy: suggested, shownAs: `"suggestions":[]`, makesVersion: true},
	"restoreEarlier": {after: rewording, shownBy: text, shownAs: `"Pay in 30 days."`, makesVersion: true},
	"revert":         {after: rewording, shownBy: suggested, shownAs: "Undoes", makesVersion: true},
	"sendTurn":       {shownBy: "$doc/turns?fresh=true", shownAs: `"by":"root"`, makesVersion: true},
	"receiveReply":   {after: []string{turn}, shownBy: suggested, shownAs: `"new":"45"`, undoneBy: []string{"POST $doc/suggestions/$listed/reject"}, makesVersion: true},

	"comment":       {shownBy: comments, shownAs: "Why?", makesVersion: true},
	"amendComment":  {after: []string{comment}, shownBy: comments, shownAs: "How?", undoneBy: []string{`PATCH $doc/comments/root:1 {"text":"When?"}`}, makesVersion: true},
	"deleteComment": {after: []string{comment}, shownBy: comments, shownAs: `"comments":[]`, makesVersion: true},
	"resolve":       {after: []string{comment}, shownBy: comments, shownAs: `"resolved":true`, undoneBy: []string{"POST $doc/comments/root:1/reopen"}, makesVersion: true},
	"reopenComment": {after: []string{comment, resolve}, shownBy: comments, shownAs: `"resolved":false`, undoneBy: []string{resolve}, makesVersion: true},

	"reserve": {shownBy: budget, shownAs: `"used":7`},
	"release": {after: []string{`POST $doc/reservations {"id":"root:1","tokens":7,"ttl_ms":600000}`}, shownBy: budget, shownAs: `"used":0`},

	"nameVersion":    {shownBy: namedTexts, shownAs: `"signed"`, undoneBy: []string{"DELETE $doc/versions/signed"}},
	"restoreVersion": {shownBy: namedTexts, shownAs: `"signed"`, undoneBy: []string{"DELETE $doc/versions/signed"}},
	"deleteVersion":  {after: []string{name}, shownBy: namedTexts, shownAs: `"versions":[]`},

	"setTitle":       {shownBy: "$doc/title?fresh=true", shownAs: "Lease", undoneBy: []string{`PUT $doc/title {"title":"Sale"}`}, makesVersion: true},
	"setSeen":        {shownBy: "$doc/seen?fresh=true", shownAs: `"version":"$base"`},
	"setBudget":      {shownBy: budget, shownAs: `"limit":500`, undoneBy: []string{`PUT $doc/budget {"limit":100}`}},
	"placeLegalHold": {shownBy: legalHold, shownAs: `"held":true`, undoneBy: []string{lift}},
	"liftLegalHold":  {after: []string{hold}, shownBy: legalHold, shownAs: `"held":false`, undoneBy: []string{hold}},
	"setLimit":       {after: usualLimit, shownBy: "/v1/pool/limit?fresh=true", shownAs: "16000000", undoneBy: usualLimit},
	"setRetention":   {after: usualRetention, shownBy: "/v1/admin/retention?fresh=true", shownAs: "86400000", undoneBy: usualRetention},

	"setCap":    {shownBy: "/v1/pool/caps/matter:$name?fresh=true", shownAs: `"limit":500`, undoneBy: []string{`PUT /v1/pool/caps/matter:$name {"limit":100}`}},
	"setPrices": {shownBy: "/v1/pool/prices/$name?fresh=true", shownAs: `"output":15000000`, undoneBy: []string{`PUT /v1/pool/prices/$name {"prices":[]}`}},

	"setMatter": {shownBy: "/v1/matters/$name?fresh=true", shownAs: "Lease", undoneBy: []string{`PUT /v1/matters/$name {"title":"Sale"}`}},
	"refile": {
		after:   []string{`PUT /v1/matters/$name {"title":"Lease"}`, `PUT /v1/matters/$name-other {"title":"Sale"}`},
		shownBy: "$doc/matter?fresh=true", shownAs: `"matter":"$name"`, undoneBy: []string{`PUT $doc/matter {"matter":"$name-other"}`},
	},

	"share":     {shownBy: shares, shownAs: `"ann"`, undoneBy: []string{"DELETE $doc/shares/$listed"}},
	"unshare":   {after: []string{share}, shownBy: shares, shownAs: `"shares":[]`},
	"raiseWall": {shownBy: walls, shownAs: `"ann"`, undoneBy: []string{"DELETE /v1/admin/walls/$name"}},
	"liftWall":  {after: []string{wall}, shownBy: walls, shownAs: `"walls":[]`},
	"revoke":    {shownBy: "/v1/admin/revocations?fresh=true&name=$name", shownAs: `"$name"`},
}

var (
	usualLimit     = []string{`PUT /v1/pool/limit {"limit":15000000}`}
	usualRetention = []string{`PUT /v1/admin/retention {"seconds":34560000}`}
)

// notRepeated says why each other route that is no GET is left out.
var notRepeated = map[string]string{
	"editBatch": "it is a way of sending an edit, and gets that one's faults",

	"callAnthropic": isAProviders, "countAnthropic": isAProviders, "callOpenAI": isAProviders, "callResponses": isAProviders, "countOpenAI": isAProviders,
	"catchUp": changesNothing, "whichTurn": changesNothing, "showCursor": changesNothing,
	"beginSignIn": isThePages, "finishSignIn": isThePages, "signOut": isThePages,
	"retire": isForOneNode, "override": isForOneNode, "drain": isForOneNode, "turnOnFormat": isForOneNode,
	"reopen": "it names the restores that it confirms, and needs a cluster that has had one",
}

const (
	changesNothing = "it changes nothing that is kept"
	isAProviders   = "only a provider's own client sends it"
	isThePages     = "only the page sends it"
	isForOneNode   = "it is sent once, to one node"
)
