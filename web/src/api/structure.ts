// Slices, and the list To check (docs/structure.md). Every offset here counts code points.

import type * as rest from "./rest";

/** A look, or a paragraph's properties, as they are stored. Every value is a string, such as "true" or "10.5". */
export type Values = Record<string, string>;

export type SliceParagraph = rest.SliceParagraph;

export interface SliceObject extends rest.SliceObject {
  /** Which neighbouring character it stays with. */
  side: "left" | "right";
  /** The words of a hidden object. */
  holds?: Slice;
}

/** A range of a document. Inserting it brings back its words, looks, paragraphs and objects. */
export interface Slice extends Partial<rest.Slice> {
  text: string;
  objects?: SliceObject[];
}

/** One change of structure. docs/structure.md lists them, with their fields. */
export interface StructureOperation {
  op: string;
  [field: string]: unknown;
}

/** Something that an edit left unsure of its place, or with none. A person confirms, places or removes it. */
export interface ItemToCheck extends rest.ItemToCheck {
  state: "unsure" | "loose";
  reason:
    | "moved"
    | "lost"
    | "retyped"
    | "broken"
    | "doubt"
    | "reworded"
    | "renumbered"
    | "uncomputed"
    | "out_of_date"
    | "rivals"
    | "in_text"
    | "torn"
    | "in_cell"
    | "in_row"
    | "new_clause"
    | "unseen"
    | "words_only"
    | "unjudged"
    | "removed"
    | "tracked"
    | "unread"
    | "uncounted"
    | "raced_move"
    | "mixed_figure"
    | "mixed_words"
    | "displaced"
    | "half_move"
    | "misread"
    | "unreverted";
}
