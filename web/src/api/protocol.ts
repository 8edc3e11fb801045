// The shapes of the HTTP API (docs/api.md). Every offset here counts code points.

import type * as rest from "./rest";
import type { Slice, StructureOperation } from "./structure";

export interface Patch extends Omit<rest.StructurePatch, "slice"> {
  /** In an edit of structure, this or `copy` may take the place of `insert`. */
  slice?: Slice;
}

/** How an edit meets the changes that its author has not seen: see docs/review.md. */
export type Mode = "merge" | "suggest" | "if_unchanged";

export interface Edit extends Omit<rest.StructureRequest, "patches" | "operations"> {
  patches: Patch[];
  mode?: Mode;
  /** These make it an edit of structure: see docs/structure.md. */
  operations?: StructureOperation[];
}

/** Where an edit is sent, within its document. */
export const routeOf = ({ operations, undo, patches }: Pick<Edit, "operations" | "undo" | "patches">) =>
  operations || undo || patches.some(({ slice, copy }) => slice || copy) ? "structure" : "edits";

/** Begins the part of an ID that names a typist: see `newTypist`. */
export const typistMark = "/~typist/";

export const isTypist = (writer: string) => writer.includes(typistMark);

/** An edit by quotation. `old` must occur once in the text at `base`, or once between `from` and `to`. */
export interface Replacement extends rest.ReplaceRequest {
  mode?: Mode;
}

export interface Ack extends rest.StructureAck {
  /** Only `applied` has changed the text. The others mean that a suggestion was recorded. */
  state: "applied" | "pending" | "outdated" | "rejected";
}

export type Snapshot = Pick<Reading, "version" | "text">;

export type Status = Pick<Reading, "version" | "stale" | "staleness_ms">;

export type Reading = rest.ReadAnswer;

export interface WatchedEdit {
  id?: string;
  /** In the place of `id`, the suggestion or comment that an edit without patches is about. */
  subject?: string;
  act?: string;
  patches: Patch[] | null;
  /** What else it changed. */
  structure?: boolean;
  suggestions?: boolean;
  comments?: boolean;
}

/** Whether it is the sum of any number of edits, of which nothing more is known. */
export const isCatchUp = ({ id, subject, act }: WatchedEdit) => !id && !subject && !act;

export interface ChangeEvent {
  version: string;
  edits: WatchedEdit[];
}

export interface CatchUpRequest extends Pick<rest.CatchUpRequest, "since" | "after"> {
  /** The client's edits that `since` lacks, exactly as they were sent. */
  own: Edit[];
}

/** Three lists of patches that lead, in this order, from `since` to `version`. */
export type CatchUp = Omit<rest.CatchUpAnswer, "stale">;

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

export type Passage = rest.Passage;

export type NamedVersion = rest.Dated;

export type Redline = Omit<rest.RedlineAnswer, "stale">;

export interface Me extends Omit<rest.MeAnswer, "docs"> {
  /** The names, and the prefixes that end in *, that the role covers. */
  docs?: string[];
  role: "reader" | "editor" | "agent" | "administrator";
}

/** A line of the list of documents. */
export type Listed = rest.ListedDocument;

/** Lets a name or a group have one document. The ID is the caller's choice, and cannot be used again. */
export interface Share extends rest.ShareRequest {
  id: string;
  role: "reader" | "suggester" | "editor";
}

/** A document named `acme.lease` is in the matter `acme`, until it is refiled. */
export type Matter = rest.ListedMatter;

export type MatterSettings = rest.MatterSettings;

export type Filing = rest.FilingAnswer;

export type Waiting = rest.WaitingAnswer;

export type Cap = rest.ListedCap;

export type Price = rest.Price;

export type ModelPrices = rest.ModelPrices;

export type SpendRow = rest.SpendAnswer["rows"][number];

/** The ETag of a matter that does not exist, and of the filing of a document that has never been refiled. */
export const neverSet = '"0"';

export type Node = Required<Pick<rest.Member, "site" | "url">> & Pick<rest.Member, "public_url">;

export type ClusterView = rest.ClusterAnswer;

export type Usage = rest.UsageAnswer;

/** Keeps names and groups out of some documents. Its ID is the caller's choice, and cannot be used again. */
export interface Wall extends rest.WallRequest {
  id: string;
  by?: string;
}

/** How far a wall or a revocation has got. */
export type Spread = Pick<rest.SpreadAnswer, "waiting">;

/** An answer other than success. After a 4xx nothing was applied or charged, unless it is an `Uncertain`. */
export class Problem extends Error {
  constructor(
    readonly status: number,
    readonly code: string,
    detail: string,
    /** How long the node asks to be left alone. */
    readonly retryAfterMs = 0,
    /** The ID of the cap that refused it. */
    readonly cap?: string,
  ) {
    super(detail);
  }
}

/** Sends the very same write again, and gives its answer. */
export type Retry = (signal?: AbortSignal) => Promise<unknown>;

/**
 * A refusal of a write, after an attempt that got no definite answer and may yet be applied. To find out, send the
 * same write again under the same `id`. Under a new one it could be applied and charged twice.
 */
export class Uncertain extends Problem {
  readonly uncertain = true;

  constructor(
    refusal: Problem,
    readonly id?: string,
    readonly retry?: Retry,
  ) {
    super(refusal.status, refusal.code, `${refusal.message} (an earlier attempt got no answer, and may still be applied)`, 0, refusal.cap);
  }
}

/** A write that was aborted after an attempt which may yet be applied. It has the name and the message of the signal's reason. */
export class GivenUp extends Error {
  readonly uncertain = true;

  constructor(
    reason: unknown,
    readonly id: string | undefined,
    readonly retry: Retry,
  ) {
    super(reason instanceof Error ? reason.message : String(reason), { cause: reason });
    if (reason instanceof Error) this.name = reason.name;
  }
}

/** Whether this is a 4xx, after which the client does not try again by itself. It may be an `Uncertain`. */
export const isFinal = (error: unknown): error is Problem => error instanceof Problem && error.status < 500;

/**
 * Whether nothing was applied or charged, so that the request may be made afresh under a new ID.
 * That is not so after `id_reused`: what was applied under the ID may be this very write.
 */
export const isRefusal = (error: unknown): error is Problem =>
  isFinal(error) && !(error instanceof Uncertain) && error.code !== "id_reused";

/** Whether the cluster can make nothing of a version: it is too old, was given up, or came from a cluster before this one. */
export const isUnknownVersion = (error: unknown) => isFinal(error) && (error.status === 410 || error.status === 400);
