import type { Node } from "../api/protocol";

// A node that has died, frozen or been cut off closes no connection, so a request cannot tell it from a slow one by waiting.
// When one is overdue, its node is asked whether it is ready. After a head start the other nodes are asked too, one by one.
// The request is given up only if one of them answers first. So nothing is sent twice when the whole cluster is slow, or our own line is.

/** It is longer than an edit takes between any two sites. */
export const overdueMs = 250;
/** It is just over the time between a watch's statuses. */
export const overdueInWatchMs = 550;

const leastHeadStartMs = 150;
/** It lets a near node answer before a far one is asked. */
const staggerMs = 50;
/** The longest wait for an answer, and so the longest head start. */
const askForMs = 2000;
/** How long a node that has answered late keeps its longer head start. */
const rememberMs = 30_000;

/** Ends a request whose node was slower than another to say that it is ready. */
export class Overtaken extends Error {
  constructor(
    loser: Node,
    readonly winner: Node,
  ) {
    super(`${loser.url} is silent or not ready, and ${winner.url} is ready`);
  }
}

interface Known {
  heardAt: number;
  /** Large requests, behind which a question would queue. */
  sending: number;
  race?: Promise<Node | undefined>;
  slowest?: { ms: number; at: number };
}

export class Lookout {
  private known = new Map<string, Known>();

  constructor(private nodes: () => Node[]) {}

  /** Notes that a node has done what a request asked. That spares it the question. */
  heard(node: Node): void {
    this.of(node).heardAt = performance.now();
  }

  /** Has a node not judged while a large request may still be on its way. Call the result when the wait for its answer ends. */
  sending(node: Node, ms: number): () => void {
    if (ms <= overdueMs) return () => {};
    let counted = 1;
    const sent = () => {
      clearTimeout(timer);
      this.of(node).sending -= counted;
      counted = 0;
    };
    const timer = setTimeout(sent, ms);
    this.of(node).sending++;
    return sent;
  }

  /** Gives a better node than one that has left a request overdue, if there is one. All who ask meanwhile share one verdict. */
  async judge(suspect: Node): Promise<Node | undefined> {
    const others = this.nodes().filter((node) => node.url !== suspect.url);
    if (others.length === 0 || this.wasHeard(suspect)) return undefined;
    others.sort((a, b) => Number(b.site === suspect.site) - Number(a.site === suspect.site));
    const known = this.of(suspect);
    return (known.race ??= this.race(suspect, others).finally(() => (known.race = undefined)));
  }

  private race(suspect: Node, others: Node[]): Promise<Node | undefined> {
    return new Promise((resolve) => {
      const runners = [suspect, ...others];
      let [asked, failed, ended] = [0, 0, false];
      let timer: ReturnType<typeof setTimeout> | undefined;
      const end = (winner?: Node) => {
        ended = true;
        clearTimeout(timer);
        resolve(this.wasHeard(suspect) ? undefined : winner);
      };
      const askNext = () => {
        clearTimeout(timer);
        if (ended || this.wasHeard(suspect) || failed === runners.length) return end();
        if (asked === runners.length) return;
        const node = runners[asked++];
        timer = setTimeout(askNext, node === suspect ? this.headStartMs(node) : staggerMs);
        void this.ask(node, node === suspect).then((isReady) => (isReady ? end(node) : ++failed === asked && askNext()));
      };
      askNext();
    });
  }

  /** It outlasts its race, to learn whether the node was only slow. A suspect is cleared by any answer but a refusal, since a proxy may hide the route. */
  private async ask(node: Node, isSuspect: boolean): Promise<boolean> {
    const began = performance.now();
    try {
      const response = await fetch(new URL("/readyz?prompt=true", node.url), { cache: "no-store", signal: AbortSignal.timeout(askForMs) });
      void response.arrayBuffer().catch(() => {});
      if (!response.ok && (!isSuspect || response.status >= 500)) return false;
    } catch {
      return false;
    }
    this.heard(node);
    const at = performance.now();
    if (isSuspect && at - began > this.slowestMs(node)) this.of(node).slowest = { ms: at - began, at };
    return true;
  }

  private slowestMs(node: Node): number {
    const { slowest } = this.of(node);
    return slowest && performance.now() - slowest.at < rememberMs ? slowest.ms : 0;
  }

  private headStartMs(node: Node): number {
    return Math.min(Math.max(2 * this.slowestMs(node), leastHeadStartMs), askForMs);
  }

  private wasHeard(node: Node): boolean {
    const known = this.of(node);
    return known.sending > 0 || performance.now() - known.heardAt < overdueMs;
  }

  private of({ url }: Node): Known {
    if (!this.known.has(url)) this.known.set(url, { heardAt: -Infinity, sending: 0 });
    return this.known.get(url)!;
  }
}
