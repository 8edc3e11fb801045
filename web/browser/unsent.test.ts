// What a person has done and the page has yet to send meets others' work as it would have if it had been sent at once. None of it vanishes.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Doc, type Lawyer, move } from "./pair";
import { eventually } from "./person";

const text = "The Buyer pays the price.\nPayment is due in 30 days.\nThe Seller is not liable.\nNotices are in writing.\nThat is all.\n";
const bold = { op: "format", from: 0, to: 3, set: { bold: true } };

type Work = (lawyer: Lawyer) => Promise<unknown>;

const typing =
  (after: string, old: string, words: string): Work =>
  async (lawyer) => (await lawyer.select(after, old), words ? lawyer.type(words) : lawyer.press("Delete"));

/** Her work waits behind an earlier key of hers, until his is saved. If she is not `offline`, it waits until she has seen his too. */
async function meet(t: TestContext, offline: boolean, hers: Work, his: Work) {
  const doc = await Doc.of(text, bold);
  const [ada, bo] = await doc.openForBoth(t);
  if (offline) ada.goOffline();
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  if (!offline) await ada.page.route(/\/(edits|structure)$/, (route) => released.then(() => route.continue()));
  await typing("pays the ", "", "full ")(ada);
  await hers(ada);
  await his(bo);
  await typing("That is all", "", "!")(bo);
  await bo.saved();
  if (offline) ada.goOnline();
  else await Promise.race([ada.sees("all!"), ada.page.waitForEvent("requestfailed").catch(() => {})]);
  release();
  await ada.saved();
  await ada.sees("all!");
  await ada.saved();
  return { doc, ada };
}

for (const offline of [true, false]) {
  const when = offline ? "offline" : "behind a key that is on its way";

  test(`${when}, she retypes the number that he retypes`, async (t) => {
    const { doc } = await meet(t, offline, typing("due in ", "30", "60"), typing("due in ", "30", "45"));
    assert.deepEqual(await doc.wordings(), [["Ada: 60", "Bo: 45"]]);
  });

  test(`${when}, she adds a word where he adds one`, async (t) => {
    const { doc } = await meet(t, offline, typing("30 ", "", "business "), typing("30 ", "", "calendar "));
    assert.deepEqual(await doc.wordings(), [["Ada: business ", "Bo: calendar "]]);
    assert.match(await doc.text(), /30 (business calendar|calendar business) days/);
  });

  test(`${when}, she retypes the word beside the one that he retypes, which is no conflict`, async (t) => {
    const { doc } = await meet(t, offline, typing("due in ", "30", "60"), typing("30 ", "days", "weeks"));
    assert.deepEqual(await doc.wordings(), []);
    assert.match(await doc.text(), /in 60 weeks\./);
  });
}

test("she deletes a word of a clause that he moves", async (t) => {
  const { doc } = await meet(t, true, typing("Seller is ", "not ", ""), (bo) => move(bo, "The Seller is not liable.", "That"));
  assert.deepEqual(await doc.wordings(), [["Ada: The Seller is liable.\n", "Bo: "]]);
});

test("her footnote is kept and listed, though he retypes its word", async (t) => {
  const note: Work = async (ada) => (await ada.select("Notices"), ada.footnote("By post."));
  const { doc } = await meet(t, true, note, typing("", "Notices", "Claims"));
  assert.deepEqual([await doc.objects(), await doc.toCheck()], [["footnote: By post."], ["footnote moved: By post."]]);
});

test("the words that she hides are kept, though he retypes the word before", async (t) => {
  const hide: Work = async (ada) => (await ada.select("Notices are", " in writing"), ada.click("Hide the selected words"));
  const { doc } = await meet(t, true, hide, typing("Notices ", "are", "come"));
  assert.deepEqual(await doc.objects(), ["hidden:  in writing"]);
});

test("her removal of a note, and her formatting, are shown to her once he has retyped their word", async (t) => {
  const doc = await Doc.of(text, { op: "add_note", at: 9, text: "Old." });
  const [ada, bo] = await doc.openForBoth(t);
  await ada.click("Notes");
  ada.goOffline();
  await typing("pays the ", "", "full ")(ada);
  await ada.click("Remove");
  await ada.select("The ", "Buyer");
  await ada.press("Control+b");
  await typing("The ", "Buyer", "Lessee")(bo);
  await bo.saved();
  ada.goOnline();
  await ada.reads(".set-aside dd:last-child", "bold", "a note or hidden words");
});

test("the conflict has her whole wording, though her line drops again as soon as it is listed", async (t) => {
  const doc = await Doc.of(text, bold);
  const [ada, bo] = await doc.openForBoth(t);
  ada.goOffline();
  await typing("pays the ", "", "full ")(ada);
  await Promise.all([typing("30 ", "", "business ")(ada), typing("30 ", "", "calendar ")(bo)]);
  await bo.saved();
  await ada.page.route(/\/(edits|structure)$/, async (route) => ((await doc.conflicts()).length > 0 ? undefined : route.continue()));
  ada.goOnline();
  await eventually(async () => assert.deepEqual(await doc.wordings(), [["Ada: business ", "Bo: calendar "]]));
  await ada.page.unrouteAll({ behavior: "ignoreErrors" });
});

