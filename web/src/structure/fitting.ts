// Fits what is pasted to its new place. What has been cut is moved, with its IDs. Whatever is still in the text is copied.

import type { Clip } from "../sync/clip";
import type { Range } from "../sync/positions";
import { type Anchored, type Character, type Mark, rangePrefix, rangesOf, withValues } from "../sync/statement";
import { tell } from "../ui/frame";
import { plural } from "../ui/words";
import { copyOf, isRemark, newID, restyled, withProps, withSetting } from "./characters";
import { isShown, type StructureExcerpt } from "./excerpt";
import type { Looks } from "./looks";
import { type Container, downTo, encodePath, innermost, isSameContainer, type Path, pathOf, renamed, sharedDepth } from "./path";

const names: Record<string, string> = {
  simple_field: "field",
  field: "field",
  control: "form field",
  text_box: "text box",
  page_break: "page break",
};

/** Word allows eight tables within each other. */
const longestPath = 24;

/** Whether a clip is rows of the table at whose row's start it is pasted. */
export function areOwnRows(paths: Path[], excerpt: StructureExcerpt, at: number): boolean {
  const [here, earlier] = [at, at - 1].map((position) => pathOf(excerpt.paragraphAt(position)?.props ?? {}));
  const [table, depth] = [innermost(here, "table"), sharedDepth(paths)];
  const startsRow = excerpt.isLineStart(at) && !isSameContainer(innermost(here, "row"), innermost(earlier, "row"));
  return !!table && startsRow && paths.every((path) => isSameContainer(path[depth], table));
}

/** Tells the person how many things of each kind a paste could not bring. */
export function reportDropped(counts: [string, number][]): void {
  if (counts.length > 0) tell(`The words were pasted, but not ${counts.map(([kind, count]) => plural(count, kind)).join(", ")}.`);
}

/** It is for one paste. */
export class Fitting {
  /** What each object and range is called here, or "" if it cannot be brought. */
  private ids = new Map<string, string>();
  private copies: Record<string, string> = {};
  private dropped = new Map<string, number>();

  constructor(
    private absent: Set<string>,
    private kinds: Map<string, string>,
    private looks: Looks,
  ) {}

  /** `host` is the paragraph that it is put in. */
  fit(clip: Clip, excerpt: StructureExcerpt, { from, to }: Range, host: Mark): Character[] {
    const [before, behind] = [excerpt.at(from - 1)?.look ?? {}, excerpt.at(to)?.look ?? {}];
    const around = Object.fromEntries(
      rangesOf(before).flatMap((id) =>
        behind[rangePrefix + id] && !isRemark(this.kinds.get(id)) ? [[rangePrefix + id, before[rangePrefix + id]]] : [],
      ),
    );
    const marks = this.fitMarks(clip, excerpt, from, host);
    return restyled(clip.characters!, (character) => {
      const copies = (this.copies = { ...character.copies });
      const look = { ...character.look, ...(clip.isForeign && { def: "" }) } as Record<string, string>;
      if (clip.isForeign && look.style && !this.looks.has(look.style)) look.style = "";
      for (const id of rangesOf(character.look)) {
        const isBeside = !clip.isForeign && !!(before[rangePrefix + id] || behind[rangePrefix + id]);
        const [tag, name] = [
          look[rangePrefix + id],
          isBeside ? id : this.nameOf(id, clip.kinds?.[id] ?? this.kinds.get(id) ?? "", clip, true),
        ];
        look[rangePrefix + id] = "";
        if (name) look[rangePrefix + name] = tag;
      }
      const objects = character.objects?.flatMap((object) => this.fitObject(object, clip));
      return {
        look: withValues(look, around),
        mark: character.mark && marks.get(character.mark),
        objects: objects?.length ? objects : undefined,
        copies: Object.keys(copies).length > 0 ? copies : undefined,
      };
    });
  }

  /** The mark of a clause whose words alone are pasted, if they were cut. It takes the place of an empty line's. */
  fitMark(mark: Mark, host: Mark): Mark | undefined {
    return this.absent.has(mark.ids[0]) ? moved(mark, pathOf(host.props)) : undefined;
  }

