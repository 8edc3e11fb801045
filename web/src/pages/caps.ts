// The spend page's caps: each agent's and matter's use today, and a way for an administrator to pause or limit it.

import type { Cap } from "../client";
import { type Child, h } from "../ui/dom";
import { smallDialog, tell } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { number } from "../ui/words";

const eachAgent = "agent:*";
const shownAgents = 20;

const nameOf = (id: string) =>
  id === eachAgent ? "Each agent with no cap of its own" : id.replace("agent:", "").replace("matter:", "Matter ");

/** Lists the caps that are set, and the agents that have spent most today. */
export function capsSection({ client, me }: Visit): HTMLElement {
  const section = h("section", { class: "caps" });
  // To resume an agent that was paused here gives it the cap that it had.
  const beforePause = new Map<string, number | null>();

  async function change(id: string, limit: number | null): Promise<void> {
    section.inert = true;
    try {
      const { waiting } = await client.setCap(id, limit);
      if (waiting.length > 0) tell(`This has not reached ${waiting.join(" and ")}. Nothing is spent there under the old cap.`);
      await draw();
    } catch (error) {
      tell((error as Error).message);
    }
    section.inert = false;
  }

  function buttons({ id, limit }: Cap): Child[] {
    const button = (label: string, onclick: () => void) => h("button", { "aria-label": `${label} ${nameOf(id)}`, onclick }, label);
    const pause = () => (beforePause.set(id, limit), change(id, 0));
    const resume = () => (beforePause.has(id) ? change(id, beforePause.get(id)!) : askForCap(id, null, change));
    return [limit === 0 ? button("Resume", resume) : button("Pause", pause), button("Limit", () => askForCap(id, limit, change))];
  }

  async function draw(): Promise<void> {
    const caps = new Map<string, Cap>([[eachAgent, { id: eachAgent, limit: null, used: 0 }]]);
    const usage = await client.call<{ agents: { name: string; spent: number }[] }>("/v1/pool/usage");
    for (const { name, spent } of usage.agents.filter(({ name }) => name).slice(0, shownAgents))
      caps.set(`agent:${name}`, { id: `agent:${name}`, limit: null, used: spent });
    for await (const cap of client.caps()) caps.set(cap.id, cap);
    const mayChange = me.role === "administrator";
    const line = (cap: Cap) =>
      h(
        "tr",
        {},
        h("td", {}, nameOf(cap.id), cap.conflict && h("small", {}, " Two changes were made at once, and the lower holds.")),
        h("td", {}, cap.id === eachAgent ? "" : number(cap.used), cap.partial && h("small", {}, " that you may see")),
        h("td", {}, cap.limit === 0 ? "Paused" : cap.limit === null ? "None" : number(cap.limit)),
        h("td", {}, ...(mayChange ? buttons(cap) : [])),
      );
    const heads = ["Agent or matter", "Used today", "Cap a day", ""].map((head) => h("th", {}, head));
    const mostUsedFirst = [...caps.values()].sort((a, b) => Number(a.id === eachAgent) - Number(b.id === eachAgent) || b.used - a.used);
    section.replaceChildren(
      h("h2", {}, "Caps"),
      h("table", {}, h("thead", {}, h("tr", {}, ...heads)), h("tbody", {}, ...mostUsedFirst.map(line))),
      mayChange ? h("p", {}, h("button", { onclick: () => askForCap(undefined, null, change) }, "Cap an agent or a matter")) : "",
    );
  }

  // A cluster that is being upgraded has no caps yet.
  draw().catch((error: Error) => section.replaceChildren(h("p", { class: "complaint" }, `The caps cannot be shown: ${error.message}`)));
  return section;
}

function askForCap(id: string | undefined, limit: number | null, save: (id: string, limit: number | null) => void): void {
  const kind = h(
    "select",
    { "aria-label": "Agent or matter" },
    h("option", { value: "agent" }, "Agent"),
    h("option", { value: "matter" }, "Matter"),
  );
  const name = h("input", { required: true, "aria-label": "Its name or ID", placeholder: "Its name or ID" });
  const tokens = h("input", { type: "number", min: 0, step: 1, value: limit === null ? "" : String(limit) });
  function onsubmit(event: Event): void {
    event.preventDefault();
    dialog.close();
    save(id ?? `${kind.value}:${name.value.trim()}`, tokens.value === "" ? null : Number(tokens.value));
  }
  const cancel = h("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const dialog = smallDialog(
    id ? nameOf(id) : "New cap",
    h(
      "form",
      { class: "matter", onsubmit },
      !id && h("div", { class: "row" }, kind, name),
      h("label", {}, "Tokens a day, or empty for no cap", tokens),
      h("div", { class: "row" }, h("button", { class: "primary" }, "Save"), cancel),
    ),
  );
}
