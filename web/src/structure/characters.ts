// The page holds structure as one Character for each unit of the text. Neighbours that are alike share theirs.

import type { ParagraphFormat } from "../api/layout";
import type { Slice, SliceParagraph, Values } from "../client";
import { countPoints, countUnits, splitsPair } from "../sync/change";
import { type Character, differingKeys, type Mark, rangePrefix, rangesOf, type Setting } from "../sync/statement";
import { toProperties, withValues } from "../sync/statement";
import { cellsOf, pathOf, randomNumber } from "./path";

/** Stands for a clause number until the cluster has worked it out. */
const unknownLabel = "…";

/** For a paragraph, an object or a range. */
export const newID = () => `e${randomNumber().toString(36)}`;

/** Whether a kind of range keeps to its very characters. New words never join it, and a copy does not take it. */
export const isRemark = (kind?: string) => kind === "comment" || kind === "suggestion";

export const plainCharacter: Character = { look: {} };

/** Stands before the first character. */
const plainStart: Character = { look: {} };

/** A paragraph that has never needed an ID gets one here, which the cluster hears of only if its mark is stated. */
export function markOf({ ids = [], props = {} }: SliceParagraph): Mark {
  const label = props.list && props.list !== "none" ? unknownLabel : undefined;
  return { ids: ids.length > 0 ? ids : [newID()], props, label, format: toProperties(props), cells: cellsOf(pathOf(props)) };
}

/** The mark of a new paragraph that is like another. */
export function copyOf(mark: Mark): Mark {
  const label = mark.label && (/[\p{L}\p{N}]/u.test(mark.label) ? unknownLabel : mark.label);
  return { ...mark, ids: [newID()], props: withValues(mark.props, { doubt: "" }), like: mark.like ?? mark.ids[0], label };
}

export const isSameParagraph = (a: Mark, b: Mark) => a.ids.some((id) => b.ids.includes(id));

/** A mark with some other properties, and drawn by those. */
export function withProps(mark: Mark, set: Values): Mark {
  const entries = Object.entries({ ...mark.format, ...toProperties(set) });
  const format: ParagraphFormat = Object.fromEntries(entries.filter(([, value]) => value !== null));
  const props = withValues(mark.props, set);
  const isRenumbered = format.list !== mark.format.list || format.level !== mark.format.level;
  const label = !isRenumbered ? mark.label : format.list && format.list !== "none" ? unknownLabel : undefined;
  return { ...mark, props, format, label, cells: props.in === mark.props.in ? mark.cells : cellsOf(pathOf(props)) };
}

/** A paragraph's setting holds or fails as a whole. */
export function withSetting(mark: Mark, setting: Setting): Mark {
  const holds = Object.entries(setting.was ?? {}).every(([key, value]) => (mark.props[key] ?? "") === value);
  return { ...(holds ? withProps(mark, setting.set) : mark), settings: [...(mark.settings ?? []), setting] };
}

/** The characters that some words get if they are typed in the place of others, or between two. The LFs have no marks yet. */
export function typedCharacter(
  kinds: ReadonlyMap<string, string>,
  replaced: readonly Character[],
  before = plainStart,
  behind = plainCharacter,
): Character {
  const models = replaced.length > 0 ? [...new Set(replaced)] : before.mark || before === plainStart ? [behind, before] : [before, behind];
  const [model] = models;
  // New words are hidden, or in a link or a field, only if all that they replace or lie between is.
  const keys = [...rangesOf(model.look).map((id) => rangePrefix + id), ...(model.look.hidden === "true" ? ["hidden"] : [])];
  const left = keys.filter((key) => isRemark(kinds.get(key.slice(1))) || !models.every(({ look }) => look[key]));
  if (left.length === 0 && !model.mark && !model.objects && !model.confirms) return model;
  return {
    look: left.length > 0 ? withValues(model.look, Object.fromEntries(left.map((key) => [key, ""]))) : model.look,
    copies: model.copies,
  };
}

export const hasOneLook = (characters: readonly Character[]) =>
  characters.every(({ look }) => look === characters[0].look || differingKeys(look, characters[0].look).length === 0);

export const positionsOfLF = (text: string) => [...text.matchAll(/\n/g)].map(({ index }) => index);

export function charactersOf({ text, runs = [], paragraphs = [], objects = [], kinds = {} }: Slice): Character[] {
  const characters = new Array<Character>(text.length).fill(plainCharacter);
  const hasPairs = countPoints(text) < text.length;
  const unitsFrom = (at: number, points: number) => (hasPairs ? countUnits(text.slice(at), points) : points);
  let at = 0;
  for (const { length, look = {} } of runs) characters.fill({ look }, at, (at += unitsFrom(at, length)));
  positionsOfLF(text).forEach((end, i) => (characters[end] = { ...characters[end], mark: markOf(paragraphs[i] ?? {}) }));
  for (const { at, ...object } of objects) {
    const side = at === 0 ? "right" : unitsFrom(0, at) >= text.length ? "left" : object.side;
    const i = unitsFrom(0, side === "left" ? at - 1 : at);
    const anchored = { ...object, side, kind: kinds[object.id] ?? "object", text: object.holds?.text } as const;
    if (characters[i]) characters[i] = { ...characters[i], objects: [...(characters[i].objects ?? []), anchored] };
  }
  return characters;
}

/** `kinds` has those of the ranges. */
export function sliceOf(text: string, characters: readonly Character[], kinds: ReadonlyMap<string, string>): Slice {
  const slice: Required<Omit<Slice, "document" | "last">> = { text, runs: [], paragraphs: [], objects: [], kinds: {} };
  let at = 0;
  characters.forEach(({ look, mark, objects = [] }, i) => {
    if (splitsPair(text, i)) return;
    if (slice.runs.at(-1)?.look !== look) {
      slice.runs.push({ length: 0, look });
      for (const id of rangesOf(look)) slice.kinds[id] = kinds.get(id) ?? "";
    }
    slice.runs.at(-1)!.length++;
    if (mark) slice.paragraphs.push({ ids: mark.ids, props: mark.props });
    for (const { id, side, order, unsure_by, holds, kind } of objects) {
      slice.objects.push({ id, at: side === "left" ? at + 1 : at, side, order, unsure_by, holds });
      slice.kinds[id] = kind;
    }
    at++;
  });
  return slice;
}

/** Like `map`, but characters that were shared still are. */
export function restyled(characters: readonly Character[], change: (character: Character) => Character): Character[] {
  let [last, changed]: Character[] = [];
  return characters.map((character) => (character === last ? changed : (changed = change((last = character)))));
}
