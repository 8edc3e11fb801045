// A note, a link or a comment ends at the words that it was aimed at, and with the wording that its author meant, or it waits for her.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Comment } from "../src/client";
import { knownBug } from "../test/known";
import { Doc, type Lawyer, move } from "./pair";

const clause = "Payment is due in 30 days.";
const text = `${clause}\nNotices are in writing.\nThat is all.\n`;
const moved = `Notices are in writing.\n${clause}\nThat is all.\n`;

const commentsOf = async (doc: Doc) => (await doc.get<{ comments?: Comment[] }>("comments")).comments ?? [];

async function moveMeanwhile(ada: Lawyer, bo: Lawyer): Promise<void> {
  await move(bo, clause, "That");
  await ada.sees(`writing.\n${clause}`);
}

async function beginComment(ada: Lawyer, words: string): Promise<void> {
  await ada.select("due in ", "30 days");
  await ada.click("Comment");
  await ada.type(words);
}

test("a note waits, with its words, if its clause is moved while she writes it", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await ada.select("30 days");
  await ada.press("Control+Alt+f");
  await ada.page.getByLabel("The note").fill("Business days.");
  await moveMeanwhile(ada, bo);
  await ada.click("Save");
  await ada.isTold(/the note was not added/);
  await ada.select("30 days");
  await ada.press("Control+Alt+f");
  await ada.click("Save");
  await ada.saved();
  const notes = (await doc.paragraphs()).flatMap(({ objects = [] }) => objects.map(({ at, text }) => [at, text]));
  assert.deepEqual(notes, [[moved.indexOf(".\nThat"), "Business days."]]);
});

test("a link's address is not typed into the text if its words are moved meanwhile", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await ada.select("due in ", "30 days");
  await ada.press("Control+k");
  await ada.page.getByLabel("Address").fill("example.com/days");
  await moveMeanwhile(ada, bo);
  await ada.click("Save");
  await ada.isTold(/nothing was done/);
  await ada.saved();
  assert.equal(await doc.text(), moved);
});

test("a comment waits, with its words, if its clause is moved while she writes it", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await beginComment(ada, "Too long.");
  await moveMeanwhile(ada, bo);
  await ada.press("Control+Enter");
  await ada.isTold(/the comment was not sent/);
  await beginComment(ada, "");
  await ada.press("Control+Enter");
  await ada.saved();
  assert.deepEqual(
    (await commentsOf(doc)).map(({ quote, text }) => [quote, text]),
    [["30 days", "Too long."]],
  );
});

test("a comment whose words have gone still waits for others after a reload", async (t) => {
  const doc = await Doc.of(text);
  const [ada, bo] = await doc.openForBoth(t);
  await beginComment(ada, "Too");
  await moveMeanwhile(ada, bo);
  await ada.type(" long.");
  await ada.reload();
  await ada.saved();
  assert.equal(await ada.page.locator("textarea").count(), 0);
  await beginComment(ada, "");
  assert.equal(await ada.page.locator("textarea").inputValue(), "Too long.");
});

for (const keys of [["Shift+End"], ["End", "Home", "Shift+End"]]) {
  test(`a colleague's cursor does not change what ${keys.join(", ")} selects of a wrapped clause`, async (t) => {
    const doc = await Doc.of(`${clause}\nLong ${"words that wrap ".repeat(20)}\nLast.`, {
      op: "paragraph",
      from: 0,
      to: 40,
      set: { list: "legal" },
    });
    const [ada, bo] = await doc.openForBoth(t);
    const selected = async (his: string, paragraph: number) => {
      await bo.select(his);
      await bo.press("Home");
      await ada.page.locator(".ProseMirror p").nth(paragraph).locator(".their-caret").waitFor({ state: "attached" });
      await ada.select("Long");
      await ada.press("Home", ...keys);
      return ada.page.evaluate(() => getSelection()!.toString().trim());
    };
    assert.equal(await selected("Long", 1), await selected("Last", 2));
  });
}

test("Share never overtakes a rewording whose request was lost", async (t) => {
  const doc = await Doc.of(text);
  const ada = await doc.openFor(t, "Ada");
  await beginComment(ada, "We would take 35.");
  await ada.press("Control+Enter");
  await ada.saved();
  let isLost = true;
  await ada.page.route(/comments\//, (route) =>
    isLost && route.request().postData()?.includes("ask 45") ? route.abort() : route.continue(),
  );
  await ada.page.click(".of-comments .audience");
  await ada.click("Edit");
  await ada.page.getByRole("textbox", { name: "Save" }).fill("We ask 45.");
  await ada.press("Control+Enter");
  await ada.click("Share");
  for (let lost = 0; lost < 6; lost++) await ada.page.waitForEvent("requestfailed");
  isLost = false;
  await ada.saved();
  assert.deepEqual(
    (await commentsOf(doc)).map(({ text, external }) => [text, external]),
    [["We ask 45.", false]],
  );
});

test("after a reload she is told of a comment that she had begun on words that have changed, and can go on with it", async (t) => {
  const doc = await Doc.of(text);
  const ada = await doc.openFor(t, "Ada");
  await beginComment(ada, "Too long.");
  await doc.post("edits", { patches: [{ at: text.indexOf("30"), delete: 2, insert: "45" }] });
  await ada.sees("45 days");
  await ada.reload();
  assert.match((await ada.page.locator(".notice").allTextContents()).join(), /You had begun a comment/);
  await ada.select("due in ", "45 days");
  await ada.click("Comment");
  assert.equal(await ada.page.getByRole("textbox", { name: "Comment", exact: true }).inputValue(), "Too long.");
});

test(
  "an unsent comment follows her own move of its clause",
  knownBug("desk-4", /it lost its words/, async (t) => {
    const doc = await Doc.of(text);
    const ada = await doc.openFor(t, "Ada");
    ada.goOffline();
    await beginComment(ada, "Too long.");
    await ada.press("Control+Enter");
    await move(ada, clause, "That");
    ada.goOnline();
    await ada.saved();
    const [{ from, to }] = await commentsOf(doc);
    assert.equal(moved.slice(from, to), "30 days", "it lost its words");
  }),
);

for (const list of ["legal", undefined]) {
  for (const [his, mark] of [
    ["Home", "cursor"],
    ["End", "cursor"],
    ["Home", "suggestion"],
    ["Home", "note"],
  ]) {
    test(`keys select just one ${list ? "clause" : "line"} that has a colleague's ${mark} at its ${his === "Home" ? "start" : "end"}`, async (t) => {
      const doc = await Doc.of(text, { op: "paragraph", from: 0, to: text.length - 1, set: { list, align: "left" } });
      const [ada, bo] = await doc.openForBoth(t);
      await bo.select("Notices");
      await bo.press(his);
      if (mark === "note") await bo.footnote("By post.");
      if (mark === "suggestion") await doc.post("edits", { mode: "suggest", patches: [{ at: clause.length + 1, insert: "All " }] });
      if (mark !== "cursor") await bo.press("Control+End");
      await ada.page
        .locator(".ProseMirror p")
        .nth(1)
        .locator(`.ProseMirror-widget${mark === "cursor" ? "" : ":not(.their-caret)"}`)
        .waitFor({ state: "attached" });
      await ada.select("Notices");
      await ada.press("Home", "Shift+End", "Shift+ArrowRight", "Delete");
      await ada.saved();
      assert.equal(await doc.text(), `${clause}\nThat is all.\n`);
    });
  }
}
