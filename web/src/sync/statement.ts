// What the person has done to the structure. A statement stays on its characters, in the draft too, and is sent with the words.

import type { Cell, ParagraphFormat } from "../api/layout";
import type { SliceObject, StructureOperation, Values } from "../api/structure";
import type { Range } from "./positions";

/** Some properties to set. An empty value removes one. With `was`, they are set only where they still have those values. */
export interface Setting {
  set: Values;
  was?: Values;
  /** All the formatting that `set` does not name is removed. */
  clear?: boolean;
}

/** Says which paragraph a line is. It belongs to the line's LF. */
export interface Mark {
  ids: string[];
  props: Values;
  /** The ID of the paragraph that it was modelled on. */
  like?: string;
  /** What has been set on it since the cluster's last answer. That must follow the ID to another LF. */
  settings?: Setting[];
  /** The page has guessed it, after someone else wrote or deleted an LF there. */
  isGuess?: boolean;

  /** How it is drawn. Only the cluster can work these out in full. */
  label?: string;
  format: ParagraphFormat;
  cells: Cell[];
}

/** An object, on the character that it stays with. */
export interface Anchored extends Omit<SliceObject, "at"> {
  kind: string;
  label?: string;
  text?: string;
}

/** All that a sheet says of one character. Both halves of a surrogate pair have its look, and the first has its objects. */
export interface Character {
  look: Values;
  /** Present for an LF, and for the text's end. */
  mark?: Mark;
  objects?: Anchored[];
  /** For those of its objects and ranges that the cluster may not have yet, the IDs of the originals. */
  copies?: Record<string, string>;
  /** The ID of a reference whose words these have brought up to date. */
  confirms?: string;
}

export type Statement =
  /** These characters have been inserted, and this is all there is to say of them. */
  | { is: "new"; character: Character }
  | { is: "look"; setting: Setting }
  /** It is about each LF among the characters. */
  | { is: "props"; setting: Setting }
  /** `seen` is what the page took the LF's paragraph to be until then. */
  | { is: "mark"; mark: Mark; seen: Mark }
  | { is: "put"; object: Anchored }
  /** `text` is a note's words, as the person could read them. */
  | { is: "take"; id: string; text?: string }
  /** It has no offsets. It is stated on the text's end, which nobody can delete, and so goes with the next request. */
  | { is: "operation"; operation: StructureOperation }
  | General;

/**
 * How a key or a command has to travel. The rule for plain edits gives just what is meant for letters that are only
 * `typed`, or only `deleted`. It is also all that there is for a key that is `blind`, because the page lacks the structure
 * or the person has not seen it.
 */
export type Manner = "typed" | "deleted" | "blind" | "stated" | "undone";

/** These are about no character that is still there. */
export type General = { is: "manner"; manner: Manner } | { is: "removed"; id: string; text?: string };

/** A statement with its place in the view. The text's end counts as a character, just after the last. */
export interface Stated extends Range {
  statement: Statement;
}

export const isGeneral = (statement: Statement): statement is General => statement.is === "manner" || statement.is === "removed";

export const general = (statement: General): Stated => ({ from: 0, to: 0, statement });

export const blindManner: General = { is: "manner", manner: "blind" };

export function isSame(a: Statement, b: Statement): boolean {
  return a === b || Object.entries(a).every(([key, value]) => value === (b as Record<string, unknown>)[key]);
}

export const rangePrefix = "@";

/** The IDs of the links, fields and comments that a look is in. */
export const rangesOf = (look: Values) => Object.keys(look).flatMap((key) => (key.startsWith(rangePrefix) ? [key.slice(1)] : []));

export function withValues(values: Values, changes: Values): Values {
  return Object.fromEntries(Object.entries({ ...values, ...changes }).filter(([, value]) => value !== ""));
}

export const pick = (values: Values, keys: string[]): Values => Object.fromEntries(keys.map((key) => [key, values[key] ?? ""]));

export const differingKeys = (a: Values, b: Values) => Object.keys({ ...a, ...b }).filter((key) => (a[key] ?? "") !== (b[key] ?? ""));

/** A look with a setting. Each key has its own condition. */
export function lookWith(look: Values, { set, was, clear }: Setting): Values {
  const kept = clear ? Object.fromEntries(Object.entries(look).filter(([key]) => key.startsWith(rangePrefix))) : look;
  const keys = Object.keys(set).filter((key) => !was || (look[key] ?? "") === was[key]);
  return withValues(kept, pick(set, keys));
}

const flags = ["bold", "italic", "underline", "strike", "caps", "small_caps", "hidden"];
const numbers = ["size", "level", "outline", "indent", "first_line", "before", "after"];
const words = ["script", "font", "style", "color", "highlight", "list", "align"];

/** Stored values as the API's properties. An empty one is null, and the keys that only the cluster reads are left out. */
export function toProperties(values: Values): Record<string, unknown> {
  const typed = (key: string, value: string) => (flags.includes(key) ? value === "true" : numbers.includes(key) ? Number(value) : value);
  const known = Object.entries(values).filter(([key]) => [flags, numbers, words].some((names) => names.includes(key)));
  return Object.fromEntries(known.map(([key, value]) => [key, value === "" ? null : typed(key, value)]));
}

export function toValues(properties: object): Values {
  return Object.fromEntries(Object.entries(properties).map(([key, value]) => [key, String(value ?? "")]));
}
