// Works out the whole result of a key, a paste, an undo or a redo: each new character's look, each line's mark and each object's place.

import { growth, splitsPair } from "../sync/change";
import type { Clip } from "../sync/clip";
import { movePosition, type Range } from "../sync/positions";
import { type Anchored, type Character, differingKeys, general, type Manner, type Mark, pick } from "../sync/statement";
import { rangePrefix, rangesOf, type Stated, type Statement, toProperties } from "../sync/statement";
import type { Move, Replacement } from "../view/history";
import type { Memory } from "../view/history-pieces";
import type { Intent } from "../view/layout";
import { copyOf, hasOneLook, isSameParagraph, markOf, newID, positionsOfLF, withSetting } from "./characters";
import { isShown, type PlacedObject, type StructureExcerpt } from "./excerpt";
import { type Fitting, moved } from "./fitting";
import { asRead } from "./objects";
import { pathOf } from "./path";

/** An LF that stayed, and got another mark. */
interface Handover {
  before: Mark;
  after: Mark;
}

/** What undo and redo need of a step, besides the slices of its hidden pieces. */
interface StepRecord {
  /** The objects that it brought or removed. They come and go with their characters, and any other stays in the text. */
  objects: Set<string>;
  handovers: Handover[];
}

/** A change, as it has been read from the excerpt before any was made. */
interface Part {
  change: Replacement;
  deleted: Character[];
  inserted: Character[];
  /** The objects on the deleted characters that stay in the text. */
  spared: PlacedObject[];
  /** The mark for the line in which the change ends, if it gets another. */
  tail?: Mark;
  /** Where its new words lie once all the changes are made. */
  result: Range;
}

const withoutPlace = ({ at: _, on: __, ...object }: PlacedObject): Anchored => object;

export class Planner {
  private slices = new WeakMap<Memory, Character[]>();
  private steps = new WeakMap<object, StepRecord>();
  /** The paragraphs, objects and ranges that the person has taken out of the text. A paste moves these, and copies any others. */
  private absent = new Set<string>();
  /** What this tab's last page had cut and not pasted. Anyone may have brought it back since. */
  private cutEarlier = new Set<string>();

  constructor(
    private isHeading: (mark: Mark) => boolean,
    private fittingFor: (absent: Set<string>) => Fitting,
  ) {}

  /** Whether undo or redo would bring back anything but words. */
  remembers({ changes }: Move): boolean {
    return changes.some(({ shown }) => shown.some(({ memory }) => this.slices.has(memory)));
  }

  /** Whether pasting a clip would move its paragraphs. */
  isCut({ characters = [] }: Clip): boolean {
    return characters.every(({ mark }) => !mark || this.absent.has(mark.ids[0]));
  }

  /** The IDs that pasting a clip would move. */
  absentOf({ characters = [] }: Clip): string[] {
    return idsIn(characters).filter((id) => this.absent.has(id));
  }

  inheritCut(ids: string[]): void {
    this.cutEarlier = new Set(ids);
  }

  get inheritedCut(): string[] {
    return [...this.cutEarlier];
  }

  wasCutEarlier({ characters = [], isForeign }: Clip): boolean {
    return !isForeign && this.cutEarlier.size > 0 && idsIn(characters).some((id) => this.cutEarlier.has(id));
  }

  /** Lets the inherited cut be moved, if the characters of the `whole` text are known and have none of it. */
  settleInheritedCut(whole?: Character[]): void {
    if (whole && !idsIn(whole).some((id) => this.cutEarlier.has(id))) for (const id of this.cutEarlier) this.absent.add(id);
    this.cutEarlier.clear();
  }

