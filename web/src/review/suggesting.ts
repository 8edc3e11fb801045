import type { CatchUp, Edit } from "../api/protocol";
import type { Session, Slice } from "../client";
import { pause } from "../client/client";
import type { EditorContext } from "../editor/context";
import { clipOfSlice } from "../structure/clip";
import { type Change, countPoints } from "../sync/change";
import { moveRange, type Range, touches } from "../sync/positions";
import { tell } from "../ui/frame";
import { mostSteps } from "../view/history";
import type { Intent } from "../view/layout";
import type { Outbox, Outgoing } from "./outbox";
import { hasOnlyFormatting, joined, looksOf, type Pasted, pastedAs, pastedOf, retyped } from "./pasted";
import { acceptedAt, covers, disturbs, extend, inOrder, isEmpty, partsBetween, precedes, remainder, shorten, withFirst } from "./proposal";

/** A pause after which the suggestion is sent. If the person then types on, a longer one takes its place. */
const pauseMs = 2500;
/** How long a confirmed suggestion is drawn from here, if the cluster's list does not take over sooner. */
const handoverMs = 5000;

/** One of the person's own suggestions. */
export interface Own {
  id: string;
  /** Typing goes on from the first. */
  changes: Change[];
  pasted?: Pasted[];
}

export interface Listed extends Own {
  /** Of its new words, if they have any structure. */
  slices: Slice[];
}

/** All that it takes to make a suggestion again. */
type Wording = Pick<Proposal, "changes" | "pasted" | "moved">;

interface Proposal extends Own {
  outgoing: Outgoing;
  /** Someone else has changed its words, so it keeps the offsets of the text that the person saw. */
  disturbed?: boolean;
  /** The person has taken back all of it. */
  blank?: boolean;
  /** The shorter suggestions that it takes the place of, latest first. Any may be accepted before it is withdrawn. */
  earlier: Change[];
  /** The ranges that it cuts, each with its words. */
  moved: Change[];
  /** The person's suggestions that it has cut or typed over. Undo suggests them again. */
  replaced: Wording[];
  /** If it is a move, the words that went on the clipboard. */
  cutWords?: string;
  /** Its changes, just after that paste. */
  bareMove?: Change[];
}

export interface SuggestingHost {
  /** The person's pending suggestions near the screen, as the cluster lists them. */
  listed(): Listed[];
  /** Is told of each key that has been taken. */
  typed(changes: Change[]): void;
  redraw(): void;
}

