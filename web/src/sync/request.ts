// Words the edit that is on its way. Words and structure travel in one request, which states its result.

import type { Edit, Patch } from "../api/protocol";
import type { Slice, SliceParagraph, StructureOperation } from "../api/structure";
import { countPoints } from "./change";
import { fold, isPlainEdit, mannersOf, type Outcome, type Taken } from "./fold";
import type { Layer } from "./layer";
import { shared } from "./pieces";
import { type Mark, toProperties } from "./statement";

type Content = Pick<Edit, "patches" | "operations" | "exact" | "undo">;

/** A piece of the text as the edit leaves it. `at` and `length` count code points. */
interface Part extends Outcome {
  at: number;
  length: number;
  text: string;
}

export function contentOf(layer: Layer): Content {
  const changes = layer.changes("sent");
  const patches = changes.map((change) => layer.text.toPatch(change));
  if (isPlainEdit(layer.general.sent)) return { patches };

  const manners = mannersOf(layer.general.sent);
  const removed: Taken[] = layer.general.sent.filter((one) => one.is === "removed");
  const inserted = changes.map((): Part[] => []);
  const others: Part[] = [];
  let [growth, next] = [0, 0];
  for (const [piece, at] of layer.placed()) {
    if (piece.added !== "sent" && piece.removed !== "sent" && (piece.added || !piece.sent)) continue;
    const [outcome, text] = [fold(piece.sent), piece.text ?? layer.text.slice(at, at + shared(piece))];
    const part = { ...outcome, at: layer.text.toPoints(at) + growth, length: countPoints(text), text };
    while (changes[next]?.to < at) next++;
    if (piece.added) inserted[next].push(part);
    else if (piece.removed === "sent") removed.push(...outcome.takes);
    else others.push(part);
    growth += piece.added ? part.length : piece.removed === "sent" ? -part.length : 0;
  }
  others.push({ ...fold(layer.end.sent), at: layer.text.toPoints(layer.text.length) + growth, length: 0, text: "\n" });

  const operations = [...new Map(removed.map(({ id, text }) => [id, text]))].map(([id, old]): StructureOperation => ({
    op: "take",
    id,
    deleted: true,
    old,
  }));
  for (const statement of layer.end.sent ?? []) if (statement.is === "operation") operations.push(statement.operation);
  const exact = patches.map((patch, i): Patch => {
    const parts = inserted[i];
    const isKnown = parts.length > 0 ? parts.every(({ character }) => character) : !manners.includes("blind");
    for (const part of parts) operations.push(...operationsFor(part, isKnown));
    return isKnown ? { at: patch.at, delete: patch.delete, slice: sliceOf(parts) } : patch;
  });
  for (const part of others) operations.push(...operationsFor(part, false));
  const once = [
    ...new Map(operations.map((operation) => [isOnce(operation) ? `${operation.op} ${operation.id}` : {}, operation])).values(),
  ];
  return { patches: exact, operations: once, exact: true, ...(manners.every((manner) => manner === "undone") && { undo: true }) };
}

const isOnce = ({ op }: StructureOperation) => op === "copy_object" || op === "confirm";

const paragraphOf = ({ ids, props, like }: Mark): SliceParagraph => ({ ids, props, like });

function sliceOf(parts: readonly Part[]): Slice {
  const runs: Slice["runs"] = [];
  for (const { length, character } of parts) {
    if (runs.at(-1)?.look === character!.look) runs.at(-1)!.length += length;
    else runs.push({ length, look: character!.look });
  }
  const paragraphs = parts.flatMap(({ text, mark }) => [...text.matchAll(/\n/g)].map(() => (mark ? paragraphOf(mark) : {})));
  return { text: parts.map(({ text }) => text).join(""), runs, paragraphs };
}

/** All that has to be said of a part, besides what a slice says if it is in one. */
function operationsFor({ at, length, text, character, mark, seen, looks, props, puts, takes }: Part, inSlice: boolean) {
  const range = { from: at, to: at + length };
  const operations = Object.entries(character?.copies ?? {}).map(([id, of]): StructureOperation => ({ op: "copy_object", id, of }));
  if (character && !inSlice) operations.push({ op: "set_look", ...range, look: character.look });
  if (mark && !inSlice) operations.push({ op: "set_paragraph", from: at, paragraph: paragraphOf(mark), seen: seen && paragraphOf(seen) });
  for (const { set, was, clear } of length > 0 ? looks : [])
    operations.push(was ? { op: "set_look", ...range, look: set, was } : { op: "format", ...range, set: toProperties(set), clear });
  const lines = { from: at, to: at + Math.min(length, countPoints(text.slice(0, text.lastIndexOf("\n") + 1))) };
  for (const { set, was } of text.includes("\n") ? props : [])
    operations.push(was ? { op: "set_props", ...lines, props: set, was } : { op: "paragraph", ...lines, set: toProperties(set) });
  for (const { id, text: old } of takes) operations.push({ op: "take", id, at, old });
  for (const { id, side, order, unsure_by, holds } of puts)
    operations.push({ op: "put", object: { id, at: side === "left" && length > 0 ? at + 1 : at, side, order, unsure_by, holds } });
  if (character?.confirms) operations.push({ op: "confirm", id: character.confirms });
  return operations;
}
