// Every action of the page that changes something, and is not typing. A new one gets a row here.

import type { Page } from "playwright-core";
import type { Client } from "../src/client";
import type { Person } from "./person";
import { wordFile } from "./word-file";

/** `name` is new to the cluster. A document of that name reads "Pay in 30 days.", unless the action has a `path`. */
export interface Scene {
  client: Client;
  person: Person;
  page: Page;
  name: string;
  issue(name: string, role: string): string;
}

export interface Action {
  path?: string;
  /** Before the page opens. */
  given?(scene: Scene): Promise<unknown>;
  /** Goes as far as the last press, which it gives. */
  reach(scene: Scene): Promise<() => Promise<unknown>>;
  isDone(scene: Scene): Promise<boolean>;
  /** The button of its dialog that cancels it. Without one, the list of what is waiting does. */
  cancel?: string;
  /** It outlasts the page. */
  isKept?: boolean;
  /** Once it is done, another page opens. */
  leaves?: boolean;
}

const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).last();

/** Presses all the buttons but the last. */
async function through(page: Page, ...names: string[]) {
  for (const name of names.slice(0, -1)) await button(page, name).click();
  await button(page, names.at(-1)!).click({ trial: true });
  return () => button(page, names.at(-1)!).click();
}

const read = ({ client, name }: Scene) => client.read(name, { fresh: true });
const reads = (words: string) => async (scene: Scene) => (await read(scene)).text.includes(words);
const exists = (scene: Scene) =>
  read(scene).then(
    () => true,
    () => false,
  );
const listed = async ({ client }: Scene, path: string, words: string) =>
  JSON.stringify(await client.call(path, { query: { fresh: true, limit: 1000 } })).includes(words);
const replace = async (scene: Scene, mode?: "suggest") =>
  scene.client.replace(scene.name, { base: (await read(scene)).version, old: "30", new: "90", mode });
const suggest = (scene: Scene) => replace(scene, "suggest");
const undecided = async ({ client, name }: Scene) => !(await client.review(name).suggestions({ fresh: true }).next()).done;
const wall = (id: string) => ({ id, docs: [id], names: ["sam"], reason: id });
const letter = wordFile({ document: "<w:body><w:p><w:r><w:t>Pay in 90 days.</w:t></w:r></w:p></w:body>" });

async function noMatter(page: Page, action: string) {
  await page.getByLabel("Matter", { exact: true }).selectOption("No matter");
  return through(page, action);
}

function inRow(label: string): Action["reach"] {
  return async ({ page, name }) => {
    const control = page.locator("tr", { hasText: name }).getByRole("button", { name: label }).first();
    await control.waitFor();
    return () => control.click();
  };
}

