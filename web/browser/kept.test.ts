// Nothing goes, or is changed into something else, without its author's knowing.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { knownBug } from "../test/known";
import { Doc, type Lawyer } from "./pair";
import { eventually, type Person } from "./person";

const text = "The Buyer pays the price.\nNotices are in writing.\n";
const note = { op: "add_note", at: 9, text: "Net of tax." };

async function reword(lawyer: Lawyer): Promise<void> {
  await lawyer.click("Edit");
  await lawyer.page.getByLabel("The note").fill("Not before March.");
  await lawyer.click("Save");
}

const remove = (lawyer: Lawyer) => lawyer.click("Remove");

for (const [first, late] of [
  [reword, remove],
  [remove, reword],
]) {
  for (const waits of [false, true]) {
    test(`a note's new words are listed if she does "${late.name}" offline${waits ? ", behind a key," : ""} and he "${first.name}"`, async (t) => {
      const doc = await Doc.of(text, note);
      const [ada, bo] = await doc.openForBoth(t);
      await Promise.all([ada.click("Notes"), bo.click("Notes")]);
      ada.goOffline();
      await ada.select("in writing");
      if (waits) await ada.type("!");
      await late(ada);
      await first(bo);
      await bo.saved();
      ada.goOnline();
      await ada.saved();
      assert.deepEqual(await doc.toCheck(), ["footnote lost: Not before March."]);
    });
  }
}

test("a note that she rewords and removes herself is not listed", async (t) => {
  const doc = await Doc.of(text, note, { ...note, at: 14 });
  const ada = await doc.openFor(t, "Ada");
  await ada.click("Notes");
  await reword(ada);
  await ada.saved();
  ada.goOffline();
  for (const act of [remove, reword, remove]) await act(ada);
  ada.goOnline();
  await ada.saved();
  assert.deepEqual([await doc.objects(), await doc.toCheck()], [[], []]);
});

test("undo puts an item that she has removed back on the list To check, and Place here says what a link needs", async (t) => {
  const doc = await Doc.of(text, note, { op: "add_link", from: 19, to: 24, target: "https://example.com/" });
  await doc.post("edits", { patches: [{ at: 0, delete: 26 }] });
  const listed = (await doc.toCheck()).sort();
  const ada = await doc.openFor(t, "Ada");
  await ada.select("in writing");
  await ada.type(" only");
  await ada.click("To check (2)");
  const press = (card: string, name: string) =>
    ada.page.locator(".to-check .card", { hasText: card }).getByRole("button", { name }).click();
  await press("link", "Place here");
  await ada.isTold(/Select the words/);
  await press("footnote", "Remove");
  await ada.reads(".to-check h4, .notice", "link");
  assert.equal((await doc.review.history({ fresh: true }).next()).value.reason, "Removed the footnote: Net of tax.");
  await ada.page.focus(".ProseMirror");
  await ada.press("Control+z");
  await ada.saved();
  assert.deepEqual([(await doc.toCheck()).sort(), await doc.text()], [listed, "Notices are in writing only.\n"]);
});

test("pasted figures stay apart if a style raises them or gives them lines, and what is hidden stays out", async (t) => {
  const doc = await Doc.of("\nEnd.", { op: "format", from: 1, to: 4, set: { bold: true } });
  const ada = await doc.openFor(t, "Ada");
  const html = [
    `<p>10<span style="vertical-align: super">6</span><span hidden>7</span> H<span style="vertical-align:sub">2</span>O</p>`,
    `<div><span style="display:block">100</span><span style="display: block">30</span></div>`,
    `<div style="display: flex"><b style="vertical-align:1px;font-size:16px">4</b><b style="font-size:11pt;mso-text-raise:-.5pt">5</b></div>`,
    `<table><tr style="display:none"><td>floor</td></tr><tr><td>fee</td></tr></table>`,
  ];
  await ada.paste({ "text/html": html.join(""), "text/plain": "" });
  await ada.saved();
  assert.deepEqual([await doc.text(), await doc.formatted("script")], ["106 H2O\n100\n30\n4\n5\nfee\n\nEnd.", ["6", "2"]]);
});

test("a version's name is refused if it would lose letters", async (t) => {
  const ada = await (await Doc.of(text)).openFor(t, "Ada");
  await ada.click("Versions");
  await ada.page.getByLabel("Name for this version").fill("Größe 2");
  await ada.click("Name");
  await ada.reads("[aria-label=Versions] .complaint", "A name can have only the letters a to z and digits, and not “ß”.");
});

