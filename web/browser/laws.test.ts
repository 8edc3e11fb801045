// The laws of undo, by random keys, selections, the clipboard and table commands in a Word file with notes and references.
// Undo and redo give the whole earlier sheet, undo spares a colleague who types, and no object vanishes.
//
// A seed fixes the choices, but not which of them are saved together. SEED=n starts from another, and SEEDS=n runs so many.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import type { ItemToCheck } from "../src/client";
import type { CatchUp } from "../src/client";
import { pause } from "../src/client/client";
import { Random } from "../test/model";
import { type Cluster, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";

let browser: Browser;
let cluster: Cluster;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const actsPerSeed = 8;
/** No act makes more steps of undo. */
const stepsPerAct = 4;
const theirLetter = "Ж";

/** All that is stored of each character and paragraph, and what is worked out from that. */
async function sheetOf(doc: string) {
  const [{ client }] = cluster.sites;
  const { version: at, length } = await client.read(doc, { fresh: true, to: 0 });
  const { paragraphs } = await client.call<Structure>(`/v1/docs/${doc}/structure`, { query: { at, limit: 5000 } });
  const items = await client.listAll<ItemToCheck>(`/v1/docs/${doc}/to-check`, "items");
  return {
    ...(await client.slice(doc, { at, from: 0, to: length })),
    labels: paragraphs!.map(({ label }) => label),
    targets: paragraphs!.flatMap(({ fields = [] }) => fields.map(({ target_at }) => target_at)),
    notes: paragraphs!.flatMap(({ objects = [] }) => objects.map(({ id, text }) => ({ id, text }))),
    listed: items.map(({ id, state }) => `${id} ${state}`),
  };
}

async function createContract(doc: string, isNumbered = false): Promise<void> {
  const [{ client }] = cluster.sites;
  await client.importWord(doc, new Blob([readFileSync("../internal/formats/docx/testdata/docxodus-xref-footnotes.docx")]));
  const { version: base, text } = await client.read(doc);
  const at = text.indexOf("\n") + 1;
  const operations = [{ op: "make_table", from: at, to: at + 20, columns: 2 }];
  const { version } = await client.edit(doc, { base, patches: [{ at, insert: "Item\nFee\nSet-up\n100\n" }], operations });
  const numbering = { op: "paragraph", from: at + 20, to: text.length, set: { list: "legal" } };
  if (isNumbered) await client.edit(doc, { base: version, patches: [], operations: [numbering] });
}

/** A note is known by its first words. The later ones may have a reference, which changes as notes and clauses are moved. */
const openingOf = (note?: string) => note && note.slice(0, 30);

class Lawyer {
  readonly story: string[] = [];
  /** The notes in the paragraphs that she has had selected, or deleted from a table. */
  readonly chosen = new Set<string | undefined>();

  constructor(
    private person: Person,
    private random: Random,
    private inserts = false,
  ) {}

  async act(): Promise<void> {
    const pressing =
      (...keys: string[]) =>
      () =>
        this.press(...keys);
    const acts = {
      type: () => this.person.type("ab"),
      enter: pressing("Enter"),
      backspace: () => this.backspace().then(() => this.backspace()),
      delete: pressing("Delete"),
      bold: pressing("Control+b"),
      indent: pressing("Control+]"),
      hide: () => this.person.page.click("[aria-label='Hide the selected words']"),
      move: () => this.carry("Control+x"),
      "move again": () => this.carry("Control+x"),
      copy: () => this.carry("Control+c"),
      table: () => this.changeTable(),
      "table again": () => this.changeTable(),
      references: () => this.person.page.dispatchEvent("[aria-label='Update references']", "click"),
      ...(this.inserts && {
        note: () => this.insert("Footnote", "A note.", "Control+Enter"),
        "note again": () => this.insert("Endnote", "Another.", "Control+Enter"),
        link: () => this.insert("Link", "example.com", "Enter"),
        "link again": () => this.insert("Link", "example.org", "Enter"),
        refer: () => this.insert("Cross-reference", "", "Enter"),
        "refer again": () => this.insert("Cross-reference", "2", "Enter"),
      }),
    };
    const [name, act] = this.pick(Object.entries(acts));
    await this.select(name.startsWith("table") && !this.random.oneIn(4) ? "td p" : "p");
    this.story.push(name);
    await act();
    await (this.random.oneIn(3) ? this.saved() : pause(this.random.below(60)));
  }

  /** Reports whether the page declined a step, and said that someone else had built on it. */
  async travel(key: "Control+z" | "Control+y"): Promise<boolean> {
    let hasDeclined = false;
    for (let n = actsPerSeed * stepsPerAct; n > 0; n--) {
      await this.person.press(key);
      hasDeclined ||= (await this.person.page.locator(".notice", { hasText: "That step was not" }).count()) > 0;
      if (this.random.oneIn(8)) await this.saved();
    }
    await this.saved();
    return hasDeclined;
  }

  async saved(): Promise<void> {
    await this.person.indicates("saved");
  }

  assertSame<T>(actual: T, expected: T, law: string): void {
    try {
      assert.deepEqual(actual, expected);
    } catch (error) {
      assert.fail(`${law}: ${this.story.join(" ")}\n${(error as Error).message}`);
    }
  }

  private pick<T>(all: T[]): T {
    return all[this.random.below(all.length)];
  }

  private async press(...keys: string[]): Promise<void> {
    await this.person.press(...keys);
  }

  /** Right behind a note's mark, that removes the note, and says so. */
  private async backspace(): Promise<void> {
    const { page } = this.person;
    const notes = () => page.$$eval(".note-mark", (marks) => marks.map((mark) => mark.getAttribute("title")!));
    await page.evaluate(() => document.querySelector(".notice")?.remove());
    const before = await notes();
    await this.press("Backspace");
    const after = await notes();
    if (await page.locator(".notice >> text=was removed").count()) this.chosen.add(openingOf(before.find((note, i) => note !== after[i])));
  }

  private async insert(name: string, words: string, key: string): Promise<void> {
    const { page } = this.person;
    await this.saved();
    await page.click(`.toolbar button:text-is("Insert")`);
    await page.getByRole("menuitem", { name }).click();
    await page.locator("dialog[open]").getByRole("textbox").fill(words);
    await this.press(key);
  }

  private async carry(key: string): Promise<void> {
    await this.press(key);
    await this.select("p", "cursor");
    await this.press("Control+v");
  }

  private async select(
    selector: string,
    how = this.pick(["cursor", "cursor", "words", "lines", "triple-click", "triple-click"]),
  ): Promise<void> {
    const { page } = this.person;
    const all = page.locator(`.ProseMirror ${(await page.locator(`.ProseMirror ${selector}`).count()) > 0 ? selector : "p"}`);
    const withNotes = page.locator(".ProseMirror p:has(.note-mark)");
    const among = selector === "p" && this.random.oneIn(2) && (await withNotes.count()) > 0 ? withNotes : all;
    const index = this.random.below(await among.count());
    const times = (key: string, most: number) => Array<string>(this.random.below(most)).fill(key);
    const moves = [...this.pick([["Home"], ["End"], times("Control+ArrowRight", 12)])];
    if (how === "words") moves.push(...times(this.pick(["Control+Shift+ArrowRight", "Control+Shift+ArrowLeft"]), 9));
    if (how === "lines") moves.push(...times(this.pick(["Shift+ArrowDown", "Shift+ArrowUp"]), 6));
    this.story.push(
      `(${how} in ${JSON.stringify((await among.nth(index).textContent())!.slice(0, 20))} ${how === "triple-click" ? "" : moves})`,
    );
    // Clicks in quick succession at one place would count as one.
    await among.nth(index).click({ clickCount: how === "triple-click" ? 3 : 1, position: { x: 2 + (this.story.length % 2) * 12, y: 6 } });
    if (how !== "triple-click") await this.press(...moves);
    await this.noteChosen("p");
  }

  private async noteChosen(around: "p" | "table"): Promise<void> {
    const notes = await this.person.page.$$eval(
      ".ProseMirror :is(.note-mark, .object)",
      (marks, around) => {
        const range = getSelection()!.getRangeAt(0);
        const isIn = (holder: Element | null) => !!holder && range.intersectsNode(holder) && (around === "table" || !range.collapsed);
        return marks
          .filter((mark) => mark.closest(".selectedCell") || isIn(mark.closest(around)))
          .map((mark) => mark.getAttribute("title")!);
      },
      around,
    );
    for (const note of notes) this.chosen.add(openingOf(note));
  }

  private async changeTable(): Promise<void> {
    const { page } = this.person;
    await this.noteChosen("table");
    await page.click(`.toolbar button:text-is("Table")`);
    const commands = page.locator(".menu:popover-open button");
    const command = commands.nth(this.random.below(await commands.count()));
    this.story.push(`"${await command.textContent()}"`);
    await command.click();
  }
}

/** Types a new letter at one random place after another, until `work` is done, and gives those letters. */
async function typeMeanwhile(person: Person, random: Random, work: Promise<void>): Promise<string[]> {
  const letters: string[] = [];
  const putCursor = (place: number) => {
    const walker = document.createTreeWalker(document.querySelector(".ProseMirror")!, NodeFilter.SHOW_TEXT);
    const nodes: Text[] = [];
    while (walker.nextNode()) if (!walker.currentNode.parentElement!.closest(".ProseMirror-widget")) nodes.push(walker.currentNode as Text);
    const node = nodes[place % nodes.length];
    getSelection()!.collapse(node, Math.floor(place / nodes.length) % (node.length + 1));
    document.dispatchEvent(new Event("selectionchange"));
  };
  do {
    await person.page.evaluate(putCursor, random.below(1e6));
    letters.push(String.fromCharCode(0x4e00 + letters.length));
    await person.page.keyboard.insertText(letters.at(-1)!);
  } while (await Promise.race([work.then(() => false), pause(random.below(300)).then(() => true)]));
  return letters;
}

/** The offsets, at a later version, that have so many unchanged characters on each side that no word there has been touched. */
async function untouchedOffsets(doc: string, since: string, at: string, length: number): Promise<number[]> {
  const longestWord = 25;
  const { others } = await cluster.sites[0].client.call<CatchUp>(`/v1/docs/${doc}/catch-up`, { body: { since, at } });
  const offsets: number[] = [];
  let [done, growth] = [0, 0];
  for (const patch of [...others, { at: length }]) {
    for (let offset = done + longestWord; offset < patch.at - longestWord; offset++) offsets.push(offset + growth);
    done = patch.at + (patch.delete ?? 0);
    growth += [...(patch.insert ?? "")].length - (patch.delete ?? 0);
  }
  return offsets;
}

describe("random work", () => {
  const first = Number(process.env.SEED ?? 1);
  for (let seed = first; seed < first + Number(process.env.SEEDS ?? 4); seed++) {
    const alone = (inserts: boolean) => async (t: TestContext) => {
      const [doc, random, [{ client, url }]] = [`laws-${seed}-${inserts}`, new Random(seed), cluster.sites];
      await createContract(doc, inserts);
      const person = await Person.arrive(browser, "Ada");
      t.after(() => person.computer.close());
      await person.open(`${url}/d/${doc}`);
      const ada = new Lawyer(person, random, inserts);
      const same = ada.assertSame.bind(ada);

      const [start, { version: first }] = [await sheetOf(doc), await client.read(doc)];
      const openings = start.notes.flatMap(({ text }) => openingOf(text) || []);
      same([...new Set(openings)], openings, "two notes begin alike");
      for (let n = 0; n < actsPerSeed; n++) await ada.act();
      await ada.saved();
      const end = await sheetOf(doc);
      const isKept = ({ id }: { id: string }) => JSON.stringify(end.objects ?? []).includes(`"id":"${id}"`);
      same(
        start.notes.filter((note) => !isKept(note) && !ada.chosen.has(openingOf(note.text))),
        [],
        "an object has vanished",
      );
      same(
        end.listed.filter((item) => item.endsWith("loose")),
        [],
        "her own work has left something to check",
      );

      await ada.travel("Control+z");
      same(await sheetOf(doc), start, "undo");
      await ada.travel("Control+y");
      same(await sheetOf(doc), end, "redo");

      // A colleague's letters in the midst of words that she has left alone are no reason to decline anything.
      const { version: last, text: whole } = await client.read(doc);
      const kept = await untouchedOffsets(doc, first, last, start.text.length);
      const apart = [0, 1, 2].map((i) => kept[Math.floor(((i + 0.5) * kept.length) / 3)]).filter((at) => at !== undefined);
      await client.edit(doc, { base: last, patches: apart.map((at) => ({ at, insert: theirLetter })) });
      await eventually(async () => assert.ok((await person.text()).includes(theirLetter)));
      const strict = [await ada.travel("Control+z"), (await sheetOf(doc)).text.replaceAll(theirLetter, ""), await ada.travel("Control+y")];
      const redone = await client.read(doc, { fresh: true });
      same([...strict, redone.text.replaceAll(theirLetter, "")], [false, start.text, false, whole], "undo and redo apart from a colleague");

      const { version: base, length } = await client.read(doc);
      const places = [0, 1, 2].map(() => random.below(length)).sort((a, b) => a - b);
      await client.edit(doc, { base, patches: places.map((at) => ({ at, insert: theirLetter })) });
      if (random.oneIn(2)) await eventually(async () => assert.ok((await person.text()).split(theirLetter).length > apart.length + 1));
      const hasDeclined = await ada.travel("Control+z");
      const { text, notes, listed } = await sheetOf(doc);
      same(text.split(theirLetter).length - 1, apart.length + places.length, "each of their letters is there once");
      const spared = [
        text.replaceAll(theirLetter, ""),
        text.length - start.text.length,
        notes,
        listed.filter((item) => item.endsWith("loose")),
      ];
      if (!hasDeclined) same(spared, [start.text, apart.length + places.length, start.notes, []], "undo beside a colleague");
      same(person.troubles, [], "the page had trouble");
    };
    test(`is undone and redone exactly, spares a colleague, and loses no object (seed ${seed})`, alone(false));
    test(`keeps those laws with new notes, links and references (seed ${seed})`, alone(true));

    test(`beside a colleague who types is undone without loss to either (seed ${seed})`, async (t) => {
      const [doc, [here, , far]] = [`beside-${seed}`, cluster.sites];
      await createContract(doc);
      const people = await Promise.all([Person.arrive(browser, "Ada"), Person.arrive(browser, "Bo")]);
      t.after(() => Promise.all(people.map(({ computer }) => computer.close())));
      const start = await sheetOf(doc);
      await far.client.read(doc, { fresh: true });
      await Promise.all([here, far].map(({ url }, i) => people[i].open(`${url}/d/${doc}`)));
      const ada = new Lawyer(people[0], new Random(-seed));
      let [hasDeclined, deleted] = [false, ""];
      await people[0].page.evaluate(() => {
        const [root, drawn] = [document.querySelector(".ProseMirror")!, new Set<string>()];
        const note = () => [...root.textContent!].forEach((letter) => drawn.add(letter));
        new MutationObserver(note).observe(root, { subtree: true, childList: true, characterData: true });
        Object.assign(window, { gone: () => [...drawn].filter((letter) => !root.textContent!.includes(letter)).join("") });
      });
      const work = async () => {
        for (let n = 0; n < actsPerSeed; n++) await ada.act();
        deleted = await people[0].page.evaluate((): string => Reflect.get(window, "gone")());
        hasDeclined = await ada.travel("Control+z");
      };
      const letters = await typeMeanwhile(people[1], new Random(seed), work());
      await people[1].indicates("saved");

      const end = await sheetOf(doc);
      const hisLetters = /[\u4e00-\u9fff]/g;
      const staysDeleted = (letter: string) => hasDeclined && deleted.includes(letter) && !end.text.includes(letter);
      ada.assertSame(
        end.text.match(hisLetters)!.toSorted(),
        letters.filter((letter) => !staysDeleted(letter)),
        "each of his letters is there once",
      );
      if (!hasDeclined) ada.assertSame(end.text.replace(hisLetters, ""), start.text, "undo");
      const ids = [...Object.keys(end.kinds ?? {}), ...end.listed.map((item) => item.split(" ")[0])];
      // A step that stays may have deleted the objects that she chose.
      const wanted = hasDeclined
        ? start.notes.filter(({ text }) => !ada.chosen.has(openingOf(text))).map(({ id }) => id)
        : Object.keys(start.kinds!);
      ada.assertSame(
        wanted.filter((id) => !ids.includes(id)),
        [],
        "an object has vanished",
      );
      const drawn = ({ page }: Person) => page.$$eval(".ProseMirror :is(tr, p)", (all) => all.map((line) => line.textContent));
      await eventually(async () => ada.assertSame(await drawn(people[0]), await drawn(people[1]), "both pages show the same"));
      ada.assertSame(
        people.flatMap(({ troubles }) => troubles),
        [],
        "a page had trouble",
      );
    });
  }
});
