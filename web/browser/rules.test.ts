// The page works out what a key, a paste or a table command does, since it must work with no connection. The cluster has the same
// rules, for other programs. So each random step is taken in one document by the editor, and in its twin through the API.
//
// SEED=n starts from another seed, and SEEDS=n runs so many.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Paragraph } from "../src/api/layout";
import type { Edit, Patch } from "../src/api/protocol";
import { hasOneLook } from "../src/structure/characters";
import { pathOf, sharedDepth } from "../src/structure/path";
import type { TableCommand } from "../src/structure/tables";
import { overlaps, type Range, touches } from "../src/sync/positions";
import { general } from "../src/sync/statement";
import { Random } from "../test/model";
import { type BareEditor, openBare } from "./bare-editor";
import { type Cluster, startCluster } from "./cluster";
import { wordFile } from "./word-file";

let cluster: Cluster;

before(async () => (cluster = await startCluster("--size=2000")));
after(() => cluster?.stop());

const stepsPerSeed = 8;

const run = (words: string, look = "") => `<w:r><w:rPr>${look}</w:rPr><w:t xml:space="preserve">${words}</w:t></w:r>`;
const line = (content: string, align = "left") => `<w:p><w:pPr><w:jc w:val="${align}"/></w:pPr>${content}</w:p>`;
const row = (...cells: string[]) => `<w:tr>${cells.map((cell) => `<w:tc>${cell}</w:tc>`).join("")}</w:tr>`;
const body = [
  line(run("Ab c", "<w:b/>"), "center"),
  line(`${run("De")}<w:r><w:footnoteReference w:id="2"/></w:r>${run(" f", "<w:i/>")}${run(" gh")}`, "right"),
  `<w:tbl>${row(line(run("Ij", "<w:b/>")), line(run("K"), "right"))}${row(line(run("L m")), line(run("N"), "center"))}</w:tbl>`,
  line(run("Op q"), "both"),
  line(""),
  line(run("Rs", "<w:i/>") + run(" t"), "right"),
];
const contract = wordFile({
  document: `<w:body>${body.join("")}</w:body>`,
  footnotes: `<w:footnote w:id="2">${line(run("Net."))}</w:footnote>`,
});

/** All that can be seen of each paragraph. What an edit has made has no ID here, since each side names that in its own way. */
async function paragraphsOf(doc: string) {
  type Answer = { paragraphs: (Paragraph & { id?: string; text: string })[] };
  const { paragraphs } = await cluster.sites[0].client.call<Answer>(`/v1/docs/${doc}/structure`);
  const names = [...new Set(paragraphs.flatMap(({ cells = [] }) => cells.flatMap(({ table, row, cell }) => [table, row, cell])))];
  return paragraphs.map(({ id = "", text, format, runs, objects = [], cells = [] }) => ({
    id: /^P\d+$/.exec(id)?.[0],
    text,
    format,
    runs,
    notes: objects.map(({ at, text }) => `${at} ${text}`),
    cells: cells.map(
      ({ table, row, cell, column, column_span }) => `${[table, row, cell].map((name) => names.indexOf(name))} ${column} ${column_span}`,
    ),
  }));
}

type Request = Pick<Edit, "patches" | "operations">;

/** The words of each cell of some paragraphs, row by row, in the table that lies so deep. */
function rowsOf(paragraphs: Paragraph[], depth: number): Range[][] {
  const rows: Range[][] = [];
  paragraphs.forEach(({ from, to, cells }, i) => {
    const [here, last] = [cells![depth], paragraphs[i - 1]?.cells![depth]];
    if (here.row !== last?.row) rows.push([]);
    if (here.row === last?.row && here.cell === last.cell) rows.at(-1)!.at(-1)!.to = to;
    else rows.at(-1)!.push({ from, to });
  });
  return rows;
}

/** Cells that are pasted in a table fill its cells from there on, if it has enough. A program copies the words of each. */
function cellByCell(all: Paragraph[], copied: Range[][], target: Range, version: string): Patch[] | undefined {
  const { cells = [] } = all.find(({ to }) => target.from <= to)!;
  const depth = cells.length - 1;
  if (depth < 0) return undefined;
  const rows = rowsOf(
    all.filter((line) => line.cells?.[depth]?.table === cells[depth].table),
    depth,
  );
  const y = rows.findIndex((row) => target.from <= row.at(-1)!.to);
  const x = rows[y].findIndex(({ to }) => target.from <= to);
  if (target.to > rows[y][x].to || copied.some((row, i) => !rows[y + i]?.[x + row.length - 1])) return undefined;
  return copied.flatMap((row, i) =>
    row.flatMap((words, j): Patch[] => {
      const place = i + j === 0 ? { at: target.from, delete: target.to - target.from } : { at: rows[y + i][x + j].to, delete: 0 };
      if (words.from < words.to) return [{ ...place, copy: { version, ...words } }];
      return place.delete > 0 ? [{ ...place, slice: { text: "" } }] : [];
    }),
  );
}

