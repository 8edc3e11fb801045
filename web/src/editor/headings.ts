import type { Block, FlatText } from "../sync/flat-text";

export interface Heading {
  from: number;
  /** Clause numbers rank below every "#" heading. */
  rank: number;
  /** The "#" marks or the clause number, with the space around them. */
  lead: string;
  /** The clause number, whether it is typed or computed. */
  label: string;
  title: string;
}

export const firstClauseRank = 7;

const pattern = /^(?:(#{1,6})[\p{Zs}\t]+|[ \t]{0,8}(\d{1,4}\.(?:\d{1,4}\.?)*)[\p{Zs}\t]+)(?=\S)/u;

/** How a line of a table of contents ends. */
const pageNumber = /\t\d+\r?$/;

export function parseHeading(line: string, from: number): Heading | undefined {
  const match = pattern.exec(line);
  if (!match) return undefined;
  const [lead, marks, clause] = match;
  if (clause && pageNumber.test(line)) return undefined;
  const rank = marks ? marks.length : firstClauseRank - 1 + clause.split(".").filter(Boolean).length;
  return { from, rank, lead, label: clause ?? "", title: line.slice(lead.length, lead.length + 80) };
}

// Untouched blocks outlive an edit, so only the changed ones are read again.
const parsed = new WeakMap<Block, Heading[]>();

export function headings(text: FlatText): Heading[] {
  const found: Heading[] = [];
  let start = 0;
  for (const block of text.blocks) {
    if (!parsed.has(block)) parsed.set(block, parseBlock(block));
    for (const heading of parsed.get(block)!) found.push({ ...heading, from: start + heading.from });
    start += block.text.length;
  }
  return found;
}

function parseBlock(block: Block): Heading[] {
  const found: Heading[] = [];
  let from = 0;
  for (const line of block.text.split("\n")) {
    const heading = parseHeading(line, from);
    if (heading) found.push(heading);
    from += line.length + 1;
  }
  return found;
}
