// Code generated from docs/openapi.json by "make generated". DO NOT EDIT.

// Package rest has a type for each body that the HTTP API takes or gives.
package rest

import "time"

type AckAnswer struct {
	ID        string   `json:"id"`
	Version   string   `json:"version"`
	Tokens    *int64   `json:"tokens,omitzero"` // may be absent for a duplicate
	Day       string   `json:"day,omitzero"`    // the start of the pool day charged; may be absent for a duplicate
	Duplicate bool     `json:"duplicate"`
	Overlap   bool     `json:"overlap,omitzero"`  // it conflicts with an edit that the site had already
	ToCheck   int      `json:"to_check,omitzero"` // the notes, pictures, links and fields that it put on that list; may be absent for a duplicate
	State     string   `json:"state"`             // applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been
	Owner     string   `json:"owner,omitzero"`    // the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop
	Current   *Wording `json:"current,omitzero"`  // what stands at version in the place of the words of an outdated edit
}

type AmendAnswer struct {
	Version   string `json:"version"`
	Duplicate bool   `json:"duplicate"`
}

type AmendRequest struct {
	Text     *string `json:"text,omitzero"`
	External *bool   `json:"external,omitzero"` // true is for its author, if that is a person; any editor may send false
	ID       string  `json:"id,omitzero"`       // of this change, so that a late retry cannot undo a later one; or the header Idempotency-Key
	Revision *int    `json:"revision,omitzero"` // as it was listed: the change is refused if there has been another since
	Author   string  `json:"author,omitzero"`   // with security on, only the credential's name
}

type AwaitedNode struct {
	Site   string `json:"site"`
	Node   string `json:"node"`
	Shards int    `json:"shards"`
	Remedy string `json:"remedy"`
}

type BatchAnswer struct {
	Results []struct {
		Status     int      `json:"status"` // what the edit would have got alone: with 200 or 202 come the fields of an acknowledgement, and otherwise those of an error
		ID         string   `json:"id,omitzero"`
		Version    string   `json:"version,omitzero"`
		Tokens     *int64   `json:"tokens,omitzero"`
		Day        string   `json:"day,omitzero"`
		Duplicate  bool     `json:"duplicate,omitzero"`
		Overlap    bool     `json:"overlap,omitzero"`
		ToCheck    int      `json:"to_check,omitzero"`
		State      string   `json:"state,omitzero"`
		Owner      string   `json:"owner,omitzero"`
		Current    *Wording `json:"current,omitzero"`
		Type       string   `json:"type,omitzero"`
		Title      string   `json:"title,omitzero"`
		Code       string   `json:"code,omitzero"`
		Detail     string   `json:"detail,omitzero"`
		Cap        string   `json:"cap,omitzero"`
		RetryAfter int      `json:"retry_after,omitzero"` // in seconds, where an edit alone would have had the header Retry-After
	} `json:"results"` // one for each edit, in the same order
}

type BatchRequest struct {
	Edits []struct {
		Doc         string      `json:"doc"`
		ID          string      `json:"id"`                   // 1 to 128 printable ASCII characters, best <writer>:<n>
		Base        string      `json:"base"`                 // the version that the author read
		Tokens      int64       `json:"tokens,omitzero"`      // the edit's cost
		Reservation string      `json:"reservation,omitzero"` // the hold that this edit settles
		Author      string      `json:"author,omitzero"`      // with security on, only the credential's name
		Mode        string      `json:"mode,omitzero"`        // merge, which is the default; suggest; or if_unchanged
		Reason      string      `json:"reason,omitzero"`      // why, for reviewers and the history
		Patches     []EditPatch `json:"patches"`
		Compared    bool        `json:"compared,omitzero"` // the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong
	} `json:"edits"` // up to 1,000, in any documents
}

type BeginSignInAnswer struct {
	URL    string `json:"url"`    // to which to send the browser
	Secret string `json:"secret"` // to keep in the tab until it is back
}

type BeginSignInRequest struct {
	Redirect string `json:"redirect"`        // the URL of one of the cluster's nodes, with the path /
	Silent   bool   `json:"silent,omitzero"` // use a login that the provider already has, and show no page
}

type Beneath struct {
	ID  string `json:"id"`
	At  int    `json:"at"` // the offset in its new words
	Old string `json:"old"`
}

type BudgetAnswer struct {
	Limit      *int64    `json:"limit,omitzero"`       // the document's tokens a day; null removes the cap, and so does leaving it out under If-Match
	AgentLimit *int64    `json:"agent_limit,omitzero"` // each agent's tokens a day in this document; null removes the cap, and so does leaving it out under If-Match
	Day        time.Time `json:"day"`
	Used       *int64    `json:"used,omitzero"` // what the document has spent or holds today
	Stale      bool      `json:"stale"`
}

type BudgetLimits struct {
	Limit      *int64 `json:"limit,omitzero"`       // the document's tokens a day; null removes the cap, and so does leaving it out under If-Match
	AgentLimit *int64 `json:"agent_limit,omitzero"` // each agent's tokens a day in this document; null removes the cap, and so does leaving it out under If-Match
}

type CapAnswer struct {
	ID       string    `json:"id"`    // agent:NAME, matter:ID, or agent:* for each agent with no cap of its own
	Limit    *int64    `json:"limit"` // null if there is none
	Day      time.Time `json:"day,omitzero"`
	Used     int64     `json:"used"`              // what is spent or held today; for agent:*, by the agent under it that has used most
	Conflict bool      `json:"conflict,omitzero"` // changes have raced, and this is the lowest of them until the next
	Partial  bool      `json:"partial,omitzero"`  // a wall or a restriction may keep some of it from the caller, so used has only the charges that the caller may see
	Stale    bool      `json:"stale"`
}

type CapRequest struct {
	Limit *int64 `json:"limit"` // tokens a day; 0 pauses, and null removes the cap
}

