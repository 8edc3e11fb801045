// Two people change one sentence on a virtual clock, and the outcome is held to the law of journal/bugs/0.4/retyping.md.

import type { Conflict } from "../../src/client";
import type { ChangeEvent, Edit, Snapshot } from "../../src/client/protocol";
import { reactionMs } from "../../src/view/arrivals";
import { Typist } from "./typist";
import { type Plan, planOf, type Task, type WayName } from "./ways";

export type Listed = Pick<Conflict, "from" | "to" | "wordings"> & { cut?: boolean };

/** A document in a model, or at a real node. */
export interface Venue {
  /** How long after an edit is sent its own page hears of it, if the other page takes `linkMs`. */
  echoMs(linkMs: number): number;
  read(): Promise<Snapshot>;
  post(edit: Edit): Promise<void>;
  /** The event that brings an edit to a page that has `version`. */
  event(version: string, edit: Edit): ChangeEvent;
  conflicts(): Promise<Listed[]>;
}

export interface Entrant extends Task {
  way: WayName;
  startMs: number;
  /** The time from each key to the next. They are used in turn. */
  keyMs: number[];
}

export interface Race {
  text: string;
  linkMs: number;
  entrants: [Entrant, Entrant];
}

export interface Result {
  text: string;
  conflicts: Listed[];
  /** Whether someone chose their words by a click, when they had had time to see the other's. They then mean what they saw. */
  hadSeen: boolean;
  /** The edits that were only sent to make a conflict. */
  rivals: number;
}

const names = ["Ada", "Bo"];

export async function runRace({ linkMs, entrants }: Race, venue: Venue, log?: (line: string) => void): Promise<Result> {
  let now = -60_000;
  const agenda: { time: number; work: () => void }[] = [];
  const at = (time: number, work: () => void) => agenda.splice(agenda.findLastIndex((one) => one.time <= time) + 1, 0, { time, work });
  const snapshot = await venue.read();
  const pages = names.map((name) => ({ typist: new Typist(name, snapshot, () => now), version: snapshot.version }));
  entrants.forEach((entrant, i) => {
    const [{ typist }, { selected, keys }] = [pages[i], planOf(entrant.way, entrant)];
    typist.select(...selected);
    let time = entrant.startMs;
    for (const [k, key] of keys.entries()) {
      at(time, () => (key(typist), at(Math.max(now, typist.busyUntil), () => typist.hear())));
      time += entrant.keyMs[k % entrant.keyMs.length];
    }
  });

  const sent = new Set<Edit>();
  for (let next; (next = agenda.shift()); ) {
    now = next.time;
    next.work();
    log?.(`${now} ${pages.map(({ typist: { text, selection } }) => `${text.slice(0, selection.to)}|${text.slice(selection.to, Infinity)}`).join("   ")}`);
    for (const own of pages) {
      const edit = own.typist.sync.outgoing(true, own.typist.name);
      if (!edit || sent.has(edit)) continue;
      sent.add(edit);
      log?.(`   ${edit.id} on ${edit.base}: ${JSON.stringify(edit.patches)}`);
      await venue.post(edit);
      for (const page of pages) {
        at(now + (page === own ? venue.echoMs(linkMs) : linkMs), () => {
          const event = venue.event(page.version, edit);
          page.version = event.version;
          page.typist.hear(event);
        });
      }
    }
  }
  const { text } = await venue.read();
  for (const { typist } of pages)
    if (typist.text.toString() !== text || !typist.sync.settled) throw new Error(`${typist.name} sees "${typist.text}", and not "${text}"`);
  const hadSeen = entrants.some(({ way, startMs, keyMs }, i) => way === "double-click" && startMs + keyMs[0] - pages[i].typist.disturbedAt >= reactionMs);
  return { text, conflicts: await venue.conflicts(), hadSeen, rivals: [...sent].filter(({ exact }) => exact).length };
}

const replaced = (text: string, { from, to }: Pick<Plan, "from" | "to">, words: string) => text.slice(0, from) + words + text.slice(to);

/** Says how a result breaks the law, for two people whose changes overlap or touch. */
export function breachOf({ text: was, entrants }: Race, { text, conflicts }: Result): string | undefined {
  const plans = entrants.map((entrant) => planOf(entrant.way, entrant));
  const both = { from: Math.min(...plans.map(({ from }) => from)), to: Math.max(...plans.map(({ to }) => to)) };
  const [hers, his] = entrants.map(({ words }) => words);
  if (conflicts.length !== 1) return `${conflicts.length} conflicts`;
  const [conflict] = conflicts;
  const offered = conflict.wordings.map(({ author, text: wording }) => `${author}: ${replaced(text, conflict, wording)}`).sort();
  const meant = plans.map((plan, i) => `${names[i]}: ${replaced(was, plan, entrants[i].words)}`);
  if (offered.join() !== meant.join()) return "wrong wordings";
  if (conflict.cut) return "cut";
  return [hers + his, his + hers].some((words) => replaced(was, both, words) === text) ? undefined : "wrong text";
}
