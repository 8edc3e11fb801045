// What is pasted into a suggestion keeps its formatting, since a script or a strike can change its meaning.

import type { Slice } from "../client";
import { isShown } from "../structure/excerpt";
import { reportDropped } from "../structure/fitting";
import { type Change, countPoints } from "../sync/change";
import type { Clip } from "../sync/clip";
import { pick, rangesOf, toProperties } from "../sync/statement";

/** Some words of one line that have a look. */
interface Run {
  from: number;
  to: number;
  look: Record<string, string>;
}

/** All the new words of one of a suggestion's changes, and those among them that were pasted, in order. */
export interface Pasted {
  words: string;
  runs: Run[];
}

export const hasOnlyFormatting = ({ text, runs = [], objects = [] }: Slice) =>
  !text.includes("\n") && objects.length === 0 && runs.every(({ look = {} }) => rangesOf(look).length === 0);

/** Tells the person of the clip's notes, pictures and tables, which cannot be suggested. */
export function pastedOf(clip: Clip): Pasted {
  const lost = { ...clip.dropped };
  for (const { mark, objects = [] } of clip.characters ?? []) {
    if (mark?.props.in) lost.table = 1;
    for (const { kind } of objects.filter(isShown)) lost[kind] = (lost[kind] ?? 0) + 1;
  }
  reportDropped(Object.entries(lost));
  return looksOf(clip);
}

/** It has no runs if the clip has no formatting. */
export function looksOf({ text, characters = [], isForeign }: Clip): Pasted {
  const runs: Run[] = [];
  characters.forEach(({ look }, i) => {
    if (text[i] === "\n") return;
    if (runs.at(-1)?.to === i && look === characters[i - 1].look) return void runs.at(-1)!.to++;
    const formatting = Object.keys(toProperties(look)).filter((key) => key !== "style" || !isForeign);
    runs.push({ from: i, to: i + 1, look: pick(look, formatting) });
  });
  return { words: text, runs: runs.some(({ look }) => Object.keys(look).length > 0) ? runs : [] };
}

const shifted = (runs: Run[], by: number) => runs.map(({ from, to, look }) => ({ from: from + by, to: to + by, look }));

export const pastedAs = (words: string, all: Pasted[]) => all.find((pasted) => pasted.words === words) ?? { words, runs: [] };

export const joined = (all: Pasted[]) =>
  all.reduce((first, next) => ({ words: first.words + next.words, runs: [...first.runs, ...shifted(next.runs, first.words.length)] }));

/** Follows a change within the new words `was`. If it is a paste, it brings `added`. */
export function retyped(all: Pasted[] = [], was: string, { from, to, insert }: Change, added: Run[] = []): Pasted[] {
  const old = all.find(({ words }) => words === was);
  const within = (start: number, end: number) =>
    (old?.runs ?? [])
      .map((run) => ({ ...run, from: Math.max(run.from, start), to: Math.min(run.to, end) }))
      .filter((run) => run.from < run.to);
  const runs = [...within(0, from), ...shifted(added, from), ...shifted(within(to, was.length), from + insert.length - to)];
  const others = all.filter((pasted) => pasted !== old);
  return runs.length > 0 ? [...others, { words: was.slice(0, from) + insert + was.slice(to), runs }] : others;
}

/** Divides some new words into slices of those that were pasted, with the plain words before, between and behind them. */
export function partsOf(insert: string, all: Pasted[]): (string | Slice)[] {
  const { runs } = pastedAs(insert, all);
  const parts = runs.flatMap(({ from, to, look }, i) => {
    const text = insert.slice(from, to);
    return [insert.slice(runs[i - 1]?.to ?? 0, from), { text, runs: [{ length: countPoints(text), look }] }];
  });
  return [...parts, insert.slice(runs.at(-1)?.to ?? 0)];
}