  /** What can be said of a paste or an undo without the excerpt: its looks, its objects and the links that return. `length` is the text's. */
  essentials({ changes }: Move, intent: Intent, length: number): Stated[] {
    const copies: Statement[] = [];
    const clips = [...(intent.clips ?? [])];
    let shift = 0;
    const stated = changes.flatMap((change): Stated[] => {
      const remembered = change.shown.flatMap(({ memory, from, to }) => this.slices.get(memory)?.slice(from, to) ?? []);
      const clip = change.insert === "" ? undefined : clips.shift();
      const characters = clip?.characters ?? remembered;
      const start = change.from + shift;
      shift += growth(change);
      return runsOf(characters.length === change.insert.length ? characters : [], start).flatMap(({ from, to }) => {
        const { look, objects = [] } = characters[from - start];
        const returns = (id: string) => this.absent.has(id) && !clip?.isForeign;
        const formatting = Object.keys(toProperties(look)).filter((key) => key !== "style" || !clip?.isForeign);
        const keys = [
          ...formatting,
          ...rangesOf(look)
            .filter(returns)
            .map((id) => rangePrefix + id),
        ];
        const statements = objects.filter(({ id }) => returns(id)).map((object): Statement => ({ is: "put", object }));
        for (const object of objects.filter((one) => clip && !clip.isForeign && isShown(one) && !returns(one.id))) {
          const id = newID();
          copies.push({ is: "operation", operation: { op: "copy_object", id, of: object.id } });
          statements.push({ is: "put", object: { ...object, id } });
        }
        if (keys.length > 0) statements.push({ is: "look", setting: { set: pick(look, keys), was: pick({}, keys) } });
        return statements.map((statement) => ({ from, to, statement }));
      });
    });
    for (const statement of copies) stated.push({ from: length + shift, to: length + shift + 1, statement });
    return stated.length > 0 ? [...stated, general({ is: "manner", manner: intent.clips ? "stated" : "undone" })] : [];
  }

  /** `before` has the text just before each change, for its pairs of surrogates. It gives nothing unless the excerpt covers the move. */
  plan(excerpt: StructureExcerpt, move: Move, intent: Intent, before: string[]): Stated[] | undefined {
    const { changes, way } = move;
    if (!changes.every((change) => excerpt.covers(change))) return undefined;
    const known = this.steps.get(move.step);
    const isReplay = way !== "do" && !!known && changes.every(({ shown }) => shown.every(({ memory }) => this.slices.has(memory)));
    const step = known ?? { objects: new Set<string>(), handovers: [] };
    if (way === "do") this.steps.set(move.step, step);

    const stated: Stated[] = [];
    const say = (from: number, to: number, statement: Statement) => excerpt.apply(stated[stated.push({ from, to, statement }) - 1]);
    const clips = [...(intent.clips ?? [])];
    const fitting = this.fittingFor(this.absent);
    const { returning, beside } = this.returningObjects(excerpt, isReplay ? changes : []);
    let shift = 0;
    const parts = changes.map((change): Part => {
      const deleted = excerpt.slice(change.from, change.to);
      const goes = (object: PlacedObject) =>
        isReplay ? step.objects.has(object.id) || returning.has(object.id) : goesWithWords(excerpt, object, change, intent);
      const objects = excerpt.objectsOn(change);
      const spared = objects.filter((object) => !goes(object));
      for (const object of objects) stated.push(general({ is: "removed", ...asRead(object) }));
      for (const { id } of isReplay ? [] : objects.filter(goes)) step.objects.add(id);
      this.slices.set(change.hidden, deleted);
      this.noteAbsent(excerpt, change, objects.filter(goes));
      const clip = change.insert === "" ? undefined : clips.shift();
      const written = isReplay
        ? { inserted: this.shownAgain(excerpt, change, returning) }
        : this.written(excerpt, change, intent, fitting, clip);
      const result = { from: change.from + shift, to: change.to + (shift += growth(change)) };
      return { change, deleted, spared, result, ...written };
    });
    const handovers = isReplay ? step.handovers.map((one) => refreshed(excerpt, one, way === "undo")) : [];
    const manner = way !== "do" ? "undone" : mannerOf(parts, intent);

    for (const { change, inserted } of parts.toReversed()) excerpt.replace(change, inserted);
    for (const { inserted, result } of parts) {
      for (const run of runsOf(inserted, result.from)) stated.push(run);
      for (const id of idsIn(inserted)) this.absent.delete(id);
      for (const { objects = [] } of isReplay ? [] : new Set(inserted)) for (const { id } of objects) step.objects.add(id);
    }
    for (const { id, on } of beside) {
      const at = movePosition(on, changes.toReversed(), 1);
      say(at, at + 1, { is: "take", id });
    }
    const setMark = (end: number, mark: Mark): Handover => {
      const seen = excerpt.at(end)!.mark!;
      say(end, end + 1, { is: "mark", mark, seen });
      return { before: seen, after: mark };
    };
    for (const { tail, result } of parts.toReversed()) {
      const handover = tail && setMark(excerpt.lineEnd(result.to), tail);
      if (handover && way === "do") step.handovers.push(handover);
    }
    for (const { before, after } of way === "undo" ? handovers.toReversed() : handovers) {
      const line = excerpt.paragraphs.findLast((paragraph) => isSameParagraph(paragraph, before));
      if (line) setMark(line.end, after);
    }
    parts.forEach(({ change, spared, result }, i) => {
      for (const object of spared) {
        const { on, side } = placeBeside(excerpt, object, change, result, before[i]);
        say(on, on + 1, { is: "put", object: { ...withoutPlace(object), side } });
      }
    });
    if (stated.some(({ statement }) => statement.is === "mark")) this.forgetPresent(excerpt);
    if (intent.isUnread) return [general({ is: "manner", manner: "blind" })];
    say(0, 0, { is: "manner", manner });
    fitting.report();
    return stated;
  }

