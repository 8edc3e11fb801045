// The turns of a negotiation (docs/negotiation.md).

import type * as rest from "../api/rest";
import { docPath, idInPath } from "./path";
import type { Requests } from "./requests";
import type { Suggestion } from "./review";

/** What a person should know of their last answer before a turn is tracked against it. */
export type Caution = Pick<Received, "unmarked" | "warning">;

/** `suggestions` includes those that are `untracked`. */
export type Received = rest.ReplyCounts & { same_text?: boolean };

export interface Turn extends rest.Turn {
  /** What it was tracked against. */
  against: "import" | "none" | "reply";
}

export interface Turns extends rest.TurnsAnswer {
  /** Oldest first. */
  turns: Turn[];
}

export interface TurnTerms extends Pick<rest.TurnRequest, "as" | "against" | "force"> {
  /** The name under which our changes are tracked. */
  as: string;
  /** `import` if the imported file was theirs, or `none` for a first draft of our own. */
  against?: "import" | "none";
}

/** The tracked changes and the comments of the file that a turn would be. */
export interface TurnPreview extends Omit<rest.PreviewAnswer, "overruled">, Partial<Pick<rest.PreviewAnswer, "overruled">> {
  /** An object reads as U+FFFC. With `format`, only the formatting changes. */
  changes: (rest.SentChange & { part?: Suggestion["part"] })[];
}

/** One document's negotiation. Every request is repeated, at any site, until it has a definite answer, and takes effect once. */
export class Negotiation {
  constructor(
    private client: Requests,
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

  /** Compares the agreed text with their last file, which must have come. */
  compare(signal?: AbortSignal): Promise<TurnPreview & Pick<Received, "same_text">> {
    return this.client.call(`${docPath(this.doc)}/next-turn`, { query: { force: true } }, signal);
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
  recognise(file: Blob, signal?: AbortSignal): Promise<rest.Recognised> {
    return this.client.call<rest.Recognised>(`${docPath(this.doc)}/which-turn`, { method: "POST", body: file }, signal);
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
