// The turns of a negotiation (docs/negotiation.md).

import type { Client } from "./client";
import { docPath, idInPath } from "./path";
import type { Recognised, ReplyCounts } from "./rest";
import type { Suggestion } from "./review";

/** What a person should know of their last answer before a turn is tracked against it. */
export type Caution = Pick<ReplyCounts, "unmarked" | "warning">;

/** `suggestions` includes those that are `untracked`. */
export interface Received extends Caution {
  suggestions: number;
  untracked: number;
  comments: number;
}

export interface Turn {
  id: string;
  version: string;
  time: string;
  by: string;
  as: string;
  /** What it was tracked against. */
  against: "import" | "none" | "reply";
  replies: (Received & { id: string; time: string; by: string })[];
}

export interface Turns {
  /** Oldest first. */
  turns: Turn[];
  /** No reply has come yet, so a turn must say what it is `against`. */
  needs_against: boolean;
  /** The document came from a Word file. */
  imported: boolean;
}

export interface TurnTerms {
  /** The name under which our changes are tracked. */
  as: string;
  /** `import` if the imported file was theirs, or `none` for a first draft of our own. */
  against?: "import" | "none";
  /** Even if a conflict or an item to check is open. */
  force?: boolean;
}

/** The tracked changes and the comments of the file that a turn would be. */
export interface TurnPreview extends Caution {
  version: string;
  /** An object reads as U+FFFC. With `format`, only the formatting changes. */
  changes: {
    author: string;
    ours: boolean;
    old: string;
    new: string;
    before: string;
    after: string;
    part?: Suggestion["part"];
    format?: boolean;
  }[];
  /** Some changes are left out. */
  cut: boolean;
  comments: { author: string; text: string; quote: string; replies: { author: string; text: string }[] }[];
  /** Their undecided changes that go out as rejected by us, since we have changed or moved their words. */
  overruled?: { author: string; text: string; outdated: boolean }[];
  /** Counts our undecided suggestions and our internal comments. */
  withheld: { suggestions: number; comments: number };
}

/** One document's negotiation. Every request is repeated, at any site, until it has a definite answer, and takes effect once. */
export class Negotiation {
  constructor(
    private client: Client,
    private doc: string,
    private author?: string,
  ) {}

  turns(signal?: AbortSignal): Promise<Turns> {
    return this.client.call(`${docPath(this.doc)}/turns`, { query: { fresh: true, limit: 1000 } }, signal);
  }

  /** Records nothing. It throws `unsettled` as `send` would. */
  preview(terms: TurnTerms, signal?: AbortSignal): Promise<TurnPreview> {
    return this.client.call(`${docPath(this.doc)}/next-turn`, { query: { ...terms } }, signal);
  }

  /** Records that a version goes to the other side: that of a preview, or else the present one. */
  send(terms: TurnTerms & { version?: string }, signal?: AbortSignal): Promise<{ id: string; version: string }> {
    const body = { ...terms, id: this.client.nextID(), author: this.author };
    return this.client.write(this.doc, "turns", { body, namesEarlierVersion: true }, signal);
  }

  file(turn: string, signal?: AbortSignal): Promise<Blob> {
    return this.client.file(`${docPath(this.doc)}/turns/${idInPath(turn)}/docx`, {}, signal);
  }

  /** The ID of the turn that a file says it answers. One that does not say may be any file at all. */
  async whichTurn(file: Blob, signal?: AbortSignal): Promise<string | undefined> {
    const { turn, how } = await this.recognise(file, signal);
    return how === "mark" ? turn : undefined;
  }

  /** Is `whichTurn` with how that was told, and whether it is the very file that we sent. */
  recognise(file: Blob, signal?: AbortSignal): Promise<Recognised> {
    return this.client.call<Recognised>(`${docPath(this.doc)}/which-turn`, { method: "POST", body: file }, signal);
  }

  /** Makes suggestions of the changes in their file. `force` takes even one that does not seem to be a reply. */
  receive(turn: string, file: Blob, force = false, signal?: AbortSignal): Promise<Received> {
    return this.reply(turn, file, { force }, signal);
  }

  /** Is `receive` for a file that was refused as `unsettled`: it seems to be old, or lacks undecided changes that came in another. */
  receiveInstead(turn: string, file: Blob, force = false, signal?: AbortSignal): Promise<Received> {
    return this.reply(turn, file, { force, replace: true }, signal);
  }

  private reply(turn: string, file: Blob, terms: { force: boolean; replace?: boolean }, signal?: AbortSignal): Promise<Received> {
    const query = { id: this.client.nextID(), author: this.author, ...terms };
    return this.client.write(this.doc, `turns/${idInPath(turn)}/reply`, { query, body: file }, signal);
  }
}
