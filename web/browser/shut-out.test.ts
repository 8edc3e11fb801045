// Once someone may no longer read a contract, nothing of it is in their page or on its printout. Shares and walls say what they do.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";

test("with security on", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue, issueGuest, revoke } = await startSecure(t);
  const root = issue("root", "administrator");
  const { computer } = await Person.arrive(browser, "ignored");

  const call = (method: string, path: string, data?: object, credential = root) => {
    const headers = { Authorization: `Bearer ${credential}`, ...(method === "DELETE" && { "If-Match": "*" }) };
    return computer.request.fetch(`${urls[0]}/v1/${path}`, { method, headers, data });
  };
  async function create(doc: string): Promise<void> {
    const { version: base } = await eventually(async () => {
      const answer = await call("PUT", `docs/${doc}`);
      assert.ok(answer.ok());
      return answer.json();
    });
    const text = `Secret terms.\n${"More of them.\n".repeat(200)}`;
    await call("POST", `docs/${doc}/edits`, { id: "root/test:1", base, patches: [{ at: 0, insert: text }] });
    await call("PUT", `docs/${doc}/title`, { title: "Secret deal" });
  }
  async function signIn({ page }: Person, credential: string): Promise<void> {
    await page.fill(".question input", credential);
    await page.click(".question button");
  }
  async function enter(credential: string, path: string, tabOf?: Person): Promise<Person> {
    const person = await (tabOf?.newTab() ?? Person.arrive(browser, "ignored"));
    await person.page.goto(urls[0] + path);
    await signIn(person, credential);
    // The title and the text are fetched side by side, so either may be shown first.
    const isShown = () => document.title.includes("Secret") && document.querySelector(".ProseMirror p");
    if (path.startsWith("/d/")) await person.page.waitForFunction(isShown);
    return person;
  }
  async function holdsNothing(person: Person): Promise<void> {
    await person.page.evaluate(() => void ((window.print = () => {}), dispatchEvent(new Event("beforeprint"))));
    await person.press("Control+p");
    assert.doesNotMatch(await person.page.content(), /Secret|More of/);
  }

  const ways: Record<string, (doc: string, name: string) => Promise<unknown>> = {
    share: (doc) => call("DELETE", `docs/${doc}/shares/s`),
    wall: (doc, name) => call("PUT", `admin/walls/${doc}`, { docs: [doc], names: [name] }),
    erasure: (doc) => call("DELETE", `docs/${doc}`),
  };
  for (const [doc, shutOut] of Object.entries(ways)) {
    await t.test(`nothing prints once he is shut out: ${doc}`, async () => {
      await create(doc);
      const credential = issueGuest("rex");
      await call("PUT", `docs/${doc}/shares/s`, { name: "rex", role: "editor" });
      const rex = await enter(credential, `/d/${doc}`);
      await shutOut(doc, "rex");
      await rex.page.waitForSelector("text=You can no longer open this document");
      await holdsNothing(rex);
    });
  }

  await t.test("nothing is behind the sign-in box, and all her work is there once she has signed in", async () => {
    await create("revoked");
    const ada = await enter(issue("ada", "editor"), "/d/revoked");
    const { page } = ada;
    await page.route("**/edits", (route) => route.abort());
    await ada.press("Control+End");
    await ada.type("Mine");
    await ada.press("Control+k");
    await page.getByLabel("Address").fill("example.org");
    const scrolled = () => page.locator(".sheet").evaluate((sheet) => sheet.scrollTop);
    const top = await scrolled();
    revoke("ada");
    await page.waitForSelector("text=Your credential is no longer accepted");
    await holdsNothing(ada);

    await page.unrouteAll();
    // A credential issued in the very second of the revocation is revoked too.
    await eventually(async () => (await signIn(ada, issue("ada", "editor")), page.waitForSelector(".sheet", { timeout: 3000 })));
    assert.equal(await page.locator("dialog:modal").getByLabel("Address").inputValue(), "example.org");
    assert.deepEqual([await scrolled(), await page.title()], [top, "Secret deal · Quillmesh"]);
    await ada.press("Escape");
    await page.waitForSelector(".ProseMirror:focus"); // A dialog's close event comes a frame after the key.
    await ada.type(" too");
    await eventually(async () => assert.match((await (await call("GET", "docs/revoked?fresh=true")).json()).text, /\nMine too$/));
    assert.deepEqual(ada.troubles, []);
  });

  await t.test("an open list loses a title that is walled off, and all of them after a revocation", async () => {
    await create("listed");
    await create("listed-too");
    const ida = await enter(issue("ida", "editor"), "/");
    await ida.page.waitForSelector("a[href='/d/listed']");
    await ways.wall("listed", "ida");
    await ida.page.waitForSelector("a[href='/d/listed']", { state: "detached", timeout: 20_000 });
    revoke("ida");
    await ida.page.waitForSelector("text=Your credential is no longer accepted", { timeout: 20_000 });
    await holdsNothing(ida);
    await eventually(async () => {
      await signIn(ida, issue("ida", "editor"));
      await ida.page.waitForSelector("a[href='/d/listed-too']", { timeout: 3000 });
    });
  });

  await t.test("signing out clears her other tabs", async () => {
    await create("left");
    const credential = issue("eve", "editor");
    const list = await enter(credential, "/");
    const tab = await enter(credential, "/d/left", list);
    await list.page.click("text=Sign out");
    await tab.page.waitForSelector(".question input", { timeout: 10_000 });
    await holdsNothing(tab);
  });

  await t.test("someone with whom it was shared twice has one row, and removing that ends their access", async () => {
    await create("twice");
    const guest = issueGuest("gus");
    for (const [id, name] of Object.entries({ a: "gus", b: "gus", c: "hal" }))
      await call("PUT", `docs/twice/shares/${id}`, { name, role: "reader" });
    const { page } = await enter(root, "/d/twice");
    await page.click("button:text-is('Share')");
    await page.locator(".shares li", { hasText: "gus" }).first().getByText("Remove").dblclick({ delay: 150 });
    await eventually(async () => assert.equal((await call("GET", "docs/twice", undefined, guest)).status(), 403), 10_000);
    await eventually(async () =>
      assert.deepEqual(await page.locator(".shares span").allTextContents(), ["Whoever signs in as hal may read"]),
    );
  });

  await t.test("a wall says which of its documents match nothing, and its box for groups shows its letters", async () => {
    await create("acme-lease");
    const { page } = await enter(root, "/access");
    await page.getByLabel("Documents, such as").fill("acme, acme-*, acme-lease, acne-*");
    await page.getByLabel("Groups").fill("litigation");
    assert.ok(
      await page
        .getByLabel("Groups")
        .first()
        .evaluate((box) => box.clientWidth > 150),
    );
    await page.click("button:text-is('Raise')");
    const warnings = page.locator("tr", { hasText: "acme-lease" }).locator("td:first-child .complaint");
    await eventually(async () =>
      assert.deepEqual(await warnings.allTextContents(), [
        "No document that you can see matches “acme”. To cover acme-lease, raise a wall on “acme*”.",
        "No document that you can see matches “acne-*”. Check the spelling.",
      ]),
    );
    if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/walls.png` });
  });

  await t.test("Share shows an administrator what will not work, and a guest no buttons that would be refused", async () => {
    await create("doubts");
    await call("GET", "me", undefined, issue("rea", "reader"));
    for (const [name, role] of Object.entries({ rea: "editor", gwen: "reader", gwne: "reader" }))
      await call("PUT", `docs/doubts/shares/${name}`, { name, role });
    const gwen = await enter(issueGuest("gwen"), "/d/doubts");
    const admin = await enter(root, "/d/doubts");
    await eventually(async () => assert.match(await (await call("GET", "admin/credentials")).text(), /^(?=.*"gwen")(?=.*"rea")/s));
    await admin.page.click("button:text-is('Share')");
    const doubts = ["Nobody who has signed in matches “gwne”: check the spelling.", "Their credential lets them only read."];
    await admin.reads(".shares .complaint", ...doubts);

    await call("PUT", "docs/doubts/shares/raised", { name: "gwen", role: "editor" });
    await gwen.page.locator(".notice", { hasText: "You may now edit this document." }).getByText("Begin").click();
    await gwen.page.waitForSelector(".ProseMirror[contenteditable=true]");
    await gwen.page.click("button:text-is('Share')");
    await gwen.page.waitForSelector(".shares >> text=gwen may edit");
    await gwen.reads(".sharing button", "Done");
  });

  await t.test("an administrator is asked before she walls herself out, and then still sees the pool's totals", async () => {
    const { page, troubles } = await enter(issue("wendy", "administrator", "--group=Tax"), "/access");
    await page.getByLabel("Documents, such as").fill("doubts");
    await page.getByLabel("Groups").fill("tax");
    await page.click("button:text-is('Raise')");
    await page.waitForSelector("text=a wall keeps wendy out");
    assert.match(troubles.join(), /^dialog: This wall keeps you out too/);
    await page.goto(`${urls[0]}/spend`);
    assert.match(await page.locator(".spend > .lede").first().innerText(), /^Today 0 of the pool's [\d,]+ tokens are spent/);
  });
});
