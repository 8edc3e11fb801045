// The Table menu's commands, as changes to the text. They are made, saved and undone as keys are.

import type { Change } from "../sync/change";
import type { Clip } from "../sync/clip";
import { rangePrefix } from "../sync/statement";
import { copyOf, withProps } from "./characters";
import type { StructureExcerpt } from "./excerpt";
import { type Container, downTo, encodePath, innermost, isSameContainer, lineStep, type Path, pathOf, randomNumber, renamed } from "./path";
import type { Formatting } from "./steps";

export type TableCommand = "insert_row" | "insert_column" | "delete_row" | "delete_column" | "delete_table" | "merge_cells";

/** Sorted changes with what they insert, or else the paragraphs that go to another cell. A string says why it cannot be done. */
export type Reshaping = { changes: Change[]; clips: Clip[] } | { moves: Formatting[] } | string;

/** A cell's characters, with its last LF. Its path ends with it. */
export interface TableCell {
  from: number;
  to: number;
  path: Path;
  /** Where it starts. A row's first cell reaches to the table's edge, whatever its path says. */
  line: bigint;
}

const mostColumns = 63;

/** The innermost table that holds a position, as far as the excerpt has it. */
export class TableGrid {
  readonly rows: TableCell[][] = [];

  private constructor(
    private excerpt: StructureExcerpt,
    private position: number,
    outer: Path,
  ) {
    const paragraphs = excerpt.paragraphsIn({ from: excerpt.range.from, to: excerpt.range.to + 1 });
    const isWithin = (i: number) => !!paragraphs[i] && isSameContainer(pathOf(paragraphs[i].props)[outer.length - 1], outer.at(-1));
    let i = paragraphs.findIndex(({ end }) => end >= position);
    while (isWithin(i - 1)) i--;
    for (; isWithin(i); i++) {
      const whole = pathOf(paragraphs[i].props);
      const path = whole.slice(0, whole.findIndex(({ kind }, depth) => depth >= outer.length && kind === "cell") + 1);
      const last = this.rows.at(-1)?.at(-1);
      const isIn = (kind: Container["kind"]) => !!last && isSameContainer(innermost(last.path, kind), innermost(path, kind));
      if (path.length === 0) continue;
      if (!isIn("row")) this.rows.push([]);
      if (isIn("row") && isIn("cell")) last!.to = paragraphs[i].end + 1;
      else this.rows.at(-1)!.push({ from: paragraphs[i].start, to: paragraphs[i].end + 1, path, line: path.at(-1)!.line });
    }
    const firsts = this.rows.map(([first]) => first);
    const edge = firsts.reduce((least, { line }) => (line < least ? line : least), firsts[0]?.line);
    for (const first of firsts) first.line = edge;
  }

  static at(excerpt: StructureExcerpt, position: number): TableGrid | undefined {
    const path = downTo(pathOf(excerpt.paragraphAt(position)?.props ?? {}), "cell");
    return path.length > 0 ? new TableGrid(excerpt, position, downTo(path, "table")) : undefined;
  }

  /** The indexes of the cell that holds the position. */
  get place(): { y: number; x: number } {
    const y = this.rows.findIndex((row) => row.at(-1)!.to > this.position);
    return { y, x: this.rows[y].findIndex(({ to }) => to > this.position) };
  }

  reshape(command: TableCommand, after: boolean): Reshaping {
    const { y, x } = this.place;
    const row = this.rows[y];
    if (command === "insert_row") {
      const [at, own] = [after ? row.at(-1)!.to : row[0].from, renamed(innermost(row[0].path, "row")!)];
      const cells = row.map((model) => this.cellLike(model, [...downTo(model.path, "table"), own, renamed(model.path.at(-1)!)]));
      const clip = { text: "\n".repeat(row.length), characters: cells.flatMap(({ characters }) => characters!) };
      return { changes: [{ from: at, to: at, insert: clip.text }], clips: [clip] };
    }
    if (command === "insert_column") return this.insertColumn(after ? row[x + 1]?.line : row[x].line, after);
    if (command === "merge_cells") return row[x + 1] ? { moves: this.movesInto(row[x], row[x + 1]) } : "This cell has none to its right.";
    const [start, end] = [row[x].line, row[x + 1]?.line];
    const isInColumn = (cell: TableCell, i: number, cells: TableCell[]) =>
      cell.line >= start && (end === undefined || (i + 1 < cells.length && cells[i + 1].line <= end));
    const going = {
      delete_row: [row],
      delete_table: [this.rows.flat()],
      delete_column: this.rows.map((cells) => cells.filter(isInColumn)),
    };
    const changes = going[command]
      .filter((cells) => cells.length > 0)
      .map((cells) => ({ from: cells[0].from, to: cells.at(-1)!.to, insert: "" }));
    return { changes, clips: [] };
  }

  /** The new column ends at a line, or at the table's edge. A cell that spans that place grows. */
  private insertColumn(end: bigint | undefined, after: boolean): Reshaping {
    const lines = [...new Set(this.rows.flat().map(({ path }) => path.at(-1)!.line))];
    const earlier = lines.filter((line) => end === undefined || line < end).reduce((a, b) => (a > b ? a : b), 0n);
    const high = end ?? earlier + lineStep;
    // A file may have a column in which no cell starts.
    const low = earlier > high - lineStep ? earlier : high - lineStep;
    if (lines.length >= mostColumns || high - low < 4n) return "This table has no room for another column there.";
    const line = low + (high - low) / 4n + (randomNumber() % ((high - low) / 2n));
    const cells = this.rows.flatMap((row) => {
      const i = end === undefined ? row.length : row.findIndex((cell) => cell.line === end);
      if (i < 0) return [];
      const [at, model] = [row[i]?.from ?? row[i - 1].to, (after && row[i - 1]) || row[i] || row[i - 1]];
      return [{ at, clip: this.cellLike(model, [...downTo(model.path, "row"), { ...renamed(model.path.at(-1)!), line }]) }];
    });
    return { changes: cells.map(({ at }) => ({ from: at, to: at, insert: "\n" })), clips: cells.map(({ clip }) => clip) };
  }

  /** An empty paragraph that looks like the first of another cell. */
  private cellLike({ from }: TableCell, path: Path): Clip {
    const { excerpt } = this;
    const look = Object.fromEntries(Object.entries(excerpt.at(from)!.look).filter(([key]) => !key.startsWith(rangePrefix)));
    const mark = { ...copyOf(excerpt.at(excerpt.lineEnd(from))!.mark!), like: undefined, settings: undefined };
    return { text: "\n", characters: [{ look, mark: withProps(mark, { in: encodePath(path) }) }] };
  }

  private movesInto(left: TableCell, right: TableCell): Formatting[] {
    return this.excerpt.paragraphsIn(right).map(({ start, end, props }) => {
      const path = [...left.path, ...pathOf(props).slice(right.path.length)];
      return { of: "props", from: start, to: end, setting: { set: { in: encodePath(path) }, was: { in: props.in } } };
    });
  }
}
