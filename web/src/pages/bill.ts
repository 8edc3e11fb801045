// The spend page's bill: one month's model calls in money, by matter.

import type { SpendRow } from "../client";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import type { Visit } from "../ui/visit";
import { number } from "../ui/words";

/** It is exact, so the rows add up to the total. */
const money = (millionths: number) => (millionths / 1e6).toLocaleString("en", { minimumFractionDigits: 2, maximumFractionDigits: 6 });

export function billSection({ client }: Visit): HTMLElement {
  const month = h("input", { type: "month", "aria-label": "Month", value: new Date().toISOString().slice(0, 7), onchange: draw });
  const shown = h("div", {}, "Adding it up…");

  async function draw(): Promise<void> {
    const asked = month.value;
    const content = await client.bill(asked).then(describe, (error: Error) => [h("p", { class: "complaint" }, error.message)]);
    if (asked === month.value) shown.replaceChildren(...content);
  }

  async function download(): Promise<void> {
    try {
      const rows = await client.link.lines("/v1/pool/spend", { query: { format: "csv", month: month.value, by: "matter,for,model" } });
      h("a", { href: URL.createObjectURL(new Blob([rows], { type: "text/csv" })), download: `bill-${month.value}.csv` }).click();
    } catch (error) {
      tell((error as Error).message);
    }
  }

  void draw();
  const choices = h("div", { class: "row" }, month, h("button", { onclick: download }, "Download the bill"));
  return h("section", { class: "bill" }, h("h2", {}, "Bill"), choices, shown);
}

function describe({ rows, final }: { rows: SpendRow[]; final: boolean }): HTMLElement[] {
  const state = h("p", {}, final ? "This bill is final." : "This bill is not final: more may yet be charged to the month.");
  if (rows.length === 0) return [state, h("p", {}, "Nothing was charged to it.")];
  const line = (name: string, some: SpendRow[]) => {
    const sum = (field: "tokens" | "unpriced" | "cost") => some.reduce((total, row) => total + row[field], 0);
    return h("tr", {}, ...[name, number(sum("tokens")), number(sum("unpriced")), money(sum("cost"))].map((cell) => h("td", {}, cell)));
  };
  const table = h(
    "table",
    {},
    h("thead", {}, h("tr", {}, ...["Matter", "Tokens", "Unpriced", "Cost"].map((head) => h("th", {}, head)))),
    h("tbody", {}, ...rows.map((row) => line(row.matter ?? (row.hidden ? "In no matter that you may see" : "In no matter"), [row]))),
    h("tfoot", {}, line("Total", rows)),
  );
  const unpriced = "Unpriced tokens have no cost: an agent declared them, their call had no usage, or its model had no price.";
  return [state, table, ...(rows.some((row) => row.unpriced > 0) ? [h("p", {}, unpriced)] : [])];
}
