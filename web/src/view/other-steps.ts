// Undo goes back through all that the person has done, in order. Some of that is not in the text's history: a decision, a comment,
// a suggestion. Undo never passes such a step without saying so, or it would take back an earlier one in its place.

import { mostSteps } from "./history";

export interface OtherStep {
  /** What they did, to follow "Your last step was to", such as "accept a suggestion". */
  what: string;
  /** For a suggestion, which suggest mode can undo: whether it has not been taken back. */
  stands?(): boolean;
}

interface Noted extends OtherStep {
  /** The time of the text's history when it was taken. */
  time: number;
  /** The person has been told that it cannot be undone here. */
  isPassed?: boolean;
}

const again = "Undo again to go on to the step before.";

/** Each question is given the time of the step that the text's history would undo, or 0. It answers with what to tell the person instead. */
export class OtherSteps {
  private steps: Noted[] = [];
  /** The steps of the text up to this time have been passed in suggest mode. */
  private passedTime = 0;

  /** Returns the way to take it off again. */
  add(step: OtherStep, time: number): () => void {
    const noted = { ...step, time };
    this.steps = [...this.steps, noted].slice(-2 * mostSteps);
    return () => (this.steps = this.steps.filter((other) => other !== noted));
  }

  /** For a key that repeats: a run of them is one step. */
  addOnce(step: OtherStep, time: number): void {
    const last = this.steps.at(-1);
    if (last?.what !== step.what || last.time !== time || last.isPassed) this.add(step, time);
  }

  /** The text's history begins again, at time 0. */
  startOver(): void {
    for (const step of this.steps) step.time = 0;
    this.passedTime = 0;
  }

  beforeUndoInText(textTime: number): string | undefined {
    const last = this.steps.findLast(({ isPassed, stands }) => !isPassed && (stands?.() ?? true));
    return last && last.time >= textTime ? pass(last) : undefined;
  }

  beforeUndoOfSuggestion(textTime: number): string | undefined {
    const last = this.steps.findLast(({ isPassed, stands }) => stands?.() ?? !isPassed);
    if (textTime > (last?.time ?? 0) && (textTime > this.passedTime || !last)) {
      this.passedTime = textTime;
      return `Your last step changed the text itself. Turn Suggest off to undo it.${last ? ` ${again}` : ""}`;
    }
    return last && !last.stands ? pass(last) : undefined;
  }
}

function pass(step: Noted): string {
  step.isPassed = true;
  return `Your last step was to ${step.what}, ${step.stands ? "which can be undone only while Suggest is on" : "which cannot be undone"}. ${again}`;
}
