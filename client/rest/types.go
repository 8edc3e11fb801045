// Code generated from docs/openapi.json by "make generated". DO NOT EDIT.

// Package rest has a type for each body that the HTTP API takes or gives.
package rest

import "time"

type AckAnswer struct {
	Current   *Wording `json:"current,omitzero"` // what stands at version in the place of the words of an outdated edit
	Day       string   `json:"day,omitzero"`     // the start of the pool day charged; may be absent for a duplicate
	Duplicate bool     `json:"duplicate"`
	ID        string   `json:"id"`
	Overlap   bool     `json:"overlap,omitzero"`  // it conflicts with an edit that the site had already
	Owner     string   `json:"owner,omitzero"`    // the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop
	State     string   `json:"state"`             // applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been
	ToCheck   int      `json:"to_check,omitzero"` // the notes, pictures, links and fields that it put on that list; may be absent for a duplicate
	Tokens    *int64   `json:"tokens,omitzero"`   // may be absent for a duplicate
	Version   string   `json:"version"`
}

type AmendAnswer struct {
	Duplicate bool   `json:"duplicate"`
	Version   string `json:"version"`
}

type AmendRequest struct {
	Author   string  `json:"author,omitzero"`   // with security on, only the credential's name
	External *bool   `json:"external,omitzero"` // true is for its author, if that is a person; any editor may send false
	ID       string  `json:"id,omitzero"`       // of this change, so that a late retry cannot undo a later one; or the header Idempotency-Key
	Revision *int    `json:"revision,omitzero"` // as it was listed: the change is refused if there has been another since
	Text     *string `json:"text,omitzero"`
}

type AwaitedNode struct {
	Node   string `json:"node"`
	Remedy string `json:"remedy"`
	Shards int    `json:"shards"`
	Site   string `json:"site"`
}

type BatchAnswer struct {
	Results []struct {
		Code       string   `json:"code,omitzero"`
		Current    *Wording `json:"current,omitzero"`
		Day        string   `json:"day,omitzero"`
		Detail     string   `json:"detail,omitzero"`
		Duplicate  bool     `json:"duplicate,omitzero"`
		ID         string   `json:"id,omitzero"`
		Overlap    bool     `json:"overlap,omitzero"`
		Owner      string   `json:"owner,omitzero"`
		RetryAfter int      `json:"retry_after,omitzero"` // in seconds, where an edit alone would have had the header Retry-After
		State      string   `json:"state,omitzero"`
		Status     int      `json:"status"` // what the edit would have got alone: with 200 or 202 come the fields of an acknowledgement, and otherwise those of an error
		Title      string   `json:"title,omitzero"`
		ToCheck    int      `json:"to_check,omitzero"`
		Tokens     int64    `json:"tokens,omitzero"`
		Type       string   `json:"type,omitzero"`
		Version    string   `json:"version,omitzero"`
	} `json:"results"` // one for each edit, in the same order
}

type BatchRequest struct {
	Edits []struct {
		Author      string      `json:"author,omitzero"`   // with security on, only the credential's name
		Base        string      `json:"base"`              // the version that the author read
		Compared    bool        `json:"compared,omitzero"` // the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong
		Doc         string      `json:"doc"`
		ID          string      `json:"id"`            // 1 to 128 printable ASCII characters, best <writer>:<n>
		Mode        string      `json:"mode,omitzero"` // merge, which is the default; suggest; or if_unchanged
		Patches     []EditPatch `json:"patches"`
		Reason      string      `json:"reason,omitzero"`      // why, for reviewers and the history
		Reservation string      `json:"reservation,omitzero"` // the hold that this edit settles
		Tokens      int64       `json:"tokens,omitzero"`      // the edit's cost
	} `json:"edits"` // up to 1,000, in any documents
}

type BeginSignInAnswer struct {
	Secret string `json:"secret"` // to keep in the tab until it is back
	URL    string `json:"url"`    // to which to send the browser
}

type BeginSignInRequest struct {
	Redirect string `json:"redirect"`        // the URL of one of the cluster's nodes, with the path /
	Silent   bool   `json:"silent,omitzero"` // use a login that the provider already has, and show no page
}

type Beneath struct {
	At  int    `json:"at"` // the offset in its new words
	ID  string `json:"id"`
	Old string `json:"old"`
}

type BudgetAnswer struct {
	AgentLimit *int64    `json:"agent_limit,omitzero"` // each agent's tokens a day in this document; no cap if null or absent
	Day        time.Time `json:"day"`
	Limit      *int64    `json:"limit,omitzero"` // the document's tokens a day; no cap if null or absent
	Stale      bool      `json:"stale"`
	Used       *int64    `json:"used,omitzero"` // what the document has spent or holds today
}

type BudgetLimits struct {
	AgentLimit *int64 `json:"agent_limit,omitzero"` // each agent's tokens a day in this document; no cap if null or absent
	Limit      *int64 `json:"limit,omitzero"`       // the document's tokens a day; no cap if null or absent
}

type CatchUpAnswer struct {
	Others     []Patch `json:"others"`      // first: every deletion from the text at since, and everyone else's inserts
	Own        []Patch `json:"own"`         // second: all that the client's edits inserted, if version has them
	OwnDeleted []Patch `json:"own_deleted"` // third: those characters of own that have been deleted since
	Stale      bool    `json:"stale"`
	Version    string  `json:"version"`
}

type CatchUpRequest struct {
	After        string             `json:"after,omitzero"`         // a version that the answer must include, such as an acknowledgement's
	At           string             `json:"at,omitzero"`            // the version that the answer must lead to; by default the newest
	Own          []SentEdit         `json:"own,omitzero"`           // the client's edits that since lacks, exactly as they were sent; they are not applied
	OwnStructure []StructureRequest `json:"own_structure,omitzero"` // likewise, those that it sent to the structure
	Since        string             `json:"since"`                  // the version that the client has
}

type CellView struct {
	Cell       string `json:"cell"`
	Column     int    `json:"column"`
	ColumnSpan int    `json:"column_span"`
	Covered    bool   `json:"covered,omitzero"` // the cell above spans it
	Row        string `json:"row"`
	RowSpan    int    `json:"row_span"`
	Shade      string `json:"shade,omitzero"`
	Table      string `json:"table"`
}

type ChargeAnswer struct {
	Call   string `json:"call,omitzero"` // the ID of the model call that this pays for; id is the same if it led to no edit
	Doc    string `json:"doc"`
	ID     string `json:"id"`
	Model  string `json:"model,omitzero"`
	Tokens int64  `json:"tokens"`
}

type ClauseAnswer struct {
	Comments    []Thread          `json:"comments"` // likewise
	From        int               `json:"from"`
	Headings    []Heading         `json:"headings"`        // of the sections that hold from, outermost first
	Length      int               `json:"length"`          // of the whole document, in code points
	More        bool              `json:"more,omitzero"`   // some of those are left out: ask for a narrower range, or list them
	Next        int               `json:"next,omitzero"`   // where the paragraphs stop, if there is more: ask for the range from there
	Number      string            `json:"number,omitzero"` // by which the last of the headings is cited
	Paragraphs  []ClauseParagraph `json:"paragraphs"`
	Stale       bool              `json:"stale"`
	StalenessMS int64             `json:"staleness_ms"`
	Suggestions []Suggestion      `json:"suggestions"` // the undecided ones with words in these paragraphs, wherever they begin
	To          int               `json:"to"`
	Version     string            `json:"version"`
}

