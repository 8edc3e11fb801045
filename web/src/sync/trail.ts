import type { ChangeEvent, Patch } from "../api/protocol";
import { countPoints } from "./change";

const kept = 2048;

/** Names a character by its offset at a version, or after so many of the next event's edits. */
export interface Origin {
  version: string;
  edits: number;
  offset: number;
}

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

  /** The first of some versions that the stream has passed through lately. */
  earliest(versions: string[]): string | undefined {
    const wanted = new Set(versions);
    return wanted.size === 0 ? undefined : this.events.find(({ version }) => wanted.has(version))?.version;
  }

  /** A character's offset at another version. Undefined if that lacks it, or if the stream did not pass through both lately. */
  offsetAt(version: string, origin: Origin): number | undefined {
    const indexes = [origin.version, version].map((one) => this.events.findLastIndex((event) => event.version === one));
    if (indexes.includes(-1)) return undefined;
    const first = Math.min(...indexes) + 1;
    const editsUpTo = (index: number) => this.events.slice(first, index + 1).flatMap((event) => event.edits);
    const [from, to] = [editsUpTo(indexes[0]).length + origin.edits, editsUpTo(indexes[1]).length];
    const between = editsUpTo(Math.max(indexes[0] + 1, indexes[1])).slice(Math.min(from, to), Math.max(from, to));
    const patches = between.flatMap((edit) => edit.patches?.toReversed() ?? []);
    let { offset } = origin;
    for (const { at, delete: deleted = 0, insert = "" } of from < to ? patches : patches.reverse()) {
      const [out, into] = from < to ? [deleted, countPoints(insert)] : [countPoints(insert), deleted];
      if (at <= offset && offset < at + out) return undefined;
      if (at <= offset) offset += into - out;
    }
    return offset;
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