async function link(lawyer: Lawyer, after: string, words: string): Promise<void> {
  await lawyer.select(after, words);
  await lawyer.press("Control+k");
  await lawyer.page.getByLabel("Address").fill("example.com/terms");
  await lawyer.click("Save");
}

test("her link is shown to her to place, once he has retyped all its words", async (t) => {
  const doc = await Doc.of(text, bold);
  const [ada, bo] = await doc.openForBoth(t);
  ada.goOffline();
  await typing("pays the ", "", "full ")(ada);
  await link(ada, "", "Notices");
  await typing("", "Notices", "Claims")(bo);
  await bo.saved();
  ada.goOnline();
  await ada.reads(".set-aside dd:last-child", "https://example.com/terms");
});

test("a footnote and formatting are in the draft while an earlier key waits for distant structure", async (t) => {
  const clauses = Array.from({ length: 900 }, (_, i) => `Clause ${i} says that the Seller delivers the goods on time and in good order.\n`);
  const doc = await Doc.of(`${clauses.join("")}The end.`, bold, {
    op: "add_note",
    at: clauses[0].length + "Clause 1 says".length,
    text: "Moved.",
  });
  const ada = await doc.openFor(t, "Ada");
  await ada.reads(".note-mark", "1");
  await ada.selectParagraph(clauses[1].trim().replace("says", "says1"));
  await ada.press("Control+x");
  await ada.saved();
  ada.goOffline();
  await ada.press("Control+End", "Enter", "Control+v");
  await ada.page.evaluate(() => document.querySelector(".sheet")!.scrollTo(0, 0));
  await ada.select("Clause 2 says");
  await ada.footnote("New.");
  await ada.select("Clause 3 ", "says");
  await ada.press("Control+b");
  await ada.select("Clause 2 ", "says* that");
  await ada.press("Control+c", "Control+End", "Control+v");
  await ada.comeBack();
  await ada.saved();
  assert.deepEqual(await doc.objects(), ["footnote: New.", "footnote: Moved.", "footnote: New."]);
  assert.deepEqual(await doc.formatted("bold"), ["Cla", "says"]);
});

test("notes, links and formatting whose version is forgotten are listed, and a note can be placed", async (t) => {
  const doc = await Doc.of(text, { op: "add_note", at: 9, text: "Old." });
  const ada = await doc.openFor(t, "Ada");
  await ada.page.click(".note-mark");
  ada.goOffline();
  await ada.click("Edit");
  await ada.page.getByLabel("The note").fill("Reworded.");
  await ada.click("Save");
  await ada.select("30 days");
  await ada.footnote("From the invoice.");
  await ada.select("is ", "not");
  await ada.press("Control+b");
  await link(ada, "", "Notices");
  await doc.post("edits", { patches: [{ at: 0, insert: "So: " }] });
  // No test has the time to make 250,000 edits.
  const forgotten = { status: 410, json: { code: "version_too_old" } };
  const readsOldText = ({ pathname, searchParams }: URL) => pathname.endsWith(doc.name) && searchParams.has("at");
  await ada.page.route(readsOldText, (route) => route.fulfill(forgotten));
  await ada.comeBack();
  await ada.reads(".set-aside dd:last-child", "From the invoice.", "bold", "https://example.com/terms", "Reworded.");
  await ada.select("30 days");
  await ada.click("Place here");
  for (let i = 0; i < 3; i++) await ada.click("Discard");
  await ada.saved();
  assert.deepEqual(await doc.objects(), ["footnote: Old.", "footnote: From the invoice."]);
});

test("a note in a request that the cluster refuses is listed", async (t) => {
  const ada = await (await Doc.of(text, bold)).openFor(t, "Ada");
  await ada.page.route(/\/structure$/, (route) => route.fulfill({ status: 400, json: { code: "bad_request" } }), { times: 1 });
  await ada.select("30 days");
  await ada.footnote("From the invoice.");
  await ada.reads(".set-aside dd:last-child", "From the invoice.");
});

test("the conflict has her wording, though only her first Backspace was on its way when he retyped the number", async (t) => {
  const doc = await Doc.of(text, bold);
  const ada = await doc.openFor(t, "Ada");
  await typing("pays the ", "", "full ")(ada);
  await ada.saved();
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  await ada.page.route(/\/(edits|structure)$/, (route) => released.then(() => route.continue()));
  await ada.select("due in 30");
  await Promise.all([ada.page.waitForRequest(/\/(edits|structure)$/), ada.press("Backspace")]);
  await ada.press("Backspace", "6", "0");
  await doc.post("edits", { patches: [{ at: (await doc.text()).indexOf("30"), delete: 2, insert: "45" }] });
  release();
  await ada.sees("45");
  await ada.saved();
  const wordings = await doc.wordings();
  assert.equal(wordings.length, 1);
  assert.deepEqual(wordings, [["Ada: 60", "Cy: 45"]], `she never wrote that: ${wordings}`);
});
