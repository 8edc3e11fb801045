// Reads the HTML that Word, or another program, puts on the clipboard. Emphasis, headings, numbering and tables are
// kept. Fonts, sizes and colours are not: pasted words should look like the contract that they go into.

import type { Operation, ParagraphFormat, Settings, TextFormat } from "../api/layout";
import { lastIndex } from "../sync/positions";
import { trusted } from "../ui/dom";
import { type Marked, shift } from "./clip";

/** Names the list for pasted items. Those with the same `source` were one list. */
export type ListChooser = (bulleted: boolean, source: string) => string;

const blockTags = /^(P|DIV|H[1-6]|LI|UL|OL|BLOCKQUOTE|PRE|DT|DD|SECTION|ARTICLE|TR|TD|TH|TABLE)$/;
const skippedTags = /^(HEAD|SCRIPT|TEMPLATE|NOSCRIPT|DEL|svg|XML)$/;
const skippedStyles =
  /display:\s*none|visibility:\s*(hidden|collapse)|mso-element:\s*(comment|footnote|endnote)|mso-special-character|mso-(foot|end)note-id/i;
/** What cannot be made here, so that the person has to be told. */
const unreadable = {
  link: "a[href]:not([href^='#'])",
  footnote: "[data-style*='mso-element:footnote']:not([data-style*='footnote-list'])",
  endnote: "[data-style*='mso-element:endnote']:not([data-style*='endnote-list'])",
  picture: "img",
  equation: "math:has(:not(mi, mn, mo, mtext, mrow, mspace))",
};
/** These draw other signs than their characters, as "≤" for "£". */
const symbolFont = /^["']?(symbol|wingdings|webdings|marlett|mt extra|zapfdingbats|monotype sorts)\b/i;
const tagFormats: Record<string, TextFormat> = {
  B: { bold: true },
  STRONG: { bold: true },
  I: { italic: true },
  EM: { italic: true },
  U: { underline: true },
  S: { strike: true },
  STRIKE: { strike: true },
  SUP: { script: "super" },
  SUB: { script: "sub" },
};

/** The document that this makes has no window, so nothing in it runs or loads. Its nodes are only read. */
const inertHTML = trusted("clipboard", "createHTML", (html) =>
  // The page's policy forbids styles and event handlers even there, and would report each one.
  html.replace(/<style\b[^]*?<\/style>/gi, "").replace(/<[a-z][^<>]*>/gi, (tag) => tag.replace(/\s(style|on[a-z]+)\s*=/gi, " data-$1=")),
);

const styleOf = (element: Element) => element.getAttribute("data-style") ?? "";

const isSkipped = (element: Element) =>
  skippedTags.test(element.tagName) ||
  element.hasAttribute("hidden") ||
  element.matches(unreadable.equation) ||
  skippedStyles.test(styleOf(element)) ||
  /^mso(Del|CommentRef)/i.test(element.className);

/** Whether it stands apart from the words beside it. Each child of a flexible box or a grid does. */
const isBlock = (element: Element) =>
  blockTags.test(element.tagName) ||
  /display:\s*(block|flex|grid|flow-root|list-item|table)/i.test(styleOf(element)) ||
  /display:\s*(flex|grid)/i.test(styleOf(element.parentElement!));

/** Word writes a numbered paragraph's label into it, marked to be ignored, and so do we. */
const isLabel = (element: Element) =>
  element.tagName === "SPAN" && (element.getAttribute("data-label") === "" || /mso-list:\s*ignore/i.test(styleOf(element)));

export function parseHTML(html: string, chooseList: ListChooser): Marked {
  const reader = new Reader(chooseList);
  const { body } = new DOMParser().parseFromString(inertHTML(html), "text/html");
  reader.children(body, {});
  const counts = Object.entries(unreadable).map(([kind, selector]) => [kind, body.querySelectorAll(selector).length] as const);
  counts.push(["symbol", reader.symbols]);
  return { ...reader.finish(), dropped: Object.fromEntries(counts.filter(([, count]) => count > 0)) };
}

/** HTML cannot say whether a space at the edge of some words was copied with them. The clipboard's plain text does. */
export function withEdgeSpaces(clip: Marked, plain: string): Marked {
  const { text } = clip;
  if (text.includes("\n") || plain.trim() !== text.trim() || text.trim() === "") return clip;
  // Where the HTML has a no-break space, the plain text may have an ordinary one.
  const lead = /^\s/.test(text) ? "" : /^ */.exec(plain)![0];
  const tail = /\s$/.test(text) ? "" : plain.slice(plain.trimEnd().length);
  return { ...clip, text: lead + text + (/^ +$/.test(tail) ? tail : ""), operations: shift(clip.operations, lead.length) };
}

/** A copy may lack the box that kept its words apart, as a flexible row does. The clipboard's plain text then has a line end there. */
export function withLostBreaks(clip: Marked, plain: string): Marked {
  const lines = plain.split("\n").map((line) => line.replace(/\s/g, ""));
  if (lines.join("") !== clip.text.replace(/\s/g, "")) return clip;
  let [theirs, ours] = [0, 0];
  const ends = new Set(lines.map(({ length }) => (theirs += length)));
  const places: number[] = [];
  for (const { 0: word, index } of clip.text.matchAll(/\S+/g)) {
    for (let i = 1; i < word.length; i++) if (ends.has(ours + i)) places.push(index + i);
    ours += word.length;
  }
  const moved = (at: number) => at + lastIndex(places, (place) => place < at) + 1;
  const text = [0, ...places].map((from, i) => clip.text.slice(from, places[i])).join("\v");
  return { ...clip, text, operations: clip.operations.map((o) => ({ ...o, from: moved(o.from), to: moved(o.to) })) };
}

class Reader {
  /** Counts the characters that were left out for their font. */
  symbols = 0;

  private font = "";
  private text = "";
  private operations: Operation[] = [];
  /** Where the paragraph that is being read starts. */
  private start = 0;
  private paragraph: Settings<ParagraphFormat> = {};
  /** A space is due, unless the paragraph ends first. */
  private space?: TextFormat;
  /** In a cell, paragraphs become lines of one. */
  private inCell = false;
  private lists: Element[] = [];

  constructor(private chooseList: ListChooser) {}

  /** A single paragraph is pasted as words, into the paragraph that has the cursor. */
  finish(): Marked {
    this.endParagraph();
    const isWords = this.text.indexOf("\n") === this.text.length - 1;
    if (!isWords) return { text: this.text, operations: this.operations };
    return { text: this.text.slice(0, -1), operations: this.operations.filter(({ op }) => op === "format") };
  }

  children(parent: Node, format: TextFormat): void {
    for (const node of parent.childNodes) {
      if (node.nodeType === Node.TEXT_NODE) this.words(node as Text, format);
      else if (node.nodeType === Node.ELEMENT_NODE) this.element(node as Element, format);
    }
  }

  private element(element: Element, inherited: TextFormat): void {
    const { tagName } = element;
    const style = styleOf(element);
    if (isSkipped(element) || isLabel(element)) return;
    const format = { ...inherited, ...tagFormats[tagName], ...(!isBlock(element) && this.scriptWithinWord(style)), ...styleFormat(style) };
    const outerFont = this.font;
    this.font = valueIn(style, "font-family") ?? element.getAttribute("face") ?? outerFont;
    if (tagName === "BR") this.add("\v", format);
    else if (/mso-tab-count/.test(style)) this.add("\t", format);
    else if (tagName === "TABLE" && !this.inCell) this.table(element as HTMLTableElement, format);
    else if (isBlock(element)) this.block(element, format);
    else this.children(element, format);
    this.font = outerFont;
  }

  /** A page shifts whole words to line them up. A shift that begins within a word makes a script of the rest. */
  private scriptWithinWord(style: string): TextFormat {
    const length = (name: string) => parseFloat(valueIn(style, name) ?? "") || 0;
    const offset = valueIn(style, "position") === "relative" ? length("bottom") - length("top") : 0;
    const isBox = valueIn(style, "display")?.startsWith("inline-");
    const edge = !isBox && /top|bottom/.exec(valueIn(style, "vertical-align") ?? "")?.[0];
    const raise = (edge && (edge === "top" ? 1 : -1)) || length("vertical-align") || length("mso-text-raise") || offset;
    return raise && !this.space && /[\p{L}\p{N}\p{Pe}]/u.test(this.text.slice(-1)) ? { script: raise > 0 ? "super" : "sub" } : {};
  }

  private block(element: Element, format: TextFormat): void {
    const isList = element.tagName === "UL" || element.tagName === "OL";
    this.endParagraph();
    if (isList) this.lists.push(element);
    this.paragraph = { ...this.paragraph, ...this.paragraphFormat(element) };
    this.children(element, format);
    this.endParagraph();
    if (!this.inCell) this.paragraph = {};
    if (isList) this.lists.pop();
  }

  private paragraphFormat(element: Element): ParagraphFormat {
    const style = styleOf(element);
    const format: ParagraphFormat = {};
    const heading = /^H([1-4])$/.exec(element.tagName);
    if (heading || element.className === "MsoTitle") format.style = heading ? `Heading${heading[1]}` : "Title";
    const align = /text-align:\s*(center|right|justify)/.exec(style)?.[1] as ParagraphFormat["align"];
    if (align) format.align = align;

    const [, wordList = "", wordLevel] = /mso-list:\s*(l\d+) level([1-9])/.exec(style) ?? [];
    const level = wordLevel ? Number(wordLevel) - 1 : /^[0-8]$/.exec(element.getAttribute("data-level") ?? "")?.[0];
    const label = level !== undefined && [...element.querySelectorAll("span")].find(isLabel)?.textContent;
    if (label) return { ...format, list: this.chooseList(!/\d|\p{L}[.)]/u.test(label), wordList), level: Number(level) };
    if (element.tagName !== "LI" || this.lists.length === 0) return format;
    const source = String([...element.ownerDocument.querySelectorAll("ol, ul")].indexOf(this.lists[0]));
    return { ...format, list: this.chooseList(this.lists.at(-1)!.tagName === "UL", source), level: Math.min(this.lists.length - 1, 8) };
  }

  private table({ caption, rows }: HTMLTableElement, format: TextFormat): void {
    if (caption) this.block(caption, format);
    this.endParagraph();
    const from = this.text.length;
    const grid = toGrid([...rows]).filter((_, y) => !isSkipped(rows[y]) && !isSkipped(rows[y].parentElement!));
    const columns = grid.reduce((most, row) => Math.max(most, row.length), 0);
    this.inCell = true;
    for (const cell of grid.flatMap((row) => Array.from({ length: columns }, (_, column) => row[column]))) {
      if (cell && !isSkipped(cell)) this.children(cell, cell.tagName === "TH" ? { ...format, bold: true } : format);
      this.closeParagraph();
    }
    this.inCell = false;
    if (columns > 0) this.operations.push({ op: "make_table", from, to: this.text.length, columns });
  }

  private words(node: Text, format: TextFormat): void {
    const data = symbolFont.test(this.font) ? node.data.replace(/\S/g, "") : node.data;
    this.symbols += node.data.length - data.length;
    const keepsSpaces = node.parentElement?.closest("pre, [data-style*='white-space: pre'], [data-style*='white-space:pre']");
    if (keepsSpaces) return this.add(data.replace(/\r?\n/g, "\v"), format);
    const collapsed = data.replace(/[ \t\r\n]+/g, " ");
    if (collapsed.startsWith(" ")) this.space ??= format;
    const trimmed = collapsed.replace(/^ | $/g, "");
    // Word fills an empty paragraph, and pads a run of spaces, with no-break spaces.
    const isPadding = node.parentElement?.tagName === "O:P" || /mso-spacerun/.test(styleOf(node.parentElement!));
    this.add(isPadding ? trimmed.replaceAll("\u00a0", " ") : trimmed, format);
    if (collapsed.endsWith(" ")) this.space ??= format;
  }

  private add(words: string, format: TextFormat): void {
    if (words === "") return;
    const { space } = this;
    this.space = undefined;
    if (space && this.text.length > this.start && !this.text.endsWith("\v")) this.add(" ", space);
    const from = this.text.length;
    this.text += words;
    const last = this.operations.at(-1);
    const continues = last?.op === "format" && last.to === from && JSON.stringify(last.set) === JSON.stringify(format);
    if (continues) last.to = this.text.length;
    else this.operations.push({ op: "format", from, to: this.text.length, set: format, clear: true });
  }

  private endParagraph(): void {
    this.space = undefined;
    if (this.text.length === this.start) return;
    if (!this.inCell) this.closeParagraph();
    else if (!this.text.endsWith("\v")) this.text += "\v";
  }

  private closeParagraph(): void {
    const end = this.start + this.text.slice(this.start).replace(/[ \v]+$/, "").length;
    this.text = `${this.text.slice(0, end)}\n`;
    for (let i = this.operations.length - 1; i >= 0 && this.operations[i].to > end; i--) {
      this.operations[i].from = Math.min(this.operations[i].from, end);
      this.operations[i].to = end;
    }
    this.operations.push({ op: "paragraph", from: end, to: end + 1, set: this.paragraph, clear: true });
    this.start = this.text.length;
    this.paragraph = {};
    this.space = undefined;
  }
}

