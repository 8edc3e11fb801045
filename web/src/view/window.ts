import { type Change, splitsPair } from "../sync/change";
import type { FlatText } from "../sync/flat-text";
import { movePosition, type Range } from "../sync/positions";

/** How much text is drawn beyond the screen. The window moves when that has become a third as much, or twice. */
const marginUnits = 1500;
/** No screen shows so much. */
const mostUnits = 50_000;
/** A line is drawn only in part if that leaves out at least so much. Every keystroke lays out all that is drawn of its line. */
const longUnits = 1500;
const partUnits = 200;

/** The stretch of the text that is on the screen or near it. Its ends move with the text, and may lie beyond it. */
export class TextWindow implements Range {
  from = 0;
  to = 4 * marginUnits;
  /** Where the screen was when it was last measured. */
  private top = 0;

  /** Reports whether it had to move. */
  include(position: number): boolean {
    if (this.from <= position && position <= this.to) return false;
    this.centre(position);
    return true;
  }

  follow(changes: readonly Change[]): void {
    // What is written at the window's start is within it.
    [this.from, this.top] = [this.from, this.top].map((position) => movePosition(position, changes, -1));
    this.to = movePosition(this.to, changes, 1);
    if (this.to - this.from > mostUnits) this.centre(this.top);
  }

  /** Where it should be for what is on the screen, unless it is near enough to that. */
  fit(screen: Range, length: number): Range | undefined {
    this.top = screen.from;
    const suits = (margin: number, atEnd: boolean) => (atEnd || margin >= marginUnits / 3) && margin <= 2 * marginUnits;
    const keepsFrom = suits(screen.from - Math.max(this.from, 0), this.from <= 0);
    const keepsTo = suits(Math.min(this.to, length) - screen.to, this.to >= length);
    if (keepsFrom && keepsTo) return undefined;
    return { from: keepsFrom ? this.from : screen.from - marginUnits, to: keepsTo ? this.to : screen.to + marginUnits };
  }

  private centre(position: number): void {
    [this.from, this.top, this.to] = [position - 2 * marginUnits, position, position + 2 * marginUnits];
  }
}

/** Widens a range to whole lines with their line ends, except far inside a long one. */
export function toLines(text: FlatText, { from, to }: Range): Range {
  const [start, end] = [text.lineAt(from).from, text.lineAt(to).to];
  const whole = (position: number) => position - Number(splitsPair(text.slice(position, position + 1), 0));
  return {
    from: Math.min(from, text.length) - start > longUnits ? whole(Math.min(from, text.length) - partUnits) : start,
    to: end - Math.max(to, 0) > longUnits ? whole(Math.max(to, 0) + partUnits) : end + 1,
  };
}

/** A cursor with the lines before and after it, which the arrow keys need. */
export function aroundCursor(text: FlatText, position: number): Range {
  const line = text.lineAt(position);
  return { from: position - line.from > longUnits ? position : line.from - 1, to: line.to - position > longUnits ? position : line.to + 1 };
}
