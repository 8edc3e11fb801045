import type { Change } from "../sync/change";
import { movePosition, type Range, takingIn } from "../view/positions";

/** The cell that a command was given for. It moves with the text while the command waits. */
export class CellTarget {
  /** The cell has been deleted. */
  gone = false;
  /** Someone else has put words into the table, which the person had not seen when they gave the command. */
  written = false;

  /** `end` is the position of an LF in the cell. Unlike the cursor, that character cannot slip into a neighbour. */
  constructor(
    public end: number,
    private table: Range,
  ) {}

  follow(changes: readonly Change[], own: boolean): void {
    for (const change of changes) {
      const { from, to, insert } = change;
      this.gone ||= from <= this.end && this.end < to;
      // A new row or column is only line ends.
      this.written ||= !own && from <= this.table.to && this.table.from <= to && /[^\n]/.test(insert);
      this.end = movePosition(this.end, [change], 1);
      this.table = takingIn(this.table, change);
    }
  }
}
