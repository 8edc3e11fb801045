// Two people change one sentence on a virtual clock, and the outcome is held to the law of journal/bugs/0.4/retyping.md.

import type { ChangeEvent, Edit, Snapshot } from "../../src/api/protocol";
import type { Conflict } from "../../src/client";
import { reactionMs } from "../../src/sync/typing";
import type { Random } from "../model";
import { Typist } from "./typist";
import { type Plan, planOf, type Task, type WayName, ways } from "./ways";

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
  /** When they put the selection in place, if not long before. */
  selectMs?: number;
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
  /** Each found the other's new words between the cursor and the old ones, which therefore stay: see the limits in docs/editor.md. */
  areBothStopped: boolean;
  /** The edits that were only sent to make a conflict. */
  rivals: number;
}

const names = ["Ada", "Bo"];

export async function runRace({ linkMs, entrants }: Race, venue: Venue, log: (line: string) => void = () => {}): Promise<Result> {
  let now = -60_000;
  const agenda: { time: number; work: () => void }[] = [];
  const at = (time: number, work: () => void) => agenda.splice(agenda.findLastIndex((one) => one.time <= time) + 1, 0, { time, work });
  const snapshot = await venue.read();
  const pages = names.map((name) => ({ typist: new Typist(name, snapshot, () => now), version: snapshot.version }));
  entrants.forEach((entrant, i) => {
    const [{ typist }, { selected, keys }] = [pages[i], planOf(entrant.way, entrant)];
    at(entrant.selectMs ?? now, () => typist.select(...selected));
    let time = entrant.startMs;
    for (const [k, key] of keys.entries()) {
      at(time, () => (key(typist), at(Math.max(now, typist.busyUntil), () => typist.hear())));
      time += entrant.keyMs[k % entrant.keyMs.length];
    }
  });

  const sent = new Set<Edit>();
  for (let next; (next = agenda.shift());) {
    now = next.time;
    next.work();
    log(
      `${now} ${pages.map(({ typist: { text, selection } }) => `${text.slice(0, selection.to)}|${text.slice(selection.to, Infinity)}`).join("   ")}`,
    );
    for (const own of pages) {
      const edit = own.typist.sync.outgoing(true, own.typist.name);
      if (!edit || sent.has(edit)) continue;
      sent.add(edit);
      log(`   ${edit.id} on ${edit.base}: ${JSON.stringify(edit.patches)}`);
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
  const hadSeen = entrants.some(
    ({ way, startMs, keyMs }, i) => way === "double-click" && startMs + keyMs[0] - pages[i].typist.disturbedAt >= reactionMs,
  );
  const areBothStopped = pages.every(({ typist }) => typist.stoppedAt?.includes(entrants[0].old));
  return { text, conflicts: await venue.conflicts(), hadSeen, areBothStopped, rivals: [...sent].filter(({ exact }) => exact).length };
}

const replaced = (text: string, { from, to }: Pick<Plan, "from" | "to">, words: string) => text.slice(0, from) + words + text.slice(to);

/** The whole text as each meant it to read. */
export const meant = ({ text, entrants }: Race) =>
  entrants.map((entrant, i) => `${names[i]}: ${replaced(text, planOf(entrant.way, entrant), entrant.words)}`);

/** The whole text with each wording of its first conflict. */
export const offered = ({ text, conflicts: [conflict] }: Result) =>
  conflict.wordings.map(({ author, text: wording }) => `${author}: ${replaced(text, conflict, wording)}`).sort();

/**
 * Says how a result breaks the law. Two people who replace the same letters get one conflict, with just the wordings that they meant.
 * If one replaces only some of the other's letters, the conflict may leave out a part that only one of them changed.
 */
export function breachOf(race: Race, result: Result): string | undefined {
  const [{ text: was, entrants }, { text, conflicts, hadSeen, areBothStopped }] = [race, result];
  const plans = entrants.map((entrant) => planOf(entrant.way, entrant));
  const [hers, his] = entrants.map(({ words }) => words);
  const [first, last] = plans.toSorted((a, b) => a.from - b.from);
  if (first.to < last.from) {
    const both = replaced(replaced(was, plans[1], his), plans[0], hers);
    return conflicts.length > 0 ? "a needless conflict" : first === plans[0] && text !== both ? "a wrong text" : undefined;
  }
  if (hadSeen) return conflicts.length === 1 || !text.includes(hers) || !text.includes(his) ? undefined : "no conflict";
  if (conflicts.length !== 1) return `${conflicts.length} conflicts`;

  const all = { from: first.from, to: Math.max(first.to, last.to) };
  const isRestKept = text.startsWith(was.slice(0, all.from)) && text.endsWith(was.slice(all.to));
  if (!isRestKept || !text.includes(hers) || !text.includes(his)) return "letters are lost or shuffled";
  if (first.from !== last.from || first.to !== last.to || areBothStopped) return undefined;

  if (conflicts[0].cut || offered(result).join() !== meant(race).join()) return "wrong wordings";
  return [hers + his, his + hers].some((words) => replaced(was, all, words) === text) ? undefined : "a wrong text";
}

/** Runs a race, and throws with all that happened if it breaks the law. */
export async function checkRace(race: Race, venue: Venue): Promise<Result> {
  const story: string[] = [];
  const result = await runRace(race, venue, (line) => story.push(line));
  const breach = breachOf(race, result);
  if (breach) throw new Error([breach, JSON.stringify(race), ...story, JSON.stringify(result)].join("\n"));
  return result;
}

const retypings = [
  ["30", "60", "45"],
  ["thirty", "SIXTY", "909"],
  ["thirty days", "1 MONTH", "2_WEEKS"],
];

export const linkDelays = [40, 80, 120];

/** Both retype the old words of one of some examples, each in a way and at a speed. The second begins `apartMs` after the first. */
export function raceOf(example: number, pair: [WayName, WayName], apartMs: number, linkMs: number, keyMs: number[][]): Race {
  const [old, ...words] = retypings[example % retypings.length];
  const [ada, bo] = pair.map((way, i) => ({ at: "Pay in ".length, old, words: words[i], way, startMs: i * apartMs, keyMs: keyMs[i] }));
  return { text: `Pay in ${old} of it.`, linkMs, entrants: [ada, bo] };
}

/** The keys come at uneven times. */
export function randomRace(random: Random): Race {
  const pick = <T>(all: T[]) => all[random.below(all.length)];
  const keyMs = names.map(() => pick([60, 200, 500])).map((slowest) => Array.from({ length: 7 }, () => 20 + random.below(slowest)));
  return raceOf(random.below(3), [pick(ways), pick(ways)], random.below(1501), pick(linkDelays), keyMs);
}

const overlaps = [
  ["thirty days", "thirty"],
  ["thirty days", "days"],
  ["thirty days of", "days"],
  ["thirty days", "days of"],
  ["thirty", "thir"],
];

/** Each deletes and then types, and only some of the letters are both's. */
export function partialRace(random: Random): Race {
  const [race, text] = [randomRace(random), "Pay in thirty days of it."];
  const pick = <T>(all: T[]) => all[random.below(all.length)];
  const olds = random.oneIn(2) ? pick(overlaps) : pick(overlaps).toReversed();
  const [ada, bo] = race.entrants.map((entrant, i) => {
    const way = pick<WayName>(["select", "cut", "Backspace", "Delete"]);
    return { ...entrant, way, at: text.indexOf(olds[i]), old: olds[i], words: ["ABC", "456"][i] };
  });
  return { ...race, text, entrants: [ada, bo] };
}
