import assert from "node:assert/strict";
import { test } from "node:test";
import type { Slice } from "../src/client";
import { charactersOf, sliceOf } from "../src/structure/characters";
import { toHTML } from "../src/structure/clip";
import { isCopyOf } from "../src/structure/clipboard";
import { StructureExcerpt } from "../src/structure/excerpt";
import { Looks, noStyles } from "../src/structure/looks";
import { encodePath, lineStep, newContainer, pathOf } from "../src/structure/path";
import { FlatText } from "../src/sync/flat-text";

test("what was copied here is pasted only if the clipboard still has it", () => {
  const copied = "Pay\u00a0the rent.\n";
  const pasted = [copied, "Pay the rent.\r\n", "Pay\u00a0the\nrent.\n", "Pay\u00a0the  rent.\n", "Pay\u00a0the\u00a0rent.\n"];
  assert.deepEqual(
    pasted.map((text) => isCopyOf(text, copied)),
    [true, true, false, false, false],
  );
});

test("a slice loses nothing in the page, though its offsets count code points", () => {
  const slice: Slice = {
    text: "😀a😁\nb",
    runs: [
      { length: 3, look: { bold: "true", "@7": "1" } },
      { length: 2, look: {} },
    ],
    paragraphs: [{ ids: ["P1"], props: { align: "center" } }],
    objects: [
      { id: "3", at: 0, side: "right" },
      { id: "4", at: 3, side: "left", order: 2 },
    ],
    kinds: { 3: "bookmark", 4: "footnote", 7: "link" },
  };
  const again = sliceOf(slice.text, charactersOf(slice), new Map([["7", "link"]]));
  assert.deepEqual(JSON.parse(JSON.stringify(again)), slice);
});

test("a path is read as it was written", () => {
  const path = [newContainer("table"), newContainer("row"), newContainer("cell", 63n * lineStep)];
  assert.deepEqual(pathOf({ in: encodePath(path) }), path);
});

test("words that their paragraph's style hides are not given to other programs", () => {
  const looks = new Looks({ ...noStyles, styles: [{ id: "Aside", name: "Aside", kind: "paragraph", text: { hidden: true } }] });
  const slice = { text: "Go to 4m now\n", runs: [{ length: 8 }, { length: 4, look: { hidden: "false" } }] };
  const page = { length: 13, structured: true, paragraphs: [{ from: 0, to: 12, format: { style: "Aside" } }] };
  const excerpt = new StructureExcerpt(new Map()).load([page], slice, 0);
  assert.equal(toHTML({ from: 3, to: 12 }, new FlatText(slice.text), excerpt, looks).replace(/<[^>]*>/g, ""), " now");
});
