import { type Change, snap } from "./change";
import { fold, isPlainEdit } from "./fold";
import { isPlain, isUntouched, type Piece, type Said, sent, shared, split, splitAll, type Stage, sum, tidy, visible } from "./pieces";
import { lastIndex } from "./positions";
import { Rope } from "./rope";
import { type Anchored, type General, isGeneral, isSame, type Stated } from "./statement";

/** About how many bytes a request with structure may have, and how many a unit of its text and a statement take at most. */
const [requestBytes, unitBytes, statementBytes] = [1_500_000, 3, 400];

/**
 * The person's unsaved changes, laid over the shared text. Every character keeps its identity
 * here, so a later keystroke stays with the characters that it was aimed at, wherever they end up.
 *
 * Methods that alter what the person sees return the changes to the view, each to be
 * applied to the result of the one before.
 */
export class Layer {
  readonly text: Rope;
  /** The statements about the text's end, which has the last paragraph's mark. */
  end: Said = {};
  general: Record<Stage, readonly General[]> = { sent: [], typed: [] };

  constructor(
    text: string,
    public pieces: Piece[] = tidy([{ length: text.length }]),
  ) {
    this.text = new Rope(text);
  }

  get isEmpty(): boolean {
    return this.pieces.every(isUntouched) && !this.end.sent && !this.end.typed;
  }

  view(): string {
    let view = "";
    for (const [piece, at] of this.placed()) if (!piece.removed) view += this.textOf(piece, at);
    return view;
  }

  /** Records sorted changes that the person made to the view. `told` says which rival goes ahead of them, if any does. */
  type(changes: readonly Change[], told?: Pick<Piece, "rival" | "seenAt">): void {
    for (const { from, to, insert } of changes.toReversed()) {
      const start = split(this.pieces, visible, from);
      const end = split(this.pieces, visible, to);
      for (let i = start; i < end; i++) this.pieces[i].removed ??= "typed";
      this.pieces.splice(start, 0, { length: insert.length, text: insert, added: "typed" });
      if (told) for (let i = start; i <= end; i++) Object.assign(this.pieces[i], told);
    }
    this.pieces = tidy(this.pieces);
  }

  /** Records statements about the view as it is now. */
  state(all: readonly Stated[], stage: Stage = "typed"): void {
    const length = sum(this.pieces, visible);
    const edges = all.flatMap(({ from, to }) => [from, to]).sort((a, b) => a - b);
    this.pieces = splitAll(this.pieces, visible, edges);
    const shown = this.pieces.filter(visible);
    let at = 0;
    const ends = shown.map((piece) => (at += piece.length));
    const generals = [...this.general.typed];
    for (const { from, to, statement } of all) {
      if (isGeneral(statement)) {
        if (statement.is === "removed" || !generals.some((other) => isSame(other, statement))) generals.push(statement);
        continue;
      }
      const within: Said[] = shown.slice(lastIndex(ends, (end) => end <= from) + 1, lastIndex(ends, (end) => end <= to) + 1);
      for (const said of to > length ? [...within, this.end] : within) said[stage] = [...(said[stage] ?? []), statement];
    }
    this.pieces = tidy(this.pieces);
    this.general.typed = this.isEmpty ? [] : generals;
  }

  /** The statements that the shared text does not have yet, in the view's positions. */
  statements(): Stated[] {
    let at = 0;
    return [...this.pieces, { ...this.end, length: 1 }].flatMap((piece: Piece) => {
      const [from, to] = [at, (at += visible(piece))];
      return from < to ? [...(piece.sent ?? []), ...(piece.typed ?? [])].map((statement) => ({ from, to, statement })) : [];
    });
  }

  /** Leaves only the words of the sent changes. */
  forgetSentStatements(): void {
    for (const said of [...this.pieces, this.end]) delete said.sent;
    this.general.sent = [];
    this.pieces = tidy(this.pieces);
  }

