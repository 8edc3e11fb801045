// The administrator's page: ethical walls, credentials, and the audit log.

import type { Client, Spread, Wall } from "../client";
import { change } from "../ui/changes";
import { type Child, h } from "../ui/dom";
import { showPage } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { staleNote } from "./stale";
import { keepsOut, strangersIn, unmatched } from "./wall-gaps";

interface Credential {
  id: string;
  name: string;
  real_name?: string;
  role: string;
  docs?: string[];
  groups?: string[];
  expires: string;
  revoked: boolean;
}

interface AuditLine {
  time: string;
  who: string;
  action: string;
  doc: string;
  site: string;
  detail?: string;
  count?: number;
  next: string;
}

const auditPage = 200;
const when = (time: string) => new Date(time).toLocaleString();
const field = (label: string, more = {}) => h("input", { "aria-label": label, placeholder: label, ...more });
const row = (...cells: Child[]) => h("tr", {}, ...cells.map((cell) => h("td", {}, cell)));

/** For documents and sign-in names, which cannot have a comma. */
function items(input: HTMLInputElement): string[] {
  const all = input.value.split(",").map((item) => item.trim());
  return all.filter((item) => item !== "");
}

/** A field for each group, since a group's name may have any character. Typing in the last adds another. */
function groupFields() {
  const dom = h("div", { class: "groups" });
  const add = () => {
    const input = field("Groups", { placeholder: "One group in each field" });
    input.addEventListener("input", add, { once: true });
    dom.append(input);
  };
  const reset = () => {
    dom.replaceChildren();
    add();
  };
  const values = () => [...dom.querySelectorAll("input")].map((input) => input.value.trim()).filter((value) => value !== "");
  reset();
  return { dom, reset, values };
}

/** A titled table, and a way to run what changes it that shows any refusal. */
function section(title: string, columns: string[]) {
  const [body, complaint] = [h("tbody"), h("p", { class: "complaint", role: "alert" })];
  const table = h("table", {}, h("thead", {}, h("tr", {}, ...columns.map((column) => h("th", {}, column)))), body);
  const stale = staleNote();
  const waiting = h("p", { class: "complaint", role: "status", hidden: true });
  const dom = h("section", { class: "access" }, h("h2", {}, title), complaint, waiting, stale.dom, table);
  const showSpread = (spread: Spread, command: string) => {
    waiting.hidden = spread.waiting.length === 0;
    waiting.replaceChildren(
      `This has not reached ${spread.waiting.join(" and ")}. A site that is cut off goes on serving the text that it had, until it heals. `,
      "To apply it there now, run this with the URL of one of that site's nodes: ",
      h("code", {}, `quillmesh ${command} --here --url URL`),
    );
  };
  const attempt = (work: () => Promise<unknown>) => (event?: Event) => {
    event?.preventDefault();
    complaint.textContent = "";
    return work().catch((error) => (complaint.textContent = error.message));
  };
  return { dom, body, table, stale, attempt, showSpread };
}

/** The arguments with which the command raises the same wall. */
function wallCommand({ id, docs, names = [], groups = [], reason }: Wall): string {
  const flag = (name: string) => (value: string) => `--${name} '${value.replaceAll("'", "'\\''")}'`;
  const reasons = reason ? [reason] : [];
  return [
    `wall ${id}`,
    ...docs.map(flag("docs")),
    ...names.map(flag("name")),
    ...groups.map(flag("group")),
    ...reasons.map(flag("reason")),
  ].join(" ");
}

const ownWallQuestion =
  "This wall keeps you out too. You will not be able to lift it, or to use this page, until another administrator has lifted it. Raise it?";

