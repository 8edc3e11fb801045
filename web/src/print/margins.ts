// Headers and footers, as rules for the margins of printed pages. Only there does a browser know a page's number.

import { h, svg } from "../ui/dom";
import { type Margin, type Printout, type Run, type Section, sides } from "./protocol";
import { drawRun, uncropped, undrawnLabel } from "./runs";

const boxes = { left: "left", centre: "center", right: "right" };
const numberStyles: Record<string, string> = {
  lowerRoman: "lower-roman",
  upperRoman: "upper-roman",
  lowerLetter: "lower-alpha",
  upperLetter: "upper-alpha",
};
/** In points: the text's width on the narrower of A4 and Letter, the least margin, and the room around a header. */
const [textWidth, leastMargin, padding] = [470, 62, 36];

export const hasMarginRules = "CSSMarginRule" in globalThis;

const runsOf = (margin: Margin) => sides.flatMap((side) => margin[side]);
const quoted = (text: string) => `"${text.replace(/["\\\p{Cc}]/gu, (character) => `\\${character.charCodeAt(0).toString(16)} `)}"`;

/** A header or a footer among the text, for where no rule can put it in the margin. */
export function drawMargin(margin: Margin, printout: Printout): HTMLElement | false {
  const drawn = sides.map((side) => h("div", {}, ...margin[side].map((run) => drawRun(run, printout))));
  return runsOf(margin).length > 0 && h("div", { class: "page-margin" }, ...drawn);
}

/** The rules for the pages named `section-0`, `section-1` and so on. */
export function marginRules(printout: Printout): string {
  const { sections } = printout;
  const isNumbered = sections.some(({ header, footer }) =>
    [header, footer].flatMap((margins) => Object.values(margins).flatMap(runsOf)).some(({ count }) => count),
  );
  // Each stretch of pages that is numbered from its own start has a counter.
  const starts = sections.map((_, i) => sections.findLastIndex((section, j) => j <= i && (j === 0 || section.first_page !== undefined)));
  // A counter that a page resets ends with that page, so the first page counts each up to where it starts.
  const headStarts = [...new Set(starts)].map((start) => `from-${start} ${(sections[start].first_page ?? 1) - Number(start > 0)}`);
  const rules = sections.flatMap((section, i) => {
    const number = `counter(from-${starts[i]}, ${numberStyles[section.page_format ?? ""] ?? "decimal"})`;
    const rule = (selector: string, pages: keyof Section["header"], counts = `from-${starts[i]}`) => {
      const [header, footer] = [section.header[pages], section.footer[pages]];
      // Pages that the file does not number are numbered here. In the centre, that would halve the room for a footer's words.
      const free =
        runsOf(footer).length === 0 ? "centre" : (["right", "left", "centre"] as const).find((side) => footer[side].length === 0);
      const numbered = isNumbered || !free ? footer : { ...footer, [free]: [{ count: "page" }] };
      const edges = edgeRules("top", header, number, printout) + edgeRules("bottom", numbered, number, printout);
      return `@page section-${i}${selector} { counter-increment: ${counts}; ${edges} }`;
    };
    const first = i === 0 ? [rule(":first", "first", headStarts.join(" "))] : [];
    return [rule("", "usual"), rule(":left", "even"), ...first];
  });
  return rules.join("\n");
}

function edgeRules(edge: "top" | "bottom", margin: Margin, number: string, printout: Printout): string {
  const contentOf = (run: Run) => {
    if (run.count) return run.count === "page" ? number : "counter(pages)";
    return run.picture ? pictureURL(run, printout) : quoted(run.undrawn ? undrawnLabel(run.undrawn) : (run.text ?? ""));
  };
  // A banner leaves no room beside it, so the other sides go below it.
  const banner = margin.left.find(({ picture, width = 0 }) => picture && width > textWidth / 2);
  const rules = sides.map((side) => {
    const content = margin[side].map(contentOf).join(" ") || "none";
    const place =
      side === "left"
        ? "width: 0; white-space: pre; vertical-align: top; padding-top: 18pt;"
        : "vertical-align: bottom; padding-bottom: 12pt;";
    return `@${edge}-${boxes[side]} { content: ${content}; font: 9pt serif; white-space: pre-wrap; ${banner ? place : ""} }`;
  });
  const height = heightOf(margin, printout) + (banner?.height ?? 0) + padding;
  return `margin-${edge}: ${Math.max(leastMargin, height)}pt; ${rules.join(" ")}`;
}

/** A margin does not grow with its content. */
function heightOf(margin: Margin, printout: Printout): number {
  const drawn = drawMargin(margin, printout);
  if (!drawn) return 0;
  drawn.style.width = `${textWidth}pt`;
  const pixels = document.body.appendChild(drawn).offsetHeight;
  drawn.remove();
  return 0.75 * pixels;
}

/** A margin's picture can be neither sized nor cropped, so it goes within one that has the right size. */
function pictureURL(run: Run, { pictures }: Printout): string {
  const scale = Math.min(1, textWidth / (run.width ?? 1));
  if (!run.width || !run.height) return `url(${quoted(pictures[run.picture!])})`;
  const image = svg("image", { href: pictures[run.picture!], preserveAspectRatio: "none", ...uncropped(run) });
  const frame = svg("svg", { width: `${scale * run.width}pt`, height: `${scale * run.height}pt` }, image);
  return `url("data:image/svg+xml,${encodeURIComponent(new XMLSerializer().serializeToString(frame))}")`;
}
