// Input methods as people use them: nothing that is typed is lost or doubled, and the next key lands where the person is.
//
// Each case runs where it is hardest. CASES=regexp runs those that match in every mode.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { pause } from "../src/client/client";
import { Doc } from "./pair";
import { eventually } from "./person";

const [lead, end] = ["Pay teh rent\n", "\nSo be it\n"];

/** Each begins with the cursor after "teh". */
async function open(t: TestContext, mode: Mode) {
  const doc = await Doc.of(
    `${lead}Due monthly${end}`,
    ...(mode === "a table" ? [{ op: "make_table", from: 0, to: lead.length + 12, columns: 2 } as const] : []),
  );
  const bo = await doc.openFor(t, "Bo");
  if (mode === "suggest mode") await bo.click("Suggest");
  await bo.select("Pay teh");
  const input = await bo.computer.newCDPSession(bo.page);
  const step = (text: string, more = {}) =>
    input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length, ...more });
  return {
    doc,
    bo,
    step,
    finish: (text: string) => input.send("Input.insertText", { text }),
    /** The browser forgets the composition, and tells nobody. */
    breakOff: () =>
      bo.page.evaluate(() => {
        const { anchorNode, anchorOffset } = getSelection()!;
        anchorNode!.nodeValue = anchorNode!.nodeValue;
        getSelection()!.collapse(anchorNode, anchorOffset);
      }),
    /** What a phone's keyboard does with words that are there. No test can have the browser do it, so these are its events. */
    phone: (...acts: PhoneAct[]) => bo.page.evaluate(onPhone, acts),
    async endsAs(first: string, last = end): Promise<void> {
      const wanted = `${first}\nDue monthly${last}`;
      await pause(mode === "suggest mode" ? 1500 : 300);
      await eventually(async () => (await doc.acceptAll(), assert.equal(await doc.text(), wanted)));
      await eventually(async () => assert.equal((await bo.text()).trimEnd(), wanted.trimEnd()));
    },
  };
}

type PhoneAct = "start" | { end: string } | { type: string; old: string; data: string };

async function onPhone(acts: PhoneAct[]): Promise<void> {
  const root = document.activeElement!;
  for (const act of acts) {
    if (act === "start") root.dispatchEvent(new CompositionEvent("compositionstart"));
    else if ("end" in act) root.dispatchEvent(new CompositionEvent("compositionend", { data: act.end }));
    else {
      const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
      while (!walker.nextNode()!.nodeValue!.includes(act.old));
      const node = walker.currentNode as Text;
      const [at, isComposing] = [node.data.indexOf(act.old), act.type.includes("Composition")];
      const targetRanges = [new StaticRange({ startContainer: node, startOffset: at, endContainer: node, endOffset: at + act.old.length })];
      root.dispatchEvent(new KeyboardEvent("keydown", { key: "Unidentified", keyCode: 229, isComposing }));
      if (isComposing) root.dispatchEvent(new CompositionEvent("compositionupdate", { data: act.data }));
      const cancelable = !isComposing && !act.type.endsWith("!");
      const init = { inputType: act.type.replace("!", ""), data: act.data, isComposing, cancelable, targetRanges };
      if (!root.dispatchEvent(new InputEvent("beforeinput", init))) continue;
      node.replaceData(at, act.old.length, act.data);
      getSelection()!.collapse(node, at + act.data.length);
    }
    await new Promise((resolve) => setTimeout(resolve, 5));
  }
}

const composes = (old: string, data: string) => ({ type: "insertCompositionText", old, data });

