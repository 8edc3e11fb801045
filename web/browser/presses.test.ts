// A control acts only on what the person sees: a decided card stays gone, and no press falls on a second thing.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Locator } from "playwright-core";
import { pause } from "../src/client/client";
import type { Comment } from "../src/client";
import { Doc, type Lawyer } from "./pair";
import { eventually } from "./person";

const terms = "Pay 10 now, 20 soon, 30 later and 40 never.\n";

/** A document with a suggestion on each of some figures, all on one line. */
async function suggested(t: TestContext, ...figures: string[]) {
  const doc = await Doc.of(terms);
  for (const figure of figures)
    await doc.post("edits", { mode: "suggest", patches: [{ at: terms.indexOf(figure), delete: 2, insert: `${figure[0]}5` }] });
  const ada = await doc.openFor(t, "Ada");
  await cardsAre(ada, figures.length);
  return { doc, ada };
}

const cards = ({ page }: Lawyer) => page.locator(".margin .card");
const cardsAre = (lawyer: Lawyer, count: number) => eventually(async () => assert.equal(await cards(lawyer).count(), count));
const button = (lawyer: Lawyer, label: string) => cards(lawyer).locator(`button:text-is("${label}")`).first();

/** Puts the pointer on a control that is ready, and gives the way to click there, whatever is under it by then. */
async function aim({ page }: Lawyer, control: Locator): Promise<(clickCount?: number) => Promise<void>> {
  await control.click({ trial: true });
  await control.hover();
  return async (clickCount = 1) => {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
  };
}

/** The page's clock stands still, so that a slow machine cannot make a quick press late. */
const holdTime = ({ page }: Lawyer) =>
  page.evaluate(() => {
    const value = performance.now();
    Object.defineProperty(Event.prototype, "timeStamp", { get: () => value });
  });

const isAnyAtWork = ({ page }: Lawyer) => page.locator("button:text-is('Saving…')").count();

test("a card that was reached with Next stays gone, whoever decides it", async (t) => {
  const { doc, ada } = await suggested(t, "10", "20");
  await ada.page.clock.install();
  await ada.click("Next");
  await cards(ada).and(ada.page.locator(".active")).locator("button:text-is('Accept')").click();
  await ada.sees("Pay 15 now");
  await ada.page.clock.runFor(11_000);
  assert.equal(await cards(ada).count(), 1);

  await ada.click("Next");
  await ada.page.waitForSelector(".margin .card.active");
  await doc.review.reject((await doc.suggestions())[0].id);
  await eventually(async () => assert.equal(await cards(ada).count(), 0), 10_000);
  await ada.sees("Pay 15 now, 20 soon");
});

for (const [label, clickCount] of [
  ["Accept", 2],
  ["Reject", 1],
] as const) {
  test(`a second click on ${label}, counted as ${clickCount}, does not fall on the card that has slid there`, async (t) => {
    const { doc, ada } = await suggested(t, "10", "20");
    const click = await aim(ada, button(ada, label));
    await holdTime(ada);
    await click();
    await cardsAre(ada, 1);
    await click(clickCount);
    assert.deepEqual([await isAnyAtWork(ada), (await doc.suggestions()).length], [0, 1]);
  });
}

test("nor does a first click, when a colleague has just decided the card under the pointer", async (t) => {
  const { doc, ada } = await suggested(t, "10", "20");
  const click = await aim(ada, button(ada, "Accept"));
  await holdTime(ada);
  await doc.review.reject((await doc.suggestions())[0].id);
  await cardsAre(ada, 1);
  await click();
  assert.deepEqual([await isAnyAtWork(ada), await doc.text()], [0, terms]);
});

test("a button that scrolls into a place which takes no press yet is dim", async (t) => {
  const { ada } = await suggested(t, "10", "20", "30", "40");
  await ada.page.setViewportSize({ width: 1440, height: 400 });
  await button(ada, "Accept").click({ trial: true });
  const dim = await ada.page.evaluate(async () => {
    const now = performance.now();
    performance.now = () => now;
    const margin = document.querySelector(".margin")!;
    const [first, second] = margin.querySelectorAll<HTMLElement>(".card");
    const distance = second.getBoundingClientRect().y - first.getBoundingClientRect().y;
    first.hidden = true;
    await Promise.resolve();
    margin.scrollTop = distance;
    margin.dispatchEvent(new Event("scroll"));
    return second.querySelector("button")!.ariaDisabled;
  });
  assert.equal(dim, "true");
});

