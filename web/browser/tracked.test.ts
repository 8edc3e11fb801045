// A reviewer must be shown all that accepting a suggestion would do.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { newest } from "./lawyer";
import { eventually, launch, Person } from "./person";
import { wordFile } from "./word-file";

let browser: Browser;
let cluster: Cluster;
let ada: Person;

before(async () => {
  [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  ada = await Person.arrive(browser, "Ada");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

let changes = 0;
const by = (author: string) => `w:id="${++changes}" w:author="${author}" w:date="2026-03-02T09:00:00Z"`;
const run = (words: string, tag = "t") => `<w:r><w:${tag} xml:space="preserve">${words}</w:${tag}></w:r>`;
const inserted = (author: string, content = "") => `<w:ins ${by(author)}>${content}</w:ins>`;
const deleted = (author: string, words: string) => `<w:del ${by(author)}>${run(words, "delText")}</w:del>`;
const paragraph = (content: string, properties = "") => `<w:p><w:pPr>${properties}</w:pPr>${content}</w:p>`;
const newParagraph = (words: string, properties = "") =>
  paragraph(inserted("Olga", run(words)), `${properties}<w:rPr>${inserted("Olga")}</w:rPr>`);

async function openFile(doc: string, body: string[], parts = {}): Promise<void> {
  const [{ client, url }] = cluster.sites;
  await client.importWord(doc, new Blob([wordFile({ document: `<w:body>${body.join("")}</w:body>`, ...parts })]));
  await ada.open(`${url}/d/${doc}`);
}

const card = (words: string) => ada.page.locator(".margin .card", { hasText: words });

test("a deletion within an insertion is struck through there, and its card has its words", async () => {
  await openFile("stacked", [paragraph(run("Costs:") + inserted("Anna", run(" we shall ") + deleted("Olga", "not ") + run("pay.")))]);
  await ada.reads(".sheet ins del", "not ");
  await ada.reads(".margin .card:has-text('Olga') del", "not ");
  await card("Olga").locator("text=Accept").click();
  await ada.reads(".sheet ins", " we shall pay.");
  await card("Anna").locator("text=Accept").click();
  await eventually(async () => assert.equal(await newest(cluster.sites[0], "stacked"), "Costs: we shall pay.\n"));
});

test("a new clause stands among its siblings, a new last row in its table, and a new last paragraph at the end", async () => {
  const level = `<w:lvl w:ilvl="0"><w:start w:val="1"/><w:numFmt w:val="lowerLetter"/><w:lvlText w:val="(%1)"/><w:pPr><w:ind w:left="1080" w:hanging="540"/></w:pPr></w:lvl>`;
  const numbering = `<w:abstractNum w:abstractNumId="1">${level}</w:abstractNum><w:num w:numId="1"><w:abstractNumId w:val="1"/></w:num>`;
  const clause = `<w:numPr><w:ilvl w:val="0"/><w:numId w:val="1"/></w:numPr>`;
  const row = (cells: string[], properties = "") =>
    `<w:tr><w:trPr>${properties}</w:trPr>${cells.map((cell) => `<w:tc>${cell}</w:tc>`).join("")}</w:tr>`;
  const rows =
    row([paragraph(run("Buyer")), paragraph(run("Seller"))]) + row([newParagraph("Guarantor"), newParagraph("Witness")], inserted("Olga"));
  const clauses = [paragraph(run("breach;"), clause), newParagraph("merger;", clause), paragraph(run("notice."), clause)];
  await openFile("blocks", [...clauses, `<w:tbl>${rows}</w:tbl>`, paragraph(run("End.")), newParagraph("Annex.")], { numbering });
  await ada.reads(".sheet [data-label='(a)'] + .suggested-block [data-label='(b)']", "merger;¶\n");
  await ada.reads(".sheet p[data-label='(b)']", "notice.");
  const indents = await ada.page.$$eval(".sheet [data-label]", (all) => all.map((line) => getComputedStyle(line).paddingLeft));
  assert.equal(new Set(indents).size, 1);
  await ada.reads(".sheet tr:has-text('Buyer') + .suggested-row td", "Guarantor¶\n", "Witness¶\n");
  await ada.page.waitForSelector(".sheet ins:has-text('Annex.')");
});

test("changes in a footnote have cards at its mark, strike nothing in the text, and are decided there", async () => {
  const words =
    run("Net of ") +
    deleted("Olga", "tax") +
    inserted("Olga", run("duty")) +
    run(", as agreed") +
    inserted("Anna", run(" today")) +
    run(".");
  const mark = `<w:r><w:footnoteReference w:id="2"/></w:r>`;
  await openFile("noted", [paragraph(run("Pay") + mark + run(" the fees."))], {
    footnotes: `<w:footnote w:id="2">${paragraph(words)}</w:footnote>`,
  });
  await ada.reads(".margin .card :is(small, .words)", "In a footnote", "of taxduty, as", "In a footnote", "as agreed today.");
  await ada.reads(".sheet :is(.struck, .suggested)");
  await card("Anna").locator("text=Reject").click();
  await card("Anna").waitFor({ state: "detached" });
  await card("Olga").locator("text=Accept").click();
  await ada.page.waitForSelector(".note-mark[title='Net of duty, as agreed.']");
});

test("suggested formatting is marked on its words, and its card says what it sets", async () => {
  const [{ client, url }] = cluster.sites;
  await createDocument(cluster, "formatted", "Terms.\nPay now.\n");
  const operations = [
    { op: "format", from: 11, to: 14, set: { strike: true } },
    { op: "paragraph", from: 11, to: 11, set: { align: "right" } },
  ];
  await client.edit("formatted", { base: (await client.read("formatted")).version, mode: "suggest", patches: [], operations });
  await ada.open(`${url}/d/formatted`);
  await ada.reads(".sheet p.reformatted span.reformatted", "now");
  await ada.reads(".margin .effect", "Strike, align: right.");
});

for (const kind of ["plain", "word"]) {
  test(`a suggestion comes back with its clause, through undo and through cut and paste (${kind})`, async () => {
    const [{ client, url }] = cluster.sites;
    const lines = ["One.", "Pay in thirty days.", "End."];
    if (kind === "word")
      await openFile(
        kind,
        lines.map((line) => paragraph(run(line))),
      );
    else await createDocument(cluster, kind, `${lines.join("\n")}\n`);
    await client.replace(kind, { base: (await client.read(kind)).version, old: "thirty", new: "ninety", mode: "suggest" });
    await ada.open(`${url}/d/${kind}`);
    for (const [away, ...back] of [
      ["Delete", "Control+z"],
      ["Control+x", "Control+Home", "Control+v"],
    ]) {
      await ada.reads(".sheet .struck", "thirty");
      await ada.page.click(".sheet p:has-text('Pay')", { clickCount: 3, position: { x: 6, y: 6 } });
      await ada.press(away);
      await card("Outdated").waitFor();
      await ada.press(...back);
    }
    await ada.page.click(".margin button:text-is('Accept')");
    await eventually(async () => assert.equal(await newest(cluster.sites[0], kind), "Pay in ninety days.\nOne.\nEnd.\n"));
  });
}

test("undoing an author's work twice suggests it once", async () => {
  const [{ client, url }] = cluster.sites;
  await createDocument(cluster, "twice", "Pay in 30 days.\n");
  await client.replace("twice", { base: (await client.read("twice")).version, author: "Bo", old: "30", new: "45" });
  await ada.open(`${url}/d/twice`);
  await ada.page.click("text=History");
  for (const answer of ["1 suggestion would undo", "are waiting already"]) {
    await ada.page.locator(".history .card", { hasText: "Bo" }).locator("text=Undo from here").click();
    await ada.page.waitForSelector(`.notice:has-text("${answer}")`);
  }
  assert.equal((await client.listAll("/v1/docs/twice/suggestions", "suggestions")).length, 1);
  assert.match(ada.troubles.pop()!, /^dialog: Suggest undoing/);
});
