// The list of matters, and the dialog that says which one a document is in.

import { isFinal, type Matter } from "../client";
import { change, fetchFor } from "../ui/changes";
import { h } from "../ui/dom";
import { showPage, smallDialog, tell } from "../ui/frame";
import { chooseMatter, firstMatters, matterSearch, nameOf } from "../ui/matter-choice";
import type { Visit } from "../ui/visit";
import { plural } from "../ui/words";
import { staleNote } from "./stale";
import { describeMatter, openMatter, tellOfWaiting } from "./team";

const complain = (error: Error) => tell(error.message);

export async function showMatters(visit: Visit): Promise<void> {
  const { client, me } = visit;
  const list = h("ul", { class: "documents" });
  let known = await firstMatters(client);
  async function open(id?: string): Promise<void> {
    await openMatter(visit, id, reload).catch(complain);
    void reload();
  }
  async function reload(): Promise<void> {
    known = await firstMatters(client).catch((error) => (complain(error), known));
    await search.refresh();
  }
  function row(matter: Matter): HTMLElement {
    const onclick = (event: Event) => {
      event.preventDefault();
      return open(matter.id);
    };
    const facts = [matter.restricted && "Restricted", plural(matter.team.length, "member")].filter(Boolean).join(" · ");
    const names = h("span", {}, nameOf(matter), h("small", {}, matter.id));
    return h("li", {}, h("a", { href: "#", onclick }, names, h("span", { class: "lede" }, facts)));
  }
  const show = (matters: Matter[]) =>
    list.replaceChildren(...(matters.length > 0 ? matters.map(row) : [h("li", { class: "empty" }, "No matters were found.")]));
  const search = matterSearch(client, () => known, show);
  const stale = staleNote();
  void stale.follow(client, reload);
  const create = me.role === "administrator" && h("button", { class: "primary", onclick: () => open() }, "New matter");
  showPage(
    "Matters · Quillmesh",
    h("div", { class: "narrow" }, h("h1", {}, "Matters"), h("div", { class: "row" }, search.dom, create), stale.dom, list),
  );
}

/** It appears only for someone who has matters. */
export function matterButton(visit: Visit, doc: string): HTMLElement {
  const button = h("button", { class: "tab", hidden: true, onclick: () => showFiling(visit, doc).catch(complain) }, "Matter");
  firstMatters(visit.client, { limit: 1 }).then(
    ({ matters }) => (button.hidden = matters.length === 0),
    () => {}, // The document's own requests will say what is wrong.
  );
  return button;
}

async function showFiling(visit: Visit, doc: string): Promise<void> {
  const { client, me } = visit;
  // Its name may be of a matter that has no settings, and someone with a share may not see those that it has.
  const unseen = (error: unknown) => (isFinal(error) && error.status !== 401 ? undefined : Promise.reject(error));
  const { filing, matter } = await fetchFor("Show the document's matter", async () => {
    const filing = await client.filing(doc);
    return { filing, matter: filing.matter ? await client.matter(filing.matter).catch(unseen) : undefined };
  });
  async function refile(): Promise<void> {
    const detail =
      "Whoever has this document only through its present matter loses it, and its shares end. " +
      "The new matter's team gains it. Unless that matter is restricted, so do all whose role covers it.";
    const known = await fetchFor("List the matters", () => firstMatters(client));
    const chosen = await chooseMatter(client, known, { detail, action: "Refile" });
    if (!chosen) return;
    const answer = await change(client, `Refile ${doc} into ${chosen}`, () => client.refile(doc, chosen, filing.etag));
    tell(`It is now in the matter ${chosen}.`);
    tellOfWaiting(answer);
  }
  const leadsTo = (label: string, next: () => Promise<void>) =>
    me.role === "administrator" && h("button", { onclick: () => (dialog.close(), next().catch(complain)) }, label);
  const dialog: HTMLDialogElement = smallDialog(
    matter ? nameOf(matter) : filing.matter ? `In the matter ${filing.matter}` : "In no matter",
    !!filing.conflict &&
      h("p", { class: "complaint" }, `It was refiled into ${filing.also_in?.join(" and ")} too, and needs the rights of each.`),
    matter && describeMatter(matter),
    h(
      "div",
      { class: "row" },
      leadsTo("Refile…", refile),
      matter && leadsTo("Change the team…", () => openMatter(visit, matter.id)),
      h("button", { onclick: () => dialog.close() }, "Done"),
    ),
  );
}