type CapsAnswer struct {
	Caps  []ListedCap `json:"caps"`
	Next  string      `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool        `json:"stale"`
}

type CatchUpAnswer struct {
	Version    string  `json:"version"`
	Others     []Patch `json:"others"`      // first: every deletion from the text at since, and everyone else's inserts
	Own        []Patch `json:"own"`         // second: all that the client's edits inserted, if version has them
	OwnDeleted []Patch `json:"own_deleted"` // third: those characters of own that have been deleted since
	Stale      bool    `json:"stale"`
}

type CatchUpRequest struct {
	Since        string             `json:"since"`                  // the version that the client has
	After        string             `json:"after,omitzero"`         // a version that the answer must include, such as an acknowledgement's
	At           string             `json:"at,omitzero"`            // the version that the answer must lead to; by default the newest
	Own          []SentEdit         `json:"own,omitzero"`           // the client's edits that since lacks, exactly as they were sent; they are not applied
	OwnStructure []StructureRequest `json:"own_structure,omitzero"` // likewise, those that it sent to the structure
}

type CellView struct {
	Table      string `json:"table"`
	Row        string `json:"row"`
	Cell       string `json:"cell"`
	Column     int    `json:"column"`
	ColumnSpan int    `json:"column_span"`
	RowSpan    int    `json:"row_span"`
	Covered    bool   `json:"covered,omitzero"` // the cell above spans it
	Shade      string `json:"shade,omitzero"`
}

type ChargeAnswer struct {
	Doc        string    `json:"doc"`
	ID         string    `json:"id"`
	Tokens     int64     `json:"tokens"`
	Call       string    `json:"call,omitzero"` // the ID of the model call that this pays for; id is the same if it led to no edit
	Model      string    `json:"model,omitzero"`
	Time       time.Time `json:"time,omitzero"`   // of the hold, or of an edit that had none; absent from before format 13
	Matter     string    `json:"matter,omitzero"` // that the document was in at that time
	For        string    `json:"for,omitzero"`    // the model call's header Quillmesh-For
	Input      int64     `json:"input,omitzero"`  // a model call has this and the next four, which add up to tokens
	CacheRead  int64     `json:"cache_read,omitzero"`
	CacheWrite int64     `json:"cache_write,omitzero"`
	Output     int64     `json:"output,omitzero"`
	Unknown    int64     `json:"unknown,omitzero"` // charged without a usage from the provider
	Cost       *int64    `json:"cost,omitzero"`    // in millionths of the firm's currency, at the price when the call began; absent without a price or a usage
	Hidden     bool      `json:"hidden,omitzero"`  // only in a last row, whose doc and id are empty: it adds up the charges that the caller may not see
}

type ClauseAnswer struct {
	Version     string            `json:"version"`
	Length      int               `json:"length"` // of the whole document, in code points
	Stale       bool              `json:"stale"`
	StalenessMS int64             `json:"staleness_ms"`
	From        int               `json:"from"`
	To          int               `json:"to"`
	Next        int               `json:"next,omitzero"`   // where the paragraphs stop, if there is more: ask for the range from there
	Number      string            `json:"number,omitzero"` // by which the last of the headings is cited
	Headings    []Heading         `json:"headings"`        // of the sections that hold from, outermost first
	Paragraphs  []ClauseParagraph `json:"paragraphs"`
	Suggestions []Suggestion      `json:"suggestions"`   // the undecided ones with words in these paragraphs, wherever they begin
	Comments    []Thread          `json:"comments"`      // likewise
	More        bool              `json:"more,omitzero"` // some of those are left out: ask for a narrower range, or list them
}

type ClauseParagraph struct {
	From       int          `json:"from"`
	To         int          `json:"to"`
	Label      string       `json:"label,omitzero"` // its computed number, which is not in the text
	Text       string       `json:"text"`
	Notes      []ObjectView `json:"notes,omitzero"`
	References []Field      `json:"references,omitzero"` // the cross-references that begin in it
}

type ClusterAnswer struct {
	Site          string        `json:"site"`
	Node          string        `json:"node"`
	Ready         bool          `json:"ready"`
	Backfilled    bool          `json:"backfilled"` // every replica at this site is a full copy, none is moving, and their nodes and this one have the whole audit log
	Waiting       []string      `json:"waiting,omitzero"`
	Clocks        []string      `json:"clocks,omitzero"` // a warning for each clock that disagrees with the cluster's time
	Sites         []SiteSummary `json:"sites"`
	WaitingShards int           `json:"waiting_shards,omitzero"` // how many of the 64 shards take no edits at this site
	WritesWait    *WritesWait   `json:"writes_wait,omitzero"`    // present while some shards take no edits here, even through another site
}

type CommentAnswer struct {
	ID        string `json:"id"`
	Version   string `json:"version"`
	Duplicate bool   `json:"duplicate"`
}

type CommentRequest struct {
	ID       string   `json:"id"` // chosen as an edit's is, and not that of any edit
	Text     string   `json:"text"`
	Base     string   `json:"base,omitzero"` // the version that from and to refer to; not for a reply
	From     *int     `json:"from,omitzero"`
	To       *int     `json:"to,omitzero"`
	ReplyTo  string   `json:"reply_to,omitzero"` // the ID of a comment
	Mentions []string `json:"mentions,omitzero"` // up to 20 names of people or agents, whose events then have it under to=me
	External bool     `json:"external,omitzero"` // lets it go to the other side in a Word file; not for an agent
	Author   string   `json:"author,omitzero"`   // with security on, only the credential's name
}

type CommentsAnswer struct {
	Version     string   `json:"version"` // that the offsets refer to; the same for all the pages of a list
	Stale       bool     `json:"stale"`
	StalenessMS int64    `json:"staleness_ms"`
	Next        string   `json:"next,omitzero"` // the after of the next page; absent on the last
	Comments    []Thread `json:"comments"`
}

type Conflict struct {
	ID        string            `json:"id"`
	From      int               `json:"from"`
	To        int               `json:"to"`
	Original  string            `json:"original"`            // the words that the rivals deleted, with an ellipsis between pieces
	Rivals    []Rival           `json:"rivals"`              // the latest 20 edits, earliest first, with what each inserted
	Wordings  []ConflictWording `json:"wordings"`            // the whole range as it would read had only one side written, for each of the latest 20 sides
	Before    *string           `json:"before,omitzero"`     // the whole range as it read before any side wrote, unless the conflict is crowded
	Cut       bool              `json:"cut,omitzero"`        // words may be missing from original, a rival or a wording, so do not settle with those
	WordsOnly bool              `json:"words_only,omitzero"` // only with check_structure: the original's formatting and cells are no longer known, so a settlement brings back only its words, and lists them to check
}

type ConflictWording struct {
	Author string `json:"author"`
	Text   string `json:"text"`
}

type ConflictsAnswer struct {
	Version     string     `json:"version"` // that the offsets refer to; the same for all the pages of a list
	Stale       bool       `json:"stale"`
	StalenessMS int64      `json:"staleness_ms"`
	Next        string     `json:"next,omitzero"` // the after of the next page; absent on the last
	Conflicts   []Conflict `json:"conflicts"`
}

type Copy struct {
	Version string `json:"version"`
	From    int    `json:"from"`
	To      int    `json:"to"`
}

type CounterRequest struct {
	ID     string `json:"id"`
	Base   string `json:"base"`         // a version that lists the suggestion
	Old    string `json:"old,omitzero"` // some of the words that it inserts; all of them if absent
	Text   string `json:"text"`         // to stand in their place
	Author string `json:"author,omitzero"`
}

type CreateAnswer struct {
	Version string `json:"version"`
}

type Credential struct {
	ID       string    `json:"id"`
	Name     string    `json:"name"`
	RealName string    `json:"real_name,omitzero"`
	Role     string    `json:"role"`
	Docs     []string  `json:"docs,omitzero"`
	Reads    []string  `json:"reads,omitzero"` // more documents, which it may only read
	Groups   []string  `json:"groups,omitzero"`
	SignOn   bool      `json:"sign_on,omitzero"` // issued by a node, through single sign-on
	Issued   time.Time `json:"issued"`
	Expires  time.Time `json:"expires"`
	After    time.Time `json:"after,omitzero"`   // the revocation of its name that it was made to follow
	Follows  bool      `json:"follows,omitzero"` // its after, and not its date, decides which revocations of its name end it
}

type CredentialsAnswer struct {
	Credentials []ListedCredential `json:"credentials"`
	Next        string             `json:"next,omitzero"` // the after of the next page; absent on the last
}

type CursorRequest struct {
	ID      string `json:"id"` // names the browser tab
	Name    string `json:"name,omitzero"`
	Version string `json:"version,omitzero"` // the version that the offsets refer to
	Anchor  int    `json:"anchor"`
	Head    int    `json:"head"`
	Gone    bool   `json:"gone,omitzero"`
}

type Dated struct {
	Name    string    `json:"name"`
	Version string    `json:"version"`
	Author  string    `json:"author"`
	Time    time.Time `json:"time,omitzero"` // when it was named; absent if that was before release 0.3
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
	Name    string    `json:"name"`
	Title   string    `json:"title,omitzero"`
	Changed time.Time `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
	Matter  string    `json:"matter,omitzero"`
	Unseen  *bool     `json:"unseen,omitzero"` // in a list: it has changed since the caller's place in it, or they have none
	Open    *Open     `json:"open,omitzero"`   // in a list: what waits in it
	Stale   bool      `json:"stale"`
}

type DrainRequest struct {
	Drain bool `json:"drain"` // false lets the node host shards again
}

type Dropped struct {
	What  string `json:"what"` // the kind of an object or a range; or formatting, style, numbering or table
	Count int    `json:"count"`
}

type EditPatch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
	Copy   *Copy  `json:"copy,omitzero"` // in the place of insert: words of this document, with their formatting and notes
}

type EditRequest struct {
	ID          string      `json:"id"`                   // 1 to 128 printable ASCII characters, best <writer>:<n>
	Base        string      `json:"base"`                 // the version that the author read
	Tokens      int64       `json:"tokens,omitzero"`      // the edit's cost
	Reservation string      `json:"reservation,omitzero"` // the hold that this edit settles
	Author      string      `json:"author,omitzero"`      // with security on, only the credential's name
	Mode        string      `json:"mode,omitzero"`        // merge, which is the default; suggest; or if_unchanged
	Reason      string      `json:"reason,omitzero"`      // why, for reviewers and the history
	Patches     []EditPatch `json:"patches"`
	Compared    bool        `json:"compared,omitzero"` // the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong
}

type Event struct {
	Kind    string `json:"kind"`         // created, changed, comment, suggestion, decision, turn, erased, or reset
	Doc     string `json:"doc,omitzero"` // absent from a reset
	Matter  string `json:"matter,omitzero"`
	Version string `json:"version,omitzero"` // has the change: read with this as after. An erased document has none
}

type EventsAnswer struct {
	Events []Event `json:"events"`
	Next   string  `json:"next"` // the cursor for the next request, at any node and at any later time
	More   bool    `json:"more"` // ask again at once: the page is full, or its time ran out
	Stale  bool    `json:"stale"`
}

type Field struct {
	ID       string `json:"id"`
	From     int    `json:"from"`
	To       int    `json:"to"`
	Kind     string `json:"kind"` // reference, link, control or field
	Target   string `json:"target,omitzero"`
	TargetAt *int   `json:"target_at,omitzero"` // where the bookmark that it names is
	Value    string `json:"value,omitzero"`     // what a reference should read, if its text is out of date
}

