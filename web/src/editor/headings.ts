import type { Text } from "@codemirror/state";

export interface Heading {
  from: number;
  /** Clause numbers rank below every "#" heading. */
  rank: number;
  /** The "#" marks or the clause number, with the space around them. */
  lead: string;
  title: string;
}

export const firstClauseRank = 7;

const pattern = /^(?:(#{1,6})[ \t]+|[ \t]{0,8}(\d{1,4}\.(?:\d{1,4}\.?)*)[ \t]+)(?=\S)/;

export function parseHeading(line: string, from: number): Heading | undefined {
  const match = pattern.exec(line);
  if (!match) return undefined;
  const [lead, marks, clause] = match;
  const rank = marks ? marks.length : firstClauseRank - 1 + clause.split(".").filter(Boolean).length;
  return { from, rank, lead, title: line.slice(lead.length, lead.length + 80) };
}

// CodeMirror's text is a tree whose untouched leaves outlive an edit, so only the changed ones are read again.
const parsed = new WeakMap<Text, Heading[]>();

export function headings(text: Text, start = 0, found: Heading[] = []): Heading[] {
  for (const child of text.children ?? []) {
    headings(child, start, found);
    start += child.length + 1;
  }
  if (text.children) return found;
  if (!parsed.has(text)) parsed.set(text, parseLeaf(text));
  for (const heading of parsed.get(text)!) found.push({ ...heading, from: start + heading.from });
  return found;
}

function parseLeaf(leaf: Text): Heading[] {
  const found: Heading[] = [];
  let from = 0;
  for (const line of leaf.iterLines()) {
    const heading = parseHeading(line, from);
    if (heading) found.push(heading);
    from += line.length + 1;
  }
  return found;
}
