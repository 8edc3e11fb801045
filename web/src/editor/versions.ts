import type { NamedVersion, Session } from "../client";
import { h } from "../pages/dom";
import { authorName, slug } from "../pages/words";
import { showRedline } from "./redline";

/** Names versions, and compares any two. */
export class Versions {
  readonly dom = h("aside", { class: "panel", hidden: true, "aria-label": "Versions" });

  private list = h("div");
  private complaint = h("p", { class: "complaint", role: "alert" });

  constructor(
    private session: Session,
    mayName: boolean,
  ) {
    const input = h("input", { placeholder: "Sent to the buyer", "aria-label": "Name for this version", required: true });
    const onsubmit = (event: Event) => {
      event.preventDefault();
      void this.attempt(() => this.name(input));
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
    const { client, doc, sync, author } = this.session;
    const name = slug(input.value);
    if (name === "") throw new Error("A name needs at least one Latin letter or digit.");
    await this.session.saved();
    await client.call(`/v1/docs/${doc}/versions/${name}`, { method: "PUT", body: { version: sync.version, author } });
    input.value = "";
    await this.load();
  }

  private async load(): Promise<void> {
    const { client, doc } = this.session;
    const versions = (await client.call<{ versions: NamedVersion[] | null }>(`/v1/docs/${doc}/versions`)).versions ?? [];
    if (versions.length === 0) return this.list.replaceChildren(h("p", { class: "empty" }, "No version has been named yet."));

    const options = () => versions.map(({ name }) => h("option", { value: name }, name));
    const from = h("select", {}, ...options());
    const to = h("select", {}, h("option", { value: "" }, "the current text"), ...options());
    const compare = (older: string, newer: string) => this.attempt(() => showRedline(this.session, older, newer));
    const rows = versions.map(({ name, author }) =>
      h(
        "li",
        {},
        h("span", {}, name, !!author && h("small", {}, authorName(author))),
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
