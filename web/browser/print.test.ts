// What comes out on paper, read from a PDF, and a table's row that is far longer than the screen.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { Doc, type Lawyer } from "./pair";
import { eventually } from "./person";
import { wordFile, zip } from "./word-file";

/** The browser's own command. It gives the words of each page, and how many pictures each has. */
async function printed({ page }: Lawyer, name: string): Promise<{ words: string; pictures: number }[]> {
  const input = await page.pdf();
  if (process.env.SCREENSHOTS) writeFileSync(`${process.env.SCREENSHOTS}/${name}.pdf`, input);
  const read = (program: string, ...args: string[]) => execFileSync(program, args, { input, encoding: "utf8" });
  const images = read("pdfimages", "-list", "-").split("\n");
  const pages = read("pdftotext", "-layout", "-", "-").split("\f").slice(0, -1);
  return pages.map((words, i) => ({
    words: words.replace(/\s+/g, " ").trim(),
    pictures: images.filter((line) => new RegExp(`^\\s*${i + 1}\\s+\\d+ image`).test(line)).length,
  }));
}

const run = (words: string) => `<w:r><w:t xml:space="preserve">${words}</w:t></w:r>`;
const paragraph = (content: string, properties = "") => `<w:p><w:pPr>${properties}</w:pPr>${content}</w:p>`;
const clauses = (count: number, name: string) =>
  Array.from({ length: count }, (_, i) =>
    paragraph(run(`${name} ${i + 1}: the Supplier shall keep proper records of all its charges.`)),
  ).join("");

const schemas = "http://schemas.openxmlformats.org";
const namespaces = Object.entries({
  w: "wordprocessingml/2006/main",
  r: "officeDocument/2006/relationships",
  wp: "drawingml/2006/wordprocessingDrawing",
  a: "drawingml/2006/main",
  pic: "drawingml/2006/picture",
}).map(([prefix, path]) => `xmlns:${prefix}="${schemas}/${path}"`);

const picture = (id: string) =>
  `<w:r><w:drawing><wp:inline><wp:extent cx="914400" cy="457200"/><wp:docPr id="1" name=""/><a:graphic><a:graphicData uri="${schemas}/drawingml/2006/picture">` +
  `<pic:pic><pic:blipFill><a:blip r:embed="${id}"/></pic:blipFill></pic:pic></a:graphicData></a:graphic></wp:inline></w:drawing></w:r>`;