type FilingAnswer struct {
	Matter   string   `json:"matter"`            // empty if it is in none
	Conflict bool     `json:"conflict,omitzero"` // refilings have raced, and it needs the rights of each matter until the next
	AlsoIn   []string `json:"also_in,omitzero"`  // the other matters of such a race
	Stale    bool     `json:"stale"`
}

type FilingRequest struct {
	Matter string `json:"matter"`
	Ahead  bool   `json:"ahead,omitzero"` // the document need not exist yet, so that its name is never seen outside the matter; whoever creates it must then name the matter
}

type FindAnswer struct {
	Matches []Hit  `json:"matches"`          // one for each document, in the order of their names
	Next    string `json:"next,omitzero"`    // the after of the next page; absent on the last. A page may be short and still have one
	Partial bool   `json:"partial,omitzero"` // some documents are still to be indexed, and may be missing: ask again shortly
	Stale   bool   `json:"stale"`
}

type FinishSignInRequest struct {
	Redirect string `json:"redirect"` // as it was at the beginning
	Secret   string `json:"secret"`   // from the beginning
	Code     string `json:"code"`
	State    string `json:"state"`
}

type FormatRequest struct {
	Format int `json:"format"` // from then on, no build that does not read it can run
}

type FormatStatus struct {
	On     int      `json:"on"`
	Newest int      `json:"newest"`
	HeldBy []string `json:"held_by,omitzero"`
}

type GivenUp struct {
	Shares   int `json:"shares"`
	Lifts    int `json:"lifts"`
	Settings int `json:"settings,omitzero"`
}

type Heading struct {
	Level int    `json:"level"`
	Label string `json:"label,omitzero"` // its computed clause number, which is not in the text
	Title string `json:"title"`
	From  int    `json:"from"`
	To    int    `json:"to"`
}

type HistoryAnswer struct {
	Version     string         `json:"version"` // that the offsets refer to; the same for all the pages of a list
	Stale       bool           `json:"stale"`
	StalenessMS int64          `json:"staleness_ms"`
	Next        string         `json:"next,omitzero"` // the after of the next page; absent on the last
	Entries     []HistoryEntry `json:"entries"`
}

type HistoryEntry struct {
	ID         string         `json:"id"`
	Author     string         `json:"author"`
	Agent      bool           `json:"agent"`
	Time       time.Time      `json:"time"`
	Tokens     int64          `json:"tokens"`
	Reason     string         `json:"reason,omitzero"`
	State      string         `json:"state"`               // applied, accepted, rejected or outdated
	DecidedBy  string         `json:"decided_by,omitzero"` // who accepted or rejected it
	Rejection  string         `json:"rejection,omitzero"`  // why they rejected it, if they said
	Formatting bool           `json:"formatting,omitzero"` // it changed the document's structure
	Truncated  bool           `json:"truncated,omitzero"`  // some of its words are left out
	Version    string         `json:"version"`             // the document just after it
	Edits      int            `json:"edits,omitzero"`      // with runs: how many edits this run of typing has
	Since      time.Time      `json:"since,omitzero"`      // with runs: the time of its first
	Patches    []HistoryPatch `json:"patches"`
}

type HistoryPatch struct {
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
}

type Hit struct {
	Doc         string `json:"doc"`
	Matter      string `json:"matter,omitzero"`
	Version     string `json:"version"` // to which from and to belong
	From        int    `json:"from"`
	To          int    `json:"to"`
	Label       string `json:"label,omitzero"` // the computed number of the paragraph in which it starts
	Excerpt     string `json:"excerpt"`        // the words with some of the text on each side
	ExcerptFrom int    `json:"excerpt_from"`   // the offset at which the excerpt begins
}

type HoldsAnswer struct {
	Holds []ListedHold `json:"holds"`
	Next  string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool         `json:"stale"`
}

type ImportAnswer struct {
	Version     string        `json:"version"`
	Paragraphs  int           `json:"paragraphs"`
	Suggestions int           `json:"suggestions"` // made from tracked changes
	Comments    int           `json:"comments"`
	Hidden      int           `json:"hidden"` // the stretches of words that Word would not show. They are objects, and not in the text
	Kept        []KeptCatalog `json:"kept"`   // what will be exported as it came, but cannot be shown or edited
}

type InPart struct {
	ID   string `json:"id"`   // that of the note
	Text string `json:"text"` // its old words, with up to 200 characters of the part on each side
	At   int    `json:"at"`   // where they begin in text
}

type ItemToCheck struct {
	ID       string   `json:"id"`
	Kind     string   `json:"kind"`        // that of an object or a field; or bookmark, typed_reference, table, clause, wording, contents for a table of those, or file for the imported one
	State    string   `json:"state"`       // unsure if it is in the text, or loose if it has no place
	At       *int     `json:"at,omitzero"` // absent if it is loose
	Text     string   `json:"text"`
	Edit     string   `json:"edit"` // the ID of the edit that left it so; empty if no one edit did
	Reason   string   `json:"reason"`
	To       int      `json:"to,omitzero"`        // where its words end, if it has any in the text
	Value    string   `json:"value,omitzero"`     // what a reference would read if it followed its target, or an object with its tracked changes accepted
	TargetAt *int     `json:"target_at,omitzero"` // where the clause that a typed reference means begins
	Rivals   []string `json:"rivals,omitzero"`    // the other wordings that concurrent edits gave a note
}

type KeptCatalog struct {
	What  string `json:"what"`
	Count int    `json:"count"`
}

type LegalHoldAnswer struct {
	Held bool `json:"held"` // while it is, the document and its named versions cannot be erased, and its history does not expire
}

type LegalHoldRequest struct {
	Held *bool `json:"held,omitzero"` // only true; DELETE lifts a hold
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
	Time       time.Time   `json:"time"`
	Who        string      `json:"who"`
	Action     string      `json:"action"`
	Doc        string      `json:"doc"` // empty if the act was not about one document
	Site       string      `json:"site"`
	From       string      `json:"from,omitzero"` // the client's address, as the node saw it
	Detail     string      `json:"detail,omitzero"`
	Count      int         `json:"count,omitzero"`      // this record stands for so many, which came too fast to be kept one by one
	Credential *Credential `json:"credential,omitzero"` // that was issued, or used for the first time
	Next       string      `json:"next"`                // the after that gives the lines beyond this one
}

type ListAnswer struct {
	Docs    []ListedDocument `json:"docs"`
	Next    string           `json:"next,omitzero"`    // the after of the next page; absent on the last
	Partial bool             `json:"partial,omitzero"` // some documents are still to be counted, so open and needs may be out of date: ask again shortly
	Stale   bool             `json:"stale"`
}

type ListView struct {
	ID     string   `json:"id"`
	Labels []string `json:"labels"`
}

type ListedCap struct {
	ID       string    `json:"id"`    // agent:NAME, matter:ID, or agent:* for each agent with no cap of its own
	Limit    *int64    `json:"limit"` // null if there is none
	Day      time.Time `json:"day,omitzero"`
	Used     int64     `json:"used"`              // what is spent or held today; for agent:*, by the agent under it that has used most
	Conflict bool      `json:"conflict,omitzero"` // changes have raced, and this is the lowest of them until the next
	Partial  bool      `json:"partial,omitzero"`  // a wall or a restriction may keep some of it from the caller, so used has only the charges that the caller may see
}

type ListedCredential struct {
	ID       string    `json:"id"`
	Name     string    `json:"name"`
	RealName string    `json:"real_name,omitzero"`
	Role     string    `json:"role"`
	Docs     []string  `json:"docs,omitzero"`
	Reads    []string  `json:"reads,omitzero"` // more documents, which it may only read
	Groups   []string  `json:"groups,omitzero"`
	SignOn   bool      `json:"sign_on,omitzero"` // issued by a node, through single sign-on
	Issued   time.Time `json:"issued"`
	Expires  time.Time `json:"expires"`
	After    time.Time `json:"after,omitzero"`   // the revocation of its name that it was made to follow
	Follows  bool      `json:"follows,omitzero"` // its after, and not its date, decides which revocations of its name end it
	Revoked  bool      `json:"revoked"`
}

type ListedDocument struct {
	Name    string    `json:"name"`
	Title   string    `json:"title,omitzero"`
	Changed time.Time `json:"changed,omitzero"` // the latest time of any edit, suggestion, comment or title
	Matter  string    `json:"matter,omitzero"`
	Unseen  *bool     `json:"unseen,omitzero"` // in a list: it has changed since the caller's place in it, or they have none
	Open    *Open     `json:"open,omitzero"`   // in a list: what waits in it
}

type ListedHold struct {
	Doc         string    `json:"doc"`
	ID          string    `json:"id"`
	Holder      string    `json:"holder"`              // the credential's name; without security, the ID's writer
	Credential  string    `json:"credential,omitzero"` // the ID by which the holder's credential can be revoked
	Reservation string    `json:"reservation"`         // the handle by which to release it
	Tokens      int64     `json:"tokens"`
	Expires     time.Time `json:"expires"`
	Day         time.Time `json:"day"`            // the pool day whose tokens it holds
	Model       string    `json:"model,omitzero"` // present if the hold is owed for a model call, and so can only become a charge
}

