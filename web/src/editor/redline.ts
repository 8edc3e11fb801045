import type { Redline, Session, Snapshot } from "../client";
import { type Child, h } from "../pages/dom";
import { plural } from "../pages/words";
import type { Change } from "../sync/change";
import { Rope } from "../sync/rope";

const pageSize = 200;

/** Shows every paragraph that differs between a named version and another, or the current text if `to` is empty. */
export async function showRedline({ client, doc, sync }: Session, from: string, to: string): Promise<void> {
  const [{ text }, redline] = await Promise.all([
    client.call<Snapshot>(`/v1/docs/${doc}/versions/${from}`),
    client.call<Redline>(`/v1/docs/${doc}/redline`, { query: { from: `@${from}`, to: to ? `@${to}` : sync.latest, context: 0 } }),
  ]);
  const rope = new Rope(text);
  const changes = (redline.changes ?? []).map(({ at, deleted = "", inserted = "" }) => {
    const start = rope.toUnits(at);
    return { from: start, to: start + deleted.length, insert: inserted };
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

  const title = h(
    "div",
    {},
    h("h2", {}, `${from} → ${to || "the current text"}`),
    h("p", {}, `${doc}: ${plural(changes.length, "change")}`),
  );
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

/** The changed paragraphs in order, with a title wherever they enter a new section. */
function* paragraphs(text: string, changes: Change[]): Generator<HTMLElement, void> {
  const lineStart = (at: number) => (at === 0 ? 0 : text.lastIndexOf("\n", at - 1) + 1);
  const lineEnd = (at: number) => (text.indexOf("\n", at) + 1 || text.length + 1) - 1;
  let section = -1;
  for (let i = 0; i < changes.length;) {
    let done = lineStart(changes[i].from);
    const heading = text.lastIndexOf("\n#", done - 1) + 1;
    if (heading !== section && text[heading] === "#") yield h("h3", {}, text.slice(heading, lineEnd(heading)).replace(/^#+\s*/, ""));
    section = heading;

    const parts: Child[] = [];
    do {
      const { from, to, insert } = changes[i++];
      parts.push(text.slice(done, from), to > from && h("del", {}, text.slice(from, to)), insert !== "" && h("ins", {}, insert));
      done = to;
    } while (i < changes.length && changes[i].from <= lineEnd(done));
    yield h("p", {}, ...parts, text.slice(done, lineEnd(done)));
  }
}
