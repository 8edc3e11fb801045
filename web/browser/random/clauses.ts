// Random work in a few clauses and cells. No letter is typed twice, and each belongs to the line that it was typed in.

import type { Random } from "../../test/model";
import type { Lawyer } from "../pair";
import { lettersOf } from "./ledger";

export class Letters {
  private homes = new Map<string, number>();

  /** New letters for the line that has `beside`, or else for one of their own. */
  fresh(count: number, beside = ""): string {
    const home = this.homes.get(beside) ?? this.homes.size;
    const made = Array.from({ length: count }, (_, i) => String.fromCharCode(0x4e00 + this.homes.size + i));
    for (const letter of made) this.homes.set(letter, home);
    return made.join("");
  }

  areOfOneLine = (words: string) => new Set(lettersOf(words).map((letter) => this.homes.get(letter))).size <= 1;
}

/** What one person did in a round, by what their page drew just before and after each key. */
export class Turn {
  readonly story: string[] = [];
  readonly put = new Set<string>();
  readonly taken = new Set<string>();
  /** The letters that they replaced, and those beside. It is absent if they did more than type. */
  touched? = new Set<string>();

  constructor(
    private lawyer: Lawyer,
    private random: Random,
    private letters: Letters,
  ) {}

  async act(): Promise<void> {
    const { lawyer, random } = this;
    const before = await this.drawn();
    const lines = before.lines.filter(({ words }) => words !== "");
    const { words, isCell } = lines[random.below(lines.length)];
    const from = random.below(words.length);
    const type = async (count: number, typed: number) => {
      for (const letter of words.slice(Math.max(0, from - 1), from + count + 1)) this.touched?.add(letter);
      await this.select(words[from], Math.min(count, words.length - from));
      await (typed > 0 ? lawyer.page.keyboard.insertText(this.letters.fresh(typed, words[0])) : lawyer.press("Delete"));
    };
    const others = lines.filter((line) => !line.isCell && line.words !== words);
    const move = async () => {
      await lawyer.page.locator(".ProseMirror p", { hasText: words[0] }).click({ clickCount: 3, position: { x: 4, y: 6 } });
      await lawyer.press("Control+x");
      await this.select(others[random.below(others.length)].words[0], 0);
      await lawyer.press("Control+v");
    };
    const commands = ["Insert a row below", "Insert a column to the right", "Delete the row"];
    const reshape = () => lawyer.choose("Table", commands[random.below(commands.length)]);
    const typing = { type: () => type(0, 2), retype: () => type(3, 2), "retype more": () => type(5, 2), delete: () => type(2, 0) };
    const rest = {
      note: () => lawyer.footnote(`Note ${this.letters.fresh(1).charCodeAt(0)}`),
      shape: () => (isCell ? reshape() : others.length > 0 && move()),
      undo: () => lawyer.press("Control+z"),
      "undo twice": () => lawyer.press("Control+z", "Control+z"),
      redo: () => lawyer.press("Control+y"),
    };
    const acts = Object.entries({ ...typing, ...rest });
    const [name, act] = acts[random.below(acts.length)];
    if (name in rest) this.touched = undefined;
    await this.select(words[from], 0);
    await act();
    const after = await this.drawn();
    for (const thing of before.things) if (!after.things.includes(thing)) (this.taken.add(thing), this.put.delete(thing));
    for (const thing of after.things) if (!before.things.includes(thing)) this.put.add(thing);
    this.story.push(`${name} at ${words[from]}: ${after.lines.map((line) => line.words).join("|")}`);
  }

  /** Its things are the letters, and the words of the notes. */
  private async drawn() {
    const { page } = this.lawyer;
    const all = await page.$$eval(".ProseMirror p", (lines) => lines.map((line) => [line.textContent!, !!line.closest("td")] as const));
    const lines = all.map(([text, isCell]) => ({ words: lettersOf(text).join(""), isCell }));
    const notes = await page.$$eval(".note-mark", (marks) => marks.map((mark) => mark.getAttribute("title")!));
    return { lines, things: [...lines.flatMap(({ words }) => [...words]), ...notes] };
  }

  private select(first: string, count: number): Promise<void> {
    const select = ([first, count]: readonly [string, number]) => {
      const root = document.querySelector<HTMLElement>(".ProseMirror")!;
      const places: [Text, number][] = [];
      for (const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT); walker.nextNode();)
        for (const { index } of walker.currentNode.nodeValue!.matchAll(/[\u4e00-\u9fff]/g))
          places.push([walker.currentNode as Text, index]);
      const start = places.findIndex(([node, at]) => node.data[at] === first);
      const [node, at] = places[start + Math.max(0, count - 1)];
      root.focus();
      getSelection()!.setBaseAndExtent(...places[start], node, at + Math.min(1, count));
      document.dispatchEvent(new Event("selectionchange"));
    };
    return this.lawyer.page.evaluate(select, [first, count] as const);
  }
}
