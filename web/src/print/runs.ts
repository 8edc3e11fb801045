// Draws what a picture, a text box or a header shows.

import { type Child, h } from "../ui/dom";
import type { Printout, Run } from "./protocol";

export const undrawnLabel = (what: string) => `[A ${what} stands here in the Word file]`.replace(/^\[A (?=[aeiou]|EMF)/, "[An ");

/** The whole picture's box, in shares of the part that is shown. What was cut off must not be printed. */
export function uncropped({ crop: [left, top, right, bottom] = [0, 0, 0, 0] }: Run): Record<"x" | "y" | "width" | "height", string> {
  const [width, height] = [100 / (1 - left - right), 100 / (1 - top - bottom)];
  return { x: `${-left * width}%`, y: `${-top * height}%`, width: `${width}%`, height: `${height}%` };
}

export function drawRun(run: Run, { pictures }: Printout): Child {
  if (run.undrawn) return h("span", { class: "undrawn" }, undrawnLabel(run.undrawn));
  if (!run.picture) return run.text;
  if (!run.width || !run.height) return h("img", { class: "printed-picture", src: pictures[run.picture], alt: "A picture" });
  const { x, y, width, height } = uncropped(run);
  const style = `left: ${x}; top: ${y}; width: ${width}; height: ${height}`;
  const image = h("img", { src: pictures[run.picture], alt: "A picture", style });
  return h("span", { class: "printed-picture", style: `width: ${run.width}pt; aspect-ratio: ${run.width} / ${run.height}` }, image);
}
