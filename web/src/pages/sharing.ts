import type { Share } from "../client";
import { change } from "../ui/changes";
import { h } from "../ui/dom";
import { mayChangeText, type Visit } from "../ui/visit";
import { roleChoice, verbs } from "./roles";
import { staleNote } from "./stale";
import { strangersIn } from "./wall-gaps";

/** A credential with which somebody has signed in. */
interface Known {
  name: string;
  role: string;
  groups?: string[];
}

/** Opens the list of a document's shares. */
export function shareButton(visit: Visit, doc: string): HTMLElement {
  return h("button", { class: "tab", onclick: () => showShares(visit, doc) }, "Share");
}

const holderOf = ({ name, group }: Share) => JSON.stringify([name, group]);

const byHolder = (all: Share[]) => [...new Set(all.map(holderOf))].map((holder) => all.filter((share) => holderOf(share) === holder));

/** Says so if someone's shares may give less than they seem to. */
function doubtAbout(theirs: Share[], everyone: Known[]): HTMLElement | string {
  const [{ name, group }] = theirs;
  const roles = everyone.filter((known) => known.name === name).map(({ role }) => role);
  if (roles.length > 0 && roles.every((role) => role === "reader") && theirs.some(({ role }) => role !== "reader"))
    return h("p", { class: "complaint" }, "Their credential lets them only read.");
  return strangersIn(name ? { names: [name] } : { groups: [group!] }, everyone);
}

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
  const mayShare = me.may_share ?? mayChangeText(me); // A node of an earlier release does not say.
  // Only an administrator may know who has signed in.
  const known =
    me.role === "administrator" ? client.listAll<Known>("/v1/admin/credentials", "credentials").catch(() => undefined) : undefined;

  function row(theirs: Share[], everyone?: Known[]): HTMLElement {
    const [{ name, group }] = theirs;
    const may = verbs[Object.keys(verbs).findLast((held) => theirs.some(({ role }) => role === held)) ?? "reader"];
    const remove = () =>
      showAfter(change(client, `Stop sharing ${doc} with ${name ?? group}`, () => endAll(theirs[0]), { isUrgent: true }));
    const end = h("button", { class: "link", type: "button", onclick: remove }, "Remove");
    const right = h("span", {}, `${name ? `Whoever signs in as ${name}` : `The group ${group}`} may ${may}`);
    return h("li", {}, h("div", {}, right, everyone && doubtAbout(theirs, everyone)), mayShare && end);
  }

  /** A row stands for all of someone's shares, with any that a colleague has made since it was drawn. */
  async function endAll(shown: Share): Promise<void> {
    const all = await client.shares(doc);
    const ids = [shown, ...all].filter((share) => holderOf(share) === holderOf(shown)).map(({ id }) => id);
    for (const id of new Set(ids)) await client.unshare(doc, id);
  }

  async function showAfter(request?: Promise<void>): Promise<void> {
    const complain = (error: Error) => void (complaint.textContent = error.message);
    complaint.textContent = "";
    await request?.catch(complain);
    const everyone = await known;
    const draw = (all: Share[]) => list.replaceChildren(...byHolder(all).map((theirs) => row(theirs, everyone)));
    await client.shares(doc, stale.renew()).then(draw, complain);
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
    return showAfter(change(client, `Share ${doc} with ${whom.value.trim()}`, () => replace(share)));
  }

  const form = h(
    "form",
    { onsubmit },
    h("h2", {}, `Share ${doc}`),
    h(
      "p",
      {},
      "These people have it besides those whose own role covers it, as far as their credentials allow. An ethical wall, or a restricted matter, keeps people out all the same.",
    ),
    stale.dom,
    list,
    ...(mayShare ? [whom, h("div", { class: "row" }, kind, role, h("button", { class: "primary" }, "Add"))] : []),
    complaint,
    h("button", { type: "button", onclick: () => dialog.close() }, "Done"),
  );
  const dialog: HTMLDialogElement = h("dialog", { class: "sharing", onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
  void showAfter();
}
