// Slices, and the list To check (docs/structure.md). Every offset here counts code points.

/** A look, or a paragraph's properties, as they are stored. Every value is a string, such as "true" or "10.5". */
export type Values = Record<string, string>;

export interface SliceParagraph {
  ids?: string[];
  props?: Values;
  /** In an exact request, the ID of the paragraph that this one was modelled on. */
  like?: string;
}

export interface SliceObject {
  id: string;
  at: number;
  /** Which neighbouring character it stays with. */
  side: "left" | "right";
  order?: number;
  unsure_by?: string;
  /** The words of a hidden object. */
  holds?: Slice;
}

/** A range of a document. Inserting it brings back its words, looks, paragraphs and objects. */
export interface Slice {
  /** The one that it was taken from. */
  document?: string;
  text: string;
  runs?: { length: number; look?: Values }[];
  /** One for each LF. */
  paragraphs?: SliceParagraph[];
  /** The paragraph in which it ended. */
  last?: SliceParagraph;
  objects?: SliceObject[];
  /** Of its objects and ranges, by ID. */
  kinds?: Record<string, string>;
}

/** One change of structure. docs/structure.md lists them, with their fields. */
export interface StructureOperation {
  op: string;
  [field: string]: unknown;
}

/** Something that an edit left unsure of its place, or with none. A person confirms, places or removes it. */
export interface ItemToCheck {
  id: string;
  kind: string;
  state: "unsure" | "loose";
  /** Absent if it is loose. */
  at?: number;
  to?: number;
  text: string;
  /** The ID of the edit that left it so, if one did. */
  edit: string;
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
    | "new_clause"
    | "unseen"
    | "words_only"
    | "unjudged"
    | "removed"
    | "tracked"
    | "unread"
    | "uncounted";
  /** What a reference would read if it followed its target, or an object with its tracked changes accepted. */
  value?: string;
  /** Where the clause that a typed reference means begins. Placing it there makes it a live one. */
  target_at?: number;
  /** The other wordings that concurrent edits gave a note. */
  rivals?: string[];
}
