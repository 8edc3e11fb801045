import type { Range } from "@codemirror/state";
import { Decoration, type EditorView } from "@codemirror/view";
import type { Passage, Session } from "../client";
import { agentHue, authorName, hue } from "../pages/words";
import { marks } from "./marks";

export const authorMarks = marks();

/** A screen holds more only if the text is confetti. */
const mostPassages = 1500;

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
    const key = JSON.stringify([query, this.shown]);
    if (this.busy || sync.adrift || key === this.asked) return;
    this.busy = true;
    const answer = await client.link.json<{ passages: Passage[] | null }>(`/v1/docs/${doc}/passages`, { query }).catch(() => {});
    this.busy = false;

    const position = sync.positionsAt(query.at);
    if (!answer || !position) return;
    this.asked = key;
    const wanted = (answer.passages ?? []).filter((passage) => this.shown || passage.overlap).slice(0, mostPassages);
    const passages = wanted
      .map((passage) => ({ ...passage, from: position(passage.from), to: position(passage.to) }))
      .filter((p) => p.from < p.to);
    const main = mainAuthor(passages);
    authorMarks.set(this.view, [
      ...passages.map((passage) => this.mark(passage, main)),
      ...(this.shown ? this.labels(passages, main) : []),
    ]);
  }

  private mark(passage: Passage, main?: string): Range<Decoration> {
    const title = passage.overlap
      ? `${describe(passage)} rewrote this while someone else did. Both rewrites were kept.`
      : describe(passage);
    const classes = [this.shown && passage.author !== main && "passage", passage.overlap && "overlap"].filter(Boolean).join(" ");
    return Decoration.mark({ class: classes, attributes: { title, style: colour(passage) } }).range(passage.from, passage.to);
  }

  /** Each paragraph's authors, for the margin. Where there is no room for all, the main one is the least news. */
  private labels(passages: Passage[], main?: string): Range<Decoration>[] {
    const { doc } = this.view.state;
    const byLine = new Map<number, Set<string>>();
    for (const passage of passages.toSorted((a, b) => Number(a.author === main) - Number(b.author === main))) {
      for (let n = doc.lineAt(passage.from).number; n <= doc.lineAt(passage.to - 1).number; n++) {
        const { from, to } = doc.line(n);
        if (Math.max(from, passage.from) < Math.min(to, passage.to))
          byLine.set(from, (byLine.get(from) ?? new Set()).add(describe(passage)));
      }
    }
    let previous = "";
    return [...byLine]
      .sort((a, b) => a[0] - b[0])
      .flatMap(([from, names]) => {
        const room = Math.min(4, Math.ceil(doc.lineAt(from).length / 70));
        const label = [...names].slice(0, room).join("\n") + (names.size > room ? ` +${names.size - room}` : "");
        if (label === previous) return [];
        previous = label;
        return Decoration.line({ attributes: { "data-authors": label } }).range(from);
      });
  }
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

const colour = ({ author, agent }: Passage) => `--hue: ${agent ? agentHue : hue(authorName(author))}`;