type Mode = (typeof modes)[number];
const modes = ["plain text", "suggest mode", "a table"] as const;
const cases: Record<string, (at: Awaited<ReturnType<typeof open>>) => Promise<void>> = {
  async "Korean syllables follow each other at once"({ step, finish, bo, endsAs }) {
    await Promise.all([step("ㅎ"), step("하"), step("한"), finish("한"), step("ㄱ"), step("그"), step("극"), finish("그"), step("거")]);
    await Promise.all([finish("거"), bo.press("Space"), step("ㅇ"), step("아"), step("ㅇ"), step(""), step("ㄴ"), finish("나")]);
    await endsAs("Pay teh한그거 나 rent");
  },
  async "dead keys are mixed with plain ones"({ step, finish, bo, endsAs }) {
    await Promise.all([step("´"), finish("é"), bo.press("t"), step("´"), finish("é"), step("¨"), finish("¨"), bo.press("x")]);
    await endsAs("Pay tehété¨x rent");
  },
  async "the browser converts a word again"({ step, finish, endsAs }) {
    await step("te", { replacementStart: 4, replacementEnd: 7 });
    await finish("the");
    await endsAs("Pay the rent");
  },
  async "a phone takes up a word, and shortens it"({ phone, endsAs }) {
    await phone("start", composes("teh", "te"), composes("te", "t"), composes("t", "the"), { end: "the" });
    await endsAs("Pay the rent");
  },
  async "a phone corrects the middle of a word, and the typing goes on"({ phone, bo, endsAs }) {
    await phone("start", composes("teh", "tech"), { end: "tech" });
    await bo.type("s");
    await endsAs("Pay techs rent");
  },
  async "a colleague writes between Korean syllables"({ doc, step, finish, endsAs }) {
    for (const [first, syllable] of ["ㅎ한", "ㄱ글", "ㅇ이"]) {
      await step(first);
      await doc.post("edits", { patches: [{ at: 0, insert: "-" }] });
      await Promise.all([step(syllable), finish(syllable)]);
    }
    await endsAs("---Pay teh한글이 rent");
  },
  async "a phone takes up a word, and leaves it"({ phone, bo, endsAs }) {
    await phone("start", { end: "teh" });
    await bo.type("x");
    await endsAs("Pay tehx rent");
  },
  async "a phone takes up the word that it has just finished"({ phone, endsAs }) {
    await phone("start", composes("teh", "tehx"), { end: "tehx" }, "start", composes("tehx", "text"), { end: "text" });
    await endsAs("Pay text rent");
  },
  async "a phone deletes within the word that it has taken up"({ phone, endsAs }) {
    await phone("start", { type: "deleteContentBackward", old: "h", data: "" }, composes("te", "ten"), { end: "ten" });
    await endsAs("Pay ten rent");
  },
  async "a phone goes on to another word with no new start"({ phone, bo, endsAs }) {
    await phone("start", composes("teh", "the"));
    await bo.page.locator(".ProseMirror p").first().dispatchEvent("mousedown");
    await pause(100);
    await bo.select(" rent");
    await phone(composes("rent", "ren"), composes("ren", "re"), composes("re", "rest"), { end: "rest" });
    await endsAs("Pay the rest");
  },
};

for (const type of ["insertReplacementText", "insertReplacementText!"]) {
  const how = type.endsWith("!") ? "unstoppably" : "as usual";
  cases[`a spelling is corrected ${how}, away from the cursor`] = async ({ bo, phone, endsAs }) => {
    await bo.select(" rent");
    await phone({ type, old: "teh", data: "the" });
    await endsAs("Pay the rent");
  };
  cases[`a spelling is corrected ${how}, just after a composition`] = async ({ phone, endsAs }) => {
    await phone("start", composes("teh", "tehm"), { end: "tehm" }, { type, old: "tehm", data: "them" });
    await endsAs("Pay them rent");
  };
  cases[`a word is corrected ${how}, and the typing goes on`] = async ({ bo, phone, endsAs }) => {
    await bo.press("ArrowRight");
    await phone({ type, old: "teh", data: "the" });
    await bo.type("x");
    await endsAs("Pay the xrent");
  };
}

for (const state of ["whole", "broken off", "begun again"]) {
  const reach = async ({ step, breakOff }: Awaited<ReturnType<typeof open>>) => {
    await step("k");
    if (state === "begun again") await breakOff();
    await step("ka");
    if (state === "broken off") await breakOff();
  };
  cases[`a click leaves a composition that is ${state}`] = async (at) => {
    await reach(at);
    await at.bo.page.locator(".ProseMirror p", { hasText: "So be it" }).click();
    await at.bo.type("x");
    await at.endsAs("Pay tehka rent", "\nSo be itx\n");
  };
  cases[`a click on a suggestion leaves a composition that is ${state}`] = async (at) => {
    await at.doc.post("edits", { mode: "suggest", patches: [{ at: 30, insert: " truly" }] });
    await at.bo.sees("truly");
    await reach(at);
    await at.bo.page.locator(".ProseMirror").getByText("truly").click();
    await at.endsAs("Pay tehka rent", "\nSo be truly it\n");
  };
  cases[`the focus leaves a composition that is ${state}`] = async (at) => {
    await reach(at);
    await at.bo.page.evaluate(() => (document.activeElement as HTMLElement).blur());
    await at.doc.post("edits", { patches: [{ at: 0, insert: "I " }] });
    await at.endsAs("I Pay tehka rent");
  };
  cases[`undo is pressed in a composition that is ${state}`] = async (at) => {
    await reach(at);
    await at.bo.press("Control+z");
    await at.step("kan");
    await at.finish("漢");
    await at.endsAs("Pay teh漢 rent");
  };
}

cases["keys follow a composition that is broken off"] = async ({ step, breakOff, bo, endsAs }) => {
  await step("ka");
  await breakOff();
  await bo.press("End", "Backspace", "d");
  await endsAs("Pay tehka rend");
};

/** Suggest mode holds every composition. Only elsewhere is one partly in the text when it breaks. */
const hardest = (name: string): Mode => (/broken off|begun again|as usual, and/.test(name) ? "plain text" : "suggest mode");

test("input methods", { concurrency: 3 }, async (t) => {
  const { CASES } = process.env;
  const all = Object.keys(cases).flatMap((name) => modes.map((mode) => ({ title: `${name}, in ${mode}`, name, mode })));
  const chosen = all.filter(({ title, name, mode }) => (CASES ? new RegExp(CASES).test(title) : mode === hardest(name)));
  await Promise.all(chosen.map(({ title, name, mode }) => t.test(title, async (t) => cases[name](await open(t, mode)))));
});
