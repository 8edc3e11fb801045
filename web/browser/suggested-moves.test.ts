// In suggest mode, accepting all gives just what the page drew.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Doc, move } from "./pair";

const text = "The Seller is liable for 30 days.\nNotices are in writing.\nThat is all.\n";

async function suggestIn(t: TestContext, doc: Doc) {
  const ada = await doc.openFor(t, "Ada");
  await ada.click("Suggest");
  return ada;
}

for (const [keys, wanted] of [
  [[], "Notices are in writing.\nThe Seller is not liable for 60 days.\nThat is all.\n"],
  [["Control+z"], "Notices are in writing.\nThat is all.\n"],
  [["Control+z", "Control+z"], "The Seller is not liable for 60 days.\nNotices are in writing.\nThat is all.\n"],
  [["Control+z", "Control+y"], "Notices are in writing.\nThe Seller is not liable for 60 days.\nThat is all.\n"],
] as const) {
  test(`a moved clause keeps what she has suggested in it (${["paste", ...keys].join(", ")})`, async (t) => {
    const doc = await Doc.of(text);
    const ada = await suggestIn(t, doc);
    await ada.select("for ", "30");
    await ada.type("60");
    await ada.select("Seller is");
    await ada.type(" not");
    await move(ada, "The Seller is not liable for 3060 days.", "That");
    await ada.press(...keys, "Control+End");
    await ada.saved();
    await doc.acceptAll();
    assert.deepEqual([await doc.text(), await doc.suggestions()], [wanted, []]);
  });
}

test("a move is one suggestion, and brings the clause's note, link and formatting", async (t) => {
  const link = { op: "add_link", from: 4, to: 10, target: "https://example.com/" };
  const doc = await Doc.of(text, link, { op: "format", from: 14, to: 20, set: { bold: true } }, { op: "add_note", at: 20, text: "Net." });
  const ada = await suggestIn(t, doc);
  await move(ada, "The Seller is liable1 for 30 days.", "That");
  await ada.type("So. ");
  await ada.saved();
  assert.equal((await doc.suggestions()).length, 1);
  await doc.acceptAll();
  const [, { text: clause, fields }, next] = await doc.paragraphs();
  assert.deepEqual([clause, next.text, fields!.map(({ target }) => target)], [text.split("\n")[0], "So. That is all.", [link.target]]);
  assert.deepEqual([await doc.objects(), await doc.formatted("bold"), await doc.toCheck()], [["footnote: Net."], ["liable"], []]);
});

test("a word that is typed over two cells is one suggestion, through a pause too", async (t) => {
  const doc = await Doc.table();
  const ada = await suggestIn(t, doc);
  await ada.page.getByText("Setup").hover();
  await ada.page.mouse.down();
  await ada.page.getByText("500").hover();
  await ada.page.mouse.up();
  await ada.type("Train");
  await ada.page.waitForSelector(".margin .card");
  await ada.type("ing");
  await ada.saved();
  await doc.acceptAll();
  assert.deepEqual([await doc.rows(), await doc.suggestions()], [["Item | Fee", "Training | ", "Support | 900"], []]);
});

test("redo brings back a saved suggestion that undo has withdrawn", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await ada.select("30 days.");
  await ada.page.keyboard.insertText(" No longer.");
  for (const key of ["Control+End", "Control+z", "Control+y"]) {
    await ada.press(key);
    await ada.saved();
  }
  await doc.acceptAll();
  assert.match(await doc.text(), /days\. No longer\.\n/);
});

test("accepting a suggestion in a clause that has been moved lists no conflict", async (t) => {
  const doc = await Doc.of(text, { op: "format", from: 0, to: 3, set: { bold: true } });
  await doc.post("edits", { mode: "suggest", patches: [{ at: text.indexOf("30"), delete: 2, insert: "60" }] });
  const ada = await doc.openFor(t, "Ada");
  await move(ada, "The Seller is liable for 3060 days.", "That");
  await ada.saved();
  await doc.acceptAll();
  assert.deepEqual([(await doc.text()).split("\n")[1], await doc.wordings()], ["The Seller is liable for 60 days.", []]);
});

test("a move whose paste is undone can be pasted elsewhere", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await move(ada, "The Seller is liable for 30 days.", "That");
  await ada.press("Control+End");
  await ada.saved();
  await ada.press("Control+z", "Control+End", "Control+v", "Control+Home");
  await ada.saved();
  await doc.acceptAll();
  assert.equal((await doc.text()).match(/Seller/g)?.length, 1, "the clause is there twice");
});

test("words that are typed where a move was cut can be accepted with it", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await ada.select("for ", "30 days");
  await ada.press("Control+x", "Control+End", "Control+v");
  await ada.select("for 30 days");
  await ada.type("nothing");
  await ada.press("Control+Home");
  await ada.saved();
  await doc.acceptAll();
  assert.equal(await doc.text(), `${text.replace("30 days", "nothing")}30 days`, "one of the two is outdated");
});

