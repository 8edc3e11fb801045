import type { Passage } from "../client";
import { agentHue, authorName, hue } from "../ui/words";
import type { ParagraphStyle, Span } from "../view/decorations";
import type { EditorContext } from "./context";

/** Every keystroke lays out and paints its whole paragraph again, at a cost for each mark in it. */
const mostMarks = 80;
const mostLabels = 6;

/** One passage or, where they are too small and many to tell apart, several. */
interface Run extends Passage {
  several?: boolean;
}

/** Who wrote what is on screen, and where concurrent rewrites were kept side by side. */
export class Authors {
  /** Whether to tint and label the passages. Overlaps are marked either way. */
  shown = false;

  private asked = "";
  private busy = false;

  constructor(private editor: EditorContext) {}

  async refresh(): Promise<void> {
    const { view, session } = this.editor;
    const { viewport } = view;
    // Edits elsewhere make new versions all the time, and are no reason to ask again.
    const key = `${this.shown} ${session.sync.settled} ${view.text.slice(viewport.from, viewport.to)}`;
    if (this.busy || key === this.asked) return;
    this.busy = true;
    const placed = await this.editor.read<{ passages: Passage[] | null }>("passages", viewport);
    this.busy = false;
    if (!placed) return;

    const { answer, position } = placed;
    this.asked = key;
    const passages = (answer.passages ?? [])
      .map((p) => ({ ...p, from: position(p.from), to: position(p.to) }))
      .filter((p) => p.from < p.to);
    const main = mainAuthor(passages);
    const runs = coarsen(passages.filter((passage) => passage.overlap || (this.shown && passage.author !== main)));
    const spans = runs.map((run) => this.span(run, main));
    view.decorate("authors", this.shown ? [...spans, ...this.labels(passages, main)] : spans);
  }

  private span(run: Run, main?: string): Span {
    const who = run.several ? "Several authors" : describe(run);
    const title = run.overlap ? `${who}: these words were rewritten concurrently, and every rewrite was kept` : who;
    const classes = [this.shown && run.author !== main && "passage", run.overlap && "overlap"].filter(Boolean).join(" ");
    const style = `--hue: ${run.agent || run.several ? agentHue : hue(authorName(run.author))}`;
    return { from: run.from, to: run.to, attributes: { class: classes, title, style } };
  }

  /** Each paragraph's authors, for the margin. Where there is no room for all, people come first and the main author last. */
  private labels(passages: Passage[], main?: string): ParagraphStyle[] {
    const { text } = this.editor.view;
    const rank = ({ author, agent }: Passage) => (author === main ? 2 : agent ? 1 : 0);
    const byLine = new Map<number, Set<string>>();
    for (const passage of passages.toSorted((a, b) => rank(a) - rank(b))) {
      for (let at = passage.from; at < passage.to;) {
        const line = text.lineAt(at);
        if (at < line.to) byLine.set(line.from, (byLine.get(line.from) ?? new Set()).add(describe(passage)));
        at = line.to + 1;
      }
    }
    let previous = "";
    return [...byLine]
      .sort((a, b) => a[0] - b[0])
      .flatMap(([from, names]) => {
        const room = Math.min(mostLabels, Math.ceil(text.lineAt(from).text.length / 70));
        const label = [...names].slice(0, room).join("\n") + (names.size > room ? ` +${names.size - room}` : "");
        if (label === previous) return [];
        previous = label;
        return { paragraph: from, attributes: { "data-authors": label } };
      });
  }
}

/** Joins the closest neighbours until few enough runs are left. */
function coarsen(passages: Passage[]): Run[] {
  if (passages.length <= mostMarks) return passages;
  const spans = passages.slice(1).map((passage, i) => passage.to - passages[i].from);
  const widest = spans.toSorted((a, b) => b - a)[mostMarks - 1];
  const runs: Run[] = [{ ...passages[0] }];
  passages.slice(1).forEach((passage, i) => {
    const last = runs.at(-1)!;
    if (spans[i] > widest) return void runs.push({ ...passage });
    last.to = passage.to;
    last.several ||= last.author !== passage.author;
    last.overlap ||= passage.overlap;
  });
  return runs;
}

/** Whoever wrote most of what is on screen goes untinted, so that the others' changes stand out. */
function mainAuthor(passages: Passage[]): string | undefined {
  const lengths = new Map<string, number>();
  for (const { author, from, to } of passages) lengths.set(author, (lengths.get(author) ?? 0) + to - from);
  return [...lengths].sort((a, b) => b[1] - a[1])[0]?.[0];
}

function describe({ author, agent }: Passage): string {
  const name = authorName(author);
  return agent && !/agent/i.test(name) ? `${name} (agent)` : name;
}
