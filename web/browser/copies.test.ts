// An open page draws what a fresh one would, however often a document's structure goes and comes back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Random } from "../test/model";
import { createDocument, startCluster } from "./cluster";
import { lawyerAt } from "./lawyer";
import { eventually, launch, Person } from "./person";

/** Each paragraph, with its number, whether it is in a cell, and its bold words. */
const drawn = ({ page }: Person) =>
  page.$$eval(".ProseMirror p", (lines) =>
    lines.map((line) => {
      const bold = [...line.querySelectorAll("*")]
        .flatMap((part) => (Number(getComputedStyle(part).fontWeight) >= 600 ? [...part.childNodes] : []))
        .filter((node) => node instanceof Text);
      return [line.dataset.label, !!line.closest("td"), line.textContent, bold.map((part) => part.textContent).join("")];
    }),
  );

test("both pages equal a fresh load after every step", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [doc, [site, other]] = ["copies", cluster.sites];
  await createDocument(cluster, doc, "Term\nFees");
  const people = await Promise.all([site, other].map((at) => lawyerAt(t, browser, at, doc)));
  const fresh = await Person.arrive(browser, "Cy");
  const versions = [(await site.client.read(doc)).version];

  const steps: Record<string, (person: Person) => Promise<unknown>> = {
    table: async (person) => {
      await person.press("Control+Home");
      await person.page.click(".toolbar >> text=Table");
      await person.page.click("text=Insert a table of 2 columns");
    },
    numbering: (person) => person.press("Control+Home").then(() => person.page.getByLabel("Numbering").click()),
    bold: (person) => person.press("Control+Home", "Shift+End", "Control+b"),
    clear: (person) => person.press("Control+Home", "ArrowRight", "Control+Shift+End", "Shift+ArrowLeft", "x"),
    undo: (person) => person.press("Control+z"),
    redo: (person) => person.press("Control+y"),
    // A page that opens while the document is plain has never seen its structure.
    reload: (person) => person.reload(),
    restore: async () => {
      const { version } = await site.client.read(doc, { fresh: true });
      await site.client.review(doc).restore(version, versions[random.below(versions.length)]);
    },
  };
  const random = new Random(Number(process.env.SEED ?? 1));
  const names = Object.keys(steps);
  const staged = ["0 table", "0 undo", "1 reload", "0 redo", "1 clear", "0 reload", "1 undo"];
  const chosen = Array.from({ length: Number(process.env.STEPS ?? 4) }, () => `${random.below(2)} ${names[random.below(names.length)]}`);
  const done: string[] = [];
  for (const step of [...staged, ...chosen]) {
    const [who, name] = step.split(" ");
    const person = people[Number(who)];
    done.push(step);
    await person.page.focus(".ProseMirror");
    await steps[name](person);
    await eventually(async () => {
      await person.indicates("saved");
      versions[done.length] = (await site.client.read(doc, { fresh: true })).version;
      if (done.length <= staged.length && name !== "reload") assert.notEqual(versions.at(-1), versions.at(-2));
      const wanted = await drawn(await fresh.open(`${site.url}/d/${doc}`));
      assert.deepEqual({ done, pages: await Promise.all(people.map(drawn)) }, { done, pages: [wanted, wanted] });
    }, 30_000);
  }
});
