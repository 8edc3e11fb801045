// Where a colleague has built on a step, undo leaves their work in its place, or declines and says why.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Doc, type Lawyer, move } from "./pair";

const text = "The Seller is not liable.\nThe Buyer agrees to pay.\nNotices are in writing.\nThat is all.\n";
const bold = { op: "format", from: 0, to: 3, set: { bold: true } };

async function retype(lawyer: Lawyer, after: string, old: string, words: string): Promise<void> {
  await lawyer.select(after, old);
  await (words ? lawyer.page.keyboard.insertText(words) : lawyer.press("Delete"));
  await lawyer.saved();
}

/** However often she presses the key, nothing changes. */
async function isDeclined(doc: Doc, ada: Lawyer, why: RegExp, key = "Control+z"): Promise<void> {
  const before = await doc.paragraphs();
  await ada.press(key, key, key);
  await ada.saved();
  assert.deepEqual(await doc.paragraphs(), before);
  await ada.isTold(why);
}

test("after a restore, undo does not put the same words back again", async (t) => {
  const doc = await Doc.of(text, bold);
  const { version } = await doc.client.read(doc.name);
  const ada = await doc.openFor(t, "Ada");
  await ada.selectParagraph("The Seller is not liable.");
  await ada.press("Delete");
  await retype(ada, "Buyer ", "agrees", "promises");
  await doc.review.restore((await doc.client.read(doc.name, { fresh: true })).version, version);
  await ada.sees(text);
  await isDeclined(doc, ada, /written in its place/);
});

test("nor does it after a colleague has shown the words that she hid", async (t) => {
  const doc = await Doc.of(text, bold);
  const [ada, bo] = await doc.openForBoth(t);
  await ada.select("agrees", " to pay");
  await ada.click("Hide the selected words");
  await bo.click("Notes");
  await bo.click("Unhide");
  await ada.sees("to pay");
  await isDeclined(doc, ada, /written in its place/);
});

for (const command of ["Insert a column to the right", "Insert a row below"]) {
  test(`"${command}" stays once he has typed in a new cell`, async (t) => {
    const doc = await Doc.table();
    const [ada, bo] = await doc.openForBoth(t);
    await ada.select("Setup");
    await ada.choose("Table", command);
    await bo.page.locator("td p").filter({ hasNotText: /./ }).nth(1).click();
    await bo.type("12");
    await ada.sees("12");
    await isDeclined(doc, ada, /written in a paragraph or a cell/);
  });
}

test("her new column goes, and her deleted row returns, around what he has typed at the start of the next cell", async (t) => {
  const doc = await Doc.table();
  const [ada, bo] = await doc.openForBoth(t);
  await ada.select("Setup");
  await ada.choose("Table", "Delete the row");
  await ada.select("Support");
  await ada.choose("Table", "Insert a column to the right");
  await bo.sees("Support\n\n900");
  for (const [cell, words] of Object.entries({ Support: "Full ", 900: "1," })) {
    await bo.select("", cell);
    await bo.press("ArrowLeft");
    await bo.type(words);
    await ada.sees(words + cell);
  }
  await ada.press("Control+z", "Control+z");
  await ada.saved();
  assert.deepEqual(await doc.rows(), ["Item | Fee", "Setup | 500", "Full Support | 1,900"]);
});

test("her move stays whole once he has typed in the moved clause, and her step before it can still be undone", async (t) => {
  const doc = await Doc.of(text, bold);
  const [ada, bo] = await doc.openForBoth(t);
  await retype(ada, "Seller is ", "not ", "");
  await move(ada, "The Buyer agrees to pay.", "That");
  await bo.sees("pay.\nThat");
  await retype(bo, "agrees", "", " not");
  await ada.sees("agrees not");
  await ada.press("Control+z");
  await ada.isTold(/words that you moved/);
  await ada.press("Control+z", "Control+z");
  await ada.saved();
  assert.equal(await doc.text(), "The Seller is not liable.\nNotices are in writing.\nThe Buyer agrees not to pay.\nThat is all.\n");
});

test("her old words do not return where he has moved their clause from", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await retype(ada, "Seller is ", "not ", "");
  await move(bo, "The Seller is liable.", "That");
  await ada.sees("liable.\nThat");
  await isDeclined(doc, ada, /moved or deleted/);
});

test("nor where he has deleted their row", async (t) => {
  const doc = await Doc.table();
  const ada = await doc.openFor(t, "Ada");
  await retype(ada, "", "500", "750");
  await doc.post("structure", { operations: [{ op: "delete_row", at: (await doc.text()).indexOf("Setup") }] });
  await ada.sees("Fee\nSupport");
  await isDeclined(doc, ada, /moved or deleted/);
});

test("her word returns on its own side of the one that he has retyped", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await retype(ada, "Seller is ", "not ", "");
  await retype(bo, "Seller is ", "liable", "bound");
  await ada.sees("bound");
  await ada.press("Control+z");
  await bo.sees("The Seller is not bound.");
});

test("her digit does not return to a number that he has retyped", async (t) => {
  const doc = await Doc.of("It is due in 30 days.");
  const [ada, bo] = await doc.openForBoth(t);
  await retype(ada, "in 3", "0", "");
  await bo.sees("3 days");
  await retype(bo, "in ", "3", "14");
  await ada.sees("14");
  await isDeclined(doc, ada, /rest of its word/);
});

test("her footnote stays once someone has added to it", async (t) => {
  const doc = await Doc.of(text, bold);
  const ada = await doc.openFor(t, "Ada");
  await ada.select("agrees");
  await ada.footnote("See the schedule.");
  await ada.saved();
  const [{ id }] = (await doc.paragraphs())[1].objects!;
  await doc.post("structure", { operations: [{ op: "edit_note", id, text: "See the schedule. Not before March." }] });
  await ada.page.waitForSelector(".note-mark[title*=March]");
  await isDeclined(doc, ada, /reworded the note/);
});