  /** The new characters of a key or a paste. The paragraph in which it begins keeps its mark if it keeps any words. */
  private written(
    excerpt: StructureExcerpt,
    change: Replacement,
    intent: Intent,
    fitting: Fitting,
    clip?: Clip,
  ): Pick<Part, "inserted" | "tail"> {
    const { from, to, insert } = change;
    const [headEnd, tailEnd] = [excerpt.lineEnd(from), excerpt.lineEnd(to)];
    const [head, tail] = [excerpt.at(headEnd)!.mark!, excerpt.at(tailEnd)!.mark!];
    const pasted = clip?.characters?.length === insert.length ? clip : undefined;
    if (intent.reshapes) return { inserted: pasted?.characters ?? [] };

    const keepsHead = !excerpt.isLineStart(from);
    const keepsTail = to < tailEnd || excerpt.isLineStart(to);
    const leads = keepsHead || (head !== tail && head.props.in === tail.props.in);
    const model = leads ? head : tail;
    const inserted = pasted ? fitting.fit(pasted, excerpt, change, model) : excerpt.typed(change, model);
    const [first] = positionsOfLF(insert);
    if (first === undefined) {
      const isWholeLine = !keepsHead && to === headEnd;
      // A clause that is cut without its LF takes its ID along, and gives that to the empty line that it is pasted in.
      if (isWholeLine && intent.cut) return (this.absent.add(head.ids[0]), { inserted, tail: copyOf(head) });
      if (isWholeLine && from === to && pasted?.paragraph) return { inserted, tail: fitting.fitMark(pasted.paragraph, head) };
      return { inserted, tail: head !== tail && leads && (keepsHead || !keepsTail) ? head : undefined };
    }
    if (!keepsHead && (pasted || !leads)) return { inserted };
    inserted[first] = { ...inserted[first], mark: head };
    if (head !== tail) return { inserted };
    // The paragraph that Enter starts after a heading is body text.
    const endsHeading = insert === "\n" && from === headEnd && this.isHeading(head);
    return {
      inserted,
      tail: endsHeading ? { ...markOf({ props: head.props.in ? { in: head.props.in } : {} }), cells: head.cells } : copyOf(head),
    };
  }

  /**
   * The objects that come back with hidden pieces, each with the earliest memory of it. One that had been left beside
   * them is taken from there, and one that someone has put elsewhere stays.
   */
  private returningObjects(excerpt: StructureExcerpt, changes: Replacement[]) {
    const [returning, beside] = [new Map<string, Memory>(), [] as PlacedObject[]];
    for (const { memory, from, to } of changes.flatMap(({ shown }) => shown)) {
      const objects = this.slices
        .get(memory)!
        .slice(from, to)
        .flatMap(({ objects }) => objects ?? []);
      for (const { id } of objects) if ((returning.get(id)?.order ?? Infinity) > memory.order) returning.set(id, memory);
    }
    for (const object of returning.size > 0 ? excerpt.objectsOn({ from: 0, to: Infinity }) : []) {
      const { id, at, on } = object;
      if (!returning.has(id) || changes.some(({ from, to }) => from <= on && on < to)) continue;
      if (changes.some(({ from, to }) => from <= at && at <= to)) beside.push(object);
      else returning.delete(id);
    }
    return { returning, beside };
  }

  private shownAgain(excerpt: StructureExcerpt, change: Replacement, returning: Map<string, Memory>): Character[] {
    const present = new Map(excerpt.paragraphs.map((paragraph) => [paragraph.ids[0], paragraph.end]));
    return change.shown.flatMap(({ memory, from, to }) =>
      this.slices
        .get(memory)!
        .slice(from, to)
        .map((character) => {
          const { mark, objects } = character;
          if (!mark && !objects) return character;
          const end = mark && present.get(mark.ids[0]);
          const found = end === undefined ? mark : excerpt.at(end)!.mark;
          // A paste over its own source has moved that paragraph, so it goes back to its cell.
          const now = end !== undefined && change.from <= end && end < change.to ? moved(found!, pathOf(mark!.props)) : found;
          const kept = objects?.filter(({ id }) => returning.get(id) === memory);
          return { ...character, mark: now, objects: kept?.length ? kept : undefined };
        }),
    );
  }

