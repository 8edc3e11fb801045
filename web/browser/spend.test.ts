// The spend page in Chromium, against three real nodes and the stand-in provider.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startCluster } from "./cluster";
import { launch } from "./person";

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
    await page.locator("tbody td", { hasText: first }).waitFor();
    return page.locator("tbody td").allTextContents();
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
});
