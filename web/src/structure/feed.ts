import type { Structure } from "../api/layout";
import { type ChangeEvent, isCatchUp, type Session, type Slice } from "../client";
import { pause } from "../client/client";
import type { Query } from "../client/link";
import { offlineMs } from "../editor/indicator";
import { inNextLull } from "../editor/lull";
import { type Change, countUnits, growth, snap } from "../sync/change";
import { movePosition, type Range, touches } from "../sync/positions";
import { blindManner, general, type Stated } from "../sync/statement";
import type { TextView } from "../view/text-view";
import { StructureExcerpt } from "./excerpt";

/** How much is held beyond what is drawn. More is asked for when less than a third of that is left. */
const marginUnits = 12_000;
const beyondAnyText = 2 ** 30;
export const pageParagraphs = 5000;
/** The least time between two questions: after a change of structure or of the paragraphs, and after a change of words. */
export const urgentMs = 300;
const routineMs = 2000;

/** Something that the person does. It is worked out on the excerpt as it was just then, though perhaps later. */
export interface Job {
  /** Its sorted changes to the text, which the view has yet to make. */
  changes: readonly Change[];
  /** What the excerpt has to cover. It is fetched if need be. */
  needs?: Range;
  /** What else has to arrive first. */
  awaits?: Promise<unknown>;
  /** Makes the changes in the excerpt, and applies and gives the statements about the result. If it cannot, it does nothing. */
  plan(excerpt: StructureExcerpt): Stated[] | undefined;
  /** What the draft gets while it waits, in case the page is closed first. Its statements must be able to follow these. */
  meanwhile?(): Stated[];
}

/** A question that is on its way. Its answer will be of the view as it was when that was asked. */
interface Question {
  /** What has happened to the view since, for the answer to go through. */
  since: ((excerpt: StructureExcerpt) => void)[];
  /** The jobs that wait for it, each with the changes that came after it and, in the end, its statements. */
  jobs?: { job: Job; later: Change[]; statements?: Stated[] }[];
  /** One of those has changed the excerpt's text, so the excerpt has only guessed what is there. */
  isNear?: boolean;
}

const blind = [general(blindManner)];

/** Keeps the structure of the text around the screen, by asking the cluster when it may have changed. */
export class StructureFeed {
  /** Counts the changes that may have renumbered clauses. */
  renumberings = 0;
  /** Of the links, fields and comments that have been in any excerpt, by ID. */
  readonly kinds = new Map<string, string>();
  excerpt = new StructureExcerpt(this.kinds);

  /** How long after the last question the next is due. */
  private dueMs = 0;
  private askedAt = -Infinity;
  private busy = false;
  private question?: Question;
  /** Settles once no job waits. */
  private jobsDone: Promise<unknown> = Promise.resolve();
  /** Ranges that move with the text while their structure is on its way. */
  private wanted = new Set<Range>();

  constructor(
    private view: TextView,
    private session: Session,
    /** Whether the document is known to have structure. If not, typing cannot change any. */
    private hasStructure: () => boolean,
  ) {}

  /** Takes in changes that the person did not make, each to the result of the one before. */
  follow(changes: readonly Change[]): void {
    const { range } = this.excerpt;
    const near = this.hasStructure() ? changes.filter((change) => change.from <= range.to && change.to >= range.from) : [];
    if (near.length > 0) this.askWithin(near.some((change) => this.excerpt.objectsOn(change).length > 0) ? urgentMs : routineMs);
    this.moveAlong(changes);
    this.everywhere((excerpt) => excerpt.follow(changes));
  }

