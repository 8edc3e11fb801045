// Three rounds with the other side, as docs/guides/negotiating.md tells them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { startCluster } from "./cluster";
import { lawyerAt, newest } from "./lawyer";
import { launch } from "./person";
import { wordFile, zip } from "./word-file";
import { partsOf } from "./zip";

const run = (words: string) => `<w:r><w:t xml:space="preserve">${words}</w:t></w:r>`;

/** `notes` are by the numbers of their lines, from 1. */
function contract(lines: string[], notes: Record<number, string>) {
  const mark = (id: number) => (notes[id] ? `<w:r><w:footnoteReference w:id="${id}"/></w:r>` : "");
  const footnotes = Object.entries(notes).map(([id, words]) => `<w:footnote w:id="${id}"><w:p>${run(words)}</w:p></w:footnote>`);
  return wordFile({
    document: `<w:body>${lines.map((line, i) => `<w:p>${run(line)}${mark(i + 1)}</w:p>`).join("")}</w:body>`,
    footnotes: footnotes.join(""),
  });
}

const firstDraft = [
  "The Customer pays each invoice within 30 days.",
  "The Supplier works in a professional manner.",
  "This agreement lasts for two years.",
  "Notices are sent by post.",
];

const acceptAll = (xml: string) => xml.replace(/<w:del .*?<\/w:del>|<\/?w:ins\b[^>]*>/g, "");

function tracked(old: string, words: string): string {
  const by = (id: number) => `w:id="${id + old.length}" w:author="Sam Reed" w:date="2027-01-05T10:00:00Z"`;
  const change = `<w:del ${by(100)}><w:r><w:delText>${old}</w:delText></w:r></w:del><w:ins ${by(200)}>${run(words)}</w:ins>`;
  return `</w:t></w:r>${change}<w:r><w:t xml:space="preserve">`;
}

/** Each tracked change of a part, with its author. */
const changesIn = (xml: string) =>
  [...xml.matchAll(/<w:(ins|del) [^>]*author="([^"]*)"[^>]*>(.*?)<\/w:\1>/g)].map(
    ([, kind, by, runs]) => `${by} ${kind} ${runs.replace(/<[^>]*>/g, "")}`,
  );

