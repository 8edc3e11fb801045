import type { Range } from "@codemirror/state";
import { Decoration, type DecorationSet, type EditorView, ViewPlugin, type ViewUpdate } from "@codemirror/view";
import { firstClauseRank, parseHeading } from "./headings";

const blank = Decoration.line({ class: "blank" });
const clause = Decoration.line({ class: "clause" });
const marks = Decoration.mark({ class: "heading-marks" });
const clauseNumber = Decoration.mark({ class: "clause-number" });

/** Sets the headings and clause numbers that are on screen. */
export const typography = ViewPlugin.define(
  (view) => ({
    decorations: decorate(view),
    update(update: ViewUpdate) {
      if (update.docChanged || update.viewportChanged) this.decorations = decorate(update.view);
    },
  }),
  { decorations: (plugin) => plugin.decorations },
);

function decorate({ state, viewport }: EditorView): DecorationSet {
  const ranges: Range<Decoration>[] = [];
  let from = viewport.from;
  for (const text of state.doc.iterLines(state.doc.lineAt(from).number, state.doc.lineAt(viewport.to).number + 1)) {
    const heading = parseHeading(text, from);
    if (text === "") ranges.push(blank.range(from));
    if (heading && heading.rank < firstClauseRank) {
      ranges.push(Decoration.line({ class: `heading heading-${heading.rank}` }).range(from), marks.range(from, from + heading.lead.length));
    } else if (heading) {
      ranges.push(clause.range(from), clauseNumber.range(from, from + heading.lead.length));
    }
    from += text.length + 1;
  }
  return Decoration.set(ranges, true);
}
