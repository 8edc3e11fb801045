import { isRefusal, type Session } from "../client";
import { pause } from "../client/client";
import type { Change } from "../sync/change";
import { movePosition } from "../view/positions";
import type { Command, Operation } from "./protocol";

/** Operations that are on their way, under one edit ID. */
interface Batch {
  id: string;
  operations: Operation[];
  saved?: boolean;
  /** The stream has carried it back, or has had time to. */
  arrived?: boolean;
}

const mostOperations = 1000;
/** An edit that is inside a catch-up never comes back by its ID. */
const echoMs = 3000;

/** Text that is typed at the end of a range looks like the character before it, so the range takes it in. */
export function moveOperations(operations: readonly Operation[], changes: readonly Change[]): void {
  for (const operation of operations) {
    const isText = operation.op === "format";
    operation.from = movePosition(operation.from, changes, isText ? 1 : -1);
    operation.to = Math.max(operation.from, movePosition(operation.to, changes, isText ? 1 : -1));
  }
}

/**
 * The person's formatting, from when it is shown until the cluster's answers have it. It is sent in order, and only
 * while all typing is saved, because unsaved text has no offsets.
 */
export class PendingOperations {
  private waiting: Operation[] = [];
  private sent: Batch[] = [];
  private sending = false;

  constructor(
    private session: Session,
    private refused: (error: Error) => void,
  ) {}

  get unsaved(): boolean {
    return this.sending || this.sent.some((batch) => !batch.saved && !batch.arrived);
  }

  /** Whether the session's version has them all. */
  get isInText(): boolean {
    return !this.sending && this.sent.every((batch) => batch.arrived);
  }

  /** All of them, oldest first, in the view's positions. */
  get operations(): Operation[] {
    return [...this.sent.flatMap((batch) => batch.operations), ...this.waiting];
  }

  add(operations: readonly Operation[]): void {
    for (const operation of operations) this.waiting.push({ ...operation });
    if (!this.sending) void this.sendAll();
  }

  follow(changes: readonly Change[]): void {
    moveOperations(this.operations, changes);
  }

  /** Forgets those that have not been sent, whose positions mean nothing in a new text. */
  clear(): void {
    this.waiting = [];
    this.sent = [];
  }

  heard(id: string | undefined): void {
    for (const batch of this.sent) batch.arrived ||= batch.id === id;
  }

  /** Call it when asking for the structure. Its result forgets the operations that the answer includes. */
  asking(): () => void {
    const included = this.sent.filter((batch) => batch.arrived);
    return () => (this.sent = this.sent.filter((batch) => !included.includes(batch)));
  }

  /** Sends a command whose offset is at the session's version. */
  command(command: Command & { at?: number }): Promise<void> {
    return this.post([], [command]);
  }

  private async sendAll(): Promise<void> {
    const { session } = this;
    this.sending = true;
    await pause(0); // The session may not yet have the keystroke that led here.
    while (this.waiting.length > 0) {
      // A batch's base must have the one before it, or the two would be concurrent and either might win.
      const ready = session.sync.settled && !session.sync.adrift && this.sent.every((batch) => batch.arrived);
      await (ready ? this.send(this.waiting.splice(0, mostOperations)) : pause(20));
    }
    this.sending = false;
  }

  private async send(operations: Operation[]): Promise<void> {
    const { sync } = this.session;
    const effective = operations.filter(({ op, from, to }) => op === "paragraph" || from < to);
    const inOffsets = effective.map((operation) => ({
      ...operation,
      from: sync.toOffset(operation.from),
      to: sync.toOffset(operation.to),
    }));
    if (effective.length > 0) await this.post(effective, inOffsets);
  }

  /** Repeats the request until it is answered. `shown` is what the view shows for it meanwhile. */
  private async post(shown: Operation[], operations: object[]): Promise<void> {
    const { client, doc, sync, author } = this.session;
    const batch: Batch = { id: client.nextID(), operations: shown };
    this.sent.push(batch);
    try {
      await client.call(`/v1/docs/${doc}/structure`, { body: { id: batch.id, base: sync.version, author, operations } });
      batch.saved = true;
      setTimeout(() => (batch.arrived = true), echoMs);
    } catch (error) {
      if (!isRefusal(error)) throw error;
      this.sent = this.sent.filter((other) => other !== batch);
      this.refused(error);
    }
  }
}
