// Where the cluster cannot say what changed (a reset, a long absence), the difference is worked out here.
// It goes by whole words: matched letter by letter, someone's "will" would pass for the end of the
// "shall" that this person has deleted, and lose its last two letters.

import { diff as diffCharacters } from "@codemirror/merge";
import type { Change } from "./change";

/** Sorted changes that turn one text into the other. */
export function diff(before: string, after: string): Change[] {
  if (before === after) return [];
  const changes: Change[] = [];
  const [a, b] = [before, after].map((text) => text.split(/(?<=\n)/));
  const starts = startsOf(a);
  for (const [fromA, toA, fromB, toB] of unmatchedLines(a, b, [0, a.length, 0, b.length])) {
    diffWords(a.slice(fromA, toA).join(""), b.slice(fromB, toB).join(""), starts[fromA], changes);
  }
  return changes;
}

type Gap = [fromA: number, toA: number, fromB: number, toB: number];

/** Patience diff: lines that occur once on each side divide the work, however many edits lie between them. */
function* unmatchedLines(a: string[], b: string[], [fromA, toA, fromB, toB]: Gap): Generator<Gap> {
  while (fromA < toA && fromB < toB && a[fromA] === b[fromB]) (fromA++, fromB++);
  while (fromA < toA && fromB < toB && a[toA - 1] === b[toB - 1]) (toA--, toB--);
  if (fromA === toA && fromB === toB) return;

  const inB = uniqueLines(b, fromB, toB);
  const pairs: Pair[] = [];
  for (const [line, i] of uniqueLines(a, fromA, toA)) {
    const j = inB.get(line) ?? -1;
    if (i >= 0 && j >= 0) pairs.push([i, j]);
  }
  if (pairs.length === 0) return yield [fromA, toA, fromB, toB];
  for (const [i, j] of [...longestRising(pairs), [toA, toB]]) {
    if (i > fromA || j > fromB) yield* unmatchedLines(a, b, [fromA, i, fromB, j]);
    [fromA, fromB] = [i + 1, j + 1];
  }
}

/** Maps each line to its index, or to -1 if it repeats. A blank line says nothing about where it is. */
function uniqueLines(lines: string[], from: number, to: number): Map<string, number> {
  const found = new Map<string, number>([["\n", -1]]);
  for (let i = from; i < to; i++) found.set(lines[i], found.has(lines[i]) ? -1 : i);
  return found;
}

type Pair = [number, number];

/** The longest subsequence of pairs whose second members rise. */
function longestRising(pairs: Pair[]): Pair[] {
  const ends: number[] = [];
  const previous = pairs.map(([, value], i) => {
    let [low, high] = [0, ends.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      if (pairs[ends[middle]][1] < value) low = middle + 1;
      else high = middle;
    }
    ends[low] = i;
    return low > 0 ? ends[low - 1] : -1;
  });
  const result: Pair[] = [];
  for (let i = ends.at(-1)!; i >= 0; i = previous[i]) result.push(pairs[i]);
  return result.reverse();
}

// Scripts without spaces have no words to keep whole.
const word = /(?:(?![\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Thai}])[\p{L}\p{N}\p{M}])+|[^]/gu;
const limits = { scanLimit: 4000 };

/** Spells each word as one character, and compares those. */
function diffWords(before: string, after: string, start: number, changes: Change[]): void {
  const [a, b] = [before, after].map((text) => text.match(word) ?? ([] as string[]));
  const letters = new Map<string, string>();
  const spell = (w: string) => letters.get(w) ?? letters.set(w, String.fromCharCode(letters.size)).get(w)!;
  const [spelledA, spelledB] = [a.map(spell).join(""), b.map(spell).join("")];
  if (letters.size > 0xd800) return void changes.push({ from: start, to: start + before.length, insert: after });

  const starts = startsOf(a);
  for (const { fromA, toA, fromB, toB } of diffCharacters(spelledA, spelledB, limits)) {
    const old = before.slice(starts[fromA], starts[toA]);
    for (const change of narrow(old, b.slice(fromB, toB).join(""), start + starts[fromA])) changes.push(change);
  }
}

/** A word that only grew, or only shrank, was being typed and not rewritten: its letters keep their places. */
function narrow(old: string, insert: string, start: number): Change[] {
  const whole = [{ from: start, to: start + old.length, insert }];
  if (old === "" || insert === "" || Math.min(old.length, insert.length) > 200) return whole;
  const parts = diffCharacters(old, insert, limits);
  if (!parts.every((part) => part.fromA === part.toA) && !parts.every((part) => part.fromB === part.toB)) return whole;
  return parts.map((part) => ({ from: start + part.fromA, to: start + part.toA, insert: insert.slice(part.fromB, part.toB) }));
}

function startsOf(parts: string[]): number[] {
  const starts = [0];
  for (const part of parts) starts.push(starts.at(-1)! + part.length);
  return starts;
}