  private noteAbsent(excerpt: StructureExcerpt, { from, to }: Range, removed: PlacedObject[]): void {
    const left = [excerpt.at(from - 1), excerpt.at(to)].flatMap((character) => rangesOf(character?.look ?? {}));
    for (const { look, mark } of new Set(excerpt.slice(from, to)))
      for (const id of [...rangesOf(look), ...(mark?.ids ?? [])]) if (!left.includes(id)) this.absent.add(id);
    for (const { id } of removed) this.absent.add(id);
  }

  private forgetPresent(excerpt: StructureExcerpt): void {
    for (const { ids } of excerpt.paragraphs) for (const id of ids) this.absent.delete(id);
  }
}

/**
 * A person sees the objects within what they delete, so those go. What they cannot see, such as a bookmark, goes only with its
 * whole paragraph, or to follow words that are cut. A clause's own bookmark stays while the clause has any words.
 */
function goesWithWords(excerpt: StructureExcerpt, object: PlacedObject, { from, to }: Range, intent: Intent): boolean {
  if (intent.isUnread) return false;
  const [{ start, end }] = excerpt.paragraphsIn({ from: object.on, to: object.on });
  if (from <= start && end < to) return true;
  if (intent.cut) return object.kind !== "bookmark" || object.at > start || (from <= start && end <= to);
  return isShown(object) && from < object.at && object.at < to;
}

/** Where an object goes whose character has been deleted. `before` is the text just before the change. */
function placeBeside(excerpt: StructureExcerpt, object: PlacedObject, change: Replacement, result: Range, before: string) {
  const isFirst = object.at === change.from || (object.at < change.to && object.side === "right");
  const at = isFirst ? result.from : result.to;
  const staysLeft = !excerpt.isLineStart(at) && (object.side === "left" || (!isFirst && result.from === result.to));
  const words = isFirst ? before : before + change.insert;
  return staysLeft
    ? ({ on: at - (splitsPair(words, words.length - 1) ? 2 : 1), side: "left" } as const)
    : ({ on: at, side: "right" } as const);
}

/** A handover in the direction that it is now to go. What others have set on either paragraph meanwhile is kept. */
function refreshed(excerpt: StructureExcerpt, handover: Handover, backwards: boolean): Handover {
  const [before, wanted] = backwards ? [handover.after, handover.before] : [handover.before, handover.after];
  const present = (mark: Mark) => {
    const line = excerpt.paragraphs.find((paragraph) => isSameParagraph(paragraph, mark));
    return line && excerpt.at(line.end)!.mark!;
  };
  let after: Mark = { ...(present(wanted) ?? wanted), like: before.ids[0] };
  const now = present(before) ?? before;
  // Its unsaved settings leave the text with it, so they have to be said when it returns.
  handover[backwards ? "after" : "before"] = { ...before, settings: now.settings };
  for (const key of differingKeys(before.props, now.props).filter((key) => key !== "doubt"))
    after = withSetting(after, { set: pick(now.props, [key]), was: pick(wanted.props, [key]) });
  return { before, after };
}

function mannerOf(parts: Part[], { clips, cut }: Intent): Manner {
  const isPlain = ({ change, deleted, inserted: [first] }: Part) =>
    !change.insert.includes("\n") &&
    !deleted.some(({ mark, objects }) => mark || objects) &&
    hasOneLook(first ? deleted : []) &&
    (!!first || deleted.every(({ look }) => rangesOf(look).length === 0));
  if (clips || cut || !parts.every(isPlain)) return "stated";
  return parts.every(({ inserted }) => inserted.length === 0)
    ? "deleted"
    : parts.every(({ inserted }) => inserted.length > 0)
      ? "typed"
      : "stated";
}

function runsOf(characters: readonly Character[], start: number): Stated[] {
  const runs: Stated[] = [];
  characters.forEach((character, i) => {
    if (character === characters[i - 1]) runs.at(-1)!.to++;
    else runs.push({ from: start + i, to: start + i + 1, statement: { is: "new", character } });
  });
  return runs;
}

function idsIn(characters: readonly Character[]): string[] {
  return [...new Set(characters)].flatMap(({ look, mark, objects = [] }) => [
    ...rangesOf(look),
    ...(mark?.ids ?? []),
    ...objects.map(({ id }) => id),
  ]);
}
