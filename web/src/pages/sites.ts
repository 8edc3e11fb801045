import type { ClusterView } from "../client";
import { h, svg } from "../ui/dom";
import { duration, plural, siteName } from "../ui/words";

/** What each site says of the cluster; undefined for one that does not answer. */
export type Views = Map<string, ClusterView | undefined>;

const shards = 64;

export const siteColour = (index: number) => `var(--site-${index})`;

/** What one site says of its link to another. */
export const linkFrom = (views: Views, from: string, to: string) => views.get(from)?.sites.find((site) => site.name === to);

export function condition(views: Views, site: string): [good: boolean, words: string] {
  const view = views.get(site);
  if (!view) {
    const isHeard = [...views.keys()].some((other) => linkFrom(views, other, site)?.up);
    return [false, isHeard ? "No answer to this page" : "Not answering"];
  }
  if (!view.sites.some((other) => other.name !== site && other.up)) return [false, "Cut off: reads only"];
  const awaited = view.sites.filter((other) => other.awaited).map((other) => siteName(other.name));
  if (awaited.length > 0) return [false, `Waiting for ${awaited.length > 1 ? plural(awaited.length, "site") : awaited[0]}`];
  if (!view.ready) return [false, "Catching up"];
  if (view.waiting_shards) return [false, view.waiting_shards < shards ? "Some edits wait" : "Edits wait"];
  const nodes = linkFrom(views, site, site)?.nodes ?? [];
  const up = nodes.filter((node) => node.up).length;
  return [true, up < nodes.length ? `Saving, on ${up} of ${plural(nodes.length, "node")}` : "Saving edits"];
}

/** What the ends of a link say of it. That one does not answer this page is no sign that the link is down. */
function linkCondition(views: Views, a: string, b: string): [kind: "up" | "down" | "relayed" | "unknown", words: string] {
  const reports = [linkFrom(views, a, b), linkFrom(views, b, a)].filter((report) => report !== undefined);
  if (reports.length === 0) return ["unknown", "unknown"];
  if (reports.some((report) => !report.up)) return ["down", "down"];
  if (reports.some((report) => report.relayed)) return ["relayed", "relayed"];
  return ["up", duration(reports[0].rtt_ms)];
}

const corners = [
  [260, 42],
  [88, 212],
  [432, 212],
];

/** The three sites and their links. */
export function drawSites(views: Views): SVGElement {
  const sites = [...views.keys()].slice(0, corners.length);
  const links = sites.flatMap((a, i) =>
    sites.slice(0, i).map((b, j) => {
      const [kind, words] = linkCondition(views, a, b);
      const [[x1, y1], [x2, y2]] = [corners[i], corners[j]];
      const [x, y] = [(x1 + x2) / 2, (y1 + y2) / 2];
      return svg(
        "g",
        { class: `link ${kind}`, "data-link": `${b} ${a}` },
        svg("line", { x1, y1, x2, y2 }),
        svg("rect", { x: x - 32, y: y - 11, width: 64, height: 22, rx: 11 }),
        svg("text", { x, y: y + 4 }, words),
      );
    }),
  );
  const boxes = sites.map((site, i) => {
    const [x, y] = corners[i];
    const [good, words] = condition(views, site);
    return svg(
      "g",
      { class: good ? "site" : "site down", "data-site": site },
      svg("rect", { x: x - 80, y: y - 30, width: 160, height: 60, rx: 10, style: good ? `stroke: ${siteColour(i)}` : "" }),
      svg("text", { class: "name", x, y: y - 3 }, siteName(site)),
      svg("text", { x, y: y + 16 }, words),
    );
  });
  return svg("svg", { class: "sites", viewBox: "0 0 520 254", role: "img", "aria-label": "The sites and their links" }, ...links, ...boxes);
}

/** What `quillmesh status` says that each site waits for. */
export function listWaits(views: Views): HTMLElement {
  const items = [...views].flatMap(([site, view]) =>
    (view?.waiting ?? []).map((sentence) => h("li", {}, h("b", {}, `${siteName(site)}: `), sentence)),
  );
  return h("ul", { class: "waits" }, ...items);
}
