/** How long an owner that has failed is passed over. */
const avoidMs = 10_000;

/** Remembers to which neighbour a node passes each document's edits, so that they can skip that hop. */
export class Owners {
  private shortcuts = new Map<string, { from: string; to: string }>();
  private failedAt: Map<string, number>;

  /** No other address is ever used, whatever a node says. */
  constructor(given: string[]) {
    this.failedAt = new Map(given.map((url) => [url.replace(/\/$/, ""), -Infinity]));
  }

  /** The owner to which the node in use would pass the document's edits, if it is worth going there. */
  behind(inUse: string, doc: string): string | undefined {
    const shortcut = this.shortcuts.get(doc);
    if (shortcut?.from !== inUse) return undefined;
    const failedAt = this.failedAt.get(shortcut.to);
    return failedAt !== undefined && Date.now() - failedAt > avoidMs ? shortcut.to : undefined;
  }

  learn(inUse: string, doc: string, owner: string | undefined): void {
    if (owner && owner !== inUse) this.shortcuts.set(doc, { from: inUse, to: owner });
    else this.shortcuts.delete(doc);
  }

  avoid(owner: string): void {
    this.failedAt.set(owner, Date.now());
  }
}
