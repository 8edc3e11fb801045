// What a page shows and keeps once its person's rights have changed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";

test("with security on", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue, issueGuest } = await startSecure(t);
  const headers = { Authorization: `Bearer ${issue("ada", "editor")}` };
  const credential = issueGuest("rex");
  const rex = await Person.arrive(browser, "ignored");

  const call = (method: string, path: string, data?: object, more = {}) =>
    eventually(async () => {
      const answer = await rex.computer.request.fetch(`${urls[0]}/v1/docs/${path}`, { method, headers: { ...headers, ...more }, data });
      assert.ok(answer.ok(), await answer.text());
      return answer.status() === 204 ? {} : answer.json();
    });
  const share = (doc: string, id: string, role: string) => call("PUT", `${doc}/shares/${id}`, { name: "rex", role });
  const unshare = (doc: string, id: string) => call("DELETE", `${doc}/shares/${id}`, undefined, { "If-Match": "*" });
  async function signIn({ page }: Person, path: string): Promise<void> {
    await page.goto(urls[0] + path);
    await page.fill(".question input", credential);
    await page.click(".question button");
  }
  /** He types, and his edits are held inside the page until it is next loaded. */
  async function typeIn(doc: string): Promise<Person> {
    const { version: base } = await call("PUT", doc);
    await call("POST", `${doc}/edits`, { id: "ada/test:1", base, patches: [{ at: 0, insert: "April 1" }] });
    await share(doc, "first", "editor");
    const tab = await rex.newTab();
    await signIn(tab, `/d/${doc}`);
    await tab.select("April");
    await tab.page.evaluate(() => {
      const send = fetch;
      window.fetch = (url, init) =>
        String(url).endsWith("/edits") && !("sends" in window) ? Promise.reject(new TypeError()) : send(url, init);
    });
    await tab.type(" LATE");
    return tab;
  }

  await t.test("typing that he may no longer save is set aside, and does not enter the text when he may edit again", async () => {
    const tab = await typeIn("lease");
    await share("lease", "second", "reader");
    await unshare("lease", "first");
    await tab.page.evaluate(() => void Object.assign(window, { sends: true }));
    await tab.reads(".set-aside dd:last-child", " LATE");
    assert.equal(await tab.text(), "April 1");
    await share("lease", "third", "editor");
    await tab.reload();
    await tab.page.click("button:text-is('Discard')");
    await tab.indicates("saved");
    assert.equal((await call("GET", "lease?fresh=true")).text, "April 1");
  });

  await t.test("once his share is removed, the contract leaves the screen", async () => {
    const { page } = await typeIn("will");
    await unshare("will", "first");
    await page.waitForSelector("text=You can no longer open this document");
    assert.doesNotMatch(await page.content(), /April/);
  });

  await t.test("signing out deletes the draft of a tab that is still open", async () => {
    const tab = await typeIn("deed");
    await signIn(rex, "/");
    await rex.page.click("text=Sign out");
    await Promise.all([rex, tab].map(({ page }) => page.waitForSelector(".question input")));
    assert.doesNotMatch(await tab.page.evaluate(() => JSON.stringify(localStorage)), /LATE|April/);
  });
});