  /**
   * Takes in someone else's change to the shared text. At a tie, the person's text goes first: they may be mid-word.
   * What a rival of their own inserts `isStandIn`: it is never shown, and their next edit deletes it.
   * `by` names the edit, for the list To check.
   */
  receive(change: Change, by: string, isStandIn = false): Change[] {
    this.text.replace(change);
    if (this.isEmpty && !isStandIn) {
      this.pieces = tidy([{ length: this.text.length }]);
      return [change];
    }
    const { pieces } = this;
    let start = split(pieces, shared, change.from);
    const end = split(pieces, shared, change.to);
    while (pieces[start]?.added) start++;

    const from = sum(pieces, visible, start);
    const insert = isStandIn ? "" : change.insert;
    const changes = [{ from, to: from, insert }];
    let at = from + insert.length;
    const replaced = pieces.slice(start, end);
    const displaced = replaced.filter(isPlain);
    for (const piece of replaced) {
      // A replacement is one change, so that a cursor within its old words ends before the new ones.
      if (isPlain(piece) && at === from + insert.length) changes[0].to += piece.length;
      else if (isPlain(piece)) changes.push({ from: at, to: at + piece.length, insert: "" });
      if (piece.added) at += visible(piece);
      else piece.length = 0;
    }
    pieces.splice(start, 0, { length: change.insert.length, ...(isStandIn && { removed: "typed", isStandIn }) });
    this.pieces = tidy(pieces);
    for (const { sent = [], typed = [] } of displaced) {
      const [all, late] = [fold([...sent, ...typed]).puts, fold(typed).puts];
      for (const object of all) this.keepObject(object, late.includes(object) ? "typed" : "sent", at, by);
    }
    return changes.filter((made) => made.from < made.to || made.insert !== "");
  }

  /** The person's changes to the shared text, sorted: those of one stage, or all. */
  changes(stage?: Stage): Change[] {
    const changes: Change[] = [];
    for (const [piece, at] of this.placed()) {
      const mark = piece.added ?? piece.removed;
      if (!mark || (stage ? mark !== stage : piece.added && piece.removed)) continue;
      if (changes.at(-1)?.to !== at) changes.push({ from: at, to: at, insert: "" });
      const last = changes.at(-1)!;
      last.to += shared(piece);
      last.insert += piece.text ?? "";
    }
    return changes;
  }

  /** Makes the typed changes the sent ones, as far as one request has room for them. */
  send(): void {
    const isPlainText = isPlainEdit(this.general.typed);
    const count = isPlainText ? this.pieces.length : this.fitInRequest();
    const isAll = count === this.pieces.length;
    // A character that stays gives up its mark or its object at once. Otherwise a new one that gets those would be taken for a copy.
    const givesUp = (piece: Piece) => isPlain(piece) && piece.typed?.some(({ is }) => is === "mark" || is === "take");
    const going: Partial<Piece>[] = [...this.pieces.filter((piece, i) => i < count || givesUp(piece)), this.end];
    for (const piece of going) {
      if (piece.added) piece.added = "sent";
      delete piece.rival;
      delete piece.seenAt;
      if (piece.removed) piece.removed = "sent";
      if (piece.typed) piece.sent = piece.typed;
      delete piece.typed;
    }
    this.general = { sent: this.general.typed, typed: isAll ? [] : this.general.typed };
    this.pieces = tidy(this.pieces);
  }

  /** Makes the sent changes typed ones again. */
  unsend(): void {
    for (const piece of [...this.pieces, this.end] as Partial<Piece>[]) {
      if (piece.added) piece.added = "typed";
      if (piece.removed) piece.removed = "typed";
      if (piece.sent) piece.typed = [...piece.sent, ...(piece.typed ?? [])];
    }
    this.general.typed = [...this.general.sent, ...this.general.typed];
    this.forgetSentStatements();
  }

  /** Makes the sent changes part of the shared text, just where they are shown. */
  commit(): void {
    for (const change of this.changes("sent").toReversed()) this.text.replace(change);
    const kept = this.pieces.filter((piece) => piece.removed !== "sent");
    this.pieces = kept.map((piece) =>
      piece.added === "sent"
        ? { length: piece.length, removed: piece.removed, typed: piece.typed, rival: piece.removed && piece.rival }
        : piece,
    );
    this.forgetSentStatements();
  }

  /** Whether `actual`, the cluster's account of an edit, inserts and deletes just the characters that were sent. */
  explains(actual: readonly Change[]): boolean {
    return outline(actual) === outline(this.changes("sent"));
  }

  /**
   * Puts the sent text where `actual` says that it landed. To the view it is the rival text that
   * moves, so that the cursor, the undo history and what was typed since all stay with the person's words.
   */
  align(actual: readonly Change[]): Change[] {
    let inserted = 0;
    const ends = actual.map(({ insert }) => (inserted += insert.length));
    this.pieces = splitAll(this.pieces, sent, ends);
    const targets = this.targets(actual);
    this.pieces = splitAll(this.pieces, shared, targets);

    const own = this.pieces.filter((piece) => piece.added);
    const arranged: Piece[] = [];
    const moved = new Map<Piece, string>();
    let ownBefore = 0;
    let next = 0;
    for (const [piece, at] of this.placed()) {
      if (piece.added) {
        ownBefore++;
        continue;
      }
      while (targets[next] <= at) arranged.push(own[next++]);
      arranged.push(piece);
      if (next !== ownBefore && !piece.removed) moved.set(piece, this.textOf(piece, at));
    }
    const after = arranged.concat(own.slice(next));
    const changes = moves(this.pieces, after, moved);
    this.pieces = tidy(after);
    return changes;
  }

