import { draftKeys } from "../editor/drafts";
import { displayName, mayEdit, signOut, type Visit } from "./connect";
import { h } from "./dom";
import { showPage } from "./frame";
import { chooseWordFile } from "./word-files";
import { slug } from "./words";

/** The list of documents, a page at a time. */
export async function showDocuments(visit: Visit): Promise<void> {
  const { client, me } = visit;
  const list = h("ul", { class: "documents" });
  const more = h("button", { hidden: true, onclick: () => load() }, "Show more");
  let after: string | undefined;

  async function load(): Promise<void> {
    const page = await client.call<{ docs: { name: string }[] | null; next?: string }>("/v1/docs", { query: { after, limit: 200 } });
    for (const { name } of page.docs ?? []) {
      const note = draftKeys(name, me).length > 0 && h("span", { class: "note" }, "Has unsaved changes on this computer");
      list.append(h("li", {}, h("a", { href: `/d/${name}` }, h("span", {}, name), note)));
    }
    after = page.next;
    more.hidden = !after;
    if (!after && !list.firstChild) list.append(h("li", { class: "empty" }, "There are no documents yet."));
  }

  const account =
    me.secure &&
    h(
      "p",
      { class: "lede" },
      `Signed in as ${displayName(me)}. `,
      h("button", { class: "link", onclick: () => signOut(visit) }, "Sign out"),
      me.role === "administrator" && h("a", { class: "tab", href: "/access" }, "Walls, credentials and the audit log"),
    );
  showPage(
    "Documents · Quillmesh",
    h("div", { class: "narrow" }, h("h1", {}, "Documents"), account, mayEdit(me) && creator(visit), list, more),
  );
  await load();
}

function creator(visit: Visit): HTMLElement {
  const input = h("input", { placeholder: "Name of a new document", "aria-label": "Name of a new document", required: true });
  input.oninput = () => input.setCustomValidity("");
  async function onsubmit(event: Event): Promise<void> {
    event.preventDefault();
    try {
      const name = slug(input.value);
      if (name === "") throw new Error("A name needs at least one Latin letter or digit.");
      await visit.client.create(name);
      location.assign(`/d/${name}`);
    } catch (error) {
      input.setCustomValidity((error as Error).message);
      input.reportValidity();
    }
  }
  const opener = h("button", { type: "button", onclick: () => chooseWordFile(visit) }, "Open a Word file…");
  return h("form", { class: "row", onsubmit }, input, h("button", { class: "primary" }, "Create"), opener);
}