type ClauseParagraph struct {
	From       int          `json:"from"`
	Label      string       `json:"label,omitzero"` // its computed number, which is not in the text
	Notes      []ObjectView `json:"notes,omitzero"`
	References []Field      `json:"references,omitzero"` // the cross-references that begin in it
	Text       string       `json:"text"`
	To         int          `json:"to"`
}

type ClusterAnswer struct {
	Backfilled    bool          `json:"backfilled"`      // every replica at this site is a full copy, none is moving, and their nodes and this one have the whole audit log
	Clocks        []string      `json:"clocks,omitzero"` // a warning for each clock that disagrees with the cluster's time
	Node          string        `json:"node"`
	Ready         bool          `json:"ready"`
	Site          string        `json:"site"`
	Sites         []SiteSummary `json:"sites"`
	Waiting       []string      `json:"waiting,omitzero"`
	WaitingShards int           `json:"waiting_shards,omitzero"` // how many of the 64 shards take no edits at this site
}

type CommentAnswer struct {
	Duplicate bool   `json:"duplicate"`
	ID        string `json:"id"`
	Version   string `json:"version"`
}

type CommentRequest struct {
	Author   string `json:"author,omitzero"`   // with security on, only the credential's name
	Base     string `json:"base,omitzero"`     // the version that from and to refer to; not for a reply
	External bool   `json:"external,omitzero"` // lets it go to the other side in a Word file; not for an agent
	From     *int   `json:"from,omitzero"`
	ID       string `json:"id"`                // chosen as an edit's is, and not that of any edit
	ReplyTo  string `json:"reply_to,omitzero"` // the ID of a comment
	Text     string `json:"text"`
	To       *int   `json:"to,omitzero"`
}

type CommentsAnswer struct {
	Comments    []Thread `json:"comments"`
	Next        string   `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale       bool     `json:"stale"`
	StalenessMS int64    `json:"staleness_ms"`
	Version     string   `json:"version"` // that the offsets refer to; the same for all the pages of a list
}

type Conflict struct {
	Before    *string           `json:"before,omitzero"` // the whole range as it read before any side wrote, unless the conflict is crowded
	Cut       bool              `json:"cut,omitzero"`    // words may be missing from original, a rival or a wording, so do not settle with those
	From      int               `json:"from"`
	ID        string            `json:"id"`
	Original  string            `json:"original"` // the words that the rivals deleted, with an ellipsis between pieces
	Rivals    []Rival           `json:"rivals"`   // the latest 20 edits, earliest first, with what each inserted
	To        int               `json:"to"`
	Wordings  []ConflictWording `json:"wordings"`            // the whole range as it would read had only one side written, for each of the latest 20 sides
	WordsOnly bool              `json:"words_only,omitzero"` // only with check_structure: the original's formatting and cells are no longer known, so a settlement brings back only its words, and lists them to check
}

type ConflictWording struct {
	Author string `json:"author"`
	Text   string `json:"text"`
}

type ConflictsAnswer struct {
	Conflicts   []Conflict `json:"conflicts"`
	Next        string     `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale       bool       `json:"stale"`
	StalenessMS int64      `json:"staleness_ms"`
	Version     string     `json:"version"` // that the offsets refer to; the same for all the pages of a list
}

type Copy struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Version string `json:"version"`
}

type CounterRequest struct {
	Author string `json:"author,omitzero"`
	Base   string `json:"base"` // a version that lists the suggestion
	ID     string `json:"id"`
	Old    string `json:"old,omitzero"` // some of the words that it inserts; all of them if absent
	Text   string `json:"text"`         // to stand in their place
}

type CreateAnswer struct {
	Version string `json:"version"`
}

type Credential struct {
	After    time.Time `json:"after,omitzero"` // the revocation of its name that it was made to follow
	Docs     []string  `json:"docs,omitzero"`
	Expires  time.Time `json:"expires"`
	Follows  bool      `json:"follows,omitzero"` // its after, and not its date, decides which revocations of its name end it
	Groups   []string  `json:"groups,omitzero"`
	ID       string    `json:"id"`
	Issued   time.Time `json:"issued"`
	Name     string    `json:"name"`
	Reads    []string  `json:"reads,omitzero"` // more documents, which it may only read
	RealName string    `json:"real_name,omitzero"`
	Role     string    `json:"role"`
	SignOn   bool      `json:"sign_on,omitzero"` // issued by a node, through single sign-on
}

type CredentialsAnswer struct {
	Credentials []ListedCredential `json:"credentials"`
	Next        string             `json:"next,omitzero"` // the after of the next page; absent on the last
}

type CursorRequest struct {
	Anchor  int    `json:"anchor"`
	Gone    bool   `json:"gone,omitzero"`
	Head    int    `json:"head"`
	ID      string `json:"id"` // names the browser tab
	Name    string `json:"name,omitzero"`
	Version string `json:"version,omitzero"` // the version that the offsets refer to
}

type Dated struct {
	Author  string    `json:"author"`
	Name    string    `json:"name"`
	Time    time.Time `json:"time,omitzero"` // when it was named; absent if that was before release 0.3
	Version string    `json:"version"`
}

type DecisionAnswer struct {
	State   string `json:"state"` // accepted or rejected
	Version string `json:"version"`
}

type DiskStatus struct {
	FreeBytes    int64  `json:"free_bytes"`
	ReserveBytes int64  `json:"reserve_bytes"`
	Warning      string `json:"warning,omitzero"`
}

type DocumentAnswer struct {
	Changed time.Time `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
	Name    string    `json:"name"`
	Stale   bool      `json:"stale"`
	Title   string    `json:"title,omitzero"`
}

type DrainRequest struct {
	Drain bool `json:"drain"` // false lets the node host shards again
}

type Dropped struct {
	Count int    `json:"count"`
	What  string `json:"what"` // the kind of an object or a range; or formatting, style, numbering or table
}

type EditPatch struct {
	At     int    `json:"at"`
	Copy   *Copy  `json:"copy,omitzero"` // in the place of insert: words of this document, with their formatting and notes
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
}

type EditRequest struct {
	Author      string      `json:"author,omitzero"`   // with security on, only the credential's name
	Base        string      `json:"base"`              // the version that the author read
	Compared    bool        `json:"compared,omitzero"` // the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong
	ID          string      `json:"id"`                // 1 to 128 printable ASCII characters, best <writer>:<n>
	Mode        string      `json:"mode,omitzero"`     // merge, which is the default; suggest; or if_unchanged
	Patches     []EditPatch `json:"patches"`
	Reason      string      `json:"reason,omitzero"`      // why, for reviewers and the history
	Reservation string      `json:"reservation,omitzero"` // the hold that this edit settles
	Tokens      int64       `json:"tokens,omitzero"`      // the edit's cost
}

type Field struct {
	From     int    `json:"from"`
	ID       string `json:"id"`
	Kind     string `json:"kind"` // reference, link, control or field
	Target   string `json:"target,omitzero"`
	TargetAt *int   `json:"target_at,omitzero"` // where the bookmark that it names is
	To       int    `json:"to"`
	Value    string `json:"value,omitzero"` // what a reference should read, if its text is out of date
}

type FinishSignInRequest struct {
	Code     string `json:"code"`
	Redirect string `json:"redirect"` // as it was at the beginning
	Secret   string `json:"secret"`   // from the beginning
	State    string `json:"state"`
}

type FormatRequest struct {
	Format int `json:"format"` // from then on, no build that does not read it can run
}

type FormatStatus struct {
	HeldBy []string `json:"held_by,omitzero"`
	Newest int      `json:"newest"`
	On     int      `json:"on"`
}

type GivenUp struct {
	Lifts  int `json:"lifts"`
	Shares int `json:"shares"`
}

type Heading struct {
	From  int    `json:"from"`
	Label string `json:"label,omitzero"` // its computed clause number, which is not in the text
	Level int    `json:"level"`
	Title string `json:"title"`
	To    int    `json:"to"`
}

type HistoryAnswer struct {
	Entries     []HistoryEntry `json:"entries"`
	Next        string         `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale       bool           `json:"stale"`
	StalenessMS int64          `json:"staleness_ms"`
	Version     string         `json:"version"` // that the offsets refer to; the same for all the pages of a list
}