function walls({ client, me }: Visit): HTMLElement {
  const { dom, body, stale, attempt, showSpread } = section("Ethical walls", ["Documents", "Kept out", "Reason", "Raised by", ""]);
  const [docs, names, groups, reason] = [
    field("Documents, such as acme-*", { required: true }),
    field("Names"),
    groupFields(),
    field("Reason"),
  ];

  async function load(): Promise<void> {
    const all = await client.listAll<Wall>("/v1/admin/walls", "walls", stale.renew());
    const rows = all.map((wall) => {
      const out = [...(wall.names ?? []), ...(wall.groups ?? []).map((group) => `the group ${group}`)].join(", ");
      const lift = attempt(async () => {
        if (confirm(`Let ${out} see these documents again?`))
          await change(client, `Lift the wall for ${out}`, () => client.liftWall(wall.id));
        await load();
      });
      return row(wall.docs.join(", "), out, wall.reason, wall.by, h("button", { class: "link", onclick: lift }, "Lift"));
    });
    body.replaceChildren(...rows);
    const known = await client.listAll<Credential>("/v1/admin/credentials", "credentials");
    all.forEach((wall, i) => rows[i].cells[1].append(strangersIn(wall, known)));
    // The newest come first, since someone is waiting to hear about those. A later list ends the look-ups for this one.
    const raised = (i: number) => Date.parse((all[i] as Wall & { at: string }).at);
    for (const i of [...all.keys()].sort((a, b) => raised(b) - raised(a)))
      for (const pattern of all[i].docs) if (rows[i].isConnected) rows[i].cells[0].append(await unmatched(client, pattern));
  }

  const onsubmit = attempt(async () => {
    const wall = { id: crypto.randomUUID(), docs: items(docs), names: items(names), groups: groups.values(), reason: reason.value };
    if (keepsOut(wall, me) && !confirm(ownWallQuestion)) return;
    const spread = await change(client, `Raise a wall around ${wall.docs.join(", ")}`, () => client.raiseWall(wall), { isUrgent: true });
    showSpread(spread, wallCommand(wall));
    form.reset();
    groups.reset();
    await load();
  });
  const form: HTMLFormElement = h(
    "form",
    { class: "row", onsubmit },
    docs,
    names,
    groups.dom,
    reason,
    h("button", { class: "primary" }, "Raise"),
  );
  dom.append(form);
  attempt(load)();
  return dom;
}

function credentials(client: Client): HTMLElement {
  const { dom, body, stale, attempt, showSpread } = section("Credentials in force", ["Name", "Role", "Documents", "Expires", ""]);

  async function load(): Promise<void> {
    const all = await client.listAll<Credential>("/v1/admin/credentials", "credentials", stale.renew());
    const rows = all
      .filter((c) => !c.revoked && Date.parse(c.expires) > Date.now())
      .map((c) => {
        const revoke = attempt(async () => {
          if (!confirm(`Revoke this credential of ${c.name}?`)) return;
          const spread = await change(client, `Revoke a credential of ${c.name}`, () => client.revoke({ id: c.id }), { isUrgent: true });
          showSpread(spread, `revoke --id ${c.id}`);
          await load();
        });
        const name = c.real_name ? `${c.real_name} (${c.name})` : c.name;
        return row(name, c.role, c.docs?.join(", "), when(c.expires), h("button", { class: "link", onclick: revoke }, "Revoke"));
      });
    body.replaceChildren(...rows);
  }

  attempt(load)();
  return dom;
}

function audit(client: Client): HTMLElement {
  const { dom, body, table, stale, attempt } = section("Audit log", ["Time", "Who", "Action", "Document", "Site", "Detail"]);
  const [who, doc] = [field("Who"), field("Document")];
  const since = field("Since", { type: "date", required: true, value: new Date().toISOString().slice(0, 10) });
  let after: string | undefined;

  async function loadMore(): Promise<void> {
    const query = { who: who.value || undefined, doc: doc.value || undefined, since: `${since.value}T00:00:00Z`, after, limit: auditPage };
    const text = await client.link.lines("/v1/admin/audit", { query, patienceMs: 60_000, onStale: stale.renew() });
    const lines = text.split("\n").flatMap((line): AuditLine[] => (line === "" ? [] : [JSON.parse(line)]));
    body.append(...lines.map((l) => row(when(l.time), l.who, l.action, l.doc, l.site, l.count ? `${l.count} more like this` : l.detail)));
    after = lines.at(-1)?.next;
    more.hidden = lines.length < auditPage;
  }

  const search = attempt(() => {
    after = undefined;
    body.replaceChildren();
    return loadMore();
  });
  const more = h("button", { hidden: true, onclick: attempt(loadMore) }, "Show more");
  table.before(h("form", { class: "row", onsubmit: search }, who, doc, since, h("button", {}, "Show")));
  dom.append(more);
  search();
  return dom;
}

export function showAccess(visit: Visit): void {
  const { client } = visit;
  showPage("Access · Quillmesh", h("h1", {}, "Access"), walls(visit), credentials(client), audit(client));
}
