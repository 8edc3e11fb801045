import type { EditorContext } from "../editor/context";
import type { Change } from "../sync/change";
import { moveRange, type Range } from "../view/positions";
import type { Outbox, Outgoing } from "./outbox";
import { disturbs, extend, isEmpty, shorten, touches } from "./proposal";

/** A pause after which the suggestion is sent. If the person then types on, a longer one takes its place. */
const pauseMs = 2500;
/** How long a confirmed suggestion is drawn from here, if the cluster's list does not take over sooner. */
const handoverMs = 5000;

/** One of the person's own suggestions. */
export interface Own {
  id: string;
  changes: Change[];
}

interface Proposal extends Own {
  outgoing: Outgoing;
  /** Someone else has changed its words, so it keeps the offsets of the text that the person saw. */
  disturbed?: boolean;
}

export interface SuggestingHost {
  /** The person's pending suggestions near the screen, as the cluster lists them. */
  listed(): Own[];
  /** Is told of each key that has been taken. */
  typed(changes: Change[]): void;
  redraw(): void;
}

/** Suggest mode: it takes the person's typing, and gathers what is typed at one place into one suggestion. */
export class Suggesting {
  private open?: Proposal;
  private sent: Proposal[] = [];
  /** Suggestions that are being replaced or taken back, and so are no longer drawn. */
  private withdrawn = new Set<string>();
  /** What undo takes back, oldest first. */
  private made: string[] = [];
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private editor: EditorContext,
    private outbox: Outbox,
    private host: SuggestingHost,
  ) {
    const { view } = editor;
    view.follow((changes) => this.follow(changes));
    view.onSelect(() => this.open && !touches(view.selection, this.open.changes[0]) && this.close());
    view.addKeys({
      Backspace: () => this.takeBack("character"),
      "Ctrl-Backspace": () => this.takeBack("word"),
      "Alt-Backspace": () => this.takeBack("word"),
      "Mod-z": () => this.on && this.undo(),
    });
    document.addEventListener("visibilitychange", () => this.close());
  }

  get on(): boolean {
    return !!this.editor.view.intercept;
  }

  set on(on: boolean) {
    this.close();
    this.editor.view.intercept = on ? (changes) => this.take(changes) : undefined;
  }

  /** Those that the cluster does not list yet. */
  get unlisted(): Own[] {
    const listed = new Set(this.host.listed().map(({ id }) => id));
    this.sent = this.sent.filter(({ id }) => !listed.has(id));
    return [...this.sent.filter(({ id }) => !this.hides(id)), ...(this.open ? [this.open] : [])];
  }

  hides(id: string): boolean {
    return this.withdrawn.has(id);
  }

  /** Sends the suggestion that is being typed. */
  close(): void {
    const proposal = this.open;
    if (!proposal) return;
    const { id, outgoing } = proposal;
    this.open = undefined;
    if (!outgoing.body && !outgoing.withdraws) return this.outbox.discard(outgoing);
    if (outgoing.body) this.made.push(id);
    this.sent.push(proposal);
    const forget = () => {
      this.sent = this.sent.filter((other) => other !== proposal);
      if (outgoing.refusal && outgoing.withdraws) this.withdrawn.delete(outgoing.withdraws);
      this.host.redraw();
    };
    void this.outbox.send(outgoing).then(() => setTimeout(forget, outgoing.refusal ? 0 : handoverMs));
  }

  private take(changes: Change[]): true {
    const [change] = changes;
    const { from, to } = this.editor.view.selection;
    const backspace = from === to && change.to === from && change.insert === "";
    this.host.typed(changes);
    if (changes.length > 1) {
      this.close();
      this.update(this.begin(changes), changes, change.to);
      this.close();
    } else if (!backspace || !this.takeBack("character")) {
      const proposal = this.resume(this.ownAt(change)) ?? this.begin([{ ...change, insert: "" }]);
      const longer = extend(proposal.changes[0], change);
      this.update(proposal, [longer], backspace ? change.from : longer.to);
    }
    return true;
  }

  /** Backspace, just after the new words of a suggestion of the person's. Reports whether the cursor was there. */
  private takeBack(unit: "character" | "word"): boolean {
    const { selection } = this.editor.view;
    const own = this.on && selection.from === selection.to && this.ownAt(selection);
    if (!own || own.changes[0].to !== selection.to || own.changes[0].insert === "") return false;
    this.update(this.resume(own)!, [shorten(own.changes[0], unit)], selection.to);
    return true;
  }

  private ownAt(range: Range): Own | undefined {
    const sent = this.sent.filter((proposal) => !proposal.disturbed);
    const all = [...(this.open ? [this.open] : []), ...sent, ...this.host.listed()];
    return all.find(({ id, changes }) => !this.hides(id) && changes.length === 1 && touches(changes[0], range));
  }

  /** A suggestion that has been sent cannot change, so a copy is made to take its place. */
  private resume(own?: Own): Proposal | undefined {
    if (!own || own === this.open) return own && this.open;
    this.withdrawn.add(own.id);
    return this.begin(own.changes, own.id);
  }

  private begin(changes: Change[], withdraws?: string): Proposal {
    this.close();
    const id = this.editor.session.client.nextID();
    const outgoing: Outgoing = { route: "edits", id, withdraws, about: "", typed: "", reword: () => this.word(proposal) };
    const proposal: Proposal = { id, changes, outgoing };
    return (this.open = proposal);
  }

  private update(proposal: Proposal, changes: Change[], cursor: number): void {
    proposal.changes = changes;
    this.word(proposal);
    this.outbox.keep(proposal.outgoing);
    this.host.redraw();
    this.editor.view.select(cursor, cursor, "nearest");
    clearTimeout(this.timer);
    this.timer = setTimeout(() => this.close(), pauseMs);
  }

  private word({ changes, outgoing, disturbed }: Proposal): boolean {
    if (disturbed) return false;
    const { view, session } = this.editor;
    const patches = changes
      .map(({ insert, ...range }) => ({ ...this.editor.offsets(range), insert }))
      .filter((change) => !isEmpty(change))
      .map(({ from, to, insert }) => ({ at: from, delete: to - from, insert }));
    outgoing.body = patches.length > 0 ? { base: session.sync.version, mode: "suggest", author: session.author, patches } : undefined;
    outgoing.provisional = !session.sync.settled;
    outgoing.about = view.text.slice(changes[0].from, Math.min(changes[0].to, changes[0].from + 400));
    outgoing.typed = changes[0].insert;
    return true;
  }

  /** Takes back the person's latest suggestion, whole. */
  private undo(): void {
    const { open, outbox } = this;
    if (open) {
      this.open = undefined;
      outbox.discard(open.outgoing);
      if (open.outgoing.withdraws) this.withdrawn.delete(open.outgoing.withdraws);
    } else {
      const withdraws = this.made.findLast((id) => !this.hides(id));
      if (!withdraws) return;
      this.withdrawn.add(withdraws);
      void outbox.send({ route: "edits", id: withdraws, withdraws, about: "", typed: "" });
    }
    this.host.redraw();
  }

  private follow(changes: readonly Change[]): void {
    for (const proposal of [...this.sent, ...(this.open ? [this.open] : [])]) {
      for (const change of changes) {
        proposal.disturbed ||= proposal.changes.some((suggested) => disturbs(change, suggested));
        proposal.changes = proposal.changes.map((suggested) => ({ ...suggested, ...moveRange(suggested, [change]) }));
      }
    }
    if (this.open?.disturbed) this.close();
  }
}
