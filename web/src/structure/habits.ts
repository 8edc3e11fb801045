// What Enter, Backspace and Tab do at a clause's start and behind a note's mark, as in Word.

import type { EditorContext } from "../editor/context";
import { tell } from "../ui/frame";
import type { Formatter } from "./formatter";
import { isNote } from "./objects";
import type { Structured } from "./structured";

export function addWordHabits({ view }: EditorContext, structured: Structured, formatter: Formatter): void {
  const cursor = () => {
    const { from, to, cells } = view.selection;
    return formatter.enabled && from === to && !cells && !view.refuses() ? from : undefined;
  };
  const line = () => view.text.lineAt(view.selection.from);
  const startsClause = () => cursor() === line().from && formatter.paragraph.label !== "";
  const unnumber = () => formatter.setParagraph({ list: "none", level: null, indent: null, first_line: null });
  const tab = (step: 1 | -1) => () => startsClause() && !formatter.paragraph.inTable && formatter.indent(step);

  function removeNote(): boolean {
    const at = cursor() ?? -1;
    const note = structured.excerpt.objectsOn({ from: at - 2, to: at + 1 }).findLast((object) => object.at === at && isNote(object));
    if (!note) return false;
    const { at: _, on, ...object } = note;
    view.beginStep();
    structured.steps.setObjects([{ on, object }], false);
    view.redraw();
    tell(`The ${note.kind} was removed. Ctrl-Z brings it back.`);
    return true;
  }

  view.addKeys({
    Enter: () => startsClause() && line().text === "" && (formatter.paragraph.level ? formatter.indent(-1) : unnumber()),
    Backspace: () => removeNote() || (startsClause() && unnumber()),
    Tab: tab(1),
    "Shift-Tab": tab(-1),
  });
}
