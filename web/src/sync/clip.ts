import type { Character, Mark } from "./statement";

/** Formatted text that is on its way through the clipboard. */
export interface Clip {
  text: string;
  /** One for each unit of the text. They are absent until they have been fetched. */
  characters?: Character[];
  /** Settles once that has been tried, if they come from the cluster. */
  arrival?: Promise<unknown>;
  /** The paragraph whose words it is, all but the LF. */
  paragraph?: Mark;
  /** It has no formatting, and goes into a plain text. */
  isPlain?: boolean;
  /** Its last LF was not selected, and only says which cell its last words lie in. */
  hasAddedEnd?: boolean;
  /** It comes from another document. */
  isForeign?: boolean;
  /** None of its paragraphs and objects is in the text. */
  isAbsent?: boolean;
  /** Of its ranges, by ID, if it comes from another page. */
  kinds?: Record<string, string>;
  /** Counts what its source had, and it lacks. */
  dropped?: Record<string, number>;
}
