// Adds and changes notes, links and cross-references. Each is a step of undo, and is kept in the draft like a keystroke.

import type { Field } from "../api/layout";
import type { EditorContext } from "../editor/context";
import { snap } from "../sync/change";
import { movePosition, type Range } from "../sync/positions";
import { type Anchored, rangePrefix, rangesOf, withValues } from "../sync/statement";
import { newID } from "./characters";
import type { Structured } from "./structured";

/** The tags that put a new link within a file's own fields, and a new reference within a link (docs/structure.md). */
const linkTag = "2147483646";
const referenceTag = "2147483647";
const linkColor = "0563C1";

export class Inserting {
  private made = new Map<string, Pick<Field, "kind" | "target">>();

  constructor(
    private editor: EditorContext,
    private structured: Structured,
  ) {}

  /** The link or the reference that holds the selection. A cursor at either end is outside it. */
  selected(kind: Field["kind"]): Field | undefined {
    const { from, to } = this.editor.view.selection;
    const holds = (field: Field) => (from < to ? field.from <= from && to <= field.to : field.from < from);
    return this.fieldsAt(from, kind).find(holds);
  }

  /** The looks say where they are, since the cluster's list of them may lack the latest. */
  private fieldsAt(at: number, kind: Field["kind"]): Field[] {
    const { excerpt } = this.structured;
    return rangesOf(excerpt.at(at)?.look ?? {}).flatMap((id) => {
      const known = excerpt.fields.find((field) => field.id === id) ?? this.made.get(id);
      if (known?.kind !== kind) return [];
      const field = { ...known, id, from: at, to: at };
      while (excerpt.at(field.from - 1)?.look[rangePrefix + id]) field.from--;
      while (excerpt.at(field.to)?.look[rangePrefix + id]) field.to++;
      return field;
    });
  }

  /** Puts its mark behind the selection. */
  note(kind: string, text: string): void {
    const { view } = this.editor;
    const { excerpt, steps } = this.structured;
    const at = view.selection.to;
    const side = view.text.lineAt(at).from === at ? "right" : "left";
    const on = side === "right" ? at : at - 1 - Number(snap(view.text.slice(at - 1, at), 0) < 0);
    const order = Math.max(0, ...excerpt.objectsOn({ from: on, to: on + 1 }).map((other) => (other.order ?? 0) + 1));
    const object: Anchored = { id: newID(), kind, side, order, text };
    view.beginStep();
    steps.operate([{ op: "make", id: object.id, kind, text }]);
    steps.setObjects([{ on, object }], true);
    view.select(at);
  }

  /** Has some words lead to an address, whatever they led to before. With no address they become plain. */
  link({ from, to }: Range, target: string): void {
    const { view } = this.editor;
    const { excerpt, feed, steps } = this.structured;
    if (from < to) view.beginStep();
    else if (view.type([{ from, to, insert: target }])) to += target.length;
    const links = excerpt.runsIn({ from, to }).flatMap((run) => this.fieldsAt(run.from, "link"));
    const set = Object.fromEntries(links.map(({ id }) => [rangePrefix + id, ""]));
    const id = newID();
    if (target) {
      steps.operate([{ op: "make", id, kind: "link", target, text: view.text.slice(from, to) }]);
      feed.kinds.set(id, "link");
      this.made.set(id, { kind: "link", target });
    }
    Object.assign(
      set,
      target ? { [rangePrefix + id]: linkTag, underline: "true", color: linkColor } : { underline: "", color: "", style: "" },
    );
    steps.setKeys({ from, to }, set);
    view.select(to);
  }

  /** Puts the number of the clause that begins at a position in the place of some words of one paragraph. */
  reference(range: Range, clause: number, number: string): void {
    const { view } = this.editor;
    const { excerpt, feed, steps } = this.structured;
    const [id, bookmark, replaced] = [newID(), newID(), this.selected("reference")];
    const change = { from: range.from, to: range.to, insert: number };
    const [typed] = excerpt.typed(change, excerpt.paragraphAt(range.from)!);
    const look = withValues(typed.look, { ...(replaced && { [rangePrefix + replaced.id]: "" }), [rangePrefix + id]: referenceTag });
    const characters = new Array(number.length).fill({ look, copies: typed.copies, confirms: id });
    feed.kinds.set(id, "field");
    this.made.set(id, { kind: "reference" });
    steps.operate([
      { op: "make", id: bookmark, kind: "bookmark" },
      { op: "make", id, kind: "reference", target: bookmark, text: number },
    ]);
    if (!view.type([change], undefined, { clips: [{ text: number, characters }], reshapes: true })) return;
    const on = view.text.lineAt(movePosition(clause, [change], -1)).from;
    steps.setObjects([{ on, object: { id: bookmark, kind: "bookmark", side: "right" } }], true);
  }
}
