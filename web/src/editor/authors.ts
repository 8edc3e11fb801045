import type { Range } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import type { Passage, Session } from "../client";
import { agentHue, authorName, hue } from "../pages/words";
import { inNextLull } from "./lull";
import { marks } from "./marks";

export const authorMarks = marks();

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

  constructor(
    private view: EditorView,
    private session: Session,
  ) {}

  async refresh(): Promise<void> {
    const { client, doc, sync } = this.session;
    const { viewport } = this.view;
    const query = { at: sync.version, from: sync.toOffset(viewport.from), to: sync.toOffset(viewport.to) };
    // Edits elsewhere make new versions all the time, and are no reason to ask again.
    const key = `${this.shown} ${sync.settled} ${this.view.state.sliceDoc(viewport.from, viewport.to)}`;
    if (this.busy || sync.adrift || key === this.asked) return;
    this.busy = true;
    const answer = await client.link.json<{ passages: Passage[] | null }>(`/v1/docs/${doc}/passages`, { query }).catch(() => {});
    await new Promise<void>(inNextLull);
    this.busy = false;

    const position = sync.positionsAt(query.at);
    if (!answer || !position) return;
    this.asked = key;
    const passages = (answer.passages ?? [])
      .map((p) => ({ ...p, from: position(p.from), to: position(p.to) }))
      .filter((p) => p.from < p.to);
    const main = mainAuthor(passages);
    const runs = coarsen(passages.filter((passage) => passage.overlap || (this.shown && passage.author !== main)));
    const ranges = runs.map((run) => this.mark(run, main).range(run.from, run.to));
    authorMarks.set(this.view, this.shown ? [...ranges, ...this.labels(passages, main)] : ranges);
  }

  private mark(run: Run, main?: string): Decoration {
    const who = run.several ? "Several authors" : describe(run);
    const title = run.overlap ? `${who}: these words were rewritten concurrently, and every rewrite was kept` : who;
    const classes = [this.shown && run.author !== main && "passage", run.overlap && "overlap"].filter(Boolean).join(" ");
    const style = `--hue: ${run.agent || run.several ? agentHue : hue(authorName(run.author))}`;
    return Decoration.mark({ class: classes, attributes: { title, style } });
  }

  /** Each paragraph's authors, for the margin. Where there is no room for all, people come first and the main author last. */
  private labels(passages: Passage[], main?: string): Range<Decoration>[] {
    const { doc } = this.view.state;
    const rank = ({ author, agent }: Passage) => (author === main ? 2 : agent ? 1 : 0);
    const byLine = new Map<number, Set<string>>();
    for (const passage of passages.toSorted((a, b) => rank(a) - rank(b))) {
      for (let at = passage.from; at < passage.to;) {
        const line = doc.lineAt(at);
        if (at < line.to) byLine.set(line.from, (byLine.get(line.from) ?? new Set()).add(describe(passage)));
        at = line.to + 1;
      }
    }
    let previous = "";
    return [...byLine]
      .sort((a, b) => a[0] - b[0])
      .flatMap(([from, names]) => {
        const room = Math.min(mostLabels, Math.ceil(doc.lineAt(from).length / 70));
        const label = [...names].slice(0, room).join("\n") + (names.size > room ? ` +${names.size - room}` : "");
        if (label === previous) return [];
        previous = label;
        return Decoration.line({ attributes: { "data-authors": label } }).range(from);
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