test("so is one whose centre is less than a pixel beyond such a place, since a click there counts as within it", async (t) => {
  const ada = await (await Doc.of(terms)).openFor(t, "Ada");
  const dim = await ada.page.evaluate(async () => {
    const [before, after] = [400.25, 410.75].map((top) => {
      const button = document.createElement("button");
      button.style.cssText = `position: fixed; left: 600px; top: ${top}px; width: 60px; height: 20px; padding: 0; min-height: 0`;
      return button;
    });
    await Promise.resolve(document.body.append(before));
    await Promise.resolve(before.replaceWith(after));
    return after.ariaDisabled;
  });
  assert.equal(dim, "true");
});

test("whoever clicks each card as soon as they can have seen it loses no click, and Next takes any number", async (t) => {
  const { doc, ada } = await suggested(t, "10", "20", "30", "40");
  const click = await aim(ada, button(ada, "Accept"));
  for (const left of [3, 2]) {
    await click();
    await cardsAre(ada, left);
    await pause(450);
  }
  const next = await aim(ada, ada.page.getByRole("button", { name: "Next", exact: true }));
  for (const [count, figure] of ["30", "40"].entries()) {
    await next(count + 1);
    await ada.page.locator(".margin .card.active del", { hasText: figure }).waitFor();
  }
  assert.equal(await doc.text(), "Pay 15 now, 25 soon, 30 later and 40 never.\n");
});

test("a second Enter on Accept, or a held one, reaches neither the next card nor the text", async (t) => {
  const { doc, ada } = await suggested(t, "10", "20");
  await ada.click("Next");
  await ada.page.waitForSelector(".margin .card.active:focus");
  await ada.press("Tab");
  await holdTime(ada);
  await ada.page.keyboard.down("Enter");
  await cardsAre(ada, 1);
  await ada.page.keyboard.down("Enter");
  await ada.page.keyboard.up("Enter");
  await ada.press("Enter");
  await ada.saved();
  assert.equal(await doc.text(), terms.replace("10", "15"));
});

test("a second Enter in a dialog does not reach the text", async (t) => {
  const doc = await Doc.of(terms);
  const ada = await doc.openFor(t, "Ada");
  await ada.select("Pay ", "10");
  await ada.press("Control+k");
  await ada.page.getByLabel("Address").fill("example.org");
  await holdTime(ada);
  await ada.press("Enter");
  await ada.saved();
  await ada.press("Enter");
  assert.equal(await ada.text(), terms);
});

test("Create makes one document, however it is pressed twice", async (t) => {
  const doc = await Doc.of(terms);
  const ada = await doc.openFor(t, "Ada");
  const { page } = ada;
  for (const how of ["clicks", "keys"]) {
    await page.click(".brand");
    await page.getByLabel("Title of a new document").fill(`Twice by ${how}`);
    // The second press comes when the first document has been made, and its title is on its way.
    const { promise: pressedAgain, resolve } = withResolvers();
    await page.route("**/title", async (route) => (route.request().method() === "PUT" && (await pressedAgain), route.continue()));
    const press = how === "keys" ? () => ada.press("Enter") : await aim(ada, page.getByRole("button", { name: "Create" }));
    await Promise.all([page.waitForRequest((request) => request.method() === "PUT" && request.url().endsWith("/title")), press()]);
    let askedAgain = false;
    page.on("request", (request) => (askedAgain ||= request.url().includes(`twice-by-${how}/title?`) || request.url().includes("-2")));
    await press();
    await page.evaluate(() => fetch("/healthz"));
    assert.equal(askedAgain, false);
    resolve();
    await page.waitForURL(`**/d/twice-by-${how}`);
    await page.unrouteAll();
  }
});

