// Formatting, tables, Word files and printing, in both browsers, against three real nodes.

import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Paragraph } from "../src/api/layout";
import { Random } from "../test/model";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";
import { unzip } from "./zip";

type Paragraphs = { paragraphs: (Paragraph & { text: string })[] };

let cluster: Cluster;

before(async () => (cluster = await startCluster("--size=20000")));
after(() => cluster?.stop());

/** What Word puts on the clipboard, shortened. It has a tracked deletion, a comment's mark and things that must not run. */
const fromWord = `<html xmlns:o="urn:schemas-microsoft-com:office:office"><head><style><!-- p.MsoNormal {margin:0} --></style></head><body>
<!--StartFragment--><p class=MsoListParagraph style='text-indent:-.25in;mso-list:l0 level1 lfo1'><![if !supportLists]><span
style='mso-list:Ignore'>7.<span style='font:7.0pt "Times New Roman"'>&nbsp;&nbsp; </span></span><![endif]><b>Fees</b><o:p></o:p></p>
<p class=MsoListParagraph style='mso-list:l0 level2 lfo1'><![if !supportLists]><span style='mso-list:Ignore'>7.1</span><![endif]>They
are <span class=msoDel><del>not </del></span><i style='mso-bidi-font-style:normal'>fixed</i>.<span class=MsoCommentReference>[AB1]</span><o:p></o:p></p>
<table><tr><td><p>Item</p></td><td><p>Fee</p></td></tr><tr><td><p>Set-up</p></td><td><p><o:p>&nbsp;</o:p></p></td></tr></table>
<img src=x onerror="alert(1)"><script>alert(2)</script><!--EndFragment--></body></html>`;

/** The cluster's paragraphs, one to a line, as in "1.1 The *Buyer* pays", with "row,column|" before a cell's. */
async function sketch(doc: string): Promise<string[]> {
  const { paragraphs } = await cluster.sites[2].client.call<Paragraphs>(`/v1/docs/${doc}/structure`);
  const rows = [...new Set(paragraphs.flatMap(({ cells }) => cells?.[0].row ?? []))];
  return paragraphs.map(({ from, text, label, runs = [], cells }) => {
    for (const run of runs.toReversed()) {
      const mark = (run.format.bold ? "*" : "") + (run.format.italic ? "/" : "") + (run.format.underline ? "_" : "");
      text = text.slice(0, run.from - from) + mark + text.slice(run.from - from, run.to - from) + mark + text.slice(run.to - from);
    }
    return (cells ? `${rows.indexOf(cells[0].row)},${cells[0].column ?? 0}|` : "") + (label ? `${label} ` : "") + text;
  });
}

const holds = (doc: string, ...lines: string[]) => eventually(async () => assert.deepEqual(await sketch(doc), lines));

const labels = ({ page }: Person, within = ".sheet") => page.$$eval(`${within} [data-label]`, (all) => all.map((p) => p.dataset.label));

