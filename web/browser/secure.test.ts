// The editor with security on: TLS, credentials and roles.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, launch, Person } from "./person";
import { startSecure, stop } from "./secure";

async function signIn({ page }: Person, credential: string): Promise<void> {
  await page.fill(".question input", credential);
  await page.click(".question button");
}

test("people sign in, a reader cannot type, and typing outlasts a revoked credential and a killed site", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, nodes, issue, revoke } = await startSecure(t);
  const [ada, rex] = [await Person.arrive(browser, "ignored"), await Person.arrive(browser, "ignored")];

  await eventually(() => ada.page.goto(urls[0]));
  await signIn(ada, "forged");
  await ada.page.waitForSelector(".complaint:not(:empty)");
  await signIn(ada, issue("ada", "editor"));
  await ada.page.fill("input[placeholder]", "Lease");
  await ada.page.click("text=Create");
  await ada.indicates("saved");
  await ada.type("One");
  await ada.indicates("saved");

  await eventually(() => rex.page.goto(`${urls[1]}/d/lease`));
  await signIn(rex, issue("rex", "reader"));
  await rex.page.waitForSelector(".their-caret[data-name=ada]", { state: "attached" });
  await rex.type("vandalism");

  // Her keystrokes wait on this computer while her credential is revoked and her site dies.
  await ada.page.route("**/edits", (route) => route.abort());
  await ada.type(", two");
  revoke("ada");
  await ada.page.waitForSelector(".question");
  await stop(nodes[0]);
  await ada.page.unrouteAll();
  await eventually(async () => {
    // A credential issued in the very second of the revocation is revoked too.
    if (await ada.page.isVisible(".question")) await signIn(ada, issue("ada", "editor"));
    await ada.page.waitForSelector(".indicator[data-state=saved]", { timeout: 5000 });
  });
  await eventually(async () => assert.deepEqual([await ada.text(), await rex.text()], ["One, two", "One, two"]));
  assert.deepEqual([...ada.troubles, ...rex.troubles], []);
});

test("a reader's cursors and a hostile text neither run in an editor's page nor spend her credential", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue } = await startSecure(t);
  const ada = await Person.arrive(browser, "ignored");
  const hostile = `# <img src=x onerror=alert(1)> </script><script>alert(2)</script>`;
  await eventually(() => ada.page.goto(urls[0]));
  await signIn(ada, issue("ada", "editor"));
  await ada.page.fill("input[placeholder]", "Lease");
  await ada.page.click("text=Create");
  await ada.indicates("saved");
  await ada.page.keyboard.insertText(hostile);
  await ada.indicates("saved");

  const headers = { Authorization: `Bearer ${issue("rex", "reader")}` };
  const { request } = ada.computer;
  const show = (cursor: object) => request.post(`${urls[0]}/v1/docs/lease/cursors`, { headers, data: cursor });
  const { version } = await (await request.get(`${urls[0]}/v1/docs/lease`, { headers })).json();
  assert.equal((await show({ id: "ada/1", version })).status(), 403);
  await show({ id: `rex/${hostile}`, name: hostile, version, anchor: 2 ** 53, head: 1 });
  await show({ id: "rex/far", version, anchor: 0, head: 2 ** 53 });
  await ada.page.waitForSelector(".their-caret[data-name=rex]", { state: "attached" });

  // A cursor at an unknown version makes her page ask for the text around it. Those answers never come.
  let asked = 0;
  await ada.page.route(/at=unknown/, () => void asked++);
  await Promise.all(Array.from({ length: 200 }, (_, n) => show({ id: `rex/${n}`, version: "unknown", anchor: 1, head: 1 })));
  await ada.page.waitForFunction(() => Number(document.querySelector(".face.more")?.textContent) >= 197);
  await ada.type(" and more");
  await ada.indicates("saved");
  assert.ok(asked > 0 && asked < 100, `200 cursors made ${asked} requests in her name`);
  assert.equal(await ada.text(), `${hostile} and more`);
  assert.deepEqual(ada.troubles, []);
});

test("signing out asks before it deletes unsaved changes, and then leaves no words behind", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue } = await startSecure(t);
  const ada = await Person.arrive(browser, "ignored");
  const stored = () => ada.page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  await eventually(() => ada.page.goto(urls[0]));
  await signIn(ada, issue("ada", "editor"));
  await ada.page.fill("input[placeholder]", "Lease");
  await ada.page.click("text=Create");
  await ada.indicates("saved");
  await ada.page.route("**/edits", (route) => route.abort());
  await ada.page.keyboard.insertText("Confidential");
  await ada.page.click(".brand");
  await ada.page.waitForSelector("text=Sign out");
  assert.match(await stored(), /Confidential/);

  await ada.page.click("text=Sign out");
  await ada.page.waitForSelector(".question");
  assert.doesNotMatch(await stored(), /Confidential|lease/);
  assert.match(ada.troubles.join(), /^dialog: You have unsaved changes in: lease/);
});

test("a first visitor can sign in at a node that has restarted while cut off", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue, administer, restartCutOff } = await startSecure(t);
  administer("import", "lease", "cluster.toml");
  await restartCutOff();
  const ada = await Person.arrive(browser, "ignored");
  await eventually(() => ada.page.goto(`${urls[0]}/d/lease`));
  await signIn(ada, issue("ada", "editor"));
  await ada.indicates("saved");
});
