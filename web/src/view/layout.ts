import type { Node } from "prosemirror-model";
import type { SliceParagraph } from "../client";
import type { Change } from "../sync/change";
import type { Clip } from "../sync/clip";
import type { FlatText, Line } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import type { Move } from "./history";
import type { Attributes } from "./schema";

/** How the flat text looks, and what its structure allows. */
export interface Layout {
  /** The paragraphs and tables for some consecutive lines. */
  blocks(lines: Line[], text: FlatText): Node[];
  /** How a suggested paragraph looks above a position. If it states nothing, it is like the one there. */
  suggestedParagraph?(above: number, stated?: SliceParagraph, label?: string): Attributes | undefined;
  /** Widens a range to what has to be drawn together, such as a table's rows. */
  widen?(range: Range): Range;
  /** Leaves out of the person's changes what must not be deleted, such as the end of a cell. */
  restrict?(changes: Change[]): Change[];
  /** Gives nothing for a range that is far from the screen. */
  charactersIn?(range: Range): Clip["characters"];
  /** Is told of the person's move before the text has it. Its result is called once the session has it too. */
  prepare?(move: Move, intent: Intent): () => void;
  /** Adds to the plain text of the ranges that are being copied: for each of `selectedRanges`, its parts. */
  copy?(data: DataTransfer, ranges: Range[][]): void;
  /** Reports whether it has dealt with what is pasted. */
  paste?(data: DataTransfer, intent: Intent): boolean;
}

/** What the person means by some changes, besides their words. */
export interface Intent {
  /** The objects at either end of the deleted words go with them. */
  cut?: boolean;
  /** The person has not looked at the words. So they go as a plain edit, which lists a note or a link and never removes it. */
  isUnread?: boolean;
  /** They change a table, so the ends of its cells may go. */
  reshapes?: boolean;
  /** What the changes that insert anything put there, in order. */
  clips?: Clip[];
  /** They are part of the latest step of undo. */
  continues?: boolean;
}
