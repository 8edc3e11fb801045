import { h } from "./dom";

/** A button that opens a list of actions, which `items` gives each time. The arrow keys move in it, and Escape closes it. */
export function menu(label: string, items: () => Record<string, () => unknown>): HTMLElement {
  const list = h("div", { class: "menu", role: "menu", popover: "auto", "aria-label": label });
  const button = h("button", { class: "tab", "aria-haspopup": "menu" }, label);
  button.popoverTargetElement = list;
  const choose = (action: () => unknown) => {
    list.hidePopover();
    action();
  };
  list.addEventListener("beforetoggle", (event) => {
    if ((event as ToggleEvent).newState !== "open") return;
    const { left, bottom } = button.getBoundingClientRect();
    list.style.cssText = `top: ${bottom + 4}px; left: max(4px, min(${left}px, 100vw - 330px))`;
    const entries = Object.entries(items());
    list.replaceChildren(
      ...entries.map(([name, action], i) => h("button", { role: "menuitem", autofocus: i === 0, onclick: () => choose(action) }, name)),
    );
  });
  list.addEventListener("keydown", (event) => {
    const { previousElementSibling, nextElementSibling } = event.target as Element;
    const next = { ArrowUp: previousElementSibling ?? list.lastChild, ArrowDown: nextElementSibling ?? list.firstChild }[event.key];
    if (!next) return;
    event.preventDefault();
    (next as HTMLElement).focus();
  });
  return h("span", {}, button, list);
}
