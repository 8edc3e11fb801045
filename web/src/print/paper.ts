import type { Embedded } from "../api/layout";
import { drawBlocks } from "../structure/blocks";
import type { StructureExcerpt } from "../structure/excerpt";
import type { Looks } from "../structure/looks";
import { decorateObjects, drawNote, drawObject, isNote } from "../structure/objects";
import type { FlatText } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { type Child, h } from "../ui/dom";
import { Canvas } from "../view/canvas";
import { Decorations } from "../view/decorations";
import type { Doubt } from "./doubts";
import { drawMargin, hasMarginRules, marginRules } from "./margins";
import type { Printout, Section } from "./protocol";
import { drawRun } from "./runs";

export interface Content {
  text: FlatText;
  /** Of the whole text. */
  excerpt: StructureExcerpt;
  looks: Looks;
  /** Its sections begin at positions, and not at offsets. */
  printout: Printout;
  marks: Doubt[];
}

/** What is printed instead of the page, until it is discarded. */
export class Paper {
  readonly dom: HTMLElement;

  private canvases: Canvas[] = [];
  private rules = new CSSStyleSheet();

  constructor(warnings: string[], content?: Content) {
    this.dom = h("div", { class: content?.looks.styles.word ? "printout word" : "printout" });
    if (content) this.draw(content);
    (this.dom.firstElementChild ?? this.dom).prepend(...warnings.map((warning) => h("p", { class: "caution" }, warning)));
    document.adoptedStyleSheets = [this.rules];
    document.body.append(this.dom);
  }

  discard(): void {
    for (const canvas of this.canvases) canvas.view.destroy();
    this.dom.remove();
    document.adoptedStyleSheets = [];
  }

  private draw(content: Content): void {
    const { text, excerpt, printout } = content;
    const { sections } = printout;
    const starts = sections.map(({ from }, i) => (i === 0 ? 0 : text.lineAt(Math.min(from, text.length)).from));
    const notes = excerpt.objects.filter(isNote).flatMap((note) => [drawNote(note), ...runsOf(note, printout)]);
    let body = sections.length === 0 ? this.dom.appendChild(this.drawText({ from: 0, to: text.length + 1 }, content)) : undefined;
    for (const [i, section] of sections.entries()) {
      const range = { from: starts[i], to: starts[i + 1] ?? text.length + 1 };
      if (range.from >= range.to || (i > 0 && range.from === text.length)) continue;
      const [above, below] = amongText(section, i, printout);
      body = this.drawText(range, content);
      this.dom.append(h("section", { style: `page: section-${i}` }, ...above, body, ...below));
    }
    if (notes.length > 0) body!.append(h("section", { class: "footnotes" }, ...notes));

    const watermarks = new Set(sections.flatMap(({ header }) => Object.values(header).flatMap((margin) => margin.watermark ?? [])));
    if (watermarks.size > 0) body!.append(h("div", { class: "watermark" }, [...watermarks].join("\n")));
    if (hasMarginRules) this.rules.replaceSync(marginRules(printout));
  }

  /** Draws some whole paragraphs. */
  private drawText({ from, to }: Range, { text, excerpt, looks, printout, marks }: Content): HTMLElement {
    const [dom, decorations] = [h("div"), new Decorations()];
    decorations.set("objects", (range) => decorateObjects(range, text, excerpt, (object) => drawOnPaper(object, printout)));
    const last = text.length - Number(looks.styles.word); // The empty line that ends a Word file's text is not drawn.
    const within = marks.flatMap((mark): Doubt[] => {
      if ("from" in mark) return [{ ...mark, from: Math.max(mark.from, from), to: Math.min(mark.to, to) }].filter((m) => m.from < m.to);
      return [{ ...mark, at: Math.min(mark.at, last) }].filter(({ at }) => from <= at && at < to);
    });
    decorations.set("doubts", within);
    const canvas = new Canvas(dom, decorations, { editable: () => false });
    canvas.draw([{ from, to }], () => drawBlocks(text.lines(from, to), text, excerpt, looks), { anchor: from, head: from });
    this.canvases.push(canvas);
    return dom;
  }
}

const runsOf = ({ id }: Embedded, printout: Printout) => (printout.objects[id] ?? []).map((run) => drawRun(run, printout));

/** One that is known to show nothing, such as a mere rule, gets no tag. */
function drawOnPaper(object: Embedded, printout: Printout): HTMLElement {
  const isKnown = object.id in printout.objects && !isNote(object);
  const runs = runsOf(object, printout);
  if (!isKnown || (object.kind === "object" && runs.length === 0)) return drawObject(object);
  return h("span", { class: runs.length > 0 && object.kind === "text_box" && "text-box" }, ...runs);
}

/**
 * The headers and the footers that go above and below a section's text, since no rule can put them in a margin.
 * A rule can tell only the first page of all from the rest.
 */
function amongText(section: Section, index: number, printout: Printout): Child[][] {
  return [section.header, section.footer].map(({ usual, first, even }) => {
    const unplaced = !hasMarginRules ? [first, usual, even] : index > 0 ? [first] : [];
    const distinct = new Map(unplaced.map((margin) => [JSON.stringify(margin), margin]));
    if (hasMarginRules) distinct.delete(JSON.stringify(usual));
    return [...distinct.values()].map((margin) => drawMargin(margin, printout));
  });
}
