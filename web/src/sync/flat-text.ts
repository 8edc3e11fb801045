import type { Change } from "./change";

/** Whole lines. A block is replaced when it changes, so what was worked out from one can be kept with it. */
export interface Block {
  readonly text: string;
}

/** A line without its LF, or a part of a long one. */
export interface Line {
  from: number;
  to: number;
  text: string;
  cutStart?: boolean;
  cutEnd?: boolean;
}

/** The text that the person sees, as blocks of whole lines. Positions count UTF-16 units. */
export class FlatText {
  length: number;
  private parts: Block[];

  constructor(
    text: string,
    private blockUnits = 4096,
  ) {
    this.parts = this.cut(text);
    this.length = text.length;
  }

  get blocks(): readonly Block[] {
    return this.parts;
  }

  toString(): string {
    return this.parts.map((block) => block.text).join("");
  }

  slice(from: number, to: number): string {
    let result = "";
    for (let [index, start] = this.find(from); index < this.parts.length && start < to; index++) {
      const { text } = this.parts[index];
      result += text.slice(Math.max(from - start, 0), to - start);
      start += text.length;
    }
    return result;
  }

  /** The line that holds a position, which is clamped to the text. */
  lineAt(position: number): Line {
    const [index, start] = this.find(position);
    const { text } = this.parts[index];
    const within = position - start;
    const from = within <= 0 ? 0 : text.lastIndexOf("\n", within - 1) + 1;
    const end = text.indexOf("\n", from);
    const to = end < 0 ? text.length : end;
    return { from: start + from, to: start + to, text: text.slice(from, to) };
  }

  /** The lines from `from` up to `to`. The last line of the text counts as having an LF, so `to` may be one more than `length`. */
  lines(from: number, to: number): Line[] {
    const cutStart = from > 0 && this.slice(from - 1, from) !== "\n";
    const cutEnd = to <= this.length && this.slice(to - 1, to) !== "\n";
    const texts = this.slice(from, cutEnd ? to : to - 1).split("\n");
    const lines = texts.map((text): Line => {
      const line = { from, to: from + text.length, text };
      from = line.to + 1;
      return line;
    });
    if (cutStart) lines[0].cutStart = true;
    if (cutEnd) lines.at(-1)!.cutEnd = true;
    return lines;
  }

  replace({ from, to, insert }: Change): void {
    const [first, start] = this.find(from);
    const [last, lastStart] = this.find(to);
    const text = this.parts[first].text.slice(0, from - start) + insert + this.parts[last].text.slice(to - lastStart);
    this.parts.splice(first, last - first + 1, ...this.cut(text));
    this.length += insert.length - (to - from);
  }

  /** The index and start of the block that holds a position. The end of the text is in the last. */
  private find(position: number): [number, number] {
    let index = 0;
    let start = 0;
    while (index < this.parts.length - 1 && start + this.parts[index].text.length <= position) start += this.parts[index++].text.length;
    return [index, start];
  }

  private cut(text: string): Block[] {
    const blocks: Block[] = [];
    let from = 0;
    do {
      const lineEnd = text.length - from < 2 * this.blockUnits ? -1 : text.indexOf("\n", from + this.blockUnits);
      const to = lineEnd < 0 ? text.length : lineEnd + 1;
      blocks.push({ text: text.slice(from, to) });
      from = to;
    } while (from < text.length);
    return blocks;
  }
}
