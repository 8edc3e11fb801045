// A colleague types in the paragraphs that she has selected. Whatever she then does to the selection, their words stay in their
// own paragraph, and the paragraphs around keep their words, their styles and their numbers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Doc, type Lawyer } from "./pair";

const file = readFileSync("../internal/formats/docx/testdata/docxodus-contract-xrefs.docx");
const theirs = "[theirs]";

/** Clause 3's paragraphs, without its last. */
async function outline(doc: Doc): Promise<string[]> {
  const all = (await doc.paragraphs()).map(({ label = "", format, text }) => `${label} ${format?.style ?? "Body"}: ${text}`.trim());
  return all.slice(all.indexOf("3. Heading1: Fees and Payment") + 1, all.indexOf("4. Heading1: Term and Termination") - 1);
}

const next = (label: string) => `${label} Heading2: Invoicing; Late Payment`;

/** Selects from an offset in one drawn paragraph to the start of another, as a drag of the mouse would. */
function selectUpTo({ page }: Lawyer, first: string, offset: number, last: string): Promise<void> {
  const select = ([first, offset, last]: readonly [string, number, string]) => {
    const lines = [...document.querySelectorAll(".ProseMirror p")];
    const textIn = (words: string) =>
      document
        .createTreeWalker(
          lines.find((line) => line.textContent === words)!,
          NodeFilter.SHOW_TEXT,
        )
        .nextNode()!;
    getSelection()!.setBaseAndExtent(textIn(first), offset, textIn(last), 0);
    document.dispatchEvent(new Event("selectionchange"));
  };
  return page.evaluate(select, [first, offset, last] as const);
}

async function colleagueTypes(doc: Doc, ada: Lawyer, at: number): Promise<void> {
  await doc.post("edits", { patches: [{ at, insert: theirs }] });
  await ada.sees(theirs);
}

/** She has selected from within the heading of clause 3.1 to the start of 3.2. He types at an offset from the start of 3.1. */
async function inClause(t: TestContext, his: number | "end", hers = 0) {
  const doc = await Doc.of(file);
  const [all, ada] = await Promise.all([doc.paragraphs(), doc.openFor(t, "Ada")]);
  const [heading, body] = all.slice(all.findIndex(({ label }) => label === "3.1"));
  await ada.page.locator(".outline").getByText("Fees and Payment").click();
  await ada.sees("Undisputed");
  await selectUpTo(ada, "Fees", hers, "Invoicing; Late Payment");
  await colleagueTypes(doc, ada, his === "end" ? body.to : heading.from + his);
  return { doc, ada, body: body.text };
}

const [inBody, inHeading] = [
  [`Body: ${theirs}`, next("3.1")],
  [`3.1 Heading2: ${theirs}`, next("3.2")],
];

for (const [where, his, key, wanted] of [
  ["in the body", 30, "Delete", inBody],
  ["in the body", 30, "Control+x", inBody],
  ["at the end of the body", "end", "Backspace", inBody],
  ["in the heading", 2, "Delete", inHeading],
  ["in front of the heading", 0, "Delete", inHeading],
] as const) {
  test(`${key} leaves a colleague's words ${where} of the selected clause in their paragraph`, async (t) => {
    const { doc, ada } = await inClause(t, his);
    await ada.press(key);
    await ada.saved();
    assert.deepEqual([await outline(doc), await doc.conflicts()], [wanted, []]);
  });
}

test("the clause that she cuts is pasted whole, and their paragraph stays", async (t) => {
  const { doc, ada, body } = await inClause(t, 30);
  await ada.press("Control+x", "Control+v");
  await ada.saved();
  assert.deepEqual(await outline(doc), ["3.1 Heading2: Fees", `Body: ${body}`, `Body: ${theirs}`, next("3.2")]);
});

for (const way of ["types", "pastes"]) {
  test(`what she ${way} over the clause takes the place of its heading, and the next clause is untouched`, async (t) => {
    const { doc, ada } = await inClause(t, 30);
    await (way === "types" ? ada.type("Costs") : ada.paste({ "text/plain": "Costs" }));
    await ada.saved();
    assert.deepEqual(await outline(doc), ["3.1 Heading2: Costs", `Body: ${theirs}`, next("3.2")]);
  });
}

test("their words do not join the paragraph in which her selection begins, and undo brings back the rest", async (t) => {
  const { doc, ada } = await inClause(t, 30, 3);
  const was = await outline(doc);
  await ada.press("Delete");
  await ada.saved();
  assert.deepEqual(await outline(doc), ["3.1 Heading2: Fee", `Body: ${theirs}`, next("3.2")]);
  await ada.press("Control+z");
  await ada.saved();
  assert.deepEqual(await outline(doc), was);
});

test("their words stay in their cell if she deletes a selection that has the whole table", async (t) => {
  const doc = await Doc.table();
  const ada = await doc.openFor(t, "Ada");
  await ada.page.waitForSelector(".ProseMirror td");
  await selectUpTo(ada, "The fees are these.", 0, "They are due monthly.");
  await colleagueTypes(doc, ada, (await doc.text()).indexOf("500") + 1);
  await ada.press("Delete");
  await ada.saved();
  assert.deepEqual(await doc.rows(), [" | ", ` | ${theirs}`, " | "]);
  assert.match(await doc.text(), /\nThey are due monthly\.\n$/);
});

test("their words stay in their cell if she deletes some selected rows", async (t) => {
  const doc = await Doc.table();
  const ada = await doc.openFor(t, "Ada");
  await ada.page.click(".ProseMirror td >> text=Setup");
  await ada.page.click(".ProseMirror td >> text=900", { modifiers: ["Shift"] });
  await colleagueTypes(doc, ada, (await doc.text()).indexOf("500") + 1);
  await ada.press("Delete");
  await ada.saved();
  assert.deepEqual(await doc.rows(), ["Item | Fee", ` | ${theirs}`, " | "]);
});
