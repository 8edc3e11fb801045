// Ada works, undoes and redoes, while Bo works in the same few lines. No letter is typed twice, and each belongs to the clause that it was typed in.
// Whatever is undone, no letter is there twice, no line has letters of two clauses, and none of Bo's goes. SEEDS and SEED choose the runs.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Change } from "../src/sync/change";
import { FlatText, type Line } from "../src/sync/flat-text";
import { History } from "../src/view/history";
import { Random } from "./model";

class Desk {
  readonly text: FlatText;
  readonly history: History;
  readonly story: string[] = [];
  declined = 0;

  private clauses = new Map<string, number>();
  private his = "";

  constructor(readonly random: Random) {
    this.text = new FlatText([0, 1, 2, 3, 4].map(() => `${this.letters(5)}\n`).join(""));
    this.history = new History(this.text);
  }

  get lines(): Line[] {
    return this.text.length > 0 ? this.text.lines(0, this.text.length) : [];
  }

  work(who: "Ada" | "Bo", line: Line, kinds = 7): void {
    const { random } = this;
    const from = line.from + random.below(line.text.length + 1);
    const to = Math.min(line.to, from + 1 + random.below(3));
    const fresh = (clause?: number) => {
      const words = this.letters(2, clause);
      if (who === "Bo") this.his += words;
      return words;
    };
    const [clause, whole] = [this.clauses.get(line.text[0]), { from: line.from, to: line.to + 1, insert: "" }];
    const put = (at: number, insert: string) => this.make(who, { from: at, to: at, insert });
    [
      () => put(from, fresh(clause)),
      () => this.make(who, { from, to, insert: fresh(clause) }),
      () => this.make(who, { from, to, insert: "" }),
      () => put(line.from, `${random.oneIn(2) ? "" : fresh()}\n`),
      () => put(line.to, `\n${random.oneIn(2) ? "" : fresh()}`),
      () => this.make(who, whole),
      () => (this.make(who, whole, true), put(this.lines[random.below(this.lines.length)]?.from ?? 0, `${line.text}\n`)),
    ][random.below(kinds)]();
  }

  travel(way: "undo" | "redo"): void {
    const [before, travel] = [this.text.toString(), this.history[way]()];
    if (typeof travel === "string") this.declined++;
    else for (const change of travel?.changes.toReversed() ?? []) this.text.replace(change);
    const letters = this.text.toString().replaceAll("\n", "");
    this.tell(typeof travel === "string" ? travel : way);
    assert.equal(new Set(letters).size, letters.length, "a letter is there twice");
    for (const { text } of this.lines)
      assert.ok(new Set([...text].map((letter) => this.clauses.get(letter))).size <= 1, "two clauses share a line");
    for (const letter of this.his) assert.ok(letters.includes(letter) || !before.includes(letter), "a letter of his has gone");
  }

  private make(who: string, change: Change, cuts = false): void {
    if (change.from === change.to && change.insert === "") return;
    // What she deletes or moves is hers to bring back and take away again.
    if (who === "Ada") this.his = [...this.his].filter((letter) => !this.text.slice(change.from, change.to).includes(letter)).join("");
    if (who === "Ada") this.history.record([change], false, cuts);
    else this.history.follow(change);
    this.text.replace(change);
    this.tell(`${who} ${JSON.stringify(change)}`);
  }

  private tell(what: string): void {
    this.story.push(`${this.text.toString().replaceAll("\n", "|")} after ${what}`);
  }

  private letters(count: number, clause = this.clauses.size): string {
    const letters = Array.from({ length: count }, (_, i) => String.fromCharCode(0x3b1 + this.clauses.size + i));
    for (const letter of letters) this.clauses.set(letter, clause);
    return letters.join("");
  }
}

function forSeeds(play: (desk: Desk, random: Random) => void): void {
  const first = Number(process.env.SEED ?? 1);
  for (let seed = first; seed < first + Number(process.env.SEEDS ?? 3000); seed++) {
    const desk = new Desk(new Random(seed));
    try {
      play(desk, desk.random);
    } catch (error) {
      throw new Error(`seed ${seed}: ${error}\n${desk.story.join("\n")}`);
    }
  }
}

test("undo and redo beside a colleague double nothing, and put no word into another clause", () =>
  forSeeds((desk, random) => {
    for (let step = 0; step < Number(process.env.STEPS ?? 20) && desk.lines.length > 0; step++) {
      const [act, line] = [random.below(7), desk.lines[random.below(Math.min(3, desk.lines.length))]];
      if (act < 4) desk.work(act < 2 ? "Ada" : "Bo", line);
      else desk.travel(act < 6 ? "undo" : "redo");
    }
  }));

test("nothing is declined while he types and retypes only in a clause that she leaves alone", () =>
  forSeeds((desk, random) => {
    const hers = () => desk.lines.slice(0, -1).map(({ text }) => text);
    const start = hers();
    for (let step = 0; step < 8 && desk.lines.length > 1; step++) {
      desk.work("Ada", desk.lines[random.below(desk.lines.length - 1)]);
      desk.work("Bo", desk.lines.at(-1)!, 2);
    }
    const end = hers();
    for (const [way, wanted] of [
      ["undo", start],
      ["redo", end],
    ] as const) {
      for (let step = 0; step < 16; step++) (desk.travel(way), desk.work("Bo", desk.lines.at(-1)!, 2));
      assert.deepEqual([desk.declined, hers()], [0, wanted]);
    }
  }));