type HistoryEntry struct {
	Agent      bool           `json:"agent"`
	Author     string         `json:"author"`
	DecidedBy  string         `json:"decided_by,omitzero"` // who accepted or rejected it
	Edits      int            `json:"edits,omitzero"`      // with runs: how many edits this run of typing has
	Formatting bool           `json:"formatting,omitzero"` // it changed the document's structure
	ID         string         `json:"id"`
	Patches    []HistoryPatch `json:"patches"`
	Reason     string         `json:"reason,omitzero"`
	Rejection  string         `json:"rejection,omitzero"` // why they rejected it, if they said
	Since      time.Time      `json:"since,omitzero"`     // with runs: the time of its first
	State      string         `json:"state"`              // applied, accepted, rejected or outdated
	Time       time.Time      `json:"time"`
	Tokens     int64          `json:"tokens"`
	Truncated  bool           `json:"truncated,omitzero"` // some of its words are left out
	Version    string         `json:"version"`            // the document just after it
}

type HistoryPatch struct {
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
}

type HoldsAnswer struct {
	Holds []ListedHold `json:"holds"`
	Next  string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool         `json:"stale"`
}

type ImportAnswer struct {
	Comments    int           `json:"comments"`
	Hidden      int           `json:"hidden"` // the stretches of words that Word would not show. They are objects, and not in the text
	Kept        []KeptCatalog `json:"kept"`   // what will be exported as it came, but cannot be shown or edited
	Paragraphs  int           `json:"paragraphs"`
	Suggestions int           `json:"suggestions"` // made from tracked changes
	Version     string        `json:"version"`
}

type InPart struct {
	At   int    `json:"at"`   // where they begin in text
	ID   string `json:"id"`   // that of the note
	Text string `json:"text"` // its old words, with up to 200 characters of the part on each side
}

type ItemToCheck struct {
	At       *int     `json:"at,omitzero"` // absent if it is loose
	Edit     string   `json:"edit"`        // the ID of the edit that left it so; empty if no one edit did
	ID       string   `json:"id"`
	Kind     string   `json:"kind"` // that of an object or a field; or bookmark, typed_reference, table, clause, contents for a table of those, or file for the imported one
	Reason   string   `json:"reason"`
	Rivals   []string `json:"rivals,omitzero"`    // the other wordings that concurrent edits gave a note
	State    string   `json:"state"`              // unsure if it is in the text, or loose if it has no place
	TargetAt *int     `json:"target_at,omitzero"` // where the clause that a typed reference means begins
	Text     string   `json:"text"`
	To       int      `json:"to,omitzero"`    // where its words end, if it has any in the text
	Value    string   `json:"value,omitzero"` // what a reference would read if it followed its target, or an object with its tracked changes accepted
}

type KeptCatalog struct {
	Count int    `json:"count"`
	What  string `json:"what"`
}

type LegalHoldAnswer struct {
	Held bool `json:"held"` // while it is, the document and its named versions cannot be erased, and its history does not expire
}

type LegalHoldState struct {
	Held  bool `json:"held"` // while it is, the document and its named versions cannot be erased, and its history does not expire
	Stale bool `json:"stale,omitzero"`
}

type LimitAnswer struct {
	Limit int64 `json:"limit"`
	Stale bool  `json:"stale"`
}

type LimitRequest struct {
	Limit int64 `json:"limit"`
}

type Line struct {
	Action     string      `json:"action"`
	Count      int         `json:"count,omitzero"`      // this record stands for so many, which came too fast to be kept one by one
	Credential *Credential `json:"credential,omitzero"` // that was issued, or used for the first time
	Detail     string      `json:"detail,omitzero"`
	Doc        string      `json:"doc"`           // empty if the act was not about one document
	From       string      `json:"from,omitzero"` // the client's address, as the node saw it
	Next       string      `json:"next"`          // the after that gives the lines beyond this one
	Site       string      `json:"site"`
	Time       time.Time   `json:"time"`
	Who        string      `json:"who"`
}

type ListAnswer struct {
	Docs  []ListedDocument `json:"docs"`
	Next  string           `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool             `json:"stale"`
}

type ListView struct {
	ID     string   `json:"id"`
	Labels []string `json:"labels"`
}

type ListedCredential struct {
	After    time.Time `json:"after,omitzero"` // the revocation of its name that it was made to follow
	Docs     []string  `json:"docs,omitzero"`
	Expires  time.Time `json:"expires"`
	Follows  bool      `json:"follows,omitzero"` // its after, and not its date, decides which revocations of its name end it
	Groups   []string  `json:"groups,omitzero"`
	ID       string    `json:"id"`
	Issued   time.Time `json:"issued"`
	Name     string    `json:"name"`
	Reads    []string  `json:"reads,omitzero"` // more documents, which it may only read
	RealName string    `json:"real_name,omitzero"`
	Revoked  bool      `json:"revoked"`
	Role     string    `json:"role"`
	SignOn   bool      `json:"sign_on,omitzero"` // issued by a node, through single sign-on
}

type ListedDocument struct {
	Changed time.Time `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
	Name    string    `json:"name"`
	Title   string    `json:"title,omitzero"`
}

type ListedHold struct {
	Credential  string    `json:"credential,omitzero"` // the ID by which the holder's credential can be revoked
	Day         time.Time `json:"day"`                 // the pool day whose tokens it holds
	Doc         string    `json:"doc"`
	Expires     time.Time `json:"expires"`
	Holder      string    `json:"holder"` // the credential's name; without security, the ID's writer
	ID          string    `json:"id"`
	Model       string    `json:"model,omitzero"` // present if the hold is owed for a model call, and so can only become a charge
	Reservation string    `json:"reservation"`    // the handle by which to release it
	Tokens      int64     `json:"tokens"`
}

type ListedShare struct {
	At    time.Time `json:"at"`
	By    string    `json:"by"`
	Group string    `json:"group,omitzero"` // or a group
	ID    string    `json:"id"`
	Name  string    `json:"name,omitzero"` // a person or an agent
	Role  string    `json:"role"`          // reader or editor; it never raises the role of a credential
}

