import type { Change } from "../sync/change";
import { movePosition, type Range, takingIn } from "../view/positions";
import type { Cell } from "./protocol";

/** The columns that some paragraphs' cells take up, in order. Cells that are not saved yet have no lasting names, so it has none. */
export function gridOf(paragraphs: readonly { cells?: Cell[] }[]): string {
  const cells = new Map<string, string>();
  for (const { table, row, cell, column = 0, column_span = 1 } of paragraphs.flatMap((paragraph) => paragraph.cells ?? []))
    cells.set(`${table} ${row} ${cell}`, `${column}+${column_span}`);
  return [...cells.values()].join();
}

/** The cell that a command was given for. It moves with the text while the command waits. */
export class CellTarget {
  /** The cell has been deleted. */
  gone = false;
  /** The table's words have changed since the command was given. Whoever changed them, it was not meant for those. */
  written = false;

  /**
   * `end` is the position of an LF in the cell. Unlike the cursor, that character cannot slip into a neighbour.
   * `known` is the part of the table whose cells the page knew.
   */
  constructor(
    public end: number,
    private table: Range,
    public known = table,
  ) {}

  follow(changes: readonly Change[]): void {
    for (const change of changes) {
      const { from, to, insert } = change;
      this.gone ||= from <= this.end && this.end < to;
      // A new row or column is only line ends. Deleting the end of a cell moves its words into the next.
      this.written ||= from <= this.table.to && this.table.from <= to && (from < to || /[^\n]/.test(insert));
      this.end = movePosition(this.end, [change], 1);
      this.table = takingIn(this.table, change);
      this.known = takingIn(this.known, change);
    }
  }
}
