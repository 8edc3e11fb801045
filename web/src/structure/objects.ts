// Fields, footnotes and what is kept but cannot be shown, as decorations.

import type { Embedded, Field } from "../api/layout";
import type { FlatText } from "../sync/flat-text";
import type { Range } from "../sync/positions";
import { h } from "../ui/dom";
import type { Decoration } from "../view/decorations";
import { overlay } from "../view/overlay";
import { isShown, type StructureExcerpt } from "./excerpt";

export const isNote = ({ kind }: Pick<Embedded, "kind">) => kind === "footnote" || kind === "endnote";

/** Names an object that the person removes. The cluster lists a note instead, if it no longer has these words. */
export const asRead = ({ id, kind, text }: Omit<Embedded, "at">) => ({ id, text: isNote({ kind }) ? text : undefined });

/** The cluster's bound, in characters. */
export const longestNote = 50_000;

/** Leaves out what the cluster would refuse. */
export const toNoteWords = (typed: string) =>
  typed
    .toWellFormed()
    .replace(/(?![\n\t\v])[\p{Cc}\ufffe\uffff]/gu, "")
    .trim();

/** What a person means by an address that they type, or "" if the cluster would refuse it. */
export function toAddress(typed: string): string {
  const words = typed.trim();
  const hasScheme = /^[a-z]+:/i.test(words);
  const url = URL.parse(hasScheme ? words : /^[^/@]+@[^/@]+$/.test(words) ? `mailto:${words}` : `https://${words}`);
  const address = url?.href.replace(/[ "\\]|%(?![0-9a-f]{2})/gi, encodeURIComponent) ?? "";
  const form = /^(https?:\/\/[\w.-]+(:\d+)?\/|(mailto|tel):[\w+])/;
  return form.test(address) && (hasScheme || words.includes(".")) && address.length <= 2000 ? address : "";
}

/** Whether a cross-reference's words are not those of its clause's present number. */
export const isOutdated = (field: Field, text: FlatText) => field.value !== undefined && field.value !== text.slice(field.from, field.to);

export function decorateObjects({ from, to }: Range, text: FlatText, excerpt: StructureExcerpt, draw = drawObject): Decoration[] {
  const fields = excerpt.fields.filter((field) => field.to > from && field.from < to);
  const objects = excerpt.objectsOn({ from: from - 1, to }).filter((object) => isShown(object) && from <= object.at && object.at < to);
  const widgets = objects.map((object): Decoration => {
    const key = JSON.stringify([object.id, object.label, object.text]);
    return { at: object.at, key, side: -1, draw: () => draw(object) };
  });
  return [...fields.flatMap((field) => decorateField(field, text)), ...widgets];
}

/** The old words stay in sight beside the new number: they are in the text, and nobody may delete what they cannot see. */
function decorateField(field: Field, text: FlatText): Decoration[] {
  const { from, to, kind, target = "", value = "" } = field;
  if (isOutdated(field, text)) {
    const title = "The clause has a new number. “Update references” writes it into the text.";
    const draw = () => h("span", { class: "reference-value", title, ...overlay(title) }, value);
    return [
      { from, to, attributes: { class: "reference outdated", title } },
      { at: to, key: `value ${value}`, side: -1, draw },
    ];
  }
  if (kind === "reference" && field.target_at === undefined) {
    return [
      {
        from,
        to,
        attributes: { class: "reference broken", title: "The clause that this referred to has been deleted or moved. Check the number." },
      },
    ];
  }
  if (kind === "reference")
    return [{ from, to, attributes: { class: "reference", title: "Cross-reference. Ctrl-Enter goes to its clause." } }];
  return kind === "link" ? [{ from, to, attributes: { title: target } }] : [];
}

export function drawObject(object: Embedded): HTMLElement {
  const { kind, label = "*", text } = object;
  if (isNote(object)) return h("sup", { class: "note-mark", title: text }, label);
  if (kind === "hidden") return h("span", { class: "object", "data-kind": kind, title: `Hidden words: ${text ?? ""}` }, "hidden");
  const name = kind.replace("_", " ");
  const title = kind === "page_break" ? undefined : `Kept in the Word file, but not shown here. ${text ?? ""}`;
  return h("span", { class: "object", "data-kind": kind, title }, name);
}

export const drawNote = ({ label = "*", text = "" }: Embedded) => h("p", { class: "footnote" }, h("sup", {}, label), text);
