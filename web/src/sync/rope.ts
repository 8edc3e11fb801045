import type { Patch } from "../client/protocol";
import { type Change, countPoints, countUnits, snap } from "./change";

interface Chunk {
  text: string;
  points: number;
}

/** A text in chunks, so that an edit, or a conversion between code points and units, touches little of it. */
export class Rope {
  private chunks: Chunk[];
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
    chunks.splice(first, last - first + 1, ...(text === "" && first > 0 ? [] : this.cut(text)));
    this.length += insert.length - (to - from);
  }

  /** Converts an offset in code points to units, clamped to the text. */
  toUnits(points: number): number {
    let units = 0;
    for (const chunk of this.chunks) {
      if (points <= chunk.points) return units + (chunk.points === chunk.text.length ? points : countUnits(chunk.text, points));
      points -= chunk.points;
      units += chunk.text.length;
    }
    return units;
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
