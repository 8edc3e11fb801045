// docs/editor.md: "A download asks first if a conflict is unsettled."

import assert from "node:assert/strict";
import { test } from "node:test";
import { createDocument, startCluster } from "./cluster";
import { lawyerAt } from "./lawyer";
import { launch } from "./person";

test("a download asks about a conflict that the page's site has not heard of", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [doc, [here, far]] = ["lease", cluster.sites];
  await createDocument(cluster, doc, "Pay within 30 days.\n");
  const { page, troubles } = await lawyerAt(t, browser, here, doc);
  const { version: base } = await far.client.read(doc);
  await page.click('.toolbar button:text-is("File")');

  await cluster.order("cut", here);
  await Promise.all(["45", "60"].map((days) => far.client.replace(doc, { base, author: days, old: "30", new: days })));
  await Promise.all([page.waitForEvent("download"), page.click(".menu >> text=Download for the other side: clean, the agreed text only")]);
  assert.match(String(troubles), /dialog: This document has conflicts/);
});
