import type { Client, ClusterView, Usage } from "../client";
import { pause } from "../client/client";
import { Link } from "../client/link";
import { type Child, h, setting } from "../ui/dom";
import { showPage } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { authorName, compact, duration, number, plural, siteName } from "../ui/words";
import { drawChart } from "./chart";
import { faultButtons } from "./faults";
import { condition, drawSites, linkFrom, listWaits, siteColour, type Views } from "./sites";

const periodMs = 1000;
const lagSamples = 120;
const poolSamples = 600;
const topAgents = 8;
/** A node that has just started knows no bound, and gives the time since 1970. On that scale no real lag could be seen. */
const unknownLagMs = 1e12;

/** The sites, their lag and the pool, asked of every site once a second. */
export function showCluster({ client }: Visit): void {
  const [map, lag, pool, agents] = [h("div"), h("div"), h("div"), h("div")];
  const card = (title: string, lede: string, ...content: Child[]) =>
    h("section", { class: "card" }, h("h2", {}, title), h("p", {}, lede), ...content);
  const control = setting("dev-control");
  const cards = [
    card("Sites", "Round trips between sites, and whether each is saving edits.", map, control !== "" && faultButtons(control)),
    card("Lag", "Each site has every edit acknowledged longer ago than this. Over 1 s is stale.", lag),
    card("Today's pool", "Tokens that agents' edits have drawn, by site, while this page has been open.", pool),
    card("Agents", "Who has drawn the most today.", agents),
  ];
  showPage("Cluster · Quillmesh", h("div", { class: "cards" }, ...cards));

  const lagHistory: [number, Views][] = [];
  let poolHistory: [number, Usage][] = [];
  void (async () => {
    for (;;) {
      const next = pause(periodMs);
      const views = await askSites(client);
      if (lagHistory.push([Date.now(), views]) > lagSamples) lagHistory.shift();
      map.replaceChildren(drawSites(views), listWaits(views));
      lag.replaceChildren(drawLag(lagHistory));

      const usage = await askPool(client, views);
      if (usage instanceof Error) pool.replaceChildren(h("p", { class: "empty" }, usage.message));
      else {
        poolHistory = poolHistory.filter(([, past], i) => past.day === usage.day && (poolHistory.length < poolSamples || i % 2 === 0));
        poolHistory.push([Date.now(), usage]);
        pool.replaceChildren(...drawPool([...views.keys()], poolHistory));
        agents.replaceChildren(drawAgents(usage));
      }
      await next;
    }
  })();
}

/** Asks any one node of a site, and gives up before the next round is due. */
function askSite<T>(client: Client, site: string, path: string): Promise<T> {
  const nodes = client.nodes.filter((node) => node.site === site).slice(0, 2);
  const signal = AbortSignal.timeout(2 * periodMs);
  return Promise.any(nodes.map((node) => new Link(node, client.credential, signal).json<T>(path)));
}

async function askSites(client: Client): Promise<Views> {
  if (new Set(client.nodes.map((node) => node.site)).size < 3) await client.discover();
  const sites = [...new Set(client.nodes.map((node) => node.site))].sort();
  const answers = await Promise.all(sites.map((site) => askSite<ClusterView>(client, site, "/v1/cluster").catch(() => undefined)));
  // Where sites share a load balancer, the one that answers need not be the one that was asked.
  return new Map(sites.map((site) => [site, answers.find((view) => view?.site === site)]));
}

function askPool(client: Client, views: Views): Promise<Usage | Error> {
  const site = [...views.keys()].find((name) => condition(views, name)[0]) ?? client.link.node.site;
  return askSite<Usage>(client, site, "/v1/pool/usage").catch((all: AggregateError) => all.errors[0] ?? all);
}

function drawLag(history: [number, Views][]): HTMLElement {
  const sites = [...history.at(-1)![1].keys()];
  const lagOf = (views: Views, site: string) => {
    const lag = linkFrom(views, site, site)?.lag_ms;
    return lag !== undefined && lag < unknownLagMs ? lag : undefined;
  };
  const series = sites.map((site, i) => ({
    name: siteName(site),
    colour: siteColour(i),
    values: history.map(([, views]) => lagOf(views, site)),
  }));
  return drawChart({
    times: history.map(([time]) => time),
    series,
    height: 250,
    format: (ms) => (ms >= 1000 && ms < 1e5 ? `${+(ms / 1000).toFixed(1)} s` : duration(ms)),
  });
}

function drawPool(sites: string[], history: [number, Usage][]): HTMLElement[] {
  const [, now] = history.at(-1)!;
  const spentAt = (usage: Usage, site: string) => usage.sites?.find(({ name }) => name === site)?.spent ?? 0;
  const share = (tokens: number, colour: string) =>
    h("span", { style: `width: ${(100 * tokens) / (now.limit || 1)}%; background: ${colour}` });
  const series = sites.map((site, i) => ({
    name: siteName(site),
    colour: siteColour(i),
    values: history.map(([, usage]) => spentAt(usage, site)),
  }));
  const rest = ` of ${number(now.limit)} spent${now.held > 0 ? `, ${number(now.held)} held` : ""}${now.stale ? " (stale)" : ""}`;
  return [
    h("p", { class: "total" }, h("b", {}, number(now.spent)), rest),
    h("div", { class: "meter" }, ...sites.map((site, i) => share(spentAt(now, site), siteColour(i))), share(now.held, "var(--faint)")),
    drawChart({ times: history.map(([time]) => time), series, format: compact, stacked: true, height: 200 }),
  ];
}

function drawAgents(usage: Usage): HTMLElement {
  const agents = usage.agents ?? [];
  if (agents.length === 0) return h("p", { class: "empty" }, "No agent has drawn on the pool today.");
  const rows = agents.slice(0, topAgents).map(({ name, spent }) => {
    const bar = h("div", { class: "meter" }, h("span", { style: `width: ${(100 * spent) / (agents[0].spent || 1)}%` }));
    return h("tr", {}, h("th", {}, authorName(name)), h("td", {}, bar), h("td", {}, number(spent)));
  });
  const others = agents.slice(topAgents);
  const rest =
    others.length > 0 &&
    h("caption", {}, `and ${number(others.reduce((sum, a) => sum + a.spent, 0))} by ${plural(others.length, "other")}`);
  return h("table", { class: "agents" }, rest, ...rows);
}