  report(): void {
    reportDropped([...this.dropped]);
  }

  /** Lines that came from one cell lie directly in the host's. Any table lies within that. */
  private fitMarks(clip: Clip, excerpt: StructureExcerpt, at: number, host: Mark): Map<Mark, Mark> {
    for (const [kind, count] of Object.entries(clip.dropped ?? {})) this.drop(kind, count);
    const marks = clip.characters!.flatMap(({ mark }) => (mark ? [mark] : []));
    if (marks.length === 0) return new Map();
    const paths = marks.map(({ props }) => pathOf(props));
    const isMoved = (mark: Mark) => !clip.isForeign && (clip.isAbsent || this.absent.has(mark.ids[0]));
    const areRows = !clip.isForeign && areOwnRows(paths, excerpt, at);
    const into = areRows ? downTo(pathOf(host.props), "table") : pathOf(host.props);
    const depth = sharedDepth(paths) + Number(areRows);
    const isCopy = !marks.every(isMoved);
    const copies = new Map<bigint, Container>();
    const copied = (step: Container) => {
      if (!copies.has(step.id)) copies.set(step.id, { ...renamed(step), ...(clip.isForeign && { definition: 0n }) });
      return copies.get(step.id)!;
    };
    return new Map(
      marks.map((mark, i) => {
        const steps = paths[i].slice(depth);
        const own = isCopy ? steps.filter(({ kind }) => kind !== "wrapper").map(copied) : steps;
        const fits = into.length + own.length <= longestPath;
        if (!fits) this.drop("cell");
        const path = fits ? [...into, ...own] : into;
        if (isMoved(mark)) return [mark, moved(mark, path)];
        const copy = { ...copyOf(mark), like: host.like ?? host.ids[0], settings: undefined };
        return [mark, withProps(copy, { in: encodePath(path), ...(clip.isForeign && this.localProps(mark, host)) })];
      }),
    );
  }

  /** Another document's definitions, styles and lists mean nothing here. Its clauses are numbered with those that they join. */
  private localProps({ props }: Mark, host: Mark): Record<string, string> {
    const isBuiltIn = /^(none|(legal|decimal|bullet)(:.*)?)$/.test(props.list ?? "none");
    const joined = /\d/.test(host.label ?? "") ? this.looks.paragraphFormat(host.format).list : undefined;
    const style = this.looks.localStyle(props.style);
    if (props.style && !style) this.drop("paragraph style");
    return { def: "", style: style ?? "", ...(!isBuiltIn && { list: joined ?? "legal" }) };
  }

  private fitObject(object: Anchored, clip: Clip): Anchored[] {
    if (clip.isForeign && object.holds) return [{ ...object, id: newID() }];
    const id = this.nameOf(object.id, object.kind, clip, isShown(object));
    return id ? [{ ...object, id }] : [];
  }

  /** A document has each bookmark and each comment only once. */
  private nameOf(id: string, kind: string, clip: Clip, canBeCopied: boolean): string {
    if (!this.ids.has(id)) {
      const isMoved = !clip.isForeign && (clip.isAbsent || this.absent.has(id));
      const name = isMoved ? id : !clip.isForeign && canBeCopied && !isRemark(kind) ? newID() : "";
      if (!name && canBeCopied && kind !== "wrapper" && kind !== "suggestion") this.drop(names[kind] ?? (kind || "field"));
      if (name) this.kinds.set(name, kind);
      this.ids.set(id, name);
    }
    const name = this.ids.get(id)!;
    if (name && name !== id) this.copies[name] = this.copies[id] ?? id;
    return name;
  }

  private drop(kind: string, count = 1): void {
    this.dropped.set(kind, (this.dropped.get(kind) ?? 0) + count);
  }
}

/** Whatever has been set under a mark's ID holds, so its new place is set there too. */
export function moved(mark: Mark, path: Path): Mark {
  const [was, set] = [mark.props.in ?? "", encodePath(path)];
  return was === set ? mark : withSetting(mark, { set: { in: set }, was: { in: was } });
}