// Firefox moves the cursor only in the window that has the focus, so one browser runs one test at a time.
function testIn(engine: "Chromium" | "Firefox"): void {
  describe(`in ${engine}`, { concurrency: false }, () => {
    let browser: Browser;
    const downloads = mkdtempSync(`${tmpdir()}/quillmesh-downloads-`);
    before(async () => (browser = await launch(engine, downloads)));
    after(async () => {
      await browser?.close();
      rmSync(downloads, { recursive: true, force: true });
    });

    async function arrive(t: TestContext, name: string, site: number, doc: string): Promise<Person> {
      const person = await Person.arrive(browser, name);
      t.after(async () => {
        await person.computer.close();
        assert.deepEqual(person.troubles, []);
      });
      return person.open(`${cluster.sites[site].url}/d/${doc}`);
    }

    test("a lawyer formats and numbers clauses, undoes that, and a colleague at another site sees it", async (t) => {
      const doc = `format-${engine.toLowerCase()}`;
      await createDocument(cluster, doc, "Price\nThe Buyer pays.\nLaw\n");
      const [ada, bo] = await Promise.all([arrive(t, "Ada", 0, doc), arrive(t, "Bo", 1, doc)]);
      await ada.page.bringToFront();
      await ada.select("The ", "Buyer");
      await ada.press("Control+b");
      await ada.select("pays");
      await ada.press("Control+i");
      await ada.type(" now");
      await ada.press("Control+i");
      await ada.type(" too");
      await ada.press("Control+a", "Shift+ArrowLeft");
      await ada.page.click("[aria-label=Numbering]");
      await ada.select("Buyer");
      await ada.press("Control+]");
      const numbered = ["1. Price", "1.1 The *Buyer* pays/ now/ too.", "2. Law", ""];
      await holds(doc, ...numbered);
      await eventually(async () => assert.deepEqual(await labels(bo), ["1.", "1.1", "2."]));
      const weight = () => bo.page.$eval("span:text-is('Buyer')", (word) => getComputedStyle(word).fontWeight);
      await eventually(async () => assert.equal(await weight(), "700"));

      // Undo brings back a deleted clause with its number and its formatting, and so does pasting.
      await ada.select("Price");
      await ada.press("ArrowRight", "Shift+End", "Shift+ArrowRight", "Delete");
      await holds(doc, "1. Price", "2. Law", "");
      await eventually(async () => assert.deepEqual(await labels(bo), ["1.", "2."]));
      await ada.press("Control+z");
      await holds(doc, ...numbered);
      await ada.select("Price");
      await ada.press("ArrowRight", "Shift+End", "Shift+ArrowRight", "Control+x", "Control+Home", "Control+v");
      await holds(doc, "1.1 The *Buyer* pays/ now/ too.", "2. Price", "3. Law", "");
      await ada.press("Control+z", "Control+z");
      await holds(doc, ...numbered);
      await ada.select("Law");
      await ada.press("Enter", "Tab", "x");
      await holds(doc, ...numbered.slice(0, 3), "2.1 x", "");
      await ada.press("Control+z", "Control+z");
      await holds(doc, ...numbered.slice(0, 3), "3. ", "");

      // A clause that takes in a deeper one stays at its own level, and undo parts them as they were.
      await ada.press("Tab", "x", "ArrowLeft", "ArrowLeft", "Delete");
      await holds(doc, ...numbered.slice(0, 2), "2. Lawx", "");
      await ada.press("Control+z");
      await holds(doc, ...numbered.slice(0, 3), "2.1 x", "");
    });

    test("pasted words keep the spaces at their ends", async (t) => {
      const doc = `spaces-${engine.toLowerCase()}`;
      await createDocument(cluster, doc, "Pay Seller.\n");
      const ada = await arrive(t, "Ada", 0, doc);
      await ada.page.bringToFront();
      await ada.select("Pay ");
      await ada.paste({ "text/html": `<p style="white-space: pre-wrap">the </p>`, "text/plain": "the " });
      await holds(doc, "Pay the Seller.", "");
      await ada.select("Pay");
      await ada.paste({ "text/html": "<span> <b>now</b></span>", "text/plain": " now" });
      await holds(doc, "Pay *now* the Seller.", "");
      await ada.select("Pay now the ");
      await ada.paste({ "text/html": "<span>first&nbsp;</span>", "text/plain": "first " });
      await holds(doc, "Pay *now* the first\u00a0Seller.", "");
    });

    test("what is pasted from Word keeps its numbering and table, which can be edited, downloaded, dropped in and printed", async (t) => {
      const doc = `table-${engine.toLowerCase()}`;
      await createDocument(cluster, doc, "End.\n");
      const ada = await arrive(t, "Ada", 0, doc);
      const { page } = ada;
      const choose = async (menu: string, item: string) => {
        await page.click(`.toolbar button:text-is("${menu}")`);
        await page.click(`.menu >> text=${item}`);
      };
      await ada.paste({ "text/html": fromWord, "text/plain": "wrong" });
      const clauses = ["1. *Fees*", "1.1 They are /fixed/."];
      await holds(doc, ...clauses, "0,0|Item", "0,1|Fee", "1,0|Set-up", "1,1|", "End.", "");

      // No key moves words from one cell into another.
      await page.waitForSelector(".sheet td");
      await ada.select("Set-up");
      await ada.press("Delete", "Tab", "Backspace", "9");
      await ada.select("", "End");
      await ada.press("ArrowLeft", "Backspace");
      await ada.select("Set-up");
      await choose("Table", "Insert a row below");
      await choose("Table", "Insert a column to the right");
      await holds(doc, ...clauses, "0,0|Item", "0,1|", "0,2|Fee", "1,0|Set-up", "1,1|", "1,2|9", "2,0|", "2,1|", "2,2|", "End.", "");
      await ada.select("Item");
      await choose("Table", "Delete the row");
      const final = [...clauses, "0,0|Set-up", "0,1|", "0,2|9", "1,0|", "1,1|", "1,2|", "End.", ""];
      await holds(doc, ...final);

      await choose("File", "Download for the other side: clean, the agreed text only");
      const file = await eventually(async () => {
        const bytes = readFileSync(`${downloads}/${readdirSync(downloads)[0]}`);
        assert.ok(bytes.includes("PK\x05\x06"), "the archive has no end yet");
        return bytes;
      });
      await ada.drop(`${doc}.docx`, file);
      await page.waitForURL(`**/d/${doc}-2`);
      await holds(`${doc}-2`, ...final);
      await page.waitForSelector(".sheet.word td");

      // A printout has the clauses that are far from the screen, with their numbers.
      await ada.select("fixed.");
      await ada.paste({ "text/plain": "\nThe Supplier shall keep proper records of all of its charges.".repeat(600) });
      await ada.indicates("saved");
      await page.evaluate(() => void (window.print = () => {}));
      await eventually(async () => {
        await ada.press("Control+p");
        assert.deepEqual(await labels(ada, ".printout"), ["1.", ...Array.from({ length: 601 }, (_, i) => `1.${i + 1}`)]);
      });
    });

    test("a row can be deleted before the person's own new column is drawn", async (t) => {
      const doc = `undrawn-${engine.toLowerCase()}`;
      await createDocument(cluster, doc, "End.\n");
      const ada = await arrive(t, "Ada", 0, doc);
      const { page } = ada;
      const choose = async (item: string) => {
        await page.click(`.toolbar button:text-is("Table")`);
        await page.click(`.menu >> text=${item}`);
      };
      await ada.paste({ "text/html": fromWord });
      const clauses = ["1. *Fees*", "1.1 They are /fixed/."];
      await holds(doc, ...clauses, "0,0|Item", "0,1|Fee", "1,0|Set-up", "1,1|", "End.", "");
      await page.waitForSelector(".sheet td");
      await ada.indicates("saved");

      // The page goes on hearing of the text, but cannot fetch the new structure.
      await page.evaluate(() => {
        const send = fetch;
        window.fetch = (url, init) => (String(url).includes("/structure?") ? Promise.reject(new TypeError("no network")) : send(url, init));
      });
      await ada.select("Set-up");
      await choose("Insert a column to the right");
      await holds(doc, ...clauses, "0,0|Item", "0,1|", "0,2|Fee", "1,0|Set-up", "1,1|", "1,2|", "End.", "");
      await ada.select("Item");
      await choose("Delete the row");
      await holds(doc, ...clauses, "0,0|Set-up", "0,1|", "0,2|", "End.", "");
    });

    test("deleting a row spares another, into which someone's rewrite reaches that is not drawn yet", async (t) => {
      const doc = `rewritten-${engine.toLowerCase()}`;
      const { client } = cluster.sites[0];
      await createDocument(cluster, doc, "Item\nFee\nSet-up\n100\nEnd.\n");
      const operations = [{ op: "make_table", from: 0, to: 20, columns: 2 }];
      const table = { id: "table:1", base: (await client.read(doc, { fresh: true })).version, operations };
      const { version: base } = await client.write(doc, "structure", { body: table });
      const ada = await arrive(t, "Ada", 0, doc);
      const { page } = ada;
      await page.waitForSelector(".sheet td");
      await page.evaluate(() => {
        const send = fetch;
        window.fetch = (url, init) => (String(url).includes("/structure?") ? Promise.reject(new TypeError("no network")) : send(url, init));
      });
      await client.edit(doc, { base, patches: [{ at: 5, delete: 11, insert: "Price\nStart\n" }] });
      await page.waitForSelector(".sheet tr:has-text('Price'):has-text('100')");
      await ada.select("Price");
      await page.click(`.toolbar button:text-is("Table")`);
      await page.click(".menu >> text=Delete the row");
      await page.waitForSelector("text=so nothing was done");
      await holds(doc, "0,0|Item", "0,1|Price", "1,0|Start", "1,1|100", "End.", "");
    });

    test("after a lost answer and a reload, formatting is applied once and in its order", async (t) => {
      const doc = `reloaded-${engine.toLowerCase()}`;
      const { client } = cluster.sites[0];
      await createDocument(cluster, doc, "One two three\n");
      const ada = await arrive(t, "Ada", 0, doc);
      await ada.page.evaluate(() => {
        const send = fetch;
        let hasFormatted = false; // From then on it hears of the text, but gets no answer about structure.
        window.fetch = (url, init) => {
          hasFormatted ||= String(url).endsWith("/structure");
          const isLost = hasFormatted && String(url).includes("/structure");
          return send(url, init).then((answer) => (isLost ? new Promise(() => {}) : answer));
        };
      });
      await ada.select("", "One two three");
      await ada.press("Control+b");
      await holds(doc, "*One two three*", "");
      const { version: base } = await client.read(doc, { fresh: true });
      const operations = [{ op: "format", from: 2, to: 6, set: { bold: false } }];
      await client.write(doc, "structure", { body: { id: "bo:1", base, patches: [{ at: 0, insert: "A " }], operations } });
      await ada.page.waitForSelector(".sheet p:has-text('A One')");
      await ada.select("One two ", "three");
      await ada.press("Control+b");
      await ada.reload();
      await holds(doc, "*A *One *two *three", "");
      await ada.indicates("saved");
    });

    test("a hidden note stays hidden when its clause is pasted into another document", async (t) => {
      const [source, target] = ["noted", "other"].map((name) => `${name}-${engine.toLowerCase()}`);
      const { client } = cluster.sites[0];
      const note = `[Go to "4m" & <less>\vif one = 😀.]`;
      await createDocument(cluster, source, `Pay 5m${note} now.\n`);
      await createDocument(cluster, target, "Terms: \n");
      const operations = [{ op: "hide", from: 6, to: 6 + [...note].length }];
      const { version: base } = await client.read(source);
      await client.write(source, "structure", { body: { id: "hider:1", base, operations } });
      const ada = await arrive(t, "Ada", 0, source);
      await ada.page.bringToFront();
      await ada.page.waitForSelector("[data-kind=hidden]");
      await ada.select("Pay");
      await ada.press("Control+a", "Shift+ArrowLeft", "Control+c");
      await ada.open(`${cluster.sites[0].url}/d/${target}`);
      await ada.select("Terms: ");
      await ada.press("Control+v");
      await holds(target, "Terms: Pay 5m now.", "");
      const { paragraphs } = await client.call<Paragraphs>(`/v1/docs/${target}/structure`, { query: { fresh: true } });
      assert.deepEqual(
        paragraphs[0].objects?.map(({ kind, at, text }) => [kind, at, text]),
        [["hidden", 13, note]],
      );
      await eventually(async () => {
        const file = Buffer.from(await (await client.exportWord(target, { clean: true })).arrayBuffer());
        assert.equal(unzip(file, "word/document.xml").replace(/<[^>]*>|\n/g, ""), "Terms: Pay 5m now.");
      });
    });

    test("references follow a new clause, formatting waits for a connection, and undo brings back all that was deleted", async (t) => {
      const doc = `contract-${engine.toLowerCase()}`;
      const { client } = cluster.sites[0];
      await client.importWord(doc, await client.exportWord("contract"));
      const ada = await arrive(t, "Ada", 0, doc);
      const { page } = ada;
      const firstReference = () => page.locator(".reference").first().textContent();
      await page.waitForSelector(".sheet [data-label='1.']");
      assert.match((await firstReference())!, /^1\./);

      await page.evaluate(() => {
        const send = fetch;
        window.fetch = (url, init) => (init?.method === "POST" ? Promise.reject(new TypeError("no network")) : send(url, init));
        addEventListener("reconnect", () => (window.fetch = send));
      });
      await page.click(".sheet [data-label='1.']");
      await ada.press("Home");
      await ada.type("Background");
      await ada.press("Shift+Home", "Control+u", "ArrowRight", "Enter");
      assert.equal(await page.$eval("span:text-is('Background')", (word) => getComputedStyle(word).textDecorationLine), "underline");
      await page.evaluate(() => dispatchEvent(new Event("reconnect")));
      await eventually(async () => assert.ok((await sketch(doc)).includes("1. _Background_")));
      await page.click("text=Update references");
      await eventually(async () => assert.match((await firstReference())!, /^2\./));

      await ada.indicates("saved");
      const whole = () => client.slice(doc, { from: 0, to: 10_000_000 });
      const was = await whole();
      await ada.press("Control+a", "Delete");
      await eventually(async () => assert.equal((await client.read(doc)).text, "\n"));
      await ada.press("Control+z");
      await eventually(async () => assert.deepEqual(await whole(), was));
    });

    test("after random keys, with an agent writing in the same cells, the screen has the cluster's text, labels and table", async (t) => {
      const doc = `random-${engine.toLowerCase()}`;
      const { client } = cluster.sites[1];
      await createDocument(cluster, doc, "End 😀.\n");
      const ada = await arrive(t, "Ada", 0, doc);
      await ada.paste({ "text/html": fromWord });
      await eventually(async () => assert.equal((await sketch(doc)).length, 8));
      const moves = ["ArrowLeft", "ArrowRight", "ArrowUp", "ArrowDown", "Home", "End", "Shift+ArrowLeft", "Shift+ArrowDown", "Shift+End"];
      const keys = [...moves, ..."abc ", "Enter", "Shift+Enter", "Backspace", "Delete", ...[..."bzy]"].map((key) => `Control+${key}`)];
      const random = new Random(Number(process.env.SEED ?? 1));
      const rewrites: Promise<unknown>[] = [];
      for (let n = 0; n < 150; n++) {
        await ada.press(keys[random.below(keys.length)]);
        if (n % 10 !== 0) continue;
        const { version: base, length } = await client.read(doc);
        rewrites.push(client.edit(doc, { base, patches: [{ at: random.below(length), insert: "7" }] }));
      }
      await Promise.all(rewrites);
      await eventually(async () => {
        await ada.indicates("saved");
        const { paragraphs } = await client.call<Paragraphs>(`/v1/docs/${doc}/structure`, { query: { fresh: true } });
        const drawn = await ada.page.$$eval(".sheet p", (all) => all.map((p) => [p.dataset.label ?? "", p.textContent, !!p.closest("td")]));
        assert.deepEqual(
          drawn,
          paragraphs.map(({ label = "", text, cells }) => [label, text.replaceAll("\v", ""), !!cells]),
        );
      });
    });

    test("on a phone nothing is cut off, and Tab goes through the controls to the text and out again", async (t) => {
      const { page } = await arrive(t, "Ada", 0, "contract");
      await page.setViewportSize({ width: 390, height: 800 });
      await page.click("text=Outline");
      await page.click("text=Versions");
      await page.click("text=Find");
      const outside = await page.$$eval(":is(.bar, .toolbar, .find, .panel) :is(button, a, select, input), .sheet, .outline", (all) =>
        all
          .filter((element) => element.getBoundingClientRect().left < 0 || element.getBoundingClientRect().right > 390)
          .map((e) => e.outerHTML),
      );
      assert.deepEqual(outside, []);
      await page.focus(".brand");
      let presses = 0;
      for (; presses < 50 && !(await page.evaluate(() => document.activeElement!.matches(".ProseMirror"))); presses++)
        await page.keyboard.press("Tab");
      assert.ok(presses < 50);
      for (const key of ["Escape", "Tab"]) await page.keyboard.press(key);
      assert.ok(await page.evaluate(() => !!document.activeElement!.closest(".panels")));
    });
  });
}

describe("a contract with structure", { concurrency: true }, () => {
  testIn("Chromium");
  testIn("Firefox");
});
