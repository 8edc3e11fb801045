import { type Child, h, svg } from "../ui/dom";
import { showPage } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { compact, number } from "../ui/words";
import { billSection } from "./bill";
import { capsSection } from "./caps";
import { gridLines, roundUp } from "./chart";

const groupings = { doc: "Document", agent: "Agent", model: "Model" };
type Grouping = keyof typeof groupings;

interface Row extends Partial<Record<Grouping, string>> {
  day: string;
  tokens: number;
  measured: number;
  declared: number;
  hidden?: number;
}

interface Spend {
  rows: Row[];
  days: string[];
  stale: boolean;
}

interface Budget {
  limit?: number;
  agent_limit?: number;
  used: number;
}

/** One colour of the chart: its tokens on each day, and in all. */
interface Part {
  name: string;
  byDay: Map<string, number>;
  total: number;
}

/** Tokens by day, for the firm or for the document in `?doc=`. Someone who may not see the firm's gets their first document. */
export async function showSpend(visit: Visit): Promise<void> {
  const { client, me } = visit;
  const choices = new URLSearchParams(location.search);
  const { docs } = await client.call<{ docs: { name: string; title?: string }[] | null }>("/v1/docs", { query: { limit: 200 } });
  const titleOf = (doc: string) => docs?.find(({ name }) => name === doc)?.title ?? doc;
  const names = (docs ?? []).map(({ name }) => name);
  const seesAll = await client.call("/v1/pool/spend", { query: { by: "day" } }).then(
    () => true,
    () => false,
  );
  const doc = choices.get("doc") || (seesAll ? "" : names[0]);
  // Everyone may see the pool's totals, though not what they were spent on.
  const pool = seesAll && doc ? "" : describePool(await client.call("/v1/pool"));
  if (doc === undefined) return void showPage("Spend · Quillmesh", h("p", { class: "lede" }, `${pool} ${me.name} has no documents.`));
  const offered = (Object.keys(groupings) as Grouping[]).filter((grouping) => !doc || grouping !== "doc");
  const by = offered.find((grouping) => grouping === choices.get("by")) ?? offered[0];
  const days = choices.get("days") ?? "14";

  const base = doc ? `/v1/docs/${encodeURIComponent(doc)}` : "/v1/pool";
  const spend: Spend = { rows: [], days: [], stale: false };
  let after: string | undefined;
  do {
    const query = { by, days, day: spend.days.at(-1), after, limit: 1000 };
    const page = await client.call<Spend & { next?: string }>(`${base}/spend`, { query });
    Object.assign(spend, { rows: spend.rows.concat(page.rows), days: page.days, stale: spend.stale || page.stale });
    after = page.next;
  } while (after);
  const summary = doc ? `${pool} ${describeBudget(await client.call<Budget>(`${base}/budget`))}`.trim() : pool;

  async function download(): Promise<void> {
    try {
      const rows = await client.link.lines(`${base}/spend`, { query: { format: "csv", days } });
      h("a", { href: URL.createObjectURL(new Blob([rows], { type: "text/csv" })), download: `${doc || "all"}-spend.csv` }).click();
    } catch (error) {
      alert((error as Error).message);
    }
  }

  const documents = [...new Set([...(seesAll ? [""] : []), ...names, doc])].map((name) => [name, titleOf(name) || "All documents"]);
  const periods = ["1", "7", "14", "30", "90"].map((count) => [count, count === "1" ? "Today" : `${count} days`]);
  const parts = partsOf(spend.rows, by).map((part) => (by === "doc" ? { ...part, name: titleOf(part.name) } : part));
  // The bill may take seconds, and the way to pause an agent must not wait for it.
  const ofTheFirm = doc ? [] : [capsSection(visit), billSection(visit)];
  showPage(
    "Spend · Quillmesh",
    h(
      "div",
      { class: "spend" },
      h("h1", {}, "Spend"),
      h("p", { class: "lede" }, summary, spend.stale && " This site is behind, so more may have been spent."),
      h(
        "div",
        { class: "row" },
        chooser("doc", "Document", doc, documents),
        chooser(
          "by",
          "Split by",
          by,
          offered.map((grouping) => [grouping, `By ${groupings[grouping].toLowerCase()}`]),
        ),
        chooser("days", "Period", days, periods),
        h("button", { onclick: download }, "Download CSV"),
      ),
      drawBars(spend.days, parts),
      tableOf(parts, groupings[by]),
      parts.length > 0 && h("p", { class: "sources" }, describeSources(spend.rows)),
      ...ofTheFirm,
    ),
  );
}

const describePool = (pool: { limit: number; spent: number; held: number }) =>
  `Today ${number(pool.spent)} of the pool's ${number(pool.limit)} tokens are spent, and ${number(pool.held)} are held.`;

