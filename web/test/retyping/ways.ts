// The ways in which a person replaces some words.

import type { Typist } from "./typist";

/** `old` stands at `at`, and the person writes `words` for it, or for a part of it. */
export interface Task {
  at: number;
  old: string;
  words: string;
}

export type Key = (typist: Typist) => void;

export interface Plan {
  /** What they replace. */
  from: number;
  to: number;
  /** Where the selection has been for a while. */
  selected: [number, number];
  keys: Key[];
}

const times = (count: number, key: Key): Key[] => Array<Key>(count).fill(key);
const letters = (words: string): Key[] => [...words].map((letter) => (typist) => typist.write(letter));
const backspace: Key = (typist) => typist.erase(-1);
const forward: Key = (typist) => typist.erase(1);
const left: Key = (typist) => typist.select(typist.selection.from - 1);
const composing = (words: string): Key[] =>
  [...words].map((_, i) => (typist) => typist.compose(words.slice(0, i + 1), i === words.length - 1));
const countWords = (old: string) => old.split(" ").length;

type Way = (task: Task & { end: number }) => Pick<Plan, "selected" | "keys"> & Partial<Plan>;

const table = {
  select: ({ at, end, words }) => ({ selected: [at, end], keys: letters(words) }),
  "double-click": ({ at, old, words }) => ({
    to: at + old.split(" ")[0].length,
    selected: [0, 0],
    keys: [(typist) => typist.doubleClick(at), ...letters(words)],
  }),
  Backspace: ({ end, old, words }) => ({ selected: [end, end], keys: [...times(old.length, backspace), ...letters(words)] }),
  Delete: ({ at, old, words }) => ({ selected: [at, at], keys: [...times(old.length, forward), ...letters(words)] }),
  "Ctrl-Backspace": ({ end, old, words }) => ({
    selected: [end, end],
    keys: [...times(countWords(old), (typist) => typist.erase(-1, "word")), ...letters(words)],
  }),
  "Ctrl-Delete": ({ at, old, words }) => ({
    selected: [at, at],
    keys: [...times(countWords(old), (typist) => typist.erase(1, "word")), ...letters(words)],
  }),
  "type, then Backspace": ({ end, old, words }) => ({
    selected: [end, end],
    keys: [...letters(words), ...times(words.length, left), ...times(old.length, backspace)],
  }),
  "type, then Delete": ({ at, old, words }) => ({ selected: [at, at], keys: [...letters(words), ...times(old.length, forward)] }),
  cut: ({ at, end, words }) => ({ selected: [at, end], keys: [(typist) => typist.write(""), ...letters(words)] }),
  "select and Backspace": ({ at, end, words }) => ({ selected: [at, end], keys: [backspace, ...letters(words)] }),
  paste: ({ at, end, words }) => ({ selected: [at, end], keys: [(typist) => typist.write(words)] }),
  "input method": ({ at, end, words }) => ({ selected: [at, end], keys: composing(words) }),
  "Backspace, then an input method": ({ end, old, words }) => ({
    selected: [end, end],
    keys: [...times(old.length, backspace), ...composing(words)],
  }),
  "a slip": ({ end, old, words }) => ({
    selected: [end, end],
    keys: [...times(old.length, backspace), ...letters("#"), backspace, ...letters(words)],
  }),
  "last letter by Backspace": ({ end, words }) => ({ from: end - 1, selected: [end, end], keys: [backspace, ...letters(words)] }),
  "last letter selected": ({ end, words }) => ({ from: end - 1, selected: [end - 1, end], keys: letters(words) }),
  "first letter by Delete": ({ at, words }) => ({ to: at + 1, selected: [at, at], keys: [forward, ...letters(words)] }),
} satisfies Record<string, Way>;

export type WayName = keyof typeof table;

export const ways = Object.keys(table) as WayName[];

export function planOf(way: WayName, task: Task): Plan {
  const end = task.at + task.old.length;
  return { from: task.at, to: end, ...(table[way] as Way)({ ...task, end }) };
}
