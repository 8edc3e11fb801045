// Matters, as an administrator and a team's members meet them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { eventually, launch, Person } from "./person";
import { startSecure } from "./secure";
import { wordFile } from "./word-file";

test("matters", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const { urls, issue, issueGuest, administer } = await startSecure(t);
  administer("matter", "bolt", "--client=Bolt plc", "--title=Supply dispute");
  async function signIn(credential: string, path: string): Promise<Person> {
    const person = await Person.arrive(browser, "ignored");
    await person.page.goto(urls[0] + path);
    await person.page.fill(".question input", credential);
    await person.page.click(".question button");
    return person;
  }
  /** With QUILLMESH_SCREENS, for a person to look at. */
  const picture = ({ page }: Person, name: string) =>
    process.env.QUILLMESH_SCREENS && page.screenshot({ path: `${process.env.QUILLMESH_SCREENS}/${name}.png` });
  const [root, ann] = [await signIn(issue("root", "administrator"), "/matters"), await signIn(issueGuest("ann"), "/")];
  const eve = issue("eve", "editor");
  const statusFor = async (credential: string, doc: string) =>
    (await root.computer.request.get(`${urls[1]}/v1/docs/${doc}`, { headers: { Authorization: `Bearer ${credential}` } })).status();

  await t.test("an administrator makes a restricted matter with a team", async () => {
    const { page } = root;
    await page.click("text=New matter");
    await page.getByLabel("ID, with").fill("bolt");
    await page.getByLabel("Client", { exact: true }).fill("Acme Ltd");
    await page.getByLabel("Title", { exact: true }).fill("Sale of the yard");
    for (const [name, role] of Object.entries({ ann: "editor", sue: "suggester" })) {
      await page.click("text=Add a member");
      await root.type(name);
      await page.getByLabel("Role").last().selectOption(role);
    }
    await page.getByLabel("Restricted").check();
    await page.getByLabel("OpenAI").uncheck();
    await page.click("button:text-is('Save')");
    await root.reads("dialog .complaint", "A matter has that ID already.");
    await page.getByLabel("ID, with").fill("acme");
    await picture(root, "team");
    await page.click("button:text-is('Save')");
    await root.reads(".documents .lede", "Restricted · 2 members", "0 members");
    await picture(root, "matters");
    assert.deepEqual(JSON.parse(administer("matter", "acme")).providers, ["anthropic"]);
  });

  await t.test("Create and a Word file ask for the matter, and its outsiders never have the document", async () => {
    const { page } = ann;
    await page.getByLabel("Title of a new document").fill("Lease");
    await page.click("button:text-is('Create')");
    await ann.reads("dialog option", "Acme Ltd: Sale of the yard (restricted)", "No matter");
    await picture(ann, "choice");
    await page.getByLabel("Matter", { exact: true }).selectOption("acme");
    await page.click("dialog button:text-is('Create')");
    await page.waitForURL("**/d/acme.lease");
    await page.click("button:text-is('Matter')");
    await ann.reads("dialog li", "ann may edit", "sue may suggest");
    assert.equal(await page.locator("text=Refile").count(), 0);
    await page.click("button:text-is('Done')");

    const file = wordFile({ document: "<w:body><w:p><w:r><w:t>Dear Sir</w:t></w:r></w:p></w:body>" });
    await ann.drop("Side letter.docx", file);
    await page.click("button:text-is('Cancel')");
    await ann.drop("Side letter.docx", file);
    await page.getByLabel("Matter", { exact: true }).selectOption("acme");
    await page.click("dialog button:text-is('Open')");
    await page.waitForURL("**/d/acme.side-letter");
    assert.deepEqual([await statusFor(eve, "acme.lease"), await statusFor(eve, "acme.side-letter")], [403, 403]);
  });

  await t.test("a share lets someone suggest, until the document is refiled", async () => {
    const { page } = root;
    await page.goto(urls[0]);
    await page.getByLabel("Title of a new document").fill("Note");
    await page.click("button:text-is('Create')");
    await page.getByLabel("Matter", { exact: true }).selectOption("No matter");
    await page.click("dialog button:text-is('Create')");
    await page.waitForURL("**/d/note");
    await page.click("button:text-is('Share')");
    await page.getByLabel("Sign-in name or group").fill("rex");
    await page.getByLabel("Role").selectOption("may suggest");
    await page.click("button:text-is('Add')");
    await root.reads(".shares span", "Whoever signs in as rex may suggest");
    await page.click("button:text-is('Done')");

    const rex = await signIn(issueGuest("rex"), "/d/note");
    await rex.page.click(".ProseMirror");
    await rex.type("Agreed");
    await eventually(async () => assert.match(administer("suggestions", "note"), /Agreed/));
    assert.equal(administer("read", "note"), "");

    await page.click("button:text-is('Matter')");
    await page.click("text=Refile…");
    await page.getByLabel("Find a matter").fill("supply");
    await root.reads("dialog option", "Bolt plc: Supply dispute");
    await page.getByLabel("Matter", { exact: true }).selectOption("bolt");
    await page.click("button:text-is('Refile')");
    await rex.page.waitForSelector("text=You can no longer open this document");
    await page.waitForSelector("text=It is now in the matter bolt");
    await page.click("button:text-is('Matter')");
    await root.reads("dialog h2", "Bolt plc: Supply dispute");
    await picture(root, "filing");
  });

  await t.test("someone who is taken off the team loses the open document", async () => {
    const { page } = root;
    await page.goto(`${urls[0]}/matters`);
    await page.click("text=Sale of the yard");
    await page.click("text=Remove >> nth=0");
    await page.click("button:text-is('Save')");
    await ann.page.waitForSelector("text=You can no longer open this document");
    await root.reads(".documents .lede", "Restricted · 1 member", "0 members");
  });
});
