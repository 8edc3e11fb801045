// Makes a Word contract as long as a plain one, for the benchmark.

import type { Operation } from "../src/structure/protocol";
import { type Cluster, createDocument } from "./cluster";

const operationsAtOnce = 5000;
const schedule = ["Item", "Amount", "Due"].concat(...[1, 2, 3, 4].map((n) => [`Lot ${n}`, `EUR ${n},000`, `${n}0 days`]));

/** Imports `doc` from a file made of `source`: its clauses numbered by a list, its names in bold, and a table after each article. */
export async function importWordContract(cluster: Cluster, source: string, doc: string): Promise<void> {
  const { client } = cluster.sites[0];
  const operations: Operation[] = [];
  let text = "";
  for (const line of (await client.read(source)).text.split("\n").filter((line) => line !== "")) {
    const [lead, article, clause] = /^# |^(## \d+\. )|^(\d+\.\d+ )|^/.exec(line)!;
    if (article) {
      operations.push({ op: "make_table", from: text.length, to: (text += `${schedule.join("\n")}\n`).length, columns: 3 });
    }
    // Without characters of two units, a position is an offset.
    const [from, words] = [text.length, line.slice(lead.length).replace(/[\ud800-\udfff]/g, "x")];
    const set = article ? { style: "Heading1", list: "legal", level: 0 } : clause ? { list: "legal", level: 1 } : { style: "Title" };
    if (lead !== "") operations.push({ op: "paragraph", from, to: from, set });
    for (const { index, 0: name } of words.matchAll(/(?<=[a-z] )[A-Z][a-z]+/g)) {
      operations.push({ op: "format", from: from + index, to: from + index + name.length, set: { bold: true } });
    }
    text += `${words}\n`;
  }

  const draft = `${doc}-draft`;
  await createDocument(cluster, draft, text);
  let { version } = await client.read(draft, { to: 0 });
  for (let i = 0; i < operations.length; i += operationsAtOnce) {
    const body = { id: `typesetter:${i}`, base: version, operations: operations.slice(i, i + operationsAtOnce) };
    ({ version } = await client.call<{ version: string }>(`/v1/docs/${draft}/structure`, { body }));
  }
  const file = await client.link.file(`/v1/docs/${draft}/docx`, { query: { after: version } });
  await client.call(`/v1/docs/${doc}/docx`, { method: "PUT", body: file });
  console.log(`A Word contract of ${text.length} characters, made by ${operations.length} operations.`);
}
