// A text of which only a little is drawn, in both browsers, against three real nodes.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";

let cluster: Cluster;

before(async () => (cluster = await startCluster("--size=20000")));
after(() => cluster?.stop());

const clauses = Array.from(
  { length: 3000 },
  (_, i) => `${i + 1}. The Seller shall deliver lot ${i + 1}${" in good order".repeat(i % 20)}.`,
);
const contract = clauses.join("\n");

/** The paragraph in the middle of the screen, and its height there. */
const middle = ({ page }: Person) =>
  page.$$eval(".ProseMirror p", (all) => {
    const paragraph = all.find((p) => p.getBoundingClientRect().bottom > 450)!;
    return { text: paragraph.textContent!, top: Math.round(paragraph.getBoundingClientRect().top) };
  });

describe("a long contract", { concurrency: true }, () => {
  for (const engine of ["Chromium", "Firefox"] as const) {
    test(`is scrolled, searched, selected and undone as a whole in ${engine}`, async (t) => {
      const doc = `long-${engine.toLowerCase()}`;
      const { client, url } = cluster.sites[0];
      const holds = (text: string) => eventually(async () => assert.ok((await client.read(doc)).text === text, "the texts differ"));
      const [browser] = await Promise.all([launch(engine), createDocument(cluster, doc, contract)]);
      t.after(() => browser.close());
      const ada = await (await Person.arrive(browser, "Ada")).open(`${url}/d/${doc}`);
      const { page } = ada;

      await page.$eval(".sheet", (sheet) => (sheet.scrollTop = sheet.scrollHeight / 2));
      await eventually(async () => assert.match((await middle(ada)).text, /^1[45]\d\d\. /));
      assert.ok((await page.locator(".ProseMirror p").count()) < 200);

      // What she is reading stays still while much is written above it.
      const reading = await middle(ada);
      const preamble = "Whereas.\n".repeat(2000);
      await client.edit(doc, { base: (await client.read(doc)).version, patches: [{ at: clauses[0].length + 1, insert: preamble }] });
      await page.waitForSelector("text=Whereas.", { state: "attached" });
      const later = await middle(ada);
      assert.ok(later.text === reading.text && Math.abs(later.top - reading.top) <= 1, JSON.stringify([reading, later]));

      // Her cursor is still at the start, far off the screen.
      await ada.type("A ");
      let text = `A ${clauses[0]}\n${preamble}${clauses.slice(1).join("\n")}`;
      await holds(text);

      await ada.press("Control+f");
      await ada.type("lot 299");
      await page.waitForSelector(".find >> text=1 of 11");
      await ada.press("Enter", "Escape", "Shift+Control+End", "Backspace");
      await holds(text.slice(0, text.indexOf("lot 2990")));
      await ada.press("Control+z");
      await holds(text);

      // A selection that is dragged over more than is drawn keeps its start.
      await ada.press("Control+f");
      await page.fill(".find input", "lot 1000");
      await ada.press("Escape", "ArrowRight");
      const { x, y } = await page.evaluate(() => getSelection()!.getRangeAt(0).getBoundingClientRect().toJSON());
      await page.mouse.move(x, y + 10);
      await page.mouse.down();
      for (let n = 1; n <= 12; n++) {
        await page.$eval(".sheet", (sheet) => new Promise((drawn) => ((sheet.scrollTop += 500), requestAnimationFrame(drawn))));
        await page.mouse.move(x + n, y + 20 * n);
      }
      await page.mouse.up();
      await ada.type("#");
      await eventually(async () =>
        assert.match(/.*#.*\n.*/.exec((await client.read(doc)).text)?.[0] ?? "", /deliver lot 1000#.*\n1(0[3-9]|[12]\d)\d\./),
      );
      await ada.press("Control+z");
      await holds(text);

      await ada.press("Control+f");
      await page.fill(".find input", "seller");
      await page.fill("[aria-label='Replace with']", "Vendor");
      await page.click("text=Replace all");
      await holds((text = text.replaceAll("Seller", "Vendor")));

      await ada.press("Escape", "Control+a");
      await ada.type("Gone");
      await ada.press("Enter", "Enter", "x", "ArrowUp", "Backspace", "Control+Backspace");
      await holds("\nx");
      await ada.press(...Array<string>(12).fill("Control+z"));
      await holds(text.replaceAll("Vendor", "Seller").slice(2));

      // One very long paragraph is drawn in part too.
      text = "😀 word ".repeat(20_000);
      await ada.press("Control+a");
      await ada.paste({ "text/plain": text });
      await ada.press("Z", "Control+Home", "A");
      await holds(`A${text}Z`);
      assert.ok((await ada.text()).length < 20_000);
      assert.deepEqual(ada.troubles, []);
    });
  }
});
