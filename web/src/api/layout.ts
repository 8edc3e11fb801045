// The shapes of the structure API (docs/structure.md). Every offset here counts code points.

import type * as rest from "./rest";

type Range = Pick<rest.RunView, "from" | "to">;

export interface TextFormat {
  bold?: boolean;
  italic?: boolean;
  underline?: boolean;
  strike?: boolean;
  caps?: boolean;
  small_caps?: boolean;
  hidden?: boolean;
  script?: "super" | "sub" | "none";
  size?: number;
  font?: string;
  color?: string;
  highlight?: string;
  style?: string;
}

export interface ParagraphFormat {
  style?: string;
  align?: "left" | "center" | "right" | "justify";
  list?: string;
  level?: number;
  indent?: number;
  first_line?: number;
  before?: number;
  after?: number;
  outline?: number;
}

export interface Run extends Range {
  format: TextFormat;
}

export interface Field extends Range {
  id: string;
  kind: "reference" | "link" | "control" | "field";
  target?: string;
  target_at?: number;
  value?: string;
}

/** A footnote, a picture or another thing that takes up no characters. */
export interface Embedded {
  id: string;
  at: number;
  kind: string;
  label?: string;
  text?: string;
}

export interface Cell {
  table: string;
  row: string;
  cell: string;
  column?: number;
  column_span?: number;
  row_span?: number;
  covered?: boolean;
  shade?: string;
}

export interface Table extends Range {
  widths?: number[];
  borders?: boolean;
}

export interface Paragraph extends Range {
  text?: string;
  label?: string;
  /** Its label in full, as a cross-reference gives it. */
  number?: string;
  format?: ParagraphFormat;
  runs?: Run[];
  fields?: Field[];
  objects?: Embedded[];
  cells?: Cell[];
}

export interface Structure {
  length: number;
  /** False if the whole document is plain text. */
  structured: boolean;
  /** It is plain text now, but any edit may bring its structure back. */
  had_structure?: boolean;
  next?: number;
  paragraphs: Paragraph[] | null;
  tables?: Record<string, Table>;
}

export interface Style {
  id: string;
  name: string;
  kind: "paragraph" | "text";
  paragraph?: ParagraphFormat;
  text?: TextFormat;
}

export interface Styles {
  word: boolean;
  default_style: string;
  styles: Style[];
  lists: { id: string; labels: string[] }[];
  kept?: { what: string; count: number }[];
}

/** Properties to set. Null goes back to the style's. */
export type Settings<Format> = { [Key in keyof Format]?: Format[Key] | null };

/** What the toolbar does, or what pasted HTML says. */
export type Operation = Range &
  (
    | { op: "format"; set: Settings<TextFormat>; clear?: boolean }
    | { op: "paragraph"; set: Settings<ParagraphFormat>; clear?: boolean }
    | { op: "make_table"; columns: number }
  );

export interface OutlinePage {
  next?: number;
  headings: { level: number; title: string; from: number; label?: string }[] | null;
}
