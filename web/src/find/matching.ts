// What Find matches, and what a replacement changes. Nothing here knows of the browser.

import { equalLines } from "../review/compare";
import type { Change } from "../sync/change";

export interface Search {
  words: string;
  matchCase: boolean;
  wholeWords: boolean;
}

/** Word turns quotation marks into curly ones, and the keyboard has only straight ones. The cluster's search has the same forms. */
const forms = [/['‘’‚‛ʼ]/g, /["“”„‟]/g, /[ \u00a0\u2000-\u200a\u202f\u205f\u3000]/g];

/** Word's optional hyphen and its like. A search passes over them, unless they are all that is sought. */
const invisible = /\p{Default_Ignorable_Code_Point}/gu;
const visibleIn = (words: string) => words.replace(invisible, "") || words;

export function patternOf({ words, matchCase, wholeWords }: Search): RegExp {
  const unseen = `${invisible.source}*`;
  const patterns = [...visibleIn(words)].map(
    (character) => forms.find((form) => character.match(form))?.source ?? character.replace(/[\\^$.*+?()[\]{}|/]/, "\\$&"),
  );
  const literal = patterns.join(unseen);
  return new RegExp(wholeWords ? `(?<![\\p{L}\\p{N}]${unseen})${literal}(?!${unseen}[\\p{L}\\p{N}])` : literal, matchCase ? "gu" : "giu");
}

/**
 * The sorted changes that put a replacement in the place of a match, which starts at `start`. They leave alone the words that stay,
 * with their looks and notes, and the quotes and spaces that the person typed alike in both boxes, in the form that the text has.
 */
export function replacing(search: Search, match: string, start: number, replacement: string): Change[] {
  const typedAt = (at: number) => visibleIn(search.words)[match.slice(0, at).replace(invisible, "").length];
  const asSought = forms.reduce((text, form) => text.replace(form, (_, at: number) => typedAt(at)), match);
  const [olds, news] = [asSought, inCaseOf(search, match, replacement)].map(
    (text) => text.match(/(?:(?!ʼ)[\p{L}\p{N}\p{M}])+|[^]/gu) ?? [],
  );
  const ends: [number, number] = [olds.length, news.length];
  const changes: Change[] = [];
  let [i, j, from] = [0, 0, start];
  for (const [oldEnd, newEnd] of [...equalLines(olds, news, [0, 0], ends), ends]) {
    const change = { from, to: from + olds.slice(i, oldEnd).join("").length, insert: news.slice(j, newEnd).join("") };
    if (i < oldEnd || j < newEnd) changes.push(change);
    [i, j, from] = [oldEnd + 1, newEnd + 1, change.to + (olds[oldEnd] ?? "").length];
  }
  return changes;
}

/** As in Word, a replacement gets the capitals that the match has and the search lacks. */
function inCaseOf({ words }: Search, match: string, replacement: string): string {
  if (/\p{Ll}/u.test(words) && /\p{Lu}.*\p{Lu}/u.test(match) && !/\p{Ll}/u.test(match)) return replacement.toUpperCase();
  return /^\p{Ll}/u.test(words) && /^\p{Lu}/u.test(match) ? replacement.replace(/^./u, (first) => first.toUpperCase()) : replacement;
}

const bareNumber = (label: string) =>
  label
    .trim()
    .toLowerCase()
    .replace(/^\p{L}+\s+|\.$/gu, "");

/** Whether some words are a clause's number. A word such as "Section" before either, and a last full stop, do not count. */
export const isNumberOf = (words: string, label: string) => label !== "" && bareNumber(words) === bareNumber(label);
