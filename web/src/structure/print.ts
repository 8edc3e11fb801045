// The screen has only a little of the text, so printing draws all of it afresh.

import type { EditorContext } from "../editor/context";
import { tell } from "../pages/frame";
import { h, onShortcut } from "../pages/dom";
import { Canvas } from "../view/canvas";
import { Decorations } from "../view/decorations";
import { drawBlocks } from "./blocks";
import type { StructureExcerpt } from "./excerpt";
import { decorateObjects, drawNote, isNote } from "./objects";
import type { Structured } from "./structured";

export class Printer {
  private printout?: { dom: HTMLElement; canvas?: Canvas };

  constructor(
    private editor: EditorContext,
    private structured: Structured,
  ) {
    addEventListener("beforeprint", () => this.printFromBrowserMenu());
    addEventListener("afterprint", () => this.discard());
    onShortcut("p", () => void this.print());
  }

  async print(): Promise<void> {
    const { view } = this.editor;
    const ready = await this.structured.feed.withRange({ from: 0, to: view.text.length }, (excerpt) => this.draw(excerpt));
    if (!ready && this.structured.hasStructure) return tell("The whole document cannot be printed without a connection.");
    print();
  }

  /** The browser does not wait for the cluster's answer. A contract must not come out with some of its numbers missing. */
  private printFromBrowserMenu(): void {
    const { excerpt, hasStructure } = this.structured;
    if (this.printout || document.querySelector("dialog[open]")) return;
    if (!hasStructure || excerpt.covers({ from: 0, to: this.editor.view.text.length })) return this.draw(excerpt);
    this.printout = {
      dom: h("div", { class: "printout" }, "To print the whole document, cancel this and choose File, then Print, in the page."),
    };
    document.body.append(this.printout.dom);
  }

  private draw(excerpt: StructureExcerpt): void {
    const { text } = this.editor.view;
    const { looks } = this.structured;
    this.discard();
    const dom = h("div", { class: looks.styles.word ? "printout word" : "printout" });
    const decorations = new Decorations();
    decorations.set("objects", (range) => decorateObjects(range, text, excerpt));
    const canvas = new Canvas(dom, decorations, { editable: () => false });
    const whole = { from: 0, to: text.length + 1 };
    canvas.draw([whole], () => drawBlocks(text.lines(whole.from, whole.to), text, excerpt, looks), { anchor: 0, head: 0 });
    const notes = excerpt.objects.filter(isNote);
    if (notes.length > 0) dom.append(h("section", { class: "footnotes" }, ...notes.map(drawNote)));
    document.body.append(dom);
    this.printout = { dom, canvas };
  }

  private discard(): void {
    this.printout?.canvas?.view.destroy();
    this.printout?.dom.remove();
    this.printout = undefined;
  }
}
