import type { Paragraph, Styles } from "../api/layout";
import type { Redline, Session, Snapshot } from "../client";
import { Looks } from "../structure/looks";
import type { Change } from "../sync/change";
import { lastIndex } from "../sync/positions";
import { Rope } from "../sync/rope";
import { type Child, h } from "../ui/dom";
import { clip, plural } from "../ui/words";
import { paragraphsAt } from "./earlier";

const pageSize = 200;

/** Shows every paragraph that differs between a named version and another, or the current text if `to` is empty. */
export async function showRedline(session: Session, from: string, to: string): Promise<void> {
  const { client, doc, sync } = session;
  const [{ text }, redline] = await Promise.all([
    client.call<Snapshot>(`/v1/docs/${doc}/versions/${from}`),
    client.call<Redline>(`/v1/docs/${doc}/redline`, { query: { from: `@${from}`, to: to ? `@${to}` : sync.latest, context: 0 } }),
  ]);
  await showChanges(session, `${from} → ${to || "the current text"}`, text, redline);
}

/** `text` is the older of the redline's two. */
export async function showChanges(session: Session, heading: string, text: string, redline: Redline): Promise<void> {
  const { client, doc } = session;
  // A version from a backup has only its text.
  const sides = [redline.from, redline.to].map((version) => (version.startsWith("restored-") ? [] : paragraphsAt(session, version)));
  const [styles, older, newer] = await Promise.all([client.call<Styles>(`/v1/docs/${doc}/styles`), sides[0], sides[1]]);
  const [inOlder, inNewer] = [older, newer].map((side) => clausesOf(side, new Looks(styles)));
  const rope = new Rope(text);
  const changes = (redline.changes ?? []).map(({ at, new_at, deleted = "", inserted = "" }) => {
    const start = rope.toUnits(at);
    const isGone = inserted === "" && deleted.endsWith("\n") && (start === 0 || text[start - 1] === "\n");
    return { from: start, to: start + deleted.length, insert: inserted, ...(isGone ? inOlder(at) : inNewer(new_at)) };
  });

  const remaining = paragraphs(text, changes);
  const body = h("div", { class: "paragraphs" });
  const more = h("button", { onclick: () => showMore() }, "Show more");
  function showMore(limit = pageSize): void {
    for (let i = 0; i < limit && !more.hidden; i++) {
      const next = remaining.next();
      if (next.done) more.hidden = true;
      else body.append(next.value);
    }
  }
  showMore();

  const title = h("div", {}, h("h2", {}, heading), h("p", {}, `${doc}: ${plural(changes.length, "change")}`));
  const printAll = () => (showMore(Infinity), print());
  const buttons = [h("button", { onclick: printAll }, "Print"), h("button", { onclick: () => dialog.close(), autofocus: true }, "Close")];
  const dialog: HTMLDialogElement = h(
    "dialog",
    { class: "redline", onclose: () => dialog.remove() },
    h("header", {}, title, ...buttons),
    body,
    more,
  );
  document.body.append(dialog);
  dialog.showModal();
}

interface Clause {
  number?: string;
  heading?: string;
}

/** Tells which clause an offset is in. A heading has an outline level, or is a clause of the first level. */
function clausesOf(all: Paragraph[], looks: Looks): (at: number) => Clause {
  const headings = all.filter(({ format = {}, number }) => looks.paragraphFormat(format).outline || (number && !format.level));
  return (at) => {
    const [own, heading]: (Paragraph | undefined)[] = [all, headings].map((list) => list[lastIndex(list, ({ from }) => from <= at)]);
    return { number: own?.number, heading: heading && clip(`${heading.label ?? ""} ${heading.text}`.trim(), 100) };
  };
}

/** The changed paragraphs in order, with a title wherever they enter a new section. */
function* paragraphs(text: string, changes: (Change & Clause)[]): Generator<HTMLElement, void> {
  const lineStart = (at: number) => (at === 0 ? 0 : text.lastIndexOf("\n", at - 1) + 1);
  const lineEnd = (at: number) => (text.indexOf("\n", at) + 1 || text.length + 1) - 1;
  let section = "";
  for (let i = 0; i < changes.length;) {
    let done = lineStart(changes[i].from);
    const marked = text.lastIndexOf("\n#", done - 1) + 1;
    const { number, heading = text[marked] === "#" ? text.slice(marked, lineEnd(marked)).replace(/^#+\s*/, "") : "" } = changes[i];
    if (heading !== section && heading !== "") yield h("h3", {}, heading);
    section = heading;

    const parts: Child[] = [!!number && h("b", {}, `${number} `)];
    do {
      const { from, to, insert } = changes[i++];
      parts.push(text.slice(done, from), to > from && h("del", {}, text.slice(from, to)), insert !== "" && h("ins", {}, insert));
      done = to;
    } while (i < changes.length && changes[i].from <= lineEnd(done));
    yield h("p", {}, ...parts, text.slice(done, lineEnd(done)));
  }
}