type ListedWall struct {
	At     time.Time `json:"at"`
	By     string    `json:"by"`
	Docs   []string  `json:"docs"` // the matter: documents' names, and prefixes that end in *
	Groups []string  `json:"groups,omitzero"`
	ID     string    `json:"id"`
	Names  []string  `json:"names,omitzero"` // people and agents to keep out, in upper or lower case
	Reason string    `json:"reason,omitzero"`
}

type Match struct {
	After   string `json:"after"`
	Before  string `json:"before"`
	From    int    `json:"from"`
	Heading string `json:"heading,omitzero"`
	Label   string `json:"label,omitzero"` // the computed number of the paragraph in which it starts
	Text    string `json:"text"`
	To      int    `json:"to"`
}

type MeAnswer struct {
	Author      string   `json:"author,omitzero"` // of the caller's edits
	Docs        []string `json:"docs"`            // names, and prefixes that end in *
	Groups      []string `json:"groups,omitzero"`
	MayEdit     *bool    `json:"may_edit,omitzero"` // the document in the query
	Name        string   `json:"name"`              // with which the caller's IDs must begin; empty without security
	RealName    string   `json:"real_name,omitzero"`
	Role        string   `json:"role"`
	Secure      bool     `json:"secure"`
	SuggestOnly bool     `json:"suggest_only,omitzero"` // the credential may suggest and comment, and not change the text
}

type Member struct {
	Node string `json:"node"`
	Site string `json:"site"`
	URL  string `json:"url,omitzero"`
}

type MemoryShare struct {
	LimitBytes int    `json:"limit_bytes"`
	Name       string `json:"name"`
	UsedBytes  int    `json:"used_bytes"`
}

type MemoryStatus struct {
	BudgetBytes      int64         `json:"budget_bytes"`
	LeastBudgetBytes int64         `json:"least_budget_bytes"`
	Shares           []MemoryShare `json:"shares"`
	Warning          string        `json:"warning,omitzero"`
}

type NameRequest struct {
	Author  string `json:"author,omitzero"` // with security on, the credential's name is used instead
	Version string `json:"version"`
}

type NamedText struct {
	Author  string `json:"author"`
	Name    string `json:"name"`
	Text    string `json:"text"`
	Version string `json:"version"`
}

type NamedVersion struct {
	Author  string `json:"author"`
	Name    string `json:"name"`
	Version string `json:"version"`
}

type NamedVersionAnswer struct {
	Author  string      `json:"author"`
	Name    string      `json:"name"`
	Rivals  []NamedText `json:"rivals,omitzero"` // others that were kept under this name, by an earlier build
	Stale   bool        `json:"stale"`
	Text    string      `json:"text"`
	Version string      `json:"version"`
}

type NodeStatus struct {
	Build       string  `json:"build,omitzero"`
	Draining    bool    `json:"draining,omitzero"`
	Failing     bool    `json:"failing,omitzero"`
	MemoryBytes int64   `json:"memory_bytes,omitzero"`
	Node        string  `json:"node"`
	ReadsFormat int     `json:"reads_format,omitzero"`
	Refused     string  `json:"refused,omitzero"`
	Relayed     bool    `json:"relayed,omitzero"`
	RoundTripMS float64 `json:"round_trip_ms"`
	Shards      int     `json:"shards"`
	Site        string  `json:"site"`
	Up          bool    `json:"up"`
	URL         string  `json:"url,omitzero"`
}

type NodeSummary struct {
	Name string `json:"name"`
	Up   bool   `json:"up"`
	URL  string `json:"url,omitzero"`
}

type NodesAnswer struct {
	Nodes []Member `json:"nodes"`
}

type ObjectView struct {
	At    int    `json:"at"`
	ID    string `json:"id"`
	Kind  string `json:"kind"`
	Label string `json:"label,omitzero"`
	Text  string `json:"text,omitzero"`
}

type Operation struct {
	After     bool              `json:"after,omitzero"`
	At        int               `json:"at,omitzero"`
	Clear     bool              `json:"clear,omitzero"`
	Columns   int               `json:"columns,omitzero"`
	Deleted   bool              `json:"deleted,omitzero"`
	From      int               `json:"from,omitzero"`
	ID        string            `json:"id,omitzero"`
	If        map[string]any    `json:"if,omitzero"`
	Kind      string            `json:"kind,omitzero"` // for add_note: footnote, which is the default, or endnote
	Look      map[string]string `json:"look,omitzero"`
	Object    *SliceObject      `json:"object,omitzero"`
	Of        string            `json:"of,omitzero"`
	Old       string            `json:"old,omitzero"` // for edit_note and take, the words of the note, if the client read them before base
	Op        string            `json:"op"`
	Order     *int64            `json:"order,omitzero"`
	Paragraph *SliceParagraph   `json:"paragraph,omitzero"`
	Props     map[string]string `json:"props,omitzero"`
	Seen      *SliceParagraph   `json:"seen,omitzero"` // for set_paragraph in an exact request, what the client took that line to be
	Set       map[string]any    `json:"set,omitzero"`
	Side      string            `json:"side,omitzero"`   // left or right: which neighbouring character an object stays with
	Target    string            `json:"target,omitzero"` // a link's address
	Text      string            `json:"text,omitzero"`   // a note's words
	To        int               `json:"to,omitzero"`
	Was       map[string]string `json:"was,omitzero"`
}

type OutlineAnswer struct {
	Headings    []Heading `json:"headings"`
	Length      int       `json:"length"`        // of the whole document, in code points
	Next        int       `json:"next,omitzero"` // the from of the next page; absent on the last
	Stale       bool      `json:"stale"`
	StalenessMS int64     `json:"staleness_ms"`
	Version     string    `json:"version"`
}

type Overruled struct {
	Author   string `json:"author"`
	Outdated bool   `json:"outdated"` // we have changed its words. Otherwise we have moved them
	Text     string `json:"text"`
}

type ParagraphView struct {
	Cells   []CellView     `json:"cells,omitzero"`
	Fields  []Field        `json:"fields,omitzero"`
	Format  map[string]any `json:"format,omitzero"`
	From    int            `json:"from"`
	ID      string         `json:"id,omitzero"` // absent if nothing has needed to name it yet
	Label   string         `json:"label,omitzero"`
	Number  string         `json:"number,omitzero"` // its label in full, as a cross-reference gives it
	Objects []ObjectView   `json:"objects,omitzero"`
	Runs    []RunView      `json:"runs,omitzero"`
	Text    string         `json:"text"`
	To      int            `json:"to"`
}

type Passage struct {
	Agent   bool   `json:"agent,omitzero"`
	Author  string `json:"author"`
	From    int    `json:"from"`
	Overlap bool   `json:"overlap,omitzero"` // in a conflict that nobody has settled
	To      int    `json:"to"`
}

type PassagesAnswer struct {
	Length      int       `json:"length"` // of the whole document, in code points
	Passages    []Passage `json:"passages"`
	Stale       bool      `json:"stale"`
	StalenessMS int64     `json:"staleness_ms"`
	Version     string    `json:"version"`
}

type PastTextAnswer struct {
	Length  int    `json:"length"` // of the whole text at that version
	Stale   bool   `json:"stale"`
	Text    string `json:"text"`
	Version string `json:"version"`
}

type Patch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
}

