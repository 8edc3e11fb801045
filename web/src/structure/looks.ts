// Word's properties as CSS. A length in points is scaled by --pt, and an indent by --indent, which is less on a narrow screen.

import type { ParagraphFormat, Style, Styles, TextFormat } from "../api/layout";
import type { Mark } from "../sync/statement";
import type { Attributes } from "../view/schema";

/** How a paragraph is drawn. */
export type Drawn = Pick<Mark, "label" | "format" | "cells">;

/** What a document has before the cluster has said. */
export const noStyles: Styles = { word: false, default_style: "Normal", styles: [], lists: [] };

const points = (length: number, unit = "--pt") => `calc(${Number(length)} * var(${unit}))`;

/** A file decides these values, so nothing else may get into a style. */
export const colour = (hex = "") => (/^[0-9a-f]{6}$/i.test(hex) ? `#${hex}` : undefined);
const word = (name = "") => (/^[a-z]+$/i.test(name) ? name : undefined);

function family(font: string): string {
  const isSerif = /times|georgia|garamond|cambria|book|palatino|century|minion|(?<!sans.?)serif/i.test(font);
  const fallback = /courier|mono|consolas/i.test(font) ? "monospace" : isSerif ? "var(--serif)" : "Inter, sans-serif";
  return `"${font.replace(/[^\p{L}\p{N} -]/gu, "")}", ${fallback}`;
}

const choose = (flag: boolean | undefined, on: string, off: string) => (flag === undefined ? undefined : flag ? on : off);

function css(declarations: Record<string, string | false | undefined>): string {
  const given = Object.entries(declarations).filter(([, value]) => value);
  return given.map(([name, value]) => `${name}: ${value};`).join(" ");
}

/** A document's styles, and how its paragraphs and runs look by them. */
export class Looks {
  private byID: Map<string, Style>;

  constructor(readonly styles: Styles) {
    this.byID = new Map(styles.styles.map((style) => [style.id, style]));
  }

  styleOf(format: ParagraphFormat): Style | undefined {
    return this.byID.get(format.style ?? "") ?? this.byID.get(this.styles.default_style);
  }

  has(style: string): boolean {
    return this.byID.has(style);
  }

  /** The ID that this document has for a style of another's. Word names "Heading1" "heading 1", whatever its ID. */
  localStyle(style = ""): string | undefined {
    return (this.byID.get(style) ?? this.styles.styles.find(({ name }) => name.replaceAll(" ", "").toLowerCase() === style.toLowerCase()))
      ?.id;
  }

  paragraphFormat(format: ParagraphFormat): ParagraphFormat {
    return { ...this.styleOf(format)?.paragraph, ...format };
  }

  /** All that decides how a run looks: its own properties, its style's, and its paragraph's style's. */
  textFormat(own: TextFormat, paragraph: ParagraphFormat): TextFormat {
    return { ...this.styleOf(paragraph)?.text, ...this.byID.get(own.style ?? "")?.text, ...own };
  }

  /** Whether a paragraph is only a line of a plain text. */
  isPlain({ label, format, cells }: Drawn): boolean {
    const isDefault = (format.style ?? this.styles.default_style) === this.styles.default_style;
    return !this.styles.word && isDefault && !label && cells.length === 0 && !format.align && !format.indent;
  }

  /** The label and the spacing of lines take after `main`, the format of its longest run. */
  paragraph({ label, format }: Drawn, main: TextFormat): Attributes {
    const { align, indent = 0, first_line = 0, before = 0, after = 0, outline } = this.paragraphFormat(format);
    const { size, font, color, bold } = this.textFormat(main, format);
    const start = Math.max(0, indent);
    const style = css({
      "text-align": word(align),
      "padding-left": points(start, "--indent"),
      "text-indent": points(Math.max(first_line, -start), "--indent"),
      margin: `${points(before)} 0 ${points(after)}`,
      "--hang": points(Math.max(0, Math.min(-first_line, start)), "--indent"),
      "--label-weight": bold && "700",
      "--label-colour": colour(color),
      "font-size": !!size && points(size),
      "font-family": !!font && this.styles.word && family(font),
    });
    const heading = outline && outline <= 6 ? { role: "heading", "aria-level": String(outline) } : undefined;
    return { class: "styled", style, ...heading, ...(label && { "data-label": label }) };
  }

  /** Without `paragraph`, the run is in a plain line, and has only its own properties. */
  run(own: TextFormat, paragraph?: ParagraphFormat): Attributes {
    const format = paragraph ? this.textFormat(own, paragraph) : own;
    const script = word(format.script === "none" ? "" : format.script);
    const size = format.size ?? (paragraph && 10);
    const style = css({
      "font-weight": choose(format.bold, "700", "400"),
      "font-style": choose(format.italic, "italic", "normal"),
      "text-decoration": [format.underline && "underline", format.strike && "line-through"].filter(Boolean).join(" "),
      "text-transform": format.caps && "uppercase",
      "font-variant-caps": format.small_caps && "small-caps",
      "vertical-align": script,
      "line-height": script && "0",
      "font-size": size ? points(script ? 0.7 * size : size) : script && "0.7em",
      "font-family": !!format.font && this.styles.word && family(format.font),
      color: colour(format.color),
      "background-color": format.highlight !== "none" && word(format.highlight === "green" ? "lime" : format.highlight),
    });
    // Hidden text is drawn, because nobody may delete what they cannot see.
    return { style, ...(format.hidden && { class: "hidden-text", title: "Hidden text: Word does not show or print it" }) };
  }
}
