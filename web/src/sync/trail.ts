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
  patchesSince(version: string): Patch[] | undefined {
    const i = this.events.findLastIndex((event) => event.version === version);
    if (i < 0) return undefined;
    // Taken from last to first, each of an edit's patches applies to the result of the one before.
    return this.events.slice(i + 1).flatMap((event) => event.edits.flatMap((edit) => edit.patches?.toReversed() ?? []));
  }

  since(version: string): ((offset: number) => number) | undefined {
    const steps = this.patchesSince(version)?.map((patch) => ({
      at: patch.at,
      deleted: patch.delete ?? 0,
      inserted: countPoints(patch.insert ?? ""),
    }));
    if (!steps) return undefined;
    return (offset) => {
      for (const { at, deleted, inserted } of steps) if (at < offset) offset += inserted - Math.min(deleted, offset - at);
      return offset;
    };
  }
}
