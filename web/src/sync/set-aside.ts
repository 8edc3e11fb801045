// Once the cluster has forgotten the version that a change was made on, nobody can know which characters
// of the newer text it was aimed at. Such a change is never applied. It is shown to the person, who decides.

import type { StructureOperation } from "../api/structure";
import type { Change } from "./change";
import { type Excerpt, takeExcerpts } from "./excerpt";
import { fold } from "./fold";
import { Layer } from "./layer";
import { isPlain, type Said, type Stage, visible } from "./pieces";
import { joinRanges, lastIndex, type Range } from "./positions";
import { rangePrefix, type Setting, type Statement, toProperties } from "./statement";

/** A change that waits for the person, with the words that were around it. */
export interface SetAside {
  before: string;
  was: string;
  mine: string;
  after: string;
  /** What it is, unless it is words. `mine` is then a note's words, a link's address or a description, and `was` the words that it is on. */
  kind?: string;
}

type Thing = Required<Pick<SetAside, "kind" | "mine">>;

const context = 40;

function around(text: string, { from, to }: Range): Omit<SetAside, "mine"> {
  return {
    before: [...text.slice(Math.max(0, from - 2 * context), from)].slice(-context).join(""),
    was: text.slice(from, to),
    after: [...text.slice(to, to + 2 * context)].slice(0, context).join(""),
  };
}

/** Lists all that the person did in the excerpts and at the text's `end`. The edit that was on its way is left out if it is known to be saved. */
export function setAside(excerpts: readonly Excerpt[], end: Said, sentIsSaved: boolean): SetAside[] {
  const words = excerpts.flatMap((excerpt) => wordsIn(excerpt, sentIsSaved));
  return [...words, ...structureAside(excerpts, end, sentIsSaved ? ["typed"] : ["sent", "typed"])];
}

function wordsIn(excerpt: Excerpt, sentIsSaved: boolean): SetAside[] {
  const layer = new Layer(excerpt.text, structuredClone(excerpt.pieces));
  if (sentIsSaved) layer.commit();
  const text = layer.text.toString();
  const changes = layer.changes().map((change) => ({ ...around(text, change), mine: change.insert }));
  // Words that were sent and then deleted may be in the document all the same.
  const withdrawn = [...layer.placed()].filter(([piece]) => piece.added && piece.removed);
  return [...changes, ...withdrawn.map(([piece, at]) => ({ ...around(text, { from: at, to: at }), was: piece.text!, mine: "" }))];
}

/**
 * Lists the unsent links, formatting and removals of which others' sorted changes leave no character.
 * They would not be sent, so the cluster could list nothing. The layer finds another place for an object.
 */
export function lostTo(changes: readonly Change[], layer: Layer): SetAside[] {
  if (!layer.pieces.some((piece) => isPlain(piece) && piece.typed)) return [];
  const deleted = joinRanges(changes.filter(({ from, to }) => from < to));
  const isLost = ({ kind }: Thing, { from, to }: Range, length: number) =>
    ["link", "formatting", "removal"].includes(kind) &&
    to - from === length &&
    to <= deleted[lastIndex(deleted, (range) => range.from <= from)]?.to;
  return deleted.length > 0 ? structureAside(takeExcerpts(layer), layer.end, ["typed"], isLost) : [];
}

/** Lists the notes, links, hidden words and formatting of some stages. `only` is given the range of each in the shared text, and its length in the view. */
export function structureAside(
  excerpts: readonly Excerpt[],
  end: Said,
  stages: Stage[],
  only?: (thing: Thing, range: Range, length: number) => boolean,
): SetAside[] {
  const statementsOf = (said: Said) => stages.flatMap((stage) => said[stage] ?? []);
  const operations = statementsOf(end).flatMap((one) => (one.is === "operation" ? [one.operation] : []));
  const wordings = new Map(operations.filter(({ op }) => op === "edit_note").map(({ id, text }) => [id, text as string]));
  const placed = excerpts.flatMap(({ at: start, text, pieces }) => {
    const found: (Thing & Range)[] = [];
    const latest = new Map<string, Range>();
    let at = 0;
    for (const piece of pieces.filter(visible)) {
      const [from, to] = [at, (at += piece.length)];
      for (const thing of thingsIn(statementsOf(piece), operations, wordings)) {
        const key = JSON.stringify(thing);
        if (latest.get(key)?.to === from) latest.get(key)!.to = to;
        else latest.set(key, found[found.push({ ...thing, from, to }) - 1]);
      }
    }
    const layer = new Layer(text, pieces);
    const view = layer.view();
    const inShared = ({ from, to }: Range) => ({ from: start + layer.toShared(from + 1) - 1, to: start + layer.toShared(to) });
    return found
      .filter((one) => only?.(one, inShared(one), one.to - one.from) ?? true)
      .map(({ kind, mine, ...range }) => ({ ...around(view, range), kind, mine }));
  });
  if (only) return placed;
  const unplaced = [
    ...thingsIn(statementsOf(end), operations, wordings),
    ...[...wordings.values()].map((mine) => ({ kind: "wording", mine })),
  ];
  return [...placed, ...unplaced.map((thing) => ({ before: "", was: "", after: "", ...thing }))];
}

/** What the statements on some characters come to. It takes the notes that it finds out of `wordings`. */
function thingsIn(statements: Statement[], operations: StructureOperation[], wordings: Map<unknown, string>): Thing[] {
  const { character, looks, props, puts, takes } = fold(statements);
  const things: Thing[] = [];
  for (const { id, kind, text = "" } of puts.filter(({ kind }) => kind !== "bookmark")) {
    things.push({ kind, mine: wordings.get(id) ?? text });
    wordings.delete(id);
  }
  const isNew = (id: string) => operations.some((operation) => operation.op === "make" && operation.id === id);
  if (!takes.every(({ id }) => isNew(id))) things.push({ kind: "removal", mine: "" });
  const look = Object.assign({}, character?.look, ...looks.map(({ set }) => set));
  for (const { op, id, kind, target, text } of operations)
    if (op === "make" && look[rangePrefix + id]) things.push({ kind: kind as string, mine: (kind === "link" ? target : text) as string });
  const formatting = describe([...statements.flatMap((one) => (one.is === "look" ? [one.setting] : [])), ...props]);
  const isLink = things.some(({ kind }) => kind === "link");
  return formatting === "" || isLink ? things : [...things, { kind: "formatting", mine: formatting }];
}

function describe(settings: Setting[]): string {
  const properties = Object.entries(toProperties(Object.assign({}, ...settings.map(({ set }) => set))));
  const named = properties.map(([key, value]) =>
    value === true ? key : value === null || value === false ? `no ${key}` : `${key} ${value}`,
  );
  return [...(settings.some(({ clear }) => clear) ? ["cleared"] : []), ...named].join(", ").replaceAll("_", " ");
}
