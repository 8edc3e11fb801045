import { isFinal, isUnknownVersion, type Node, Problem } from "../api/protocol";
import { type Lookout, overdueMs, Overtaken } from "./lookout";
import { explainIfTooOld, pathToSend } from "./releases";

/** `afterOwn` is an `after` that the client has added by itself, to read its own writes. */
export type Query = Record<string, string | number | boolean | undefined>;

export interface Call {
  method?: string;
  query?: Query;
  /** Sent as JSON, unless it is a file. */
  body?: unknown;
  /** How long the node may stay silent. */
  patienceMs?: number;
  /** From when a silence between two events is a reason to look for a better node. */
  overdueMs?: number;
  keepalive?: boolean;
  /** The `version` in the answer to this write is from before it. */
  namesEarlierVersion?: boolean;
  /** Is called if the answer's header says that the site is stale. */
  onStale?: () => void;
  headers?: Record<string, string>;
  /** Is given the answer's ETag, if it has one. */
  onETag?: (etag: string) => void;
  /** Is given the line that ends a whole answer, if its header names one. */
  onEndMark?: (mark: string) => void;
}

/** A node answers every request within 5 seconds. */
const answerMs = 6000;
/** A whole file has this long to go either way. */
const fileMs = 120_000;
/** A node allows a body 4 seconds for each 256 KB, and is rightly silent meanwhile. */
const bytesPerMs = (256 * 1024) / 4000;

type Body = string | Blob | undefined;

/** Carries an error of the program's own through an attempt. Another node would not mend it. */
export class OwnError extends Error {}

/** Runs the program's own code, such as a callback, within an attempt. */
export function own<T>(work: () => T): T {
  try {
    return work();
  } catch (cause) {
    throw new OwnError("", { cause });
  }
}

const encode = (body: unknown): Body => (body === undefined || body instanceof Blob ? body : own(() => JSON.stringify(body)));

function sendingMs(body: Body = ""): number {
  return (typeof body === "string" ? new TextEncoder().encode(body).length : body.size) / bytesPerMs;
}

/** The fetch of Node.js 20 never settles a read that is aborted just as its socket closes, so no wait may count on it. */
function unlessAborted<T>(work: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort, { once: true });
    if (signal.aborted) abort();
    void work.then(resolve, reject).finally(() => signal.removeEventListener("abort", abort));
  });
}

/** The way to one node, for as long as it is the one in use. */
export class Link {
  constructor(
    readonly node: Node,
    private credential: string | undefined,
    private signal?: AbortSignal,
    private lookout?: Lookout,
  ) {}

  /** Makes one request. It throws a Problem for any answer but success. */
  async json<T>(path: string, call: Call = {}): Promise<T> {
    const { afterOwn, ...query } = call.query ?? {};
    if (afterOwn) {
      return this.json<T>(path, { ...call, query: { after: afterOwn, ...query } }).catch((error: unknown) => {
        if (!isUnknownVersion(error) || query.after) throw error;
        // A restore may have given that version up. A fresh read has whatever is left of those writes.
        return this.json(path, { ...call, query: { ...query, fresh: true } });
      });
    }
    let text = "";
    for await (const part of this.stream(path, call)) text += part;
    return text === "" ? (undefined as T) : JSON.parse(text);
  }

  /**
   * Gives a whole answer of lines, such as the ledger, the audit log or a CSV file. Behind a proxy, one that was cut short can
   * look like one that ended, so it asks for an end mark, and takes that off. A node of release 0.3 announces none.
   */
  async lines(path: string, call: Call = {}): Promise<string> {
    let [text, end] = ["", ""];
    const marked: Call = { ...call, query: { ...call.query, end_mark: true }, onEndMark: (mark) => (end = `${mark}\n`) };
    for await (const part of this.stream(path, marked)) text += part;
    if (!text.endsWith(end)) throw new Error(`The download from ${this.node.url} broke off. Try again.`);
    return text.slice(0, text.length - end.length);
  }