  /** Converts a position in the shared text to the view. It falls before any of the person's text there. */
  toView(position: number): number {
    return convert(this.pieces, shared, visible, position);
  }

  /** Like `toView`, but the position falls after any of the person's text there. */
  toViewAfterOwn(position: number): number {
    let result = this.toView(position);
    for (const [piece, at] of this.placed()) if (piece.added && at === position) result += visible(piece);
    return result;
  }

  toShared(position: number): number {
    return convert(this.pieces, visible, shared, position);
  }

  /** Each piece, with its position in the shared text. */
  *placed(): Generator<[Piece, number]> {
    let at = 0;
    for (const piece of this.pieces) {
      yield [piece, at];
      at += shared(piece);
    }
  }

  /** Puts an object whose character has gone at a position of the view. Like any that the cluster moves, it is then listed to check. */
  private keepObject(object: Anchored, stage: Stage, at: number, by: string): void {
    this.state([{ from: at, to: at + 1, statement: { is: "put", object: { ...object, side: "right", unsure_by: by } } }], stage);
  }

  /** How many of the pieces fit in a request with structure. It cuts a long one. */
  private fitInRequest(): number {
    let room = requestBytes;
    for (const [i, { text = "", typed = [] }] of this.pieces.entries()) {
      const units = snap(text, Math.floor(room / unitBytes));
      room -= unitBytes * text.length + statementBytes * typed.length;
      if (room >= 0) continue;
      if (units <= 0) return i;
      if (units >= text.length) return i + 1;
      return split(this.pieces, visible, sum(this.pieces, visible, i) + units);
    }
    return this.pieces.length;
  }

  /** For each of the person's pieces, its true position in the shared text. */
  private targets(actual: readonly Change[]): number[] {
    const own = [...this.placed()].filter(([piece]) => piece.added);
    const inserts = actual.filter((change) => change.insert !== "");
    const targets = own.map(([, at]) => at);
    let next = 0;
    let used = 0;
    own.forEach(([piece, at], i) => {
      if (piece.added !== "sent") {
        // Typing that carried on from sent text follows it, and never gets in front of it.
        if (i > 0) targets[i] = own[i - 1][1] === at ? targets[i - 1] : Math.max(at, targets[i - 1]);
        return;
      }
      const { from, to, insert } = inserts[next];
      targets[i] = Math.min(Math.max(at, from), to);
      for (let j = i - 1; j >= 0 && targets[j] > targets[i]; j--) targets[j] = targets[i];
      if ((used += piece.length) === insert.length) [next, used] = [next + 1, 0];
    });
    return targets;
  }

  private textOf(piece: Piece, at: number): string {
    return piece.text ?? this.text.slice(at, at + piece.length);
  }
}

/** What changes insert and delete, leaving out where the inserts fall and how the deletes are grouped. */
function outline(changes: readonly Change[]): string {
  const edges: number[] = [];
  for (const { from, to } of changes) {
    if (from === to) continue;
    if (edges.at(-1) === from) edges[edges.length - 1] = to;
    else edges.push(from, to);
  }
  return `${edges} ${changes.map((change) => change.insert).join("")}`;
}

/** The changes to the view that take the `moved` pieces out of one arrangement and put them in another. */
function moves(before: readonly Piece[], after: readonly Piece[], moved: Map<Piece, string>): Change[] {
  const changes: Change[] = [];
  let at = 0;
  for (const piece of before) {
    if (moved.has(piece)) changes.push({ from: at, to: at + piece.length, insert: "" });
    else at += visible(piece);
  }
  at = 0;
  for (const piece of after) {
    if (moved.has(piece)) changes.push({ from: at, to: at, insert: moved.get(piece)! });
    at += visible(piece);
  }
  return changes;
}

function convert(pieces: readonly Piece[], from: typeof shared, to: typeof shared, position: number): number {
  let result = 0;
  for (const piece of pieces) {
    if (position <= from(piece)) return result + Math.min(position, to(piece));
    position -= from(piece);
    result += to(piece);
  }
  return result;
}
