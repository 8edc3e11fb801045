import type { Node } from "prosemirror-model";
import type { FlatText, Line } from "../sync/flat-text";
import { contentEnd, paragraphNode, type Run } from "../view/schema";
import { firstClauseRank, parseHeading } from "./headings";

/** Draws a line of plain text, in which "#" marks begin a heading and a number begins a clause. */
export function plainParagraph(line: Line, text: FlatText, runs: Run[] = []): Node {
  const heading = !line.cutStart && parseHeading(line.text, line.from);
  if (!heading) return paragraphNode(line, text.length, contentEnd(line, text.length) === line.from ? { class: "blank" } : {}, runs);
  const isClause = heading.rank >= firstClauseRank;
  const lead = {
    from: line.from,
    to: line.from + heading.lead.length,
    attributes: { class: isClause ? "clause-number" : "heading-marks" },
  };
  return paragraphNode(line, text.length, { class: isClause ? "clause" : `heading heading-${heading.rank}` }, [lead, ...runs]);
}
