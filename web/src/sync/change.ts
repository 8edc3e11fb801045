// The API counts code points and JavaScript counts UTF-16 units. The two never share a type:
// a Patch (at, delete) is in code points, and a Change (from, to) is in units.

/** Replaces the units from `from` up to `to`. */
export interface Change {
  from: number;
  to: number;
  insert: string;
}

const surrogate = /[\ud800-\udfff]/;

/** Whether a position in `text` lies between the halves of one code point. */
export function splitsPair(text: string, position: number): boolean {
  return (text.charCodeAt(position) & 0xfc00) === 0xdc00;
}

/** Moves a position back, if need be, to the start of a code point. */
export function snap(text: string, position: number): number {
  return splitsPair(text, position) ? position - 1 : position;
}

export function countPoints(text: string): number {
  if (!surrogate.test(text)) return text.length;
  let points = 0;
  for (let i = 0; i < text.length; i++) if (!splitsPair(text, i)) points++;
  return points;
}

/** The number of units in the first `points` code points of `text`. */
export function countUnits(text: string, points: number): number {
  let units = 0;
  while (points-- > 0) units += splitsPair(text, units + 1) ? 2 : 1;
  return units;
}

/** Applies sorted changes that all refer to one text, of which `text` is the part from `start`. */
export function applyAll(text: string, changes: readonly Change[], start = 0): string {
  let result = "";
  let done = 0;
  for (const { from, to, insert } of changes) {
    result += text.slice(done, from - start) + insert;
    done = to - start;
  }
  return result + text.slice(done);
}

export const growth = (change: Change) => change.insert.length - (change.to - change.from);