test("settling a conflict with the original gives back its formatting, its link and its notes", async (t) => {
  const link = { op: "add_link", from: 15, to: 18, target: "https://example.com/" };
  const doc = await Doc.of(text, note, { ...note, at: 24 }, link, { op: "format", from: 4, to: 9, set: { bold: true } });
  const was = await doc.paragraphs();
  const [ada, bo] = await doc.openForBoth(t);
  await Promise.all([ada, bo].map((lawyer) => lawyer.select("The ", "Buyer1 pays the price")));
  ada.goOffline();
  await Promise.all([ada.page.keyboard.insertText("Seller waits"), bo.page.keyboard.insertText("end")]);
  await bo.saved();
  ada.goOnline();
  await Promise.all([ada.saved(), ada.page.getByRole("button", { name: "Compare" }).waitFor()]);
  for (const button of ["Conflicts", "Use this", "Settle"]) await ada.click(button);
  await ada.page.getByText("No conflicts are left").waitFor();
  await eventually(async () => assert.deepEqual([await doc.paragraphs(), await doc.toCheck(), await doc.conflicts()], [was, [], []]));
});

test("Compare shows a conflict's words as they have been retyped since its card was drawn", async (t) => {
  const doc = await Doc.of(text, note);
  const { version: base } = await doc.get<{ version: string }>("structure");
  for (const [author, insert] of Object.entries({ Dee: "cost", Eve: "fee" }))
    await doc.post("edits", { base, author, patches: [{ at: 19, delete: 5, insert }] });
  const ada = await doc.openFor(t, "Ada");
  await ada.page.getByRole("button", { name: "Compare" }).waitFor();
  await doc.post("edits", { patches: [{ at: 19, delete: 7, insert: "rent" }] });
  await ada.sees("the rent");
  await ada.click("Compare");
  assert.equal(await ada.page.getByLabel("The words to keep").inputValue(), "rent");
});

test("the card of suggested formatting quotes its words", async (t) => {
  const doc = await Doc.of(text, note);
  await doc.post("structure", { mode: "suggest", operations: [{ op: "format", from: 10, to: 24, set: { strike: true } }] });
  await (await doc.openFor(t, "Ada")).reads(".margin .words", "A change of formatting: pays the price");
});

/** She has cut a clause with a comment and a note, and that is saved. */
async function afterCut(t: TestContext, filler = "") {
  const doc = await Doc.of(`${text}${filler}That is all.\n`, { op: "add_note", at: 37, text: "Or by hand." });
  await doc.post("comments", { from: 26, to: 33, text: "By post?" });
  const { version: uncut } = await doc.client.read(doc.name, { fresh: true, to: 0 });
  const ada = await doc.openFor(t, "Ada");
  await ada.reads(".commented", "Notices");
  await ada.reads(".note-mark", "1");
  await ada.select("", "Notices");
  await ada.press("Home", "Shift+End", "Shift+ArrowRight", "Control+x");
  await ada.saved();
  const commented = async () => {
    const [{ from, to }] = (await doc.get<{ comments: { from: number; to: number }[] }>("comments")).comments;
    return (await doc.text()).slice(from, to);
  };
  return { doc, ada, commented, uncut };
}

async function pasteAtEnd(person: Person, doc: Doc): Promise<void> {
  const before = await doc.text();
  await person.indicates("saved");
  await person.press("Control+End", "Control+v");
  await eventually(async () => assert.equal(await doc.text(), `${before}Notices are in writing.\n`));
  await person.indicates("saved");
}

for (const [size, filler] of [
  ["short", ""],
  ["long", "The parties act in good faith.\n".repeat(1500)],
]) {
  test(`a clause that is cut from a ${size} text, and pasted after a reload, keeps its comment, and a second paste is a copy`, async (t) => {
    const { doc, ada, commented } = await afterCut(t, filler);
    await ada.reload();
    await pasteAtEnd(ada, doc);
    assert.deepEqual([await commented(), await doc.objects(), await doc.toCheck()], ["Notices", ["footnote: Or by hand."], []]);
    await pasteAtEnd(ada, doc);
    assert.deepEqual([await commented(), (await doc.objects()).length], ["Notices", 2]);
  });
}

test("a cut from before a reload takes nothing from the clause, if someone has brought that back", async (t) => {
  const { doc, ada, commented, uncut } = await afterCut(t);
  await doc.post("structure", { patches: [{ at: 26, copy: { version: uncut, from: 26, to: 50 } }] });
  await ada.sees("Notices");
  const before = await commented();
  await ada.reload();
  await pasteAtEnd(ada, doc);
  assert.deepEqual([await commented(), (await doc.objects()).length], [before, 2]);
});

test(
  "a clause that is cut, and pasted in another tab, keeps its comment",
  knownBug("K12", /its comment stayed behind/, async (t) => {
    const { doc, ada, commented } = await afterCut(t);
    await pasteAtEnd(await (await ada.newTab()).open(ada.page.url()), doc);
    assert.equal(await commented(), "Notices", "its comment stayed behind");
  }),
);

test("a pasted figure that a length lowers is a subscript", async (t) => {
  const doc = await Doc.of("\nEnd.", { op: "format", from: 1, to: 4, set: { bold: true } });
  const ada = await doc.openFor(t, "Ada");
  await ada.paste({ "text/html": `<p>H<span style="vertical-align:-0.2em">2</span>O</p>`, "text/plain": "H2O" });
  await ada.saved();
  assert.deepEqual(await doc.formatted("script"), ["2"], "it was pasted plain");
});