function describeSources(rows: Row[]): string {
  const total = (source: "measured" | "declared") => number(rows.reduce((sum, row) => sum + row[source], 0));
  return `The gateway measured ${total("measured")} of these tokens. For the other ${total("declared")} there is only the agents' word.`;
}

function describeBudget({ limit, agent_limit, used }: Budget): string {
  const whole = limit === undefined ? `${number(used)} tokens, and has no budget` : `${number(used)} of its ${number(limit)} tokens`;
  return `Today this document has used ${whole}.${agent_limit === undefined ? "" : ` Each agent may use ${number(agent_limit)}.`}`;
}

/** The choices are kept in the address, so that a view can be shared. */
function chooser(name: string, label: string, chosen: string, options: string[][]): HTMLElement {
  function onchange(): void {
    const choices = new URLSearchParams(location.search);
    choices.set(name, select.value);
    location.search = String(choices);
  }
  const entries = options.map(([value, text]) => h("option", { value, selected: value === chosen }, text));
  const select = h("select", { "aria-label": label, onchange }, ...entries);
  return select;
}

const hues = [245, 70, 160, 25, 300, 200, 115];
const colourOf = (place: number) => (place < hues.length ? `oklch(0.64 0.1 ${hues[place]})` : "var(--faint)");

/** The largest first. */
function partsOf(rows: Row[], by: Grouping): Part[] {
  const parts = new Map<string, Part>();
  for (const row of rows) {
    const name = row[by] ?? (row.hidden ? "Not shown to you" : by === "model" ? "Declared by the agent" : "Unknown");
    const part = parts.get(name) ?? { name, byDay: new Map(), total: 0 };
    part.byDay.set(row.day, row.tokens);
    part.total += row.tokens;
    parts.set(name, part);
  }
  return [...parts.values()].sort((a, b) => b.total - a.total);
}

const [width, height, left, top, bottom] = [760, 260, 54, 10, 24];

function drawBars(days: string[], parts: Part[]): HTMLElement {
  const tokensOf = (some: Part[], day: string) => some.reduce((sum, part) => sum + (part.byDay.get(day) ?? 0), 0);
  const step = roundUp(Math.max(4, ...days.map((day) => tokensOf(parts, day))) / 4);
  const y = (tokens: number) => height - bottom - (tokens / (4 * step)) * (height - top - bottom);
  const slot = (width - left) / days.length;
  const barWidth = Math.min(0.7 * slot, 60);
  const stacks = [...parts.slice(0, hues.length).map((part) => [part]), parts.slice(hues.length)];

  const bars = days.flatMap((day, i) => {
    const middle = left + (i + 0.5) * slot;
    let below = 0;
    const pieces: Child[] = stacks.map((stack, place) => {
      const tokens = tokensOf(stack, day);
      below += tokens;
      const shape = { x: middle - barWidth / 2, width: barWidth, y: y(below), height: y(0) - y(tokens), style: `fill: ${colourOf(place)}` };
      return tokens > 0 && svg("rect", shape, svg("title", {}, `${stack.length > 1 ? "Others" : stack[0].name}: ${number(tokens)}`));
    });
    const labelled = (days.length - 1 - i) % Math.ceil(days.length / 8) === 0;
    return [...pieces, labelled && svg("text", { x: middle, y: height - 5, "text-anchor": "middle" }, dayName(day))];
  });
  const grid = gridLines(step, y, compact, left, width);
  const plot = svg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": "Tokens spent each day" }, ...grid, ...bars);
  return h("figure", { class: "chart" }, plot);
}

/** Pool days are counted in UTC. A test's may be seconds long. */
function dayName(day: string): string {
  const start = new Date(day);
  if (start.getTime() % 86_400_000 !== 0) return start.toLocaleTimeString("en-GB", { timeZone: "UTC" });
  return start.toLocaleDateString("en-GB", { day: "numeric", month: "short", timeZone: "UTC" });
}

function tableOf(parts: Part[], heading: string): HTMLElement {
  if (parts.length === 0) return h("p", { class: "lede" }, "Nothing was spent in this period.");
  const line = (name: string, tokens: number, colour?: string) =>
    h("tr", {}, h("td", { class: colour && "key", style: colour && `--colour: ${colour}` }, name), h("td", {}, number(tokens)));
  const total = parts.reduce((sum, part) => sum + part.total, 0);
  return h(
    "table",
    {},
    h("thead", {}, h("tr", {}, h("th", {}, heading), h("th", {}, "Tokens"))),
    h("tbody", {}, ...parts.map((part, place) => line(part.name, part.total, colourOf(place)))),
    h("tfoot", {}, line("Total", total)),
  );
}
