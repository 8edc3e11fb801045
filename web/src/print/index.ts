// The screen has only a little of the text, and no pages, so printing draws all of it afresh.

import type { EditorContext } from "../editor/context";
import type { StructureExcerpt } from "../structure/excerpt";
import type { Structured } from "../structure/structured";
import { onShortcut } from "../ui/dom";
import { tell } from "../ui/frame";
import { askingNow, type AskNow, findAnsweringNode, seemsOnline } from "./ask-now";
import { type Doubts, findDoubts, type PlacedConflict } from "./doubts";
import { Paper } from "./paper";
import type { Printout } from "./protocol";

const needsConnection = "The whole document cannot be printed without a connection.";
const incomplete = "Any headers, footers and pictures could not be fetched, and are not in this printout.";
const nothingMore: Printout = { sections: [], objects: {}, pictures: {} };

export class Printer {
  /** Drawn by `print`, and waiting for the browser. */
  private paper?: Paper;
  private isPreparing = false;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
    private knownConflicts: () => PlacedConflict[],
  ) {
    addEventListener("beforeprint", () => this.printFromBrowserMenu());
    addEventListener("afterprint", () => this.discard());
    onShortcut("p", () => void this.print());
  }

  /** Asks first, if the paper would not be fit to rely on. */
  async print(): Promise<void> {
    if (this.isPreparing) return;
    this.discard();
    if (!this.isShown) return print();
    this.isPreparing = true;
    await this.prepare().finally(() => (this.isPreparing = false));
    if (this.paper) print();
  }

  private async prepare(): Promise<void> {
    const { view, session } = this.editor;
    const askNow = askingNow(session, await findAnsweringNode(session));
    const { feed, hasStructure } = this.structured;
    const ask = ({ question }: Doubts["warnings"][number]) => confirm(`${question}\n\nPrint it anyway?`);
    const draw = (excerpt: StructureExcerpt) => this.isShown && this.draw(excerpt, askNow, ask);
    if (!hasStructure) draw(feed.excerpt);
    else if (!(await feed.withRange({ from: 0, to: view.text.length }, draw))) return tell(needsConnection);
    if (!this.paper) return;
    await Promise.allSettled([...this.paper.dom.querySelectorAll("img")].map((image) => image.decode()));
  }

  /** Not once the person has been shut out. */
  private get isShown(): boolean {
    return this.editor.view.dom.isConnected;
  }

  /** Nothing can be asked or awaited now. A contract must not come out with some of its numbers missing. */
  private printFromBrowserMenu(): void {
    if (!this.isShown) return this.discard();
    if (this.paper || document.querySelector("dialog.redline[open]")) return;
    const { view, session } = this.editor;
    const { excerpt, feed, hasStructure } = this.structured;
    const isWhole = !hasStructure || excerpt.covers({ from: 0, to: view.text.length });
    const askNow = askingNow(session, seemsOnline(session));
    const whole = isWhole ? excerpt : feed.wholeNow(askNow);
    if (whole) this.draw(whole, askNow, () => true);
    else this.paper = new Paper([needsConnection]);
  }

  /** It does not wait for anything, so the text, its marks and its pictures are of one moment. */
  private draw(excerpt: StructureExcerpt, askNow: AskNow, goesOn: (warning: Doubts["warnings"][number]) => boolean): void {
    const { view, session } = this.editor;
    const { looks } = this.structured;
    const { warnings, marks } = findDoubts(session, askNow, this.knownConflicts());
    // The node may have stopped by the time that the person has answered.
    const printout = looks.styles.word ? this.fetchPrintout(askNow) : nothingMore;
    if (!warnings.every(goesOn)) return;
    if (!printout && !goesOn({ question: incomplete, onPaper: incomplete })) return;
    const cautions = [...warnings.map(({ onPaper }) => onPaper), ...(printout ? [] : [incomplete])];
    this.discard();
    this.paper = new Paper(cautions, { text: view.text, excerpt, looks, printout: printout ?? nothingMore, marks });
  }

  private fetchPrintout(askNow: AskNow): Printout | undefined {
    const { session } = this.editor;
    const position = session.sync.positionsAt(session.sync.version);
    const printout = position && askNow<Printout>("printout");
    for (const section of printout?.sections ?? [])
      section.from = position!(Math.min(section.from, session.sync.toOffset(this.editor.view.text.length)));
    return printout;
  }

  private discard(): void {
    this.paper?.discard();
    this.paper = undefined;
  }
}
