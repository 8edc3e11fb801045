// The shapes of the HTTP API (docs/api.md). Every offset here counts code points.

export interface Patch {
  at: number;
  delete?: number;
  insert?: string;
}

export interface Edit {
  id: string;
  base: string;
  patches: Patch[];
  tokens?: number;
  reservation?: string;
  author?: string;
}

export interface Ack {
  id: string;
  version: string;
  duplicate: boolean;
  overlap?: boolean;
  tokens?: number;
  day?: string;
}

export interface Snapshot {
  version: string;
  text: string;
}

export interface Status {
  version: string;
  stale: boolean;
  staleness_ms: number;
}

export interface Reading extends Snapshot, Status {
  length: number;
  site: string;
}

export interface ChangeEvent {
  version: string;
  /** An edit without an ID is a catch-up: the sum of any number of edits. */
  edits: { id?: string; patches: Patch[] | null; structure?: boolean }[];
}

export interface CatchUpRequest {
  since: string;
  after?: string;
  /** The client's edits that `since` lacks, exactly as they were sent. */
  own: Edit[];
}

/** Three lists of patches that lead, in this order, from `since` to `version`. */
export interface CatchUp {
  version: string;
  /** Every deletion from the text at `since`, and everyone else's inserts. */
  others: Patch[];
  /** All that the client's edits inserted. */
  own: Patch[];
  /** The characters of `own` that have been deleted since. */
  own_deleted: Patch[];
}

export interface Cursor {
  id: string;
  name: string;
  version: string;
  anchor: number;
  head: number;
  site?: string;
  gone?: boolean;
}

export type WatchEvent =
  | { type: "reset"; data: Snapshot }
  | { type: "change"; data: ChangeEvent }
  | { type: "status"; data: Status }
  | { type: "cursor"; data: Cursor };

/** Texts and offsets are the range's own. `from` is where the range starts in the whole text at `version`. */
export type RangeEvent =
  | { type: "reset"; data: Snapshot & { from: number } }
  | { type: "change"; data: ChangeEvent & { from: number } }
  | { type: "status"; data: Status & { from: number } };

export interface Passage {
  from: number;
  to: number;
  author: string;
  agent?: boolean;
  overlap?: boolean;
}

export interface NamedVersion {
  name: string;
  version: string;
  author: string;
}

export interface Redline {
  changes: { at: number; deleted?: string; inserted?: string }[] | null;
}

export interface Me {
  name: string;
  role: "reader" | "editor" | "agent" | "administrator";
  secure: boolean;
  real_name?: string;
  /** The author of this caller's edits. */
  author?: string;
  /** Given if the request named a `doc`. */
  may_edit?: boolean;
}

/** Lets a name or a group have one document. The ID is the caller's choice, and cannot be used again. */
export interface Share {
  id: string;
  name?: string;
  group?: string;
  role: "reader" | "editor";
}

export interface Node {
  site: string;
  url: string;
}

export interface ClusterView {
  site: string;
  ready: boolean;
  sites: { name: string; up: boolean; rtt_ms: number; lag_ms: number; nodes: { name: string; up: boolean }[] | null }[];
}

export interface Usage {
  day: string;
  limit: number;
  spent: number;
  held: number;
  stale: boolean;
  sites: { name: string; spent: number }[] | null;
  agents: { name: string; spent: number }[] | null;
}

/** An answer other than success. After a 4xx nothing was applied or charged. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    readonly code: string,
    detail: string,
  ) {
    super(detail);
  }
}

/** Whether asking again, here or elsewhere, would get the same answer. */
export const isRefusal = (error: unknown): error is Problem => error instanceof Problem && error.status < 500;

/** Whether the cluster can make nothing of a version: it is too old, was given up, or came from a cluster before this one. */
export const isUnknownVersion = (error: unknown) => isRefusal(error) && (error.status === 410 || error.status === 400);
