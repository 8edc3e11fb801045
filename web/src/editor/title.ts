import { isCatchUp } from "../client";
import { h } from "../ui/dom";
import { tell } from "../ui/frame";
import { toTitle } from "../ui/words";
import type { EditorContext } from "./context";

/** The document's title in the bar, where an editor can change it. Without one, the document goes by its name. */
export class Title {
  readonly dom = h("h1");

  private input?: HTMLInputElement;
  private outdated = true;
  /** Of the title that was last shown or saved, which is the one that the next replaces. */
  private etag?: string;
  /** Titles are sent one at a time, since each names the one before. */
  private saving: Promise<unknown> = Promise.resolve();
  private unanswered = 0;

  constructor(
    private editor: EditorContext,
    mayChange: boolean,
  ) {
    if (mayChange) {
      const onkeydown = (event: KeyboardEvent) => {
        if (event.key === "Escape") this.input!.value = this.editor.title;
        if (event.key !== "Escape" && (event.key !== "Enter" || event.isComposing)) return;
        event.preventDefault();
        editor.view.focus();
      };
      this.input = h("input", { "aria-label": "Title", title: "Rename", onkeydown, onblur: () => this.save() });
      this.dom.append(this.input);
    }
    this.show(editor.session.doc);
    editor.onEdits((edits) => (this.outdated ||= edits.some((edit) => edit.act === "titled" || isCatchUp(edit))));
    editor.every(700, () => void this.refresh());
    void this.refresh();
  }

  /** Only this page has such a title. */
  get unsaved(): boolean {
    return this.unanswered > 0;
  }

  private get isBeingChanged(): boolean {
    return this.unsaved || this.input === document.activeElement;
  }

  private async refresh(): Promise<void> {
    const { client, doc, sync } = this.editor.session;
    if (!this.outdated || this.isBeingChanged) return;
    this.outdated = false;
    const listed = await client.describe(doc, sync.version).catch(() => undefined);
    if (listed && this.isBeingChanged) this.outdated = true;
    else if (listed) {
      this.etag = listed.etag;
      this.show(listed.title ?? doc);
    }
  }

  private show(title: string): void {
    this.editor.title = title;
    document.title = `${title} · Quillmesh`;
    if (!this.input) return void (this.dom.textContent = title);
    this.input.value = title;
    this.input.size = Math.min(Math.max(title.length, 8), 44);
  }

  private save(): void {
    const { client, doc, author } = this.editor.session;
    const title = toTitle(this.input!.value);
    if (title === this.editor.title) return;
    this.show(title || doc);
    this.unanswered++;
    this.saving = this.saving
      .then(() => this.editor.change(`Rename the document to “${title}”`, () => client.setTitle(doc, title, author, this.etag)))
      .then(({ etag }) => (this.etag = etag))
      .catch((error) => {
        const why = error.code === "changed" ? `someone else has renamed the document meanwhile. Yours was “${title}”.` : error.message;
        tell(`The title was not saved: ${why}`);
        this.outdated = true;
      })
      .finally(() => this.unanswered--);
  }
}
