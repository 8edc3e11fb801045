import { isFinal, type Listed } from "../client";
import { draftedDocuments } from "../editor/drafts";
import { Cancelled, change } from "../ui/changes";
import { h } from "../ui/dom";
import { goTo, hasComeBack, showPage } from "../ui/frame";
import { askForStart } from "../ui/matter-choice";
import { displayName, mayEdit, type Visit } from "../ui/visit";
import { chooseWordFile } from "../ui/word-files";
import { nameFor, toTitle, when } from "../ui/words";
import { signIn, signOut, whoAmI } from "./connect";
import { drawCurtain } from "./curtain";
import { NeedsMe } from "./needs-me";
import { staleNote } from "./stale";
import { TextSearch } from "./text-search";

const rowsAtOnce = 200;
const afterKeyMs = 200;
/** An open list asks this often whether its reader is still let in. A long one is read again less often, by this much for each thousand. */
const recheckMs = 5000;

const titleOf = (doc: Listed) => doc.title ?? doc.name;
const orders = { "Last changed": "changed", Title: "title" } as const;
/** A list that is whole is sorted here too, since the browser knows the reader's alphabet, and that 10 comes after 9. */
const comparisons: Record<string, (a: Listed, b: Listed) => number> = {
  changed: (a, b) => Date.parse(b.changed ?? "1970") - Date.parse(a.changed ?? "1970"),
  title: (a, b) => titleOf(a).localeCompare(titleOf(b), undefined, { numeric: true }),
};

/** What the list shows: its first rows, for some words and in one order. */
interface Shown {
  words: string;
  order: "changed" | "title";
  rows: number;
}

/** The list of documents, with their titles and dates, and a search of those titles. */
export async function showDocuments(visit: Visit): Promise<void> {
  const { client, me } = visit;
  const list = h("ul", { class: "documents" });
  const search = h("input", { type: "search", placeholder: "Search titles and text", "aria-label": "Search titles and text" });
  const order = h("select", { "aria-label": "Sort by" }, ...Object.keys(orders).map((name) => h("option", {}, name)));
  const more = h("button", { hidden: true, "data-repeats": true, onclick: () => reload(shown.rows + rowsAtOnce) }, "Show more");
  const note = h("p", { class: "lede", role: "status" });
  const stale = staleNote();
  const [needsMe, inText, heading] = [new NeedsMe(visit), new TextSearch(client), h("h2", {}, "All documents")];
  let docs: Listed[] = [];
  let shown: Shown = { words: "", order: "changed", rows: rowsAtOnce };
  let wanted = shown;

  /** It gives the rows and some `beyond` them, or nothing if the person has asked for something else meanwhile. */
  async function find(
    asked: Shown,
    onStale?: () => void,
    by: Shown["order"] | "name" = asked.order,
    beyond = 1,
  ): Promise<Listed[] | undefined> {
    const found = new Map<string, Listed>(); // A document that changes between two pages may be on both.
    try {
      for await (const doc of client.documents(asked.words || undefined, onStale, { order: by, limit: asked.rows + beyond })) {
        if (asked !== wanted || found.set(doc.name, doc).size >= asked.rows + beyond) break;
      }
    } catch (error) {
      if (by === "name" || !isFinal(error) || error.code !== "format_off") throw error;
      return find(asked, onStale, "name", beyond); // The cluster is being upgraded, and has no other order yet.
    }
    return asked === wanted ? [...found.values()] : undefined;
  }

  async function load(rows = rowsAtOnce): Promise<void> {
    const asked = (wanted = { words: search.value, order: orders[order.value as keyof typeof orders], rows });
    const found = await find(asked, stale.renew());
    if (!found) return;
    more.hidden = found.length <= rows;
    [docs, shown] = [more.hidden ? found.sort(comparisons[asked.order]) : found.slice(0, rows), asked];
    note.textContent = "";
    draw();
  }

  function reload(rows?: number): void {
    load(rows).catch((error) => {
      // The earlier list would pass for the answer.
      [wanted, docs, more.hidden] = [shown, [], true];
      list.replaceChildren();
      note.textContent = error.message;
    });
  }

  function draw(): void {
    const unsaved = draftedDocuments(me);
    list.replaceChildren(...docs.map((doc) => row(doc, unsaved.includes(doc.name))));
    if (docs.length === 0)
      list.append(h("li", { class: "empty" }, search.value ? "No title has those words." : "There are no documents yet."));
  }

  /** It adds no row and keeps the order, so that nothing moves under the pointer without need. It looks further, since others may have pushed a row down. */
  async function dropBarred(): Promise<void> {
    if (wanted !== shown) return;
    const had = docs;
    const found = await find(shown, undefined, shown.order, rowsAtOnce);
    if (!found || docs !== had) return;
    const names = new Set(found.map((doc) => doc.name));
    docs = had.filter((doc) => names.has(doc.name));
    if (docs.length < had.length) draw();
  }

  /** A page shows no more than its person may now read. */
  async function followRights(): Promise<void> {
    for (let round = 1; ; round++) {
      await new Promise((resolve) => setTimeout(resolve, recheckMs));
      try {
        await whoAmI(client);
        if (round % Math.ceil(docs.length / 1000) === 0) await dropBarred();
        await inText.dropBarred();
      } catch (error) {
        if (!isFinal(error) || error.status !== 401) continue;
        drawCurtain("Sign in · Quillmesh");
        await signIn(client, me);
        return location.reload();
      }
    }
  }

  function showSearch(): void {
    needsMe.dom.hidden = search.value !== "";
    heading.textContent = search.value ? "In titles" : "All documents";
    inText.find(search.value);
  }

  // They are kept for Back. The address would not do, since a browser's history outlasts signing out.
  const choicesKey = `list of ${me.name}`;
  const keepChoices = () => sessionStorage.setItem(choicesKey, JSON.stringify([search.value, order.selectedIndex]));
  let timer: ReturnType<typeof setTimeout> | undefined;
  search.oninput = () => {
    keepChoices();
    showSearch();
    clearTimeout(timer);
    timer = setTimeout(() => reload(), afterKeyMs);
  };
  order.onchange = () => (keepChoices(), reload());
  if (hasComeBack()) [search.value, order.selectedIndex] = JSON.parse(sessionStorage.getItem(choicesKey) ?? '["", 0]');
  keepChoices();
  if (search.value) showSearch();
  const account =
    me.secure &&
    h(
      "p",
      { class: "lede" },
      `Signed in as ${displayName(me)}. `,
      h("button", { class: "link", onclick: () => signOut(visit) }, "Sign out"),
      me.role === "administrator" && h("a", { class: "tab", href: "/access" }, "Walls, credentials and the audit log"),
    );
  const mayCreate = mayEdit(me) && !me.suggest_only;
  const content = [
    account,
    mayCreate && creator(visit, reload),
    search,
    needsMe.dom,
    h("div", { class: "row heading" }, heading, order),
    stale.dom,
    list,
    more,
    note,
    inText.dom,
  ];
  showPage("Documents · Quillmesh", h("div", { class: "narrow" }, h("h1", {}, "Documents"), ...content));
  addEventListener("pageshow", (event) => event.persisted && location.reload()); // Create would still be at work.
  await Promise.all([load(), needsMe.start()]);
  void stale.follow(client, () => reload(shown.rows));
  if (me.secure) void followRights();
}