export const actions: Record<string, Action> = {
  "lift a matter's restriction": {
    path: "/matters",
    given: ({ client, name }) => client.setMatter(name, { restricted: true, team: [{ name: "root", role: "editor" }] }),
    async reach({ page, name }) {
      await page.locator(".documents a", { hasText: name }).click();
      await page.getByLabel("Restricted").uncheck();
      return through(page, "Save");
    },
    isDone: async ({ client, name }) => !(await client.matter(name)).restricted,
    cancel: "Cancel",
  },
  refile: {
    async reach({ page }) {
      await (
        await through(page, "Matter", "Refile…")
      )();
      await page.getByLabel("Matter", { exact: true }).selectOption("acme");
      return through(page, "Refile");
    },
    isDone: async ({ client, name }) => (await client.filing(name)).matter === "acme",
  },
  "pause an agent": {
    path: "/spend",
    given: ({ client, name }) => client.setCap(`agent:${name}`, 900),
    reach: inRow("Pause"),
    isDone: async ({ client, name }) => (await client.cap(`agent:${name}`)).limit === 0,
  },
  create: {
    path: "/",
    async reach({ page, name }) {
      await page.getByLabel("Title of a new document").fill(name);
      await button(page, "Create").click();
      return noMatter(page, "Create");
    },
    isDone: exists,
  },
  "open a Word file": {
    path: "/",
    async reach({ page, person, name }) {
      await page.waitForSelector(".documents li");
      await person.drop(`${name}.docx`, letter);
      return noMatter(page, "Open");
    },
    isDone: exists,
  },
  rename: {
    async reach({ page }) {
      await page.getByLabel("Title").fill("Final");
      return () => page.keyboard.press("Enter");
    },
    isDone: (scene) => listed(scene, `/v1/docs/${scene.name}/title`, "Final"),
  },
  erase: {
    async reach({ page, name }) {
      await button(page, "File").click();
      await page.click("text=Erase this document…");
      await page.fill("dialog input", name);
      return through(page, "Erase for good");
    },
    isDone: async (scene) => !(await exists(scene)),
    cancel: "Cancel",
    leaves: true,
  },
  share: {
    async reach({ page }) {
      await button(page, "Share").click();
      await page.getByLabel("Sign-in name or group").fill("rex");
      return through(page, "Add");
    },
    isDone: (scene) => listed(scene, `/v1/docs/${scene.name}/shares`, "rex"),
  },
  "end a share": {
    given: ({ client, name }) => client.share(name, { id: name, name: "rex", role: "reader" }),
    reach: ({ page }) => through(page, "Share", "Remove"),
    isDone: async (scene) => !(await listed(scene, `/v1/docs/${scene.name}/shares`, "rex")),
  },
  "raise a wall": {
    path: "/access",
    async reach({ page, name }) {
      await page.getByLabel("Documents, such as").fill(name);
      await page.getByLabel("Names").fill("sam");
      return through(page, "Raise");
    },
    isDone: (scene) => listed(scene, "/v1/admin/walls", scene.name),
  },
  "lift a wall": {
    path: "/access",
    given: ({ client, name }) => client.raiseWall(wall(name)),
    reach: inRow("Lift"),
    isDone: async (scene) => !(await listed(scene, "/v1/admin/walls", scene.name)),
  },
  revoke: {
    path: "/access",
    async given({ client, name, issue }) {
      await client.call("/v1/me", { headers: { Authorization: `Bearer ${issue(name, "reader")}` } });
    },
    async reach(scene) {
      // A credential is listed a moment after its first use.
      while (!(await listed(scene, "/v1/admin/credentials", scene.name)));
      await scene.page.reload();
      return inRow("Revoke")(scene);
    },
    async isDone({ client, name }) {
      const all = await client.listAll<{ name: string; revoked: boolean }>("/v1/admin/credentials", "credentials");
      return all.some((credential) => credential.name === name && credential.revoked);
    },
  },
  accept: { given: suggest, reach: ({ page }) => through(page, "Accept"), isDone: reads("90"), isKept: true },
  "reject all": {
    given: suggest,
    reach: ({ page }) => through(page, "By author", "Reject all"),
    isDone: async (scene) => !(await undecided(scene)),
    cancel: "Close",
  },
  "resolve a comment": {
    given: async (scene) => scene.client.review(scene.name).comment({ base: (await read(scene)).version, from: 0, to: 3, text: "Who?" }),
    async reach({ page }) {
      await page.click(".of-comments >> text=Who?");
      return through(page, "Resolve");
    },
    isDone: (scene) => listed(scene, `/v1/docs/${scene.name}/comments`, '"resolved":true'),
    isKept: true,
  },
  "name a version": {
    async reach({ page }) {
      await button(page, "Versions").click();
      await page.getByLabel("Name for this version").fill("signed");
      return through(page, "Name");
    },
    isDone: (scene) => listed(scene, `/v1/docs/${scene.name}/versions`, "signed"),
  },
  restore: {
    async given(scene) {
      await scene.client.call(`/v1/docs/${scene.name}/versions/first`, { method: "PUT", body: { version: (await read(scene)).version } });
      await replace(scene);
    },
    reach: ({ page }) => through(page, "Versions", "Open", "Restore…", "Restore"),
    isDone: reads("30"),
    cancel: "Close",
  },
  "record a turn": {
    async reach({ page }) {
      await (
        await through(page, "Negotiation", "Send to the other side…")
      )();
      await page.getByLabel("Our changes carry the name").fill("Firm");
      return through(page, "Show", "Record and download");
    },
    isDone: async ({ client, name }) => (await client.negotiation(name).turns()).turns.length === 1,
    cancel: "Close",
  },
  "take in an answer": {
    given: ({ client, name }) => client.negotiation(name).send({ as: "Firm", against: "none" }),
    async reach({ page, person }) {
      await person.drop("answer.docx", letter);
      await page.waitForSelector("text=It answers turn 1");
      return () => page.click("text=It answers turn 1");
    },
    isDone: undecided,
  },
  "remove an item to check": {
    async given(scene) {
      const { client, name } = scene;
      await client.review(name).addLink((await read(scene)).version, 7, 9, "https://example.com/");
      await client.edit(name, { base: (await read(scene)).version, patches: [{ at: 7, delete: 2, insert: "" }] });
    },
    reach: ({ page }) => through(page, "To check (1)", "Remove"),
    isDone: async ({ client, name }) => !!(await client.review(name).toCheck({ fresh: true }).next()).done,
  },
};
