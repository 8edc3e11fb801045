import type { ClusterView } from "../client";
import { svg } from "./dom";
import { duration, plural, siteName } from "./words";

/** What each site says of the cluster; undefined for one that does not answer. */
export type Views = Map<string, ClusterView | undefined>;

export const siteColour = (index: number) => `var(--site-${index})`;

/** What one site says of its link to another. */
export const linkFrom = (views: Views, from: string, to: string) => views.get(from)?.sites.find((site) => site.name === to);

export function condition(views: Views, site: string): [good: boolean, words: string] {
  const view = views.get(site);
  if (!view) return [false, "Not answering"];
  if (!view.sites.some((other) => other.name !== site && other.up)) return [false, "Cut off: reads only"];
  if (!view.ready) return [false, "Catching up"];
  const nodes = linkFrom(views, site, site)?.nodes ?? [];
  const up = nodes.filter((node) => node.up).length;
  return [true, up < nodes.length ? `Saving, on ${up} of ${plural(nodes.length, "node")}` : "Saving edits"];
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
      const reports = [linkFrom(views, a, b), linkFrom(views, b, a)];
      const up = reports.every((report) => report?.up);
      const [[x1, y1], [x2, y2]] = [corners[i], corners[j]];
      const [x, y] = [(x1 + x2) / 2, (y1 + y2) / 2];
      return svg(
        "g",
        { class: up ? "link" : "link down" },
        svg("line", { x1, y1, x2, y2 }),
        svg("rect", { x: x - 32, y: y - 11, width: 64, height: 22, rx: 11 }),
        svg("text", { x, y: y + 4 }, up ? duration(reports[0]!.rtt_ms) : "down"),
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
