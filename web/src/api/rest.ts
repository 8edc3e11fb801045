// Code generated from docs/openapi.json by "make generated". DO NOT EDIT.
// A type for each body that the HTTP API takes or gives. Every offset counts code points.

export interface AckAnswer {
  /** what stands at version in the place of the words of an outdated edit */
  current?: Wording;
  /** the start of the pool day charged; may be absent for a duplicate */
  day?: string;
  duplicate: boolean;
  id: string;
  /** it conflicts with an edit that the site had already */
  overlap?: boolean;
  /** the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop */
  owner?: string;
  /** applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been */
  state: string;
  /** the notes, pictures, links and fields that it put on that list; may be absent for a duplicate */
  to_check?: number;
  /** may be absent for a duplicate */
  tokens?: number;
  version: string;
}

export interface AmendAnswer {
  duplicate: boolean;
  version: string;
}

export interface AmendRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** true is for its author, if that is a person; any editor may send false */
  external?: boolean;
  /** of this change, so that a late retry cannot undo a later one; or the header Idempotency-Key */
  id?: string;
  /** as it was listed: the change is refused if there has been another since */
  revision?: number;
  text?: string;
}

export interface AwaitedNode {
  node: string;
  remedy: string;
  shards: number;
  site: string;
}

export interface BatchAnswer {
  /** one for each edit, in the same order */
  results: {
    cap?: string;
    code?: string;
    current?: Wording;
    day?: string;
    detail?: string;
    duplicate?: boolean;
    id?: string;
    overlap?: boolean;
    owner?: string;
    /** in seconds, where an edit alone would have had the header Retry-After */
    retry_after?: number;
    state?: string;
    /** what the edit would have got alone: with 200 or 202 come the fields of an acknowledgement, and otherwise those of an error */
    status: number;
    title?: string;
    to_check?: number;
    tokens?: number;
    type?: string;
    version?: string;
  }[];
}

export interface BatchRequest {
  /** up to 1,000, in any documents */
  edits: {
    /** with security on, only the credential's name */
    author?: string;
    /** the version that the author read */
    base: string;
    /** the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong */
    compared?: boolean;
    doc: string;
    /** 1 to 128 printable ASCII characters, best <writer>:<n> */
    id: string;
    /** merge, which is the default; suggest; or if_unchanged */
    mode?: string;
    patches: EditPatch[];
    /** why, for reviewers and the history */
    reason?: string;
    /** the hold that this edit settles */
    reservation?: string;
    /** the edit's cost */
    tokens?: number;
  }[];
}

export interface BeginSignInAnswer {
  /** to keep in the tab until it is back */
  secret: string;
  /** to which to send the browser */
  url: string;
}

export interface BeginSignInRequest {
  /** the URL of one of the cluster's nodes, with the path / */
  redirect: string;
  /** use a login that the provider already has, and show no page */
  silent?: boolean;
}

export interface Beneath {
  /** the offset in its new words */
  at: number;
  id: string;
  old: string;
}

export interface BudgetAnswer {
  /** each agent's tokens a day in this document; null removes the cap, and so does leaving it out under If-Match */
  agent_limit?: number;
  day: string;
  /** the document's tokens a day; null removes the cap, and so does leaving it out under If-Match */
  limit?: number;
  stale: boolean;
  /** what the document has spent or holds today */
  used?: number;
}

export interface BudgetLimits {
  /** each agent's tokens a day in this document; null removes the cap, and so does leaving it out under If-Match */
  agent_limit?: number;
  /** the document's tokens a day; null removes the cap, and so does leaving it out under If-Match */
  limit?: number;
}

export interface CapAnswer {
  /** changes have raced, and this is the lowest of them until the next */
  conflict?: boolean;
  day?: string;
  /** agent:NAME, matter:ID, or agent:* for each agent with no cap of its own */
  id: string;
  /** null if there is none */
  limit: number | null;
  /** a wall or a restriction may keep some of it from the caller, so used has only the charges that the caller may see */
  partial?: boolean;
  stale: boolean;
  /** what is spent or held today; for agent:*, by the agent under it that has used most */
  used: number;
}

export interface CapRequest {
  /** tokens a day; 0 pauses, and null removes the cap */
  limit: number | null;
}

export interface CapsAnswer {
  caps: ListedCap[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
}

export interface CatchUpAnswer {
  /** first: every deletion from the text at since, and everyone else's inserts */
  others: Patch[];
  /** second: all that the client's edits inserted, if version has them */
  own: Patch[];
  /** third: those characters of own that have been deleted since */
  own_deleted: Patch[];
  stale: boolean;
  version: string;
}

export interface CatchUpRequest {
  /** a version that the answer must include, such as an acknowledgement's */
  after?: string;
  /** the version that the answer must lead to; by default the newest */
  at?: string;
  /** the client's edits that since lacks, exactly as they were sent; they are not applied */
  own?: SentEdit[];
  /** likewise, those that it sent to the structure */
  own_structure?: StructureRequest[];
  /** the version that the client has */
  since: string;
}

export interface CellView {
  cell: string;
  column: number;
  column_span: number;
  /** the cell above spans it */
  covered?: boolean;
  row: string;
  row_span: number;
  shade?: string;
  table: string;
}

export interface ChargeAnswer {
  cache_read?: number;
  cache_write?: number;
  /** the ID of the model call that this pays for; id is the same if it led to no edit */
  call?: string;
  /** in millionths of the firm's currency, at the price when the call began; absent without a price or a usage */
  cost?: number;
  doc: string;
  /** the model call's header Quillmesh-For */
  for?: string;
  /** only in a last row, whose doc and id are empty: it adds up the charges that the caller may not see */
  hidden?: boolean;
  id: string;
  /** a model call has this and the next four, which add up to tokens */
  input?: number;
  /** that the document was in at that time */
  matter?: string;
  model?: string;
  output?: number;
  /** of the hold, or of an edit that had none; absent from before format 13 */
  time?: string;
  tokens: number;
  /** charged without a usage from the provider */
  unknown?: number;
}

export interface ClauseAnswer {
  /** likewise */
  comments: Thread[];
  from: number;
  /** of the sections that hold from, outermost first */
  headings: Heading[];
  /** of the whole document, in code points */
  length: number;
  /** some of those are left out: ask for a narrower range, or list them */
  more?: boolean;
  /** where the paragraphs stop, if there is more: ask for the range from there */
  next?: number;
  /** by which the last of the headings is cited */
  number?: string;
  paragraphs: ClauseParagraph[];
  stale: boolean;
  staleness_ms: number;
  /** the undecided ones with words in these paragraphs, wherever they begin */
  suggestions: Suggestion[];
  to: number;
  version: string;
}

export interface ClauseParagraph {
  from: number;
  /** its computed number, which is not in the text */
  label?: string;
  notes?: ObjectView[];
  /** the cross-references that begin in it */
  references?: Field[];
  text: string;
  to: number;
}

export interface ClusterAnswer {
  /** every replica at this site is a full copy, none is moving, and their nodes and this one have the whole audit log */
  backfilled: boolean;
  /** a warning for each clock that disagrees with the cluster's time */
  clocks?: string[];
  node: string;
  ready: boolean;
  site: string;
  sites: SiteSummary[];
  waiting?: string[];
  /** how many of the 64 shards take no edits at this site */
  waiting_shards?: number;
  /** present while some shards take no edits here, even through another site */
  writes_wait?: WritesWait;
}

export interface CommentAnswer {
  duplicate: boolean;
  id: string;
  version: string;
}

export interface CommentRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that from and to refer to; not for a reply */
  base?: string;
  /** lets it go to the other side in a Word file; not for an agent */
  external?: boolean;
  from?: number;
  /** chosen as an edit's is, and not that of any edit */
  id: string;
  /** up to 20 names of people or agents, whose events then have it under to=me */
  mentions?: string[];
  /** the ID of a comment */
  reply_to?: string;
  text: string;
  to?: number;
}