type ListedMatter struct {
	ID         string       `json:"id"`
	Title      string       `json:"title"`
	Client     string       `json:"client"`
	Team       []TeamMember `json:"team"`
	Restricted bool         `json:"restricted"`
	Providers  *[]string    `json:"providers,omitzero"` // absent if all are allowed
	Conflict   bool         `json:"conflict,omitzero"`  // changes have raced, and this is the strictest of them until the next
}

type ListedShare struct {
	ID    string    `json:"id"`
	By    string    `json:"by"`
	At    time.Time `json:"at"`
	Name  string    `json:"name,omitzero"`  // a person or an agent
	Group string    `json:"group,omitzero"` // or a group
	Role  string    `json:"role"`           // reader, suggester or editor; it never raises the role of a credential
}

type ListedWall struct {
	ID     string    `json:"id"`
	By     string    `json:"by"`
	At     time.Time `json:"at"`
	Docs   []string  `json:"docs"`           // the matter: documents' names, and prefixes that end in *
	Names  []string  `json:"names,omitzero"` // people and agents to keep out, in upper or lower case
	Groups []string  `json:"groups,omitzero"`
	Reason string    `json:"reason,omitzero"`
}

type Match struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Before  string `json:"before"`
	Text    string `json:"text"`
	After   string `json:"after"`
	Heading string `json:"heading,omitzero"`
	Label   string `json:"label,omitzero"` // the computed number of the paragraph in which it starts
}

type MatterAnswer struct {
	ID         string       `json:"id"`
	Title      string       `json:"title"`
	Client     string       `json:"client"`
	Team       []TeamMember `json:"team"`
	Restricted bool         `json:"restricted"`
	Providers  *[]string    `json:"providers,omitzero"` // absent if all are allowed
	Conflict   bool         `json:"conflict,omitzero"`  // changes have raced, and this is the strictest of them until the next
	Stale      bool         `json:"stale"`
}

type MatterSettings struct {
	Title      string       `json:"title,omitzero"`
	Client     string       `json:"client,omitzero"`
	Team       []TeamMember `json:"team,omitzero"`
	Restricted *bool        `json:"restricted,omitzero"` // nobody outside the team may read its documents; only false lifts that
	Providers  *[]string    `json:"providers,omitzero"`  // those that its documents' model calls may go to; all if absent, which needs If-Match if it has a list
}

type MattersAnswer struct {
	Matters []ListedMatter `json:"matters"`
	Next    string         `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale   bool           `json:"stale"`
}

type MeAnswer struct {
	Name        string   `json:"name"` // with which the caller's IDs must begin; empty without security
	Role        string   `json:"role"`
	Docs        []string `json:"docs"` // names, and prefixes that end in *
	Secure      bool     `json:"secure"`
	RealName    string   `json:"real_name,omitzero"`
	Author      string   `json:"author,omitzero"` // of the caller's edits
	Groups      []string `json:"groups,omitzero"`
	MayEdit     *bool    `json:"may_edit,omitzero"`     // the document in the query
	MayShare    *bool    `json:"may_share,omitzero"`    // the document in the query, and end its shares
	SuggestOnly bool     `json:"suggest_only,omitzero"` // the credential may suggest and comment, and not change the text, of any document or of the one in the query
}

type Member struct {
	Site      string `json:"site"`
	Node      string `json:"node"`
	URL       string `json:"url,omitzero"`
	PublicURL string `json:"public_url,omitzero"` // of a proxy in front of it, and perhaps of other nodes too
}

type MemoryShare struct {
	Name       string `json:"name"`
	UsedBytes  int    `json:"used_bytes"`
	LimitBytes int    `json:"limit_bytes"`
}

type MemoryStatus struct {
	BudgetBytes      int64         `json:"budget_bytes"`
	Shares           []MemoryShare `json:"shares"`
	LeastBudgetBytes int64         `json:"least_budget_bytes"`
	Warning          string        `json:"warning,omitzero"`
}

type ModelPrices struct {
	Model    string  `json:"model"`
	Prices   []Price `json:"prices"`            // earliest first
	Conflict bool    `json:"conflict,omitzero"` // changes have raced, and the higher rates hold until the next
}

type NameRequest struct {
	Version string `json:"version"`
	Author  string `json:"author,omitzero"` // with security on, the credential's name is used instead
}

type NamedText struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Author  string `json:"author"`
	Text    string `json:"text"`
}

type NamedVersion struct {
	Name    string `json:"name"`
	Version string `json:"version"`
	Author  string `json:"author"`
}

type NamedVersionAnswer struct {
	Name    string      `json:"name"`
	Version string      `json:"version"`
	Author  string      `json:"author"`
	Text    string      `json:"text"`
	Rivals  []NamedText `json:"rivals,omitzero"` // others that were kept under this name, by an earlier build
	Stale   bool        `json:"stale"`
}

type NodeStatus struct {
	Site        string  `json:"site"`
	Node        string  `json:"node"`
	URL         string  `json:"url,omitzero"`
	Build       string  `json:"build,omitzero"`
	ReadsFormat int     `json:"reads_format,omitzero"`
	Up          bool    `json:"up"`
	Relayed     bool    `json:"relayed,omitzero"`
	Draining    bool    `json:"draining,omitzero"`
	Failing     bool    `json:"failing,omitzero"`
	SlowDisk    bool    `json:"slow_disk,omitzero"`
	Refused     string  `json:"refused,omitzero"`
	RoundTripMS float64 `json:"round_trip_ms"`
	Shards      int     `json:"shards"`
	MemoryBytes int64   `json:"memory_bytes,omitzero"`
}

type NodeSummary struct {
	Name string `json:"name"`
	URL  string `json:"url,omitzero"`
	Up   bool   `json:"up"`
}

type NodesAnswer struct {
	Nodes []Member `json:"nodes"`
}

type ObjectView struct {
	ID    string `json:"id"`
	At    int    `json:"at"`
	Kind  string `json:"kind"`
	Label string `json:"label,omitzero"`
	Text  string `json:"text,omitzero"`
}

type Open struct {
	Suggestions int `json:"suggestions"` // undecided
	Comments    int `json:"comments"`    // threads that are not resolved
	Conflicts   int `json:"conflicts"`
	ToCheck     int `json:"to_check"`
}

type Operation struct {
	Op        string            `json:"op"`
	From      int               `json:"from,omitzero"`
	To        int               `json:"to,omitzero"`
	Set       map[string]any    `json:"set,omitzero"`
	If        map[string]any    `json:"if,omitzero"`
	Clear     bool              `json:"clear,omitzero"`
	Columns   int               `json:"columns,omitzero"`
	At        int               `json:"at,omitzero"`
	After     bool              `json:"after,omitzero"`
	ID        string            `json:"id,omitzero"`
	Side      string            `json:"side,omitzero"` // left or right: which neighbouring character an object stays with
	Order     *int64            `json:"order,omitzero"`
	Look      map[string]string `json:"look,omitzero"`
	Paragraph *SliceParagraph   `json:"paragraph,omitzero"`
	Was       map[string]string `json:"was,omitzero"`
	Kind      string            `json:"kind,omitzero"`   // for add_note: footnote, which is the default, or endnote
	Text      string            `json:"text,omitzero"`   // a note's words
	Old       string            `json:"old,omitzero"`    // for edit_note and take, the words of the note, if the client read them before base
	Target    string            `json:"target,omitzero"` // a link's address
	Of        string            `json:"of,omitzero"`
	Deleted   bool              `json:"deleted,omitzero"`
	Object    *SliceObject      `json:"object,omitzero"`
	Props     map[string]string `json:"props,omitzero"`
	Seen      *SliceParagraph   `json:"seen,omitzero"` // for set_paragraph in an exact request, what the client took that line to be
}

type OutlineAnswer struct {
	Version     string    `json:"version"`
	Length      int       `json:"length"` // of the whole document, in code points
	Stale       bool      `json:"stale"`
	StalenessMS int64     `json:"staleness_ms"`
	Headings    []Heading `json:"headings"`
	Next        int       `json:"next,omitzero"` // the from of the next page; absent on the last
}

type OverrideCost struct {
	Risk  string   `json:"risk"` // none: these sites have every acknowledged edit; conditional: they have, unless one is on an old disk, has been replaced, or was left out by an earlier override; loss: edits that only these sites had are lost
	Sites []string `json:"sites,omitzero"`
}

type Overruled struct {
	Author   string `json:"author"`
	Text     string `json:"text"`
	Outdated bool   `json:"outdated"` // we have changed its words. Otherwise we have moved them
}

type ParagraphView struct {
	ID      string         `json:"id,omitzero"` // absent if nothing has needed to name it yet
	From    int            `json:"from"`
	To      int            `json:"to"`
	Text    string         `json:"text"`
	Label   string         `json:"label,omitzero"`
	Number  string         `json:"number,omitzero"` // its label in full, as a cross-reference gives it
	Format  map[string]any `json:"format,omitzero"`
	Runs    []RunView      `json:"runs,omitzero"`
	Fields  []Field        `json:"fields,omitzero"`
	Objects []ObjectView   `json:"objects,omitzero"`
	Cells   []CellView     `json:"cells,omitzero"`
}

type Passage struct {
	From    int    `json:"from"`
	To      int    `json:"to"`
	Author  string `json:"author"`
	Agent   bool   `json:"agent,omitzero"`
	Overlap bool   `json:"overlap,omitzero"` // in a conflict that nobody has settled
}

type PassagesAnswer struct {
	Version     string    `json:"version"`
	Length      int       `json:"length"` // of the whole document, in code points
	Stale       bool      `json:"stale"`
	StalenessMS int64     `json:"staleness_ms"`
	Passages    []Passage `json:"passages"`
}

type PastTextAnswer struct {
	Version string `json:"version"`
	Text    string `json:"text"`
	Length  int    `json:"length"` // of the whole text at that version
	Stale   bool   `json:"stale"`
}

type Patch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
}

type PoolAnswer struct {
	Day         time.Time `json:"day"`
	Limit       int64     `json:"limit"`
	Spent       int64     `json:"spent"`
	Held        int64     `json:"held"`
	Stale       bool      `json:"stale"`
	Owed        int64     `json:"owed,omitzero"`        // the part of held that is for model calls, and will be charged to this day
	Overrun     int64     `json:"overrun,omitzero"`     // what providers billed for this day's calls beyond their holds and all headroom; it is not in spent
	Unrecovered int64     `json:"unrecovered,omitzero"` // the overruns of all days that have yet to be made up for, by withholding as many tokens
}

type PreviewAnswer struct {
	Version   string        `json:"version"`
	Changes   []SentChange  `json:"changes"`
	Comments  []SentComment `json:"comments"`
	Cut       bool          `json:"cut"`       // the file has more changes or comments than these
	Overruled []Overruled   `json:"overruled"` // their undecided changes that go out as rejected by us
	Withheld  struct {
		Suggestions int `json:"suggestions"` // ours that are undecided
		Comments    int `json:"comments"`
	} `json:"withheld"`
	Unmarked bool   `json:"unmarked,omitzero"`  // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Warning  string `json:"warning,omitzero"`   // for a person to read before the next turn is sent
	SameText *bool  `json:"same_text,omitzero"` // our agreed text is now that of their last file; absent if no reply has come, or if that could not be found out
}

type Price struct {
	From       time.Time `json:"from"`        // it holds for calls that begin from then, until the next price's
	Input      int64     `json:"input"`       // whole millionths of the firm's currency for a million tokens, as are the next three
	CacheRead  int64     `json:"cache_read"`  // that of input, if it is left out
	CacheWrite int64     `json:"cache_write"` // likewise
	Output     int64     `json:"output"`
}

type PriceListAnswer struct {
	Models []ModelPrices `json:"models"`
	Next   string        `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale  bool          `json:"stale"`
}

