import { isFinal, type Negotiation, type TurnPreview, type Turns, type TurnTerms } from "../client";
import { action, byline, inPart, openDialog, replacement } from "../review/parts";
import { type Child, h } from "../ui/dom";
import { plural, sentence } from "../ui/words";

const origins = {
  import: "The Word file that we opened was theirs. Track all that we have changed in it.",
  none: "This is our own first draft. Track nothing.",
};

/** How much the cluster quotes on each side of a change. */
const contextLength = 60;

const unsettled =
  "A conflict is unsettled, or something is left to check. Rival wordings would run together, and a note with no place would be missing. " +
  "Close this, and press Conflicts and To check.";

function explainUnsettled(detail: string): string {
  const why = sentence(detail.slice(0, detail.lastIndexOf(":")));
  if (detail.startsWith("the Word file")) return `${why} Close this, and retype that paragraph or decide its changes.`;
  if (detail.startsWith("our draft")) return `${why} Look at them in Word first.`;
  return detail.startsWith("we have moved") ? `${why} Close this, and decide them.` : unsettled;
}

/** Shows what the other side would see. `send` is given the terms of just that, whatever colleagues have done meanwhile. */
export function showSending(
  negotiation: Negotiation,
  { turns, needs_against, imported }: Turns,
  send: (terms: TurnTerms & { version: string }, dialog: HTMLDialogElement) => Promise<void>,
): void {
  const name = h("input", { value: turns.at(-1)?.as ?? localStorage.getItem("firm") ?? "", placeholder: "Your firm", maxlength: 100 });
  const isOurDraft = turns.at(-1)?.against === "none"; // That cannot be taken back.
  const radios = Object.keys(needs_against && imported && !isOurDraft ? origins : {}).map((value) =>
    h("input", { type: "radio", name: "against", value }),
  );
  const choices = radios.map((radio) => h("label", { class: "choice" }, radio, origins[radio.value as keyof typeof origins]));
  const onsubmit = (event: Event) => (event.preventDefault(), void load());
  const row = h("div", { class: "row" }, h("label", {}, "Our changes carry the name", name), h("button", {}, "Show"));
  const form = h("form", { onsubmit }, row, ...choices);
  const [status, shown] = [h("span"), h("div", { class: "preview" })];
  let ready: Parameters<typeof send>[0] | undefined;
  let asking = new AbortController();
  const button = action("Record and download", "Recording…", () => send(ready!, dialog).then(() => dialog.close()), true);
  const dialog: HTMLDialogElement = openDialog("Send to the other side", status, [button], h("div", { class: "sending" }, form, shown));
  dialog.addEventListener("close", () => asking.abort());

  function show(said: string, ...content: Child[]): void {
    status.textContent = said;
    button.toggleAttribute("disabled", !ready);
    shown.replaceChildren(h("div", {}, ...content));
  }

  function forget(): void {
    asking.abort();
    [asking, ready] = [new AbortController(), undefined];
    show(
      radios.length > 0 && !radios.some(({ checked }) => checked)
        ? "Give a name, and say whose draft this is."
        : "Give a name, and press Show.",
    );
  }

  async function load(force = false): Promise<void> {
    forget();
    const against = (radios.length > 0 ? radios.find(({ checked }) => checked)?.value : "none") as TurnTerms["against"];
    const terms = { as: name.value.trim(), against: needs_against ? against : undefined, force };
    if (!terms.as || !against) return;
    const { signal } = asking;
    show("Writing the file…");
    try {
      const preview = await negotiation.preview(terms, signal);
      if (signal.aborted) return;
      localStorage.setItem("firm", terms.as);
      const previewed = { ...terms, version: preview.version };
      const allow = (may: boolean) => button.toggleAttribute("disabled", !(ready = may ? previewed : undefined));
      allow(!preview.warning);
      const changes = `${preview.cut ? "over " : ""}${plural(preview.changes.length, "tracked change")}`;
      const said = `They will see the agreed text, with ${changes} and ${plural(preview.comments.length, "comment")}.`;
      show(said, !!preview.warning && askAboutReply(preview.warning, allow), ...drawPreview(preview));
    } catch (error) {
      if (signal.aborted) return;
      const isUnsettled = isFinal(error) && error.code === "unsettled";
      const { message } = error as Error;
      const complaint = h("p", { class: "complaint", role: "alert" }, isUnsettled ? explainUnsettled(message) : sentence(message));
      show("It cannot be sent yet.", complaint, isUnsettled && h("button", { onclick: () => load(true) }, "Show it anyway"));
    }
  }

  name.oninput = forget;
  for (const radio of radios) radio.onchange = () => void load();
  if (name.value === "") name.focus();
  void load();
}

/** Only a person can know whether their last answer is the right file. */
function askAboutReply(warning: string, allow: (may: boolean) => void): HTMLElement {
  const box: HTMLInputElement = h("input", { type: "checkbox", onchange: () => allow(box.checked) });
  const question = h("label", { class: "choice" }, box, "Their last answer is the right file");
  return h("div", { class: "item" }, h("p", { class: "complaint", role: "alert" }, warning), question);
}

function drawPreview({ changes, cut, comments, overruled = [], withheld }: TurnPreview): Child[] {
  const section = (title: string, items: HTMLElement[]) =>
    items.length > 0 && h("section", { "aria-label": title }, h("h3", {}, title), ...items);
  const behind = [
    withheld.suggestions > 0 && `${plural(withheld.suggestions, "suggestion")} of ours that nobody has accepted`,
    withheld.comments > 0 && plural(withheld.comments, "internal comment"),
    "Every reason, the history, and who of us changed what",
  ];
  return [
    section(
      "Nobody has decided these, but they go out as rejected",
      overruled.map((change) => h("div", { class: "item" }, byline(change), h("p", { class: "complaint" }, sentence(change.text)))),
    ),
    section("Our changes", changes.filter(({ ours }) => ours).map(drawChange)),
    section("Their changes that we have not decided", changes.filter(({ ours }) => !ours).map(drawChange)),
    cut && h("p", { class: "complaint" }, "There are more changes than can be shown here. Read the file in Word before you send it."),
    section("Comments", comments.map(drawThread)),
    section("What stays behind", [h("ul", {}, ...behind.map((what) => what && h("li", {}, what)))]),
  ];
}

function drawChange(change: TurnPreview["changes"][number]): HTMLElement {
  const [lead, rest] = [change.before.split("\n").at(-1)!, change.after.split("\n")[0]];
  const isCut = (words: string) => words.length >= contextLength;
  const [before, after] = [isCut(lead) ? lead.replace(/^\S*/, "…") : lead, isCut(rest) ? rest.replace(/\S*$/, "…") : rest].map((words) =>
    words.replaceAll("\ufffc", ""),
  );
  const [old, now] = [change.old, change.new].map((words) => words.replaceAll("\ufffc", "[a note or a picture]"));
  const words = change.format ? [h("mark", {}, now || old)] : replacement(old, now, Infinity);
  const remarks = [inPart(change.part), !!change.format && h("small", {}, "A change of formatting")];
  return h("div", { class: "item" }, byline(change), ...remarks, h("p", { class: "words" }, before, ...words, after));
}

function drawThread(comment: TurnPreview["comments"][number]): HTMLElement {
  const remarks = [comment, ...comment.replies].flatMap((remark) => [byline(remark), h("p", {}, remark.text)]);
  return h("div", { class: "item" }, comment.quote !== "" && h("blockquote", {}, comment.quote), ...remarks);
}
