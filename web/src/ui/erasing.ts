import { change } from "./changes";
import { h } from "./dom";
import { goAndTell, smallDialog } from "./frame";
import type { Visit } from "./visit";
import { sentence } from "./words";

/** Erases a document once the administrator has typed its name. */
export function askToErase({ client }: Visit, doc: string, title: string): void {
  const input: HTMLInputElement = h("input", { autocomplete: "off", oninput: () => (button.disabled = input.value.trim() !== doc) });
  const button: HTMLButtonElement = h("button", { class: "primary", disabled: true }, "Erase for good");
  const complaint = h("p", { class: "complaint", role: "alert" });
  const onsubmit = async (event: Event) => {
    event.preventDefault();
    [button.disabled, input.disabled, complaint.textContent] = [true, true, "Erasing…"];
    try {
      await change(client, `Erase “${title}”`, () => client.erase(doc), { dialog });
      goAndTell("/", `“${title}” has been erased.`);
    } catch (error) {
      [button.disabled, input.disabled, complaint.textContent] = [false, false, sentence((error as Error).message)];
    }
  };
  const buttons = h("div", { class: "row" }, button, h("button", { type: "button", onclick: () => dialog.close() }, "Cancel"));
  const form = h("form", { onsubmit }, h("label", {}, `Type ${doc} to confirm`, input), complaint, buttons);
  const warning = h("p", {}, "Its text, versions, history and comments go from every site. Nobody can undo this.");
  const dialog: HTMLDialogElement = smallDialog(`Erase “${title}”?`, warning, form);
}