for (const reloads of [false, true]) {
  test(`a pasted script stays one as she types on${reloads ? " after a reload" : ""}`, async (t) => {
    const doc = await Doc.of("The cap is 106 euros.\nThe deposit is .\n", { op: "format", from: 13, to: 14, set: { script: "super" } });
    const ada = await suggestIn(t, doc);
    await ada.select("The cap is ", "106 euros");
    await ada.press("Control+c");
    await ada.select("The deposit is ");
    await ada.press("Control+v");
    if (reloads) {
      await ada.press("Control+Home");
      await ada.saved();
      await ada.reload();
      await ada.sees("deposit is 106 euros");
      if ((await ada.page.locator(".mode").textContent()) === "Suggest") await ada.click("Suggest");
      await ada.select("The deposit is 106 euros");
    }
    await ada.press("Backspace");
    await ada.type(" net");
    await ada.press("Control+Home");
    await ada.saved();
    await doc.acceptAll();
    assert.deepEqual(
      [await doc.text(), await doc.formatted("script")],
      ["The cap is 106 euros.\nThe deposit is 106 euro net.\n", ["6", "6"]],
    );
  });
}

test("typing over a sentence takes the place of all that she has suggested in it", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await ada.select("for ", "30");
  await ada.type("60");
  await ada.select("Seller is");
  await ada.type(" not");
  await ada.select("", "The Seller is not liable for 3060 days.");
  await ada.type("Nothing is due.");
  await ada.press("Control+End");
  await ada.saved();
  assert.equal((await doc.suggestions()).length, 1);
  await doc.acceptAll();
  assert.match(await doc.text(), /^Nothing is due.\nNotices/);
});

test("a pasted script is the figure that she pasted, and no other like it", async (t) => {
  const doc = await Doc.of("In m2: .\n", { op: "format", from: 4, to: 5, set: { script: "super" } });
  const ada = await suggestIn(t, doc);
  await ada.select("In m", "2");
  await ada.press("Control+c");
  await ada.select("m2: ");
  await ada.type("125 m");
  await ada.press("Control+v", "Control+Home");
  await ada.saved();
  await doc.acceptAll();
  const [{ runs = [] }] = await doc.paragraphs();
  assert.deepEqual([await doc.text(), runs.filter(({ format }) => format.script).map(({ from }) => from)], ["In m2: 125 m2.\n", [4, 12]]);
});

for (const key of ["x", "Backspace"])
  test(`undoing a key in a move leaves the move (${key})`, async (t) => {
    const doc = await Doc.of(text);
    const ada = await suggestIn(t, doc);
    await ada.select("for ", "30 days");
    await ada.press("Control+x", "Control+End", "Control+v");
    await ada.select(key === "x" ? "for 30 days" : "liable for ");
    await ada.press(key, "Control+z", "Control+Home");
    await ada.saved();
    await doc.acceptAll();
    assert.equal(await doc.text(), `${text.replace("30 days", "")}30 days`);
  });

test("a sentence with her own suggestion in it is copied with its scripts", async (t) => {
  const doc = await Doc.of("The cap is 106 euros.\nEnd.", { op: "format", from: 13, to: 14, set: { script: "super" } });
  const ada = await suggestIn(t, doc);
  await ada.select("The cap");
  await ada.type(" now");
  await ada.select("", "The cap now is 106 euros.");
  await ada.press("Control+c", "Control+End", "Control+v", "Control+Home");
  await ada.saved();
  await doc.acceptAll();
  assert.deepEqual(await doc.formatted("script"), ["6", "6"]);
});

for (const waits of [false, true]) {
  test(`undoing a stray key gives back the suggestions that it was typed over${waits ? ", once it is saved too" : ""}`, async (t) => {
    const doc = await Doc.of(text);
    const ada = await suggestIn(t, doc);
    for (const [after, words] of [
      ["Seller is", " not"],
      ["for 30", " working"],
      ["Notices are", " only"],
    ]) {
      await ada.select(after);
      await ada.type(words);
    }
    await ada.press("Control+End");
    await ada.saved();
    await ada.press("Control+a", "c");
    if (waits) await ada.saved();
    await ada.press("Control+z", "Control+End");
    await ada.saved();
    await doc.acceptAll();
    assert.equal(await doc.text(), "The Seller is not liable for 30 working days.\nNotices are only in writing.\nThat is all.\n");
  });
}

test("suggestions of hers that come to touch are accepted together", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await ada.select("for 30");
  await ada.type(" working");
  await ada.select("liable for ");
  await ada.press("Delete", "Delete", "4", "5", "Control+End");
  await ada.saved();
  await doc.acceptAll();
  assert.deepEqual([await doc.text(), await doc.suggestions()], [text.replace("30", "45 working"), []]);
});

test("she can retype a sentence in which she has suggested a move", async (t) => {
  const doc = await Doc.of(text);
  const ada = await suggestIn(t, doc);
  await ada.select("Notices", " are");
  await ada.press("Control+x");
  await ada.select("in writing");
  await ada.press("Control+v", "Home", "Shift+End");
  await ada.type("Write.");
  await ada.press("Control+End");
  await ada.saved();
  await doc.acceptAll();
  assert.deepEqual([await doc.text(), await doc.suggestions()], [text.replace("Notices are in writing", "Write"), []]);
});
