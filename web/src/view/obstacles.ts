// Undo and redo hide and show exactly a step's characters. Where others have built on the step, that would double words, run two
// wordings together, or put words into another clause or cell. This finds out beforehand, so that the step can be declined.

import type { FlatText } from "../sync/flat-text";
import { overlaps, type Range } from "../sync/positions";
import { type Piece, shown, type Step, walk } from "./history-pieces";

/** A space, or a character of a script that is written without spaces. */
export const wordBreak = /[\s\p{scx=Han}\p{scx=Hiragana}\p{scx=Katakana}\p{scx=Thai}\p{scx=Lao}\p{scx=Khmer}\p{scx=Myanmar}]/u;

/** Where a step changed the text: the pieces from `first` up to `end`, with any among them that others have written or deleted since. */
interface Place extends Range {
  first: number;
  end: number;
  /** What would be shown there. */
  returning: string;
}

/** Why a step cannot be undone or, if it has been, redone. */
export function obstacleTo(step: Step, pieces: readonly Piece[], text: FlatText): string | undefined {
  if (!pieces.some(({ heard = 0 }) => heard >= step.time)) return undefined;
  const survey = new Survey(step, pieces, text);
  const places = survey.places();
  const isSpent = step.actions.length === 0 && places.every(({ from, to, returning }) => from === to && returning === "");
  if (isSpent && places.some((place) => survey.isReworded(place))) return "someone else has since moved or deleted its words";
  for (const place of places) {
    if (place.returning !== "" && survey.isOrphaned(place)) return "someone else has since moved or deleted the text around it";
    if (place.returning !== "" && survey.isTaken(place)) return "other words have since been written in its place";
    if (place.returning !== "" && survey.joinsOtherWord(place)) return "someone else has since changed the rest of its word";
    if ((step.undone ? step.cut : step.movesFrom) && survey.isReworded(place))
      return "someone else has since changed the words that you moved";
    if (survey.joinsStrangers(place)) return "someone else has since moved or deleted the paragraph beside it";
    if (survey.strands(place)) return "someone else has since written in a paragraph or a cell that it would remove";
  }
  return undefined;
}

class Survey {
  /** Where each piece begins in the text. */
  private starts = new Map<Piece, number>();
  private heard: Piece[];

  constructor(
    private step: Step,
    private pieces: readonly Piece[],
    private text: FlatText,
  ) {
    let at = 0;
    for (const piece of pieces) this.starts.set(piece, (at += shown(piece)) - shown(piece));
    this.heard = pieces.filter((piece) => this.isHeard(piece) && shown(piece));
  }

  places(): Place[] {
    const places: Place[] = [];
    let open: Place | undefined;
    this.pieces.forEach((piece, i) => {
      if (this.isOfStep(piece)) {
        if (!open) places.push((open = { ...this.rangeOf(piece), first: i, end: i, returning: "" }));
        Object.assign(open, { end: i + 1, to: this.rangeOf(piece).to });
        if (piece.added !== piece.removed) open.returning += piece.text ?? "";
      } else if (shown(piece) && !this.isNew(piece)) {
        open = undefined;
      }
    });
    return places;
  }

  /** Whether others have deleted the characters on both its sides, or all the rest of its line. */
  isOrphaned({ first, end, returning }: Place): boolean {
    const sides = [this.side(first - 1, -1), this.side(end, 1)];
    const endsLine = [returning.startsWith("\n") || sides[0].gap?.last === "\n", returning.endsWith("\n")];
    const hasLostLine = (i: number) => !!sides[i].gap && sides[i].isBare && !endsLine[i] && (sides[1 - i].isBare || endsLine[1 - i]);
    const hasLostLF = this.pieces.slice(first, end).some((piece) => piece.gap?.hasLF && this.isHeard(piece));
    return hasLostLF || sides.every(({ gap }) => gap) || hasLostLine(0) || hasLostLine(1);
  }

  /** Whether others have written at the place, or put its words back. Words that are only typed in the line beside whole ones stay in that line. */
  isTaken({ first, end, from, to, returning }: Place): boolean {
    const [before, after] = [this.newWords(first - 1, -1), this.newWords(end, 1)];
    const joins = (words: string, isParted: boolean) => words.includes("\n") || (words !== "" && !isParted);
    // Equal letters let the same words be put back a little to either side.
    const isBack = (start: number) => {
      const range = { from: start, to: start + returning.length };
      return (
        start >= 0 && this.heard.some((piece) => overlaps(this.rangeOf(piece), range)) && this.text.slice(start, range.to) === returning
      );
    };
    const isWithin = this.pieces.slice(first, end).some((piece) => shown(piece) && this.isNew(piece));
    return (
      isWithin ||
      joins(before, returning.startsWith("\n")) ||
      joins(after, returning.endsWith("\n")) ||
      isBack(from - returning.length) ||
      isBack(to)
    );
  }

