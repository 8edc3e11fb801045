import { isFinal } from "../client";
import type { EditorContext } from "../editor/context";
import { type Child, h } from "../ui/dom";
import { clip, plural, sentence } from "../ui/words";
import { trimWords } from "./compare";
import type { ConflictMark } from "./marks";
import type { Decision } from "./outbox";
import { action, byline, openDialog, replacement } from "./parts";

/** How many characters are shown on either side of a conflict. */
const contextPoints = 140;

/** How long Settle may wait to hear whether the original's formatting is known. The cluster lists the words if it is not. */
const checkMs = 5000;

const wordsOnlyQuestion =
  "The original's formatting and table cells are no longer known, so a raised figure could come back flat. " +
  "Settle with the words alone, and put them on the list To check?";

export interface ConflictSource {
  mayDecide: boolean;
  decide(decision: Decision): Promise<void>;
  /** Goes to the next conflict, or the one before, round the document's ends. */
  step(direction: 1 | -1): Promise<ConflictMark | undefined>;
  done(mark: ConflictMark): void;
}

/** Steps through the conflicts, shows the original and each rival side by side, and settles one. */
export class ConflictDialog {
  private body = h("div", { class: "conflict-body" });
  private status = h("span");
  private dialog: HTMLDialogElement;

  constructor(
    private editor: EditorContext,
    private source: ConflictSource,
    mark: ConflictMark,
  ) {
    const step = (label: string, direction: 1 | -1) => h("button", { "data-repeats": true, onclick: () => this.step(direction) }, label);
    this.dialog = openDialog("Conflict", this.status, [step("Previous", -1), step("Next", 1)], this.body);
    void this.attempt(() => this.show(mark));
  }

  private async attempt(work: () => Promise<void>): Promise<void> {
    await work().catch((error) => (this.status.textContent = sentence(error.message)));
  }

  private step(direction: 1 | -1, note = ""): Promise<void> {
    return this.attempt(async () => {
      const next = await this.source.step(direction);
      if (next) await this.show(next);
      else this.body.replaceChildren();
      this.status.textContent = note + (next ? this.status.textContent : "No conflicts are left.");
      if (!this.dialog.contains(document.activeElement)) this.dialog.querySelector("button")!.focus();
    });
  }

  /** Everything shown is from the version at which the conflict was listed, and settling replaces just that. */
  private async show(mark: ConflictMark): Promise<void> {
    const { client, doc } = this.editor.session;
    const { from, to, version, cut } = mark.item;
    const start = Math.max(0, from - contextPoints);
    const points = [...(await client.read(doc, { at: version, from: start, to: to + contextPoints })).text];
    const [before, now, after] = [points.slice(0, from - start), points.slice(from - start, to - start), points.slice(to - start)];
    const lead = before.length === contextPoints ? before.join("").replace(/^\S*/, "…") : before.join("");
    const tail = after.length === contextPoints ? after.join("").replace(/\S*$/, "…") : after.join("");
    const inContext = (words: HTMLElement) => h("p", { class: "context" }, lead.replace(/^.*\n/s, ""), words, tail.replace(/\n.*$/s, ""));

    const box = h("textarea", { "aria-label": "The words to keep", rows: 2 });
    const result = h("mark");
    let text = "";
    const write = (words: string) => (text = box.value = result.textContent = words);
    box.oninput = () => (text = result.textContent = box.value.toWellFormed());
    write(now.join(""));

    const choice = (heading: HTMLElement, words: string | false, ...shown: Child[]) => {
      const choose = () => {
        write(words || "");
        box.focus();
      };
      const button = this.source.mayDecide && !cut && words !== false && h("button", { onclick: choose }, "Use this");
      return h("section", { class: "card" }, heading, inContext(h("mark", { class: "words" }, ...shown)), button);
    };
    const { wordings, original: pieces, before: whole } = mark.item;
    const original = whole ?? pieces;
    const choices = [
      choice(h("div", { class: "byline" }, h("b", {}, "Original")), whole ?? false, original || h("i", {}, "(nothing)")),
      ...wordings.map((wording) => {
        const { before, old, now, after } = trimWords(original, wording.text);
        return choice(byline(wording), wording.text, before, ...replacement(old, now), after);
      }),
    ];
    const isWordsOnly = this.source.mayDecide && this.isWordsOnly(mark);
    const askAndSettle = async (words: string) => {
      const bringsBack = words !== now.join("") && (words === whole || !now.join("").includes(words));
      if (!bringsBack || !(await isWordsOnly) || confirm(wordsOnlyQuestion)) await this.settle(mark, words);
    };
    const settle = action("Settle", "Saving…", () => askAndSettle(text), true);
    this.status.textContent = `${plural(wordings.length, "change")} met in these words. All are in the text until someone chooses.`;
    if (cut) this.status.textContent += " They cannot all be shown whole, so edit the words below. The history has them all.";
    this.body.replaceChildren(h("div", { class: "choices" }, ...choices), h("h3", {}, "The text will read"), inContext(result));
    if (this.source.mayDecide) this.body.append(h("div", { class: "row" }, box, settle));
  }

  /** It is false if no site says, so that a conflict can still be settled offline. */
  private async isWordsOnly({ item: { from, version } }: ConflictMark): Promise<boolean> {
    const { client, doc } = this.editor.session;
    const options = { at: version, from, to: from, check_structure: true, signal: AbortSignal.timeout(checkMs) };
    const first = await client
      .review(doc)
      .conflicts(options)
      .next()
      .catch(() => undefined);
    return first?.value?.words_only === true;
  }

  private async settle(mark: ConflictMark, text: string): Promise<void> {
    const { id, version: base, original } = mark.item;
    const body = { base, text, author: this.editor.session.author };
    let note = "Settled. ";
    try {
      await this.source.decide({ path: `conflicts/${encodeURIComponent(id)}/settle`, body, about: clip(original, 400), typed: text });
    } catch (error) {
      if (!isFinal(error)) throw error;
      if (error.status !== 409) return void (this.status.textContent = sentence(error.message));
      note = "Someone else settled that one first. ";
    }
    this.source.done(mark);
    await this.step(1, note);
  }
}
