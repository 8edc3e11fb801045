// The law of `src/view/composition.ts`, in a real browser: whatever arrives at any stage of a composition, the text ends
// with the finished words once, and without only what the person had selected. No two letters are alike.
//
// A seed fixes the choices, but not their timing. SEED=n starts from another, SEEDS=n runs so many, and ROUNDS=n makes each longer.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Suggestion } from "../src/client";
import { pause } from "../src/client/client";
import { Random } from "../test/model";
import { Doc } from "./pair";
import { eventually } from "./person";
import { installWitness } from "./random/witness";

const first = Number(process.env.SEED ?? 1);
const rounds = Number(process.env.ROUNDS ?? 4);

async function play(t: TestContext, seed: number, isWord: boolean): Promise<void> {
  const random = new Random(seed);
  let count = 0;
  const fresh = (length: number) => String.fromCharCode(...Array.from({ length }, () => 0x4e00 + count++));
  const source = await Doc.of(Array.from({ length: 5 }, () => `${fresh(5)}\n`).join(""), ...(isWord ? [bold(2, 8), bold(14, 16)] : []));
  const doc = isWord ? await Doc.of(new Uint8Array(await (await source.client.exportWord(source.name)).arrayBuffer())) : source;
  const bo = await doc.openFor(t, "Bo");
  await bo.page.evaluate(installWitness);
  // A suggestion stays drawn for a while after its words have arrived.
  await bo.page.route(/\/suggestions\?/, (route) =>
    pause(300)
      .then(() => route.continue())
      .catch(() => {}),
  );
  const accept = () => doc.acceptAll().catch((error) => assert.equal(error.code, "outdated"));
  const input = await bo.computer.newCDPSession(bo.page);

  for (let round = 0; round < rounds; round++) {
    const text = await doc.text();
    const [place, log] = [random.below(900) / 1000, [`seed ${seed}, round ${round}: ${JSON.stringify(text)}`]];
    let [written, replaced] = ["", ""];
    /** A colleague writes near the place, and may leave it as a suggestion for later. */
    const write = async (mode?: "suggest") => {
      const { text, version: base } = await doc.client.read(doc.name, { fresh: true });
      const at = Math.min(text.length - 1, Math.floor(place * text.length) + random.below(8));
      const old = /^.*/.exec(text.slice(at, at + random.below(3)))![0];
      const patches = [{ at, delete: old.length, insert: fresh(4) }];
      replaced += old;
      written += patches[0].insert;
      log.push(`${mode ?? "edit"} ${JSON.stringify(patches)}`);
      await doc.post("edits", { base, mode, patches });
    };
    const meanwhile = async () => {
      const act = random.below(6);
      if (act === 0) await write();
      if (act === 1) await write("suggest");
      if (act === 2 || act === 3) (log.push("accept"), await accept());
      const ms = random.below(4) ** 2 * 70;
      log.push(`${ms} ms`);
      await pause(ms);
    };

    await write("suggest");
    if (random.oneIn(2)) await bo.sees(written);
    await meanwhile();
    const select = ([place, count]: number[]) => {
      witness.select(place, count);
      // Suggested words are not the person's to delete, even once they have been accepted.
      const copy = getSelection()!.getRangeAt(0).cloneContents();
      copy.querySelectorAll(".ProseMirror-widget").forEach((widget) => widget.remove());
      return copy.textContent!;
    };
    const chosen = await bo.page.evaluate(select, [place, random.below(4) * 3]);
    log.push(`selects ${chosen}`);
    for (const text of [["k", "ka"], ["k", "ka", "k"], ["k"], ["k", "ka", "kan", "ka"]][random.below(4)]) {
      await meanwhile();
      log.push(`composes ${text}`);
      await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
    }
    await meanwhile();
    const words = fresh(2);
    await input.send("Input.insertText", { text: words });
    await eventually(async () => assert.ok((await doc.text()).includes(words), log.join("\n")));
    await bo.saved();
    await accept();

    const now = await doc.text();
    const { suggestions = [] } = await doc.get<{ suggestions?: Suggestion[] }>("suggestions");
    const outdated = suggestions.flatMap(({ patches }) => patches.map((patch) => patch.new)).join("");
    const lost = [...text, ...written].filter((letter) => !`\n${now}${outdated}${chosen}${replaced}`.includes(letter));
    const found = { lost, left: now.replace(/[^a-z]/g, ""), times: now.split(words).length - 1 };
    assert.deepEqual(found, { lost: [], left: "", times: 1 }, [...log, JSON.stringify(found), JSON.stringify(now)].join("\n"));
    await eventually(async () => assert.deepEqual(await bo.page.evaluate(() => witness.lines()), now.split("\n").filter(Boolean)));
  }
}

const bold = (from: number, to: number) => ({ op: "format", from, to, set: { bold: true } }) as const;

test("a composition deletes only what was selected, whatever arrives meanwhile", { concurrency: true }, async (t) => {
  const seeds = Array.from({ length: Number(process.env.SEEDS ?? 2) }, (_, i) => first + i);
  await Promise.all(seeds.map((seed) => t.test(`seed ${seed}`, (t) => play(t, seed, seed % 2 === 0))));
});
