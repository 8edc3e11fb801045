import { isFinal, type Suggestion } from "../client";
import { idInPath } from "../client/path";
import type { EditorContext } from "../editor/context";
import { draftKey, RemarkForm } from "../editor/remark-form";
import { attention, Cancelled } from "../ui/changes";
import { type Child, h } from "../ui/dom";
import { smallDialog } from "../ui/frame";
import { clip, sentence } from "../ui/words";
import type { SuggestionMark } from "./marks";
import type { Decision } from "./outbox";
import { replacement } from "./parts";

const longestCounter = 100_000;

/** Whether it is the other side's, from a reply or from the imported file, and changes words in one place of the text. */
export const canBeCountered = ({ id, theirs, state, part, on, patches }: Suggestion) =>
  (!!theirs || id.startsWith("word-change:")) &&
  state === "pending" &&
  !part &&
  !on &&
  patches.length === 1 &&
  patches[0].old + patches[0].new !== "";

/** How much of the text is shown on each side of our words. */
const context = 80;

/**
 * Gives our words between the rest of their paragraph. As in the cluster, a counter to whole paragraphs keeps the end
 * that parts it from its neighbour.
 */
function drawResult(before: string, theirs: string, ours: string, after: string): Child[] {
  const [lead, rest] = [before.slice(before.lastIndexOf("\n") + 1), after.split("\n")[0]];
  const endsParagraph = ours.endsWith("\n") || (lead === "" && theirs.endsWith("\n"));
  const beginsParagraph = ours.startsWith("\n") || (rest === "" && theirs !== "\n" && theirs.startsWith("\n"));
  return [!beginsParagraph && lead, h("ins", {}, ours.replace(/^\n|\n$/g, "")), !endsParagraph && rest];
}

/** Asks for our words in the place of theirs. If the cluster refuses them, it asks again with the same words. */
export function askForCounter(editor: EditorContext, mark: SuggestionMark, decide: (decision: Decision) => Promise<void>): void {
  const { item } = mark;
  const [patch] = item.patches;
  const theirs = patch.new || patch.old;
  const [{ text }, [{ from, to }]] = [editor.view, mark.changes];
  const [before, after] = [text.slice(Math.max(0, from - context), from), text.slice(to, Math.min(text.length, to + context))];
  const ask = (words: string, complaint = "") => {
    const send = (typed: string) => {
      dialog.close();
      const attended = attention("Counter their change");
      const body = { base: item.version, text: typed };
      decide({ path: `suggestions/${idInPath(item.id)}/counter`, about: clip(`${patch.old} → ${patch.new}`, 400), typed, body }).catch(
        async (error) => {
          const isLate = isFinal(error) && error.status === 409;
          if (!(error instanceof Cancelled)) await attended();
          ask(typed, isLate ? "Their change has just been decided, or its words have changed." : sentence(error.message));
        },
      );
    };
    const result = h("p", { class: "words result", "aria-live": "polite" });
    const changed = (ours: string) => result.replaceChildren(h("span", {}, ...drawResult(before, theirs, ours, after)));
    const options = { send, changed, isExact: true, cancel: () => dialog.close(), action: "Counter", longest: longestCounter };
    const form = new RemarkForm("Our words", draftKey(editor, `counter ${item.id}`), options);
    const dialog: HTMLDialogElement = smallDialog(
      "Counter their change",
      h("p", { class: "words" }, ...replacement(patch.old, patch.new, 1000)),
      h(
        "p",
        {},
        "Your words go into the text just as you type them, with their spaces. In the next turn, they are a tracked change to theirs.",
      ),
      complaint !== "" && h("p", { class: "complaint", role: "alert" }, complaint),
      h("small", {}, "It will read"),
      result,
      form.dom,
    );
    form.focus(words);
  };
  ask(theirs);
}