type PoolAnswer struct {
	Day         time.Time `json:"day"`
	Held        int64     `json:"held"`
	Limit       int64     `json:"limit"`
	Overrun     int64     `json:"overrun,omitzero"` // what providers billed for this day's calls beyond their holds and all headroom; it is not in spent
	Owed        int64     `json:"owed,omitzero"`    // the part of held that is for model calls, and will be charged to this day
	Spent       int64     `json:"spent"`
	Stale       bool      `json:"stale"`
	Unrecovered int64     `json:"unrecovered,omitzero"` // the overruns of all days that have yet to be made up for, by withholding as many tokens
}

type PreviewAnswer struct {
	Changes   []SentChange  `json:"changes"`
	Comments  []SentComment `json:"comments"`
	Cut       bool          `json:"cut"`               // the file has more changes or comments than these
	Overruled []Overruled   `json:"overruled"`         // their undecided changes that go out as rejected by us
	Unmarked  bool          `json:"unmarked,omitzero"` // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Version   string        `json:"version"`
	Warning   string        `json:"warning,omitzero"` // for a person to read before the next turn is sent
	Withheld  struct {
		Comments    int `json:"comments"`
		Suggestions int `json:"suggestions"` // ours that are undecided
	} `json:"withheld"`
}

type PrintedMargin struct {
	Centre    []PrintedRun `json:"centre"`
	Left      []PrintedRun `json:"left"`
	Right     []PrintedRun `json:"right"`
	Watermark string       `json:"watermark,omitzero"`
}

type PrintedMargins struct {
	Even  PrintedMargin `json:"even"`
	First PrintedMargin `json:"first"`
	Usual PrintedMargin `json:"usual"`
}

type PrintedRun struct {
	Count   string    `json:"count,omitzero"` // page or pages: the number that stands here
	Crop    []float64 `json:"crop,omitzero"`  // the shares of the picture that are cut off at its left, top, right and bottom
	Height  float64   `json:"height,omitzero"`
	Picture string    `json:"picture,omitzero"` // a name in pictures
	Text    string    `json:"text,omitzero"`
	Undrawn string    `json:"undrawn,omitzero"` // what stands here that no browser can draw, such as a chart
	Width   float64   `json:"width,omitzero"`   // in points
}

type PrintedSection struct {
	FirstPage  *int           `json:"first_page,omitzero"` // the number of its first page, if numbering starts again
	Footer     PrintedMargins `json:"footer"`
	From       int            `json:"from"`
	Header     PrintedMargins `json:"header"`
	PageFormat string         `json:"page_format,omitzero"` // Word's name for the form of its page numbers
}

type Printout struct {
	Objects map[string][]struct {
		Count   string    `json:"count,omitzero"` // page or pages: the number that stands here
		Crop    []float64 `json:"crop,omitzero"`  // the shares of the picture that are cut off at its left, top, right and bottom
		Height  float64   `json:"height,omitzero"`
		Picture string    `json:"picture,omitzero"` // a name in pictures
		Text    string    `json:"text,omitzero"`
		Undrawn string    `json:"undrawn,omitzero"` // what stands here that no browser can draw, such as a chart
		Width   float64   `json:"width,omitzero"`   // in points
	} `json:"objects"` // what each picture, text box, equation or embedded file shows, and the pictures of each note, by ID
	Pictures map[string]string `json:"pictures"` // data URLs, by name
	Sections []PrintedSection  `json:"sections"`
}

type ProblemAnswer struct {
	Code    string  `json:"code"`
	Detail  string  `json:"detail"`
	Matches []Match `json:"matches,omitzero"` // the first places that an ambiguous quotation matches
	Status  int     `json:"status"`
	Title   string  `json:"title"`
	Type    string  `json:"type"`
}

type ReadAnswer struct {
	Length      int    `json:"length"` // of the whole document, in code points
	Site        string `json:"site"`
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
	Text        string `json:"text"`
	Version     string `json:"version"`
}

type Recognised struct {
	How  string `json:"how"`           // mark if the file says so itself, only if there is no other turn, or else unknown
	Ours bool   `json:"ours,omitzero"` // it is the very file that a turn gave, so ask a person whether they really sent it back
	Turn string `json:"turn,omitzero"` // absent if it cannot be told
}

type RedlineAnswer struct {
	Changes []RedlineChange `json:"changes"`
	From    string          `json:"from"`
	Stale   bool            `json:"stale"`
	To      string          `json:"to"`
}

type RedlineChange struct {
	After    string `json:"after"`
	At       int    `json:"at"` // the offset in the old text
	Before   string `json:"before"`
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
	NewAt    int    `json:"new_at"` // the offset in the new text
}

type RejectRequest struct {
	Author string `json:"author,omitzero"` // in place of the query's
	Reason string `json:"reason,omitzero"` // why, for the suggestion's author, who finds it in the history
}

type ReopenRequest struct {
	Restores []string `json:"restores"` // as GET /v1/status gave them, so that a late request confirms no later restore
}

type ReplaceRequest struct {
	Author      string `json:"author,omitzero"` // with security on, only the credential's name
	Base        string `json:"base"`            // the version that the author read
	From        int    `json:"from,omitzero"`   // look for old only from here
	ID          string `json:"id"`              // 1 to 128 printable ASCII characters, best <writer>:<n>
	Mode        string `json:"mode,omitzero"`   // merge, which is the default; suggest; or if_unchanged
	New         string `json:"new"`
	Old         string `json:"old"`                  // the words to replace; any form of a quote, a space or a line end matches any other
	Reason      string `json:"reason,omitzero"`      // why, for reviewers and the history
	Reservation string `json:"reservation,omitzero"` // the hold that this edit settles
	To          int    `json:"to,omitzero"`          // look for old only up to here
	Tokens      int64  `json:"tokens,omitzero"`      // the edit's cost
}

type Reply struct {
	Agent    bool      `json:"agent"`
	Author   string    `json:"author"`
	External bool      `json:"external"`  // it goes to the other side in a Word file; a reply only if its comment does
	FromFile bool      `json:"from_file"` // it came in a Word file, so nobody can change it
	ID       string    `json:"id"`
	InDoubt  bool      `json:"in_doubt,omitzero"` // its file may have been another deal's, so any person may say whether it is external
	Revision int       `json:"revision"`          // how often its author has changed it
	Text     string    `json:"text"`
	Time     time.Time `json:"time"`
}

type ReplyCounts struct {
	Comments    int    `json:"comments"` // with the replies to comments
	Suggestions int    `json:"suggestions"`
	Unmarked    bool   `json:"unmarked,omitzero"` // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Untracked   int    `json:"untracked"`         // those of the suggestions that they did not track
	Warning     string `json:"warning,omitzero"`  // for a person to read before the next turn is sent
}

type ReserveAnswer struct {
	Day         time.Time `json:"day"`
	Expires     time.Time `json:"expires"`
	ID          string    `json:"id"`
	Reservation string    `json:"reservation"` // the handle by which to settle or release it
	Site        string    `json:"site"`
	Tokens      int64     `json:"tokens"`
}

type ReserveRequest struct {
	ID     string `json:"id"` // asking again under this ID holds nothing more, until the hold expires; after it is settled or released, that is 409
	Tokens int64  `json:"tokens"`
	TtlMS  int64  `json:"ttl_ms,omitzero"` // after which an abandoned hold lapses; 60,000 if absent, at most 600,000
}

type ResolvedAnswer struct {
	Resolved bool   `json:"resolved"`
	Version  string `json:"version"`
}

