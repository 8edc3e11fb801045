// Two people at two sites, in a new document for each test. Either can go offline.

import assert from "node:assert/strict";
import { after, before, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Structure } from "../src/api/layout";
import type { Conflict, StructureOperation, Suggestion } from "../src/client";
import { type Cluster, createDocument, startCluster } from "./cluster";
import { eventually, launch, Person } from "./person";
import { startProxy } from "./proxy";

let browser: Browser;
let cluster: Cluster;
let documents = 0;

before(async () => ([browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")])));
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** A document as the third site has it. */
export class Doc {
  readonly name = `doc-${++documents}`;
  readonly client = cluster.sites[2].client;
  readonly review = this.client.review(this.name, "Cy");

  static async of(content: string | Uint8Array<ArrayBuffer>, ...operations: StructureOperation[]): Promise<Doc> {
    const doc = new Doc();
    if (typeof content === "string") await createDocument(cluster, doc.name, content);
    else await doc.client.importWord(doc.name, new Blob([content]));
    if (operations.length > 0) await doc.post("structure", { operations });
    await Promise.all(cluster.sites.map(({ client }) => client.read(doc.name, { fresh: true, to: 0 })));
    return doc;
  }

  static table(): Promise<Doc> {
    const [lead, cells] = ["The fees are these.\n", "Item\nFee\nSetup\n500\nSupport\n900\n"];
    return Doc.of(`${lead}${cells}They are due monthly.\n`, { op: "make_table", from: lead.length, to: (lead + cells).length, columns: 2 });
  }

  async post(route: string, body: object): Promise<void> {
    const { version: base } = await this.client.read(this.name, { fresh: true, to: 0 });
    await this.client.call(`/v1/docs/${this.name}/${route}`, { body: { id: this.client.nextID(), base, author: "Cy", ...body } });
  }

  get = <T>(route: string, query = {}) => this.client.call<T>(`/v1/docs/${this.name}/${route}`, { query: { fresh: true, ...query } });
  text = async () => (await this.client.read(this.name, { fresh: true })).text;
  paragraphs = async () => (await this.get<Structure>("structure", { limit: 5000 })).paragraphs!;
  objects = async () => (await this.paragraphs()).flatMap(({ objects = [] }) => objects.map(({ kind, text }) => `${kind}: ${text}`));
  suggestions = async () => (await this.get<{ suggestions?: Suggestion[] }>("suggestions", { open: true })).suggestions ?? [];
  conflicts = async () => (await this.get<{ conflicts?: Conflict[] }>("conflicts")).conflicts ?? [];

  /** The words that have a property of their own. */
  async formatted(property: "bold" | "script"): Promise<string[]> {
    return (await this.paragraphs()).flatMap(({ text, from: start, runs = [] }) =>
      runs.filter(({ format }) => format[property]).map(({ from, to }) => text!.slice(from - start, to - start)),
    );
  }

  async toCheck(): Promise<string[]> {
    const { items } = await this.get<{ items?: { kind: string; reason: string; text: string }[] }>("to-check");
    return (items ?? []).map(({ kind, reason, text }) => `${kind} ${reason}: ${text}`);
  }

  async wordings(): Promise<string[][]> {
    return (await this.conflicts()).map(({ wordings }) => wordings.map(({ author, text }) => `${author}: ${text}`).sort());
  }

  /** The rows of its tables, as "a | b". */
  async rows(): Promise<string[]> {
    const rows = new Map<string, string[]>();
    for (const { text = "", cells: [cell] = [] } of await this.paragraphs())
      if (cell) rows.set(cell.row, [...(rows.get(cell.row) ?? []), text]);
    return [...rows.values()].map((cells) => cells.join(" | "));
  }

  async acceptAll(): Promise<void> {
    for (let next; (next = (await this.suggestions()).find(({ state }) => state === "pending"));) await this.review.accept(next.id);
  }

  /** Resolves once the page's stream is open. The page may not have read from it yet. */
  async openFor(t: TestContext, name: "Ada" | "Bo") {
    const proxy = await startProxy();
    const person = await Person.arrive(browser, name, proxy.url);
    t.after(async () => (await person.computer.close(), proxy.stop(), assert.deepEqual(person.troubles, [])));
    const { page } = person;
    const enter = () =>
      Promise.all([page.waitForResponse(/\/watch/), person.open(`${cluster.sites[name === "Ada" ? 0 : 1].url}/d/${this.name}`)]);
    await enter();
    const click = (label: string) => page.getByRole("button", { name: label, exact: true }).first().click();
    return Object.assign(person, {
      click,
      goOffline: () => proxy.goSilent("both ways"),
      goOnline: () => proxy.restore(),
      saved: () => person.indicates("saved"),
      sees: (words: string) => eventually(async () => assert.ok((await person.text()).includes(words), await person.text())),
      isTold: (words: RegExp) => page.locator(".notice", { hasText: words }).waitFor(),
      /** Leaves the page while offline, and opens it again when online. */
      async comeBack(): Promise<void> {
        await page.goto("about:blank");
        proxy.restore();
        await enter();
      },
      async choose(menu: string, item: string): Promise<void> {
        await click(menu);
        await page.getByRole("menuitem", { name: item }).click();
      },
      async footnote(words: string): Promise<void> {
        await person.press("Control+Alt+f");
        await page.getByLabel("The note").fill(words);
        await click("Save");
      },
      /** Selects a paragraph with its end. */
      async selectParagraph(words: string): Promise<void> {
        await person.select("", words);
        await person.press("Shift+ArrowRight");
      },
    });
  }

  openForBoth(t: TestContext) {
    return Promise.all([this.openFor(t, "Ada"), this.openFor(t, "Bo")]);
  }
}

export type Lawyer = Awaited<ReturnType<Doc["openFor"]>>;

/** Cuts a paragraph, and pastes it before the one that begins with some words. */
export async function move(lawyer: Lawyer, paragraph: string, next: string): Promise<void> {
  await lawyer.selectParagraph(paragraph);
  await lawyer.press("Control+x");
  await lawyer.select("", next);
  await lawyer.press("ArrowLeft", "Control+v");
}
