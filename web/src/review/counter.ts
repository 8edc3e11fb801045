import { isFinal, type Suggestion } from "../client";
import { idInPath } from "../client/path";
import type { EditorContext } from "../editor/context";
import { h } from "../pages/dom";
import { smallDialog } from "../pages/frame";
import { sentence } from "../pages/words";
import type { SuggestionMark } from "./marks";
import type { Decision } from "./outbox";
import { clip, replacement } from "./parts";
import { draftKey, RemarkForm } from "./remark-form";

const longestCounter = 100_000;

/** Whether it is the other side's, from a reply or from the imported file, and changes words in one place of the text. */
export const canBeCountered = ({ id, theirs, state, part, on, patches }: Suggestion) =>
  (!!theirs || id.startsWith("word-change:")) &&
  state === "pending" &&
  !part &&
  !on &&
  patches.length === 1 &&
  patches[0].old + patches[0].new !== "";

/** Asks for our words in the place of theirs. If the cluster refuses them, it asks again with the same words. */
export function askForCounter(editor: EditorContext, { item }: SuggestionMark, decide: (decision: Decision) => Promise<void>): void {
  const [patch] = item.patches;
  const ask = (words: string, complaint = "") => {
    const send = (typed: string) => {
      dialog.close();
      // The box drops the spaces and line ends around the words, which the sentence needs.
      const [, before, after] = /^(\s*).*?(\s*)$/s.exec(patch.new || patch.old)!;
      const body = { base: item.version, text: before + typed + after };
      decide({ path: `suggestions/${idInPath(item.id)}/counter`, about: clip(`${patch.old} → ${patch.new}`, 400), typed, body }).catch(
        (error) =>
          ask(
            typed,
            isFinal(error) && error.status === 409
              ? "Their change has just been decided, or its words have changed."
              : sentence(error.message),
          ),
      );
    };
    const options = { send, cancel: () => dialog.close(), action: "Counter", longest: longestCounter };
    const form = new RemarkForm("Our words", draftKey(editor, `counter ${item.id}`), options);
    const dialog: HTMLDialogElement = smallDialog(
      "Counter their change",
      h("p", { class: "words" }, ...replacement(patch.old, patch.new, 1000)),
      h("p", {}, "Your words go into the text. In the next turn, they are a tracked change to theirs."),
      complaint !== "" && h("p", { class: "complaint", role: "alert" }, complaint),
      form.dom,
    );
    form.focus(words);
  };
  ask((patch.new || patch.old).trim());
}
