// Words that are only suggested are drawn among the text. Nothing that is aimed at them may act on their neighbours.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Doc, type Lawyer } from "./pair";

const text = "It is permitted by law.\nIt is signed by both Parties.\n";

async function open(t: TestContext, suggests: boolean) {
  const doc = await Doc.of(text);
  await doc.post("edits", { mode: "suggest", patches: [{ at: text.indexOf("It is signed"), insert: "Client may audit twice a year.\n" }] });
  await doc.post("edits", { mode: "suggest", patches: [{ at: text.length - 2, insert: " within ninety days" }] });
  const ada = await doc.openFor(t, "Ada");
  await ada.reads(".sheet ins", "Client may audit twice a year.¶\n", " within ninety days");
  if (suggests) await ada.click("Suggest");
  const isUnchanged = async () => {
    await ada.saved();
    assert.deepEqual([await doc.text(), (await doc.suggestions()).map(({ state }) => state)], [text, ["pending", "pending"]]);
  };
  return { doc, ada, isUnchanged };
}

/** Where some words begin and end on the screen. */
function boxOf({ page }: Lawyer, words: string) {
  return page.evaluate((sought) => {
    const walker = document.createTreeWalker(document.querySelector(".ProseMirror")!, NodeFilter.SHOW_TEXT);
    while (!(walker.nextNode() as Text).data.includes(sought));
    const [range, at] = [document.createRange(), (walker.currentNode as Text).data.indexOf(sought)];
    range.setStart(walker.currentNode, at);
    range.setEnd(walker.currentNode, at + sought.length);
    const { left, right, top, height } = range.getBoundingClientRect();
    return { left: left + 1, right: right - 1, y: top + height / 2 };
  }, words);
}

async function clickBehind(ada: Lawyer, words: string, clickCount = 1): Promise<void> {
  const { right, y } = await boxOf(ada, words);
  await ada.page.mouse.click(right, y, { clickCount });
}

async function dragOver(ada: Lawyer, words: string): Promise<void> {
  const [{ left, right, y }, { mouse }] = [await boxOf(ada, words), ada.page];
  await mouse.move(left, y);
  await mouse.down();
  await mouse.move(right, y, { steps: 4 });
  await mouse.up();
}

async function compose({ computer, page }: Lawyer, words: string, ...more: string[]): Promise<void> {
  const input = await computer.newCDPSession(page);
  await input.send("Input.imeSetComposition", { text: words, selectionStart: words.length, selectionEnd: words.length });
  await Promise.all([words, ...more].map((typed) => input.send("Input.insertText", { text: typed })));
}

for (const suggests of [false, true]) {
  const mode = suggests ? "in suggest mode" : "while editing";

  test(`${mode}, no key, paste, composition or comment in pending words acts on the agreed ones`, async (t) => {
    const { doc, ada, isUnchanged } = await open(t, suggests);
    const aims = [
      () => clickBehind(ada, "twice"),
      () => clickBehind(ada, "ninet", 2),
      () => dragOver(ada, "ninety"),
      () => dragOver(ada, " within ninety days"),
    ];
    const keys = ["Backspace", "Delete", "x", "Enter", "Control+Alt+m"].map((key) => () => ada.press(key));
    for (const aim of aims) {
      await ada.select("It is ", "permitted");
      await aim();
      for (const act of keys) {
        await act();
        await ada.isTold(/only suggested/);
        await ada.page.$eval(".notice", (notice) => notice.remove());
      }
      await ada.paste({ "text/plain": "ten" });
      await compose(ada, "十");
      await ada.press("Control+b", "Control+]", "Control+x");
    }
    await isUnchanged();
    assert.equal((await doc.get<{ structured: boolean }>("structure")).structured, false);
    assert.equal(await ada.page.locator(".margin textarea").count(), 0);
  });

  test(`${mode}, Backspace and Delete do not reach across pending words`, async (t) => {
    const { ada, isUnchanged } = await open(t, suggests);
    await clickBehind(ada, "by law.");
    await ada.press("Delete", "ArrowRight", "Backspace", "End", "ArrowLeft", "Backspace", "Control+Backspace");
    await clickBehind(ada, "ninety days");
    await ada.press("Backspace");
    await isUnchanged();
  });
}

test("beside pending words, and after leaving them, typing goes on as usual", async (t) => {
  const { doc, ada } = await open(t, false);
  await clickBehind(ada, "twice");
  await ada.press("Control+Home", "A");
  await clickBehind(ada, "twice");
  await clickBehind(ada, "by law.");
  await ada.press("Backspace", "!");
  await clickBehind(ada, "ninety days");
  await ada.press("Delete", "?");
  await ada.saved();
  assert.equal(await doc.text(), "AIt is permitted by law!\nIt is signed by both Parties?\n");
});

test("before pending words, Delete is refused, and Backspace takes the agreed letter", async (t) => {
  const { doc, ada } = await open(t, false);
  await clickBehind(ada, "both Parties");
  const isBefore = (words: Element) => getSelection()!.getRangeAt(0).comparePoint(words, 0) > 0;
  assert.ok(await ada.page.locator(".sheet ins").last().evaluate(isBefore), "the cursor is drawn behind them");
  await ada.press("Delete", "Backspace", "Backspace");
  await ada.saved();
  assert.equal(await doc.text(), text.replace("Parties", "Parti"), "the cursor went behind them");
});

test("once the pending words that she has pressed are accepted, nothing is refused any more", async (t) => {
  const { doc, ada } = await open(t, false);
  await clickBehind(ada, "ninety");
  await ada.page.waitForSelector(".without-cursor");
  await doc.acceptAll();
  await ada.page.waitForSelector(".sheet:not(.without-cursor)");
});

test("in suggest mode, a space that ends a composed word follows that word", async (t) => {
  const doc = await Doc.of("The Buyer pays.");
  const ada = await doc.openFor(t, "Ada");
  await ada.click("Suggest");
  await ada.select("The ");
  // The page's timers stand still, so the space is sure to come before the one that ends a composition.
  await ada.page.clock.install();
  await ada.page.clock.pauseAt(Date.now() + 60_000);
  await compose(ada, "갑", " ");
  await ada.page.clock.resume();
  await ada.sees("The 갑 Buyer pays.");
});
