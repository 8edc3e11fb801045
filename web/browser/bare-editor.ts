// The editor's undo, formatting and saving, on a real cluster but with no page: nothing is drawn, and no key is read.

import type { Styles } from "../src/api/layout";
import { type Client, Session } from "../src/client";
import { newTypist, pause } from "../src/client/client";
import { EditorContext } from "../src/editor/context";
import { Formatter } from "../src/structure/formatter";
import { Looks } from "../src/structure/looks";
import { Structured } from "../src/structure/structured";
import type { Change } from "../src/sync/change";
import { FlatText } from "../src/sync/flat-text";
import type { Range } from "../src/sync/positions";
import { Sync } from "../src/sync/sync";
import { History, type Move, type Travel } from "../src/view/history";
import type { Action } from "../src/view/history-pieces";
import type { Intent, Layout } from "../src/view/layout";
import type { Follower, TextView } from "../src/view/text-view";

/** What any bare editor has told its person. */
export const notices: string[] = [];

const element = () => ({
  setAttribute() {},
  addEventListener() {},
  append: (text: unknown) => typeof text === "string" && text !== "Close" && notices.push(text),
});
Object.assign(globalThis, {
  document: { hidden: true, createElement: element, querySelector: () => null, querySelectorAll: () => [], body: element() },
});

/** As much of a TextView as the structure needs. */
class BareView {
  layout!: Layout;
  readonly editable = true;
  readonly text: FlatText;
  selection = { anchor: 0, head: 0, from: 0, to: 0 };

  private history: History;
  private followers: Follower[] = [];

  constructor(private session: Session) {
    this.text = new FlatText(session.sync.view());
    this.history = new History(this.text);
  }

  get selectedRanges(): Range[] {
    return [{ from: this.selection.from, to: this.selection.to }];
  }

  get viewport(): Range {
    return { from: 0, to: this.text.length };
  }

  select(from: number, to = from): void {
    this.selection = { anchor: from, head: to, from, to };
  }

  chosenRanges = () => [this.selectedRanges];
  hasUnseen = () => false;
  refuses = () => false;

  replace(ranges: Range[], insert: string | string[], kind?: string, intent?: Intent): boolean {
    const changes = ranges.map((range, i) => ({ ...range, insert: [insert].flat()[i] ?? "" }));
    return this.type(changes, kind, intent);
  }

  replaceSelection = (insert: string, intent?: Intent) => this.replace(this.selectedRanges, insert, undefined, intent);

  type(wanted: Change[], _kind?: string, intent: Intent = {}): boolean {
    const changes = (intent.reshapes ? wanted : this.layout.restrict!(wanted)).filter(({ from, to, insert }) => from < to || insert !== "");
    if (changes.length === 0) return false;
    if (!intent.continues) this.steps++;
    this.applyOwn(this.history.record(changes, !!intent.continues, intent.cut), intent);
    return true;
  }

  show(changes: Change[]): void {
    this.apply(changes, false);
  }

  /** Counts the steps that have been begun. */
  steps = 0;
  beginStep = () => (this.steps++, this.history.begin());
  addToStep = (action: Action) => this.history.addAction(action);
  undo = () => this.travel(this.history.undo());
  redo = () => this.travel(this.history.redo());
  follow = (follower: Follower) => this.followers.push(follower);
  decorate() {}
  addKeys() {}
  onSelect() {}
  readSelection() {}
  redraw() {}

  private travel(travel: Travel | string | undefined): void {
    if (typeof travel === "string") return void notices.push(travel);
    if (travel?.changes.length) this.applyOwn(travel);
    travel?.finish();
  }

  private applyOwn(move: Move, intent: Intent = {}): void {
    const changes = move.changes.map(({ from, to, insert }) => ({ from, to, insert }));
    const finish = this.layout.prepare!(move, intent);
    this.apply(changes.toReversed(), true);
    this.session.type(changes);
    finish();
  }

  private apply(changes: Change[], own: boolean): void {
    for (const change of changes) {
      if (!own) this.history.follow(change);
      this.text.replace(change);
    }
    for (const follower of this.followers) follower(changes, own);
  }
}

export async function openBare(client: Client, doc: string) {
  const session: Session = new Session(client, doc, new Sync(newTypist("ada"), await client.read(doc, { fresh: true })), {
    show: (changes) => changes.length > 0 && view.show(changes),
    startOver: () => notices.push("The view started over."),
    keep() {},
    schedule: queueMicrotask.bind(globalThis),
    heard: (edits) => editor.hear(edits),
  });
  const view = new BareView(session);
  const editor = new EditorContext(view as unknown as TextView, session);
  const structured = new Structured(editor);
  structured.looks = new Looks(await client.call<Styles>(`/v1/docs/${doc}/styles`));
  void session.run();

  /** Waits until the editor has the cluster's newest text, but not its structure. */
  async function heard(): Promise<void> {
    while (session.sync.version !== (await client.read(doc, { to: 0 })).version) await pause(5);
  }

  /** Waits until all is saved, and the editor has the cluster's newest text. */
  async function save(): Promise<void> {
    do await pause(5);
    while (!session.sync.settled || session.sync.version !== (await client.read(doc, { to: 0 })).version);
  }

  /** The same, and until it has that text's structure. */
  async function settle(): Promise<void> {
    await save();
    for (const { feed } = structured, old = feed.excerpt; feed.excerpt === old; await pause(5)) {
      feed.askWithin(0);
      await feed.refresh();
    }
  }

  /** Sends no typing until its result is called. */
  function holdTyping(): () => void {
    const { outgoing } = session.sync;
    session.sync.outgoing = () => undefined;
    return () => ((session.sync.outgoing = outgoing), session.type([]));
  }

  /** Puts the selection on a clipboard, and gives the way to paste that in any editor. */
  function copy(cuts = false): (into?: Structured, intent?: Intent) => void {
    const types = new Map([["text/plain", view.text.slice(view.selection.from, view.selection.to)]]);
    const data = { getData: (type: string) => types.get(type) ?? "", setData: types.set.bind(types) } as unknown as DataTransfer;
    structured.copy(data, view.chosenRanges());
    if (cuts) view.replace(view.selectedRanges, "", undefined, { cut: true });
    return (into = structured, intent = {}) => void into.paste(data, intent);
  }

  await settle();
  return {
    editor,
    view,
    structured,
    copy,
    heard,
    formatter: new Formatter(editor, structured),
    save,
    settle,
    holdTyping,
    close: () => session.close(),
  };
}

export type BareEditor = Awaited<ReturnType<typeof openBare>>;