/** What a program sends for the editor's paste. Its own copy has just the characters that it names. */
async function pasteOf(ada: BareEditor, source: Range, target: Range, twin: string, version: string): Promise<Patch[]> {
  const [{ client }] = cluster.sites;
  const [place, end] = [{ at: target.from, delete: target.to - target.from }, endOfCopy(ada, source)];
  const { paragraphs: all } = await client.call<{ paragraphs: Paragraph[] }>(`/v1/docs/${twin}/structure`, { query: { at: version } });
  const lines = all.filter(({ to }) => source.from <= to && to < end);
  const first = lines[0]?.cells ?? [];
  const depth = first.findIndex(({ row, cell }, i) => lines.some(({ cells = [] }) => cells[i]?.row !== row || cells[i].cell !== cell));
  const content = await copyOf(ada, source, twin, version, depth >= 0);
  if (depth < 0) return [{ ...place, ...content }];

  if (lines.at(-1)!.to + 1 === end && lines.every(({ cells = [] }) => cells[depth]?.table === first[depth].table)) {
    const chosen = ({ from, to }: Range) => ({ from: Math.max(from, source.from), to: Math.min(to, source.to) });
    const patches = cellByCell(
      all,
      rowsOf(lines, depth).map((row) => row.map(chosen)),
      target,
      version,
    );
    if (patches) return patches;
  }
  if (all.some(({ from }) => from === target.from)) return [{ ...place, ...content }];
  // The words before a pasted table become a paragraph of their own.
  const slice = content.slice ?? (await client.slice(twin, { at: version, ...source }));
  const { runs: [{ look }] = [{ look: undefined }] } = await client.slice(twin, { at: version, from: target.from - 1, to: target.from });
  const led = {
    text: `\n${slice.text}`,
    runs: [{ length: 1, look }, ...slice.runs!],
    paragraphs: [{}, ...slice.paragraphs!],
    objects: slice.objects?.map((object) => ({ ...object, at: object.at + 1 })),
  };
  return [{ ...place, slice: { ...slice, ...led } }];
}

/** The editor copies words that run on into a cell with the LF of their last line. */
function endOfCopy({ structured: { excerpt } }: BareEditor, { from, to }: Range): number {
  const [first, last] = [from, to].map((at) => pathOf(excerpt.paragraphAt(at)!.props));
  return last.length > sharedDepth([first, last]) && !excerpt.isLineStart(to) ? excerpt.lineEnd(to) + 1 : to;
}

/** A program has to put such a slice together, without the rest of that line. */
async function copyOf(ada: BareEditor, { from, to }: Range, twin: string, version: string, startsWithCell: boolean) {
  const end = endOfCopy(ada, { from, to });
  if (end === to) return { copy: { version, from, to } };
  const whole = await cluster.sites[0].client.slice(twin, { at: version, from, to: end });
  const chosen = await cluster.sites[0].client.slice(twin, { at: version, from, to });
  const looks = (whole.runs ?? []).flatMap(({ length, look }) => Array.from({ length }, () => ({ length: 1, look })));
  const runs = looks.filter((_, i) => i < chosen.text.length || i === whole.text.length - 1);
  // That LF is never cut, so it is a copy of the line that a cut would leave. A cut joins nothing to a line in another cell.
  const joins = !ada.structured.excerpt.isLineStart(from) && !startsWithCell;
  const { ids } = whole.paragraphs!.at(joins ? 0 : -1)!;
  const paragraphs = whole.paragraphs!.with(-1, { ...whole.paragraphs!.at(-1), ids });
  return { slice: { ...whole, text: `${chosen.text}\n`, runs, paragraphs, objects: chosen.objects } };
}

