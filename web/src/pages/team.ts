// A matter's settings and its team: shown to whoever may see the matter, and changed by administrators.

import { isFinal, type Matter, type MatterSettings, neverSet, type rest } from "../client";
import { change, fetchFor } from "../ui/changes";
import { h } from "../ui/dom";
import { smallDialog, tell } from "../ui/frame";
import { nameOf } from "../ui/matter-choice";
import type { Visit } from "../ui/visit";
import { reapply } from "./reapply";
import { roleChoice, verbs } from "./roles";

const providers = { openai: "OpenAI", anthropic: "Anthropic" };
const whoIs = ({ name, group }: rest.TeamMember) => name ?? `The group ${group}`;

export function tellOfWaiting({ waiting }: rest.WaitingAnswer): void {
  if (waiting.length > 0)
    tell(`This has not reached ${waiting.join(" and ")}, which may show old text under the old rights until it hears.`);
}

export function describeMatter(matter: Matter): HTMLElement {
  const allowed = matter.providers?.map((name) => providers[name as keyof typeof providers] ?? name).join(" and ");
  return h(
    "div",
    { class: "matter" },
    h(
      "p",
      {},
      matter.restricted ? "Restricted: only its team may read its documents." : "Open to its team, and to all whose role covers it.",
    ),
    h("ul", { class: "shares" }, ...matter.team.map((member) => h("li", {}, `${whoIs(member)} may ${verbs[member.role]}`))),
    matter.team.length === 0 && h("p", { class: "lede" }, "Nobody is on its team."),
    allowed !== undefined && h("p", {}, allowed ? `Its words may go only to ${allowed}.` : "Its words may go to no model."),
  );
}

/** Settles once its dialog is closed. With no ID, it makes a new matter. `savedLate` hears of a change that was made after that. */
export async function openMatter(visit: Visit, id?: string, savedLate?: () => void): Promise<void> {
  const matter = id === undefined ? undefined : await fetchFor(`Show the matter ${id}`, () => visit.client.matter(id));
  const saved = () => (dialog.open ? dialog.close() : savedLate?.());
  const content =
    matter && visit.me.role !== "administrator"
      ? [describeMatter(matter), h("button", { onclick: () => dialog.close() }, "Done")]
      : [matterForm(visit, matter, saved)];
  const dialog: HTMLDialogElement = smallDialog(matter ? nameOf(matter) : "New matter", ...content);
  await new Promise((resolve) => dialog.addEventListener("close", resolve));
}

function teamFields(initial: rest.TeamMember[]) {
  const dom = h("div", { class: "team" });
  const members = new Map<HTMLElement, () => rest.TeamMember[]>();
  function add({ name, group, role }: rest.TeamMember): HTMLInputElement {
    const who = h("input", { "aria-label": "Sign-in name or group", placeholder: "Sign-in name or group", value: name ?? group });
    const kinds = [h("option", { value: "name" }, "Person"), h("option", { value: "group", selected: !!group }, "Group")];
    const [kind, may] = [h("select", { "aria-label": "Person or group" }, ...kinds), roleChoice(role)];
    const remove = h("button", { class: "link", type: "button", onclick: () => members.delete(row) && row.remove() }, "Remove");
    const row: HTMLElement = h("div", { class: "row" }, who, kind, may, remove);
    members.set(row, () => (who.value.trim() ? [{ [kind.value]: who.value.trim(), role: may.value }] : []));
    dom.append(row);
    return who;
  }
  initial.forEach(add);
  const more = h("button", { type: "button", onclick: () => add({ role: "editor" }).focus() }, "Add a member");
  return { dom: h("fieldset", {}, h("legend", {}, "Team"), dom, more), values: () => [...members.values()].flatMap((read) => read()) };
}

function providerFields(allowed?: string[]) {
  const boxes = Object.entries(providers).map(([value, label]) => {
    const box = h("input", { type: "checkbox", value, checked: allowed?.includes(value) ?? true });
    return { box, dom: h("label", { class: "tick" }, box, label) };
  });
  const dom = h("fieldset", {}, h("legend", {}, "Model calls may go to"), h("div", { class: "row" }, ...boxes.map(({ dom }) => dom)));
  const ticked = () => boxes.flatMap(({ box }) => (box.checked ? [box.value] : []));
  // A matter that names all of today's providers does not thereby allow tomorrow's.
  return { dom, values: () => (!allowed && ticked().length === boxes.length ? undefined : ticked()) };
}

/** It saves only over the version that it shows, so that it never undoes a colleague's change. */
function matterForm(visit: Visit, matter: (Matter & { etag: string }) | undefined, saved: () => void, kept?: MatterSettings): HTMLElement {
  const { client } = visit;
  const shown = kept ?? matter;
  const id = h("input", { required: true, pattern: "[a-z0-9][a-z0-9_\\-]*", title: "Small letters, digits, - and _", value: matter?.id });
  const [title, owner] = [h("input", { value: shown?.title }), h("input", { value: shown?.client })];
  const restricted = h("input", { type: "checkbox", checked: shown?.restricted });
  const [team, allowed] = [teamFields(shown?.team ?? []), providerFields(shown?.providers)];
  const complaint = h("p", { class: "complaint", role: "alert" });
  if (kept) complaint.textContent = "Someone else has just changed this matter. Here are your changes on top of that. Check it, and save.";
  else if (matter?.conflict) complaint.textContent = "Two changes were made at once, and this is the stricter of each. Check it, and save.";
  async function onsubmit(event: Event): Promise<void> {
    event.preventDefault();
    const settings: MatterSettings = {
      title: title.value.trim(),
      client: owner.value.trim(),
      team: team.values(),
      restricted: restricted.checked,
      providers: allowed.values(),
    };
    const [name, dialog] = [id.value, form.closest("dialog")!];
    /** Gives the matter as it is now, if a colleague's change has met this one. */
    async function save() {
      tellOfWaiting(await client.setMatter(name, settings, matter?.etag ?? neverSet));
      return client.matter(name).then(
        (now) => (now.conflict ? now : undefined),
        () => undefined, // The person may have left its team.
      );
    }
    const describe = (met?: Matter & { etag: string }) => (met ? "It met another change, and the stricter of each holds." : "It was done.");
    try {
      const met = await change(client, `Save the matter ${name}`, save, { dialog, describe }).catch((error: unknown) =>
        matter && isFinal(error) && error.code === "changed" ? client.matter(name) : Promise.reject(error),
      );
      if (met && dialog.open) form.replaceWith(matterForm(visit, met, saved, reapply(matter ?? {}, settings, met)));
      else saved();
    } catch (error) {
      const isTaken = !matter && (error as { code?: string }).code === "changed";
      complaint.textContent = isTaken ? "A matter has that ID already." : (error as Error).message;
    }
  }
  const cancel = h("button", { type: "button", onclick: () => form.closest("dialog")!.close() }, "Cancel");
  const form: HTMLElement = h(
    "form",
    { class: "matter", onsubmit },
    !matter && h("label", {}, "ID, with which its documents' names begin", id),
    h("label", {}, "Client", owner),
    h("label", {}, "Title", title),
    team.dom,
    h("label", { class: "tick" }, restricted, "Restricted: nobody outside the team may read it, not even an administrator"),
    allowed.dom,
    complaint,
    h("div", { class: "row" }, h("button", { class: "primary" }, "Save"), cancel),
  );
  return form;
}
