// What everyone did to a document, letter by letter, and whether the cluster agrees. No letter is typed twice.

import type { HistoryEntry } from "../../src/client";

const firstLetter = 0x4e00;

export const lettersOf = (text: string): string[] => text.match(/[\u4e00-\u9fff]/g) ?? [];

class Tally {
  private counts = new Map<string, number>();

  constructor(text = "") {
    this.add(text);
  }

  add(text: string): void {
    for (const letter of lettersOf(text)) this.counts.set(letter, this.of(letter) + 1);
  }

  of(letter: string): number {
    return this.counts.get(letter) ?? 0;
  }
}

/** What the cluster has at the end. `suggested` is the new words of the suggestions that are still listed. */
export interface Outcome {
  text: string;
  suggested: string;
  history: HistoryEntry[];
}

/** A paste or an undo puts a letter in again, so everything here is counted. */
export class Ledger {
  private made = "";
  private put = new Tally();
  private saved = new Tally();
  private chosen = new Map<string, Tally>();
  private aimedLate = new Map<string, string>();
  private steps: string[] = [];
  private started = Date.now();

  /** Letters that nobody has had, for the caller to put in. */
  fresh(count: number): string {
    const word = Array.from({ length: count }, (_, i) => String.fromCharCode(firstLetter + this.made.length + i)).join("");
    this.made += word;
    this.put.add(word);
    return word;
  }

  putAgain(letters: string): void {
    this.put.add(letters);
  }

  /** The page said that these were saved, or the cluster acknowledged them. */
  noteSaved(letters: string): void {
    this.saved.add(letters);
  }

  /** Someone saw these, and did what deletes them. */
  choose(author: string, letters: string): void {
    if (!this.chosen.has(author)) this.chosen.set(author, new Tally());
    this.chosen.get(author)!.add(letters);
  }

  /**
   * Someone had just seen these at the place that they then deleted. Their edit may repeat the deletion of such a letter,
   * once it has gone from the text, so this never excuses a loss. See journal/bugs/0.4/late-keys.md.
   */
  aimLate(author: string, letters: string): void {
    this.aimedLate.set(author, (this.aimedLate.get(author) ?? "") + letters);
  }

  hasChosen(author: string, letter: string): boolean {
    return !!this.chosen.get(author)?.of(letter);
  }

  tell(step: string): void {
    this.steps.push(`${((Date.now() - this.started) / 1000).toFixed(1)} s: ${step}`);
  }

  get story(): string {
    return this.steps.join("\n");
  }

  /** Every way in which the outcome breaks a promise. */
  judge({ text, suggested, history }: Outcome): string[] {
    const [present, waiting, inserted] = [new Tally(text), new Tally(suggested), new Tally()];
    const faults: string[] = [];
    const blame = (letters: string[], what: string) => letters.length > 0 && faults.push(`${letters.join("")} ${what}`);
    const gone = new Set<string>();
    for (const { id, author, patches } of history.toReversed()) {
      const [deleted, put] = [(patches ?? []).map((patch) => patch.deleted), (patches ?? []).map((patch) => patch.inserted)];
      inserted.add(put.join(""));
      const isLate = (letter: string) => gone.has(letter) && !!this.aimedLate.get(author)?.includes(letter);
      const unchosen = lettersOf(deleted.join("")).filter((letter) => !this.hasChosen(author, letter) && !isLate(letter));
      for (const letter of lettersOf(deleted.join(""))) gone.add(letter);
      for (const letter of lettersOf(put.join(""))) gone.delete(letter);
      blame(unchosen, `was deleted by ${id}, though ${author} never chose it`);
    }
    const timesChosen = (letter: string) => [...this.chosen.values()].reduce((sum, tally) => sum + tally.of(letter), 0);
    const isDoubled = (letter: string) => Math.max(inserted.of(letter), present.of(letter)) > this.put.of(letter);
    const isLost = (letter: string) => present.of(letter) + waiting.of(letter) < this.saved.of(letter) - timesChosen(letter);
    blame([...this.made].filter(isDoubled), "went in more often than anyone put it in");
    blame([...this.made].filter(isLost), "was saved, and is gone");
    return faults;
  }
}
