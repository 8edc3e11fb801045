// Once the cluster has forgotten the version that a change was made on, nobody can know which characters
// of the newer text it was aimed at. Such a change is never applied. It is shown to the person, who decides.

import type { Excerpt } from "./excerpt";
import { Layer } from "./layer";

/** A change that waits for the person, with the words that were around it. */
export interface SetAside {
  before: string;
  was: string;
  mine: string;
  after: string;
}

const context = 40;

/** Lists the changes in the excerpts. Those of the edit that was on its way are left out if it is known to be saved. */
export function setAside(excerpts: readonly Excerpt[], sentIsSaved: boolean): SetAside[] {
  return excerpts.flatMap((excerpt) => {
    const layer = new Layer(excerpt.text, structuredClone(excerpt.pieces));
    if (sentIsSaved) layer.commit();
    const text = layer.text.toString();
    const describe = (from: number, to: number, was: string, mine: string): SetAside => ({
      before: [...text.slice(0, from)].slice(-context).join(""),
      was,
      mine,
      after: [...text.slice(to)].slice(0, context).join(""),
    });
    const changes = layer.changes().map(({ from, to, insert }) => describe(from, to, text.slice(from, to), insert));
    // Words that were sent and then deleted may be in the document all the same.
    const withdrawn = [...layer.placed()].filter(([piece]) => piece.added && piece.removed);
    return [...changes, ...withdrawn.map(([piece, at]) => describe(at, at, piece.text!, ""))];
  });
}
