// Suggestions, comments, conflicts and history in the page, against three real nodes. SCREENSHOTS names a folder for pictures.

import assert from "node:assert/strict";
import { mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Client } from "../src/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";
import { unzip } from "./zip";

const contract = readFileSync("../internal/formats/docx/testdata/docxodus-contract-xrefs.docx");

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list: T[] = [];
  for await (const item of items) list.push(item);
  return list;
}

async function picture({ page, troubles }: Person, name: string): Promise<void> {
  // SCREENSHOTS=FOLDER shows what a reviewer sees. Off because each picture waits 700 ms; turn it on after a change to the look. Its gain was
  // not measured; see journal/decisions/reviewing-in-the-page.md.
  if (!process.env.SCREENSHOTS) return;
  await page.waitForTimeout(700);
  const earlier = troubles.length;
  await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
  troubles.length = earlier; // Taking one adds a style, which the page's policy refuses.
}

const card = ({ page }: Person, words: string) => page.locator(".margin .card", { hasText: words });

/** Firefox's driver checks that a button is not dim and only then scrolls, which may bring it to a place that takes no press yet. */
async function press(person: Person, words: string, label: string): Promise<void> {
  const button = card(person, words).locator(`button:text-is("${label}")`);
  await button.click({ trial: true });
  await button.click();
}

/** The cards move when the answer comes, which may be well after the key. */
async function stepTo(person: Person, words: string): Promise<void> {
  await person.press("F8");
  await card(person, words).and(person.page.locator(".active")).waitFor();
}

const tool = ({ page }: Person, label: string) => page.click(`.review-bar button:text-is("${label}")`);

/** Each browser has a cluster of its own, so that one can cut a site off while the other works. */
function inBrowser(engine: "Chromium" | "Firefox", tests: (stage: Stage) => void): void {
  // Firefox moves the cursor only in the window that has the focus, so one browser runs one test at a time.
  describe(`in ${engine}`, { concurrency: false }, () => {
    const stage = new Stage(engine);
    before(
      async () => ([stage.browser, stage.cluster] = await Promise.all([launch(engine, stage.downloads), startCluster("--size=1000")])),
    );
    after(async () => {
      await Promise.all([stage.browser?.close(), stage.cluster?.stop()]);
      rmSync(stage.downloads, { recursive: true, force: true });
    });
    tests(stage);
  });
}

class Stage {
  browser!: Browser;
  cluster!: Cluster;
  downloads = mkdtempSync(`${tmpdir()}/quillmesh-downloads-`);

  constructor(readonly engine: string) {}

  async arrive(t: TestContext, name: string, site: number, doc?: string): Promise<Person> {
    const person = await Person.arrive(this.browser, name);
    const { url } = this.cluster.sites[site];
    t.after(async () => {
      await person.computer.close();
      // Firefox reports each request that a test blocks as an error of the page.
      assert.deepEqual(
        person.troubles.filter((trouble) => !trouble.includes("CORS request did not succeed")),
        [],
      );
    });
    if (doc) return person.open(`${url}/d/${doc}`);
    await person.page.goto(url);
    return person;
  }

  agent(name: string, site = 1): Client {
    return new Client({ urls: [this.cluster.sites[site].url], name });
  }

  async text(doc: string): Promise<string> {
    return (await this.cluster.sites[0].client.read(doc, { fresh: true })).text;
  }

  /** Waits until the undecided suggestions are these, each as "author: old → new". */
  suggested(doc: string, ...wanted: string[]): Promise<void> {
    return eventually(async () => {
      const list = await all(this.cluster.sites[0].client.review(doc).suggestions());
      const words = list.map(({ author, state, patches }) => {
        return `${author.replace(/\/.*/, "")}: ${patches.map((patch) => `${patch.old} → ${patch.new}`).join(", ")}${state === "pending" ? "" : "!"}`;
      });
      assert.deepEqual(words, wanted);
    });
  }
}

