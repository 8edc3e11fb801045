import assert from "node:assert/strict";
import { test } from "node:test";
import { patternOf, replacing } from "../src/find/matching";
import { applyAll } from "../src/sync/change";
import { Random } from "./model";

function changesOf(text: string, words: string, replacement: string, matchCase = false) {
  const search = { words, matchCase, wholeWords: false };
  return [...text.matchAll(patternOf(search))].flatMap((match) => replacing(search, match[0], match.index, replacement));
}

const replaced = (...given: Parameters<typeof changesOf>) => applyAll(given[0], changesOf(...given));

test("a replacement keeps the forms of the quotes and spaces that it does not change", () => {
  assert.equal(
    replaced("Customer’s\u00a0Data, Customer's Data", "Customer's Data", "Client's Files"),
    "Client’s\u00a0Files, Client's Files",
  );
  assert.equal(replaced("“Fee” or 'Fee'", '"Fee"', '"Price"'), "“Price” or 'Fee'");
  assert.equal(replaced("it's, it‘s", "'", "’"), "it’s, it’s");
  assert.equal(replaced("it’s", "’", "'"), "it's");
});

test("a replacement has the capitals of its match", () => {
  assert.equal(replaced("party, Party, NEITHER PARTY", "party", "side"), "side, Side, NEITHER SIDE");
  assert.equal(replaced("NEITHER PARTY", "PARTY", "Side"), "NEITHER Side");
});

test("a replacement changes only the words that differ", () => {
  assert.deepEqual(changesOf("😀 Section 3.1 above", "Section 3.1 above", "Clause 3.1"), [
    { from: 3, to: 10, insert: "Clause" },
    { from: 14, to: 20, insert: "" },
  ]);
});

test("but for those forms, any replacement reads as it was typed", () => {
  const random = new Random(1);
  const letters = ["a", "b", "😀", " ", "\u00a0", "'", "’", "ʼ", "."];
  const some = (most: number) => Array.from({ length: 1 + random.below(most) }, () => letters[random.below(letters.length)]).join("");
  const plain = (text: string) => text.replace(/[’ʼ]/g, "'").replaceAll("\u00a0", " ");
  for (let n = 0; n < 5000; n++) {
    const [words, replacement] = [some(6), some(6)];
    const text = some(4) + plain(words) + some(4) + words;
    assert.equal(plain(replaced(text, words, replacement)), plain(text).replaceAll(plain(words), plain(replacement)));
    assert.deepEqual(changesOf(text, words, words), []);
  }
});

test("a word with an optional hyphen is found whole, and its halves are no whole words", () => {
  const text = "the cur\u00adrent tenant’s";
  const find = (words: string) => patternOf({ words, matchCase: false, wholeWords: true }).exec(text)?.[0];
  assert.deepEqual(["current", "rent", "cur"].map(find), ["cur\u00adrent", undefined, undefined]);
  const search = { words: "current tenant's", matchCase: false, wholeWords: false };
  assert.equal(applyAll(text, replacing(search, text.slice(4), 4, "former tenant's")), "the former tenant’s");
});