  /**
   * Does a job, and gives what to call once the session has its changes. If the job has to wait for an answer, so do all
   * later ones that may depend on it, and nothing is sent meanwhile. So the slice of a distant range is fetched before its deletion is sent.
   */
  run(job: Job): () => void {
    const { session } = this;
    const changes = job.changes.toReversed();
    const lacks = !!job.awaits || (!!job.needs && !this.excerpt.covers(job.needs));
    if (lacks && !this.question?.jobs) this.jobsDone = this.askForJobs(job.needs);
    this.moveAlong(changes);
    if (this.question?.jobs && (lacks || this.question.isNear || !changes.every((change) => this.excerpt.covers(change)))) {
      this.question.isNear ||= changes.some((change) => touches(change, this.excerpt.range));
      const waiting: NonNullable<Question["jobs"]>[number] = { job, later: [] };
      this.question.jobs.push(waiting);
      this.question.since.push((excerpt) => (waiting.statements = job.plan(excerpt)) ?? excerpt.follow(changes));
      this.excerpt.follow(changes);
      const meanwhile = job.meanwhile?.() ?? [];
      return () => session.state(meanwhile);
    }
    const statements = job.plan(this.excerpt);
    if (statements) this.question?.since.push((excerpt) => replay(excerpt, changes, statements));
    else this.everywhere((excerpt) => excerpt.follow(changes));
    return () => void ((statements || this.hasStructure()) && session.state(statements ?? blind));
  }

  /** Makes statements that need nothing of the excerpt. */
  state(statements: Stated[]): void {
    const waits = this.question?.isNear;
    // They are said again behind the keys that wait, whose own statements would undo them. An operation is on no such character.
    const planned = statements.filter(({ statement }) => !waits || statement.is !== "operation");
    const plan = (excerpt: StructureExcerpt) => (replay(excerpt, [], statements), planned);
    if (waits) plan(this.excerpt);
    this.run({ changes: [], plan, meanwhile: () => statements })();
  }

  /** The stream does not say what a deletion took, so any deletion may have taken a clause. */
  heard({ edits }: Pick<ChangeEvent, "edits">): void {
    for (const edit of edits) {
      const { patches } = edit;
      const structure = edit.structure || isCatchUp(edit);
      const splits = this.hasStructure() && patches?.some((patch) => patch.insert?.includes("\n"));
      const isOwn = edit.id?.startsWith(`${this.session.sync.writer}:`);
      const deletes = this.hasStructure() && patches?.some((patch) => patch.delete);
      if (structure || splits || edit.comments) this.askWithin(urgentMs);
      else if (deletes || (isOwn && this.hasStructure())) this.askWithin(routineMs);
      if (structure || splits || deletes) this.renumberings++;
    }
  }

  askWithin(ms: number): void {
    this.dueMs = Math.min(this.dueMs, ms);
  }

  /** Forgets what was tied to positions in a text that has been replaced. */
  startOver(): void {
    this.question = undefined;
    this.excerpt = Object.assign(new StructureExcerpt(this.kinds), { structured: this.excerpt.structured });
    this.session.sync.stating = false;
    this.askWithin(0);
  }

  /** Asks again if that is due, and draws the answer. */
  async refresh(): Promise<void> {
    const isDue = !this.excerpt.covers(this.around(marginUnits / 3)) || performance.now() - this.askedAt >= this.dueMs;
    if (this.busy || this.question || !isDue) return;
    this.busy = true;
    this.askedAt = performance.now();
    this.dueMs = Infinity;
    // The viewport has all that is known of a table's row. If that is cut off, the row's end may be any way off.
    const { from, to } = this.view.viewport;
    const isCutOff = !this.excerpt.covers(this.around(1));
    const loaded = await this.load(this.around(Math.max(marginUnits, isCutOff ? to - from : 0)), { since: [] });
    if (!loaded) this.askWithin(0);
    setTimeout(() => (this.busy = false), loaded || this.question ? 0 : 1000);
  }

  /** Calls `use` once the excerpt has a range, wherever that is and however long. Reports whether it could. */
  async withRange(range: Range, use: (excerpt: StructureExcerpt, range: Range) => void): Promise<boolean> {
    const wanted = { from: range.from, to: range.to };
    if (this.question?.isNear || !this.excerpt.covers(wanted)) {
      this.wanted.add(wanted);
      while (this.question?.jobs && this.session.silentMs < offlineMs) await Promise.race([this.jobsDone, pause(urgentMs)]);
      const loaded = !this.question?.jobs && (this.excerpt.covers(wanted) || (await this.load(this.besides(wanted), { since: [] })));
      this.wanted.delete(wanted);
      if (!loaded || !this.excerpt.covers(wanted)) return false;
    }
    use(this.excerpt, wanted);
    return true;
  }

