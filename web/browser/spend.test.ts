// The spend page in Chromium, against three real nodes and the stand-in provider.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";

test("the spend page shows what each document, agent and model has cost", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000", "--pool-period=8760h")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [{ url, client }] = cluster.sites;
  const edit = (id: string, base: string, terms: object) =>
    client.call("/v1/docs/lease/edits", { method: "POST", body: { id, base, patches: [{ at: 0, insert: "x" }], ...terms } });

  const { version } = await client.create("lease");
  await client.call("/v1/docs/lease/budget", { method: "PUT", body: { limit: 9000, agent_limit: 5000 } });
  await edit("checker:1", version, { tokens: 1200 });
  const answer = await fetch(`${url}/v1/docs/lease/anthropic/v1/messages`, {
    method: "POST",
    headers: { "X-Api-Key": "drafter" },
    body: JSON.stringify({ model: "<b>small</b>", max_tokens: 50, messages: [{ role: "user", content: "The Tenant shall pay." }] }),
  });
  const { tokens } = (await edit("drafter:1", version, { reservation: answer.headers.get("Quillmesh-Reservation") })) as { tokens: number };
  const total = (1200 + tokens).toLocaleString("en");

  const page = await browser.newPage();
  const rows = async (first: string) => {
    await page.locator(".spend > table tbody td", { hasText: first }).waitFor();
    return page.locator(".spend > table tbody td").allTextContents();
  };
  await page.goto(`${url}/spend`);
  assert.deepEqual(await rows("lease"), ["lease", total]);
  assert.match(await page.locator(".sources").innerText(), new RegExp(`measured ${tokens} of these tokens. For the other 1,200 `));
  await page.getByLabel("Document", { exact: true }).selectOption("lease");
  assert.deepEqual(await rows("checker"), ["checker", "1,200", "drafter", String(tokens)]);
  assert.match(await page.locator(".lede").innerText(), new RegExp(`used ${total} of its 9,000 tokens. Each agent may use 5,000`));
  await page.getByLabel("Split by").selectOption("model");
  assert.deepEqual(await rows("Declared"), ["Declared by the agent", "1,200", "<b>small</b>", String(tokens)]);
  assert.equal(await page.locator(".chart rect").count(), 2);

  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Download CSV").click()]);
  assert.match(readFileSync(await download.path(), "utf8"), new RegExp(`,lease,drafter,<b>small</b>,${tokens},1,${tokens},0\n`));

  await t.test("one click pauses an agent, and another gives it back its cap", async () => {
    await page.goto(`${url}/spend`);
    const row = page.locator(".caps tr", { hasText: "checker" });
    await page.getByLabel("Limit checker").click();
    await page.getByLabel("Tokens a day").fill("1300");
    await page.getByRole("button", { name: "Save" }).click();
    await row.getByText("1,300").waitFor();
    await page.getByLabel("Pause checker").click();
    await row.getByText("Paused").waitFor();
    await assert.rejects(edit("checker:2", version, { tokens: 1 }), { code: "no_headroom", cap: "agent:checker" });
    await page.getByLabel("Resume checker").click();
    await row.getByText("1,300").waitFor();
    await assert.rejects(edit("checker:2", version, { tokens: 101 }), { cap: "agent:checker" });
    await edit("checker:2", version, { tokens: 100 });
  });

  await t.test("the bill has each matter's cost", async () => {
    const rate = 2_000_000_000;
    await client.setPrices("large", [{ from: "2020-01-01T00:00:00Z", input: rate, cache_read: rate, cache_write: rate, output: rate }]);
    const { version: base } = await client.create("acme.deed");
    const call = await fetch(`${url}/v1/docs/acme.deed/anthropic/v1/messages`, {
      method: "POST",
      headers: { "X-Api-Key": "drafter" },
      body: JSON.stringify({ model: "large", max_tokens: 50, messages: [{ role: "user", content: "The Tenant shall pay." }] }),
    });
    const body = { id: "drafter:2", base, patches: [{ at: 0, insert: "x" }], reservation: call.headers.get("Quillmesh-Reservation") };
    const paid = await client.call<{ tokens: number }>("/v1/docs/acme.deed/edits", { method: "POST", body });
    await page.goto(`${url}/spend`);
    const row = page.locator(".bill tr", { hasText: "acme" });
    await row.waitFor();
    const [name, count, unpriced, cost] = await row.locator("td").allTextContents();
    assert.deepEqual([name, count, unpriced, Number(cost)], ["acme", String(paid.tokens), "0", (paid.tokens * 2) / 1000]);
    await page.setViewportSize({ width: 320, height: 800 });
    const linesOfCost = await row.evaluate(({ children }) => {
      children[0].textContent = "The very long name of a matter, which leaves the figures little room";
      const range = document.createRange();
      range.selectNodeContents(children[3]);
      return range.getClientRects().length;
    });
    assert.equal(linesOfCost, 1);
    const [bill] = await Promise.all([page.waitForEvent("download"), page.getByText("Download the bill").click()]);
    assert.match(readFileSync(await bill.path(), "utf8"), new RegExp(`,acme,,${paid.tokens * 2000},0\n`));
    await page.getByLabel("Month").fill("2199-01");
    await page.getByText("Nothing was charged to it.").waitFor();
  });
});

test("By author clears an agent's suggestions and comments, and nothing of a person's", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue } = await startSecure(t);
  const credentials = { ada: issue("ada", "editor"), bot: issue("bot", "agent") };
  const { page, computer } = await Person.arrive(browser, "ignored");
  const call = (who: "ada" | "bot", method: string, path: string, data?: object) =>
    eventually(async () => {
      const headers = { Authorization: `Bearer ${credentials[who]}` };
      const answer = await computer.request.fetch(`${urls[0]}/v1/docs/lease${path}`, { method, headers, data });
      assert.ok(answer.ok(), await answer.text());
      return answer.json();
    });
  const { version: empty } = await call("ada", "PUT", "");
  const { version: base } = await call("ada", "POST", "/edits", {
    id: "ada:1",
    base: empty,
    patches: [{ at: 0, insert: "Pay the rent in 30 days." }],
  });
  await call("bot", "POST", "/replace", { id: "bot:1", base, tokens: 5, old: "30", new: "60", mode: "suggest" });
  await call("bot", "POST", "/comments", { id: "bot:2", base, from: 0, to: 3, text: "Alone." });
  await call("ada", "POST", "/comments", { id: "ada:2", base, from: 4, to: 7, text: "Which?" });
  await call("bot", "POST", "/comments", { id: "bot:3", reply_to: "ada:2", text: "That." });
  await call("bot", "POST", "/comments", { id: "bot:4", base, from: 8, to: 12, text: "Is this right?" });
  await call("ada", "POST", "/comments", { id: "ada:3", reply_to: "bot:4", text: "Yes." });

  await page.goto(`${urls[0]}/d/lease`);
  await page.fill(".question input", credentials.ada);
  await page.click(".question button");
  await page.click('.review-bar button:text-is("By author")');
  await page.locator(".by-author li", { hasText: "1 pending, 2 comments" }).getByText("Clear all").click();
  await page.getByText("3 cleared. No suggestions").waitFor();
  const { comments }: { comments: { id: string; replies: { id: string }[] }[] } = await call("ada", "GET", "/comments?fresh=true");
  assert.deepEqual(
    comments.flatMap((thread) => [thread, ...thread.replies].map(({ id }) => id)),
    ["ada:2", "bot:4", "ada:3"],
  );
});