/** A cover page and a body with one header, and a schedule with another, numbered from i. */
function contractWithHeaders(): Uint8Array<ArrayBuffer> {
  const links = (all: [id: string, type: string, target: string][]) =>
    `<Relationships xmlns="${schemas}/package/2006/relationships">` +
    all
      .map(
        ([id, type, target]) => `<Relationship Id="${id}" Type="${schemas}/officeDocument/2006/relationships/${type}" Target="${target}"/>`,
      )
      .join("") +
    "</Relationships>";
  const root = (name: string, content: string) => `<w:${name} ${namespaces.join(" ")}>${content}</w:${name}>`;
  const shows = (kind: string, type: string, id: string) => `<w:${kind}Reference w:type="${type}" r:id="${id}"/>`;
  const mark = (type: string) => `<w:r><w:fldChar w:fldCharType="${type}"/></w:r>`;
  const pageNumber = `${mark("begin")}<w:r><w:instrText>PAGE</w:instrText></w:r>${mark("separate")}${run("99")}${mark("end")}`;
  const hidden = `<w:r><w:rPr><w:vanish/></w:rPr><w:t>SECRET</w:t></w:r>`;
  const main = `<w:sectPr>${shows("header", "default", "main")}${shows("header", "first", "cover")}${shows("footer", "default", "foot")}<w:titlePg/></w:sectPr>`;
  const schedule = `<w:sectPr>${shows("header", "default", "schedule")}<w:pgNumType w:fmt="lowerRoman" w:start="1"/></w:sectPr>`;
  const parts = { main: "header", cover: "header", schedule: "header", foot: "footer", notes: "footnotes" };
  const types = Object.entries({ ...parts, document: "document.main" }).map(
    ([name, type]) =>
      `<Override PartName="/word/${name}.xml" ContentType="application/vnd.openxmlformats-officedocument.wordprocessingml.${type}+xml"/>`,
  );
  const media = `<Default Extension="png" ContentType="image/png"/><Default Extension="emf" ContentType="image/x-emf"/>`;
  const images: [string, string, string][] = [
    ["logo", "image", "logo.png"],
    ["plan", "image", "plan.emf"],
  ];
  const body = [
    paragraph(`${run("Seal:")}${picture("logo")}${picture("plan")}<w:r><w:footnoteReference w:id="1"/></w:r>`),
    clauses(300, "Clause"),
    paragraph(run("Signed."), main),
    clauses(60, "Item"),
  ];
  return zip({
    "[Content_Types].xml": `<Types xmlns="${schemas}/package/2006/content-types">${media}${types.join("")}</Types>`,
    "_rels/.rels": links([["d", "officeDocument", "word/document.xml"]]),
    "word/_rels/document.xml.rels": links([
      ...images,
      ...Object.entries(parts).map(([id, type]): [string, string, string] => [id, type, `${id}.xml`]),
    ]),
    "word/_rels/main.xml.rels": links(images.slice(0, 1)),
    "word/document.xml": root("document", `<w:body>${body.join("")}${schedule}</w:body>`),
    "word/main.xml": root("hdr", paragraph(`${picture("logo")}<w:r><w:tab/><w:tab/></w:r>${run('Strictly "private"')}${hidden}`)),
    "word/cover.xml": root("hdr", paragraph(run("Execution copy"), '<w:jc w:val="center"/>')),
    "word/schedule.xml": root("hdr", paragraph(run("Schedule 1"))),
    "word/foot.xml": root(
      "ftr",
      paragraph(`${run("Page ")}${pageNumber}${run(" of ")}<w:fldSimple w:instr="NUMPAGES">${run("99")}</w:fldSimple>`),
    ),
    "word/notes.xml": root("footnotes", `<w:footnote w:id="1">${paragraph(run("As affixed."))}</w:footnote>`),
    "word/logo.png": Buffer.from(
      "iVBORw0KGgoAAAANSUhEUgAAAAIAAAABCAIAAAB7QOjdAAAAD0lEQVR4nGP4z8DAwPAfAAcAAf9+CLHQAAAAAElFTkSuQmCC",
      "base64",
    ),
    "word/plan.emf": "Only Windows draws this.",
  });
}

/** The page's own command. It resolves once that has drawn the paper and called on the browser. */
async function pressPrint(lawyer: Lawyer): Promise<void> {
  await lawyer.page.evaluate(() => void (window.print = () => Object.assign(window, { hasPrinted: true })));
  await lawyer.press("Control+p");
  await lawyer.page.waitForFunction(() => "hasPrinted" in window);
}

