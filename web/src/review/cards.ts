import { isFinal, type Suggestion } from "../client";
import { idInPath } from "../client/path";
import { countUnits } from "../sync/change";
import type { FlatText } from "../sync/flat-text";
import { joinRanges } from "../sync/positions";
import { toProperties } from "../sync/statement";
import { type Child, h } from "../ui/dom";
import { authorName, clip, plural, sentence } from "../ui/words";
import { canBeCountered } from "./counter";
import { type ConflictMark, hueOf, type Mark, type SuggestionMark } from "./marks";
import type { Decision } from "./outbox";
import { action, byline, card, inPart, replacement } from "./parts";
import type { Threads } from "./threads";

const mostPatches = 20;
const mostReasonBytes = 2000;
const contextUnits = 24;

/** What the person may do, and what does it. */
export interface Actions {
  mayDecide: boolean;
  isOwn(mark: SuggestionMark): boolean;
  decide(decision: Decision): Promise<void>;
  /** Is told that the cluster has confirmed a decision. */
  done(mark: Mark): void;
  compare(mark: ConflictMark): void;
  counter(mark: SuggestionMark): void;
}

const refusals: Record<string, string> = {
  outdated: "The words have changed since this was suggested, so it cannot be accepted.",
  already_decided: "Someone else has just decided this suggestion the other way.",
};

/** It stands for a difference in their file that no suggestion can take over. Its reason says what that is. */
const isNotice = ({ theirs, state, reason, patches, formats }: Suggestion) =>
  !!theirs && state === "outdated" && reason !== "" && !formats?.length && patches.length === 0;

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
    const decide = (verdict: "accept" | "reject", reason?: string) => async () => {
      try {
        const about = clip(item.patches.map((patch) => `${patch.old} → ${patch.new}`).join(" … "), 400);
        const how = reason ? { body: { reason }, typed: `to ${verdict} it: ${reason}` } : { typed: `to ${verdict} it` };
        await actions.decide({ path: `suggestions/${idInPath(item.id)}/${verdict}`, about, ...how });
        actions.done(mark);
      } catch (error) {
        throw isFinal(error) && refusals[error.code] ? new Error(refusals[error.code]) : error;
      }
    };
    const rejectAndSayWhy = async () => {
      const reason = askWhy(authorName(item.author));
      if (reason !== undefined) await decide("reject", reason)();
    };
    const pending = item.state === "pending";
    const reject = action(actions.mayDecide ? "Reject" : "Withdraw", "Saving…", decide("reject"));
    const counter = actions.mayDecide && canBeCountered(item) && h("button", { onclick: () => actions.counter(mark) }, "Counter…");
    const buttons = [actions.mayDecide && pending && action("Accept", "Saving…", decide("accept"), true), reject, counter];
    return card(
      mark,
      `Suggestion by ${authorName(item.author)}`,
      !!item.untracked && h("div", { class: "flag" }, "They did not track this"),
      byline(item),
      inPart(item.part),
      !!item.on && h("small", {}, "Within words that are themselves suggested"),
      h("p", { class: "words", style: `--hue: ${hueOf(item)}` }, ...this.words(mark)),
      ...effectsOf(item).map((effect) => h("p", { class: "effect" }, effect)),
      item.reason !== "" && h("p", { class: "reason" }, item.reason),
      !pending && !isNotice(item) && h("p", { class: "warning" }, "Outdated: these words have changed since."),
      (actions.mayDecide || actions.isOwn(mark)) && h("div", { class: "row" }, ...buttons),
      actions.mayDecide && h("div", { class: "row why-not" }, action("Say why not…", "Saving…", rejectAndSayWhy)),
    );
  }

  private words(mark: SuggestionMark): Child[] {
    const { patches, on, in: part } = mark.item;
    const changed = patches.map((patch) => patch.old + patch.new).join("");
    if (on) return replacement(on.old, "");
    if (isNotice(mark.item)) return [h("i", {}, "A change to make by hand"), this.placeOf(mark)];
    const formatted = joinRanges(mark.item.state === "pending" ? mark.formatted : []).filter(({ from, to }) => from < to);
    const quoted = formatted.slice(0, mostPatches).map(({ from, to }) => this.text.slice(from, to));
    if (changed === "" && quoted.length > 0) return [h("i", {}, "A change of formatting"), `: ${clip(quoted.join(" … "), 400)}`];
    if (/^ *$/.test(changed)) return [h("i", {}, changed === "" ? "A change of formatting" : "A change of spacing")];
    if (part) {
      const at = countUnits(part.text, part.at);
      const [before, after] =
        mark.item.state === "pending" ? [part.text.slice(0, at), part.text.slice(at + patches[0].old.length)] : ["", ""];
      return [lastWords(before.slice(-contextUnits)), ...replacement(patches[0].old, patches[0].new), firstWords(after)];
    }
    return [...this.inContext(mark), patches.length > mostPatches && ` and ${plural(patches.length - mostPatches, "more change")}`];
  }

  /** A notice that has no place in our text stands at its start. */
  private placeOf({ from }: SuggestionMark): Child {
    const words = from > 0 ? this.text.lineAt(Math.min(from, this.text.length)).text.trim() : "";
    return words !== "" && `, at “${clip(words, 60)}”`;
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
    const last = item.patches.slice(0, mostPatches).at(-1)!;
    const endsParagraph = (last.old || last.new).endsWith("\n");
    return [lastWords(slice(from - contextUnits, from)), ...shown, !endsParagraph && firstWords(slice(to, to + contextUnits))];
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

/** Gives undefined if the person cancels. */
function askWhy(author: string): string | undefined {
  let reason = prompt(`Reject this suggestion, and tell ${author} why:`);
  while (reason && new Blob([reason]).size > mostReasonBytes) reason = prompt("That reason is too long. Please shorten it:", reason);
  return reason?.trim().toWellFormed();
}

const lastWords = (text: string) => /(\S+ ?)?\S*$/.exec(text.replace(/^.*\n/s, ""))![0];

const firstWords = (text: string) => /^\S*( \S+)?/.exec(text)![0];

/** What accepting a suggestion would do besides changing words. */
function effectsOf({ formats = [], objects = [], cut }: Suggestion): string[] {
  const settings = formats.flatMap(({ look, paragraph }) => Object.entries(toProperties({ ...look, ...paragraph })));
  const names = settings.map(([key, value]) =>
    value === true ? key : value === false ? `not ${key}` : `${key}: ${value ?? "the style's"}`,
  );
  const changes = objects.filter(({ text }) => !text).map(({ kind, change }) => `${kind} ${change}`);
  const effects = [[...new Set(names)].join(", "), [...new Set(changes)].join(", "), cut ? "it may change more than is shown" : ""];
  const quoted = objects.flatMap(({ kind, change, text }) => (text ? `${sentence(`${kind} ${change}`).slice(0, -1)}: ${text}` : []));
  return [...effects.filter((effect) => effect !== "").map((effect) => sentence(clip(effect.replaceAll("_", " "), 400))), ...quoted];
}
