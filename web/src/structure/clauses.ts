import type { OutlinePage } from "../api/layout";
import type { EditorContext } from "../editor/context";
import { type Heading, headings } from "../editor/headings";
import { moveSorted } from "../sync/positions";
import type { Structured } from "./structured";

/** An outline reads the whole document, so a long one is asked for less often. */
const leastMs = 1000;
const unitsPerMs = 300;
const mostHeadings = 10_000;

/** The outline's headings. Only the cluster knows those of a document with structure; a plain text's are read here. */
export class Clauses {
  private known?: Heading[];
  private starts = new Int32Array();
  private askedAt = -Infinity;
  private renumberings = -1;

  constructor(
    private editor: EditorContext,
    private structured: Structured,
  ) {
    editor.view.follow((changes) => moveSorted(this.starts, changes, -1));
  }

  list(): Heading[] {
    if (this.structured.hasStructure || this.known) void this.refresh();
    this.known?.forEach((heading, i) => (heading.from = this.starts[i]));
    return this.known ?? (this.structured.looks.styles.word ? [] : headings(this.editor.view.text));
  }

  private async refresh(): Promise<void> {
    const { renumberings } = this.structured.feed;
    const isDue = performance.now() - this.askedAt > leastMs + this.editor.view.text.length / unitsPerMs;
    if (!isDue || renumberings === this.renumberings) return;
    this.askedAt = performance.now();
    const placed = await this.editor.readPages<OutlinePage>("outline", mostHeadings);
    if (!placed) return;
    this.renumberings = renumberings;
    this.known = placed.answer
      .flatMap(({ headings }) => headings ?? [])
      .map(({ level, title, from, label = "" }) => ({
        from: placed.position(from),
        rank: level,
        lead: "",
        label,
        title,
      }));
    this.starts = Int32Array.from(this.known, (heading) => heading.from);
  }
}
