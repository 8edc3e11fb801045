// What is pasted into a suggestion keeps its formatting, since a script or a strike can change its meaning.

import type { Patch, Slice } from "../client";
import { plainCharacter, sliceOf } from "../structure/characters";
import type { Clip } from "../structure/clip";
import { isShown } from "../structure/excerpt";
import { reportDropped } from "../structure/fitting";
import { pick, rangesOf, toProperties } from "../sync/statement";

/** Some of a suggestion's new words, within one line, in runs of one look. */
export type Pasted = { text: string; look: Record<string, string> }[];

const wordsOf = (pasted: Pasted) => pasted.map(({ text }) => text).join("");

export const hasOnlyFormatting = ({ text, runs = [], objects = [] }: Slice) =>
  !text.includes("\n") && objects.length === 0 && runs.every(({ look = {} }) => rangesOf(look).length === 0);

/** The lines of a clip that have any formatting. The person is told of its notes and pictures, which cannot be suggested. */
export function pastedOf(clip: Clip | undefined): Pasted[] {
  const { text = "", characters = [], dropped = {} } = clip ?? {};
  const lines: Pasted[] = [[]];
  const lost = { ...dropped };
  characters.forEach(({ look, objects = [] }, i) => {
    for (const { kind } of objects.filter(isShown)) lost[kind] = (lost[kind] ?? 0) + 1;
    if (text[i] === "\n") return void lines.push([]);
    const line = lines.at(-1)!;
    if (line.length > 0 && look === characters[i - 1].look) return void (line.at(-1)!.text += text[i]);
    const formatting = Object.keys(toProperties(look)).filter((key) => key !== "style" || !clip!.isForeign);
    line.push({ text: text[i], look: pick(look, formatting) });
  });
  reportDropped(Object.entries(lost));
  return lines.filter((line) => line.some(({ look }) => Object.keys(look).length > 0));
}

/** What Backspace leaves of them, as it makes the new words shorter. */
export function shortenPasted(all: Pasted[], was: string, is: string): Pasted[] {
  const last = all.at(-1);
  if (!last || !was.endsWith(wordsOf(last))) return all;
  let left = wordsOf(last).length - (was.length - is.length);
  const kept = last.flatMap(({ text, look }) => {
    const part = text.slice(0, Math.max(0, left));
    left -= text.length;
    return part === "" ? [] : [{ text: part, look }];
  });
  return kept.length > 0 ? all.with(-1, kept) : all.slice(0, -1);
}

/** Divides a patch that inserts plain words, so that those which were pasted have their looks. */
export function withPasted(patch: Patch, all: Pasted[]): Patch[] {
  const patches: Patch[] = [];
  let rest = patch.insert ?? "";
  for (const pasted of all) {
    const words = wordsOf(pasted);
    const start = rest.indexOf(words);
    if (start < 0) continue;
    const characters = pasted.flatMap(({ text, look }) => Array.from({ length: text.length }, () => ({ ...plainCharacter, look })));
    if (start > 0) patches.push({ at: patch.at, insert: rest.slice(0, start) });
    patches.push({ at: patch.at, slice: sliceOf(words, characters, new Map()) });
    rest = rest.slice(start + words.length);
  }
  if (patches.length === 0) return [patch];
  return rest === "" && !patch.delete ? patches : [...patches, { ...patch, insert: rest }];
}