type RestorationRequest struct {
	Author  string `json:"author,omitzero"` // with security on, only the credential's name
	Base    string `json:"base"`            // the version that the caller sees now
	ID      string `json:"id"`              // as for any edit
	Reason  string `json:"reason,omitzero"`
	Version string `json:"version"` // the version to go back to
}

type RestoreEditRequest struct {
	Agent   bool    `json:"agent,omitzero"` // whether that was an agent
	Author  string  `json:"author"`         // who first wrote these words
	Base    string  `json:"base"`
	ID      string  `json:"id"` // as for any edit, so it begins with the caller's own name
	Patches []Patch `json:"patches"`
}

type RetentionAnswer struct {
	Seconds *int64 `json:"seconds,omitzero"` // for which history is kept; 0 keeps it for ever. Absent until the cluster has set it, and nothing expires till then
	Stale   bool   `json:"stale"`
}

type RetentionRequest struct {
	Seconds int64 `json:"seconds"` // for which history is kept; 0 keeps it for ever
}

type RevertAnswer struct {
	Duplicate   bool     `json:"duplicate"`
	ID          string   `json:"id"`
	Suggestions []string `json:"suggestions"` // the IDs of those that are undecided, in the order of the text
	Version     string   `json:"version"`
}

type RevertRequest struct {
	Author string    `json:"author"`        // whose work is to be undone
	Base   string    `json:"base,omitzero"` // a recent version: edits that it lacks are not undone, by this request or by its retry
	By     string    `json:"by,omitzero"`   // who suggests this; with security on, only the credential's name
	ID     string    `json:"id"`            // chosen as an edit's is
	Since  time.Time `json:"since"`
}

