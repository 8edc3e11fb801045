// Ctrl-Z takes back the person's last step, or says that it cannot. It never takes back an earlier one in its place.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Doc, type Lawyer } from "./pair";

const text = "The Buyer pays.\nPayment is due in 30 days.\nThat is all.\n";
const sentence = " It pays at once.";
const number = { at: text.indexOf("30"), delete: 2 };

/** She has typed a sentence. */
async function afterTyping(t: TestContext, prepare?: (doc: Doc) => Promise<unknown>) {
  const doc = await Doc.of(text);
  await prepare?.(doc);
  const ada = await doc.openFor(t, "Ada");
  await ada.select("The Buyer pays.");
  await ada.type(sentence);
  await ada.saved();
  return { doc, ada };
}

async function undo(ada: Lawyer): Promise<void> {
  await ada.page.focus(".ProseMirror");
  await ada.press("Control+z");
}

const hasSentence = async (ada: Lawyer) => (await ada.text()).includes(sentence);

const suggest = (doc: Doc) => doc.post("edits", { mode: "suggest", patches: [{ ...number, insert: "45" }] });
const comment = async (doc: Doc) => doc.review.comment({ base: (await doc.client.read(doc.name)).version, from: 16, to: 23, text: "Why?" });

async function clash(doc: Doc): Promise<void> {
  const { version: base } = await doc.client.read(doc.name);
  for (const insert of ["45", "60"]) await doc.post("edits", { base, author: insert, patches: [{ ...number, insert }] });
}

async function suggestWord(ada: Lawyer): Promise<void> {
  await ada.press("Control+Shift+e");
  await ada.select("That is ");
  await ada.type("not ");
  await ada.saved();
}

const steps: [string, ((doc: Doc) => Promise<unknown>) | undefined, (ada: Lawyer) => Promise<unknown>][] = [
  ["accept a suggestion", suggest, (ada) => ada.click("Accept")],
  ["reject or withdraw a suggestion", suggest, (ada) => ada.click("Reject")],
  [
    "accept an author's suggestions",
    suggest,
    async (ada) => {
      await ada.click("By author");
      await ada.click("Accept all");
      await ada.sees("in 45 days"); // Closing the dialog any sooner may cancel the change.
      await ada.press("Escape");
    },
  ],
  ["resolve a comment", comment, async (ada) => (await ada.page.click(".of-comments"), ada.click("Resolve"))],
  [
    "add a comment",
    undefined,
    async (ada) => (await ada.select("", "That"), await ada.click("Comment"), await ada.type("Why?"), ada.press("Control+Enter")),
  ],
  [
    "settle a conflict",
    clash,
    async (ada) => {
      await ada.click("Conflicts");
      await ada.page.locator("dialog textarea").fill("50");
      await ada.click("Settle");
      await ada.sees("in 50 days");
      await ada.press("Escape");
    },
  ],
  ["make a suggestion", undefined, async (ada) => (await suggestWord(ada), ada.press("Control+Shift+e"))],
];

for (const [what, prepare, act] of steps) {
  test(`undo says that her last step was to ${what}, and only then goes on to her typing`, async (t) => {
    const { ada } = await afterTyping(t, prepare);
    await act(ada);
    await ada.saved();
    await undo(ada);
    assert.ok(await hasSentence(ada), "her sentence was undone");
    await ada.isTold(new RegExp(`Your last step was to ${what}`));
    await undo(ada);
    assert.equal(await hasSentence(ada), false);
  });
}

test("typing after a decision is undone at once, and apart from the typing before it", async (t) => {
  const { ada } = await afterTyping(t, suggest);
  await ada.click("Reject");
  await ada.page.focus(".ProseMirror");
  await ada.select(sentence);
  await ada.type("!");
  await undo(ada);
  assert.match(await ada.text(), /at once\.\n/);
});

test("a suggestion that she has undone does not stand between her and her typing", async (t) => {
  const { doc, ada } = await afterTyping(t);
  await suggestWord(ada);
  await ada.press("Control+z", "Control+z");
  await ada.isTold(/Turn Suggest off to undo it/);
  await ada.press("Control+Shift+e", "Control+z");
  await ada.saved();
  assert.deepEqual([await doc.text(), await doc.suggestions()], [text, []]);
});

test("in suggest mode, undo does not withdraw her suggestion in the place of a decision", async (t) => {
  const { doc, ada } = await afterTyping(t, suggest);
  await suggestWord(ada);
  await ada.click("Accept");
  await ada.sees("in 45 days");
  await undo(ada);
  await ada.saved();
  assert.equal((await doc.suggestions()).length, 1);
  await ada.isTold(/Your last step was to accept a suggestion/);
});
