// The spend page's caps: each agent's and matter's use today, and a way for an administrator to pause or limit it.

import type { Cap } from "../client";
import { change } from "../ui/changes";
import { type Child, h } from "../ui/dom";
import { smallDialog, tell } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { number } from "../ui/words";

const eachAgent = "agent:*";
const shownAgents = 20;
const refreshMs = 5000;
const whatPauseStops =
  "A pause stops spending. The agent can still read, comment and resolve comments. To stop those too, revoke its credential, " +
  "under “Walls, credentials and the audit log” on the first page.";

const nameOf = (id: string) =>
  id === eachAgent ? "Each agent with no cap of its own" : id.replace("agent:", "").replace("matter:", "Matter ");

/** The browser keeps the cap that an agent had when it was paused here, for Resume. */
const beforePauseKey = (id: string) => `before pause ${id}`;

const verbFor = (limit: number | null) => (limit === 0 ? "Pause" : limit === null ? "Remove the cap" : `Set a cap of ${number(limit)}`);

/** Lists the caps that are set, and the agents that have spent most today. */
export function capsSection({ client, me }: Visit): HTMLElement {
  const section = h("section", { class: "caps" });
  let shown = new Map<string, Cap>();
  let asked = 0;

  /** The list has no versions, so a change names the version of the limit that the person `saw`. A pause is safe whatever that is. */
  async function setCap(id: string, limit: number | null, saw: number | null, cancelled: AbortSignal) {
    const present = await client.cap(id);
    cancelled.throwIfAborted();
    if (limit !== 0 && present.limit !== saw)
      throw new Error("Someone else has just changed that cap, so yours was not set. Look at it again.");
    if (limit === 0 && present.limit !== 0) localStorage.setItem(beforePauseKey(id), JSON.stringify(present.limit));
    const answer = await client.setCap(id, limit, present.etag);
    if (limit !== 0) localStorage.removeItem(beforePauseKey(id));
    return answer;
  }

  async function save(id: string, limit: number | null, saw: number | null): Promise<void> {
    section.inert = true;
    try {
      const { waiting } = await change(client, `${verbFor(limit)}: ${nameOf(id)}`, (cancelled) => setCap(id, limit, saw, cancelled));
      if (waiting.length > 0) tell(`This has not reached ${waiting.join(" and ")}. Nothing is spent there under the old cap.`);
    } catch (error) {
      tell((error as Error).message);
    }
    await refresh();
    section.inert = false;
  }

  function ask(id?: string): void {
    const seen = shown;
    askForCap(id, seen.get(id ?? "")?.limit ?? null, (typed, limit) => {
      // A cap's name is exact, and one in other letters would stop nobody.
      const meant = seen.has(typed) ? typed : ([...seen.keys()].find((known) => known.toLowerCase() === typed.toLowerCase()) ?? typed);
      void save(meant, limit, seen.get(meant)?.limit ?? null);
    });
  }

  function buttons({ id, limit }: Cap): Child[] {
    const button = (label: string, onclick: () => void) => h("button", { "aria-label": `${label} ${nameOf(id)}`, onclick }, label);
    const pause = () => save(id, 0, limit);
    const resume = () => {
      const before = localStorage.getItem(beforePauseKey(id));
      return before ? save(id, JSON.parse(before), 0) : askForCap(id, null, (_, chosen) => save(id, chosen, 0));
    };
    return [limit === 0 ? button("Resume", resume) : button("Pause", pause), button("Limit", () => ask(id))];
  }

  async function draw(): Promise<void> {
    const round = ++asked;
    const caps = new Map<string, Cap>([[eachAgent, { id: eachAgent, limit: null, used: 0 }]]);
    const usage = await client.call<{ agents: { name: string; spent: number }[] }>("/v1/pool/usage");
    for (const { name, spent } of usage.agents.filter(({ name }) => name).slice(0, shownAgents))
      caps.set(`agent:${name}`.toLowerCase(), { id: `agent:${name}`, limit: null, used: spent });
    for await (const cap of client.caps()) caps.set(cap.id.startsWith("agent:") ? cap.id.toLowerCase() : cap.id, cap);
    if (round !== asked || JSON.stringify([...caps]) === JSON.stringify([...shown])) return;
    shown = caps;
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
      mostUsedFirst.some(({ limit }) => limit === 0) ? h("p", { class: "lede" }, whatPauseStops) : "",
      mayChange ? h("p", {}, h("button", { onclick: () => ask() }, "Cap an agent or a matter")) : "",
    );
  }

  // A cluster that is being upgraded has no caps yet.
  function refresh(): Promise<void> {
    return draw().catch((error: Error) => {
      shown = new Map();
      section.replaceChildren(h("p", { class: "complaint" }, `The caps cannot be shown: ${error.message}`));
    });
  }
  const keepRefreshing = async () => {
    if (!document.hidden || asked === 0) await refresh();
    setTimeout(keepRefreshing, refreshMs);
  };
  void keepRefreshing();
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