type Revocation struct {
	At    time.Time `json:"at,omitzero"`
	ID    string    `json:"id,omitzero"`
	Name  string    `json:"name,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

type RevocationsAnswer struct {
	Revocations []Revocation `json:"revocations"`
	Stale       bool         `json:"stale"`
}

type RevokeAnswer struct {
	At        time.Time `json:"at,omitzero"`
	Confirmed bool      `json:"confirmed"` // two sites have saved it; false only with here
	ID        string    `json:"id,omitzero"`
	Name      string    `json:"name,omitzero"`
	Seen      bool      `json:"seen"` // false if no running node has been shown such a credential since it started: check for a typing mistake
	Until     time.Time `json:"until,omitzero"`
	Waiting   []string  `json:"waiting"` // the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true
}

type RevokeRequest struct {
	ID   string `json:"id,omitzero"`   // one credential
	Name string `json:"name,omitzero"` // or all that were issued to this name until now, in upper or lower case
}

type Rival struct {
	Author    string `json:"author"`
	Deleted   string `json:"deleted,omitzero"`
	ID        string `json:"id"`
	Scattered bool   `json:"scattered,omitzero"`
	Text      string `json:"text"`
}

type RunView struct {
	Format map[string]any `json:"format"`
	From   int            `json:"from"`
	To     int            `json:"to"`
}

type SearchAnswer struct {
	Length      int     `json:"length"` // of the whole document, in code points
	Matches     []Match `json:"matches"`
	Next        int     `json:"next,omitzero"` // the from of the next page; absent on the last
	Stale       bool    `json:"stale"`
	StalenessMS int64   `json:"staleness_ms"`
	Total       int     `json:"total"` // how many matches the range holds
	Version     string  `json:"version"`
}

type SentChange struct {
	After  string `json:"after"`
	Author string `json:"author"`
	Before string `json:"before"`
	Format bool   `json:"format,omitzero"` // only the formatting of these words changes
	New    string `json:"new"`
	Old    string `json:"old"`
	Ours   bool   `json:"ours"`
	Part   string `json:"part,omitzero"` // footnote, endnote, header or footer
}

type SentComment struct {
	Author  string       `json:"author"`
	Quote   string       `json:"quote"`
	Replies []SentRemark `json:"replies"`
	Text    string       `json:"text"`
}

type SentEdit struct {
	Author      string  `json:"author,omitzero"` // with security on, only the credential's name
	Base        string  `json:"base"`            // the version that the author read
	Compared    bool    `json:"compared"`
	ID          string  `json:"id"`            // 1 to 128 printable ASCII characters, best <writer>:<n>
	Mode        string  `json:"mode,omitzero"` // merge, which is the default; suggest; or if_unchanged
	Patches     []Patch `json:"patches"`
	Reason      string  `json:"reason,omitzero"`      // why, for reviewers and the history
	Reservation string  `json:"reservation,omitzero"` // the hold that this edit settles
	Tokens      int64   `json:"tokens,omitzero"`      // the edit's cost
}

type SentRemark struct {
	Author string `json:"author"`
	Text   string `json:"text"`
}

type SettleRequest struct {
	Author string `json:"author,omitzero"` // with security on, only the credential's name
	Base   string `json:"base"`            // the version at which the conflict was listed
	ID     string `json:"id"`              // of this edit
	Reason string `json:"reason,omitzero"`
	Text   string `json:"text"` // takes the place of the conflict's range
}

type ShardStatus struct {
	Applied           []int64        `json:"applied"`
	Backfilled        bool           `json:"backfilled"`
	BadDisks          []string       `json:"bad_disks,omitzero"`
	Docs              int            `json:"docs"`
	Epoch             int64          `json:"epoch"`
	Erasures          bool           `json:"erasures,omitzero"`
	FullCopyInSeconds int64          `json:"full_copy_in_seconds,omitzero"`
	GivenUp           int            `json:"given_up,omitzero"`
	LacksAuditLog     bool           `json:"lacks_audit_log,omitzero"`
	LacksTexts        bool           `json:"lacks_texts,omitzero"`
	Lag               map[string]int `json:"lag,omitzero"`
	MovingTo          string         `json:"moving_to,omitzero"`
	Node              string         `json:"node"`
	Quota             int64          `json:"quota"`
	Retired           string         `json:"retired,omitzero"`
	Roster            []string       `json:"roster"`
	Shard             int            `json:"shard"`
	StalenessMS       int64          `json:"staleness_ms"`
	State             string         `json:"state"`
	Waiting           string         `json:"waiting,omitzero"`
}

type ShareRequest struct {
	Group string `json:"group,omitzero"` // or a group
	Name  string `json:"name,omitzero"`  // a person or an agent
	Role  string `json:"role"`           // reader or editor; it never raises the role of a credential
}

type SharesAnswer struct {
	Next   string        `json:"next,omitzero"` // the after of the next page; absent on the last
	Shares []ListedShare `json:"shares"`
	Stale  bool          `json:"stale"`
}

type SignInAnswer struct {
	Credential string `json:"credential"`
}

type SignOnAnswer struct {
	Offered bool `json:"offered"`
}

type SiteRequest struct {
	Site string `json:"site"`
}

type SiteSummary struct {
	Awaited bool          `json:"awaited,omitzero"` // shards here take no edits until a silent node of that site answers
	Behind  int64         `json:"behind"`           // entries that it lacks
	LagMS   int64         `json:"lag_ms"`           // for this node's own site, its staleness; for another, the one-way delay
	Name    string        `json:"name"`
	Nodes   []NodeSummary `json:"nodes"`
	Relayed bool          `json:"relayed,omitzero"` // reached only through the third site
	RTTMS   float64       `json:"rtt_ms"`
	Up      bool          `json:"up"`
}

type Slice struct {
	Document   string            `json:"document"`       // the one that it was taken from
	Kinds      map[string]string `json:"kinds,omitzero"` // of its objects and ranges, by ID
	Last       *SliceParagraph   `json:"last,omitzero"`  // the paragraph in which the slice ended
	Objects    []SliceObject     `json:"objects,omitzero"`
	Paragraphs []SliceParagraph  `json:"paragraphs,omitzero"` // one for each line end in the text
	Runs       []SliceRun        `json:"runs,omitzero"`       // they cover the text from its start, and the rest has no look
	Text       string            `json:"text"`
}

type SliceAnswer struct {
	Length      int    `json:"length"` // of the whole document, in code points
	Slice       Slice  `json:"slice"`  // a patch to the structure takes it as it is
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
	Version     string `json:"version"`
}

type SliceObject struct {
	At       int            `json:"at"`
	Holds    map[string]any `json:"holds,omitzero"` // the words of a hidden object
	ID       string         `json:"id"`
	Order    int64          `json:"order,omitzero"`
	Side     string         `json:"side"`               // left or right: which neighbouring character it stays with
	UnsureBy string         `json:"unsure_by,omitzero"` // the edit that left it unsure of its place, if one did
}

type SliceParagraph struct {
	IDs   []string          `json:"ids,omitzero"`  // usually one
	Like  string            `json:"like,omitzero"` // in an exact request, the paragraph that this one was modelled on
	Props map[string]string `json:"props,omitzero"`
}

type SliceRun struct {
	Length int               `json:"length"`
	Look   map[string]string `json:"look,omitzero"`
}

type SpendAnswer struct {
	Days  []time.Time `json:"days"`          // the days that were asked for, including those on which nothing was spent
	Next  string      `json:"next,omitzero"` // the after of the next page; absent on the last
	Rows  []SpendRow  `json:"rows"`
	Stale bool        `json:"stale"`
}

type SpendRow struct {
	Agent    string    `json:"agent,omitzero"`
	Charges  int64     `json:"charges"` // how many rows of the ledger this adds up
	Day      time.Time `json:"day"`
	Declared int64     `json:"declared"` // the rest of the tokens, for which there is only an agent's word
	Doc      string    `json:"doc,omitzero"`
	Measured int64     `json:"measured"`       // the tokens that the gateway charged for model calls
	Model    string    `json:"model,omitzero"` // absent for tokens that an agent declared
	Tokens   int64     `json:"tokens"`
}

type Spender struct {
	Name  string `json:"name"`
	Spent int64  `json:"spent"`
}

type SpreadAnswer struct {
	Confirmed bool     `json:"confirmed"` // two sites have saved it; false only with here
	Waiting   []string `json:"waiting"`   // the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true
}

type Status struct {
	AccessGivenUp     *GivenUp      `json:"access_given_up,omitzero"`
	Awaited           []AwaitedNode `json:"awaited,omitzero"`
	Backfilled        bool          `json:"backfilled"`
	Clocks            []string      `json:"clocks,omitzero"`
	Disk              DiskStatus    `json:"disk"`
	Format            FormatStatus  `json:"format"`
	FullCopyInSeconds int64         `json:"full_copy_in_seconds,omitzero"`
	Memory            MemoryStatus  `json:"memory"`
	Node              string        `json:"node"`
	Nodes             []NodeStatus  `json:"nodes"`
	Ready             bool          `json:"ready"`
	Restores          []string      `json:"restores,omitzero"`
	Serving           string        `json:"serving"`
	Shards            []ShardStatus `json:"shards"`
	Site              string        `json:"site"`
	Sites             []string      `json:"sites"`
	Waiting           []string      `json:"waiting,omitzero"`
}

type StructureAck struct {
	Current   *Wording  `json:"current,omitzero"` // what stands at version in the place of the words of an outdated edit
	Day       string    `json:"day,omitzero"`     // the start of the pool day charged; may be absent for a duplicate
	Dropped   []Dropped `json:"dropped,omitzero"` // what the slices had, and could not bring
	Duplicate bool      `json:"duplicate"`
	ID        string    `json:"id"`
	Overlap   bool      `json:"overlap,omitzero"`  // it conflicts with an edit that the site had already
	Owner     string    `json:"owner,omitzero"`    // the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop
	State     string    `json:"state"`             // applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been
	ToCheck   int       `json:"to_check,omitzero"` // the notes, pictures, links and fields that it put on that list; may be absent for a duplicate
	Tokens    *int64    `json:"tokens,omitzero"`   // may be absent for a duplicate
	Version   string    `json:"version"`
}

type StructureAnswer struct {
	Length      int             `json:"length"`        // of the whole document, in code points
	Next        int             `json:"next,omitzero"` // the from of the next page; absent on the last
	Paragraphs  []ParagraphView `json:"paragraphs"`
	Stale       bool            `json:"stale"`
	StalenessMS int64           `json:"staleness_ms"`
	Structured  bool            `json:"structured"` // false if the whole document is plain text
	Tables      map[string]struct {
		Borders bool      `json:"borders"`
		From    int       `json:"from"`
		To      int       `json:"to"`
		Widths  []float64 `json:"widths"` // in points
	} `json:"tables,omitzero"`
	Version string `json:"version"`
	Word    bool   `json:"word"` // the document came from a Word file
}

type StructurePatch struct {
	At     int    `json:"at"`
	Copy   *Copy  `json:"copy,omitzero"`
	Cut    bool   `json:"cut,omitzero"` // also remove the objects at either end that a slice of these words has
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
	Slice  *Slice `json:"slice,omitzero"`
}

type StructureRequest struct {
	Author      string           `json:"author,omitzero"`     // with security on, only the credential's name
	Base        string           `json:"base"`                // the version that the author read
	Exact       bool             `json:"exact,omitzero"`      // it states its whole result, so nothing is fitted or handed on for it
	ID          string           `json:"id"`                  // 1 to 128 printable ASCII characters, best <writer>:<n>
	Mode        string           `json:"mode,omitzero"`       // merge, which is the default; suggest; or if_unchanged
	Operations  []Operation      `json:"operations,omitzero"` // their offsets are in the text with the patches applied
	Patches     []StructurePatch `json:"patches,omitzero"`
	Reason      string           `json:"reason,omitzero"`      // why, for reviewers and the history
	Reservation string           `json:"reservation,omitzero"` // the hold that this edit settles
	Retypes     bool             `json:"retypes,omitzero"`     // your next edit writes new words where this one deletes, so it conflicts as a replacement does
	Tokens      int64            `json:"tokens,omitzero"`      // the edit's cost
	Undo        bool             `json:"undo,omitzero"`        // puts slices back just as they are, and loses to concurrent changes
}

type StyleView struct {
	ID        string         `json:"id"`
	Kind      string         `json:"kind"` // paragraph or text
	Name      string         `json:"name"`
	Paragraph map[string]any `json:"paragraph,omitzero"`
	Text      map[string]any `json:"text,omitzero"`
}

type StylesAnswer struct {
	DefaultStyle string        `json:"default_style"`
	Kept         []KeptCatalog `json:"kept"`   // what the import kept but cannot show
	Length       int           `json:"length"` // of the whole document, in code points
	Lists        []ListView    `json:"lists"`
	Stale        bool          `json:"stale"`
	StalenessMS  int64         `json:"staleness_ms"`
	Styles       []StyleView   `json:"styles"`
	Version      string        `json:"version"`
	Word         bool          `json:"word"` // the document came from a Word file
}

type SuggestedFormat struct {
	From      int               `json:"from"`
	Look      map[string]string `json:"look,omitzero"`      // the keys that change; an empty value removes one
	Paragraph map[string]string `json:"paragraph,omitzero"` // likewise, for the paragraph that ends at from
	To        int               `json:"to"`
}

type SuggestedObject struct {
	Change string `json:"change"` // added, moved or removed
	ID     string `json:"id"`
	Kind   string `json:"kind"`
	Text   string `json:"text,omitzero"` // the words of a note that it adds, or the address of a link
}

type SuggestedPatch struct {
	At     int      `json:"at"`
	Labels []string `json:"labels,omitzero"` // if it only adds paragraphs, the number or bullet that each would have if it were accepted now
	New    string   `json:"new"`
	Old    string   `json:"old"`
	Slice  *Slice   `json:"slice,omitzero"` // the new words with their structure, if the suggestion states any
}

type Suggestion struct {
	Agent     bool              `json:"agent"`
	Author    string            `json:"author"`
	Cut       bool              `json:"cut,omitzero"` // some of its slices, formats or objects are left out
	Formats   []SuggestedFormat `json:"formats,omitzero"`
	ID        string            `json:"id"`
	In        *InPart           `json:"in,omitzero"`
	Objects   []SuggestedObject `json:"objects,omitzero"`
	On        *Beneath          `json:"on,omitzero"`   // it deletes some of another suggestion's new words, and its own patch is empty
	Part      string            `json:"part,omitzero"` // footnote, endnote, header or footer, if it lies in one. Its patch then quotes the words of that, and at is only where to show it
	Patches   []SuggestedPatch  `json:"patches"`
	Reason    string            `json:"reason"`
	State     string            `json:"state"`           // pending, or outdated if its words have changed
	Theirs    bool              `json:"theirs,omitzero"` // it came in the other side's reply to a turn
	Time      time.Time         `json:"time"`
	Untracked bool              `json:"untracked,omitzero"` // they made it without tracking it
}

type SuggestionsAnswer struct {
	Next        string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale       bool         `json:"stale"`
	StalenessMS int64        `json:"staleness_ms"`
	Suggestions []Suggestion `json:"suggestions"`
	Version     string       `json:"version"` // that the offsets refer to; the same for all the pages of a list
}

type Thread struct {
	Agent      bool      `json:"agent"`
	Author     string    `json:"author"`
	External   bool      `json:"external"` // it goes to the other side in a Word file; a reply only if its comment does
	From       int       `json:"from"`
	FromFile   bool      `json:"from_file"` // it came in a Word file, so nobody can change it
	ID         string    `json:"id"`
	InDoubt    bool      `json:"in_doubt,omitzero"` // its file may have been another deal's, so any person may say whether it is external
	Quote      string    `json:"quote"`             // the words as its author saw them, cut to 16,384 characters
	Replies    []Reply   `json:"replies"`
	Resolved   bool      `json:"resolved"`
	ResolvedBy string    `json:"resolved_by,omitzero"`
	Revision   int       `json:"revision"` // how often its author has changed it
	Text       string    `json:"text"`
	Time       time.Time `json:"time"`
	To         int       `json:"to"`              // equal to from once its words are gone
	Unsure     bool      `json:"unsure,omitzero"` // its range is a guess: it is from before 0.3, and may be on other words, or empty though some of its own are left
}

type TitleAnswer struct {
	Version string `json:"version"`
}

type TitleRequest struct {
	Author string `json:"author,omitzero"` // with security on, only the credential's name
	Title  string `json:"title"`           // up to 240 bytes; empty for none
}

type ToCheckAnswer struct {
	Items       []ItemToCheck `json:"items"`
	Next        string        `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale       bool          `json:"stale"`
	StalenessMS int64         `json:"staleness_ms"`
	Version     string        `json:"version"` // that the offsets refer to; the same for all the pages of a list
}

