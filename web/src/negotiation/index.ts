import { isCatchUp, isFinal, isRefusal, type Negotiation, type Received, type Turn, type Turns } from "../client";
import { pause } from "../client/client";
import type { EditorContext } from "../editor/context";
import type { ReviewTools } from "../review";
import { openVersion } from "../review/earlier";
import { action } from "../review/parts";
import { Cancelled, fetchFor } from "../ui/changes";
import { h } from "../ui/dom";
import { smallDialog, tell } from "../ui/frame";
import { mayEdit, type Visit } from "../ui/visit";
import { chooseFiles, openWordFiles, saveFile, takeDroppedFiles } from "../ui/word-files";
import { authorName, number, plural, sentence, when } from "../ui/words";
import { showSending } from "./send";

/** Long enough to try every site. */
const patience = () => AbortSignal.timeout(30_000);

const nameOf = (turns: Turn[], id: string) => `turn ${turns.findIndex((turn) => turn.id === id) + 1}`;

const ifTaken = "If it is taken as their answer, our next turn is tracked against it, and shows them its words and its comments.";

function complain(error: Error): void {
  if (isRefusal(error)) tell(sentence(`nothing was changed: ${error.message}`));
  else tell(isFinal(error) || error instanceof Cancelled ? sentence(error.message) : "That needs a connection. Nothing was changed.");
}

function describe({ suggestions, untracked, comments }: Received): string {
  const changes = `${plural(suggestions, "new change")}${untracked > 0 ? ` (${number(untracked)} not tracked)` : ""}`;
  return `${changes} and ${plural(comments, "new comment")}`;
}

/** An answer with no new changes is agreement only if we have changed and rejected nothing since. */
function verdictOn({ suggestions, same_text }: Received): string {
  if (suggestions > 0 || same_text === undefined) return "";
  return same_text ? " Our text is the same as theirs." : " Our text is not the same as theirs, so it is not agreed. Send another turn.";
}

/** Sends the document to the other side, takes in their answers, and lists those turns. */
export class NegotiationTools {
  private list = h("div");
  private dom = h("aside", { class: "panel turns", "aria-label": "Negotiation" }, h("h2", {}, "Negotiation"));
  /** Counts the times that the turns were asked for, so that a late answer does not replace a newer one. */
  private asked = 0;
  private drawn?: string;

  constructor(
    private editor: EditorContext,
    private visit: Visit,
    private review: ReviewTools,
  ) {
    if (this.mayDecide) {
      const take = (files: File[]) => void this.take(files).catch(complain);
      takeDroppedFiles(take);
      this.dom.append(
        h("button", { class: "primary", onclick: () => this.send().catch(complain) }, "Send to the other side…"),
        h("button", { onclick: () => chooseFiles(take) }, "Open their answer…"),
      );
    }
    this.dom.append(this.list);
    editor.addPanel("Negotiation", this.dom, () => void this.refresh());
    editor.onEdits((edits) => {
      if (!this.dom.hidden && edits.some((edit) => edit.act === "negotiated" || isCatchUp(edit))) void this.refresh();
    });
  }

  private get mayDecide(): boolean {
    return mayEdit(this.visit.me) && !this.visit.me.suggest_only;
  }

  private get negotiation(): Negotiation {
    const { client, doc, author } = this.editor.session;
    return client.negotiation(doc, author);
  }

  private async refresh(): Promise<void> {
    const asked = ++this.asked;
    const turns = (await this.negotiation.turns(patience()).catch(() => undefined))?.turns;
    const content = JSON.stringify(turns ?? null);
    if (asked !== this.asked || content === this.drawn) return;
    this.drawn = content;
    const none = h("p", { class: "empty" }, turns ? "Nothing has been sent yet." : "The turns cannot be listed without a connection.");
    this.list.replaceChildren(...(turns?.length ? turns.map((turn) => this.draw(turn, nameOf(turns, turn.id))).reverse() : [none]));
  }

  private draw({ id, version, time, by, replies }: Turn, name: string): HTMLElement {
    const answers = replies.map((reply) => h("p", {}, `Their answer, ${when(reply.time)}: ${describe(reply)}.`));
    return h(
      "section",
      { class: "card" },
      h("h3", {}, name),
      h("p", {}, `Sent by ${authorName(by)}, ${when(time)}.`),
      ...(answers.length > 0 ? answers : [h("p", { class: "empty" }, "When their answer comes, drop it on this page.")]),
      h(
        "div",
        { class: "row" },
        action("Open", "Reading…", () => openVersion(this.editor, version, name, this.mayDecide)),
        action("Download again", "Writing…", () => this.download(id, name)),
      ),
    );
  }

  private async download(id: string, name: string): Promise<void> {
    saveFile(await this.negotiation.file(id, patience()), `${this.editor.title} (${name}).docx`);
  }

