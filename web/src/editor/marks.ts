import { type Range, StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView } from "@codemirror/view";

/** A set of decorations that moves with the text until it is replaced. */
export function marks() {
  const replace = StateEffect.define<DecorationSet>();
  const field = StateField.define<DecorationSet>({
    create: () => Decoration.none,
    update: (set, tr) => tr.effects.find((effect) => effect.is(replace))?.value ?? set.map(tr.changes),
    provide: (self) => EditorView.decorations.from(self),
  });
  return {
    field,
    set(view: EditorView, ranges: Range<Decoration>[]): void {
      if (ranges.length > 0 || view.state.field(field).size > 0) view.dispatch({ effects: replace.of(Decoration.set(ranges, true)) });
    },
  };
}