type Turn struct {
	Against string      `json:"against"` // import, none, or reply once one has come
	As      string      `json:"as"`
	By      string      `json:"by"`
	ID      string      `json:"id"`
	Replies []TurnReply `json:"replies"`
	Time    time.Time   `json:"time"`
	Version string      `json:"version"`
}

type TurnAnswer struct {
	ID      string `json:"id"`
	Version string `json:"version"`
}

type TurnReply struct {
	By          string    `json:"by"`
	Comments    int       `json:"comments"` // with the replies to comments
	ID          string    `json:"id"`
	Suggestions int       `json:"suggestions"`
	Time        time.Time `json:"time"`
	Unmarked    bool      `json:"unmarked,omitzero"` // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Untracked   int       `json:"untracked"`         // those of the suggestions that they did not track
	Warning     string    `json:"warning,omitzero"`  // for a person to read before the next turn is sent
}

type TurnRequest struct {
	Against string `json:"against,omitzero"` // until a reply has come: import if the imported file was theirs, or none for a first draft of our own
	As      string `json:"as,omitzero"`      // the name under which our changes are tracked; that of the last turn if absent
	Author  string `json:"author,omitzero"`  // without security, who sends it
	Force   bool   `json:"force,omitzero"`   // sends even while a conflict or an item to check is open
	ID      string `json:"id"`
	Version string `json:"version,omitzero"` // the one to send, such as a preview's; the present one if absent
}

type TurnsAnswer struct {
	Imported     bool   `json:"imported"`      // the document came from a Word file
	NeedsAgainst bool   `json:"needs_against"` // no reply has come yet
	Next         string `json:"next,omitzero"` // the after of the next page; absent on the last
	Turns        []Turn `json:"turns"`
}

type UsageAnswer struct {
	Agents      []Spender `json:"agents"` // the largest 1,000, by credential name, or without security by the writers of their edit IDs; may lag behind spent
	Day         time.Time `json:"day"`
	Held        int64     `json:"held"`
	Limit       int64     `json:"limit"`
	Overrun     int64     `json:"overrun,omitzero"` // what providers billed for this day's calls beyond their holds and all headroom; it is not in spent
	Owed        int64     `json:"owed,omitzero"`    // the part of held that is for model calls, and will be charged to this day
	Sites       []Spender `json:"sites"`
	Spent       int64     `json:"spent"`
	Stale       bool      `json:"stale"`
	Unrecovered int64     `json:"unrecovered,omitzero"` // the overruns of all days that have yet to be made up for, by withholding as many tokens
}

type VersionsAnswer struct {
	Stale    bool    `json:"stale"`
	Versions []Dated `json:"versions"`
}

type WallRequest struct {
	Docs   []string `json:"docs"` // the matter: documents' names, and prefixes that end in *
	Groups []string `json:"groups,omitzero"`
	Names  []string `json:"names,omitzero"` // people and agents to keep out, in upper or lower case
	Reason string   `json:"reason,omitzero"`
}

type WallsAnswer struct {
	Next  string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool         `json:"stale"`
	Walls []ListedWall `json:"walls"`
}

type Wording struct {
	From int    `json:"from"`
	Text string `json:"text"` // cut to 65,536 characters
	To   int    `json:"to"`
}
