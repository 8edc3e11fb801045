// Finding documents by their words (docs/guides/search.md).
import type * as rest from "../api/rest";

export type Hit = rest.Hit;
/** If it is `partial`, some documents are still to be indexed. A page may be short and still have a `next`. */
export type Hits = rest.FindAnswer;

export interface SearchOptions {
  matter?: string;
  /** The `next` of the page before. */
  after?: string;
  limit?: number;
}

export type NeedsPage = rest.ListAnswer;

export interface NeedsOptions extends SearchOptions {
  /** Who the caller is, without security. */
  author?: string;
}
