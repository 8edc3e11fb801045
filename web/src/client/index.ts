// The TypeScript client's public names. Client is enough for a program; Session and Sync keep a live view for a person.
export { Client, newTypist, newWriter, type RangeOptions, type WordExport } from "./client";
export type { DocEvent, EventOptions, EventPage, Followed } from "./follow";
export * from "./negotiation";
export * from "../api/protocol";
export type * as rest from "../api/rest";
export type { Page } from "./requests";
export * from "./review";
export type { Hit, Hits, NeedsOptions, NeedsPage, SearchOptions } from "./search";
export * from "../api/structure";
export { type Host, Session } from "./session";
export type { Held } from "../sync/held";
export type { SetAside } from "../sync/set-aside";
export { type Draft, Sync } from "../sync/sync";