/** Suggest mode: it takes the person's typing, and gathers what is typed at one place into one suggestion. */
export class Suggesting {
  private open?: Proposal;
  /** What has been typed at the start of a suggestion since the cursor came there. */
  private front = "";
  private sent: Proposal[] = [];
  /** Suggestions that are being replaced or taken back, and so are no longer drawn. */
  private withdrawn = new Set<string>();
  /** What undo takes back, oldest first. */
  private made: Proposal[] = [];
  /** What redo suggests again, latest last. */
  private undone: Proposal[] = [];
  /** What was last cut, with the words that went on the clipboard. */
  private cut?: { proposal: Proposal; words: string };
  /** What was last copied with the person's own suggested words in it. A move brings the looks of the other words by itself. */
  private copied?: { asCopy: Pasted; asMove: Pasted };
  /** The person's suggestion whose new words the cursor is just after. */
  private beforeCursor?: Change;
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private editor: EditorContext,
    private outbox: Outbox,
    private host: SuggestingHost,
  ) {
    const { view } = editor;
    outbox.inherited = (outgoing, place) => this.inherit(outgoing, place);
    view.follow((changes, own) => this.follow(changes, own));
    view.onSelect(() => this.noteSelection(view.selection));
    view.addKeys({
      Backspace: () => this.takeBack("character"),
      "Ctrl-Backspace": () => this.takeBack("word"),
      "Alt-Backspace": () => this.takeBack("word"),
      "Mod-z": () => this.on && void (view.mayUndoSuggestion() && this.undo()),
      "Mod-y": () => this.on && this.redo(),
      "Shift-Mod-z": () => this.on && this.redo(),
    });
    document.addEventListener("visibilitychange", () => this.close());
  }

  get on(): boolean {
    return !!this.editor.view.intercept;
  }

  set on(on: boolean) {
    this.close();
    this.editor.view.intercept = on ? (changes, intent) => this.take(changes, intent) : undefined;
    this.editor.view.asDrawn = on ? (range) => this.asDrawn(range) : undefined;
  }

  /** Those that the cluster does not list yet. */
  get unlisted(): Own[] {
    const listed = new Set(this.host.listed().map(({ id }) => id));
    this.sent = this.sent.filter(({ id }) => !listed.has(id));
    return [...this.sent.filter(({ id }) => !this.hides(id)), ...(this.open ? [this.open] : [])];
  }

  hides(id: string): boolean {
    return this.withdrawn.has(id);
  }

  /** Sends the suggestion that is being typed. */
  close(): void {
    const proposal = this.open;
    if (!proposal) return;
    const { outgoing } = proposal;
    this.open = undefined;
    if (proposal.blank && !outgoing.withdraws) return this.outbox.discard(outgoing);
    if (!proposal.blank) this.made = [...this.made, proposal].slice(-mostSteps);
    this.sent.push(proposal);
    void this.outbox.send(outgoing).then(() => setTimeout(() => this.forget(outgoing), outgoing.refusal ? 0 : handoverMs));
  }

  private forget(outgoing: Outgoing): void {
    this.sent = this.sent.filter((proposal) => proposal.outgoing !== outgoing);
    if (outgoing.refusal && outgoing.withdraws) this.withdrawn.delete(outgoing.withdraws);
    this.host.redraw();
  }

  /** Draws a suggestion that another page made, so that typing goes on from it, until the cluster says what has become of it. */
  private async inherit(outgoing: Outgoing, place?: Change[]): Promise<void> {
    const { id, withdraws } = outgoing;
    if (withdraws) this.withdrawn.add(withdraws);
    if (!place && !outgoing.body) return this.host.redraw();
    const isPending = this.outbox.isPending(outgoing);
    const begunBefore = new Set(this.proposals);
    const changes = place ?? (await locate(outgoing.body as Edit, this.editor.session));
    if (changes) {
      const [{ from: start }] = changes;
      const earlier = (outgoing.earlier ?? []).map((shorter) => shifted(shorter, start));
      const inherited = { id, changes, outgoing, earlier, moved: [], replaced: [], pasted: outgoing.pasted };
      const beside = changes.length === 1 && !this.hides(id) && this.ownAt(changes[0]);
      const typed = this.proposals.find((proposal) => proposal === beside && proposal.outgoing.reword && !begunBefore.has(proposal));
      this.sent.push(inherited);
      if (typed) this.join(inherited, typed);
    }
    this.host.redraw();
    if (await isPending) await pause(handoverMs);
    this.forget(outgoing);
  }

  /** What was typed beside a suggestion before the page knew its place goes on from it, as later keys do. */
  private join(inherited: Proposal, typed: Proposal): void {
    const [[suggested], [keys]] = [inherited.changes, typed.changes];
    const hadCursor = typed === this.open;
    if (hadCursor) this.discardOpen();
    const sentAs = hadCursor ? typed.outgoing.withdraws : typed.id;
    const joined = this.resume(inherited)!;
    const inFront = precedes(keys, suggested);
    joined.changes = [inFront ? { ...keys, to: suggested.to, insert: keys.insert + suggested.insert } : extend(suggested, keys)];
    this.word(joined);
    if (sentAs) this.withdraw(sentAs);
    if (!hadCursor) this.close();
    else if (inFront) this.front = keys.insert;
  }

  private get proposals(): Proposal[] {
    return this.open ? [...this.sent, this.open] : [...this.sent];
  }

  private discardOpen(): void {
    const { outgoing } = this.open!;
    this.open = undefined;
    this.outbox.discard(outgoing);
  }

  private withdraw(id: string): void {
    this.withdrawn.add(id);
    void this.outbox.send({ route: "edits", id, withdraws: id, about: "", typed: "" });
  }

  private noteSelection(selection: Range): void {
    if (this.open && !touches(selection, this.open.changes[0])) this.close();
    const own = this.ownAt(selection)?.changes[0];
    if (own?.from !== selection.from || selection.from !== selection.to) this.front = "";
    this.beforeCursor = own?.to === selection.from && own.to === selection.to ? own : undefined;
  }

  private take(changes: Change[], intent: Intent): true {
    const [change] = changes;
    const { from, to } = this.editor.view.selection;
    const backspace = from === to && change.to === from && change.insert === "";
    this.host.typed(changes);
    if (changes.length > 1) {
      this.update(Object.assign(this.begin(changes), { pasted: intent.clips?.map(pastedOf) }), change, change.to);
      if (!canGrow(this.open!)) this.close();
    } else if (intent.cut) {
      this.takeCut(change);
    } else if (!backspace || !this.takeBack("character")) {
      const isWithin = (other: Change) => from < to && covers(change, other) && change.from <= other.from && other.to <= change.to;
      const move = this.beginMove(change);
      const [own, typedOver] = [this.ownAt(change), this.allOwn.filter((other) => other !== move && other.changes.every(isWithin))];
      const isResumed = ({ id }: Own) => id === own?.id;
      const replaced = [...typedOver, ...(own && !move && !typedOver.some(isResumed) ? [own] : [])].map((other) => this.wordingOf(other));
      const proposal = move ?? this.resume(own) ?? this.begin([{ ...change, insert: "" }]);
      const brought = move ? this.copied?.asMove : intent.clips?.[0] ? pastedOf(intent.clips[0]) : this.copied?.asCopy;
      const added = brought?.words === change.insert ? brought.runs : [];
      for (const other of typedOver) if (move || !isResumed(other)) this.withdraw(other.id);
      if (move) move.replaced = [...move.replaced, ...replaced];
      else if (typedOver.length > 0) Object.assign(proposal, { replaced, bareMove: undefined });
      const [suggested] = proposal.changes;
      if (precedes(change, suggested)) {
        const earlier = this.frontOf(suggested);
        proposal.pasted = retyped(proposal.pasted, suggested.insert, { ...change, from: earlier.length, to: earlier.length }, added);
        this.replaceFront(proposal, change.from, earlier + change.insert);
      } else {
        const longer = extend(suggested, change);
        const kept = longer.insert.length - change.insert.length;
        proposal.pasted = retyped(proposal.pasted, suggested.insert, { ...change, from: kept, to: suggested.insert.length }, added);
        this.update(proposal, longer, backspace ? change.from : longer.to);
      }
    }
    return true;
  }

  /** The listed ones that this page could suggest again with nothing lost. */
  private get resumable(): Own[] {
    return this.host.listed().flatMap(({ slices, ...own }) => {
      if (this.made.some(({ id }) => id === own.id)) return [own];
      return slices.every(hasOnlyFormatting) ? [{ ...own, pasted: slices.map(clipOfSlice).map(pastedOf) }] : [];
    });
  }

  private get allOwn(): Own[] {
    const all = [...(this.open ? [this.open] : []), ...this.sent.filter((proposal) => !proposal.disturbed), ...this.resumable];
    return all.filter(({ id }, i) => !this.hides(id) && all.findIndex((other) => other.id === id) === i);
  }

  private changesIn(range: Range): Change[] {
    return inOrder(this.allOwn.flatMap(({ changes }) => changes.filter((change) => covers(range, change))));
  }

  private asDrawn(range: Range): string | undefined {
    const parts = partsBetween(range, this.changesIn(range));
    if (parts.length === 1) return undefined;
    const { text, layout } = this.editor.view;
    const pasted = this.allOwn
      .filter(({ changes }) => changes.some((change) => covers(range, change)))
      .flatMap((own) => this.wordingOf(own).pasted ?? []);
    const drawn = (hasAgreedLooks: boolean) =>
      joined(
        parts.flatMap((part) => [
          looksOf({ text: text.slice(part.from, part.to), characters: hasAgreedLooks ? layout.charactersIn?.(part) : undefined }),
          pastedAs(part.insert, pasted),
        ]),
      );
    this.copied = { asCopy: drawn(true), asMove: drawn(false) };
    return this.copied.asCopy.words;
  }

  private wordingOf(own: Own): Wording {
    const made = [...this.proposals, ...this.made].find(({ id }) => id === own.id);
    return { changes: own.changes, pasted: (made ?? own).pasted, moved: made?.moved ?? [] };
  }

  /** The person's suggestions within the words have gone on the clipboard with those, so the cut takes their place. */
  private takeCut(range: Range): void {
    const { text } = this.editor.view;
    const words = this.asDrawn(range) ?? text.slice(range.from, range.to);
    const parts = partsBetween(range, this.changesIn(range)).filter(({ from, to }) => from < to);
    const taken = this.allOwn.filter(({ changes }) => changes.length === 1 && covers(range, changes[0]));
    const cut = { ...range, insert: "" };
    for (const [{ from, to, insert }] of taken.map(({ changes }) => changes)) {
      cut.from = Math.min(cut.from, from);
      if (to > cut.to) Object.assign(cut, { to, insert });
    }
    const replaced = taken.map((own) => this.wordingOf(own));
    const proposal = this.resume(taken[0]) ?? this.begin([cut]);
    for (const { id } of taken.slice(1)) this.withdraw(id);
    proposal.moved = parts.map(({ from, to }) => ({ from, to, insert: text.slice(from, to) }));
    proposal.pasted = replaced.flatMap(({ pasted = [] }) => pasted);
    proposal.replaced = replaced;
    proposal.earlier = [];
    this.cut = { proposal, words };
    this.update(proposal, cut, cut.to);
  }

  /** A cut and its paste are one suggestion, so that nobody can accept half of a move. */
  private beginMove(paste: Change): Proposal | undefined {
    const { proposal: cut, words } = this.cut ?? {};
    if (!cut || paste.insert !== words || cut.disturbed || !this.allOwn.some(({ id }) => id === cut.id)) return undefined;
    if (this.ownAt(paste) || cut.changes.some(({ insert }) => insert !== "")) return undefined;
    this.cut = undefined;
    const { changes, moved, replaced } = cut;
    return Object.assign(this.resume(cut)!, {
      changes: [{ ...paste, insert: "" }, ...changes],
      moved,
      replaced,
      earlier: [],
      cutWords: words,
      bareMove: [paste, ...changes],
    });
  }

  private frontOf(suggested: Change): string {
    return suggested.insert.startsWith(this.front) ? this.front : "";
  }

  /** The cursor stays before the suggestion, so that the next key goes on from these words. */
  private replaceFront(proposal: Proposal, from: number, front: string): void {
    const [suggested] = proposal.changes;
    this.update(proposal, { from, to: suggested.to, insert: front + suggested.insert.slice(this.frontOf(suggested).length) }, from);
    this.front = front;
  }

  /** Backspace, just after new words of a suggestion of the person's. Reports whether the cursor was there. */
  private takeBack(unit: "character" | "word"): boolean {
    const { selection } = this.editor.view;
    const own = this.on && !this.editor.view.refuses() && selection.from === selection.to && this.ownAt(selection);
    const front = own && this.frontOf(own.changes[0]);
    if (front) {
      const [proposal, { insert: left }] = [this.resume(own)!, shorten({ ...selection, insert: front }, unit)];
      proposal.pasted = retyped(proposal.pasted, own.changes[0].insert, { from: left.length, to: front.length, insert: "" });
      this.replaceFront(proposal, selection.from, left);
      return true;
    }
    if (!own || own.changes[0].to !== selection.to || own.changes[0].insert === "") return false;
    const [proposal, shorter] = [this.resume(own)!, shorten(own.changes[0], unit)];
    const [{ insert: was }] = own.changes;
    proposal.pasted = retyped(proposal.pasted, was, { from: shorter.insert.length, to: was.length, insert: "" });
    this.update(proposal, shorter, selection.to);
    return true;
  }

  private ownAt(range: Range): Own | undefined {
    const known = this.allOwn.map(
      (own) => this.made.find(({ id, disturbed }) => id === own.id && !disturbed && own.changes.length > 1) ?? own,
    );
    const placeIn = (own: Own) => own.changes.findLastIndex((change) => touches(change, range));
    const move = known.find((own): own is Proposal => !!(own as Proposal).cutWords && placeIn(own) >= 0);
    if (move && placeIn(move) > 0) {
      // Words that are typed at either end of a move belong to it, since accepting it would outdate any others there.
      [move.changes, move.earlier] = [[move.changes[placeIn(move)], ...move.changes.toSpliced(placeIn(move), 1)], []];
    }
    return move ?? known.find((own) => canGrow(own) && placeIn(own) === 0);
  }

  /** A suggestion that has been sent cannot change, so a copy is made to take its place. */
  private resume(own?: Own): Proposal | undefined {
    if (!own || own === this.open) return own && this.open;
    this.withdrawn.add(own.id);
    const proposal = this.begin(own.changes, own.id);
    proposal.earlier = [own.changes[0], ...(this.sent.find(({ id }) => id === own.id)?.earlier ?? [])];
    const { moved, replaced, cutWords, bareMove, pasted } = [...this.made, ...this.sent].find(({ id }) => id === own.id) ?? {
      ...proposal,
      pasted: own.pasted,
    };
    return Object.assign(proposal, { moved, replaced, cutWords, bareMove, pasted });
  }

  private begin(changes: Change[], withdraws?: string): Proposal {
    this.close();
    const id = this.editor.session.client.nextID();
    const outgoing: Outgoing = { route: "edits", id, withdraws, about: "", typed: "", reword: () => this.word(proposal) };
    const proposal: Proposal = { id, changes, outgoing, earlier: [], moved: [], replaced: [] };
    const stands = () => this.open === proposal || (this.made.includes(proposal) && !this.hides(id));
    this.editor.view.noteOtherStep({ what: "make a suggestion", stands });
    return (this.open = proposal);
  }

  private update(proposal: Proposal, first: Change, cursor: number): void {
    proposal.changes = withFirst(first, proposal.changes.slice(1));
    proposal.blank = proposal.changes.every(isEmpty);
    this.undone = [];
    this.word(proposal);
    this.host.redraw();
    this.editor.view.select(cursor, cursor, "nearest");
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.close(), pauseMs);
  }

  private word({ changes: all, outgoing, disturbed, earlier, moved, pasted }: Proposal): boolean {
    if (disturbed) return false;
    const changes = inOrder(all);
    outgoing.moved = moved.map((source) => shifted(source, -changes[0].from));
    outgoing.pasted = pasted;
    outgoing.about = this.editor.view.text.slice(changes[0].from, Math.min(changes[0].to, changes[0].from + 400));
    outgoing.typed = changes.map(({ insert }) => insert).join("");
    outgoing.earlier = earlier.map((shorter) => shifted(shorter, -changes[0].from));
    this.outbox.place(outgoing, changes);
    return true;
  }

  /** Takes back the person's latest suggestion, whole. A move goes in steps: what was typed in it, its paste, and its cut. */
  private undo(): void {
    const { open } = this;
    const latest = open ?? this.made.findLast(({ id }) => !this.hides(id));
    if (!latest) return;
    const shorter = open?.outgoing.withdraws;
    if (open) this.discardOpen();
    else this.withdraw(latest.id);
    if (shorter && (latest.replaced.length > 0 || latest.cutWords)) this.withdraw(shorter);
    else if (shorter) this.withdrawn.delete(shorter);
    const { moved, replaced, cutWords, bareMove, disturbed } = latest;
    const isMove = cutWords && bareMove && !disturbed;
    if (isMove && !latest.changes.every((change) => bareMove.some((bare) => isSame(bare, change)))) {
      this.word(Object.assign(this.begin(bareMove), { moved, replaced, cutWords, bareMove, pasted: latest.pasted }));
    } else if (isMove) {
      this.cut = {
        proposal: Object.assign(this.begin(bareMove.filter(({ insert }) => insert === "")), { moved, replaced, pasted: latest.pasted }),
        words: cutWords,
      };
      this.word(this.cut.proposal);
    } else for (const wording of disturbed ? [] : replaced) this.word(Object.assign(this.begin(wording.changes), wording));
    this.close();
    this.undone.push(latest);
    this.host.redraw();
  }

  private redo(): void {
    const latest = this.undone.pop();
    if (!latest) return;
    const { changes, moved, replaced, cutWords, bareMove, pasted, disturbed } = latest;
    if (disturbed) return tell("That suggestion was not made again, because its words have been changed since.");
    const [first, ...others] = this.allOwn.filter(
      (own) =>
        own.id === latest.outgoing.withdraws ||
        [...replaced.flatMap(({ changes }) => changes), ...latest.earlier, ...(bareMove ?? [])].some((change) =>
          isSame(change, own.changes[0]),
        ),
    );
    this.word(Object.assign(this.resume(first) ?? this.begin(changes), { changes, moved, replaced, cutWords, bareMove, pasted }));
    this.close();
    for (const { id } of others) this.withdraw(id);
    this.host.redraw();
  }

  private follow(changes: readonly Change[], own: boolean): void {
    const { text } = this.editor.view;
    const accepted = (suggested: Change) => (own ? undefined : acceptedAt(suggested, changes, text));
    const cursor = this.beforeCursor && accepted(this.beforeCursor);
    this.beforeCursor &&= cursor === undefined ? move(this.beforeCursor, changes) : { from: cursor, to: cursor, insert: "" };
    for (const proposal of this.proposals) {
      const earlier = proposal.disturbed ? undefined : proposal.earlier.find((suggested) => accepted(suggested) !== undefined);
      if (earlier) this.cutDown(proposal, remainder(proposal.changes[0], earlier, accepted(earlier)!, changes));
      else moveProposal(proposal, changes);
    }
    for (const proposal of new Set([...this.made, ...this.undone]))
      if (proposal !== this.open && !this.sent.includes(proposal)) moveProposal(proposal, changes);
    if (this.open?.disturbed) this.close();
    // The view is in the middle of a change. No key can come before this does.
    if (cursor !== undefined) queueMicrotask(() => this.beforeCursor && this.editor.view.select(this.beforeCursor.to));
  }

  /** A shorter suggestion has been accepted while the person typed on, so only the rest is left to suggest. */
  private cutDown(proposal: Proposal, rest: Change[]): void {
    const hadCursor = proposal === this.open;
    Object.assign(proposal, { changes: rest, earlier: [] });
    queueMicrotask(() => {
      if (this.hides(proposal.id) || proposal.disturbed) return;
      const successor = this.resume(proposal)!;
      Object.assign(successor, { earlier: [], blank: successor.changes.every(isEmpty) });
      this.word(successor);
      if (hadCursor) this.editor.view.select(successor.changes.at(-1)!.to);
      if (!hadCursor || rest.length > 1) this.close();
      this.host.redraw();
    });
  }
}

