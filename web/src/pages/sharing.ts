import type { Share } from "../client";
import { h } from "../ui/dom";
import type { Visit } from "../ui/visit";
import { roleChoice, verbs } from "./roles";
import { staleNote } from "./stale";

/** Opens the list of a document's shares. */
export function shareButton(visit: Visit, doc: string): HTMLElement {
  return h("button", { class: "tab", onclick: () => showShares(visit, doc) }, "Share");
}

const holderOf = ({ name, group }: Share) => JSON.stringify([name, group]);

const byHolder = (all: Share[]) => [...new Set(all.map(holderOf))].map((holder) => all.filter((share) => holderOf(share) === holder));

function showShares({ client, me }: Visit, doc: string): void {
  const list = h("ul", { class: "shares" });
  const stale = staleNote();
  const complaint = h("p", { class: "complaint", role: "alert" });
  const whom = h("input", { "aria-label": "Sign-in name or group", placeholder: "Sign-in name or group", required: true });
  const kind = h(
    "select",
    { "aria-label": "Person or group" },
    h("option", { value: "name" }, "Person"),
    h("option", { value: "group" }, "Group"),
  );
  const role = roleChoice();

  function row(theirs: Share[]): HTMLElement {
    const [{ name, group }] = theirs;
    const may = verbs[Object.keys(verbs).findLast((held) => theirs.some(({ role }) => role === held)) ?? "reader"];
    const end = h("button", { class: "link", type: "button", onclick: () => change(endAll(theirs[0])) }, "Remove");
    return h("li", {}, h("span", {}, `${name ? `Whoever signs in as ${name}` : `The group ${group}`} may ${may}`), end);
  }

  /** A row stands for all of someone's shares, with any that a colleague has made since it was drawn. */
  async function endAll(shown: Share): Promise<void> {
    const all = await client.shares(doc);
    const ids = [shown, ...all].filter((share) => holderOf(share) === holderOf(shown)).map(({ id }) => id);
    for (const id of new Set(ids)) await client.unshare(doc, id);
  }

  async function change(request?: Promise<void>): Promise<void> {
    const complain = (error: Error) => void (complaint.textContent = error.message);
    complaint.textContent = "";
    await request?.catch(complain);
    await client.shares(doc, stale.renew()).then((all) => list.replaceChildren(...byHolder(all).map(row)), complain);
  }

  /** The highest of someone's roles counts, so a new share ends those that give them another. */
  async function replace(share: Share): Promise<void> {
    await client.share(doc, share);
    whom.value = "";
    const all = await client.shares(doc);
    const made = all.find(({ id }) => id === share.id) ?? share; // The node may have mended its spelling.
    for (const old of all) if (holderOf(old) === holderOf(made) && old.role !== share.role) await client.unshare(doc, old.id);
  }

  function onsubmit(event: Event): Promise<void> {
    event.preventDefault();
    const share = { id: crypto.randomUUID(), [kind.value]: whom.value.trim(), role: role.value as Share["role"] };
    return change(replace(share));
  }

  const form = h(
    "form",
    { onsubmit },
    h("h2", {}, `Share ${doc}`),
    h(
      "p",
      {},
      "These people have it besides those whose own role covers it. An ethical wall, or a restricted matter, keeps people out all the same.",
    ),
    stale.dom,
    list,
    ...(me.may_edit && !me.suggest_only ? [whom, h("div", { class: "row" }, kind, role, h("button", { class: "primary" }, "Add"))] : []),
    complaint,
    h("button", { type: "button", onclick: () => dialog.close() }, "Done"),
  );
  const dialog: HTMLDialogElement = h("dialog", { class: "sharing", onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
  void change();
}
