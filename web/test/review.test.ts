import assert from "node:assert/strict";
import { test } from "node:test";
import { idInPath } from "../src/client/path";
import { differingParagraphs } from "../src/review/compare";
import { stack } from "../src/review/margin";
import { acceptedAt, disturbs, extend, remainder, shorten } from "../src/review/proposal";
import { wordings } from "../src/review/wordings";
import { FlatText } from "../src/view/flat-text";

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

const rival = (id: string, deleted: string, text: string) => ({ id, author: id.slice(0, 3), deleted, text });

/** The original and each rival, or null for one that cannot be chosen. */
function offered(listed: string, edits: ReturnType<typeof rival>[], now: string): (string | null)[] {
  const { original, isWhole, rivals } = wordings({ id: "", from: 0, to: 0, original: listed, rivals: edits }, now);
  return [isWhole ? original : null, ...rivals.map((w) => ("inserted" in w && w.isWhole ? w.before + w.inserted + w.after : null))];
}

test("a rival's wording has the rest of the original, and a person's keystrokes are one wording", () => {
  const keys = [rival("ada:1", "0", ""), rival("ada:2", "3", "1"), rival("ada:3", "", "4")];
  const rivals = [rival("bot:1", "30 days", "a week"), ...keys, rival("cat:1", "days", "hours")];
  assert.deepEqual(offered("30 days", rivals, "a week14hours"), ["30 days", "a week", null, "30 hours"]);
  assert.deepEqual(offered("30", [...keys, rival("bot:1", "30", "60")], "1460"), ["30", "14", "60"]);
});

test("a conflict offers only wordings that somebody wrote", () => {
  const typing = (...keys: string[][]) => keys.map(([deleted, text], i) => rival(`ada:${i}`, deleted, text));
  const bot = rival("bot:1", "9", "200");
  const withTypo = typing(["9", "1"], ["", "6"], ["6", ""], ["", "5"], ["", "0"]);
  assert.deepEqual(offered("9 … 6", [...withTypo, bot], "150200"), ["9", "150", "200"]);
  assert.deepEqual(offered("9", [...typing(["9", "5"], ["", "0"], ["", "1"]), bot], "150200"), ["9", null, "200"]);
  const latest = typing(...Array(19).fill(["", "0"]));
  assert.deepEqual(offered("9", [...latest, bot], `15${"0".repeat(19)}200`), ["9", null, null]); // Either may have typed more.
  const twoPlaces = [rival("ada:1", "Tenant", "Bob"), rival("ada:2", "", "not "), rival("bot:1", "Tenant is liable", "none")];
  assert.deepEqual(offered("Tenant is liable", twoPlaces, "Bobnot none"), ["Tenant is liable", null, "none"]);
  const moved = [{ ...rival("ada:1", "not ", "not "), scattered: true }, rival("bot:1", "not pay, or repair", "leave")];
  assert.deepEqual(offered("not pay, or repair", moved, "leavenot "), ["not pay, or repair", null, "leave"]);
  const thenPasted = [rival("ada:1", "thirty", "ten"), rival("ada:2", "", " English business"), rival("bot:1", "thirty", "sixty")];
  assert.deepEqual(offered("thirty", thenPasted, "ten English businesssixty"), ["thirty", null, null, "sixty"]);
  const insert = [rival("ada:1", "", "not "), rival("bot:1", "is liable", "must repair")];
  assert.deepEqual(offered("is liable", insert, "must repairnot "), ["is liable", null, "must repair"]);
  assert.deepEqual(offered("3 … 0", [...typing(["0", ""], ["3", ""]), rival("bot:1", "3", "6")], "6"), [null, null, null]);
});

test("keys that were typed out of order are not offered in order, whatever a rival wrote", () => {
  const numbers = [2, 3, 4].flatMap((n) => Array.from({ length: 2 ** n }, (_, i) => i.toString(2).padStart(n, "0").replaceAll("1", "5")));
  const hers = (keys: string, theirs: string, now: string) => {
    const typing = [...keys].map((key, i) => rival(`ada:${i}`, i === 0 ? "9" : "", key));
    return offered("9", [...typing, rival("bot:1", "9", theirs)], now)[1];
  };
  assert.deepEqual([hers("500", "5000", "0505000"), hers("500", "5000", "5005000")], [null, "500"]);
  const letters = (words: string) => [...words].sort().join("");
  for (const written of numbers) {
    for (const keys of numbers.filter((keys) => letters(keys) === letters(written))) {
      for (const theirs of numbers) {
        for (let at = 0; at <= written.length; at++) {
          const now = written.slice(0, at) + theirs + written.slice(at);
          assert.equal(hers(keys, theirs, now) ?? written, written, `${keys} and ${theirs} in ${now}`);
        }
      }
    }
  }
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
});
