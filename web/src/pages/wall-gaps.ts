// A slip in a wall keeps nobody out, so the page says which of its terms match nothing.

import type { Client, Listed, Wall } from "../client";
import { h } from "../ui/dom";

/** A name or a group as a wall compares it. */
const spelling = (name: string): string => name.toLowerCase().trim().replace(/\s+/g, " ").normalize();

/** Whether a wall names someone, or a group of theirs. */
export function keepsOut({ names = [], groups = [] }: Wall, who: { name: string; groups?: string[] }): boolean {
  const share = (some: string[], others: string[]) => some.some((name) => others.map(spelling).includes(spelling(name)));
  return share(names, [who.name]) || share(groups, who.groups ?? []);
}

/** Says which of a wall's names and groups no credential has had. */
export function strangersIn(wall: Pick<Wall, "names" | "groups">, known: { name: string; groups?: string[] }[]): HTMLElement | string {
  const lacking = (named: string[] = [], all: string[]) => {
    const spellings = new Set(all.map(spelling));
    return named.filter((name) => !spellings.has(spelling(name))).map((name) => `“${name}”`);
  };
  const [names, groups] = [known.map((c) => c.name), known.flatMap((c) => c.groups ?? [])];
  const strangers = [...lacking(wall.names, names), ...lacking(wall.groups, groups)];
  return strangers.length === 0
    ? ""
    : h("p", { class: "complaint" }, `Nobody who has signed in matches ${strangers.join(" or ")}: check the spelling.`);
}

/** Sorts before a name, and behind every name that does. No name has a character beyond "z". */
const justBefore = (name: string) => name && `${name.slice(0, -1)}${String.fromCharCode(name.charCodeAt(name.length - 1) - 1)}~`;

/** Says so if one of a wall's documents or prefixes matches nothing. */
export async function unmatched(client: Client, pattern: string): Promise<HTMLElement | string> {
  const start = pattern.replace(/\*$/, "");
  const { docs } = await client.call<{ docs: Listed[] | null }>("/v1/docs", { query: { after: justBefore(start), limit: 1 } });
  const next = docs?.find(({ name }) => name.startsWith(start))?.name;
  if (next !== undefined && (next === pattern || start !== pattern)) return "";
  const advice = next ? `To cover ${next}, raise a wall on “${start}*”.` : "Check the spelling.";
  return h("p", { class: "complaint", role: "alert" }, `No document that you can see matches “${pattern}”. ${advice}`);
}
