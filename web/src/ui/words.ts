/** "kestrel-bay" as a person would write it. */
export const siteName = (site: string) => site.replace(/-/g, " ").replace(/\b\w/g, (letter) => letter.toUpperCase());

/** Without security the author defaults to the edit's writer, which ends in a random part. */
export const authorName = (author: string) => author.replace(/^([\w.@-]+)\/[a-z0-9/]+$/, "$1").trim() || "Unknown";

export const number = (n: number) => Math.round(n).toLocaleString("en");

export const compact = (n: number) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });

export const plural = (n: number, noun: string) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export function duration(ms: number): string {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${Math.round(ms / 1000)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

/** A time as a person would say it: the hour alone for today, and no year for this one. */
export function when(time: string): string {
  const [date, now] = [new Date(time), new Date()];
  const clock = date.toLocaleTimeString(undefined, { hour: "numeric", minute: "2-digit" });
  if (date.toDateString() === now.toDateString()) return clock;
  const year = date.getFullYear() === now.getFullYear() ? undefined : "numeric";
  return date.toLocaleDateString(undefined, { day: "numeric", month: "short", year }) + (year ? "" : `, ${clock}`);
}

/** Makes some words fit the API's bounds for a title. */
export function toTitle(words: string): string {
  const plain = words
    .replace(/\p{Cc}/gu, " ")
    .trim()
    .toWellFormed();
  return plain.slice(0, new TextEncoder().encodeInto(plain, new Uint8Array(240)).read);
}

/** Turns a title into a name that the API accepts. */
export function slug(title: string): string {
  const plain = title.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase();
  return plain
    .replace(/[^a-z0-9._]+/g, "-")
    .replace(/^[._-]+|-+$/g, "")
    .slice(0, 128);
}

/**
 * A new document's name, with room left for a number. `start` is kept whole, since it names the matter. So would a dot in a title
 * that has no `start`. That stays only for someone whose `scope` lets them add no document under another name.
 */
export function nameFor(start: string, title: string, scope?: string[]): string {
  const words = (slug(title) || "document").slice(0, Math.max(120 - start.length, 1));
  const undotted = words.replaceAll(".", "-");
  const covers = (name: string) => scope?.some((docs) => (docs.endsWith("*") ? name.startsWith(docs.slice(0, -1)) : name === docs));
  return start || (covers(words) && !covers(undotted)) ? start + words : undotted;
}

const hues = [25, 70, 130, 165, 200, 245, 345];

/** A person has the same hue for everyone. Violet is left for agents. */
export function hue(name: string): number {
  return hues[[...name].reduce((sum, character) => (sum * 31 + character.codePointAt(0)!) % 9973, 0) % hues.length];
}

export const agentHue = 295;

export const sentence = (text: string) => text.charAt(0).toUpperCase() + text.slice(1).replace(/([^.])$/, "$1.");

export const clip = (text: string, longest: number) => (text.length > longest ? `${text.slice(0, longest).toWellFormed()}…` : text);