  /** An excerpt of the whole text, for a caller that cannot wait. `ask` gives the answers at the view's version, or nothing. */
  wholeNow(ask: (route: string, query: Query) => unknown): StructureExcerpt | undefined {
    const { sync } = this.session;
    const [position, unsent] = [sync.positionsAt(sync.version), sync.unsent()];
    if (!position || this.question?.jobs) return undefined;
    const requests = requestsFor({ from: 0, to: beyondAnyText });
    let request = requests.next();
    for (let answer; !request.done; request = requests.next(answer))
      if (!(answer = ask(request.value.route, request.value.query))) return undefined;
    const { pages, slice } = request.value;
    const excerpt = new StructureExcerpt(new Map(Object.entries(slice.kinds ?? {}))).load(pages, slice, 0);
    replay(excerpt, unsent.changes.toReversed(), unsent.statements);
    excerpt.loadExtents(pages, position, (offset) => this.behindUnsaved(position, offset));
    return excerpt;
  }

  private everywhere(change: (excerpt: StructureExcerpt) => void): void {
    change(this.excerpt);
    this.question?.since.push(change);
  }

  private moveAlong(changes: readonly Change[]): void {
    for (const { later } of this.question?.jobs ?? []) for (const change of changes) later.push(change);
    for (const wanted of this.wanted)
      [wanted.from, wanted.to] = [movePosition(wanted.from, changes, -1), movePosition(wanted.to, changes, 1)];
  }

  private around(margin: number): Range {
    const { viewport, text } = this.view;
    return { from: Math.max(0, viewport.from - margin), to: Math.min(text.length, viewport.to + margin) };
  }

  /** A range that also has what is around the screen. The next answer will be short again. */
  private besides(range?: Range): Range {
    const near = this.around(marginUnits);
    this.askWithin(routineMs);
    const { from, to } = range ?? near;
    return { from: Math.max(0, Math.min(near.from, from - 1)), to: Math.min(this.view.text.length, Math.max(near.to, to + 1)) };
  }

  private async askForJobs(range?: Range): Promise<void> {
    const { session } = this;
    const question: Required<Question> = { since: [], jobs: [], isNear: false };
    session.sync.stating = true;
    await this.load(this.besides(range), question, () => {
      session.sync.stating = false;
      session.state(question.jobs.flatMap(({ statements = blind, later }) => statements.flatMap((stated) => moved(stated, later))));
    });
  }

  /** Replaces the excerpt, unless a later question takes the place of this one. Jobs wait for their answer for as long as it takes. */
  private async load(range: Range, question: Question, ended = () => {}): Promise<boolean> {
    const { sync } = this.session;
    const [version, unsent, shared] = [sync.version, sync.unsent(), sync.toShared(range.from)];
    // An unsaved deletion of the last LF has joined paragraphs to the text that lie beyond its end's offset.
    const offsets = { from: sync.toOffset(range.from), to: range.to < this.view.text.length ? sync.toOffset(range.to) : beyondAnyText };
    this.question = question;
    const answer = await this.fetch(version, offsets, !!question.jobs).catch(() => undefined);
    for (let i = 0; i < (question.jobs?.length ?? 0); i++) await question.jobs![i].job.awaits;
    const isFirst = this.excerpt.paragraphs.length === 0; // The page may be waiting for it, to open.
    if (!question.jobs && !isFirst) await new Promise<void>(inNextLull);
    if (this.question !== question) return false;
    this.question = undefined;
    const position = sync.positionsAt(version);
    if (!answer || (!position && !question.jobs)) return (ended(), false);

    const { pages, slice } = answer;
    for (const [id, kind] of Object.entries(slice.kinds ?? {})) this.kinds.set(id, kind);
    const start = shared - countUnits(slice.text, offsets.from - pages[0].paragraphs![0].from);
    const excerpt = new StructureExcerpt(this.kinds).load(pages, slice, start);
    replay(excerpt, unsent.changes.toReversed(), unsent.statements);
    for (const happening of question.since) happening(excerpt);
    if (position) excerpt.loadExtents(pages, position, (offset) => this.behindUnsaved(position, offset));
    excerpt.structured ||= this.excerpt.structured;
    this.excerpt = excerpt;
    ended();
    this.view.redraw();
    return true;
  }