type PricesAnswer struct {
	Model    string  `json:"model"`
	Prices   []Price `json:"prices"`            // earliest first
	Conflict bool    `json:"conflict,omitzero"` // changes have raced, and the higher rates hold until the next
	Stale    bool    `json:"stale"`
}

type PricesRequest struct {
	Prices []Price `json:"prices"` // all of the model's prices; none leaves its calls unpriced
}

type PrintedMargin struct {
	Left      []PrintedRun `json:"left"`
	Centre    []PrintedRun `json:"centre"`
	Right     []PrintedRun `json:"right"`
	Watermark string       `json:"watermark,omitzero"`
}

type PrintedMargins struct {
	Usual PrintedMargin `json:"usual"`
	First PrintedMargin `json:"first"`
	Even  PrintedMargin `json:"even"`
}

type PrintedRun struct {
	Text    string    `json:"text,omitzero"`
	Count   string    `json:"count,omitzero"`   // page or pages: the number that stands here
	Picture string    `json:"picture,omitzero"` // a name in pictures
	Undrawn string    `json:"undrawn,omitzero"` // what stands here that no browser can draw, such as a chart
	Width   float64   `json:"width,omitzero"`   // in points
	Height  float64   `json:"height,omitzero"`
	Crop    []float64 `json:"crop,omitzero"` // the shares of the picture that are cut off at its left, top, right and bottom
}

type PrintedSection struct {
	From       int            `json:"from"`
	FirstPage  *int           `json:"first_page,omitzero"`  // the number of its first page, if numbering starts again
	PageFormat string         `json:"page_format,omitzero"` // Word's name for the form of its page numbers
	Header     PrintedMargins `json:"header"`
	Footer     PrintedMargins `json:"footer"`
}

type Printout struct {
	Sections []PrintedSection        `json:"sections"`
	Objects  map[string][]PrintedRun `json:"objects"`  // what each picture, text box, equation or embedded file shows, and the pictures of each note, by ID
	Pictures map[string]string       `json:"pictures"` // data URLs, by name
}

type ProblemAnswer struct {
	Type    string  `json:"type"`
	Title   string  `json:"title"`
	Status  int     `json:"status"`
	Code    string  `json:"code"`
	Detail  string  `json:"detail"`
	Cap     string  `json:"cap,omitzero"`     // the ID of the cap that refused it
	Matches []Match `json:"matches,omitzero"` // the first places that an ambiguous quotation matches
}

type ReadAnswer struct {
	Text        string `json:"text"`
	Site        string `json:"site"`
	Version     string `json:"version"`
	Length      int    `json:"length"` // of the whole document, in code points
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
}

type Recognised struct {
	Turn string `json:"turn,omitzero"` // absent if it cannot be told
	How  string `json:"how"`           // mark if the file says so itself, only if there is no other turn, or else unknown
	Ours bool   `json:"ours,omitzero"` // it is the very file that a turn gave, so ask a person whether they really sent it back
}

type RedlineAnswer struct {
	From    string          `json:"from"`
	To      string          `json:"to"`
	Changes []RedlineChange `json:"changes"`
	Stale   bool            `json:"stale"`
}

type RedlineChange struct {
	At       int    `json:"at"`     // the offset in the old text
	NewAt    int    `json:"new_at"` // the offset in the new text
	Before   string `json:"before"`
	Deleted  string `json:"deleted"`
	Inserted string `json:"inserted"`
	After    string `json:"after"`
}

type RejectRequest struct {
	Reason string `json:"reason,omitzero"` // why, for the suggestion's author, who finds it in the history
	Author string `json:"author,omitzero"` // in place of the query's
}

type ReopenRequest struct {
	Restores []string `json:"restores"` // as GET /v1/status gave them, so that a late request confirms no later restore
}

type ReplaceRequest struct {
	ID          string `json:"id"`                   // 1 to 128 printable ASCII characters, best <writer>:<n>
	Base        string `json:"base"`                 // the version that the author read
	Tokens      int64  `json:"tokens,omitzero"`      // the edit's cost
	Reservation string `json:"reservation,omitzero"` // the hold that this edit settles
	Author      string `json:"author,omitzero"`      // with security on, only the credential's name
	Mode        string `json:"mode,omitzero"`        // merge, which is the default; suggest; or if_unchanged
	Reason      string `json:"reason,omitzero"`      // why, for reviewers and the history
	Old         string `json:"old"`                  // the words to replace; any form of a quote, a space or a line end matches any other
	New         string `json:"new"`
	From        int    `json:"from,omitzero"` // look for old only from here
	To          int    `json:"to,omitzero"`   // look for old only up to here
}

type Reply struct {
	ID       string    `json:"id"`
	Author   string    `json:"author"`
	Agent    bool      `json:"agent"`
	Time     time.Time `json:"time"`
	Text     string    `json:"text"`
	External bool      `json:"external"`          // it goes to the other side in a Word file; a reply only if its comment does
	FromFile bool      `json:"from_file"`         // it came in a Word file, so nobody can reword or delete it
	Revision int       `json:"revision"`          // how often its author has changed it
	InDoubt  bool      `json:"in_doubt,omitzero"` // its file may have been another deal's, so any person may say whether it is external
	Mentions []string  `json:"mentions,omitzero"`
}

