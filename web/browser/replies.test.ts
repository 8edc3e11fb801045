// What the page asks and shows before a file, or our words, can go to the other side.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { eventually, launch } from "./person";
import { wordFile } from "./word-file";

const by = `w:id="1" w:author="Sam Reed" w:date="2027-01-05T10:00:00Z"`;
const run = (words: string) => `<w:r><w:t xml:space="preserve">${words}</w:t></w:r>`;
const ins = (words: string) => `<w:ins ${by}>${run(words)}</w:ins>`;
const del = (words: string) => `<w:del ${by}>${run(words).replaceAll("w:t", "w:delText")}</w:del>`;
const contract = (...paragraphs: string[]) =>
  wordFile({ document: `<w:body>${paragraphs.map((p) => `<w:p>${p}</w:p>`).join("")}</w:body>` });

async function opening(t: TestContext, ...paragraphs: string[]) {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [doc, [site]] = ["lease", cluster.sites];
  await site.client.importWord(doc, new Blob([contract(...paragraphs)]));
  const ada = await lawyerAt(t, browser, site, doc);
  const button = (name: string) => ada.page.getByRole("button", { name, exact: true }).last();
  return { ada, site, doc, button };
}

test("a counter has just the spaces that were typed, and the box shows how it will read", async (t) => {
  const { ada, site, doc, button } = await opening(
    t,
    run("Pay the fee") + ins("s") + run(" monthly."),
    run("Pay the rent") + ins(" and costs") + run(" yearly."),
    `<w:pPr><w:rPr><w:del ${by}/></w:rPr></w:pPr>${del("No audits.")}`,
    run("The end."),
  );
  for (const [theirs, ours, result] of [
    ["s", " and tax", "Pay the fee and tax monthly."],
    [" and costs", ", with tax,", "Pay the rent, with tax, yearly."],
    ["No audits.\n", "One audit.", "One audit."],
  ]) {
    const cards = ada.page.locator(".of-suggestions");
    const pending = await cards.count();
    await cards.first().getByRole("button", { name: "Counter…" }).click();
    assert.equal(await ada.page.getByLabel("Our words").inputValue(), theirs);
    await ada.page.getByLabel("Our words").fill(ours);
    await ada.reads("dialog .result", result);
    await button("Counter").click();
    await eventually(async () => assert.ok((await newest(site, doc)).split("\n").includes(result)));
    await eventually(async () => assert.equal(await cards.count(), (pending || 3) - 1));
  }
});

test("the page asks about our own file, about an unmarked answer, and about a change in a text box", async (t) => {
  const box = `<w:r><w:pict><w:txbxContent><w:p>${run("Cap ") + del("100") + ins("900")}</w:p></w:txbxContent></w:pict></w:r>`;
  const { ada, site, doc, button } = await opening(t, run("Acme pays 100."), run("The end.") + box);
  await button("To check (1)").click();
  await ada.reads(".to-check .footnote", "Cap 100 → Cap 900");
  await button("Confirm").click();
  await ada.reads(".to-check .empty", "There is nothing to check.");

  const negotiation = site.client.negotiation(doc, "Bo");
  const { id } = await negotiation.send({ as: "Lind LLP", against: "import" });
  await ada.drop("Turn.docx", new Uint8Array(await (await negotiation.file(id)).arrayBuffer()));
  await ada.reads("dialog[open] p:first-of-type", "It is the very file that we sent as turn 1. Nobody has saved it since.");
  await button("Cancel").click();
  assert.deepEqual((await negotiation.turns()).turns[0].replies, []);

  await ada.drop("Other deal.docx", contract(run("Zed pays 80."), run("The end.") + box));
  await ada.page.getByRole("button", { name: "It answers turn 1" }).click();
  await ada.page.waitForSelector(".notice >> text=another deal");
  await button("Negotiation").click();
  await button("Send to the other side…").click();
  await ada.page.waitForSelector(".preview [role=alert] >> text=another deal");
  assert.ok(await button("Record and download").isDisabled());
  assert.notEqual(await button("Record and download").evaluate((element) => getComputedStyle(element).opacity), "1");
  await ada.page.getByLabel("Their last answer is the right file").check();
  await Promise.all([ada.page.waitForEvent("download"), button("Record and download").click()]);
});

test("turns that colleagues send are listed and counted, and a refusal and a notice can be read", async (t) => {
  const { ada, site, doc, button } = await opening(t, run("Term."), run("Acme pays 100."));
  const { page } = ada;
  const negotiation = site.client.negotiation(doc, "Bo");
  await button("Negotiation").click();
  await ada.reads(".turns .empty", "Nothing has been sent yet.");
  const { id } = await negotiation.send({ as: "Lind LLP", against: "import" });
  await ada.reads(".turns h3", "turn 1");

  await negotiation.receive(id, new Blob([contract(run("Term."), `<w:pPr><w:spacing w:before="480"/></w:pPr>${run("Acme pays 100.")}`)]));
  await page.waitForSelector(".turns >> text=Their answer");
  await ada.reads(".of-suggestions :is(.words, .warning)", "A change to make by hand, at “Acme pays 100.”");
  await page.waitForSelector(".of-suggestions .reason >> text=spacing");

  await button("Send to the other side…").click();
  await page.getByLabel("Their last answer is the right file").check();
  const refusal = { status: 403, json: { error: "forbidden", code: "forbidden", message: "not today" } };
  await page.route("**/turns", (route) => route.fulfill(refusal), { times: 1 });
  await button("Record and download").click();
  await page.locator(".notice button").click(); // It can be reached only if it is above the dialog.

  await negotiation.send({ as: "Lind LLP", force: true });
  const [file] = await Promise.all([page.waitForEvent("download"), button("Record and download").click()]);
  assert.equal(file.suggestedFilename(), "lease (turn 3).docx");
  await page.waitForSelector("dialog", { state: "detached" });
  await page.waitForSelector(".notice >> text=The turn is recorded");
});