for (const command of ["the browser's", "the page's"]) {
  test(`${command} command prints each page's own header and footer, the pictures and the notes`, async (t) => {
    const ada = await (await Doc.of(contractWithHeaders())).openFor(t, "Ada");
    if (command === "the page's") await pressPrint(ada);
    const pages = await printed(ada, `headers-${command.slice(4, 8)}`);
    const [cover, second] = pages;
    const schedule = pages.findIndex(({ words }) => words.includes("Item 1:"));
    assert.match(cover.words, /^Execution copy .*Seal: \[An EMF picture stands here in the Word file\]/);
    assert.doesNotMatch(cover.words, /Page|private/);
    assert.match(second.words, new RegExp(`^Strictly "private" .* Page 2 of ${pages.length}$`));
    assert.match(pages[schedule].words, /^Schedule 1 Item 1: .* Page i of \d+$/);
    assert.match(pages.at(-1)!.words, /^Schedule 1 .*As affixed\. Page ii of \d+$/);
    assert.deepEqual([cover.pictures, second.pictures, pages[schedule].pictures], [1, 1, 0]);
    const all = pages.map(({ words }) => words).join(" ");
    assert.deepEqual([all.match(/proper records/g)?.length, all.match(/SECRET|99 of|missing|not in this/)], [360, null]);
  });

  test(`${command} command warns of a conflict and of an item to check, and marks both`, async (t) => {
    const note = `<w:footnote w:id="1">${paragraph(run("Net of tax."))}</w:footnote>`;
    const body =
      paragraph(run("Pay in thirty days.")) + paragraph(`${run("The fee")}<w:r><w:footnoteReference w:id="1"/></w:r>${run(" is fixed.")}`);
    const doc = await Doc.of(wordFile({ document: `<w:body>${body}${clauses(3, "Clause")}</w:body>`, footnotes: note }));
    const ada = await doc.openFor(t, "Ada");
    const { version: base } = await doc.client.read(doc.name);
    for (const [author, insert] of Object.entries({ Bo: "sixty", Cy: "ninety" }))
      await doc.post("edits", { id: `${author}:1`, author, base, patches: [{ at: 7, delete: 6, insert }] });
    await doc.post("edits", { patches: [{ at: (await doc.text()).indexOf("The fee"), delete: 18, insert: "" }] });
    await eventually(async () => assert.doesNotMatch(await ada.text(), /The fee/));
    if (command === "the page's") {
      await pressPrint(ada);
      assert.match(ada.troubles.splice(0).join(), /^dialog: This document has conflicts that nobody has settled.*dialog: .*To check/s);
    }
    const [{ words }] = await printed(ada, "conflict");
    assert.match(words, /^This document has conflicts that nobody has settled\..*Without a place: “Net of tax\.”/);
    assert.match(words, /(sixtyninety|ninetysixty) ?\[Conflict\..*Bo: “sixty”/);
  });
}

test("all of a very long row is drawn beside its other cells, wherever one scrolls, and on paper", async (t) => {
  const cells = [clauses(700, "Left"), clauses(700, "Right")].map((content) => `<w:tc>${content}</w:tc>`);
  const table = `<w:tbl><w:tblGrid><w:gridCol w:w="4000"/><w:gridCol w:w="4000"/></w:tblGrid><w:tr>${cells.join("")}</w:tr></w:tbl>`;
  const doc = await Doc.of(wordFile({ document: `<w:body>${clauses(1, "Before")}${table}${clauses(1, "After")}</w:body>` }));
  const at = (await doc.text()).indexOf("Right 351:");
  await doc.post("edits", { mode: "suggest", patches: [{ at, delete: 0, insert: "New " }] });
  const ada = await doc.openFor(t, "Ada");
  const { page } = ada;
  const areLevel = (n: number) =>
    eventually(async () => {
      const [left, right] = ["Left", "Right"].map((side) => page.locator(".sheet td p", { hasText: `${side} ${n}:` }));
      await left.evaluate((line) => line.scrollIntoView({ block: "center" }), undefined, { timeout: 1000 });
      const [a, b] = [await left.boundingBox(), await right.boundingBox({ timeout: 1000 })];
      assert.ok(Math.abs(a!.y - b!.y) < 100 && a!.x < b!.x && b!.y > 0 && b!.y < 900);
    }, 20_000);
  for (const n of [1, 700, 351]) await areLevel(n);
  await page.waitForSelector(".margin .card.of-suggestions");
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/row.png` }).then(() => ada.troubles.splice(0));
  await ada.select("Right 350:");
  const began = performance.now();
  await ada.type(" Agreed");
  t.diagnostic(`a key took ${Math.round((performance.now() - began) / 7)} ms`);
  await ada.saved();
  assert.match(await doc.text(), /Right 350: Agreed the/);
  const all = (await printed(ada, "row")).map(({ words }) => words).join(" ");
  assert.equal(new Set(all.match(/(Left|Right) \d+:/g)).size, 1400);
});

test("the headers are printed, however long she takes over the warning", async (t) => {
  const doc = await Doc.of(contractWithHeaders());
  const { version: base } = await doc.client.read(doc.name);
  for (const author of ["Bo", "Cy"]) await doc.client.replace(doc.name, { base, author, old: "Signed", new: author });
  const ada = await doc.openFor(t, "Ada");
  // A question blocks the page, which hears nothing meanwhile.
  await ada.page.evaluate(() => {
    const now = performance.now.bind(performance);
    window.confirm = () => ((performance.now = () => now() + 10_000), true);
  });
  await pressPrint(ada);
  const [cover] = await printed(ada, "slow");
  assert.match(cover.words, /^Execution copy This document has conflicts/);
  assert.doesNotMatch(cover.words, /could not be fetched/);
});

test("the page's command prints from another site when its node has just frozen", async (t) => {
  const ada = await (await Doc.of("Pay in thirty days.\n")).openFor(t, "Ada");
  await ada.page.route(`${new URL(ada.page.url()).origin}/v1/**`, () => {});
  await Promise.race([pressPrint(ada), once(AbortSignal.timeout(30_000), "abort").then(() => assert.fail("the tab is held"))]);
  assert.match((await printed(ada, "frozen"))[0].words, /^Pay in thirty days\./);
});
