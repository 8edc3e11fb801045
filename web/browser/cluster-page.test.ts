// The cluster page in Chromium, against three real nodes whose links are cut.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { startCluster } from "./cluster";
import { eventually, launch } from "./person";

async function openClusterPage(t: TestContext) {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const site = (name: string) => cluster.sites.find((other) => other.name === name)!;
  const page = await browser.newPage();
  await page.goto(`${site("kestrel-bay").url}/cluster`);
  const says = (selector: string, words: RegExp) =>
    eventually(async () => assert.match((await page.locator(selector).textContent()) ?? "", words));
  await says("[data-site=varnholm]", /Saving edits/);
  return { cluster, site, page, says };
}

test("two sites that wait for the third say so, as their status does", async (t) => {
  const { cluster, site, says } = await openClusterPage(t);
  const [varnholm, kestrelBay, northmoor] = [site("varnholm"), site("kestrel-bay"), site("northmoor")];
  await cluster.order("cut", northmoor);
  for (const { client } of [varnholm, kestrelBay]) {
    await eventually(() => client.call("/v1/admin/retire", { method: "POST", body: { site: "northmoor" } }));
  }
  await says("[data-site=kestrel-bay]", /Saving edits/);
  await cluster.order("pause", varnholm);
  await cluster.order("heal", northmoor);

  await says("[data-site=kestrel-bay]", /Waiting for Varnholm/);
  await says("[data-site=northmoor]", /Waiting for Varnholm/);
  await says(".waits", /Northmoor: 64 shards wait for varnholm/);
  await says(".waits", /has retired the other/);
  await cluster.order("resume", varnholm);
  for (const { name } of cluster.sites) await says(`[data-site=${name}]`, /Saving edits/);
  await says(".waits", /^$/);
});

test("a link is drawn as its ends see it, though it is relayed or this page cannot reach one end", async (t) => {
  const { cluster, site, page, says } = await openClusterPage(t);
  await page.route(`${site("northmoor").url}/**`, (route) => route.abort());
  await says("[data-site=northmoor]", /No answer to this page/);
  await says("[data-link='kestrel-bay northmoor']", /\d+ ms/);
  assert.equal(await page.locator(".link.down").count(), 0);

  await page.unrouteAll();
  await cluster.order("cut", site("varnholm"), site("northmoor"));
  await says("[data-link='northmoor varnholm']", /relayed/);
  await says("[data-site=northmoor]", /Saving edits/);

  await t.test("a site that has just started, and knows no lag, does not spoil the chart's scale", async () => {
    const view = await site("northmoor").client.call<object>("/v1/cluster");
    const body = JSON.stringify(view).replace(/"lag_ms":\d+/g, `"lag_ms":${Date.now()}`);
    const headers = { "Access-Control-Allow-Origin": "*" };
    await page.route(`${site("northmoor").url}/v1/cluster`, (route) => route.fulfill({ body, headers }));
    await says(".card:has(h2:text-is('Lag')) .legend", /Northmoor –/);
    await says("[data-site=northmoor]", /Saving edits/);
    assert.doesNotMatch((await page.locator(".card:has(h2:text-is('Lag')) svg").textContent())!, /\d h/);
  });
});