/** Takes a random step in the editor, and gives the request that says the same of its twin at `version`. */
async function step(ada: BareEditor, random: Random, twin: string, version: string): Promise<Request | undefined> {
  const { view, structured } = ada;
  const pick = <T>(...all: T[]) => all[random.below(all.length)];
  const range = (most: number) => {
    const from = random.below(view.text.length);
    return { from, to: Math.min(from + random.below(most + 1), view.text.length - 1) };
  };
  const kind = pick("letter", "key", "key", "paste", "paste", "move", "move", "table");
  const { from, to } = range(kind !== "table" && random.oneIn(2) ? 7 : 0);
  const place = { at: from, delete: to - from };
  // The editor spares the ends of cells, and a program may delete those.
  const joinsCells = (range: Range) => structured.restrict([{ ...range, insert: "" }]).length > 1;
  if (joinsCells({ from, to })) return undefined;
  view.select(from, to);
  if (kind === "letter") {
    // By itself it goes as a plain edit. It is stated here, as it is when it shares a request with another key.
    const replaced = structured.excerpt.slice(from, to);
    if (!hasOneLook(replaced) || replaced.some(({ mark, objects }) => mark || objects)) return undefined;
    view.replaceSelection("1");
    structured.feed.state([general({ is: "manner", manner: "stated" })]);
    return { patches: [{ ...place, insert: "1" }] };
  }
  if (kind === "key") {
    const text = pick("\n", "");
    return view.replaceSelection(text) ? { patches: [{ ...place, slice: { text } }] } : undefined;
  }
  if (kind === "paste") {
    const source = range(9);
    if (source.from === source.to || overlaps(source, { from, to })) return undefined;
    const patches = await pasteOf(ada, source, { from, to }, twin, version);
    if (patches.length === 0) return undefined; // Empty cells into cells: there is nothing to send.
    view.select(source.from, source.to);
    const paste = ada.copy();
    view.select(from, to);
    paste();
    return { patches };
  }
  if (kind === "move") {
    const source = range(9);
    const lines = { from: view.text.lineAt(source.from).from, to: view.text.lineAt(source.to).to };
    if (source.from === source.to || touches(lines, { from, to }) || joinsCells(source)) return undefined;
    // A clause whose words alone are cut in the editor gives up its ID, for an empty line that they may be pasted in.
    if (source.from === lines.from && source.to === lines.to) return undefined;
    const pasted = await pasteOf(ada, source, { from, to }, twin, version);
    const shift = source.from < from ? source.to - source.from : 0;
    view.select(source.from, source.to);
    const paste = ada.copy(true);
    view.select(from - shift, to - shift);
    paste();
    const cut = { at: source.from, delete: source.to - source.from, slice: { text: "" }, cut: true };
    return { patches: [cut, ...pasted].sort((a, b) => a.at - b.at) };
  }
  if (!ada.formatter.paragraph.inTable) return undefined;
  const op = pick<TableCommand>(
    "insert_row",
    "insert_column",
    "insert_column",
    "merge_cells",
    "merge_cells",
    "delete_row",
    "delete_column",
  );
  const [after, { steps }] = [random.oneIn(2), view];
  await ada.formatter.changeTable(op, after);
  return view.steps > steps ? { patches: [], operations: [{ op, at: from, after }] } : undefined;
}

describe("the editor and the cluster", { concurrency: 8 }, () => {
  const first = Number(process.env.SEED ?? 1);
  for (let seed = first; seed < first + Number(process.env.SEEDS ?? 40); seed++) {
    test(`give keys, pastes and table commands the same result (seed ${seed})`, async (t) => {
      const [doc, twin, random, [{ client }]] = [`page-${seed}`, `twin-${seed}`, new Random(seed), cluster.sites];
      await Promise.all([doc, twin].map((name) => client.importWord(name, new Blob([contract]))));
      const ada = await openBare(client, doc);
      t.after(ada.close);
      for (let taken = 0; taken < stepsPerSeed;) {
        const { version: base, text } = await client.read(twin);
        const request = await step(ada, random, twin, base);
        if (!request) continue;
        taken++;
        await Promise.all([ada.settle(), client.write(twin, "structure", { body: { id: client.nextID(), base, ...request } })]);
        const [byPage, byCluster] = await Promise.all([paragraphsOf(doc), paragraphsOf(twin)]);
        const differing = (a: object[], b: object[]) =>
          a
            .map((p) => JSON.stringify(p))
            .filter((p, i) => p !== JSON.stringify(b[i]))
            .slice(0, 3)
            .join("\n");
        const story = JSON.stringify([text, request], (key, value) => (key === "version" ? undefined : value));
        assert.deepEqual(
          byPage,
          byCluster,
          `${story}\nthe page:\n${differing(byPage, byCluster)}\nthe cluster:\n${differing(byCluster, byPage)}`,
        );
      }
    });
  }
});
