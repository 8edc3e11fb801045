// Runs inside each page, before the editor. It knows the page only as a person does, by what is drawn.

/** What a page has done since it was last asked. */
export interface Testimony {
  /** The letters that a deleting key found beside the cursor. */
  aimedAt: string;
  /** The letters that the same keys, or the selection, would have found in the text as it was drawn a moment earlier. */
  aimedLate: string;
  /** What undo and redo took out, and brought back. */
  undone: string;
  restored: string;
  clipboard: string;
}

export interface Witness {
  /** The text without suggestions' new words or others' cursors, and without empty lines. */
  lines(): string[];
  /** Selects up to `count` letters from a place between 0 and 1, and gives all that is then selected, suggested words included. */
  select(place: number, count: number): string;
  /** Offers a letter to the page as a keyboard would, and has the browser insert it unless the page does. */
  input(letter: string): void;
  /** Gives a command of the Table menu at a cell, and gives the letters of its row. */
  commandTable(place: number, command: string): string;
  /** Those of some letters that the page has ever drawn. */
  drawn(letters: string): string;
  testify(): Testimony;
}

declare global {
  const witness: Witness;
}

/** It is sent to the browser as text, so it can use nothing from outside itself. */
export function installWitness(): void {
  const silent = (): Testimony => ({ aimedAt: "", aimedLate: "", undone: "", restored: "", clipboard: "" });
  const everDrawn = new Set<string>();
  let testimony = silent();
  /** A person may still be acting on what was drawn this long before they put the cursor there. */
  const readingMs = 2000;
  let drawings: { text: string; until: number }[] = [];
  let selected = { places: [] as { text: string; from: number; to: number }[], keysSince: 0, letters: "" };

  const root = () => document.querySelector<HTMLElement>(".ProseMirror");
  const pick = <T>(items: T[], place: number): T | undefined => items[Math.floor(place * items.length)];
  const textNodes = (within: Node) => {
    const walker = document.createTreeWalker(within, NodeFilter.SHOW_TEXT);
    const nodes: Text[] = [];
    while (walker.nextNode()) nodes.push(walker.currentNode as Text);
    return nodes.filter((node) => !node.parentElement!.closest(".ProseMirror-widget"));
  };
  const letters = (within: Node = root()!) =>
    textNodes(within).flatMap((node) => [...node.data].map((letter, offset) => ({ node, offset, letter })));
  const spell = (some: { letter: string }[]) => some.map(({ letter }) => letter).join("");
  const without = (text: string, others: string) => [...others].reduce((rest, letter) => rest.replace(letter, ""), text);
  const setSelection = (...ends: [Node, number, Node, number]) => {
    root()!.focus();
    getSelection()!.setBaseAndExtent(...ends);
    document.dispatchEvent(new Event("selectionchange"));
  };
  const click = (buttons: string, label: string) =>
    [...document.querySelectorAll<HTMLElement>(buttons)].find((button) => button.textContent === label)?.click();

  const noteAim = (backwards: boolean) => {
    const selection = getSelection()!;
    if (selection.rangeCount === 0 || letters().some(({ node, offset }) => isSelected(node, offset))) return;
    const isBefore = ({ node, offset }: { node: Text; offset: number }) => selection.getRangeAt(0).comparePoint(node, offset + 1) <= 0;
    const count = ++selected.keysSince;
    for (const { text, from, to } of [...selected.places, ...earlierPlaces()])
      testimony.aimedLate += backwards ? text.slice(Math.max(0, to - count), to) : text.slice(from, from + count);
    const beside = (backwards ? letters().findLast(isBefore) : letters().find((letter) => !isBefore(letter)))?.letter ?? "";
    testimony.aimedAt += beside;
    selected.letters += beside;
  };
  /** Where the selection is in each recent drawing: between the nearest letters outside it which that drawing has too. */
  const earlierPlaces = () => {
    const range = getSelection()!.getRangeAt(0);
    const outside = letters().filter(({ node, offset, letter }) => isUnique(letter) && !isSelected(node, offset));
    const split = outside.filter(({ node, offset }) => range.comparePoint(node, offset + 1) <= 0).length;
    return drawings.map(({ text }) => {
      const isIn = ({ letter }: { letter: string }) => text.includes(letter);
      const [left, right] = [outside.slice(0, split).findLast(isIn), outside.slice(split).find(isIn)];
      return { text, from: left ? text.indexOf(left.letter) + 1 : 0, to: right ? text.indexOf(right.letter) : text.length };
    });
  };
  const isUnique = (letter: string) => /[\u4e00-\u9fff]/.test(letter);
  const isSelected = (node: Text, offset: number) =>
    [offset, offset + 1].every((end) => getSelection()!.getRangeAt(0).comparePoint(node, end) === 0);
  const noteUndo = () => {
    const before = spell(letters());
    const compare = () => {
      testimony.undone += without(before, spell(letters()));
      testimony.restored += without(spell(letters()), before);
    };
    addEventListener("keydown", compare, { once: true });
  };
  const noteKey = ({ key, ctrlKey }: KeyboardEvent) => {
    if (key === "Backspace" || key === "Delete") noteAim(key === "Backspace");
    if (ctrlKey && (key === "z" || key === "y")) noteUndo();
  };
  addEventListener("keydown", noteKey, { capture: true });
  addEventListener("cut", (event) => (testimony.clipboard = event.clipboardData!.getData("text/plain")));
  const noteDrawn = () => {
    for (const letter of root()?.textContent ?? "") everDrawn.add(letter);
    const [text, last] = [root() ? [...spell(letters())].filter(isUnique).join("") : "", drawings.at(-1)];
    if (text === "" || text === last?.text) return;
    if (last) last.until = performance.now();
    drawings.push({ text, until: Infinity });
  };
  new MutationObserver(noteDrawn).observe(document, { subtree: true, childList: true, characterData: true });

  const witness: Witness = {
    lines: () => [...root()!.querySelectorAll("p")].map((line) => spell(letters(line))).filter((line) => line !== ""),
    select(place, count) {
      const all = letters();
      const first = pick(all, place)!;
      // A drag across cells selects them whole, so this one stops at the cell's end.
      const cellOf = ({ node }: { node: Text }) => node.parentElement!.closest("td");
      const run = all.slice(all.indexOf(first), all.indexOf(first) + count);
      const leaves = run.findIndex((letter) => cellOf(letter) !== cellOf(first));
      const chosen = leaves < 0 ? run : run.slice(0, leaves);
      const last = chosen.at(-1);
      if (last) setSelection(first.node, first.offset, last.node, last.offset + 1);
      else setSelection(first.node, first.offset + 1, first.node, first.offset + 1);
      drawings = drawings.filter(({ until }) => performance.now() - until < readingMs);
      // What the person has deleted themselves, they know to have gone.
      const deleted = without(selected.letters, spell(all));
      for (const drawing of drawings) drawing.text = without(drawing.text, deleted);
      selected = { places: earlierPlaces(), keysSince: 0, letters: spell(chosen) };
      if (last) for (const { text, from, to } of selected.places) testimony.aimedLate += text.slice(from, to);
      return getSelection()!.getRangeAt(0).toString();
    },
    input(data) {
      const offer = new InputEvent("beforeinput", { inputType: "insertText", data, bubbles: true, cancelable: true });
      if (document.activeElement!.dispatchEvent(offer)) document.execCommand("insertText", false, data);
    },
    commandTable(place, command) {
      const cell = pick([...root()!.querySelectorAll("td p")], place);
      if (!cell) return "";
      setSelection(cell, 0, cell, 0);
      const row = [...root()!.querySelectorAll("tr")].find((tr) => tr.contains(getSelection()!.anchorNode));
      if (!row) return "";
      const words = spell(letters(row));
      click(".toolbar button", "Table");
      click(".menu button", command);
      document.querySelector<HTMLElement>(":popover-open")?.hidePopover();
      return words;
    },
    drawn: (some) => [...some].filter((letter) => everDrawn.has(letter)).join(""),
    testify() {
      const told = testimony;
      testimony = silent();
      return told;
    },
  };
  Object.assign(window, { witness });
}
