import type { Patch } from "../api/protocol";
import { type Change, countPoints, countUnits, snap } from "./change";

interface Chunk {
  text: string;
  points: number;
}

const origin = { index: 0, points: 0, units: 0 };

/** A text in chunks, so that an edit, or a conversion between code points and units, touches little of it. */
export class Rope {
  private chunks: Chunk[];
  /** The chunk that was last looked up, and what lies before it. The next is often near. */
  private finger = origin;
  length: number;

  constructor(
    text: string,
    private chunkUnits = 4096,
  ) {
    this.chunks = this.cut(text);
    this.length = text.length;
  }

  toString(): string {
    return this.chunks.map((chunk) => chunk.text).join("");
  }

  slice(from: number, to: number): string {
    let result = "";
    for (const { text } of this.chunks) {
      if (to <= 0) break;
      if (from < text.length) result += text.slice(Math.max(from, 0), to);
      from -= text.length;
      to -= text.length;
    }
    return result;
  }

  replace({ from, to, insert }: Change): void {
    const { chunks } = this;
    let first = 0;
    let start = 0;
    while (first < chunks.length - 1 && start + chunks[first].text.length < from) start += chunks[first++].text.length;
    let last = first;
    let end = start + chunks[first].text.length;
    while (end < to) end += chunks[++last].text.length;

    const tail = chunks[last].text;
    const text = chunks[first].text.slice(0, from - start) + insert + tail.slice(tail.length - (end - to));
    const narrow = first === last && chunks[first].points === tail.length && countPoints(insert) === insert.length;
    // Most edits leave one chunk of one-unit characters, and counting it again would be most of their cost.
    if (narrow && text !== "" && text.length < 2 * this.chunkUnits) chunks[first] = { text, points: text.length };
    else chunks.splice(first, last - first + 1, ...(text === "" && first > 0 ? [] : this.cut(text)));
    this.finger = origin;
    this.length += insert.length - (to - from);
  }

  /** Converts an offset in code points to units, clamped to the text. */
  toUnits(offset: number): number {
    let { index, points, units } = offset >= this.finger.points ? this.finger : origin;
    for (; index < this.chunks.length - 1 && offset > points + this.chunks[index].points; index++) {
      points += this.chunks[index].points;
      units += this.chunks[index].text.length;
    }
    this.finger = { index, points, units };
    const chunk = this.chunks[index];
    const within = Math.min(offset - points, chunk.points);
    return units + (chunk.points === chunk.text.length ? within : countUnits(chunk.text, within));
  }

  toPoints(units: number): number {
    let points = 0;
    for (const chunk of this.chunks) {
      if (units <= chunk.text.length) return points + countPoints(chunk.text.slice(0, units));
      points += chunk.points;
      units -= chunk.text.length;
    }
    return points;
  }

  toChange(patch: Patch): Change {
    const from = this.toUnits(patch.at);
    return { from, to: patch.delete ? this.toUnits(patch.at + patch.delete) : from, insert: patch.insert ?? "" };
  }

  toPatch({ from, to, insert }: Change): Patch {
    const at = this.toPoints(from);
    return { at, ...(to > from && { delete: this.toPoints(to) - at }), ...(insert !== "" && { insert }) };
  }

  private cut(text: string): Chunk[] {
    const chunks: Chunk[] = [];
    let from = 0;
    do {
      const to = text.length - from < 2 * this.chunkUnits ? text.length : snap(text, from + this.chunkUnits);
      const part = text.slice(from, to);
      chunks.push({ text: part, points: countPoints(part) });
      from = to;
    } while (from < text.length);
    return chunks;
  }
}