type ReplyCounts struct {
	Suggestions int    `json:"suggestions"`
	Untracked   int    `json:"untracked"`          // those of the suggestions that they did not track
	Comments    int    `json:"comments"`           // with the replies to comments
	Unmarked    bool   `json:"unmarked,omitzero"`  // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Warning     string `json:"warning,omitzero"`   // for a person to read before the next turn is sent
	SameText    *bool  `json:"same_text,omitzero"` // our agreed text is now that of their last file; absent if no reply has come, or if that could not be found out
}

type ReserveAnswer struct {
	ID          string    `json:"id"`
	Reservation string    `json:"reservation"` // the handle by which to settle or release it
	Tokens      int64     `json:"tokens"`
	Day         time.Time `json:"day"`
	Expires     time.Time `json:"expires"`
	Site        string    `json:"site"`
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
	ID      string `json:"id"`      // as for any edit
	Base    string `json:"base"`    // the version that the caller sees now
	Version string `json:"version"` // the version to go back to
	Reason  string `json:"reason,omitzero"`
	Author  string `json:"author,omitzero"` // with security on, only the credential's name
}

type RestoreEditRequest struct {
	ID      string  `json:"id"` // as for any edit, so it begins with the caller's own name
	Base    string  `json:"base"`
	Author  string  `json:"author"`         // who first wrote these words
	Agent   bool    `json:"agent,omitzero"` // whether that was an agent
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
	ID          string   `json:"id"`
	Version     string   `json:"version"`
	Duplicate   bool     `json:"duplicate"`
	Suggestions []string `json:"suggestions"` // the IDs of those that are undecided, in the order of the text
}

type RevertRequest struct {
	ID     string    `json:"id"`            // chosen as an edit's is
	Base   string    `json:"base,omitzero"` // a recent version: edits that it lacks are not undone, by this request or by its retry
	Author string    `json:"author"`        // whose work is to be undone
	Since  time.Time `json:"since"`
	By     string    `json:"by,omitzero"` // who suggests this; with security on, only the credential's name
}

