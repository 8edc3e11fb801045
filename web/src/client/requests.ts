import type { Reading } from "../api/protocol";
import type { Call, Query } from "./link";

export interface Page<T> {
  /** The same for all the pages of a document's list. */
  version: string;
  items: T[];
  next?: string;
}

/** What `Review` and `Negotiation` need of a `Client`, which says what each method does. */
export interface Requests {
  afterOwnWrites(doc: string): Query;
  call<T>(path: string, call?: Call, signal?: AbortSignal): Promise<T>;
  file(path: string, query: Query, signal?: AbortSignal): Promise<Blob>;
  items<T>(path: string, key: string, query?: Query, signal?: AbortSignal, onStale?: () => void): AsyncGenerator<T>;
  nextID(): string;
  pages<T>(path: string, key: string, query?: Query, signal?: AbortSignal, onStale?: () => void): AsyncGenerator<Page<T>>;
  read(doc: string, options: { to: number; fresh: boolean }): Promise<Reading>;
  write<T extends object = { version: string }>(doc: string, route: string, call: Call, signal?: AbortSignal): Promise<T>;
}