  private async send(): Promise<void> {
    const { negotiation } = this;
    if (!(await this.editor.whenSaved(() => this.review.flush()))) return;
    const known = await fetchFor("Send to the other side", (signal) => negotiation.turns(signal));
    showSending(negotiation, known, async (terms, dialog) => {
      const { id } = await this.editor.change("Record the turn", () => negotiation.send(terms), { dialog });
      void this.refresh();
      // A colleague may have sent one since the dialog opened.
      const named = negotiation.turns(patience()).then(({ turns }) => nameOf(turns, id));
      await named
        .then((name) => this.download(id, name))
        .then(
          () => tell("The turn is recorded. Send them the file that was downloaded, and drop their answer on this page."),
          () => tell("The turn is recorded, but the download failed. Press Download again, under Negotiation."),
        );
    });
  }

  /** Files that cannot be an answer become documents of their own. */
  private async take(files: File[]): Promise<void> {
    const [file] = files;
    const { turns } = await fetchFor(`Read ${file.name}`, (signal) => this.negotiation.turns(signal));
    if (turns.length === 0 || !/\.docx$/i.test(file.name)) return openWordFiles(this.visit, files);
    if (files.length > 1) return tell("Drop one answer at a time. To open new documents, drop them on the list of documents.");
    tell(`Reading ${file.name}…`);
    const { turn = "", how, ours } = await fetchFor(`Read ${file.name}`, (signal) => this.negotiation.recognise(file, signal));
    if (ours)
      this.askWhichTurn(file, turns, `It is the very file that we sent as ${nameOf(turns, turn)}. Nobody has saved it since.`, true);
    else if (how === "mark") await this.receive(file, turns, turn);
    else this.askWhichTurn(file, turns, "Nothing in it says that it answers this document.", false);
  }

  private askWhichTurn(file: File, turns: Turn[], why: string, force: boolean): void {
    const button = (label: string, act: () => Promise<void>) =>
      h("button", { onclick: () => (dialog.close(), act().catch(complain)) }, label);
    const options = turns.map(({ id, time, by }) =>
      button(`It answers ${nameOf(turns, id)}, sent by ${authorName(by)}, ${when(time)}`, () => this.receive(file, turns, id, force)),
    );
    const others = [button("Open it as a new document", () => openWordFiles(this.visit, [file])), button("Cancel", async () => {})];
    document.querySelector(".notice")?.remove();
    const lists = [h("div", { class: "options" }, ...options.reverse()), h("div", { class: "row" }, ...others)];
    const dialog: HTMLDialogElement = smallDialog(`What is ${file.name}?`, h("p", {}, why), h("p", {}, ifTaken), ...lists);
    others[1].focus();
  }

  private askToReplace(file: File, why: string, replace: () => Promise<void>): void {
    const cancel = h("button", { onclick: () => dialog.close() }, "Cancel");
    const take = h("button", { onclick: () => (dialog.close(), replace().catch(complain)) }, "Take it instead");
    const advice = "Nothing has been changed. To have the changes of two files, decide those of the first, and then drop the second again.";
    document.querySelector(".notice")?.remove();
    const content = [h("p", {}, sentence(why)), h("p", {}, advice), h("div", { class: "row" }, take, cancel)];
    const dialog: HTMLDialogElement = smallDialog(`Does ${file.name} replace their last answer?`, ...content);
    cancel.focus();
  }

  private async receive(file: File, turns: Turn[], turn: string, force = false, replace = false): Promise<void> {
    tell(`Comparing ${file.name} with ${nameOf(turns, turn)}…`);
    const takeIn = () => this.negotiation[replace ? "receiveInstead" : "receive"](turn, file, force);
    const received = await this.editor.change(`Take in ${file.name}`, takeIn, { interrupts: true }).catch((error) => {
      if (isFinal(error) && error.code === "not_a_reply") {
        return this.askWhichTurn(file, turns, "It seems to be another document, or our own copy of this one.", true);
      }
      if (!isFinal(error) || error.code !== "unsettled") throw error;
      const why = error.message.slice(0, error.message.lastIndexOf(":")); // The rest is advice for a program.
      this.askToReplace(file, why, () => this.receive(file, turns, turn, force, true));
    });
    if (!received) return;
    const age = turn === turns.at(-1)!.id ? "" : ", which is not the latest";
    tell(
      `${file.name} answers ${nameOf(turns, turn)}${age}. It has ${describe(received)}.${verdictOn(received)} ${received.warning ?? ""}`.trim(),
    );
    void this.refresh();
    if (received.suggestions + received.comments === 0) return;
    this.editor.view.noteOtherStep({ what: "take in their answer" });
    await this.untilViewHasMore(turns);
    await this.review.begin();
  }

  /** The stream may bring a reply a little after its acknowledgement. */
  private async untilViewHasMore(before: Turn[]): Promise<void> {
    const replies = (turns: Turn[] = []) => turns.flatMap((turn) => turn.replies).length;
    for (const signal = patience(); !signal.aborted; await pause(100)) {
      if (replies((await this.editor.read<Turns>("turns"))?.answer.turns) > replies(before)) return;
    }
  }
}
