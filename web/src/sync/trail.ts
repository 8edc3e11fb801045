import type { ChangeEvent, Patch } from "../client/protocol";
import { countPoints } from "./change";

const kept = 2048;

/** The stream's recent changes, for carrying an offset at a recent version (a cursor, an author's passage) up to the newest. */
export class Trail {
  private events: ChangeEvent[];

  constructor(version: string) {
    this.events = [{ version, edits: [] }];
  }

  add(event: ChangeEvent): void {
    if (this.events.push(event) > 2 * kept) this.events.splice(0, kept);
  }

  /** Undefined if the stream did not pass through that version lately. */
  since(version: string): ((offset: number) => number) | undefined {
    const i = this.events.findLastIndex((event) => event.version === version);
    if (i < 0) return undefined;
    const edits = this.events.slice(i + 1).flatMap((event) => event.edits);
    return (offset) => edits.reduce((at, edit) => carry(at, edit.patches ?? []), offset);
  }
}

function carry(offset: number, patches: readonly Patch[]): number {
  let result = offset;
  for (const patch of patches) {
    if (patch.at >= offset) break;
    result += countPoints(patch.insert ?? "") - Math.min(patch.delete ?? 0, offset - patch.at);
  }
  return result;
}
