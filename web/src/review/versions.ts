import type { NamedVersion } from "../client";
import type { EditorContext } from "../editor/context";
import { h } from "../ui/dom";
import { authorName, slug, when } from "../ui/words";
import { openVersion } from "./earlier";
import { showRedline } from "./redline";

/** Names and opens versions, and compares any two. */
export class Versions {
  readonly dom = h("aside", { class: "panel", hidden: true, "aria-label": "Versions" });

  private list = h("div");
  private complaint = h("p", { class: "complaint", role: "alert" });
  private ownChanges = 0;

  constructor(
    private editor: EditorContext,
    mayName: boolean,
    private mayRestore: boolean,
  ) {
    editor.view.follow((_, own) => own && this.ownChanges++);
    const input = h("input", { placeholder: "Sent to the buyer", "aria-label": "Name for this version", required: true, maxlength: 128 });
    const onsubmit = (event: Event) => {
      event.preventDefault();
      return this.attempt(() => this.name(input));
    };
    this.dom.append(h("h2", {}, "Versions"), h("p", {}, "A named version is kept for ever."));
    if (mayName) this.dom.append(h("form", { class: "row", onsubmit }, input, h("button", { class: "primary" }, "Name")));
    this.dom.append(this.complaint, this.list);
  }

  refresh(): void {
    void this.attempt(() => this.load());
  }

  private async attempt(work: () => Promise<void>): Promise<void> {
    this.complaint.textContent = "";
    await work().catch((error) => (this.complaint.textContent = error.message));
  }

  private async name(input: HTMLInputElement): Promise<void> {
    const { client, doc, sync, author } = this.editor.session;
    const name = slug(input.value);
    const lost = [...input.value].find((character) => /[\p{L}\p{N}]/u.test(character) && slug(character) === "");
    if (lost) throw new Error(`A name can have only the letters a to z and digits, and not “${lost}”.`);
    if (name === "") throw new Error("A name needs at least one Latin letter or digit.");
    // Typing has no version until it is saved, and by then that may have later words too.
    const { ownChanges } = this;
    if (!(await this.editor.whenSaved(() => false))) return;
    if (ownChanges !== this.ownChanges) throw new Error("You have typed since, so nothing was named. Press Name again.");
    const body = { version: sync.version, author };
    await this.editor.change(`Name this version ${name}`, () => client.call(`/v1/docs/${doc}/versions/${name}`, { method: "PUT", body }));
    input.value = "";
    await this.load();
  }

  private async load(): Promise<void> {
    const { client, doc } = this.editor.session;
    const versions = (await client.call<{ versions: NamedVersion[] | null }>(`/v1/docs/${doc}/versions`)).versions ?? [];
    if (versions.length === 0) return this.list.replaceChildren(h("p", { class: "empty" }, "No version has been named yet."));

    const age = ({ time }: NamedVersion) => (time ? -Date.parse(time) : 0);
    versions.sort((a, b) => age(a) - age(b) || b.name.localeCompare(a.name, "en", { numeric: true }));
    const options = () => versions.map(({ name }) => h("option", { value: name }, name));
    const from = h("select", {}, ...options());
    const to = h("select", {}, h("option", { value: "" }, "the current text"), ...options());
    const compare = (older: string, newer: string) => this.attempt(() => showRedline(this.editor.session, older, newer));
    const rows = versions.map(({ name, version, author, time }) =>
      h(
        "li",
        {},
        h("span", {}, name, h("small", {}, [author && authorName(author), time && when(time)].filter(Boolean).join(", "))),
        h("button", { onclick: () => this.attempt(() => openVersion(this.editor, version, name, this.mayRestore)) }, "Open"),
        h("button", { onclick: () => compare(name, "") }, "Changes since"),
      ),
    );
    const button = h("button", { onclick: () => compare(from.value, to.value) }, "Show redline");
    this.list.replaceChildren(
      h("ul", { class: "versions" }, ...rows),
      h("h2", {}, "Compare"),
      h("label", {}, "From", from),
      h("label", {}, "To", to),
      button,
    );
  }
}