const valueIn = (style: string, name: string) => new RegExp(`(?:^|[;\\s])${name}:\\s*([^;]+)`).exec(style)?.[1];

function styleFormat(style: string): TextFormat {
  const value = (name: string) => valueIn(style, name);
  const [weight, slant, lines] = [value("font-weight"), value("font-style"), value("text-decoration")];
  const script = (["sub", "super"] as const).find((name) => value("vertical-align")?.startsWith(name));
  return {
    ...(script && { script }),
    ...(weight && { bold: /bold|[6-9]00/.test(weight) }),
    ...(slant && { italic: slant.includes("italic") }),
    ...(lines?.includes("underline") && { underline: true }),
    ...(lines?.includes("line-through") && { strike: true }),
    ...(value("text-transform")?.includes("uppercase") && { caps: true }),
  };
}

/** Each cell at its row and column. The other places that a merged cell takes up are null. */
function toGrid(rows: HTMLTableRowElement[]): (HTMLTableCellElement | null)[][] {
  const grid = rows.map((): (HTMLTableCellElement | null)[] => []);
  rows.forEach((row, y) => {
    let x = 0;
    for (const cell of row.cells) {
      while (grid[y][x] !== undefined) x++;
      for (const spanned of grid.slice(y, y + Math.max(1, cell.rowSpan))) {
        for (let i = 0; i < Math.min(cell.colSpan, 63); i++) spanned[x + i] = null;
      }
      grid[y][x] = cell;
    }
  });
  return grid;
}
