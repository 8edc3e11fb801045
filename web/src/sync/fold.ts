// Adds up the statements that keys have made.

import type { Anchored, Character, General, Manner, Mark, Setting, Statement } from "./statement";
import { lookWith } from "./statement";

export type Taken = Pick<Anchored, "id" | "text">;

/** What the statements on some characters come to. */
export interface Outcome {
  character?: Character;
  looks: Setting[];
  mark?: Mark;
  seen?: Mark;
  props: Setting[];
  puts: Anchored[];
  takes: Taken[];
}

/** Whether a plain edit says all that some keys have done. */
export function isPlainEdit(generals: readonly General[]): boolean {
  const manners = new Set(mannersOf(generals));
  manners.delete("blind");
  return manners.size === 0 || (manners.size === 1 && (manners.has("typed") || manners.has("deleted")));
}

export const mannersOf = (generals: readonly General[]): Manner[] => generals.flatMap((one) => (one.is === "manner" ? [one.manner] : []));

export function fold(statements: readonly Statement[] = []): Outcome {
  let outcome: Outcome = { looks: [], props: [], puts: [], takes: [] };
  for (const statement of statements) {
    const { character } = outcome;
    if (statement.is === "new") {
      const { mark, objects = [] } = statement.character;
      outcome = { character: statement.character, looks: [], mark, props: mark?.settings ?? [], puts: objects, takes: [] };
    } else if (statement.is === "look") {
      if (character) outcome.character = { ...character, look: lookWith(character.look, statement.setting) };
      else outcome.looks.push(statement.setting);
    } else if (statement.is === "props") {
      outcome.props = [...outcome.props, statement.setting];
    } else if (statement.is === "mark") {
      const seen = outcome.seen ?? outcome.props.reduceRight(beforeSetting, statement.seen);
      Object.assign(outcome, { mark: statement.mark, seen, props: statement.mark.settings ?? [] });
    } else if (statement.is === "put") {
      outcome.puts = [...outcome.puts, statement.object];
    } else if (statement.is === "take") {
      outcome.puts = outcome.puts.filter(({ id }) => id !== statement.id);
      outcome.takes.push(statement);
    }
  }
  return outcome;
}

/** A mark without an undo that the cluster has yet to hear of. It would take the difference for a colleague's formatting. */
function beforeSetting(mark: Mark, { set, was }: Setting): Mark {
  return was ? { ...mark, props: lookWith(mark.props, { set: was, was: set }) } : mark;
}