  /** The position of the character at an offset. `position` gives that of any unsaved text before it. */
  private behindUnsaved(position: (offset: number) => number, offset: number): number {
    const [before, next] = [position(offset), position(offset + 1)];
    return next - before <= 1 ? before : before + snap(this.view.text.slice(before, next), next - before - 1);
  }

  private async fetch(at: string, range: Range, insists: boolean): Promise<Fetched> {
    const { client, doc } = this.session;
    const requests = requestsFor(range);
    let request = requests.next();
    while (!request.done) {
      const [path, call] = [`/v1/docs/${doc}/${request.value.route}`, { query: { at, ...request.value.query } }];
      request = requests.next(await (insists ? client.call(path, call) : client.link.json(path, call)));
    }
    return request.value;
  }
}

interface Fetched {
  pages: Structure[];
  slice: Slice;
}

/** Yields each request that the structure of a range takes, and is given its answer. */
function* requestsFor({ from, to }: Range): Generator<{ route: string; query: Query }, Fetched, unknown> {
  const [pages, slices]: [Structure[], Slice[]] = [[], []];
  for (let next: number | undefined = from; next !== undefined; next = pages.at(-1)!.next) {
    const page = (yield { route: "structure", query: { from: next, to, limit: pageParagraphs } }) as Structure;
    const paragraphs = page.paragraphs!;
    const whole = { from: paragraphs[0].from, to: Math.min(paragraphs.at(-1)!.to + 1, page.length) };
    slices.push(((yield { route: "slice", query: whole }) as { slice: Slice }).slice);
    pages.push(page);
  }
  return { pages, slice: joined(slices) };
}

/** Makes the person's changes, each to the result of the one before, just as they were stated. */
function replay(excerpt: StructureExcerpt, changes: readonly Change[], statements: readonly Stated[]): void {
  for (const change of changes) excerpt.replace(change);
  for (const stated of statements) excerpt.apply(stated);
}

/** A statement on those of its characters that some changes leave. */
function moved(stated: Stated, changes: readonly Change[]): Stated[] {
  let parts = [stated];
  for (const change of stated.from < stated.to ? changes : []) {
    parts = parts.flatMap((part) => {
      const behind = { ...part, from: Math.max(part.from, change.to) + growth(change), to: part.to + growth(change) };
      return [{ ...part, to: Math.min(part.to, change.from) }, behind].filter(({ from, to }) => from < to);
    });
  }
  return parts;
}

/** Consecutive slices as one. */
function joined(slices: Slice[]): Slice {
  if (slices.length === 1) return slices[0];
  const lengths = slices.map(({ runs = [] }) => runs.reduce((sum, { length }) => sum + length, 0));
  const startOf = (i: number) => lengths.slice(0, i).reduce((sum, length) => sum + length, 0);
  return {
    text: slices.map(({ text }) => text).join(""),
    runs: slices.flatMap(({ runs = [] }) => runs),
    paragraphs: slices.flatMap(({ paragraphs = [] }) => paragraphs),
    last: slices.at(-1)!.last,
    objects: slices.flatMap(({ objects = [] }, i) => objects.map((object) => ({ ...object, at: object.at + startOf(i) }))),
    kinds: Object.assign({}, ...slices.map(({ kinds }) => kinds)),
  };
}
