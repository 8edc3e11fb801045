// The editor in Chromium, against three real nodes.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { pause } from "../src/client/client";
import { type Cluster, createDocument, type Site, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=20000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

async function arrive(t: TestContext, name: string, site: Site, doc: string): Promise<Person> {
  const person = await Person.arrive(browser, name);
  t.after(async () => {
    await person.computer.close();
    assert.deepEqual(person.troubles, []);
  });
  return person.open(`${site.url}/d/${doc}`);
}

/** Waits until everything is saved, and every screen and site has one text. */
function agreed(doc: string, people: Person[]): Promise<string> {
  return eventually(async () => {
    for (const person of people) await person.indicates("saved");
    const texts = await Promise.all(people.map((person) => person.text()));
    for (const site of cluster.sites) texts.push((await site.client.read(doc, { fresh: true })).text);
    for (const text of texts) assert.equal(text, texts[0]);
    return texts[0];
  });
}

test("three people type in one sentence through a cut, a reload and a killed site", async (t) => {
  const sentence = "The 🏠 Seller shall [] deliver 𝔸 goods.";
  await createDocument(cluster, "sentence", sentence);
  const [varnholm, kestrelBay, northmoor] = cluster.sites;
  const people = await Promise.all(["Ada", "Bo", "Cy"].map((name, i) => arrive(t, name, cluster.sites[i], "sentence")));
  const [ada, bo, cy] = people;

  // Each types from an alphabet of their own, so the final text can be sorted back into each one's keystrokes.
  const alphabets = [[..."αβγδεζη😀😁"], [..."0123456🙂🙃"], [..."QWXYZJK🚀🚁"]];
  const typed: string[][] = [[], [], []];
  let strokes = 0;
  async function type(person: Person, count: number): Promise<void> {
    const i = people.indexOf(person);
    for (let n = 1; n <= count; n++) {
      typed[i].push(alphabets[i][(strokes++ * 7 + typed[i].length) % alphabets[i].length]);
      await person.type(typed[i].at(-1)!);
      if (n % 5 === 0) (typed[i].pop(), await person.page.keyboard.press("Backspace"));
    }
  }
  /** Everyone keeps typing until some time after the fault has had its effect. */
  async function during(fault: () => Promise<unknown>): Promise<void> {
    let over = false;
    const typing = people.map(async (person) => {
      for (let bursts = 0; !over && bursts < 12; bursts++) await type(person, 6);
      await type(person, 12);
    });
    await fault().finally(() => (over = true));
    await Promise.all(typing);
  }
  const own = (text: string, i: number) => [...text].filter((character) => alphabets[i].includes(character)).join("");

  for (const person of people) await person.select("[");
  await during(async () => {});

  await during(async () => {
    await cluster.order("cut", northmoor);
    await cy.page.waitForSelector(".indicator .detail:text-matches('Varnholm|Kestrel Bay')", { state: "attached" });
  });
  await during(() => cluster.order("heal"));

  // Bo's last keystrokes cannot leave his computer before he reloads, and he carries on where his cursor was.
  for (const site of cluster.sites) await bo.computer.route(`${site.url}/v1/docs/sentence/edits`, (route) => route.abort());
  await Promise.all([type(ada, 12), type(cy, 12), type(bo, 12).then(() => bo.reload())]);
  assert.equal(own(await bo.text(), 1), typed[1].join(""));
  await during(() => bo.computer.unrouteAll());
  await agreed("sentence", people);

  await ada.page.evaluate(async () => void (await navigator.serviceWorker.ready));
  await during(() => cluster.order("kill", varnholm));
  await ada.indicates("saved");
  await ada.reload(); // Her page came from the dead site.
  assert.equal(own(await ada.text(), 0), typed[0].join(""));
  await cluster.order("restart", varnholm);

  const text = await agreed("sentence", people);
  for (const i of [0, 1, 2]) assert.equal(own(text, i), typed[i].join(""));
  assert.equal([...text].filter((character) => !alphabets.flat().includes(character)).join(""), sentence);
  assert.equal((await kestrelBay.client.read("sentence")).length, [...sentence].length + typed.flat().length);
});

test("a site that freezes in mid-sentence is left for another", async (t) => {
  await createDocument(cluster, "frozen", "One.");
  const ada = await arrive(t, "Ada", cluster.sites[0], "frozen");
  await ada.select("One");
  await Promise.all([ada.type(", two, three, four, five"), cluster.order("pause", cluster.sites[0])]);
  await ada.type(", six");
  await ada.indicates("saved");
  await cluster.order("resume", cluster.sites[0]); // It now reads the requests that were given up on.
  assert.equal(await agreed("frozen", [ada]), "One, two, three, four, five, six.");
});

test("someone who can reach only a cut-off site is told so, and loses nothing", async (t) => {
  await createDocument(cluster, "island", "One. Two.");
  const [varnholm, kestrelBay, northmoor] = cluster.sites;
  const [ada, cy] = await Promise.all([arrive(t, "Ada", varnholm, "island"), arrive(t, "Cy", northmoor, "island")]);
  for (const site of [varnholm, kestrelBay]) await cy.computer.route(`${site.url}/**`, (route) => route.abort());
  await cluster.order("cut", northmoor);
  await cy.indicates("stale");
  await Promise.all([cy.select("One").then(() => cy.type(" for Cy")), ada.select("Two").then(() => ada.type(" for Ada"))]);
  await ada.indicates("saved");
  assert.notEqual(await cy.page.getAttribute(".indicator", "data-state"), "saved");
  await cluster.order("heal");
  assert.equal(await agreed("island", [ada, cy]), "One for Cy. Two for Ada.");
});

test("an edit whose answer is lost is applied once, and a closed tab's text is saved by the tab that is left", async (t) => {
  await createDocument(cluster, "tabs", "One. Two.");
  const first = await arrive(t, "Ada", cluster.sites[0], "tabs");
  const second = await (await first.newTab()).open(first.page.url());
  await second.page.route("**/edits", async (route) => (await route.fetch().catch(() => {}), route.abort().catch(() => {})));
  await second.select("Two");
  await second.type(" in the second tab");
  await first.select("One");
  await first.type(" in the first tab");
  await second.page.close();
  await eventually(async () => assert.equal(await agreed("tabs", [first]), "One in the first tab. Two in the second tab."));
  assert.deepEqual(await first.page.evaluate(() => Object.keys(localStorage).filter((key) => key.startsWith("draft"))), []);
});

test("after a long absence nothing is guessed: the changes wait, through a reload, for the person to place them", async (t) => {
  await createDocument(cluster, "absence", "The Buyer may end this lease.\nRent is due monthly.");
  const [ada, bo] = await Promise.all([arrive(t, "Ada", cluster.sites[0], "absence"), arrive(t, "Bo", cluster.sites[1], "absence")]);
  // Held inside the page. The browser's own interception lets a request go when its page is left, and the 410s below would then be lies.
  await ada.page.evaluate(() => {
    const send = fetch;
    window.fetch = (url, init) => (String(url).endsWith("/edits") ? Promise.reject(new TypeError("no network")) : send(url, init));
  });
  await ada.select("due monthly");
  await ada.type(" in advance");
  await ada.select("Buyer ", "may");
  await ada.type("shall");
  await ada.page.goto("about:blank");

  // A version is usable for 250,000 edits or 7 days, so the 410s here are the test's own.
  const { version } = await cluster.sites[0].client.read("absence");
  await ada.page.route(
    (url) => url.pathname.startsWith("/v1/docs/absence"),
    (route, request) => {
      const { searchParams } = new URL(request.url());
      const old = [searchParams.get("at"), searchParams.get("since"), request.postDataJSON()?.base].includes(version);
      return old ? route.fulfill({ status: 410, json: { code: "version_too_old" } }) : route.fallback();
    },
  );
  await bo.select("Buyer ", "may");
  await bo.type("must");
  await bo.select("", "Rent");
  await bo.type("The rent");
  await bo.indicates("saved");
  const { text } = await cluster.sites[0].client.read("absence", { fresh: true });
  assert.equal(text, "The Buyer must end this lease.\nThe rent is due monthly.");

  await ada.open(`${cluster.sites[0].url}/d/absence`);
  await ada.page.waitForSelector(".set-aside .card");
  await ada.reload();
  await ada.indicates("refused");
  assert.deepEqual([await ada.text(), (await cluster.sites[0].client.read("absence", { fresh: true })).text], [text, text]);
  const cards = ada.page.locator(".set-aside .card");
  assert.deepEqual((await cards.nth(0).locator("dd").allTextContents()).slice(1), ["may", "shall"]);

  await cards.nth(1).getByText("Find").click();
  await cards.nth(1).getByText("Replace selection").click();
  await ada.select("Buyer ", "must");
  await cards.nth(0).getByText("Replace selection").click();
  assert.equal(await agreed("absence", [ada, bo]), "The Buyer shall end this lease.\nThe rent is due monthly in advance.");
  assert.deepEqual(await ada.page.evaluate(() => Object.keys(localStorage).filter((key) => key.startsWith("draft"))), []);
});

test("an open page whose version is forgotten shows the new text, and deletes nothing from it", async (t) => {
  await createDocument(cluster, "forgotten", "Pay within 30 days.");
  const { client } = cluster.sites[1];
  const { version: base } = await client.read("forgotten");
  const ada = await arrive(t, "Ada", cluster.sites[0], "forgotten");
  // A version is usable for 250,000 edits or 7 days, so the 410s here are the test's own. They wait until she has typed.
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await ada.page.route(
    (url) => /forgotten\/(watch|edits|catch-up)/.test(url.pathname),
    async (route, request) => {
      if (!`${request.url()} ${request.postData()}`.includes(base)) return route.fallback();
      await released;
      await route.fulfill({ status: 410, json: { code: "version_too_old" } }).catch(() => {});
    },
  );
  await ada.reload();
  await ada.select("within ", "30");
  await ada.type("14");
  await client.edit("forgotten", { base, patches: [{ at: 11, delete: 2, insert: "30 or 90" }] });
  release();

  await eventually(async () => assert.match(await ada.text(), /or 90/));
  assert.deepEqual((await ada.page.locator(".set-aside dd").allTextContents()).slice(1), ["30", "14"]);
  await ada.select("days");
  await ada.page.keyboard.press("Control+z");
  await ada.page.click("text=Discard >> visible=true >> nth=-1");
  assert.equal(await agreed("forgotten", [ada]), "Pay within 30 or 90 days.");
});

test("what an input method composes is saved once, though someone edits the same paragraph meanwhile", async (t) => {
  await createDocument(cluster, "ime", "One two.");
  const ada = await arrive(t, "Ada", cluster.sites[0], "ime");
  const { client } = cluster.sites[0];
  const inputMethod = await ada.computer.newCDPSession(ada.page);
  const compose = (text: string) =>
    inputMethod.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
  await ada.select("two");
  await compose("け");
  await compose("けい");
  await client.edit("ime", { base: (await client.read("ime")).version, patches: [{ at: 3, insert: " and" }] });
  await pause(1000); // for the edit to reach her page, which shows nothing of it yet
  await compose("けいやく");
  await inputMethod.send("Input.insertText", { text: "契約" });
  assert.equal(await agreed("ime", [ada]), "One and two契約.");
});

test("composing never takes a suggestion's words for text, even if their element has been copied", async (t) => {
  await createDocument(cluster, "ime-widget", "One two");
  const { client } = cluster.sites[0];
  const { version: base } = await client.read("ime-widget");
  await client.write("ime-widget", "edits", { body: { id: "bo:1", base, mode: "suggest", patches: [{ at: 7, insert: " three" }] } });
  const ada = await arrive(t, "Ada", cluster.sites[0], "ime-widget");
  await ada.page.waitForSelector("ins.suggested");
  await ada.select("One");
  await ada.page.evaluate(() => {
    const copy = () => document.querySelectorAll(".ProseMirror ins").forEach((widget) => widget.replaceWith(widget.cloneNode(true)));
    document.addEventListener("input", copy, { once: true, capture: true });
  });
  const inputMethod = await ada.computer.newCDPSession(ada.page);
  await inputMethod.send("Input.imeSetComposition", { text: "け", selectionStart: 1, selectionEnd: 1 });
  await inputMethod.send("Input.insertText", { text: "契約" });
  await eventually(async () => assert.equal((await client.read("ime-widget")).text, "One契約 two"));
});

test("a rewrite that arrives in the middle of a run of Backspaces is not eaten by the rest", async (t) => {
  await createDocument(cluster, "backspaces", "EUR 100,000.");
  const ada = await arrive(t, "Ada", cluster.sites[0], "backspaces");
  const { client } = cluster.sites[0];
  const { version: base } = await client.read("backspaces");
  await ada.select("100,000");
  // Her page's clock stands still, so her keys are one run however slow this machine is.
  await ada.page.evaluate(() => {
    const now = performance.now();
    performance.now = () => now;
  });
  for (let n = 0; n < 3; n++) await ada.page.keyboard.press("Backspace");
  await client.edit("backspaces", { base, patches: [{ at: 4, delete: 7, insert: "150,000" }] });
  await pause(1000); // for the edit to reach her page
  for (let n = 0; n < 4; n++) await ada.page.keyboard.press("Backspace");
  await ada.page.evaluate(() => Reflect.deleteProperty(performance, "now"));
  assert.equal(await agreed("backspaces", [ada]), "EUR 150,000.");
  assert.ok(await ada.page.isVisible(".review"));
});

test("a Windows line end is not drawn, and is typed around and deleted as one", async (t) => {
  await createDocument(cluster, "windows", "Rent is due.\r\nTwo\r\nThree\r\nFour\r\n");
  const ada = await arrive(t, "Ada", cluster.sites[0], "windows");
  assert.equal(await ada.text(), "Rent is due.\nTwo\nThree\nFour\n");
  await ada.press("End", "End", "X", "ArrowRight", "A", "End", "Delete", "ArrowDown", "Home", "ArrowLeft", "Y", "Enter", "B");
  await ada.press("Control+End", "Backspace", "Z");
  await ada.page.locator(".ProseMirror p").first().click();
  await ada.press("M");
  await ada.indicates("saved");
  assert.equal((await cluster.sites[1].client.read("windows", { fresh: true })).text, "Rent is due.XM\r\nATwoThreeY\r\nB\r\nFourZ");
});

test("when no site can hear another, the bar says so and goes on saying it", async (t) => {
  await createDocument(cluster, "apart", "One.");
  const ada = await arrive(t, "Ada", cluster.sites[0], "apart");
  t.after(() => cluster.order("heal"));
  await ada.select("One");
  for (const site of cluster.sites) await cluster.order("cut", site);
  await ada.type(" more");
  await ada.indicates("stale");
  for (let n = 0; n < 20; n++, await pause(100)) assert.notEqual(await ada.page.getAttribute(".indicator", "data-state"), "saving");
  await cluster.order("heal");
  assert.equal(await agreed("apart", [ada]), "One more.");
});

test("markup in a document or a name stays text, in the editor, the outline, the cursors, the authors and the redline", async (t) => {
  const markup = `<img src=x onerror="alert(1)"><script>alert(2)</script>`;
  const name = `"><img src=x onerror=alert(3)>`;
  await createDocument(cluster, "markup", `# ${markup}\nEnd.`);
  const [ada, eve] = await Promise.all([arrive(t, "Ada", cluster.sites[0], "markup"), arrive(t, name, cluster.sites[1], "markup")]);
  const { page } = ada;
  await page.click("text=Versions");
  await page.fill(".panel input", "Before <b>");
  await page.click(".panel button.primary");
  await page.waitForSelector(".versions >> text=before-b");

  await eve.select("End.");
  await eve.page.keyboard.insertText(markup);
  assert.equal(await agreed("markup", [ada, eve]), `# ${markup}\nEnd.${markup}`);
  assert.equal(await page.textContent(".outline button"), markup);
  assert.equal(await page.getAttribute(".their-caret", "data-name"), name);
  await page.click("text=Authors");
  await eventually(async () =>
    assert.ok((await page.$$eval("[data-authors]", (all) => all.map((e) => e.dataset.authors))).some((a) => a!.includes(name))),
  );
  await page.click("text=Changes since");
  await page.waitForSelector(".redline ins");
  assert.equal((await page.locator(".redline ins").allTextContents()).join(""), markup);
  assert.equal(await page.locator("body :is(img[src], script)").count(), 0);
});

test("undo takes back only one's own typing, and separators that others wrote stay as they are", async (t) => {
  await createDocument(cluster, "undo", "One\r\nTwo\rThree\u2028Four.");
  const [ada, bo] = await Promise.all([arrive(t, "Ada", cluster.sites[0], "undo"), arrive(t, "Bo", cluster.sites[1], "undo")]);
  const holds = (text: string) => eventually(async () => assert.equal((await cluster.sites[2].client.read("undo")).text, text));
  await ada.page.keyboard.press("Control+End");
  await ada.page.keyboard.insertText(" Ada's.");
  await bo.select(" Ada");
  await bo.type(" and Bo");
  await holds("One\r\nTwo\rThree\u2028Four. Ada and Bo's.");
  await ada.page.waitForSelector("text=and Bo");
  await ada.page.keyboard.press("Control+z");
  await holds("One\r\nTwo\rThree\u2028Four. and Bo");
});

test("concurrent rewrites of the same words are marked", async (t) => {
  await createDocument(cluster, "rivals", "The Buyer may end it.");
  const ada = await arrive(t, "Ada", cluster.sites[0], "rivals");
  const { version: base } = await cluster.sites[0].client.read("rivals");
  await cluster.sites[1].client.edit("rivals", { base, patches: [{ at: 10, delete: 3, insert: "shall" }], tokens: 700 });
  await cluster.sites[2].client.edit("rivals", { base, patches: [{ at: 10, delete: 3, insert: "must" }], tokens: 300 });
  await eventually(async () => assert.match((await ada.page.locator(".overlap").allTextContents()).join(""), /^(shall|must)+$/));
});

test("the list creates a document, and the cluster page cuts and heals a site", async (t) => {
  const { page } = await arrive(t, "Ada", cluster.sites[0], "contract");
  await page.click(".brand");
  await page.waitForSelector(".documents >> text=contract");
  await page.fill("input", "Déjà Vu Lease");
  await page.click("text=Create");
  await page.waitForURL("**/d/deja-vu-lease");

  await page.goto(`${cluster.sites[0].url}/cluster`);
  await page.waitForSelector(".total >> text=of 15,000,000 spent");
  await page.click("text=Cut off Northmoor");
  await page.waitForSelector(".site.down[data-site=northmoor]");
  await page.click("text=Heal Northmoor");
  await eventually(async () => assert.deepEqual([await page.locator(".site").count(), await page.locator(".sites .down").count()], [3, 0]));
});