  /** Whether part of a word would return, where others have deleted or retyped any of the rest. */
  joinsOtherWord({ first, end, returning }: Place): boolean {
    const isChanged = (index: number, direction: 1 | -1) => {
      for (const piece of walk(this.pieces, index, direction)) {
        const words = piece.gap ? piece.gap.first + piece.gap.last : this.wordsOf(piece);
        if (this.isHeard(piece) && /\S/.test(words.at(direction > 0 ? 0 : -1) ?? "")) return true;
        if (wordBreak.test(words)) return !!piece.gap && this.isHeard(piece) && !piece.gap.hasLF;
      }
      return false;
    };
    return (/^\S/.test(returning) && isChanged(first - 1, -1)) || (/\S$/.test(returning) && isChanged(end, 1));
  }

  /** Whether others have changed the words that would be hidden, or added to them within their lines. */
  isReworded({ first, end, from, to }: Place): boolean {
    const lead = this.newWords(first - 1, -1);
    const isLed = from < to && lead !== "" && this.text.slice(from - 1, from) !== "\n" && this.text.slice(to - 1, to) === "\n";
    return isLed || this.pieces.slice(first, end).some((piece) => this.isHeard(piece) && piece.text === undefined);
  }

  /** Whether an LF would go that now ends another line, since others have deleted the next one. */
  joinsStrangers({ end, from, to, returning }: Place): boolean {
    const losesEnd = this.text.slice(from, to).includes("\n") && !returning.endsWith("\n");
    return losesEnd && !!this.side(end, 1).hasLostLF && (returning !== "" || this.hasWordsBefore(to));
  }

  /** Whether a line that has only others' new words would be joined to another. */
  strands({ first, end }: Place): boolean {
    const going = this.pieces.slice(first, end).filter((piece) => shown(piece) && this.isOfStep(piece));
    const goes = (at: number) => going.some((piece) => overlaps(this.rangeOf(piece), { from: at, to: at + 1 }));
    return this.heard.some((piece) => {
      const { from, to } = this.rangeOf(piece);
      return [from, to - 1].some((at) => {
        const line = this.text.lineAt(at);
        if (at === line.to || !(goes(line.to) || (goes(line.from - 1) && this.hasWordsBefore(line.from)))) return false;
        return this.pieces.every(
          (other) => !shown(other) || !overlaps(this.rangeOf(other), line) || this.isNew(other) || this.isOfStep(other),
        );
      });
    });
  }

  /** Whether a position would be in the middle of a line, without the step's characters. */
  private hasWordsBefore(position: number): boolean {
    const last = this.pieces.findLast((piece) => shown(piece) && !this.isOfStep(piece) && this.rangeOf(piece).to <= position);
    return !!last && !this.wordsOf(last).endsWith("\n");
  }

  /** Any gap that others have left on one side, and whether the line has no old characters left there. */
  private side(index: number, direction: 1 | -1) {
    let nearest: Piece["gap"];
    for (const piece of walk(this.pieces, index, direction)) {
      if (this.isNew(piece)) continue;
      if (piece.gap && this.isHeard(piece)) nearest ??= piece.gap;
      if (piece.gap?.hasLF && this.isHeard(piece)) return { gap: nearest, isBare: true, hasLostLF: true };
      if (!shown(piece)) continue;
      const at = direction > 0 ? this.rangeOf(piece).from : this.rangeOf(piece).to - 1;
      return { gap: nearest, isBare: ["\n", ""].includes(this.text.slice(at, at + 1)) };
    }
    return { gap: nearest, isBare: true };
  }

  /** What others have written since the step, right at one side of a place. It is in no order. */
  private newWords(index: number, direction: 1 | -1): string {
    let words = "";
    for (const piece of walk(this.pieces, index, direction)) {
      if (shown(piece) && !this.isNew(piece)) break;
      words += this.wordsOf(piece);
    }
    return words;
  }

  private isOfStep({ added, removed, gap, replaces }: Piece): boolean {
    return added === this.step || removed === this.step || (!!gap && !!replaces?.includes(this.step));
  }

  private isHeard(piece: Piece): boolean {
    return (piece.heard ?? 0) >= this.step.time;
  }

  private isNew(piece: Piece): boolean {
    return (
      this.isHeard(piece) && (piece.born! >= this.step.time || (this.step.undone && !piece.gap) || !!piece.replaces?.includes(this.step))
    );
  }

  private rangeOf(piece: Piece): Range {
    const from = this.starts.get(piece)!;
    return { from, to: from + shown(piece) };
  }

  private wordsOf(piece: Piece): string {
    const { from, to } = this.rangeOf(piece);
    return this.text.slice(from, to);
  }
}
