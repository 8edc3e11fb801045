import assert from "node:assert/strict";
import type { Browser } from "playwright-core";
import { pause } from "../../src/client/client";
import type { Random } from "../../test/model";
import { eventually, Person } from "../person";
import { type Ledger, lettersOf } from "./ledger";
import { installWitness } from "./witness";

type Act = () => Promise<void>;

/** How long she waits for "Saved" when nothing depends on her seeing it. */
const glanceMs = 2500;

/** A person who does one thing after another at random, in two tabs, and tells the ledger. */
export class Typist {
  private tabs: Person[] = [];
  /** What she has put in since a page last said that all was saved. */
  private unconfirmed = "";
  /** All that she has put in, which undo may take out. */
  private own = "";

  private constructor(
    readonly name: string,
    private first: Person,
    private url: string,
    private random: Random,
    private ledger: Ledger,
  ) {}

  static async arrive(browser: Browser, name: string, proxyURL: string, url: string, random: Random, ledger: Ledger): Promise<Typist> {
    const person = await Person.arrive(browser, name, proxyURL);
    await person.computer.addInitScript(installWitness);
    const typist = new Typist(name, person, url, random, ledger);
    await typist.openTabs(person);
    return typist;
  }

  /**
   * Errors in her pages. Firefox reports each request that fails as one, and has some in its own page about a failure.
   * A wiped node refuses other nodes' pages until it has heard of those nodes.
   * A node that has just been wiped may serve a page that is not allowed to call the others.
   */
  get troubles(): string[] {
    return this.first.troubles.filter(
      (trouble) => !/^dialog|CORS request did not succeed|missing\). Status code: 403|about:neterror|connect-src/.test(trouble),
    );
  }

  /** Does everything that she can do, in a random order. */
  async work(): Promise<void> {
    const acts = this.acts();
    while (acts.length > 0) {
      await acts.splice(this.random.below(acts.length), 1)[0]();
      await this.glance();
      await pause(this.random.below(300));
    }
  }

  /** Waits until both tabs say that all is saved. */
  async finish(): Promise<void> {
    await eventually(async () => {
      for (let i = 0; i < this.tabs.length; i++) {
        await this.switchTab();
        assert.ok(await this.glance(), `${this.name}'s page says "${await this.page.textContent(".indicator")}"`);
      }
    });
  }

  async assertShows(text: string): Promise<void> {
    const lines = text.split("\n").filter((line) => line !== "");
    for (let i = 0; i < this.tabs.length; i++) {
      await this.switchTab();
      assert.deepEqual(await this.page.evaluate(() => witness.lines()), lines);
    }
  }

  private get page() {
    return this.tabs[0].page;
  }

  private get inChromium(): boolean {
    return this.first.computer.browser()!.browserType().name() === "chromium";
  }

  private acts(): Act[] {
    const times = (count: number, act: Act) => Array<Act>(count).fill(act);
    // Only Chromium lets a test drive an input method.
    const composes = this.inChromium;
    return [
      ...times(3, () => this.select(0).then(() => this.type())),
      ...times(2, () => this.selectSome().then(() => this.type())),
      ...times(2, () => this.selectSome().then(() => this.erase(1))),
      ...times(2, () => this.select(0).then(() => this.erase(1 + this.random.below(3)))),
      ...times(composes ? 2 : 0, () => this.select(0).then(() => this.compose())),
      ...times(composes ? 1 : 0, () => this.selectSome().then(() => this.compose())),
      ...times(2, () => this.cutAndPaste()),
      ...times(2, () => this.undo()),
      ...times(2, () => this.suggest()),
      ...times(2, () => this.changeTable()),
      ...times(2, () => this.switchTab()),
      () => this.select(0).then(() => this.press("Enter")),
      () => this.selectSome().then(() => this.press("Control+b")),
      () => this.reload(),
      () => this.closeTab(),
      () => this.crash(),
    ];
  }

  private tell(step: string): void {
    this.ledger.tell(`${this.name} ${step}`);
  }

  private place(): number {
    return this.random.below(1000) / 1000;
  }

  private async select(count: number): Promise<void> {
    const select = ([place, count]: number[]) => ({ chosen: witness.select(place, count), ...witness.testify() });
    const { chosen, aimedLate } = await this.page.evaluate(select, [this.place(), count]);
    if (chosen !== "") this.tell(`selects ${chosen}`);
    this.ledger.choose(this.name, chosen);
    this.ledger.aimLate(this.name, aimedLate);
  }

  /** She pauses over a selection, which gives others time to write in it. */
  private async selectSome(): Promise<void> {
    await this.select(2 + this.random.below(14));
    await pause(this.random.below(1200));
  }

  private async press(...keys: string[]): Promise<void> {
    this.tell(`presses ${keys.join(", ")}`);
    await this.tabs[0].press(...keys);
  }

  /** A key that the page never drew went elsewhere: the editor gives up the focus when it starts over. */
  private async noteWritten(letters: string): Promise<void> {
    this.own += letters;
    this.unconfirmed += await this.page.evaluate((some) => witness.drawn(some), letters);
  }

  private async type(): Promise<void> {
    const word = this.ledger.fresh(2 + this.random.below(5));
    this.tell(`types ${word}`);
    // For a letter that no US key has, Firefox's driver would rewrite the page's elements, as no keyboard does.
    if (this.inChromium) await this.tabs[0].type(word);
    else for (const letter of word) await this.page.evaluate((key) => witness.input(key), letter);
    await this.noteWritten(word);
  }

  private async compose(): Promise<void> {
    const word = this.ledger.fresh(1 + this.random.below(2));
    this.tell(`composes ${word}`);
    const input = await this.first.computer.newCDPSession(this.page);
    for (const text of ["k", "ka"]) {
      await input.send("Input.imeSetComposition", { text, selectionStart: text.length, selectionEnd: text.length });
      await pause(this.random.below(300));
    }
    await input.send("Input.insertText", { text: word });
    await input.detach();
    await this.noteWritten(word);
    // Nothing is drawn afresh until the editor has seen the composition end.
    await this.page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 100)));
  }

  private async erase(times: number): Promise<void> {
    await this.press(...Array<string>(times).fill(this.random.oneIn(2) ? "Backspace" : "Delete"));
    const { aimedAt, aimedLate } = await this.page.evaluate(() => witness.testify());
    if (aimedAt !== "") this.tell(`aimed at ${aimedAt}`);
    this.ledger.choose(this.name, aimedAt);
    this.ledger.aimLate(this.name, aimedLate);
  }

  private async cutAndPaste(): Promise<void> {
    await this.selectSome();
    await this.press("Control+x");
    const { clipboard } = await this.page.evaluate(() => witness.testify());
    await this.select(0);
    this.tell(`pastes ${JSON.stringify(clipboard)}`);
    this.ledger.putAgain(clipboard);
    await this.tabs[0].paste({ "text/plain": clipboard });
    const shown = (await this.page.evaluate(() => witness.lines())).join("");
    await this.noteWritten(
      lettersOf(clipboard)
        .filter((letter) => shown.includes(letter))
        .join(""),
    );
  }

  private async undo(): Promise<void> {
    await this.select(0);
    for (const key of ["Control+z", "Control+z", "Control+y"].slice(0, 1 + this.random.below(3))) {
      await this.press(key);
      const { undone, restored } = await this.page.evaluate(() => witness.testify());
      this.tell(`took out ${undone || "nothing"}, and brought back ${restored || "nothing"}`);
      const isHers = (letter: string) => this.own.includes(letter) || this.ledger.hasChosen(this.name, letter);
      assert.ok(lettersOf(undone + restored).every(isHers), `${this.name}'s undo touched someone else's letters`);
      this.ledger.choose(this.name, undone);
      this.ledger.putAgain(restored);
      await this.noteWritten(restored);
    }
  }

  private async suggest(): Promise<void> {
    await (this.random.oneIn(2) ? this.select(0) : this.selectSome());
    await this.setMode(true);
    await this.type();
    await this.setMode(false);
  }

  /** By its button, since a key is lost while the editor lacks the focus. */
  private async setMode(suggesting: boolean): Promise<void> {
    this.tell(suggesting ? "starts suggesting" : "stops suggesting");
    await this.page.dispatchEvent(`.mode[aria-pressed="${!suggesting}"]`, "click");
  }

  private async changeTable(): Promise<void> {
    const command = this.random.oneIn(2) ? "Delete the row" : "Insert a row below";
    const row = await this.page.evaluate(([place, command]) => witness.commandTable(place, command), [this.place(), command] as const);
    this.tell(`chooses "${command}" at ${row || "no letters"}`);
    if (command === "Delete the row") this.ledger.choose(this.name, row);
  }

  private async switchTab(): Promise<void> {
    this.tell("goes to the other tab");
    this.tabs.reverse();
    await this.page.bringToFront();
  }

  private async reload(): Promise<void> {
    await this.select(0);
    await this.type();
    this.tell("reloads");
    await this.load(this.tabs[0]);
  }

  private async closeTab(): Promise<void> {
    await this.select(0);
    await this.type();
    this.tell("closes the tab");
    await this.page.close();
    this.tabs[0] = await this.load(await this.first.newTab());
  }

  /** A browser writes its storage late, so a crash brings back an older one. What was not yet saved may be lost. */
  private async crash(): Promise<void> {
    await this.select(0);
    await this.type();
    const onDisk = await this.page.evaluate(() => ({ ...localStorage }));
    await this.type();
    for (const deadline = Date.now() + this.random.below(glanceMs); Date.now() < deadline && !(await this.glance());) await pause(50);
    this.tell(`crashes with ${this.unconfirmed || "nothing"} unsaved, and ${JSON.stringify(onDisk)} on the disk`);
    this.unconfirmed = "";
    const next = await this.first.newTab();
    await Promise.all(this.tabs.map(({ page }) => page.close()));
    await eventually(() => next.page.goto(new URL("/healthz", this.url).href));
    await next.page.evaluate((items) => (localStorage.clear(), void Object.assign(localStorage, items)), onDisk);
    await this.openTabs(next);
  }

  private async openTabs(tab: Person): Promise<void> {
    const other = await this.load(tab);
    this.tabs = [await this.load(await tab.newTab()), other];
  }

  /** Her network or her node may be down, so she tries until the page comes. */
  private async load(tab: Person): Promise<Person> {
    await eventually(() => tab.page.goto(this.url));
    await tab.page.bringToFront();
    await eventually(() =>
      tab.page.waitForSelector(".ProseMirror p", { timeout: 20_000 }).catch(async (error) => {
        await tab.page.goto(this.url);
        throw error;
      }),
    );
    return tab;
  }

  /** Discards what the page shows as not saved, and reports whether it says that all is. */
  private async glance(): Promise<boolean> {
    const { discarded, saved } = await this.page.evaluate(() => {
      const cards = [...document.querySelectorAll(".set-aside .card, .unsent .card:has(.complaint)")];
      const discarded = cards.map((card) => card.querySelector("dd:last-of-type")!.textContent).join();
      for (const card of cards) [...card.querySelectorAll("button")].at(-1)!.click();
      // The bar learns of another tab's draft a moment late.
      const stored = Object.keys(localStorage).some((key) => key.startsWith("draft "));
      return { discarded, saved: !stored && !!document.querySelector(`.indicator[data-state="saved"]`) };
    });
    if (discarded !== "") this.tell(`discards ${JSON.stringify(discarded)}`);
    this.unconfirmed = [...this.unconfirmed].filter((letter) => !discarded.includes(letter)).join("");
    if (!saved) return false;
    if (this.unconfirmed !== "") this.tell(`sees that ${this.unconfirmed} is saved`);
    this.ledger.noteSaved(this.unconfirmed);
    this.unconfirmed = "";
    return true;
  }
}