type Revocation struct {
	ID    string    `json:"id,omitzero"`
	Name  string    `json:"name,omitzero"`
	At    time.Time `json:"at,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

type RevocationsAnswer struct {
	Revocations []Revocation `json:"revocations"`
	Stale       bool         `json:"stale"`
}

type RevokeAnswer struct {
	ID        string    `json:"id,omitzero"`
	Name      string    `json:"name,omitzero"`
	At        time.Time `json:"at,omitzero"`
	Until     time.Time `json:"until,omitzero"`
	Confirmed bool      `json:"confirmed"` // two sites have saved it; false only with here
	Waiting   []string  `json:"waiting"`   // the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true
	Seen      bool      `json:"seen"`      // false if no running node has been shown such a credential since it started: check for a typing mistake
}

type RevokeRequest struct {
	ID   string `json:"id,omitzero"`   // one credential
	Name string `json:"name,omitzero"` // or all that were issued to this name until now, in upper or lower case
}

type Rival struct {
	ID        string `json:"id"`
	Author    string `json:"author"`
	Text      string `json:"text"`
	Deleted   string `json:"deleted,omitzero"`
	Scattered bool   `json:"scattered,omitzero"`
}

type RunView struct {
	From   int            `json:"from"`
	To     int            `json:"to"`
	Format map[string]any `json:"format"`
}

type SearchAnswer struct {
	Version     string  `json:"version"`
	Length      int     `json:"length"` // of the whole document, in code points
	Stale       bool    `json:"stale"`
	StalenessMS int64   `json:"staleness_ms"`
	Matches     []Match `json:"matches"`
	Total       int     `json:"total"`         // how many matches the range holds
	Next        int     `json:"next,omitzero"` // the from of the next page; absent on the last
}

type SeenAnswer struct {
	Version string `json:"version,omitzero"` // all that the caller has seen; absent if they have never said
	Stale   bool   `json:"stale,omitzero"`
}

type SeenRequest struct {
	Version string `json:"version"` // that the caller has been shown, however old
}

type SentChange struct {
	Author string `json:"author"`
	Ours   bool   `json:"ours"`
	Before string `json:"before"`
	Old    string `json:"old"`
	New    string `json:"new"`
	After  string `json:"after"`
	Part   string `json:"part,omitzero"`   // footnote, endnote, header or footer
	Format bool   `json:"format,omitzero"` // only the formatting of these words changes
}

type SentComment struct {
	Author  string       `json:"author"`
	Text    string       `json:"text"`
	Quote   string       `json:"quote"`
	Replies []SentRemark `json:"replies"`
}

type SentEdit struct {
	ID          string  `json:"id"`                   // 1 to 128 printable ASCII characters, best <writer>:<n>
	Base        string  `json:"base"`                 // the version that the author read
	Tokens      int64   `json:"tokens,omitzero"`      // the edit's cost
	Reservation string  `json:"reservation,omitzero"` // the hold that this edit settles
	Author      string  `json:"author,omitzero"`      // with security on, only the credential's name
	Mode        string  `json:"mode,omitzero"`        // merge, which is the default; suggest; or if_unchanged
	Reason      string  `json:"reason,omitzero"`      // why, for reviewers and the history
	Patches     []Patch `json:"patches"`
	Compared    bool    `json:"compared"`
}

type SentRemark struct {
	Author string `json:"author"`
	Text   string `json:"text"`
}

type SettleRequest struct {
	ID     string `json:"id"`   // of this edit
	Base   string `json:"base"` // the version at which the conflict was listed
	Text   string `json:"text"` // takes the place of the conflict's range
	Reason string `json:"reason,omitzero"`
	Author string `json:"author,omitzero"` // with security on, only the credential's name
}

type ShardStatus struct {
	Shard             int              `json:"shard"`
	Node              string           `json:"node"`
	State             string           `json:"state"`
	Waiting           string           `json:"waiting,omitzero"`
	Wait              *ShardWait       `json:"wait,omitzero"`
	BadDisks          []string         `json:"bad_disks,omitzero"`
	Epoch             int64            `json:"epoch"`
	Roster            []string         `json:"roster"`
	Retired           string           `json:"retired,omitzero"`
	Applied           []int64          `json:"applied"`
	Lag               map[string]int64 `json:"lag,omitzero"`
	StalenessMS       int64            `json:"staleness_ms"`
	Quota             int64            `json:"quota"`
	Backfilled        bool             `json:"backfilled"`
	LacksTexts        bool             `json:"lacks_texts,omitzero"`
	Erasures          bool             `json:"erasures,omitzero"`
	GivenUp           int              `json:"given_up,omitzero"`
	MovingTo          string           `json:"moving_to,omitzero"`
	Docs              int              `json:"docs"`
	FullCopyInSeconds int64            `json:"full_copy_in_seconds,omitzero"`
	LacksAuditLog     bool             `json:"lacks_audit_log,omitzero"`
}

type ShardWait struct {
	Lasts    bool         `json:"lasts"`
	For      []string     `json:"for,omitzero"`
	Override OverrideCost `json:"override"`
}

type ShareRequest struct {
	Name  string `json:"name,omitzero"`  // a person or an agent
	Group string `json:"group,omitzero"` // or a group
	Role  string `json:"role"`           // reader, suggester or editor; it never raises the role of a credential
}

type SharesAnswer struct {
	Shares []ListedShare `json:"shares"`
	Next   string        `json:"next,omitzero"` // the after of the next page; absent on the last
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
	Name    string        `json:"name"`
	Up      bool          `json:"up"`
	Relayed bool          `json:"relayed,omitzero"` // reached only through the third site
	Awaited bool          `json:"awaited,omitzero"` // shards here take no edits until a silent node of that site answers
	RTTMS   float64       `json:"rtt_ms"`
	LagMS   int64         `json:"lag_ms"` // for this node's own site, its staleness; for another, the one-way delay
	Behind  int64         `json:"behind"` // entries that it lacks
	Nodes   []NodeSummary `json:"nodes"`
}

type Slice struct {
	Document   string            `json:"document"` // the one that it was taken from
	Text       string            `json:"text"`
	Runs       []SliceRun        `json:"runs,omitzero"`       // they cover the text from its start, and the rest has no look
	Paragraphs []SliceParagraph  `json:"paragraphs,omitzero"` // one for each line end in the text
	Last       *SliceParagraph   `json:"last,omitzero"`       // the paragraph in which the slice ended
	Objects    []SliceObject     `json:"objects,omitzero"`
	Kinds      map[string]string `json:"kinds,omitzero"` // of its objects and ranges, by ID
}

type SliceAnswer struct {
	Version     string `json:"version"`
	Length      int    `json:"length"` // of the whole document, in code points
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
	Slice       Slice  `json:"slice"` // a patch to the structure takes it as it is
}

type SliceObject struct {
	ID       string         `json:"id"`
	At       int            `json:"at"`
	Side     string         `json:"side"` // left or right: which neighbouring character it stays with
	Order    int64          `json:"order,omitzero"`
	UnsureBy string         `json:"unsure_by,omitzero"` // the edit that left it unsure of its place, if one did
	Holds    map[string]any `json:"holds,omitzero"`     // the words of a hidden object
}

type SliceParagraph struct {
	IDs   []string          `json:"ids,omitzero"` // usually one
	Props map[string]string `json:"props,omitzero"`
	Like  string            `json:"like,omitzero"` // in an exact request, the paragraph that this one was modelled on
}

type SliceRun struct {
	Length int               `json:"length"`
	Look   map[string]string `json:"look,omitzero"`
}

type SpendAnswer struct {
	Rows  []SpendRow  `json:"rows"`
	Next  string      `json:"next,omitzero"`  // the after of the next page; absent on the last
	Days  []time.Time `json:"days"`           // the days that were asked for, including those on which nothing was spent; of a month, those that have charges
	Final *bool       `json:"final,omitzero"` // only of a month: it is over, its calls are all charged, and its rows will never change
	Stale bool        `json:"stale"`
}

type SpendRow struct {
	Day        time.Time `json:"day,omitzero"` // absent in a month's rows
	Doc        string    `json:"doc,omitzero"`
	Agent      string    `json:"agent,omitzero"`
	Model      string    `json:"model,omitzero"`  // absent for tokens that an agent declared
	Matter     string    `json:"matter,omitzero"` // that the document was in when it was charged
	For        string    `json:"for,omitzero"`    // the header Quillmesh-For of model calls
	Tokens     int64     `json:"tokens"`
	Charges    int64     `json:"charges"`  // how many rows of the ledger this adds up
	Measured   int64     `json:"measured"` // the tokens that the gateway charged for model calls
	Declared   int64     `json:"declared"` // the rest of the tokens, for which there is only an agent's word
	Input      int64     `json:"input"`    // a model's input, without what was cached
	CacheRead  int64     `json:"cache_read"`
	CacheWrite int64     `json:"cache_write"`
	Output     int64     `json:"output"`          // with the model's reasoning
	Unknown    int64     `json:"unknown"`         // charged for a model call without a usage from its provider
	Cost       int64     `json:"cost"`            // in millionths of the firm's currency: the sum of the charges' costs
	Unpriced   int64     `json:"unpriced"`        // the tokens that have no cost, for want of a price or a usage
	Hidden     int64     `json:"hidden,omitzero"` // only in the row with no names: its tokens that are in documents or matters which the caller may not see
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
	Site              string        `json:"site"`
	Node              string        `json:"node"`
	Ready             bool          `json:"ready"`
	Serving           string        `json:"serving"`
	Waiting           []string      `json:"waiting,omitzero"`
	Clocks            []string      `json:"clocks,omitzero"`
	Awaited           []AwaitedNode `json:"awaited,omitzero"`
	Sites             []string      `json:"sites"`
	Nodes             []NodeStatus  `json:"nodes"`
	Shards            []ShardStatus `json:"shards"`
	WritesWait        *WritesWait   `json:"writes_wait,omitzero"`
	Backfilled        bool          `json:"backfilled"`
	FullCopyInSeconds int64         `json:"full_copy_in_seconds,omitzero"`
	Restores          []string      `json:"restores,omitzero"`
	AccessGivenUp     *GivenUp      `json:"access_given_up,omitzero"`
	Format            FormatStatus  `json:"format"`
	Memory            MemoryStatus  `json:"memory"`
	Disk              DiskStatus    `json:"disk"`
}

type StructureAck struct {
	ID        string    `json:"id"`
	Version   string    `json:"version"`
	Tokens    *int64    `json:"tokens,omitzero"` // may be absent for a duplicate
	Day       string    `json:"day,omitzero"`    // the start of the pool day charged; may be absent for a duplicate
	Duplicate bool      `json:"duplicate"`
	Overlap   bool      `json:"overlap,omitzero"`  // it conflicts with an edit that the site had already
	ToCheck   int       `json:"to_check,omitzero"` // the notes, pictures, links and fields that it put on that list; may be absent for a duplicate
	State     string    `json:"state"`             // applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been
	Owner     string    `json:"owner,omitzero"`    // the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop
	Current   *Wording  `json:"current,omitzero"`  // what stands at version in the place of the words of an outdated edit
	Dropped   []Dropped `json:"dropped,omitzero"`  // what the slices had, and could not bring
}

type StructureAnswer struct {
	Version      string               `json:"version"`
	Length       int                  `json:"length"` // of the whole document, in code points
	Stale        bool                 `json:"stale"`
	StalenessMS  int64                `json:"staleness_ms"`
	Word         bool                 `json:"word"`                   // the document came from a Word file
	Structured   bool                 `json:"structured"`             // false if the whole document is plain text
	HadStructure bool                 `json:"had_structure,omitzero"` // it is plain text now, but any edit may bring its structure back, and a watch does not flag that
	Paragraphs   []ParagraphView      `json:"paragraphs"`
	Tables       map[string]TableView `json:"tables,omitzero"`
	Next         int                  `json:"next,omitzero"` // the from of the next page; absent on the last
}

type StructurePatch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
	Slice  *Slice `json:"slice,omitzero"`
	Copy   *Copy  `json:"copy,omitzero"`
	Cut    bool   `json:"cut,omitzero"` // also remove the objects at either end that a slice of these words has
}

type StructureRequest struct {
	ID          string           `json:"id"`                   // 1 to 128 printable ASCII characters, best <writer>:<n>
	Base        string           `json:"base"`                 // the version that the author read
	Tokens      int64            `json:"tokens,omitzero"`      // the edit's cost
	Reservation string           `json:"reservation,omitzero"` // the hold that this edit settles
	Author      string           `json:"author,omitzero"`      // with security on, only the credential's name
	Mode        string           `json:"mode,omitzero"`        // merge, which is the default; suggest; or if_unchanged
	Reason      string           `json:"reason,omitzero"`      // why, for reviewers and the history
	Patches     []StructurePatch `json:"patches,omitzero"`
	Operations  []Operation      `json:"operations,omitzero"` // their offsets are in the text with the patches applied
	Undo        bool             `json:"undo,omitzero"`       // puts slices back just as they are, and loses to concurrent changes
	Exact       bool             `json:"exact,omitzero"`      // it states its whole result, so nothing is fitted or handed on for it
	Retypes     bool             `json:"retypes,omitzero"`    // your next edit writes new words where this one deletes, so it conflicts as a replacement does
}

type StyleView struct {
	ID        string         `json:"id"`
	Name      string         `json:"name"`
	Kind      string         `json:"kind"` // paragraph or text
	Paragraph map[string]any `json:"paragraph,omitzero"`
	Text      map[string]any `json:"text,omitzero"`
}

type StylesAnswer struct {
	Version      string        `json:"version"`
	Length       int           `json:"length"` // of the whole document, in code points
	Stale        bool          `json:"stale"`
	StalenessMS  int64         `json:"staleness_ms"`
	Word         bool          `json:"word"` // the document came from a Word file
	DefaultStyle string        `json:"default_style"`
	Styles       []StyleView   `json:"styles"`
	Lists        []ListView    `json:"lists"`
	Kept         []KeptCatalog `json:"kept"` // what the import kept but cannot show
}

type SuggestedFormat struct {
	From      int               `json:"from"`
	To        int               `json:"to"`
	Look      map[string]string `json:"look,omitzero"`      // the keys that change; an empty value removes one
	Paragraph map[string]string `json:"paragraph,omitzero"` // likewise, for the paragraph that ends at from
}

type SuggestedObject struct {
	ID     string `json:"id"`
	Kind   string `json:"kind"`
	Change string `json:"change"`        // added, moved or removed
	Text   string `json:"text,omitzero"` // the words of a note that it adds, or the address of a link
}

type SuggestedPatch struct {
	At     int      `json:"at"`
	Old    string   `json:"old"`
	New    string   `json:"new"`
	Slice  *Slice   `json:"slice,omitzero"`  // the new words with their structure, if the suggestion states any
	Labels []string `json:"labels,omitzero"` // if it only adds paragraphs, the number or bullet that each would have if it were accepted now
}

type Suggestion struct {
	ID        string            `json:"id"`
	Author    string            `json:"author"`
	Agent     bool              `json:"agent"`
	Time      time.Time         `json:"time"`
	State     string            `json:"state"` // pending, or outdated if its words have changed
	Reason    string            `json:"reason"`
	Patches   []SuggestedPatch  `json:"patches"`
	At        int               `json:"at,omitzero"`        // where to show an outdated one that has no patches, such as a notice
	Theirs    bool              `json:"theirs,omitzero"`    // it came in the other side's reply to a turn
	Untracked bool              `json:"untracked,omitzero"` // they made it without tracking it
	On        *Beneath          `json:"on,omitzero"`        // it deletes some of another suggestion's new words, and its own patch is empty
	Part      string            `json:"part,omitzero"`      // footnote, endnote, header or footer, if it lies in one. Its patch then quotes the words of that, and at is only where to show it
	In        *InPart           `json:"in,omitzero"`
	Formats   []SuggestedFormat `json:"formats,omitzero"`
	Objects   []SuggestedObject `json:"objects,omitzero"`
	Cut       bool              `json:"cut,omitzero"` // some of its slices, formats or objects are left out
}

type SuggestionsAnswer struct {
	Version     string       `json:"version"` // that the offsets refer to; the same for all the pages of a list
	Stale       bool         `json:"stale"`
	StalenessMS int64        `json:"staleness_ms"`
	Next        string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Suggestions []Suggestion `json:"suggestions"`
}

type TableView struct {
	From    int       `json:"from"`
	To      int       `json:"to"`
	Widths  []float64 `json:"widths"` // in points
	Borders bool      `json:"borders"`
}

type TeamMember struct {
	Name  string `json:"name,omitzero"`  // a person or an agent
	Group string `json:"group,omitzero"` // or a group
	Role  string `json:"role"`           // reader, suggester or editor; it never raises the role of a credential
}

type Thread struct {
	ID         string    `json:"id"`
	Author     string    `json:"author"`
	Agent      bool      `json:"agent"`
	Time       time.Time `json:"time"`
	Text       string    `json:"text"`
	External   bool      `json:"external"`          // it goes to the other side in a Word file; a reply only if its comment does
	FromFile   bool      `json:"from_file"`         // it came in a Word file, so nobody can reword or delete it
	Revision   int       `json:"revision"`          // how often its author has changed it
	InDoubt    bool      `json:"in_doubt,omitzero"` // its file may have been another deal's, so any person may say whether it is external
	Mentions   []string  `json:"mentions,omitzero"`
	From       int       `json:"from"`
	To         int       `json:"to"`              // equal to from once its words are gone
	Unsure     bool      `json:"unsure,omitzero"` // its range is a guess: it is from before 0.3, and may be on other words, or empty though some of its own are left
	Quote      string    `json:"quote"`           // the words as its author saw them, cut to 16,384 characters
	Resolved   bool      `json:"resolved"`
	ResolvedBy string    `json:"resolved_by,omitzero"`
	Replies    []Reply   `json:"replies"`
}

type TitleAnswer struct {
	Version string `json:"version"`
}

type TitleRequest struct {
	Title  string `json:"title"`           // up to 240 bytes; empty for none
	Author string `json:"author,omitzero"` // with security on, only the credential's name
}

type ToCheckAnswer struct {
	Version     string        `json:"version"` // that the offsets refer to; the same for all the pages of a list
	Stale       bool          `json:"stale"`
	StalenessMS int64         `json:"staleness_ms"`
	Next        string        `json:"next,omitzero"` // the after of the next page; absent on the last
	Items       []ItemToCheck `json:"items"`
}

type Turn struct {
	ID      string      `json:"id"`
	Version string      `json:"version"`
	Time    time.Time   `json:"time"`
	By      string      `json:"by"`
	As      string      `json:"as"`
	Against string      `json:"against"` // import, none, or reply once one has come
	Replies []TurnReply `json:"replies"`
}

type TurnAnswer struct {
	ID      string `json:"id"`
	Version string `json:"version"`
}

type TurnReply struct {
	ID          string    `json:"id"`
	Time        time.Time `json:"time"`
	By          string    `json:"by"`
	Suggestions int       `json:"suggestions"`
	Untracked   int       `json:"untracked"`         // those of the suggestions that they did not track
	Comments    int       `json:"comments"`          // with the replies to comments
	Unmarked    bool      `json:"unmarked,omitzero"` // the reply lacks the turn's mark and has untracked changes, so it may be another deal's file
	Warning     string    `json:"warning,omitzero"`  // for a person to read before the next turn is sent
}

type TurnRequest struct {
	ID      string `json:"id"`
	As      string `json:"as,omitzero"`      // the name under which our changes are tracked; that of the last turn if absent
	Against string `json:"against,omitzero"` // until a reply has come: import if the imported file was theirs, or none for a first draft of our own
	Force   bool   `json:"force,omitzero"`   // sends even while a conflict or an item to check is open
	Version string `json:"version,omitzero"` // the one to send, such as a preview's; the present one if absent
	Author  string `json:"author,omitzero"`  // without security, who sends it
}

type TurnsAnswer struct {
	Turns        []Turn `json:"turns"`
	Next         string `json:"next,omitzero"` // the after of the next page; absent on the last
	NeedsAgainst bool   `json:"needs_against"` // no reply has come yet
	Imported     bool   `json:"imported"`      // the document came from a Word file
}

type UsageAnswer struct {
	Day         time.Time `json:"day"`
	Limit       int64     `json:"limit"`
	Spent       int64     `json:"spent"`
	Held        int64     `json:"held"`
	Stale       bool      `json:"stale"`
	Owed        int64     `json:"owed,omitzero"`        // the part of held that is for model calls, and will be charged to this day
	Overrun     int64     `json:"overrun,omitzero"`     // what providers billed for this day's calls beyond their holds and all headroom; it is not in spent
	Unrecovered int64     `json:"unrecovered,omitzero"` // the overruns of all days that have yet to be made up for, by withholding as many tokens
	Sites       []Spender `json:"sites"`
	Agents      []Spender `json:"agents"` // the largest 1,000, by credential name, or without security by the writers of their edit IDs; may lag behind spent. Whoever is outside a restricted matter gets the charges of all such matters under no name
}

type VersionsAnswer struct {
	Versions []Dated `json:"versions"`
	Stale    bool    `json:"stale"`
}

type WaitingAnswer struct {
	Waiting []string `json:"waiting"` // the sites that do not have it yet. They may serve old text under the old rights, and acknowledge nothing under them
}

type WallRequest struct {
	Docs   []string `json:"docs"`           // the matter: documents' names, and prefixes that end in *
	Names  []string `json:"names,omitzero"` // people and agents to keep out, in upper or lower case
	Groups []string `json:"groups,omitzero"`
	Reason string   `json:"reason,omitzero"`
}

type WallsAnswer struct {
	Walls []ListedWall `json:"walls"`
	Next  string       `json:"next,omitzero"` // the after of the next page; absent on the last
	Stale bool         `json:"stale"`
}

type WatchChange struct {
	Version string      `json:"version"`
	From    int         `json:"from,omitzero"` // where a watched range starts in the whole text
	Edits   []WatchEdit `json:"edits"`         // to apply in order, each to the result of the last
}

type WatchCursor struct {
	ID      string `json:"id"` // names the browser tab
	Name    string `json:"name,omitzero"`
	Version string `json:"version,omitzero"` // the version that the offsets refer to
	Anchor  int    `json:"anchor"`
	Head    int    `json:"head"`
	Gone    bool   `json:"gone,omitzero"`
	Site    string `json:"site"`
}

type WatchEdit struct {
	ID          string       `json:"id,omitzero"`          // absent in a catch-up, which has only patches
	Subject     string       `json:"subject,omitzero"`     // in the place of id, what an edit without patches is about
	Act         string       `json:"act,omitzero"`         // what it records or decides
	Suggestions bool         `json:"suggestions,omitzero"` // that list has changed
	Comments    bool         `json:"comments,omitzero"`    // that list has changed
	Structure   bool         `json:"structure,omitzero"`   // the structure has changed
	Author      string       `json:"author,omitzero"`
	Agent       bool         `json:"agent,omitzero"`
	Overlap     bool         `json:"overlap,omitzero"` // someone else rewrote the same words at the same time
	Patches     []WatchPatch `json:"patches"`
}

type WatchPatch struct {
	At     int    `json:"at"`
	Delete int    `json:"delete,omitzero"`
	Insert string `json:"insert,omitzero"`
}

type WatchReset struct {
	Version string `json:"version"`
	From    int    `json:"from,omitzero"` // where a watched range starts in the whole text
	Text    string `json:"text"`          // to start over from
}

type WatchStatus struct {
	Version     string `json:"version"`
	From        int    `json:"from,omitzero"` // where a watched range starts in the whole text
	Stale       bool   `json:"stale"`
	StalenessMS int64  `json:"staleness_ms"`
}

type Wording struct {
	From int    `json:"from"`
	To   int    `json:"to"`
	Text string `json:"text"` // cut to 65,536 characters
}

type WritesWait struct {
	Shards           int          `json:"shards"`
	For              []string     `json:"for,omitzero"` // the silent nodes, as SITE/NODE, and the sites on empty or old disks
	PaidEditsStopped bool         `json:"paid_edits_stopped"`
	Override         OverrideCost `json:"override"`
}
