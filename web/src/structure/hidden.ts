// Hidden words are an object, and not in the text. Hiding and showing them are steps of undo like any other.

import type { EditorContext } from "../editor/context";
import { growth, snap } from "../sync/change";
import type { Range } from "../sync/positions";
import { type Anchored, type Character, withValues } from "../sync/statement";
import { tell } from "../ui/frame";
import { newID, restyled, sliceOf } from "./characters";
import { clipOfSlice } from "./clip";
import { isShown, type PlacedObject, type StructureExcerpt } from "./excerpt";
import type { Structured } from "./structured";

const withHidden = (character: Character, hidden: string) => ({ ...character, look: withValues(character.look, { hidden }) });

/** Makes an object of each paragraph's selected words. The paragraphs stay. */
export async function hideSelection({ view }: EditorContext, { feed, steps }: Structured): Promise<void> {
  if (view.refuses()) return;
  const done = await feed.withRange(view.selection, (excerpt) => {
    const ranges = view
      .chosenRanges()
      .flat()
      .flatMap((range) =>
        excerpt.paragraphsIn(range).map(({ start, end }) => ({ from: Math.max(start, range.from), to: Math.min(end, range.to) })),
      )
      .filter(({ from, to }) => from < to);
    const slices = ranges.map((range) => sliceOf(view.text.slice(range.from, range.to), hiddenWithin(excerpt, range), feed.kinds));
    const changes = ranges.map((range) => ({ ...range, insert: "" }));
    excerpt.structured ||= changes.length > 0;
    if (!view.type(changes)) return;
    let shift = 0;
    const objects = changes.map((change, i) => {
      const at = change.to + (shift += growth(change));
      const side = excerpt.isLineStart(at) ? "right" : "left";
      const object: Anchored = { id: newID(), kind: "hidden", side, holds: slices[i], text: slices[i].text };
      return { on: side === "right" ? at : at - 1 - Number(snap(view.text.slice(at - 1, at), 0) < 0), object };
    });
    steps.setObjects(objects, true);
    view.redraw();
  });
  if (!done) tell("So much cannot be hidden without a connection.");
}

/** The objects within the words are hidden with them. Those at either end stay in the text, and so do bookmarks. */
function hiddenWithin(excerpt: StructureExcerpt, { from, to }: Range): Character[] {
  const inside = new Set(
    excerpt.objectsOn({ from, to }).flatMap((object) => (isShown(object) && from < object.at && object.at < to ? [object.id] : [])),
  );
  return restyled(excerpt.slice(from, to), (character) => ({
    ...withHidden(character, "true"),
    objects: character.objects?.filter(({ id }) => inside.has(id)),
  }));
}

export function unhide({ view }: EditorContext, { excerpt, looks, steps }: Structured, { at, on, ...object }: PlacedObject): void {
  const clip = clipOfSlice(object.holds ?? { text: "" });
  const isStyleHidden = looks.textFormat({}, excerpt.paragraphAt(at)?.format ?? {}).hidden;
  const characters = restyled(clip.characters!, (character) => withHidden(character, isStyleHidden ? "false" : ""));
  if (!view.type([{ from: at, to: at, insert: clip.text }], undefined, { clips: [{ ...clip, characters, isAbsent: true }] })) return;
  steps.setObjects([{ on: on < at ? on : on + clip.text.length, object }], false);
  view.redraw();
}