function withResolvers() {
  let resolve!: () => void;
  return { promise: new Promise<void>((done) => (resolve = done)), resolve: () => resolve() };
}

async function commented() {
  const doc = await Doc.of(terms);
  const { id } = await doc.review.comment({ base: (await doc.client.read(doc.name)).version, from: 4, to: 6, text: "Enough?" });
  const thread = async () => {
    const [{ resolved, replies }] = (await doc.get<{ comments: Comment[] }>("comments")).comments;
    return [resolved ? "resolved" : "open", ...(replies ?? []).map(({ text }) => text)];
  };
  return { doc, id, threadIs: (...wanted: string[]) => eventually(async () => assert.deepEqual(await thread(), wanted), 10_000) };
}

async function write(lawyer: Lawyer, words: string): Promise<void> {
  await cards(lawyer).getByText("Enough?").click();
  await cards(lawyer).locator("textarea").click();
  await lawyer.type(words);
}

test("a reply to a thread that has just been resolved opens it in both margins, and Resolve sends a typed reply", async (t) => {
  const { doc, threadIs } = await commented();
  const [ada, bo] = await doc.openForBoth(t);
  await write(ada, "No");
  await cards(bo).click();
  await button(bo, "Resolve").click();
  await cardsAre(bo, 0);
  await ada.press("Control+Enter");
  await threadIs("open", "No");
  for (const lawyer of [ada, bo]) await cards(lawyer).locator(".remark p:text-is('No')").waitFor();

  await write(bo, "Raised");
  await button(bo, "Resolve").click();
  await threadIs("resolved", "No", "Raised");
  await Promise.all([cardsAre(ada, 0), cardsAre(bo, 0)]);
});

test("Resolve does not close a thread whose last reply the card does not have yet", async (t) => {
  const { doc, id, threadIs } = await commented();
  const ada = await doc.openFor(t, "Ada");
  await cards(ada).click();
  await ada.page.route("**/comments?*", (route) => route.abort());
  await doc.review.reply(id, "Wait");
  await button(ada, "Resolve").click();
  await ada.page.locator(".notice", { hasText: "Someone has just replied" }).waitFor({ timeout: 10_000 });
  await threadIs("open", "Wait");
});

test("the first click on Resolve counts after Ctrl-Enter, and Show resolved then has that thread", async (t) => {
  const { doc, threadIs } = await commented();
  const ada = await doc.openFor(t, "Ada");
  await write(ada, "Yes");
  await ada.press("Control+Enter");
  await cards(ada).locator(".remark p:text-is('Yes')").waitFor();
  await button(ada, "Resolve").click({ delay: 100 });
  await threadIs("resolved", "Yes");
  await cardsAre(ada, 0);
  await ada.choose("Show", "Show resolved");
  await cards(ada).getByText("Resolved by Ada").waitFor();
});

test("Next passes over our outdated suggestions, until nothing else is left", async (t) => {
  const { doc, ada } = await suggested(t, "10", "20", "30");
  await doc.post("edits", { patches: [{ at: terms.indexOf("10"), delete: 2, insert: "11" }] });
  await cards(ada).getByText("Outdated").waitFor();
  const next = async (words: string) => {
    await ada.click("Next");
    await ada.reads(".card.active ins", words);
  };
  for (const words of ["25", "35", "25"]) await next(words);
  await doc.acceptAll();
  await cardsAre(ada, 1);
  await next("15");
});

test("Conflicts begins with the one that the cursor ends", async (t) => {
  const doc = await Doc.of(terms);
  const { version: base } = await doc.client.read(doc.name);
  for (const [author, digit] of Object.entries({ Cy: "7", Di: "8" }))
    for (const figure of ["10", "40"])
      await doc.post("edits", { base, author, patches: [{ at: terms.indexOf(figure), delete: 2, insert: digit.repeat(2) }] });
  const ada = await doc.openFor(t, "Ada");
  await cardsAre(ada, 2);
  await ada.select((await doc.text()).split(" now")[0]);
  await ada.click("Conflicts");
  await ada.reads(".choices .card:first-child mark", "10");
});