test("a contract is negotiated through three rounds", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [doc, [site, other], body, notes] = ["services", cluster.sites, "word/document.xml", "word/footnotes.xml"];
  const { version: base } = await site.client.importWord(doc, new Blob([contract(firstDraft, { 1: "Fees are in euros." })]));
  await other.client.review(doc, "Bo").comment({ base, from: 38, to: 40, text: "We can go to 45." });
  const ada = await lawyerAt(t, browser, site, doc);
  const { page } = ada;
  const press = (name: string) => page.getByRole("button", { name, exact: true }).last().click();
  const decide = async (words: string, name: string) => {
    const card = page.locator(".of-suggestions", { hasText: words });
    await card.getByRole("button", { name, exact: true }).click();
    if (name !== "Counter…") await card.waitFor({ state: "detached" });
  };
  const download = async () => {
    await page.waitForSelector(".preview section");
    const [file] = await Promise.all([page.waitForEvent("download"), press("Record and download")]);
    const parts = partsOf(readFileSync(await file.path()));
    assert.doesNotMatch(Object.values(parts).join(""), /We can go|"(Ada|Bo)"/);
    return parts;
  };
  const shown = (section: string, ...words: string[]) => ada.reads(`.preview [aria-label^='${section}'] :is(del, ins)`, ...words);

  // Our first draft. They track two changes, and slip in two more.
  await press("Negotiation");
  await press("Send to the other side…");
  await page.getByLabel("Our changes carry the name").fill("Lind LLP");
  await page.getByLabel("our own first draft").check();
  await page.waitForSelector(".preview >> text=1 internal comment");
  const first = await download();
  assert.deepEqual(changesIn(first[body]), []);
  first[body] = first[body]
    .replace("30 days", `${tracked("30", "60")} days`)
    .replace("post", tracked("post", "courier"))
    .replace("professional", "reasonable");
  first[notes] = first[notes].replace("euros", "pounds");
  await ada.drop("Other deal.docx", contract(["The Seller sells the shares."], {}));
  await ada.reads("dialog[open] p:first-of-type", "Nothing in it says that it answers this document.");
  await press("Cancel");
  await ada.drop("Ours.docx", new Uint8Array(await (await site.client.exportWord(doc, { internal: true })).arrayBuffer()));
  await page.getByRole("button", { name: "It answers turn 1" }).click();
  await ada.reads("dialog[open] p:first-of-type", "It seems to be another document, or our own copy of this one.");
  await press("Cancel");
  await ada.drop("Reply.docx", zip(first));
  await ada.reads(".notice", "Reply.docx answers turn 1. It has 4 new changes (2 not tracked) and 0 new comments.Close");
  await ada.reads(".review-bar .untracked", "2 not tracked");
  for (const words of ["pounds", "reasonable"]) {
    await ada.reads(".card.active :is(.flag, ins)", "They did not track this", words);
    await ada.press("F8");
  }
  await page.waitForSelector(".card.active:not(:has(.flag))");
  assert.equal(await newest(site, doc), `${firstDraft.join("\n")}\n`);
  await ada.press("Control+f");
  await page.getByPlaceholder("Find").fill("courier");
  await ada.reads(".find .count", "1 of 1; 1 in suggestions");
  await ada.press("Escape");
  await ada.drop("Another reviewer.docx", zip({ ...first, [notes]: first[notes].replace("pounds", "euros") }));
  await page.waitForSelector("dialog[open] >> text=replace “euros” with “pounds”");
  await press("Cancel");
  await press("2 not tracked");
  await decide("pounds", "Accept");
  await decide("reasonable", "Reject");
  await page.waitForSelector(".review-bar .untracked", { state: "hidden" });
  await decide("60", "Counter…");
  await page.getByLabel("Our words").fill("45");
  await press("Counter");
  await page.waitForSelector(".ProseMirror >> text=within 45 days");

  // Our answer is tracked against their wording. What a colleague writes after she has looked at it does not go.
  await press("Send to the other side…");
  await shown("Our changes", "60", "45", "reasonable", "professional");
  await shown("Their changes", "post", "courier");
  await other.client.replace(doc, { base: (await other.client.read(doc, { fresh: true })).version, old: "two", new: "three" });
  const second = await download();
  const ours = ["del 60", "ins 45", "del reasonable", "ins professional"].map((change) => `Lind LLP ${change}`);
  assert.deepEqual(changesIn(second[body]), [...ours, "Sam Reed del post", "Sam Reed ins courier"]);
  second[body] = acceptAll(second[body]).replace("each", tracked("each", "every"));
  await ada.drop("Reply 2.docx", zip(second));
  await ada.reads(".notice", "Reply 2.docx answers turn 2. It has 1 new change and 0 new comments.Close");
  await decide("every", "Accept");
  await decide("courier", "Accept");

  // They agree to the rest, in a file that has lost all trace of ours.
  await page.locator(".note-mark").click();
  await press("Edit");
  await page.getByLabel("The note").fill("Fees are in pounds sterling.");
  await press("Save");
  await ada.select("courier.");
  await ada.press("Control+Alt+f");
  await page.getByLabel("The note").fill("Signed for.");
  await press("Save");
  await page.waitForSelector("[aria-label=Notes] >> text=Signed for."); // That moves the panel below it, and so the next button.
  await press("Send to the other side…");
  await shown("Our changes", "two", "three", "[a note or a picture]", "Signed for.", " sterling");
  const third = await download();
  assert.match(changesIn(third[body] + third[notes]).join(), /^Lind LLP del two,Lind LLP ins three,.*ins  sterling,.*ins Signed for\.$/);
  const agreed = [
    "The Customer pays every invoice within 45 days.",
    firstDraft[1],
    "This agreement lasts for three years.",
    "Notices are sent by courier.",
  ];
  await ada.drop("Damaged.docx", new Uint8Array(100));
  await page.waitForSelector(".notice >> text=Nothing was changed");
  await ada.drop("Final.docx", contract(agreed, { 1: "Fees are in pounds sterling.", 4: "Signed for." }));
  await page.waitForSelector("dialog[open]");
  await page.getByRole("button", { name: "It answers turn 3" }).click();
  await ada.reads(".notice", "Final.docx answers turn 3. It has 0 new changes and 0 new comments. Our text is the same as theirs.Close");
  await ada.reads(".turns h3", "turn 3", "turn 2", "turn 1");
  assert.equal(await newest(site, doc), `${agreed.join("\n")}\n`);
});

test("a comment on their new clause says that its words are proposed, until that is rejected", async (t) => {
  const [browser, cluster] = await Promise.all([launch(), startCluster("--size=2000")]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const [doc, [site], by] = ["audit", cluster.sites, `w:author="Sam Reed" w:date="2027-01-05T10:00:00Z"`];
  await site.client.importWord(doc, new Blob([contract(["Term."], {})]));
  const ada = await lawyerAt(t, browser, site, doc);
  const press = (name: string) => ada.page.getByRole("button", { name, exact: true }).last().click();
  await press("Negotiation");
  await press("Send to the other side…");
  await ada.page.getByLabel("Our changes carry the name").fill("Lind LLP");
  await ada.page.getByLabel("our own first draft").check();
  await ada.page.waitForSelector(".preview section");
  await Promise.all([ada.page.waitForEvent("download"), press("Record and download")]);
  const clause = `<w:commentRangeStart w:id="1"/>${run("Audit.")}<w:commentRangeEnd w:id="1"/><w:r><w:commentReference w:id="1"/></w:r>`;
  const document = `<w:body><w:p>${clause}</w:p><w:p>${run("Term.")}</w:p></w:body>`;
  await ada.drop(
    "Reply.docx",
    wordFile({ document, comments: `<w:comment w:id="1" ${by}><w:p>${run("We need this.")}</w:p></w:comment>` }),
  );
  await ada.page.getByRole("button", { name: "It answers turn 1" }).click();
  await ada.page.waitForSelector(".card >> text=On words that they propose: “Audit.”");
  await ada.page.locator(".of-suggestions").getByRole("button", { name: "Reject", exact: true }).click();
  await ada.page.waitForSelector(".card >> text=On words that are gone: “Audit.”");
});
