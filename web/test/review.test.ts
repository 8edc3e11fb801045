import assert from "node:assert/strict";
import { test } from "node:test";
import { idInPath } from "../src/client/path";
import { differingParagraphs } from "../src/review/compare";
import { stack } from "../src/review/margin";
import { acceptedAt, disturbs, extend, remainder, shorten } from "../src/review/proposal";
import { FlatText } from "../src/sync/flat-text";

test("a suggestion grows at either end, and Backspace takes whole characters off its new words", () => {
  const struck = extend({ from: 4, to: 5, insert: "" }, { from: 3, to: 4, insert: "" });
  const typed = extend(struck, { from: 3, to: 3, insert: "a 👩‍⚖️" });
  assert.deepEqual(typed, { from: 3, to: 5, insert: "a 👩‍⚖️" });
  assert.equal(shorten(typed, "character").insert, "a ");
  assert.deepEqual(extend(typed, { from: 4, to: 9, insert: "b" }), { from: 3, to: 9, insert: "b" });
});

test("only a change among a suggestion's words disturbs it, or one at the place of a pure insert", () => {
  const insertsAt = (range: { from: number; to: number }) =>
    [2, 3, 4, 5].filter((at) => disturbs({ from: at, to: at, insert: "x" }, range));
  assert.deepEqual(insertsAt({ from: 3, to: 5 }), [4]);
  assert.deepEqual(insertsAt({ from: 3, to: 3 }), [3]);
});

test("once a shorter suggestion is accepted, a longer one keeps only what differs from it", () => {
  // "Pay in 30 days" becomes "Pay in ten days".
  const shorter = { from: 7, to: 9, insert: "ten" };
  assert.equal(acceptedAt(shorter, [{ ...shorter, insert: "six" }], new FlatText("Pay in six days")), undefined);
  assert.equal(acceptedAt(shorter, [shorter], new FlatText("Pay in ten days")), 10);
  const rest = (from: number, to: number, insert: string) => remainder({ from, to, insert }, shorter, 10, [shorter]);
  assert.deepEqual(rest(7, 9, "ten working"), [{ from: 10, to: 10, insert: " working" }]);
  assert.deepEqual(rest(7, 14, "two"), [{ from: 8, to: 15, insert: "wo" }]);
  assert.deepEqual(rest(4, 9, "ten")[0], { from: 4, to: 7, insert: "" });
});

test("cards never overlap, and the active one stays level with its words", () => {
  assert.deepEqual(stack([100, 110, 120, 400], [50, 50, 50, 50], -1, 800), [100, 150, 200, 400]);
  assert.deepEqual(stack([100, 110, 120, 130], [50, 50, 50, 50], 2, 800), [20, 70, 120, 170]);
  assert.deepEqual(stack([790], [50], 0, 800), [750]);
});

test("a comparison pairs changed paragraphs, and shows one of two equal ones going", () => {
  const shown = differingParagraphs("A\nPay in 30 days\nB\nB", "New\nA\nPay in 60 days\nB").map(
    (d) => `${d.before}[${d.old}|${d.now}]${d.after}`,
  );
  assert.deepEqual(shown, ["[|New]", "Pay in [30 |60 ]days", "[B|]"]);
});

test("a comparison shows a paragraph that has moved", () => {
  const shown = differingParagraphs("Tenant\nRepairs\nRent\nLandlord\nFee 1", "Tenant\nRent\nLandlord\nRepairs\nFee 2");
  assert.deepEqual(shown.map((d) => `${d.old}|${d.now}`).sort(), ["Fee 1|Repairs", "Repairs|", "|Fee 2"]);
});

test("a comparison is not put out of step by lines that repeat", () => {
  const schedule = (excluded: number, fee: number) =>
    Array.from({ length: 150 }, (_, n) => `Item ${n}\n${n === excluded ? "Excluded" : "Included"}\n`).join("") + `Fee ${fee}`;
  const shown = differingParagraphs(schedule(0, 1), schedule(-1, 2)).map((d) => `${d.old}|${d.now}`);
  assert.deepEqual(shown, ["Excluded|Included", "1|2"]);
});

test("a comparison pairs lines though none occurs only once", () => {
  const form = Array.from({ length: 150 }, (_, n) => `Clause ${n}\n`).join("");
  const shown = (first: string) =>
    differingParagraphs(`Draft 1\n${form}${form}Fee 10`, `Draft 2\n${first}${form}Fee 20`).map((d) => `${d.old}|${d.now}`);
  assert.deepEqual(shown(form), ["1|2", "10|20"]);
  assert.deepEqual(shown(form.replace("Clause 3\n", "")), ["1|2", "Clause 3|", "10|20"]);
});

test("an ID that looks like a step of a path stays in the path", () => {
  const sent = (id: string) => new URL(`http://node/suggestions/${idInPath(id)}/accept`).pathname.split("/")[2];
  assert.deepEqual([".", "..", "...", "a/b"].map(sent), ["%00.", "%00..", "...", "a%2Fb"]);
  assert.equal(sent("a/../..b/."), "a%2F%7F..%2F..b%2F%7F.");
});
