// What has changed across all documents (docs/guides/events.md).
import type * as rest from "../api/rest";
import type { Query } from "./link";

/** One or more changes of a kind to a document, or a `reset`: list the documents again. Events may repeat, and come in any order. */
export type DocEvent = rest.Event;
export type EventPage = rest.EventsAnswer;

export interface EventOptions {
  /** A cursor. Without one, events start now. */
  after?: string;
  kinds?: ("created" | "changed" | "comment" | "suggestion" | "decision" | "turn" | "erased")[];
  matter?: string;
  /** Only comments that mention the caller. */
  toMe?: boolean;
  /** Only the matters whose teams have the caller. With `toMe`, either. */
  myTeams?: boolean;
  /** Who the caller is, without security. */
  author?: string;
  limit?: number;
}

/** What arrived together on a stream. */
export interface Followed {
  events: DocEvent[];
  /** Keep it once these events are dealt with. It may be from before some of them. */
  cursor: string;
  stale: boolean;
}

export function eventQuery({ kinds, toMe, myTeams, ...others }: EventOptions): Query {
  return { ...others, kinds: kinds?.join(","), to: toMe ? "me" : undefined, team: myTeams ? "me" : undefined };
}