/** Where a suggestion's patches are in the view, unless its words have changed since its base, or the cluster cannot say. */
async function locate({ base, patches }: Edit, { client, doc, sync }: Session): Promise<Change[] | undefined> {
  if (patches.some(({ copy, slice }) => copy || slice)) return undefined;
  const at = sync.version;
  const since = await client.call<CatchUp>(`/v1/docs/${doc}/catch-up`, { body: { since: base, at } }).catch(() => undefined);
  const later = sync.patchesSince(at);
  if (!since || !later) return undefined;
  let suggested = patches.map(({ at, delete: count = 0, insert = "" }) => ({ from: at, to: at + count, insert }));
  for (const { at, delete: count = 0, insert = "" } of [...since.others.toReversed(), ...later]) {
    const change = { from: at, to: at + count, insert: " ".repeat(countPoints(insert)) }; // These count code points.
    if (suggested.some((range) => disturbs(change, range))) return undefined;
    suggested = suggested.map((range) => move(range, [change]));
  }
  const position = sync.positionsAt(sync.version)!;
  return suggested.map(({ from, to, insert }) => ({ from: position(from), to: position(to), insert }));
}

/** Typing can go on from a suggestion whose other changes only delete. */
const canGrow = ({ changes }: Own) => changes.slice(1).every(({ insert }) => insert === "");

const isSame = (a: Change, b: Change) => a.from === b.from && a.to === b.to && a.insert === b.insert;

const shifted = ({ from, to, insert }: Change, by: number): Change => ({ from: from + by, to: to + by, insert });

const move = (suggested: Change, changes: readonly Change[]): Change => ({ ...suggested, ...moveRange(suggested, changes) });

function moveProposal(proposal: Proposal, changes: readonly Change[]): void {
  for (const change of changes) {
    proposal.disturbed ||= proposal.changes.some((suggested) => disturbs(change, suggested));
    proposal.changes = proposal.changes.map((suggested) => move(suggested, [change]));
  }
  const moveAll = (all: Change[]) => all.map((suggested) => move(suggested, changes));
  proposal.bareMove &&= moveAll(proposal.bareMove);
  for (const key of ["earlier", "moved"] as const) proposal[key] = moveAll(proposal[key]);
  proposal.replaced = proposal.replaced.map((was) => ({ ...was, changes: moveAll(was.changes), moved: moveAll(was.moved) }));
}
