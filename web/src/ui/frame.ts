import { type Child, h } from "./dom";

export const brand = () =>
  h("a", { class: "brand", href: "/", "aria-label": "All documents" }, h("span", { class: "logo" }), h("span", {}, "Quillmesh"));

/** Replaces the page with a plain one. */
export function showPage(title: string, ...content: Child[]): HTMLElement {
  const link = (href: string, text: string) => h("a", { class: "tab", href, "aria-current": location.pathname === href && "page" }, text);
  const main = h("main", { class: "page" }, ...content);
  document.title = title;
  document.body.replaceChildren(
    h(
      "header",
      { class: "bar" },
      brand(),
      h("nav", {}, link("/", "Documents"), link("/matters", "Matters"), link("/spend", "Spend"), link("/cluster", "Cluster")),
    ),
    main,
  );
  return main;
}

/** Replaces the page, but for any message that its parts have shown while they were starting. */
export function showUnderNotice(...content: Node[]): void {
  document.body.replaceChildren(...content, ...document.querySelectorAll("body > .notice"));
}

export const endNotice = () => document.querySelector(".notice")?.remove();

/** Shows a message at the foot of the page, until it is closed or another takes its place. `offer` is a button that goes with it. */
export function tell(message: string, offer?: HTMLElement): void {
  endNotice();
  const close = h("button", { class: "link", onclick: () => notice.remove() }, "Close");
  const notice: HTMLElement = h("div", { class: "notice", role: "alert" }, message, offer, close);
  showOnTop(notice);
}

/** Puts a message where it can be read and pressed, and has it outlast any dialog. A modal dialog covers all that is not within it. */
export function showOnTop(message: HTMLElement): void {
  // The sign-in box gets none, since a message may quote the contract.
  const dialog = [...document.querySelectorAll("dialog:modal:not(.asking)")].at(-1);
  const top = dialog ?? document.body;
  if (message.parentNode === top) return;
  top.append(message);
  const outlast = () => message.parentNode === dialog && !document.querySelector(`body > .${message.className}`) && showOnTop(message);
  dialog?.addEventListener("close", outlast, { once: true });
}

/** Whether this page was reached by a reload, or by Back or Forward. */
export function hasComeBack(): boolean {
  const [visit] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return ["reload", "back_forward"].includes(visit?.type);
}

/** Never settles, so that the control which led there stays at work until the other page has come. */
export function goTo(path: string): Promise<never> {
  location.assign(path);
  return new Promise(() => {});
}

/** Goes to another page, which shows the message. */
export function goAndTell(path: string, message: string): void {
  sessionStorage.setItem("notice", message);
  location.assign(path);
}

/** Shows any message that the page before this one left. */
export function tellOnArrival(): void {
  const message = sessionStorage.getItem("notice");
  sessionStorage.removeItem("notice");
  if (message) tell(message);
}

/** Opens one that leaves the page when it is closed. */
export function smallDialog(title: string, ...content: Child[]): HTMLDialogElement {
  const attributes = { class: "question wide", "aria-label": title, onclose: () => dialog.remove() };
  const dialog: HTMLDialogElement = h("dialog", attributes, h("h2", {}, title), ...content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

interface Question {
  title: string;
  detail: string;
  label: string;
  action: string;
  secret?: boolean;
  value?: string;
  /** Shown above the line. */
  first?: Child;
  /** Takes the question away unanswered. */
  signal?: AbortSignal;
}

/** Asks for one line of text until `accept` takes it, and shows what `accept` throws. */
export function ask<T>(question: Question, accept: (answer: string) => T | Promise<T>): Promise<T> {
  return new Promise((resolve) => {
    const input = h("input", { type: question.secret ? "password" : "text", value: question.value, required: true, autocomplete: "off" });
    const complaint = h("p", { class: "complaint", role: "alert" });
    const onsubmit = async (event: Event) => {
      event.preventDefault();
      try {
        resolve(await accept(input.value.trim()));
        dialog.remove();
      } catch (error) {
        complaint.textContent = (error as Error).message;
      }
    };
    const fields = [
      h("label", {}, question.label, input),
      complaint,
      h("button", { class: !question.first && "primary" }, question.action),
    ];
    const form = h("form", { onsubmit }, h("h2", {}, question.title), h("p", {}, question.detail), question.first, ...fields);
    const dialog: HTMLDialogElement = h(
      "dialog",
      { class: "question asking", onclose: () => dialog.isConnected && dialog.showModal() },
      form,
    );
    question.signal?.addEventListener("abort", () => dialog.remove());
    document.body.append(dialog);
    dialog.showModal();
  });
}