export interface CommentsAnswer {
  comments: Thread[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  staleness_ms: number;
  /** that the offsets refer to; the same for all the pages of a list */
  version: string;
}

export interface Conflict {
  /** the whole range as it read before any side wrote, unless the conflict is crowded */
  before?: string;
  /** words may be missing from original, a rival or a wording, so do not settle with those */
  cut?: boolean;
  from: number;
  id: string;
  /** the words that the rivals deleted, with an ellipsis between pieces */
  original: string;
  /** the latest 20 edits, earliest first, with what each inserted */
  rivals: Rival[];
  to: number;
  /** the whole range as it would read had only one side written, for each of the latest 20 sides */
  wordings: ConflictWording[];
  /** only with check_structure: the original's formatting and cells are no longer known, so a settlement brings back only its words, and lists them to check */
  words_only?: boolean;
}

export interface ConflictWording {
  author: string;
  text: string;
}

export interface ConflictsAnswer {
  conflicts: Conflict[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  staleness_ms: number;
  /** that the offsets refer to; the same for all the pages of a list */
  version: string;
}

export interface Copy {
  from: number;
  to: number;
  version: string;
}

export interface CounterRequest {
  author?: string;
  /** a version that lists the suggestion */
  base: string;
  id: string;
  /** some of the words that it inserts; all of them if absent */
  old?: string;
  /** to stand in their place */
  text: string;
}

export interface CreateAnswer {
  version: string;
}

export interface Credential {
  /** the revocation of its name that it was made to follow */
  after?: string;
  docs?: string[];
  expires: string;
  /** its after, and not its date, decides which revocations of its name end it */
  follows?: boolean;
  groups?: string[];
  id: string;
  issued: string;
  name: string;
  /** more documents, which it may only read */
  reads?: string[];
  real_name?: string;
  role: string;
  /** issued by a node, through single sign-on */
  sign_on?: boolean;
}

export interface CredentialsAnswer {
  credentials: ListedCredential[];
  /** the after of the next page; absent on the last */
  next?: string;
}

export interface CursorRequest {
  anchor: number;
  gone?: boolean;
  head: number;
  /** names the browser tab */
  id: string;
  name?: string;
  /** the version that the offsets refer to */
  version?: string;
}

export interface Dated {
  author: string;
  name: string;
  /** when it was named; absent if that was before release 0.3 */
  time?: string;
  version: string;
}

export interface DecisionAnswer {
  /** accepted or rejected */
  state: string;
  version: string;
}

export interface DiskStatus {
  free_bytes: number;
  reserve_bytes: number;
  warning?: string;
}

export interface DocumentAnswer {
  /** the latest time of any edit, suggestion, comment or title */
  changed?: string;
  matter?: string;
  name: string;
  /** in a list: what waits in it */
  open?: Open;
  stale: boolean;
  title?: string;
  /** in a list: it has changed since the caller's place in it, or they have none */
  unseen?: boolean;
}

export interface DrainRequest {
  /** false lets the node host shards again */
  drain: boolean;
}

export interface Dropped {
  count: number;
  /** the kind of an object or a range; or formatting, style, numbering or table */
  what: string;
}

export interface EditPatch {
  at: number;
  /** in the place of insert: words of this document, with their formatting and notes */
  copy?: Copy;
  delete?: number;
  insert?: string;
}

export interface EditRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that the author read */
  base: string;
  /** the patches come from comparing two texts, so what they keep is no proof of where formatting and notes belong */
  compared?: boolean;
  /** 1 to 128 printable ASCII characters, best <writer>:<n> */
  id: string;
  /** merge, which is the default; suggest; or if_unchanged */
  mode?: string;
  patches: EditPatch[];
  /** why, for reviewers and the history */
  reason?: string;
  /** the hold that this edit settles */
  reservation?: string;
  /** the edit's cost */
  tokens?: number;
}

export interface Event {
  /** absent from a reset */
  doc?: string;
  /** created, changed, comment, suggestion, decision, turn, erased, or reset */
  kind: string;
  matter?: string;
  /** has the change: read with this as after. An erased document has none */
  version?: string;
}

export interface EventsAnswer {
  events: Event[];
  /** ask again at once: the page is full, or its time ran out */
  more: boolean;
  /** the cursor for the next request, at any node and at any later time */
  next: string;
  stale: boolean;
}

export interface Field {
  from: number;
  id: string;
  /** reference, link, control or field */
  kind: string;
  target?: string;
  /** where the bookmark that it names is */
  target_at?: number;
  to: number;
  /** what a reference should read, if its text is out of date */
  value?: string;
}

export interface FilingAnswer {
  /** the other matters of such a race */
  also_in?: string[];
  /** refilings have raced, and it needs the rights of each matter until the next */
  conflict?: boolean;
  /** empty if it is in none */
  matter: string;
  stale: boolean;
}

export interface FilingRequest {
  /** the document need not exist yet, so that its name is never seen outside the matter; whoever creates it must then name the matter */
  ahead?: boolean;
  matter: string;
}

export interface FindAnswer {
  /** one for each document, in the order of their names */
  matches: Hit[];
  /** the after of the next page; absent on the last. A page may be short and still have one */
  next?: string;
  /** some documents are still to be indexed, and may be missing: ask again shortly */
  partial?: boolean;
  stale: boolean;
}

export interface FinishSignInRequest {
  code: string;
  /** as it was at the beginning */
  redirect: string;
  /** from the beginning */
  secret: string;
  state: string;
}

export interface FormatRequest {
  /** from then on, no build that does not read it can run */
  format: number;
}

export interface FormatStatus {
  held_by?: string[];
  newest: number;
  on: number;
}

export interface GivenUp {
  lifts: number;
  settings?: number;
  shares: number;
}

export interface Heading {
  from: number;
  /** its computed clause number, which is not in the text */
  label?: string;
  level: number;
  title: string;
  to: number;
}

export interface HistoryAnswer {
  entries: HistoryEntry[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  staleness_ms: number;
  /** that the offsets refer to; the same for all the pages of a list */
  version: string;
}

export interface HistoryEntry {
  agent: boolean;
  author: string;
  /** who accepted or rejected it */
  decided_by?: string;
  /** with runs: how many edits this run of typing has */
  edits?: number;
  /** it changed the document's structure */
  formatting?: boolean;
  id: string;
  patches: HistoryPatch[];
  reason?: string;
  /** why they rejected it, if they said */
  rejection?: string;
  /** with runs: the time of its first */
  since?: string;
  /** applied, accepted, rejected or outdated */
  state: string;
  time: string;
  tokens: number;
  /** some of its words are left out */
  truncated?: boolean;
  /** the document just after it */
  version: string;
}

export interface HistoryPatch {
  deleted: string;
  inserted: string;
}

export interface Hit {
  doc: string;
  /** the words with some of the text on each side */
  excerpt: string;
  /** the offset at which the excerpt begins */
  excerpt_from: number;
  from: number;
  /** the computed number of the paragraph in which it starts */
  label?: string;
  matter?: string;
  to: number;
  /** to which from and to belong */
  version: string;
}

export interface HoldsAnswer {
  holds: ListedHold[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
}

export interface ImportAnswer {
  comments: number;
  /** the stretches of words that Word would not show. They are objects, and not in the text */
  hidden: number;
  /** what will be exported as it came, but cannot be shown or edited */
  kept: KeptCatalog[];
  paragraphs: number;
  /** made from tracked changes */
  suggestions: number;
  version: string;
}

export interface InPart {
  /** where they begin in text */
  at: number;
  /** that of the note */
  id: string;
  /** its old words, with up to 200 characters of the part on each side */
  text: string;
}

export interface ItemToCheck {
  /** absent if it is loose */
  at?: number;
  /** the ID of the edit that left it so; empty if no one edit did */
  edit: string;
  id: string;
  /** that of an object or a field; or bookmark, typed_reference, table, clause, wording, contents for a table of those, or file for the imported one */
  kind: string;
  reason: string;
  /** the other wordings that concurrent edits gave a note */
  rivals?: string[];
  /** unsure if it is in the text, or loose if it has no place */
  state: string;
  /** where the clause that a typed reference means begins */
  target_at?: number;
  text: string;
  /** where its words end, if it has any in the text */
  to?: number;
  /** what a reference would read if it followed its target, or an object with its tracked changes accepted */
  value?: string;
}

export interface KeptCatalog {
  count: number;
  what: string;
}

export interface LegalHoldAnswer {
  /** while it is, the document and its named versions cannot be erased, and its history does not expire */
  held: boolean;
}

export interface LegalHoldRequest {
  /** only true; DELETE lifts a hold */
  held?: boolean;
}

export interface LegalHoldState {
  /** while it is, the document and its named versions cannot be erased, and its history does not expire */
  held: boolean;
  stale?: boolean;
}

export interface LimitAnswer {
  limit: number;
  stale: boolean;
}

export interface LimitRequest {
  limit: number;
}

export interface Line {
  action: string;
  /** this record stands for so many, which came too fast to be kept one by one */
  count?: number;
  /** that was issued, or used for the first time */
  credential?: Credential;
  detail?: string;
  /** empty if the act was not about one document */
  doc: string;
  /** the client's address, as the node saw it */
  from?: string;
  /** the after that gives the lines beyond this one */
  next: string;
  site: string;
  time: string;
  who: string;
}

export interface ListAnswer {
  docs: ListedDocument[];
  /** the after of the next page; absent on the last */
  next?: string;
  /** some documents are still to be counted, so open and needs may be out of date: ask again shortly */
  partial?: boolean;
  stale: boolean;
}

export interface ListView {
  id: string;
  labels: string[];
}

export interface ListedCap {
  /** changes have raced, and this is the lowest of them until the next */
  conflict?: boolean;
  day?: string;
  /** agent:NAME, matter:ID, or agent:* for each agent with no cap of its own */
  id: string;
  /** null if there is none */
  limit: number | null;
  /** a wall or a restriction may keep some of it from the caller, so used has only the charges that the caller may see */
  partial?: boolean;
  /** what is spent or held today; for agent:*, by the agent under it that has used most */
  used: number;
}

export interface ListedCredential {
  /** the revocation of its name that it was made to follow */
  after?: string;
  docs?: string[];
  expires: string;
  /** its after, and not its date, decides which revocations of its name end it */
  follows?: boolean;
  groups?: string[];
  id: string;
  issued: string;
  name: string;
  /** more documents, which it may only read */
  reads?: string[];
  real_name?: string;
  revoked: boolean;
  role: string;
  /** issued by a node, through single sign-on */
  sign_on?: boolean;
}

export interface ListedDocument {
  /** the latest time of any edit, suggestion, comment or title */
  changed?: string;
  matter?: string;
  name: string;
  /** in a list: what waits in it */
  open?: Open;
  title?: string;
  /** in a list: it has changed since the caller's place in it, or they have none */
  unseen?: boolean;
}

export interface ListedHold {
  /** the ID by which the holder's credential can be revoked */
  credential?: string;
  /** the pool day whose tokens it holds */
  day: string;
  doc: string;
  expires: string;
  /** the credential's name; without security, the ID's writer */
  holder: string;
  id: string;
  /** present if the hold is owed for a model call, and so can only become a charge */
  model?: string;
  /** the handle by which to release it */
  reservation: string;
  tokens: number;
}

export interface ListedMatter {
  client: string;
  /** changes have raced, and this is the strictest of them until the next */
  conflict?: boolean;
  id: string;
  /** absent if all are allowed */
  providers?: string[];
  restricted: boolean;
  team: TeamMember[];
  title: string;
}

export interface ListedShare {
  at: string;
  by: string;
  /** or a group */
  group?: string;
  id: string;
  /** a person or an agent */
  name?: string;
  /** reader, suggester or editor; it never raises the role of a credential */
  role: string;
}

export interface ListedWall {
  at: string;
  by: string;
  /** the matter: documents' names, and prefixes that end in * */
  docs: string[];
  groups?: string[];
  id: string;
  /** people and agents to keep out, in upper or lower case */
  names?: string[];
  reason?: string;
}

export interface Match {
  after: string;
  before: string;
  from: number;
  heading?: string;
  /** the computed number of the paragraph in which it starts */
  label?: string;
  text: string;
  to: number;
}

export interface MatterAnswer {
  client: string;
  /** changes have raced, and this is the strictest of them until the next */
  conflict?: boolean;
  id: string;
  /** absent if all are allowed */
  providers?: string[];
  restricted: boolean;
  stale: boolean;
  team: TeamMember[];
  title: string;
}

export interface MatterSettings {
  client?: string;
  /** those that its documents' model calls may go to; all if absent, which needs If-Match if it has a list */
  providers?: string[];
  /** nobody outside the team may read its documents; only false lifts that */
  restricted?: boolean;
  team?: TeamMember[];
  title?: string;
}

export interface MattersAnswer {
  matters: ListedMatter[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
}

export interface MeAnswer {
  /** of the caller's edits */
  author?: string;
  /** names, and prefixes that end in * */
  docs: string[];
  groups?: string[];
  /** the document in the query */
  may_edit?: boolean;
  /** the document in the query, and end its shares */
  may_share?: boolean;
  /** with which the caller's IDs must begin; empty without security */
  name: string;
  real_name?: string;
  role: string;
  secure: boolean;
  /** the credential may suggest and comment, and not change the text, of any document or of the one in the query */
  suggest_only?: boolean;
}

export interface Member {
  node: string;
  /** of a proxy in front of it, and perhaps of other nodes too */
  public_url?: string;
  site: string;
  url?: string;
}

export interface MemoryShare {
  limit_bytes: number;
  name: string;
  used_bytes: number;
}

export interface MemoryStatus {
  budget_bytes: number;
  least_budget_bytes: number;
  shares: MemoryShare[];
  warning?: string;
}

export interface ModelPrices {
  /** changes have raced, and the higher rates hold until the next */
  conflict?: boolean;
  model: string;
  /** earliest first */
  prices: Price[];
}

export interface NameRequest {
  /** with security on, the credential's name is used instead */
  author?: string;
  version: string;
}

export interface NamedText {
  author: string;
  name: string;
  text: string;
  version: string;
}

export interface NamedVersion {
  author: string;
  name: string;
  version: string;
}

export interface NamedVersionAnswer {
  author: string;
  name: string;
  /** others that were kept under this name, by an earlier build */
  rivals?: NamedText[];
  stale: boolean;
  text: string;
  version: string;
}

export interface NodeStatus {
  build?: string;
  draining?: boolean;
  failing?: boolean;
  memory_bytes?: number;
  node: string;
  reads_format?: number;
  refused?: string;
  relayed?: boolean;
  round_trip_ms: number;
  shards: number;
  site: string;
  slow_disk?: boolean;
  up: boolean;
  url?: string;
}

export interface NodeSummary {
  name: string;
  up: boolean;
  url?: string;
}

export interface NodesAnswer {
  nodes: Member[];
}

export interface ObjectView {
  at: number;
  id: string;
  kind: string;
  label?: string;
  text?: string;
}

export interface Open {
  /** threads that are not resolved */
  comments: number;
  conflicts: number;
  /** undecided */
  suggestions: number;
  to_check: number;
}

export interface Operation {
  after?: boolean;
  at?: number;
  clear?: boolean;
  columns?: number;
  deleted?: boolean;
  from?: number;
  id?: string;
  if?: { [key: string]: unknown };
  /** for add_note: footnote, which is the default, or endnote */
  kind?: string;
  look?: { [key: string]: string };
  object?: SliceObject;
  of?: string;
  /** for edit_note and take, the words of the note, if the client read them before base */
  old?: string;
  op: string;
  order?: number;
  paragraph?: SliceParagraph;
  props?: { [key: string]: string };
  /** for set_paragraph in an exact request, what the client took that line to be */
  seen?: SliceParagraph;
  set?: { [key: string]: unknown };
  /** left or right: which neighbouring character an object stays with */
  side?: string;
  /** a link's address */
  target?: string;
  /** a note's words */
  text?: string;
  to?: number;
  was?: { [key: string]: string };
}

export interface OutlineAnswer {
  headings: Heading[];
  /** of the whole document, in code points */
  length: number;
  /** the from of the next page; absent on the last */
  next?: number;
  stale: boolean;
  staleness_ms: number;
  version: string;
}

export interface OverrideCost {
  /** none: these sites have every acknowledged edit; conditional: they have, unless one is on an old disk, has been replaced, or was left out by an earlier override; loss: edits that only these sites had are lost */
  risk: string;
  sites?: string[];
}

export interface Overruled {
  author: string;
  /** we have changed its words. Otherwise we have moved them */
  outdated: boolean;
  text: string;
}

export interface ParagraphView {
  cells?: CellView[];
  fields?: Field[];
  format?: { [key: string]: unknown };
  from: number;
  /** absent if nothing has needed to name it yet */
  id?: string;
  label?: string;
  /** its label in full, as a cross-reference gives it */
  number?: string;
  objects?: ObjectView[];
  runs?: RunView[];
  text: string;
  to: number;
}

export interface Passage {
  agent?: boolean;
  author: string;
  from: number;
  /** in a conflict that nobody has settled */
  overlap?: boolean;
  to: number;
}

export interface PassagesAnswer {
  /** of the whole document, in code points */
  length: number;
  passages: Passage[];
  stale: boolean;
  staleness_ms: number;
  version: string;
}

export interface PastTextAnswer {
  /** of the whole text at that version */
  length: number;
  stale: boolean;
  text: string;
  version: string;
}

export interface Patch {
  at: number;
  delete?: number;
  insert?: string;
}

export interface PoolAnswer {
  day: string;
  held: number;
  limit: number;
  /** what providers billed for this day's calls beyond their holds and all headroom; it is not in spent */
  overrun?: number;
  /** the part of held that is for model calls, and will be charged to this day */
  owed?: number;
  spent: number;
  stale: boolean;
  /** the overruns of all days that have yet to be made up for, by withholding as many tokens */
  unrecovered?: number;
}

export interface PreviewAnswer {
  changes: SentChange[];
  comments: SentComment[];
  /** the file has more changes or comments than these */
  cut: boolean;
  /** their undecided changes that go out as rejected by us */
  overruled: Overruled[];
  /** our agreed text is now that of their last file; absent if no reply has come, or if that could not be found out */
  same_text?: boolean;
  /** the reply lacks the turn's mark and has untracked changes, so it may be another deal's file */
  unmarked?: boolean;
  version: string;
  /** for a person to read before the next turn is sent */
  warning?: string;
  withheld: {
    comments: number;
    /** ours that are undecided */
    suggestions: number;
  };
}

export interface Price {
  /** that of input, if it is left out */
  cache_read: number;
  /** likewise */
  cache_write: number;
  /** it holds for calls that begin from then, until the next price's */
  from: string;
  /** whole millionths of the firm's currency for a million tokens, as are the next three */
  input: number;
  output: number;
}

export interface PriceListAnswer {
  models: ModelPrices[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
}

export interface PricesAnswer {
  /** changes have raced, and the higher rates hold until the next */
  conflict?: boolean;
  model: string;
  /** earliest first */
  prices: Price[];
  stale: boolean;
}

export interface PricesRequest {
  /** all of the model's prices; none leaves its calls unpriced */
  prices: Price[];
}

export interface PrintedMargin {
  centre: PrintedRun[];
  left: PrintedRun[];
  right: PrintedRun[];
  watermark?: string;
}

export interface PrintedMargins {
  even: PrintedMargin;
  first: PrintedMargin;
  usual: PrintedMargin;
}

export interface PrintedRun {
  /** page or pages: the number that stands here */
  count?: string;
  /** the shares of the picture that are cut off at its left, top, right and bottom */
  crop?: number[];
  height?: number;
  /** a name in pictures */
  picture?: string;
  text?: string;
  /** what stands here that no browser can draw, such as a chart */
  undrawn?: string;
  /** in points */
  width?: number;
}

export interface PrintedSection {
  /** the number of its first page, if numbering starts again */
  first_page?: number;
  footer: PrintedMargins;
  from: number;
  header: PrintedMargins;
  /** Word's name for the form of its page numbers */
  page_format?: string;
}

export interface Printout {
  /** what each picture, text box, equation or embedded file shows, and the pictures of each note, by ID */
  objects: { [key: string]: PrintedRun[] };
  /** data URLs, by name */
  pictures: { [key: string]: string };
  sections: PrintedSection[];
}

export interface ProblemAnswer {
  /** the ID of the cap that refused it */
  cap?: string;
  code: string;
  detail: string;
  /** the first places that an ambiguous quotation matches */
  matches?: Match[];
  status: number;
  title: string;
  type: string;
}

export interface ReadAnswer {
  /** of the whole document, in code points */
  length: number;
  site: string;
  stale: boolean;
  staleness_ms: number;
  text: string;
  version: string;
}

export interface Recognised {
  /** mark if the file says so itself, only if there is no other turn, or else unknown */
  how: string;
  /** it is the very file that a turn gave, so ask a person whether they really sent it back */
  ours?: boolean;
  /** absent if it cannot be told */
  turn?: string;
}

export interface RedlineAnswer {
  changes: RedlineChange[];
  from: string;
  stale: boolean;
  to: string;
}

export interface RedlineChange {
  after: string;
  /** the offset in the old text */
  at: number;
  before: string;
  deleted: string;
  inserted: string;
  /** the offset in the new text */
  new_at: number;
}

export interface RejectRequest {
  /** in place of the query's */
  author?: string;
  /** why, for the suggestion's author, who finds it in the history */
  reason?: string;
}

export interface ReopenRequest {
  /** as GET /v1/status gave them, so that a late request confirms no later restore */
  restores: string[];
}

export interface ReplaceRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that the author read */
  base: string;
  /** look for old only from here */
  from?: number;
  /** 1 to 128 printable ASCII characters, best <writer>:<n> */
  id: string;
  /** merge, which is the default; suggest; or if_unchanged */
  mode?: string;
  new: string;
  /** the words to replace; any form of a quote, a space or a line end matches any other */
  old: string;
  /** why, for reviewers and the history */
  reason?: string;
  /** the hold that this edit settles */
  reservation?: string;
  /** look for old only up to here */
  to?: number;
  /** the edit's cost */
  tokens?: number;
}

export interface Reply {
  agent: boolean;
  author: string;
  /** it goes to the other side in a Word file; a reply only if its comment does */
  external: boolean;
  /** it came in a Word file, so nobody can reword or delete it */
  from_file: boolean;
  id: string;
  /** its file may have been another deal's, so any person may say whether it is external */
  in_doubt?: boolean;
  mentions?: string[];
  /** how often its author has changed it */
  revision: number;
  text: string;
  time: string;
}

export interface ReplyCounts {
  /** with the replies to comments */
  comments: number;
  /** our agreed text is now that of their last file; absent if no reply has come, or if that could not be found out */
  same_text?: boolean;
  suggestions: number;
  /** the reply lacks the turn's mark and has untracked changes, so it may be another deal's file */
  unmarked?: boolean;
  /** those of the suggestions that they did not track */
  untracked: number;
  /** for a person to read before the next turn is sent */
  warning?: string;
}

export interface ReserveAnswer {
  day: string;
  expires: string;
  id: string;
  /** the handle by which to settle or release it */
  reservation: string;
  site: string;
  tokens: number;
}

export interface ReserveRequest {
  /** asking again under this ID holds nothing more, until the hold expires; after it is settled or released, that is 409 */
  id: string;
  tokens: number;
  /** after which an abandoned hold lapses; 60,000 if absent, at most 600,000 */
  ttl_ms?: number;
}

export interface ResolvedAnswer {
  resolved: boolean;
  version: string;
}

export interface RestorationRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that the caller sees now */
  base: string;
  /** as for any edit */
  id: string;
  reason?: string;
  /** the version to go back to */
  version: string;
}

export interface RestoreEditRequest {
  /** whether that was an agent */
  agent?: boolean;
  /** who first wrote these words */
  author: string;
  base: string;
  /** as for any edit, so it begins with the caller's own name */
  id: string;
  patches: Patch[];
}

export interface RetentionAnswer {
  /** for which history is kept; 0 keeps it for ever. Absent until the cluster has set it, and nothing expires till then */
  seconds?: number;
  stale: boolean;
}

export interface RetentionRequest {
  /** for which history is kept; 0 keeps it for ever */
  seconds: number;
}

export interface RevertAnswer {
  duplicate: boolean;
  id: string;
  /** the IDs of those that are undecided, in the order of the text */
  suggestions: string[];
  version: string;
}

export interface RevertRequest {
  /** whose work is to be undone */
  author: string;
  /** a recent version: edits that it lacks are not undone, by this request or by its retry */
  base?: string;
  /** who suggests this; with security on, only the credential's name */
  by?: string;
  /** chosen as an edit's is */
  id: string;
  since: string;
}

export interface Revocation {
  at?: string;
  id?: string;
  name?: string;
  until?: string;
}

export interface RevocationsAnswer {
  revocations: Revocation[];
  stale: boolean;
}

export interface RevokeAnswer {
  at?: string;
  /** two sites have saved it; false only with here */
  confirmed: boolean;
  id?: string;
  name?: string;
  /** false if no running node has been shown such a credential since it started: check for a typing mistake */
  seen: boolean;
  until?: string;
  /** the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true */
  waiting: string[];
}

export interface RevokeRequest {
  /** one credential */
  id?: string;
  /** or all that were issued to this name until now, in upper or lower case */
  name?: string;
}

export interface Rival {
  author: string;
  deleted?: string;
  id: string;
  scattered?: boolean;
  text: string;
}

export interface RunView {
  format: { [key: string]: unknown };
  from: number;
  to: number;
}

export interface SearchAnswer {
  /** of the whole document, in code points */
  length: number;
  matches: Match[];
  /** the from of the next page; absent on the last */
  next?: number;
  stale: boolean;
  staleness_ms: number;
  /** how many matches the range holds */
  total: number;
  version: string;
}

export interface SeenAnswer {
  stale?: boolean;
  /** all that the caller has seen; absent if they have never said */
  version?: string;
}

export interface SeenRequest {
  /** that the caller has been shown, however old */
  version: string;
}

export interface SentChange {
  after: string;
  author: string;
  before: string;
  /** only the formatting of these words changes */
  format?: boolean;
  new: string;
  old: string;
  ours: boolean;
  /** footnote, endnote, header or footer */
  part?: string;
}

export interface SentComment {
  author: string;
  quote: string;
  replies: SentRemark[];
  text: string;
}

export interface SentEdit {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that the author read */
  base: string;
  compared: boolean;
  /** 1 to 128 printable ASCII characters, best <writer>:<n> */
  id: string;
  /** merge, which is the default; suggest; or if_unchanged */
  mode?: string;
  patches: Patch[];
  /** why, for reviewers and the history */
  reason?: string;
  /** the hold that this edit settles */
  reservation?: string;
  /** the edit's cost */
  tokens?: number;
}

export interface SentRemark {
  author: string;
  text: string;
}

export interface SettleRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version at which the conflict was listed */
  base: string;
  /** of this edit */
  id: string;
  reason?: string;
  /** takes the place of the conflict's range */
  text: string;
}

export interface ShardStatus {
  applied: number[];
  backfilled: boolean;
  bad_disks?: string[];
  docs: number;
  epoch: number;
  erasures?: boolean;
  full_copy_in_seconds?: number;
  given_up?: number;
  lacks_audit_log?: boolean;
  lacks_texts?: boolean;
  lag?: { [key: string]: number };
  moving_to?: string;
  node: string;
  quota: number;
  retired?: string;
  roster: string[];
  shard: number;
  staleness_ms: number;
  state: string;
  wait?: ShardWait;
  waiting?: string;
}

export interface ShardWait {
  for?: string[];
  lasts: boolean;
  override: OverrideCost;
}

export interface ShareRequest {
  /** or a group */
  group?: string;
  /** a person or an agent */
  name?: string;
  /** reader, suggester or editor; it never raises the role of a credential */
  role: string;
}

export interface SharesAnswer {
  /** the after of the next page; absent on the last */
  next?: string;
  shares: ListedShare[];
  stale: boolean;
}

export interface SignInAnswer {
  credential: string;
}

export interface SignOnAnswer {
  offered: boolean;
}

export interface SiteRequest {
  site: string;
}

export interface SiteSummary {
  /** shards here take no edits until a silent node of that site answers */
  awaited?: boolean;
  /** entries that it lacks */
  behind: number;
  /** for this node's own site, its staleness; for another, the one-way delay */
  lag_ms: number;
  name: string;
  nodes: NodeSummary[];
  /** reached only through the third site */
  relayed?: boolean;
  rtt_ms: number;
  up: boolean;
}

export interface Slice {
  /** the one that it was taken from */
  document: string;
  /** of its objects and ranges, by ID */
  kinds?: { [key: string]: string };
  /** the paragraph in which the slice ended */
  last?: SliceParagraph;
  objects?: SliceObject[];
  /** one for each line end in the text */
  paragraphs?: SliceParagraph[];
  /** they cover the text from its start, and the rest has no look */
  runs?: SliceRun[];
  text: string;
}

export interface SliceAnswer {
  /** of the whole document, in code points */
  length: number;
  /** a patch to the structure takes it as it is */
  slice: Slice;
  stale: boolean;
  staleness_ms: number;
  version: string;
}

export interface SliceObject {
  at: number;
  /** the words of a hidden object */
  holds?: object;
  id: string;
  order?: number;
  /** left or right: which neighbouring character it stays with */
  side: string;
  /** the edit that left it unsure of its place, if one did */
  unsure_by?: string;
}

export interface SliceParagraph {
  /** usually one */
  ids?: string[];
  /** in an exact request, the paragraph that this one was modelled on */
  like?: string;
  props?: { [key: string]: string };
}

export interface SliceRun {
  length: number;
  look?: { [key: string]: string };
}

export interface SpendAnswer {
  /** the days that were asked for, including those on which nothing was spent; of a month, those that have charges */
  days: string[];
  /** only of a month: it is over, its calls are all charged, and its rows will never change */
  final?: boolean;
  /** the after of the next page; absent on the last */
  next?: string;
  rows: SpendRow[];
  stale: boolean;
}

export interface SpendRow {
  agent?: string;
  cache_read: number;
  cache_write: number;
  /** how many rows of the ledger this adds up */
  charges: number;
  /** in millionths of the firm's currency: the sum of the charges' costs */
  cost: number;
  /** absent in a month's rows */
  day?: string;
  /** the rest of the tokens, for which there is only an agent's word */
  declared: number;
  doc?: string;
  /** the header Quillmesh-For of model calls */
  for?: string;
  /** only in the row with no names: its tokens that are in documents or matters which the caller may not see */
  hidden?: number;
  /** a model's input, without what was cached */
  input: number;
  /** that the document was in when it was charged */
  matter?: string;
  /** the tokens that the gateway charged for model calls */
  measured: number;
  /** absent for tokens that an agent declared */
  model?: string;
  /** with the model's reasoning */
  output: number;
  tokens: number;
  /** charged for a model call without a usage from its provider */
  unknown: number;
  /** the tokens that have no cost, for want of a price or a usage */
  unpriced: number;
}

export interface Spender {
  name: string;
  spent: number;
}

export interface SpreadAnswer {
  /** two sites have saved it; false only with here */
  confirmed: boolean;
  /** the sites that do not have it yet. To apply it at one that is cut off, send it there with here=true */
  waiting: string[];
}

export interface Status {
  access_given_up?: GivenUp;
  awaited?: AwaitedNode[];
  backfilled: boolean;
  clocks?: string[];
  disk: DiskStatus;
  format: FormatStatus;
  full_copy_in_seconds?: number;
  memory: MemoryStatus;
  node: string;
  nodes: NodeStatus[];
  ready: boolean;
  restores?: string[];
  serving: string;
  shards: ShardStatus[];
  site: string;
  sites: string[];
  waiting?: string[];
  writes_wait?: WritesWait;
}

export interface StructureAck {
  /** what stands at version in the place of the words of an outdated edit */
  current?: Wording;
  /** the start of the pool day charged; may be absent for a duplicate */
  day?: string;
  /** what the slices had, and could not bring */
  dropped?: Dropped[];
  duplicate: boolean;
  id: string;
  /** it conflicts with an edit that the site had already */
  overlap?: boolean;
  /** the URL of the node of this site that hosts the document, if that is another: requests sent there skip a hop */
  owner?: string;
  /** applied with 200. With 202 it is pending or outdated, or rejected for a retry of a suggestion that has been */
  state: string;
  /** the notes, pictures, links and fields that it put on that list; may be absent for a duplicate */
  to_check?: number;
  /** may be absent for a duplicate */
  tokens?: number;
  version: string;
}

export interface StructureAnswer {
  /** it is plain text now, but any edit may bring its structure back, and a watch does not flag that */
  had_structure?: boolean;
  /** of the whole document, in code points */
  length: number;
  /** the from of the next page; absent on the last */
  next?: number;
  paragraphs: ParagraphView[];
  stale: boolean;
  staleness_ms: number;
  /** false if the whole document is plain text */
  structured: boolean;
  tables?: { [key: string]: TableView };
  version: string;
  /** the document came from a Word file */
  word: boolean;
}

export interface StructurePatch {
  at: number;
  copy?: Copy;
  /** also remove the objects at either end that a slice of these words has */
  cut?: boolean;
  delete?: number;
  insert?: string;
  slice?: Slice;
}

export interface StructureRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** the version that the author read */
  base: string;
  /** it states its whole result, so nothing is fitted or handed on for it */
  exact?: boolean;
  /** 1 to 128 printable ASCII characters, best <writer>:<n> */
  id: string;
  /** merge, which is the default; suggest; or if_unchanged */
  mode?: string;
  /** their offsets are in the text with the patches applied */
  operations?: Operation[];
  patches?: StructurePatch[];
  /** why, for reviewers and the history */
  reason?: string;
  /** the hold that this edit settles */
  reservation?: string;
  /** your next edit writes new words where this one deletes, so it conflicts as a replacement does */
  retypes?: boolean;
  /** the edit's cost */
  tokens?: number;
  /** puts slices back just as they are, and loses to concurrent changes */
  undo?: boolean;
}

export interface StyleView {
  id: string;
  /** paragraph or text */
  kind: string;
  name: string;
  paragraph?: { [key: string]: unknown };
  text?: { [key: string]: unknown };
}

export interface StylesAnswer {
  default_style: string;
  /** what the import kept but cannot show */
  kept: KeptCatalog[];
  /** of the whole document, in code points */
  length: number;
  lists: ListView[];
  stale: boolean;
  staleness_ms: number;
  styles: StyleView[];
  version: string;
  /** the document came from a Word file */
  word: boolean;
}

export interface SuggestedFormat {
  from: number;
  /** the keys that change; an empty value removes one */
  look?: { [key: string]: string };
  /** likewise, for the paragraph that ends at from */
  paragraph?: { [key: string]: string };
  to: number;
}

export interface SuggestedObject {
  /** added, moved or removed */
  change: string;
  id: string;
  kind: string;
  /** the words of a note that it adds, or the address of a link */
  text?: string;
}

export interface SuggestedPatch {
  at: number;
  /** if it only adds paragraphs, the number or bullet that each would have if it were accepted now */
  labels?: string[];
  new: string;
  old: string;
  /** the new words with their structure, if the suggestion states any */
  slice?: Slice;
}

export interface Suggestion {
  agent: boolean;
  /** where to show an outdated one that has no patches, such as a notice */
  at?: number;
  author: string;
  /** some of its slices, formats or objects are left out */
  cut?: boolean;
  formats?: SuggestedFormat[];
  id: string;
  in?: InPart;
  objects?: SuggestedObject[];
  /** it deletes some of another suggestion's new words, and its own patch is empty */
  on?: Beneath;
  /** footnote, endnote, header or footer, if it lies in one. Its patch then quotes the words of that, and at is only where to show it */
  part?: string;
  patches: SuggestedPatch[];
  reason: string;
  /** pending, or outdated if its words have changed */
  state: string;
  /** it came in the other side's reply to a turn */
  theirs?: boolean;
  time: string;
  /** they made it without tracking it */
  untracked?: boolean;
}

export interface SuggestionsAnswer {
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  staleness_ms: number;
  suggestions: Suggestion[];
  /** that the offsets refer to; the same for all the pages of a list */
  version: string;
}

export interface TableView {
  borders: boolean;
  from: number;
  to: number;
  /** in points */
  widths: number[];
}

export interface TeamMember {
  /** or a group */
  group?: string;
  /** a person or an agent */
  name?: string;
  /** reader, suggester or editor; it never raises the role of a credential */
  role: string;
}

export interface Thread {
  agent: boolean;
  author: string;
  /** it goes to the other side in a Word file; a reply only if its comment does */
  external: boolean;
  from: number;
  /** it came in a Word file, so nobody can reword or delete it */
  from_file: boolean;
  id: string;
  /** its file may have been another deal's, so any person may say whether it is external */
  in_doubt?: boolean;
  mentions?: string[];
  /** the words as its author saw them, cut to 16,384 characters */
  quote: string;
  replies: Reply[];
  resolved: boolean;
  resolved_by?: string;
  /** how often its author has changed it */
  revision: number;
  text: string;
  time: string;
  /** equal to from once its words are gone */
  to: number;
  /** its range is a guess: it is from before 0.3, and may be on other words, or empty though some of its own are left */
  unsure?: boolean;
}

export interface TitleAnswer {
  version: string;
}

export interface TitleRequest {
  /** with security on, only the credential's name */
  author?: string;
  /** up to 240 bytes; empty for none */
  title: string;
}

export interface ToCheckAnswer {
  items: ItemToCheck[];
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  staleness_ms: number;
  /** that the offsets refer to; the same for all the pages of a list */
  version: string;
}

export interface Turn {
  /** import, none, or reply once one has come */
  against: string;
  as: string;
  by: string;
  id: string;
  replies: TurnReply[];
  time: string;
  version: string;
}

export interface TurnAnswer {
  id: string;
  version: string;
}

export interface TurnReply {
  by: string;
  /** with the replies to comments */
  comments: number;
  id: string;
  suggestions: number;
  time: string;
  /** the reply lacks the turn's mark and has untracked changes, so it may be another deal's file */
  unmarked?: boolean;
  /** those of the suggestions that they did not track */
  untracked: number;
  /** for a person to read before the next turn is sent */
  warning?: string;
}

export interface TurnRequest {
  /** until a reply has come: import if the imported file was theirs, or none for a first draft of our own */
  against?: string;
  /** the name under which our changes are tracked; that of the last turn if absent */
  as?: string;
  /** without security, who sends it */
  author?: string;
  /** sends even while a conflict or an item to check is open */
  force?: boolean;
  id: string;
  /** the one to send, such as a preview's; the present one if absent */
  version?: string;
}

export interface TurnsAnswer {
  /** the document came from a Word file */
  imported: boolean;
  /** no reply has come yet */
  needs_against: boolean;
  /** the after of the next page; absent on the last */
  next?: string;
  turns: Turn[];
}

export interface UsageAnswer {
  /** the largest 1,000, by credential name, or without security by the writers of their edit IDs; may lag behind spent. Whoever is outside a restricted matter gets the charges of all such matters under no name */
  agents: Spender[];
  day: string;
  held: number;
  limit: number;
  /** what providers billed for this day's calls beyond their holds and all headroom; it is not in spent */
  overrun?: number;
  /** the part of held that is for model calls, and will be charged to this day */
  owed?: number;
  sites: Spender[];
  spent: number;
  stale: boolean;
  /** the overruns of all days that have yet to be made up for, by withholding as many tokens */
  unrecovered?: number;
}

export interface VersionsAnswer {
  stale: boolean;
  versions: Dated[];
}

export interface WaitingAnswer {
  /** the sites that do not have it yet. They may serve old text under the old rights, and acknowledge nothing under them */
  waiting: string[];
}

export interface WallRequest {
  /** the matter: documents' names, and prefixes that end in * */
  docs: string[];
  groups?: string[];
  /** people and agents to keep out, in upper or lower case */
  names?: string[];
  reason?: string;
}

export interface WallsAnswer {
  /** the after of the next page; absent on the last */
  next?: string;
  stale: boolean;
  walls: ListedWall[];
}

export interface WatchChange {
  /** to apply in order, each to the result of the last */
  edits: WatchEdit[];
  /** where a watched range starts in the whole text */
  from?: number;
  version: string;
}

export interface WatchCursor {
  anchor: number;
  gone?: boolean;
  head: number;
  /** names the browser tab */
  id: string;
  name?: string;
  site: string;
  /** the version that the offsets refer to */
  version?: string;
}

export interface WatchEdit {
  /** what it records or decides */
  act?: string;
  agent?: boolean;
  author?: string;
  /** that list has changed */
  comments?: boolean;
  /** absent in a catch-up, which has only patches */
  id?: string;
  /** someone else rewrote the same words at the same time */
  overlap?: boolean;
  patches: WatchPatch[];
  /** the structure has changed */
  structure?: boolean;
  /** in the place of id, what an edit without patches is about */
  subject?: string;
  /** that list has changed */
  suggestions?: boolean;
}

export interface WatchPatch {
  at: number;
  delete?: number;
  insert?: string;
}

export interface WatchReset {
  /** where a watched range starts in the whole text */
  from?: number;
  /** to start over from */
  text: string;
  version: string;
}

export interface WatchStatus {
  /** where a watched range starts in the whole text */
  from?: number;
  stale: boolean;
  staleness_ms: number;
  version: string;
}

export interface Wording {
  from: number;
  /** cut to 65,536 characters */
  text: string;
  to: number;
}

export interface WritesWait {
  /** the silent nodes, as SITE/NODE, and the sites on empty or old disks */
  for?: string[];
  override: OverrideCost;
  paid_edits_stopped: boolean;
  shards: number;
}
