// How long the 3 MB contract takes to open, and a keystroke to be painted, while `quillmesh-lab bench` plays Peak on it.
//
//     make bench-editor    # RATE, KEYS, OPENS and SLOWDOWN (of the browser's CPU) change the run
//     WORD=1 make bench-editor    # the same, in a Word file with numbering, footnotes and tables
//     SUGGESTIONS=5000 make bench-editor    # the same, with so many suggestions waiting

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { loadavg } from "node:os";
import type { Page } from "playwright-core";
import type { Patch, Reading } from "../src/client";
import { pause } from "../src/client/client";
import { Random } from "../test/model";
import { binary, type Site, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";

const setting = (name: string, otherwise: number) => Number(process.env[name] ?? otherwise);
const [rate, keys, opens, slowdown] = [setting("RATE", 2000), setting("KEYS", 600), setting("OPENS", 10), setting("SLOWDOWN", 1)];
// WORD=1 times typing in a Word contract: 19 / 52 ms at the median and p99, against 18 / 43 in a plain one. Off because the load makes a plain
// one; turn it on after a change to how structure is drawn. See journal/decisions/editor-prosemirror.md.
const word = !!process.env.WORD;
/** The playground has a Word contract, and the load makes a plain one. */
const doc = word ? "contract" : "bench";

/** What the page's probes have measured, in milliseconds. */
declare const measured: { opened?: number; keys: number[] };

/** Runs in the page. A message posted from an animation frame is handled after that frame has been painted. */
function probe(): void {
  const results: typeof measured = { keys: [] };
  Object.assign(window, { measured: results });
  const afterPaint = (then: () => void) =>
    requestAnimationFrame(() => {
      const channel = new MessageChannel();
      channel.port1.onmessage = then;
      channel.port2.postMessage(null);
    });
  new MutationObserver((_, observer) => {
    if (!document.querySelector(".ProseMirror p")) return;
    observer.disconnect();
    afterPaint(() => (results.opened = performance.now()));
  }).observe(document, { childList: true, subtree: true });

  // A key's time stamp is from before it queued for the page. By its input event, its character is in the DOM.
  let pressed = 0;
  addEventListener("keydown", (event) => (pressed = event.timeStamp), true);
  addEventListener("input", (_, since = pressed) => afterPaint(() => results.keys.push(performance.now() - since)), true);
  // Suggest mode draws the character itself, and the browser then has no input event.
  addEventListener(
    "beforeinput",
    (event, since = pressed) => event.defaultPrevented && afterPaint(() => results.keys.push(performance.now() - since)),
  );
}

async function open(site: Site): Promise<[Person, number]> {
  const person = await Person.arrive(browser, "Typist");
  await person.computer.addInitScript(probe);
  await (await person.computer.newCDPSession(person.page)).send("Emulation.setCPUThrottlingRate", { rate: slowdown });
  await person.open(`${site.url}/d/${doc}`);
  return [person, (await (await person.page.waitForFunction(() => measured.opened)).jsonValue())!];
}

/** A very fast typist, 30 to 140 ms a key. The loop is open: a key is pressed on time, whether or not the page has dealt with the last. */
async function typeKeys(page: Page): Promise<number[]> {
  const text = "the parties agree that ";
  const random = new Random(1);
  let due = performance.now();
  const pressing: Promise<void>[] = [];
  await page.evaluate(() => (measured.keys = []));
  for (let i = 0; i < keys; i++) {
    due += 30 + random.below(111);
    await pause(due - performance.now());
    pressing.push(page.keyboard.press(text[i % text.length]));
  }
  await Promise.all(pressing);
  await page.waitForFunction((count) => measured.keys.length === count, keys);
  return page.evaluate(() => measured.keys);
}

/** Counts the edits that a site's watchers get while `work` runs, so that the load is known and not assumed. */
async function report(name: string, site: Site, work: () => Promise<number[]>): Promise<void> {
  const stop = new AbortController();
  const start = performance.now();
  let edits = 0;
  site.client
    .watch(
      doc,
      () => undefined,
      (events) => events.forEach((e) => e.type === "change" && (edits += e.data.edits.length)),
      stop.signal,
    )
    .catch(() => {});
  const times = (await work()).sort((a, b) => a - b);
  stop.abort();
  const at = (share: number) => times[Math.ceil(share * times.length) - 1].toFixed(1);
  const seen = Math.round((1000 * edits) / (performance.now() - start));
  console.log(`${name}: median ${at(0.5)} ms, p99 ${at(0.99)} ms, worst ${at(1)} ms (${times.length} times, at ${seen} edits/s)`);
}

/** Peak's 150 editors send no cursors, so these do: each moves once a second, and one in eight is in the hottest clause. */
async function moveCursors(stop: AbortSignal): Promise<void> {
  const random = new Random(2);
  for (let turn = 0; !stop.aborted; turn++) {
    const next = pause(100);
    const { link } = cluster.sites[turn % 3].client;
    const round = async () => {
      const { version, length } = await link.json<Reading>(`/v1/docs/${doc}`, { query: { to: 0 } });
      for (let n = (turn % 10) * 15; n < (turn % 10) * 15 + 15; n++) {
        const head = n % 8 === 0 ? (length >> 1) + random.below(5000) : random.below(length);
        await link.json(`/v1/docs/${doc}/cursors`, { body: { id: `editor-${n}`, name: `Editor ${n}`, version, anchor: head, head } });
      }
    };
    round().catch(() => {});
    await next;
  }
}

/** Spreads suggestions evenly over the document. */
async function suggest(count: number): Promise<void> {
  const { version: base, length } = await site.client.read(doc, { to: 0 });
  for (let first = 0; first < count; first += 500) {
    const some = Array.from({ length: Math.min(500, count - first) }, (_, i) => {
      const patches = [{ at: Math.floor(((first + i) * length) / count), delete: 4, insert: "promptly" }];
      return site.client.edit(doc, { base, patches, mode: "suggest", reason: "House style.", tokens: 1, author: `reviewer-${i % 10}` });
    });
    await Promise.all(some);
  }
}

/** Goes to Peak's hottest clause, which is the worst place to type. By now it is the longest. */
async function goToHottest({ page }: Person): Promise<void> {
  const { text } = await observer.client.read(doc);
  const [longest] = text.split("\n").sort((a, b) => b.length - a.length);
  const share = (text.indexOf(longest) + longest.length / 2) / text.length;
  await page.$eval(".sheet", (sheet, share) => (sheet.scrollTop = share * sheet.scrollHeight - sheet.clientHeight / 2), share);
  await pause(1000);
  const [x, y] = await page.$$eval(".sheet p", (all) => {
    const { left, top, bottom } = all.sort((a, b) => b.textContent!.length - a.textContent!.length)[0].getBoundingClientRect();
    return [left + 100, Math.min(Math.max(top + 20, 500), bottom - 20)];
  });
  await page.mouse.click(x, y);
  const drawn = await page.evaluate(() => getSelection()!.focusNode!.parentElement!.closest("p")!.textContent!.length);
  assert.ok(drawn > 2000, `the cursor is in a paragraph of only ${drawn} characters`);
}

/** The load edits only lines that begin with a digit, and a Word file's numbers are not in its text. So 3,000 of its clauses get one. */
async function markClauses(): Promise<void> {
  const { text, version: base } = await site.client.read(doc, { fresh: true });
  const patches: Patch[] = [];
  let at = 0;
  for (const line of text.split("\n")) {
    if (line.length > 200 && at >= 1000 * patches.length) patches.push({ at, insert: "0 " });
    at += [...line].length + 1;
  }
  await site.client.edit(doc, { base, patches });
}

async function wholeText(page: Page): Promise<string> {
  await page.keyboard.press("Control+a");
  const copied = await page.evaluate(() => {
    const clipboardData = new DataTransfer();
    document.querySelector(".ProseMirror")!.dispatchEvent(new ClipboardEvent("copy", { clipboardData, bubbles: true }));
    return clipboardData.getData("text/plain");
  });
  return word ? `${copied}\n` : copied;
}

const [browser, cluster] = await Promise.all([launch(), startCluster(`--size=${word ? 3_000_000 : 1000}`, "--pool-limit=1000000000000")]);
const [site, observer] = cluster.sites;
if (word) await markClauses();
const done = new AbortController();
const sites = cluster.sites.map(({ name, url }) => `--site=${name}=${url}`);
const load = spawn(`${binary}-lab`, ["bench", "peak", "--plain", `--doc=${doc}`, `--rate=${rate}`, "--duration=30m", ...sites], {
  stdio: "ignore",
});
process.on("exit", () => load.kill());
const loadEnded = once(load, "exit");
try {
  await eventually(async () => assert.ok((await site.client.read(doc, { to: 0 })).length > 2_900_000));
  await suggest(setting("SUGGESTIONS", 0));
  void moveCursors(done.signal);
  await pause(10_000);
  await report("open, with nothing cached", observer, async () => {
    const times: number[] = [];
    while (times.length < opens) {
      const [person, ms] = await open(site);
      times.push(ms);
      await person.computer.close();
    }
    return times;
  });

  const [typist] = await open(site);
  await goToHottest(typist);
  await report("keystroke to paint", observer, () => typeKeys(typist.page));
  await typist.page.click("text=Authors");
  await typist.page.focus(".ProseMirror");
  await report("keystroke to paint, authors shown", observer, () => typeKeys(typist.page));
  // SCREENSHOT=FILE shows the page under load. Off because it writes a file; turn it on when a figure looks wrong. Not measured; no journal
  // entry.
  if (process.env.SCREENSHOT) await typist.page.screenshot({ path: process.env.SCREENSHOT });
  await typist.page.click("text=Authors");
  await typist.page.click(".review-bar .mode");
  await report("keystroke to paint, suggesting", observer, () => typeKeys(typist.page));
  await typist.page.click(".review-bar .mode");
  void pause(3000).then(() => cluster.order("kill", site));
  await report("keystroke to paint, as its site is killed", observer, () => typeKeys(typist.page));

  load.kill();
  await typist.indicates("saved");
  await eventually(async () =>
    assert.ok((await wholeText(typist.page)) === (await observer.client.read(doc, { fresh: true })).text, "the texts differ"),
  );
  assert.deepEqual(typist.troubles, []);
  console.log(`The editor ended with the cluster's text. Load average: ${loadavg()[0].toFixed(0)}.`);
} finally {
  done.abort();
  load.kill();
  await Promise.all([loadEnded, browser.close(), cluster.stop()]);
}
