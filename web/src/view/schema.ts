// What ProseMirror holds: the paragraphs near the screen, and a gap for each stretch between them.
// Within a paragraph one of its positions is one unit of the flat text.

import { DOMParser, type Mark, type Node, Schema } from "prosemirror-model";
import { tableNodes } from "prosemirror-tables";
import type { Line } from "../sync/flat-text";

/** Attributes of an element. */
export type Attributes = Record<string, string>;

const attributes = { default: {} };
const tables = tableNodes({ tableGroup: "block", cellContent: "block+", cellAttributes: {} });

export const schema = new Schema({
  nodes: {
    doc: { content: "(block | gap)+" },
    paragraph: {
      group: "block",
      content: "inline*",
      whitespace: "pre",
      // `end` is the length of its line end, which is not drawn. A `filler` stands in a cell that has no paragraph.
      attrs: { attributes, end: { default: 0 }, filler: { default: false } },
      toDOM: (node) => ["p", node.attrs.attributes, 0],
    },
    gap: { atom: true, selectable: false, attrs: { length: {}, height: {} }, toDOM: () => ["div"] },
    text: { group: "inline" },
    line_break: { group: "inline", inline: true, selectable: false, toDOM: () => ["br"] },
    table: {
      ...tables.table,
      attrs: { attributes, widths: { default: [] } },
      toDOM: (node) => {
        const columns = node.attrs.widths.map((width: string) => ["col", { style: `width: ${width}` }]);
        return ["table", node.attrs.attributes, ["colgroup", ...columns], ["tbody", 0]];
      },
    },
    table_row: { ...tables.table_row, content: "table_cell*" },
    table_cell: {
      ...tables.table_cell,
      attrs: { ...tables.table_cell.attrs, attributes },
      toDOM: (node) => ["td", { ...node.attrs.attributes, colspan: node.attrs.colspan }, 0],
    },
  },
  marks: { run: { attrs: { attributes }, toDOM: (mark) => ["span", mark.attrs.attributes, 0] } },
});

/** Reads back what the browser has written. A widget is never text, even one that ProseMirror has lost track of. */
export const domParser = new DOMParser(schema, [{ tag: ".ProseMirror-widget", ignore: true }, ...DOMParser.fromSchema(schema).rules]);

/** A stretch of a paragraph that looks alike. Its positions are in the flat text. */
export interface Run {
  from: number;
  to: number;
  attributes: Attributes;
}

/** Characters that would be invisible, reorder their neighbours or be altered by the browser. */
const special = /[\0-\x08\x0c-\x1f\x7f-\x9f\u061c\u200b\u200e\u200f\u2028\u2029\u202a-\u202e\u2066-\u2069\ufeff\ufff9-\ufffb]/g;
const standIn = (character: string) => (character < " " ? String.fromCharCode(0x2400 + character.charCodeAt(0)) : "•");

/** The position at which a line's line end begins. A CR before the LF is part of it. */
export function contentEnd(line: Line, textLength: number): number {
  return line.to < textLength && !line.cutEnd && line.text.endsWith("\r") ? line.to - 1 : line.to;
}

/** Draws a line. The runs are sorted, and may reach beyond it. */
export function paragraphNode(line: Line, textLength: number, attributes: Attributes = {}, runs: readonly Run[] = []): Node {
  const end = contentEnd(line, textLength);
  const text = line.text.replace(special, standIn);
  const content: Node[] = [];
  let done = line.from;
  const addUpTo = (position: number, marks?: Mark[]) => {
    const to = Math.min(position, end);
    for (const [part] of text.slice(done - line.from, Math.max(done, to) - line.from).matchAll(/\v|[^\v]+/g)) {
      content.push(part === "\v" ? schema.nodes.line_break.create(null, null, marks) : schema.text(part, marks));
    }
    done = Math.max(done, to);
  };
  for (const run of runs) {
    addUpTo(run.from);
    addUpTo(run.to, [schema.marks.run.create({ attributes: run.attributes })]);
  }
  addUpTo(end);
  return schema.nodes.paragraph.create({ attributes, end: line.cutEnd ? 0 : line.to + 1 - end }, content);
}