function row(doc: Listed, unsaved: boolean): HTMLElement {
  const { name, title, changed } = doc;
  const names = h("span", {}, titleOf(doc), !!title && title !== name && h("small", {}, name));
  const note = unsaved && h("span", { class: "note" }, "Has unsaved changes on this computer");
  return h("li", {}, h("a", { href: `/d/${name}` }, names, note, !!changed && h("time", { datetime: changed }, when(changed))));
}

function creator(visit: Visit, createdLate: () => void): HTMLElement {
  const input = h("input", { placeholder: "Title of a new document", "aria-label": "Title of a new document", required: true });
  input.oninput = () => input.setCustomValidity("");
  async function onsubmit(event: Event): Promise<void> {
    event.preventDefault();
    try {
      const { client, me } = visit;
      const title = toTitle(input.value);
      const start = await askForStart(client, "Create");
      if (start === undefined) return;
      const create = async (cancelled: AbortSignal) => {
        const name = await freeName(visit, nameFor(start, title, me.docs));
        cancelled.throwIfAborted();
        await client.create(name);
        await client.setTitle(name, title, me.secure ? undefined : displayName(me));
        return cancelled.aborted ? undefined : name;
      };
      const name = await change(client, `Create “${title}”`, create);
      if (name) await goTo(`/d/${name}`);
      else createdLate();
    } catch (error) {
      if (error instanceof Cancelled) return;
      input.setCustomValidity((error as Error).message);
      input.reportValidity();
    }
  }
  const opener = h("button", { type: "button", onclick: () => chooseWordFile(visit) }, "Open a Word file…");
  return h("form", { class: "row creator", onsubmit }, input, h("button", { class: "primary" }, "Create"), opener);
}

/** Different titles can give one name. The later document then gets a number. */
async function freeName({ client }: Visit, base: string): Promise<string> {
  for (let n = 1; ; n++) {
    const name = n === 1 ? base : `${base}-${n}`;
    try {
      await client.describe(name);
    } catch (error) {
      if (isFinal(error) && error.status === 404) return name;
      throw error;
    }
  }
}
