import { isFinal } from "../client";
import { idInPath } from "../client/path";
import { type Child, h } from "../pages/dom";
import { authorName, plural } from "../pages/words";
import type { FlatText } from "../view/flat-text";
import { type ConflictMark, hueOf, type Mark, type SuggestionMark } from "./marks";
import type { Decision } from "./outbox";
import { action, byline, card, clip, replacement } from "./parts";
import type { Threads } from "./threads";

const mostPatches = 20;
const contextUnits = 24;

/** What the person may do, and what does it. */
export interface Actions {
  mayDecide: boolean;
  isOwn(mark: SuggestionMark): boolean;
  decide(decision: Decision): Promise<void>;
  /** Is told that the cluster has confirmed a decision. */
  done(mark: Mark): void;
  compare(mark: ConflictMark): void;
}

const refusals: Record<string, string> = {
  outdated: "The words have changed since this was suggested, so it cannot be accepted.",
  already_decided: "Someone else has just decided this suggestion the other way.",
};

/** Draws the margin's cards. */
export class Cards {
  constructor(
    private text: FlatText,
    private actions: Actions,
    private threads: Threads,
  ) {}

  draw(mark: Mark): HTMLElement {
    if (mark.kind === "suggestions") return this.suggestion(mark);
    return mark.kind === "comments" ? this.threads.draw(mark) : this.conflict(mark);
  }

  private suggestion(mark: SuggestionMark): HTMLElement {
    const { actions } = this;
    const { item } = mark;
    const decide = (verdict: "accept" | "reject") => async () => {
      try {
        const about = clip(item.patches.map((patch) => `${patch.old} → ${patch.new}`).join(" … "), 400);
        await actions.decide({ path: `suggestions/${idInPath(item.id)}/${verdict}`, about, typed: `to ${verdict} it` });
        actions.done(mark);
      } catch (error) {
        throw isFinal(error) && refusals[error.code] ? new Error(refusals[error.code]) : error;
      }
    };
    const pending = item.state === "pending";
    const more = item.patches.length > mostPatches && ` and ${plural(item.patches.length - mostPatches, "more change")}`;
    const isBlank = item.patches.every((patch) => /^ *$/.test(patch.old + patch.new));
    const spaces = item.patches.some((patch) => patch.old + patch.new !== "") ? "A change of spacing" : "A change of formatting";
    const reject = action(actions.mayDecide ? "Reject" : "Withdraw", "Saving…", decide("reject"));
    const buttons = [actions.mayDecide && pending && action("Accept", "Saving…", decide("accept"), true), reject];
    return card(
      mark,
      `Suggestion by ${authorName(item.author)}`,
      byline(item),
      h("p", { class: "words", style: `--hue: ${hueOf(item)}` }, ...(isBlank ? [h("i", {}, spaces)] : [...this.inContext(mark), more])),
      item.reason !== "" && h("p", { class: "reason" }, item.reason),
      !pending && h("p", { class: "warning" }, "Outdated: these words have changed since."),
      (actions.mayDecide || actions.isOwn(mark)) && h("div", { class: "row" }, ...buttons),
    );
  }

  /** A suggestion's changes, with the words between them and a few on either side. An outdated one's place is not known well enough. */
  private inContext({ item, changes }: SuggestionMark): Child[] {
    const slice = (from: number, to: number) => (item.state === "pending" ? this.text.slice(Math.max(0, from), to) : "");
    const shown = item.patches.slice(0, mostPatches).flatMap((patch, i) => {
      const gap = i > 0 && changes[i].from - changes[i - 1].to;
      const between =
        gap !== false && (gap > 2 * contextUnits || item.state !== "pending" ? " … " : slice(changes[i - 1].to, changes[i].from));
      return [between, ...replacement(patch.old, patch.new)];
    });
    const [{ from }, { to }] = [changes[0], changes[Math.min(changes.length, mostPatches) - 1]];
    const [before] = /(\S+ ?)?\S*$/.exec(slice(from - contextUnits, from).replace(/^.*\n/s, ""))!;
    const [after] = /^\S*( \S+)?/.exec(slice(to, to + contextUnits))!;
    const endsParagraph = item.patches.slice(0, mostPatches).at(-1)!.old.endsWith("\n");
    return [before, ...shown, !endsParagraph && after];
  }

  private conflict(mark: ConflictMark): HTMLElement {
    const names = [...new Set(mark.item.rivals.map(({ author }) => authorName(author)))];
    const who = new Intl.ListFormat("en").format(names.length > 3 ? [...names.slice(0, 2), `${names.length - 2} others`] : names);
    return card(
      mark,
      "Conflict",
      h("div", { class: "byline", style: "--hue: 70" }, h("b", {}, "Conflict")),
      h("p", {}, `${who} changed these words at the same time.`),
      h("div", { class: "row" }, h("button", { onclick: () => this.actions.compare(mark) }, "Compare")),
    );
  }
}
