// What a step of undo does to text that stays. Each property that it changed is noted on the very characters, and is
// changed back only while it still has the value that the step gave it. So a colleague's formatting stays, heard of or not.

import type { StructureOperation, Values } from "../client";
import type { Range } from "../sync/positions";
import {
  type Anchored,
  differingKeys,
  general,
  lookWith,
  pick,
  type Manner,
  type Setting,
  type Stated,
  type Statement,
} from "../sync/statement";
import type { Action, Noted } from "../view/history-pieces";
import type { TextView } from "../view/text-view";
import type { StructureFeed } from "./feed";
import { asRead, isNote } from "./objects";

/** A setting for the looks of a range, or for the paragraphs that have a character in it. */
export interface Formatting extends Range {
  of: "look" | "props";
  setting: Setting;
}

export interface Rewording {
  id: string;
  old: string;
  text: string;
}

/** The statements that take back what a step did to some characters, and those that do it again. */
type Ways = Record<"undo" | "redo", Statement[]>;

/** These make sense only together. */
const numbering = ["list", "level", "indent", "first_line"];

function waysOf(is: Formatting["of"], before: Values, after: Values): Ways {
  const keys = differingKeys(before, after);
  const isNumbering = (key: string) => numbering.includes(key);
  const groups = is === "look" ? [keys] : [keys.filter(isNumbering), ...keys.filter((key) => !isNumbering(key)).map((key) => [key])];
  const from = (was: Values, set: Values) =>
    groups
      .filter((group) => group.length > 0)
      .map((group): Statement => ({ is, setting: { set: pick(set, group), was: pick(was, group) } }));
  return { undo: from(after, before), redo: from(before, after) };
}

/** Each of these makes its change part of the latest step. The excerpt must cover that. */
export class Steps {
  constructor(
    private view: TextView,
    private feed: StructureFeed,
  ) {}

  /** They must be sorted. */
  format(all: readonly Formatting[]): void {
    const { excerpt } = this.feed;
    const stated: Stated[] = [];
    const notes = all.flatMap(({ of, setting, ...range }): Noted<Ways>[] => {
      const parts =
        of === "look"
          ? excerpt.runsIn(range).map(({ from, to, look }) => ({ from, to, values: look }))
          : excerpt.paragraphsIn(range).map(({ start, end, props }) => ({ from: start, to: end + 1, values: props }));
      if (parts.length > 0) stated.push({ from: parts[0].from, to: parts.at(-1)!.to, statement: { is: of, setting } });
      return parts.map(({ from, to, values }) => ({ from, to, note: waysOf(of, values, lookWith(values, setting)) }));
    });
    this.perform(stated, notes);
  }

  /** Sets any keys of the looks of a range, such as those of links. */
  setKeys(range: Range, set: Values): void {
    const runs = this.feed.excerpt.runsIn(range);
    this.format(runs.map(({ from, to, look }) => ({ of: "look", from, to, setting: { set, was: pick(look, Object.keys(set)) } })));
  }

  /** `old` is what the person read. The cluster changes only the words that differ from that, so a colleague's stay. */
  rewordNotes(all: readonly Rewording[]): void {
    const flip = (undone: boolean, manner: Manner) =>
      this.operate(
        all
          .map(({ id, old, text }) => ({ op: "edit_note", id, old: undone ? text : old, text: undone ? old : text }))
          .filter(({ text }) => text),
        manner,
      );
    this.view.addToStep({ notes: [], flip: (undone) => flip(undone, "undone") });
    flip(false, "stated");
  }

  /** Makes a step of a removal from the list To check, which the cluster has made. Undo puts the item back on the list. */
  noteRemoval(id: string): void {
    this.view.beginStep();
    this.view.addToStep({ notes: [], flip: (undone) => this.operate([{ op: undone ? "relist" : "remove_object", id }], "undone") });
  }

  /** Undo does not take these back. */
  operate(operations: StructureOperation[], manner: Manner = "stated"): void {
    const end = { from: this.view.text.length, to: this.view.text.length + 1 };
    this.feed.state([
      ...operations.map((operation): Stated => ({ ...end, statement: { is: "operation", operation } })),
      general({ is: "manner", manner }),
    ]);
  }

  /** Puts objects on characters, or takes them off. They must be sorted, and on different characters. */
  setObjects(all: readonly { on: number; object: Anchored }[], present: boolean): void {
    const notes = all.map(({ on, object }): Noted<Ways> => {
      const [put, take]: Statement[][] = [[{ is: "put", object }], [{ is: "take", ...asRead(object) }]];
      return { from: on, to: on + 1, note: present ? { undo: take, redo: put } : { undo: put, redo: take } };
    });
    const isReworded = ({ id, text }: Anchored) =>
      this.feed.excerpt.objects.some((now) => now.id === id && isNote(now) && now.text !== text);
    const obstacle = (undone: boolean) =>
      undone === present && all.some(({ object }) => isReworded(object))
        ? "someone else has since reworded the note that it would remove"
        : undefined;
    this.perform(statedOf(notes, "redo"), notes, obstacle);
  }

  private perform(stated: Stated[], notes: Noted<Ways>[], obstacle?: Action["obstacle"]): void {
    const flip = (undone: boolean, places: Noted<Ways>[]) =>
      this.feed.state([...statedOf(places, undone ? "undo" : "redo"), general({ is: "manner", manner: "undone" })]);
    const changed = notes.filter(({ note }) => note.undo.length > 0);
    if (changed.length > 0) this.view.addToStep({ notes: changed, flip, obstacle });
    this.feed.state([...stated, general({ is: "manner", manner: "stated" })]);
  }
}

/** An object goes on the first of the characters that have taken the place of its own. */
function statedOf(places: Noted<Ways>[], way: keyof Ways): Stated[] {
  return places.flatMap(({ from, to, note }) =>
    note[way].map((statement) => ({ from, to: statement.is === "put" ? from + 1 : to, statement })),
  );
}
