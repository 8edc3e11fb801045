// The law: what an input method does deletes only what it has written itself, or the words at the cursor that it named
// at its start, to convert them again. The page is no witness of that. Drawing can break a composition off, and the browser
// then goes on with whichever letters it finds. Nothing here knows of the browser.

import { type Change, growth } from "../sync/change";
import { movePosition, type Range, touches } from "../sync/positions";
import type { Selection } from "./canvas";

export class Composition {
  /** The page no longer shows the text, so nothing is read from it. The words are put in when they are finished. */
  isHeld = false;
  /** The browser has not said that it has ended. It says nothing of one that is broken off. */
  isOpen = true;

  /** What it may delete: sorted, and never none. Only the first may be empty. */
  private own: Range[];
  /** The words as the input method last gave them, and those of held compositions just before. */
  private words?: string;
  private earlier = "";
  /** The page has lost its place in the text, so no range that the browser names can be believed. */
  private isAstray = false;

  /** One that began by deleting a selection converts nothing: whatever is left there was spared. */
  constructor(
    cursor: number,
    private mayConvert: boolean,
  ) {
    this.own = [{ from: cursor, to: cursor }];
  }

  get span(): Range {
    return { from: this.own[0].from, to: this.own.at(-1)!.to };
  }

  /** Where the cursor is, if the browser's selection ends among its letters. */
  cursorFor({ head }: Selection): Selection | undefined {
    return touches({ from: head, to: head }, this.span) ? { anchor: head, head } : undefined;
  }

  /** Takes the words that are about to be written, and any range that the person has seen, which the browser says they replace. */
  announce(words: string, target?: Range): void {
    if (this.mayConvert && target) this.convert(target);
    this.mayConvert = false;
    this.words = words;
  }

  /** While it is held, the page has the earlier words in the place of its own letters. A phone may take those up again. */
  private convert(target: Range): void {
    const { from, to } = this.span;
    if (!this.isHeld && touches(target, this.span)) this.own = [target];
    if (!this.isHeld || target.to !== from + this.earlier.length) return;
    this.earlier = this.earlier.slice(0, Math.max(0, target.from - from));
    this.own = [{ from: Math.min(from, target.from), to }];
  }

  /** Takes a correction of the end of its finished words while those are only in the page, and reports whether it was one. */
  amend(words: string, target: Range): boolean {
    const end = this.span.from + this.earlier.length + (this.words ?? "").length;
    if (!this.isHeld || this.isOpen || this.isAstray || target.from === target.to || target.to !== end) return false;
    this.resume();
    this.announce(words, target);
    this.close();
    return true;
  }

  /** For when the text has changed and the page has not. */
  hold(): void {
    this.isHeld = this.isAstray = true;
    this.mayConvert = false;
  }

  close(words?: string): void {
    this.isOpen = false;
    if (this.words !== undefined) this.words = words ?? this.words;
  }

  /** The browser starts again: with the same words if it had broken off, and otherwise with more. */
  resume(): void {
    if (!this.isOpen) [this.earlier, this.words] = [this.earlier + (this.words ?? ""), undefined];
    this.isAstray ||= this.isOpen;
    this.mayConvert = !this.isAstray;
    this.isHeld = this.isOpen = true;
  }

  /** Reports whether a change that was read from the page may be made. If so it must be, and is not for `follow`. */
  admit(change: Change): boolean {
    const { from, to } = this.span;
    if (this.isHeld || this.own.length > 1 || change.from < from || to < change.to) return false;
    this.own = [{ from, to: to + growth(change) }];
    this.mayConvert = false;
    return true;
  }

  /** Takes in any other change to the text. */
  follow(change: Change): void {
    const start = movePosition(this.span.from, [change], -1);
    const left = this.own.flatMap(({ from, to }) => [
      { from, to: Math.min(to, change.from) },
      { from: Math.max(from, change.to) + growth(change), to: to + growth(change) },
    ]);
    this.own = left.filter(({ from, to }) => from < to);
    if (this.own.length === 0) this.own = [{ from: start, to: start }];
    this.mayConvert = false;
    this.isAstray = true;
  }

  /** The sorted changes that put the finished words in the place of its own letters. */
  finish(): Change[] {
    if (this.words === undefined && this.earlier === "") return [];
    return this.own.map((range, i) => ({ ...range, insert: i === 0 ? this.earlier + (this.words ?? "") : "" }));
  }
}
