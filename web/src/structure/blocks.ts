// Draws lines as paragraphs and tables, and says what must not be deleted from them.

import type { Node } from "prosemirror-model";
import type { Cell } from "../api/layout";
import { plainParagraph } from "../editor/typography";
import type { Change } from "../sync/change";
import type { FlatText, Line } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { paragraphNode, schema } from "../view/schema";
import type { Properties, StructureExcerpt } from "./excerpt";
import { colour, type Drawn, type Looks } from "./looks";

interface Item {
  node: Node;
  cells: Cell[];
}

/** Word allows no more. */
const mostColumns = 63;
/** A longer row is drawn in part, like any text, if it has only one cell. */
const rowUnits = 12_000;

export function drawBlocks(lines: Line[], text: FlatText, excerpt: StructureExcerpt, looks: Looks): Node[] {
  // A Word file's last paragraph ends with an LF like any other, and no paragraph follows it.
  const shown = looks.styles.word && text.length > 0 && lines.at(-1)!.from === text.length ? lines.slice(0, -1) : lines;
  const items = shown.map((line) => {
    const properties: Drawn = excerpt.paragraphAt(line.to) ?? { format: {}, cells: [] };
    return { node: drawParagraph(line, text, properties, excerpt, looks), cells: properties.cells };
  });
  return nest(items, 0, excerpt);
}

function drawParagraph(line: Line, text: FlatText, properties: Drawn, excerpt: StructureExcerpt, looks: Looks): Node {
  const runs = excerpt.runsIn(line);
  if (looks.isPlain(properties)) {
    const own = runs.map(({ from, to, format }) => ({ from, to, attributes: looks.run(format) }));
    return plainParagraph(
      line,
      text,
      own.filter(({ attributes }) => attributes.style || attributes.class),
    );
  }
  const [longest] = runs.toSorted((a, b) => b.to - b.from - (a.to - a.from));
  const attributes = looks.paragraph(line.cutStart ? { ...properties, label: undefined } : properties, longest?.format ?? {});
  const drawn = runs.map(({ from, to, format }) => ({ from, to, attributes: looks.run(format, properties.format) }));
  return paragraphNode(line, text.length, attributes, drawn);
}

/** Groups consecutive items that have the same key. */
function group(items: Item[], key: (item: Item) => string | undefined): Item[][] {
  const groups: Item[][] = [];
  items.forEach((item, i) => (i > 0 && key(item) === key(items[i - 1]) ? groups.at(-1)!.push(item) : groups.push([item])));
  return groups;
}

function nest(items: Item[], depth: number, excerpt: StructureExcerpt): Node[] {
  const parts = group(items, (item) => item.cells[depth]?.table);
  return parts.flatMap((part) => (part[0].cells[depth] ? drawTable(part, depth, excerpt) : part.map((item) => item.node)));
}

/** A cell that spans rows is drawn as several with no rule between them, so that any of a table's rows can be drawn alone. */
function drawTable(items: Item[], depth: number, excerpt: StructureExcerpt): Node {
  const { widths = [], borders } = excerpt.tables.get(items[0].cells[depth].table) ?? { borders: true };
  const filler = (colspan: number) =>
    schema.nodes.table_cell.create({ colspan, attributes: { class: "filler" } }, schema.nodes.paragraph.create({ filler: true }));
  const rows = group(items, (item) => item.cells[depth].row).map((row) => {
    const cells: Node[] = [];
    let used = 0;
    for (const content of group(row, (item) => item.cells[depth].cell)) {
      const { column = 0, column_span = 1, covered, shade } = content[0].cells[depth];
      const [skipped, colspan] = [Math.min(column - used, mostColumns), Math.min(column_span, mostColumns)];
      if (skipped > 0) cells.push(filler(skipped));
      const attributes = { ...(covered && { class: "covered" }), ...(colour(shade) && { style: `background: ${colour(shade)}` }) };
      cells.push(schema.nodes.table_cell.create({ colspan, attributes }, nest(content, depth + 1, excerpt)));
      used += Math.max(0, skipped) + colspan;
    }
    return { cells, used };
  });
  const columns = rows.reduce((most, row) => Math.max(most, row.used), widths.length);
  const whole = rows.map(({ cells, used }) =>
    schema.nodes.table_row.create(null, used < columns ? [...cells, filler(columns - used)] : cells),
  );
  const total = widths.reduce((sum, width) => sum + width, 0);
  const shares = total > 0 && widths.length === columns ? widths.map((width) => `${((100 * width) / total).toFixed(2)}%`) : [];
  return schema.nodes.table.create({ widths: shares, attributes: borders ? { class: "ruled" } : {} }, whole);
}

/** Widens a range to whole rows, as far as they are known. Cells stand side by side, so no part of a row can be drawn alone. */
export function wholeRows({ from, to }: Range, excerpt: StructureExcerpt): Range {
  const rowAt = (position: number): Range | undefined => {
    for (const [depth, cell] of (excerpt.paragraphAt(position)?.cells ?? []).entries()) {
      const isInRow = ({ cells }: Properties) => cells[depth]?.table === cell.table && cells[depth].row === cell.row;
      const row = excerpt.stretchAround(position, isInRow);
      const isAlone = excerpt.tables.get(cell.table)?.widths?.length === (cell.column_span ?? 1);
      if (!isAlone || row.to - row.from <= rowUnits) return row;
    }
    return undefined;
  };
  return { from: rowAt(from)?.from ?? from, to: rowAt(to)?.to ?? to };
}

/**
 * Takes out of a change the LFs that hold a table together: deleting one would move words into another cell.
 * They go only with their whole table.
 */
export function sparingCells(change: Change, excerpt: StructureExcerpt): Change[] {
  const left = [excerpt.paragraphAt(change.from - 1), excerpt.paragraphAt(change.to)].flatMap((paragraph) => paragraph?.cells ?? []);
  const goesWhole = ({ table }: Cell) => !left.some((cell) => cell.table === table);
  const remaining = (cells: Cell[] = []) => JSON.stringify(cells.filter((cell) => !goesWhole(cell)).map((c) => [c.table, c.row, c.cell]));
  const spared = excerpt.paragraphsIn(change).filter(({ start, end, cells }) => {
    if (end < change.from || end >= change.to) return false;
    const [own, next] = [remaining(cells), remaining(excerpt.paragraphAt(end + 1)?.cells)];
    const goesWithItsWords = own === "[]" && change.from <= start;
    return own !== next && !goesWithItsWords;
  });
  const starts = [change.from, ...spared.map(({ end }) => end + 1)];
  return starts.map((from, i) => ({ from, to: spared[i]?.end ?? change.to, insert: i === 0 ? change.insert : "" }));
}