  /** Yields the answer as it arrives. Patience runs out only on silence, so a slow line can still fetch 3 MB. */
  async *stream(path: string, call: Call = {}, signal?: AbortSignal): AsyncGenerator<string> {
    const stop = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const allow = (ms: number) => {
      clearTimeout(timer);
      timer = setTimeout(() => stop.abort(new Error(`${this.node.url} does not answer`)), ms);
    };
    const ended = this.orLeaving(stop.signal, signal);
    try {
      const body = encode(call.body);
      allow((call.body instanceof Blob ? fileMs : answerMs) + sendingMs(body));
      const response = await this.unlessOvertaken(unlessAborted(this.request(path, call, body, ended), ended), overdueMs, body);
      const reader = response.body?.getReader();
      const decoder = new TextDecoder();
      // No node is judged midway: the question would queue behind the answer on a slow line, and what has come would be thrown away.
      let dueMs: number | undefined;
      while (reader) {
        allow(call.patienceMs ?? answerMs);
        const part = unlessAborted(reader.read(), ended);
        const { done, value } = await (dueMs ? this.unlessOvertaken(part, dueMs) : part);
        if (done) return;
        const text = decoder.decode(value, { stream: true });
        dueMs = text.endsWith("\n") ? call.overdueMs : undefined;
        yield text;
      }
    } catch (error) {
      throw isFinal(error) ? error : (stop.signal.reason ?? error);
    } finally {
      clearTimeout(timer);
      stop.abort();
    }
  }

  /** A node is rightly silent while it writes a file, so it is asked meanwhile whether it lives. */
  async file(path: string, call: Call = {}, signal?: AbortSignal): Promise<Blob> {
    const stop = new AbortController();
    const ended = this.orLeaving(AbortSignal.timeout(fileMs), stop.signal, signal);
    const ask = () => this.stream("/healthz", { method: "HEAD" }, ended).next();
    const timer = setInterval(() => ask().catch((error) => error instanceof Problem || stop.abort(error)), answerMs / 3);
    try {
      const body = encode(call.body);
      const answering = this.unlessOvertaken(unlessAborted(this.request(path, call, body, ended), ended), overdueMs, body);
      const response = await answering.finally(() => clearInterval(timer));
      return await unlessAborted(response.blob(), ended);
    } finally {
      stop.abort();
    }
  }

  /** Waits for a part of an answer, unless that is late and another node is quicker to say that it is ready. */
  private unlessOvertaken<T>(part: Promise<T>, dueMs: number, sent?: Body): Promise<T> {
    const { lookout, node } = this;
    if (!lookout) return part;
    return new Promise((resolve, reject) => {
      let hasEnded = false;
      const doubt = async () => {
        const winner = await lookout.judge(node);
        if (winner) reject(new Overtaken(node, winner));
        else if (!hasEnded) timer = setTimeout(doubt, overdueMs);
      };
      let timer = setTimeout(doubt, dueMs);
      const answered = lookout.sending(node, sendingMs(sent));
      void part.then(resolve, reject).finally(() => {
        hasEnded = true;
        clearTimeout(timer);
        answered();
      });
    });
  }

  private orLeaving(...signals: (AbortSignal | undefined)[]): AbortSignal {
    return AbortSignal.any([this.signal, ...signals].filter((s) => s !== undefined));
  }

  private async request(path: string, call: Call, body: Body, signal: AbortSignal): Promise<Response> {
    const sent = pathToSend(path, call);
    const response = await fetch(this.url(sent, call.query), {
      method: call.method ?? (body ? "POST" : "GET"),
      headers: {
        ...(this.credential && { Authorization: `Bearer ${this.credential}` }),
        ...(typeof body === "string" && { "Content-Type": "application/json" }),
        ...call.headers,
      },
      body,
      cache: "no-store",
      keepalive: call.keepalive,
      signal,
    });
    if (!response.ok) throw explainIfTooOld(await toProblem(response), sent);
    this.lookout?.heard(this.node);
    if (response.headers.get("Quillmesh-Stale") === "true") own(() => call.onStale?.());
    const endMark = response.headers.get("Quillmesh-End-Mark");
    if (endMark) call.onEndMark?.(endMark);
    // A proxy that compresses marks an ETag as weak. A node of release 0.3 takes it back only without that mark.
    const etag = response.headers.get("ETag")?.replace(/^W\//, "");
    if (etag) own(() => call.onETag?.(etag));
    return response;
  }

  private url(path: string, query: Query = {}): URL {
    const url = new URL(path, this.node.url);
    for (const [name, value] of Object.entries(query)) if (value !== undefined) url.searchParams.set(name, String(value));
    return url;
  }
}

async function toProblem(response: Response): Promise<Problem> {
  const body = await response.json().catch(() => ({}));
  const retryAfterMs = Number(response.headers.get("Retry-After")) * 1000 || 0;
  return new Problem(
    response.status,
    body.code ?? "unknown",
    body.detail ?? `The server answered ${response.status}.`,
    retryAfterMs,
    body.cap,
  );
}
