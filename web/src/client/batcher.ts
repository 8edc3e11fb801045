import { type Ack, type Edit, isFinal, Problem } from "../api/protocol";
import { type Link, own } from "./link";
import { docPath } from "./path";

// Edits that are made in one turn of the event loop share a request. Beyond that they are pooled only
// when they crowd: while manyInFlight are unanswered, requests leave gapMs apart.
const manyInFlight = 8;
const gapMs = 2;
const mostEdits = 1000;
/** The size, in UTF-16 units of JSON, from which an edit goes alone. A full batch of smaller ones fits in a request. */
const largeEdit = 4096;

type Result = Ack & { status: number; code: string; detail: string; cap?: string };

interface Pooled {
  doc: string;
  edit: Edit;
  resolve(ack: Ack | Promise<Ack>): void;
  reject(error: unknown): void;
}

/** Carries edits to the node in use, several in a request when it can. */
export class Batcher {
  private waiting: Pooled[] = [];
  private inFlight = 0;
  private sentAt = -Infinity;

  constructor(private link: () => Link) {}

  /** Makes one attempt at an edit. */
  async send(doc: string, edit: Edit): Promise<Ack> {
    if (own(() => JSON.stringify(edit)).length >= largeEdit) return this.alone(doc, edit);
    const untilNext = this.sentAt + gapMs - performance.now();
    if (this.waiting.length === 0) {
      if (this.inFlight >= manyInFlight && untilNext > 0) setTimeout(() => this.flush(), untilNext);
      else queueMicrotask(() => this.flush());
    }
    this.inFlight++;
    try {
      return await new Promise<Ack>((resolve, reject) => this.waiting.push({ doc, edit, resolve, reject }));
    } finally {
      this.inFlight--;
    }
  }

  private alone(doc: string, edit: Edit): Promise<Ack> {
    return this.link().json(`${docPath(doc)}/edits`, { body: edit });
  }

  private flush(): void {
    this.sentAt = performance.now();
    while (this.waiting.length > 0) void this.post(this.waiting.splice(0, mostEdits));
  }

  private async post(batch: Pooled[]): Promise<void> {
    const sendEachAlone = () => batch.forEach(({ doc, edit, resolve }) => resolve(this.alone(doc, edit)));
    if (batch.length === 1) return sendEachAlone();
    try {
      const edits = batch.map(({ doc, edit }) => ({ ...edit, doc }));
      const { results } = await this.link().json<{ results: Result[] }>("/v1/edits", { body: { edits } });
      if (results.length !== batch.length) throw new Error(`${results.length} results for ${batch.length} edits`);
      results.forEach(({ status, code, detail, cap, ...ack }, i) => {
        if (status < 300) batch[i].resolve(ack);
        else batch[i].reject(new Problem(status, code, detail, 0, cap));
      });
    } catch (error) {
      // An older node has no batches, for one.
      if (isFinal(error)) sendEachAlone();
      else for (const { reject } of batch) reject(error);
    }
  }
}
