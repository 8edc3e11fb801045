// Each way that we know in which the page, read back during a composition, tells of a deletion that nobody chose.
// See journal/bugs/0.4/composing-1.md.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { StructureOperation } from "../src/client";
import { pause } from "../src/client/client";
import { Doc } from "./pair";
import { eventually } from "./person";

async function open(t: TestContext, text: string, ...operations: StructureOperation[]) {
  const doc = await Doc.of(text, ...operations);
  const bo = await doc.openFor(t, "Bo");
  const input = await bo.computer.newCDPSession(bo.page);
  return {
    doc,
    bo,
    async compose(...stages: string[]): Promise<void> {
      for (const text of stages)
        await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
    },
    finish: (text: string) => input.send("Input.insertText", { text }),
    /** The page and the cluster both end with a text. */
    async endsAs(wanted: string): Promise<void> {
      await pause(200);
      await bo.saved();
      await eventually(async () => assert.deepEqual([await doc.text(), await bo.text()], [wanted, wanted]));
    },
  };
}

test("composing over a selection with a suggestion in it leaves none of its first letters", async (t) => {
  const { doc, bo, compose, finish } = await open(t, "一丁丂七丄");
  await doc.post("edits", { mode: "suggest", patches: [{ at: 0, insert: "丅丆" }] });
  await doc.post("edits", { mode: "suggest", patches: [{ at: 2, insert: "万丈" }] });
  await bo.sees("丅丆一丁万丈");
  await bo.press("Control+a");
  await compose("k", "ka");
  await finish("契約");
  await eventually(async () => assert.match(await doc.text(), /契約/));
  assert.equal(await doc.text(), "契約");
});

test("a composition that begins before the page has heard from its site is saved as it goes", async (t) => {
  const { doc, bo, compose } = await open(t, "一丁丂七丄");
  await bo.page.route(/\/watch/, () => {}); // The request waits until the route is removed.
  await bo.reload();
  await bo.select("一丁");
  await compose("k", "ka");
  await bo.page.unrouteAll();
  await eventually(async () => assert.equal(await doc.text(), "一丁ka丂七丄"));
});

test("words that arrive while the composing tab is hidden are kept", async (t) => {
  const { doc, bo, compose, finish, endsAs } = await open(t, "一丁丂七丄");
  await bo.select("一丁");
  await compose("k", "ka");
  await eventually(async () => assert.match(await doc.text(), /k/));
  await bo.page.evaluate(() => Object.defineProperty(document, "hidden", { value: true, configurable: true }));
  await doc.post("edits", { patches: [{ at: 1, insert: "丅丆万丈" }] });
  await pause(1500); // for the edit to reach his page, which shows nothing of it yet
  await bo.page.evaluate(() => Reflect.deleteProperty(document, "hidden"));
  await finish("契約");
  await endsAs("一丅丆万丈丁契約丂七丄");
});

test("a composition that is shortened in formatted words goes on, while a colleague writes there", async (t) => {
  const { doc, bo, compose, finish, endsAs } = await open(t, "一丁丂七丄", { op: "format", from: 0, to: 5, set: { bold: true } });
  await bo.select("一丁");
  await compose("k", "ka", "kan", "ka", "k");
  await doc.post("edits", { patches: [{ at: 1, insert: "丅丆万丈" }] });
  await pause(1500);
  await compose("ke");
  await finish("契約");
  await endsAs("一丅丆万丈丁契約丂七丄");
});

test("a composition that is given up takes all its letters, and no others", async (t) => {
  const { bo, compose, endsAs } = await open(t, "一丁丂七丄");
  await bo.select("一丁");
  await compose("k", "kan", "");
  await endsAs("一丁丂七丄");
});

/** What a browser may do to the page in the middle of a composition. "k" has been composed in front of 丂七丄丅. */
const mishaps: Record<string, () => void> = {
  "drops letters beside it": () => {
    const node = getSelection()!.anchorNode as Text;
    node.deleteData(node.data.indexOf("丂"), 4);
  },
  "loses it, and selects letters beside it": () => {
    const node = getSelection()!.anchorNode as Text;
    node.data = node.data;
    getSelection()!.setBaseAndExtent(node, node.data.indexOf("丂"), node, node.data.indexOf("丆"));
  },
  "loses it, and selects into the next paragraph": () => {
    const node = getSelection()!.anchorNode as Text;
    node.data = node.data;
    getSelection()!.setBaseAndExtent(node, node.data.indexOf("丂"), document.querySelector(".ProseMirror p + p")!.firstChild!, 1);
  },
  "loses it": () => {
    const { anchorNode, anchorOffset } = getSelection()!;
    anchorNode!.nodeValue = anchorNode!.nodeValue;
    getSelection()!.collapse(anchorNode, anchorOffset);
  },
};

for (const [name, mishap] of Object.entries(mishaps)) {
  for (const stages of [["ka"], []]) {
    test(`nothing but the composition changes if the browser ${name}, ${stages.length > 0 ? "midway" : "at its end"}`, async (t) => {
      const { bo, compose, finish, endsAs } = await open(t, "一丁丂七丄丅丆\n万丈");
      await bo.select("一丁");
      await compose("k");
      await bo.page.evaluate(mishap);
      await compose(...stages);
      await finish("契約");
      await endsAs("一丁契約丂七丄丅丆\n万丈");
    });
  }
}

test("a change of the page that no input announced deletes only what is selected", async (t) => {
  const { bo, endsAs } = await open(t, "一丁丂七丄");
  await bo.select("一");
  await bo.page.evaluate(() => (getSelection()!.anchorNode as Text).replaceData(2, 2, "丅"));
  await bo.isTold(/not selected/);
  await bo.select("一", "丁丂");
  await bo.page.evaluate(() => document.execCommand("insertText", false, "丆"));
  await endsAs("一丆七丄");
});

test("in suggest mode, words that are composed one after another are one suggestion", async (t) => {
  const { doc, bo, compose, finish } = await open(t, "一丁丂七丄");
  await bo.click("Suggest");
  await bo.select("一", "丁");
  for (const word of ["契", "約"]) await Promise.all([compose("k"), finish(word)]);
  await eventually(async () => {
    const patches = (await doc.suggestions()).flatMap(({ patches }) => patches.map((patch) => [patch.old, patch.new]));
    assert.deepEqual(patches, [["丁", "契約"]]);
  });
});

test("words at the cursor can be converted again", async (t) => {
  const { bo, endsAs } = await open(t, "一丁丂七丄");
  await bo.select("一丁丂");
  // No test can have the browser begin on words that are there, as on a phone, so these are its events.
  await bo.page.evaluate(async () => {
    const [root, node] = [document.activeElement!, getSelection()!.anchorNode as Text];
    const targetRanges = [new StaticRange({ startContainer: node, startOffset: 1, endContainer: node, endOffset: 3 })];
    root.dispatchEvent(new CompositionEvent("compositionstart"));
    root.dispatchEvent(new InputEvent("beforeinput", { inputType: "insertCompositionText", data: "契", isComposing: true, targetRanges }));
    node.replaceData(1, 2, "契");
    await Promise.resolve();
    root.dispatchEvent(new CompositionEvent("compositionend", { data: "契" }));
  });
  await endsAs("一契七丄");
});