function story(stage: Stage): void {
  test("the reason for a rejection reaches the agent, with the reviewer's name", async (t) => {
    const agent = stage.agent("playbook");
    await createDocument(stage.cluster, "reasons", "Pay in 30 days.");
    const { version: base } = await agent.read("reasons", { fresh: true });
    await agent.replace("reasons", { base, old: "30", new: "45", mode: "suggest", tokens: 1 });
    const ada = await stage.arrive(t, "Ada", 0, "reasons");
    await ada.page.evaluate(() => void (window.prompt = () => "Thirty was agreed."));
    await card(ada, "45").locator('button:text-is("Say why not…")').dispatchEvent("click");
    await eventually(async () => {
      const [last] = await all(agent.review("reasons").history({ suggestions: true, fresh: true }));
      assert.deepEqual([last.state, last.rejection, last.decided_by?.slice(0, 3)], ["rejected", "Thirty was agreed.", "Ada"]);
    });
  });

  test("a Word file comes in, an agent suggests, two people review while a site is cut off, and it goes out", async (t) => {
    const { cluster, engine } = stage;
    const [varnholm, kestrelBay, northmoor] = cluster.sites;
    const doc = "meridian-msa-v3";
    const ada = await stage.arrive(t, "Ada Lindqvist", 0);
    await ada.page.waitForSelector(".documents li");
    await ada.drop("Meridian – MSA (v3).docx", contract);
    await ada.page.waitForURL(`**/d/${doc}`);
    await ada.page.waitForSelector(".sheet.word");

    const agent = stage.agent("playbook");
    const { version: base } = await agent.read(doc, { fresh: true, to: 0 });
    const suggest = (old: string, now: string, reason: string) =>
      agent.replace(doc, { base, old, new: now, reason, mode: "suggest", tokens: 120 });
    const acks = await Promise.all([
      suggest("due within thirty (30) days", "due within forty-five (45) days", "The playbook asks for 45 days to pay."),
      suggest("one percent (1%) per month", "half of one percent (0.5%) per month", "Interest above 6% a year needs a partner's approval."),
      suggest("initial term of two (2) years", "initial term of one (1) year", "The client prefers to renew each year."),
      suggest("on ninety (90) days", "on thirty (30) days", "A shorter exit, as in the last three deals."),
    ]);
    assert.deepEqual(new Set(acks.map((ack) => ack.state)), new Set(["pending"]));

    // Cy can reach no site but Northmoor, which is then cut off.
    const cy = await stage.arrive(t, "Cy Okafor", 2, doc);
    await eventually(async () => assert.equal(await cy.page.title(), "Meridian – MSA (v3) · Quillmesh"));
    for (const site of [varnholm, kestrelBay]) await cy.computer.route(`${site.url}/**`, (route) => route.abort());
    await cy.page.bringToFront();
    await cy.press("F8");
    await card(cy, "45 days to pay").locator(".badge").waitFor();
    await cluster.order("cut", northmoor);
    t.after(() => cluster.order("heal"));
    await cy.indicates("stale");
    await tool(cy, "Suggest");
    await cy.select("invoice Client ", "monthly");
    await cy.type("quarterlx");
    await cy.press("Backspace", "y");
    await cy.select("", "Late payments");
    await cy.press("Control+Alt+m");
    await cy.type("Does this also cover disputed amounts?");
    await cy.press("Control+Enter");
    await cy.reload();
    await cy.page.waitForSelector(".unsent >> text=quarterly");
    await stepTo(cy, "45 days to pay");
    await press(cy, "45 days to pay", "Reject");
    await card(cy, "45 days to pay").locator('button:text-is("Saving…")').waitFor();
    await picture(cy, `${engine}-cut-off`);

    await ada.page.bringToFront();
    await stepTo(ada, "45 days to pay");
    await picture(ada, `${engine}-suggestions`);
    await press(ada, "45 days to pay", "Accept");
    await press(ada, "partner's approval", "Reject");
    await stage.suggested(doc, "playbook: two → one, 2 → 1, years → year", "playbook: ninety → thirty, 90 → 30");

    // Ada's decision came first, and Cy is told so. What he wrote arrives once.
    await cluster.order("heal");
    await cy.page.waitForSelector(".notice >> text=decided this suggestion the other way");
    await cy.indicates("saved");
    await card(ada, "disputed amounts").click();
    await card(ada, "disputed amounts").locator("textarea").fill("No, only undisputed ones.");
    await press(ada, "disputed amounts", "Reply");
    await card(cy, "only undisputed ones").waitFor();
    await picture(ada, `${engine}-healed`);
    await tool(ada, "By author");
    await ada.page.waitForSelector("text=3 suggestions to decide");
    await picture(ada, `${engine}-by-author`);
    await ada.page.locator(".by-author li", { hasText: "playbook" }).locator("text=Accept all").click();
    await ada.page.waitForSelector("text=2 accepted. 1 suggestion to decide");
    await ada.press("Escape");
    await stage.suggested(doc, "Cy Okafor: monthly → quarterly");
    const text = await stage.text(doc);
    for (const words of [
      "monthly in arrears",
      "forty-five (45) days",
      "lesser of one percent (1%)",
      "term of one (1) year,",
      "on thirty (30) days",
    ])
      assert.ok(text.includes(words), words);

    await ada.page.click('.toolbar button:text-is("File")');
    await ada.page.click(".menu >> text=our own copy");
    // Firefox renames the file when it is whole, so it is read once.
    const [body, comments] = await eventually(async () => {
      const file = readFileSync(`${stage.downloads}/${readdirSync(stage.downloads)[0]}`);
      return [unzip(file, "word/document.xml"), unzip(file, "word/comments.xml")];
    });
    assert.match(body, /<w:del [^>]*w:author="Cy Okafor".*?>monthly<.*?<w:ins [^>]*w:author="Cy Okafor".*?>quarterly</s);
    assert.equal(body.match(/<w:ins /g)!.length, 1);
    assert.match(comments, /Cy Okafor.*disputed amounts\?.*Ada Lindqvist.*only undisputed ones/s);

    await card(ada, "disputed amounts").click();
    await press(ada, "disputed amounts", "Resolve");
    await card(cy, "disputed amounts").waitFor({ state: "detached" });
  });
}

