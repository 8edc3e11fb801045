// A paragraph's "in" property names the tables, rows and cells that hold it, outermost first.

import type { Cell } from "../api/layout";
import type { Values } from "../client";

const kinds = ["", "table", "row", "cell", "wrapper"] as const;

export interface Container {
  kind: (typeof kinds)[number];
  id: bigint;
  /** What a Word file says of it besides, or 0. */
  definition: bigint;
  /** Orders a table's columns: a cell starts at its line, and reaches to that of the next cell in its row. */
  line: bigint;
}

export type Path = Container[];

/** The distance between the lines of a table's columns when it is made. */
export const lineStep = 1n << 40n;

export const randomNumber = () => crypto.getRandomValues(new BigUint64Array(1))[0] >> 8n;

/** The cluster knows one that an edit has made by the size of its ID. */
export const renamed = (container: Container): Container => ({ ...container, id: randomNumber() | (1n << 32n) });

export const newContainer = (kind: Container["kind"], line = 0n) => renamed({ kind, id: 0n, definition: 0n, line });

export function pathOf(props: Values): Path {
  const numbers: bigint[] = [];
  let [number, shift] = [0n, 0n];
  for (const character of atob((props.in ?? "").replaceAll("-", "+").replaceAll("_", "/"))) {
    const byte = character.charCodeAt(0);
    number |= BigInt(byte & 127) << shift;
    shift += 7n;
    if (byte >= 128) continue;
    numbers.push(number);
    [number, shift] = [0n, 0n];
  }
  return Array.from({ length: numbers.length >> 2 }, (_, i) => {
    const [kind, id, definition, line] = numbers.slice(4 * i);
    return { kind: kinds[Number(kind)], id, definition, line };
  });
}

export function encodePath(path: Path): string {
  const bytes: number[] = [];
  for (let number of path.flatMap(({ kind, id, definition, line }) => [BigInt(kinds.indexOf(kind)), id, definition, line])) {
    for (; number >= 128n; number >>= 7n) bytes.push(Number(number & 127n) | 128);
    bytes.push(Number(number));
  }
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

export const isSameContainer = (a?: Container, b?: Container) => a?.kind === b?.kind && a?.id === b?.id;

export const holds = (path: Path, container: Container) => path.some((step) => isSameContainer(step, container));

export const innermost = (path: Path, kind: Container["kind"]) => path.findLast((step) => step.kind === kind);

/** A path as far as the innermost container of a kind. */
export const downTo = (path: Path, kind: Container["kind"]) => path.slice(0, path.findLastIndex((step) => step.kind === kind) + 1);

/** The length of the path to the innermost cell, or the wrapper in it, that holds all of some paragraphs. */
export function sharedDepth(paths: Path[]): number {
  let [depth, isInCell] = [0, true];
  for (const [i, step] of (paths[0] ?? []).entries()) {
    if (!paths.every((path) => isSameContainer(path[i], step))) break;
    if (step.kind !== "wrapper") isInCell = step.kind === "cell";
    if (isInCell) depth = i + 1;
  }
  return depth;
}

/** The cells of a path, under the cluster's names. Their columns are left for it to work out. */
export function cellsOf(path: Path): Cell[] {
  const name = (container?: Container) => `${container?.kind[0]}${container?.id.toString(36)}`;
  return path.flatMap((step, i) => {
    const outer = path.slice(0, i);
    return step.kind === "cell" ? [{ table: name(innermost(outer, "table")), row: name(innermost(outer, "row")), cell: name(step) }] : [];
  });
}