test("pasted figures stay apart at the top of a line, behind a bracket, and out of a row that the copy lacks", async (t) => {
  const doc = await Doc.of("\nEnd.", { op: "format", from: 1, to: 4, set: { bold: true } });
  const ada = await doc.openFor(t, "Ada");
  const raised = `10<span style="vertical-align:top">6</span> (1+r)<span style="position:relative;top:-0.5em">12</span> (a)<span style="display:inline-block;vertical-align:top">So</span>`;
  await ada.paste({ "text/html": `<span>100</span><span>30</span> ${raised}`, "text/plain": "100\n30 106 (1+r)12 (a)So" });
  await ada.saved();
  assert.deepEqual([await doc.text(), await doc.formatted("script")], ["100\v30 106 (1+r)12 (a)So\nEnd.", ["6", "12"]]);
});

test("a fraction or a sign in a symbol font is not pasted as other characters", async (t) => {
  const doc = await Doc.of("\nEnd.");
  const ada = await doc.openFor(t, "Ada");
  const html = `<p>Fee <math><mfrac><mn>1</mn><mn>2</mn></mfrac></math> if <span style="font-family:Symbol"><b>£</b></span> <math><mn>5</mn></math><span style="font-family:Symbol"> </span>50</p>`;
  await ada.paste({ "text/html": html, "text/plain": "" });
  await ada.page.getByText("but not 1 equation, 1 symbol").waitFor();
  await ada.saved();
  assert.equal(await doc.text(), "Fee if 5 50\nEnd.");
});

/** Selects as text, from the start of the paragraph with some words to the end of that with others. */
const selectFrom = (lawyer: Lawyer, ...ends: [first: string, last: string]) =>
  lawyer.page.evaluate((ends) => {
    const [first, last] = ends.map((words) =>
      [...document.querySelectorAll(".ProseMirror p")].find((p) => p.textContent!.includes(words))!,
    );
    getSelection()!.setBaseAndExtent(first, 0, last, last.childNodes.length);
    document.dispatchEvent(new Event("selectionchange"));
  }, ends);

test("a table that is copied up to its last word is pasted with its last cell", async (t) => {
  const doc = await Doc.table();
  const [ada, rows] = [await doc.openFor(t, "Ada"), await doc.rows()];
  await ada.page.getByRole("cell", { name: "900" }).click();
  await selectFrom(ada, "The fees", "900");
  await ada.press("Control+c", "Control+End", "Control+v");
  await ada.saved();
  assert.deepEqual(await doc.rows(), [...rows, ...rows]);
});

test("undoing a paste over its own table gives that back", async (t) => {
  const doc = await Doc.table();
  const [ada, rows] = [await doc.openFor(t, "Ada"), await doc.rows()];
  const cell = (name: string) => ada.page.getByRole("cell", { name });
  await cell("Item").dragTo(cell("Setup"));
  await ada.press("Control+c");
  await selectFrom(ada, "The fees", "They are");
  await ada.page.evaluate(() => {
    const { anchorNode, focusNode, focusOffset } = getSelection()!;
    getSelection()!.setBaseAndExtent(anchorNode!, anchorNode!.childNodes.length || 3, focusNode!, focusOffset);
    document.dispatchEvent(new Event("selectionchange"));
  });
  await ada.press("Control+v");
  await ada.saved();
  assert.deepEqual(await doc.rows(), ["Item", "Setup"]);
  await ada.press("Control+z");
  await ada.saved();
  assert.deepEqual(await doc.rows(), rows);
});

test("settling asks first if the original's formatting is no longer known", async (t) => {
  const doc = await Doc.of(text, { op: "format", from: 4, to: 9, set: { bold: true } });
  const { version: base } = await doc.client.read(doc.name, { fresh: true });
  for (const author of ["Seller", "Agent"]) await doc.client.replace(doc.name, { base, author, old: "Buyer", new: author });
  const [ada] = await doc.openForBoth(t);
  await ada.page.route(/check_structure=true/, (route) => route.fulfill({ json: { version: base, conflicts: [{ words_only: true }] } }));
  for (const button of ["Conflicts", "Use this", "Settle"]) await ada.click(button);
  await ada.page.getByText("No conflicts are left").waitFor();
  assert.match(String(ada.troubles.splice(0)), /dialog: The original's formatting and table cells are no longer known/);
});

test("a comment whose range is a guess says so", async (t) => {
  const doc = await Doc.of(text);
  const [ada] = await doc.openForBoth(t);
  await ada.page.route(/\/comments\?/, (route) => {
    const old = { id: "old", author: "Cy", time: "2025-01-01T00:00:00Z", text: "Why?", from: 4, to: 9, quote: "the Buyer", unsure: true };
    const version = new URL(route.request().url()).searchParams.get("at");
    return route.fulfill({ json: { version, comments: [old] } });
  });
  await ada.page.reload();
  await ada.page.getByText("Its place is unsure. It was on: “the Buyer”").waitFor();
});