function details(stage: Stage): void {
  test("a phrase is one suggestion through pauses, corrections and a killed site, and undo takes it back", async (t) => {
    const terms = "The 😀 Buyer pays within 30 days. It may not assign.";
    await createDocument(stage.cluster, "phrase", terms);
    const ada = await stage.arrive(t, "Ada", 2, "phrase");
    await ada.press("Control+Shift+E");
    await ada.select("within 30");
    await ada.press("Backspace", "Backspace");
    await ada.type("ten");
    await stage.suggested("phrase", "Ada: 30 → ten");
    await stage.cluster.order("kill", stage.cluster.sites[2]);
    t.after(() => stage.cluster.order("restart", stage.cluster.sites[2]));
    await ada.type(" working hours");
    await ada.press("Control+Backspace", "Backspace");
    await ada.select("may ");
    await ada.press("Delete", "Delete", "Delete", "Delete");
    await ada.select("assign.");
    await ada.press("Enter", "x");
    await stage.suggested("phrase", "Ada: 30 → ten working", "Ada: not  → ", "Ada:  → \nx");
    await ada.press("Control+z");
    await stage.suggested("phrase", "Ada: 30 → ten working", "Ada: not  → ");
    assert.equal(await stage.text("phrase"), terms);

    // Words that someone else changes under a suggestion are never deleted by it.
    await ada.select("", "Buyer");
    await ada.type("Tenant");
    const { version: base } = await stage.agent("rival").read("phrase");
    await stage.agent("rival").edit("phrase", { base, patches: [{ at: 8, insert: "-" }] });
    await stage.suggested("phrase", "Ada: Buyer → Tenant!", "Ada: 30 → ten working", "Ada: not  → ");
    await card(ada, "Outdated").waitFor();
    await press(ada, "ten working", "Accept");
    await eventually(async () =>
      assert.equal(await stage.text("phrase"), "The 😀 Bu-yer pays within ten working days. It may not assign."),
    );
  });

  test("of a thousand suggestions only the near ones are fetched, and the keys reach the last, also on a phone", async (t) => {
    const clause = (n: number) =>
      `${String(n).padStart(4, "0")} The Supplier shall keep proper records of all of its charges, for six years.\n`;
    await createDocument(stage.cluster, "many", Array.from({ length: 1000 }, (_, n) => clause(n)).join(""));
    const agent = stage.agent("auditor");
    const { version: base } = await agent.read("many", { to: 0 });
    const patches = (n: number) => [{ at: n * clause(0).length + clause(0).indexOf("six"), delete: 3, insert: "ten" }];
    await Promise.all(
      Array.from({ length: 1000 }, (_, n) =>
        agent.edit("many", { base, patches: patches(n), mode: "suggest", reason: `No. ${n}.`, tokens: 1 }),
      ),
    );
    assert.equal((await all(agent.review("many").suggestions({ limit: 300 }))).length, 1000);

    const ada = await stage.arrive(t, "Ada", 0);
    const fetched: number[] = [];
    ada.page.on("response", (response) => {
      if (response.url().includes("/suggestions?"))
        response.json().then(
          (page) => fetched.push(page.suggestions?.length ?? 0),
          () => {},
        );
    });
    await ada.open(`${stage.cluster.sites[0].url}/d/many`);
    await card(ada, "No. 0.").waitFor();
    await picture(ada, "many");
    assert.ok(Math.max(...fetched) < 200, `${fetched}`);

    await ada.page.setViewportSize({ width: 390, height: 800 });
    for (const n of [999, 998]) {
      await ada.press("Shift+F8");
      await ada.page.locator(".card.active:focus", { hasText: `No. ${n}.` }).waitFor();
    }
    await picture(ada, "phone");
    const boxes = await ada.page.$$eval(".review-bar button, .card.active button", (all) =>
      all.map((each) => each.getBoundingClientRect().toJSON()),
    );
    assert.ok(boxes.every(({ left, right, bottom }) => left >= 0 && right <= 390 && bottom <= 800));
    await ada.press("Tab", "Enter");
    await eventually(async () => assert.match(await stage.text("many"), /0998 [^\n]*ten years.\n0999 [^\n]*six years/));
  });

  test("conflicts are stepped through, compared and settled", async (t) => {
    const terms = "1. The Buyer shall pay within 30 days of the invoice.\n2. The Seller is not liable for delay.\n";
    await createDocument(stage.cluster, "rivals", terms);
    const { version: base } = await stage.cluster.sites[0].client.read("rivals");
    const rewrite = (name: string, site: number, old: string, insert: string) =>
      stage.agent(name, site).edit("rivals", { base, tokens: 9, patches: [{ at: terms.indexOf(old), delete: old.length, insert }] });
    await Promise.all([rewrite("buyer-bot", 1, "30", "60"), rewrite("seller-bot", 2, "30 days", "two weeks")]);
    await Promise.all([rewrite("buyer-bot", 1, "not ", ""), rewrite("seller-bot", 2, "not", "never")]);
    const ada = await stage.arrive(t, "Ada", 0, "rivals");
    const choice = (name: string) => ada.page.locator(".choices .card", { hasText: name });
    await eventually(async () => assert.equal(await card(ada, "at the same time").count(), 2));
    await picture(ada, "conflicts");
    await ada.page.click('.toolbar button:text-is("File")');
    await ada.page.click(".menu >> text=clean");
    await eventually(async () => assert.match(ada.troubles.pop() ?? "", /^dialog: This document has conflicts/));
    await tool(ada, "Conflicts");
    await choice("Original").locator("text=30 days").waitFor();
    await choice("buyer-bot").locator("button").click();
    await picture(ada, "conflict");
    await ada.page.click("dialog >> text=Settle");
    await choice("seller-bot").locator("text=never").waitFor();
    await ada.page.fill("dialog textarea", "fully ");
    await ada.press("Tab", "Enter");
    await ada.page.waitForSelector("text=No conflicts are left");
    assert.equal(await stage.text("rivals"), terms.replace("30", "60").replace("not", "fully"));
    await card(ada, "at the same time").waitFor({ state: "detached" });
  });

  test("a clause's history names who deleted a word, an agent's work is reverted, and a wiped text is restored", async (t) => {
    const terms = "The Tenant shall not sublet.\nRent is due monthly.";
    await createDocument(stage.cluster, "past", terms);
    const agent = stage.agent("trimmer");
    const { version: base } = await agent.read("past");
    await agent.replace("past", {
      base,
      old: "shall not sublet",
      new: "shall sublet",
      mode: "if_unchanged",
      reason: "Shorter.",
      tokens: 40,
    });
    const ada = await stage.arrive(t, "Ada", 0, "past");
    const entry = (words: string) => ada.page.locator(".history .card", { hasText: words });
    await ada.select("monthly");
    await ada.type(" in advance");
    await ada.indicates("saved");
    await ada.select("The Tenant shall sub");
    await ada.page.click("text=History");
    assert.match((await entry("Shorter.").textContent())!, /^trimmerAgent.*not /);
    assert.equal(await entry("advance").count(), 0);
    await picture(ada, "history");

    await entry("Shorter.").locator("text=Undo from here").click();
    await card(ada, "not").locator('button:text-is("Accept")').click();
    const reverted = terms.replace("monthly", "monthly in advance");
    await card(ada, "not").waitFor({ state: "detached" });
    await eventually(async () => assert.deepEqual([await ada.text(), await ada.page.locator(".suggested").count()], [reverted, 0]));
    assert.match(ada.troubles.pop()!, /^dialog: Suggest undoing everything that trimmer/);

    await ada.page.focus(".ProseMirror");
    await ada.press("Control+a", "Delete");
    await eventually(async () => assert.equal(await stage.text("past"), ""));
    await ada.reload();
    await ada.page.click("text=History");
    await ada.page.selectOption(".history select", "all");
    await entry("in advance").nth(1).waitFor();
    await ada.page.locator(".history .card").nth(1).locator("text=This version").click();
    await ada.page.waitForSelector("text=would change 2 paragraphs");
    await picture(ada, "restore");
    await ada.page.click('dialog button:text-is("Restore")');
    await eventually(async () => assert.equal(await ada.text(), reverted));

    await agent.erase("past");
    await assert.rejects(agent.describe("past"), { code: "no_such_document" });
  });

  test("titles are searched, sorted by date and changed in the bar", async (t) => {
    const ada = await stage.arrive(t, "Ada", 0);
    for (const name of ["muller-s-n-lease", "muller-s-n-lease-2"]) {
      await ada.page.fill(".creator input", "Müller & Søn – lease");
      await ada.press("Enter");
      await ada.page.waitForURL(`**/d/${name}`);
      await ada.page.click(".brand");
    }
    const bo = await stage.arrive(t, "Bo", 1, "muller-s-n-lease");
    await ada.page.click("a[href='/d/muller-s-n-lease']");
    await ada.page.fill("h1 input", "Müller & Søn – signed lease");
    await ada.press("Enter");
    await eventually(async () => assert.equal(await bo.page.inputValue("h1 input"), "Müller & Søn – signed lease"));
    await bo.page.click(".brand");
    await bo.page.waitForSelector(".documents time");
    await picture(bo, "list");
    await bo.page.fill("[type=search]", "søn LEASE");
    const names = () => bo.page.locator(".documents small").allTextContents();
    await eventually(async () => assert.deepEqual(await names(), ["muller-s-n-lease", "muller-s-n-lease-2"]));
  });

  test("a credential that may only suggest types suggestions, and can withdraw only its own", async (t) => {
    const { urls, issue } = await startSecure(t);
    const signIn = async (url: string, credential: string) => {
      const person = await Person.arrive(stage.browser, "ignored");
      t.after(() => person.computer.close());
      await eventually(() => person.page.goto(url));
      await person.page.fill(".question input", credential);
      await person.press("Enter");
      return person;
    };
    const ada = await signIn(urls[0], issue("ada", "editor"));
    await ada.page.fill(".creator input", "Lease");
    await ada.press("Enter");
    await ada.indicates("saved");
    await ada.type("Rent is due.");
    await tool(ada, "Suggest");
    await ada.type(" Always.");

    const credential = issue("jo", "editor", "--suggest-only");
    const jo = await signIn(`${urls[1]}/d/lease`, credential);
    await card(jo, "Always").waitFor();
    assert.equal(await card(jo, "Always").locator("button").count(), 0);
    await tool(jo, "Suggesting");
    await jo.select("Rent is ");
    await jo.type("never ");
    await card(ada, "never").waitFor();
    await press(jo, "never", "Withdraw");
    await card(ada, "never").waitFor({ state: "detached" });
    await eventually(async () => assert.equal(await ada.text(), "Rent is due. Always."));

    const id = (await card(jo, "Always").getAttribute("data-mark"))!.replace("suggestions ", "");
    const headers = { Authorization: `Bearer ${credential}` };
    const refusal = await jo.computer.request.post(`${urls[1]}/v1/docs/lease/suggestions/${encodeURIComponent(id)}/reject`, { headers });
    assert.equal(refusal.status(), 403);
  });
}

describe("reviewing", { concurrency: true }, () => {
  inBrowser("Firefox", story);
  inBrowser("Chromium", story);
  inBrowser("Chromium", details);
});
