import { h } from "../ui/dom";
import type { TextView } from "../view/text-view";
import type { Heading } from "./headings";

interface Row extends Heading {
  depth: number;
}

const rowHeight = 28;

/** The document's headings, opened along the path to what is on screen. Only the rows in sight exist. */
export class Outline {
  private list = h("div", { class: "rows" });
  readonly dom = h(
    "nav",
    { class: "outline", "aria-label": "Outline", onscroll: () => this.draw(), onkeydown: (event: KeyboardEvent) => this.press(event) },
    this.list,
  );

  private rows: Row[] = [];
  private current = -1;
  private drawn = "";
  /** The row that has the focus, or gets it from Tab. The outline is one stop, and the arrow keys move within it. */
  private focused = 0;

  constructor(
    private view: TextView,
    private headings: () => Heading[],
  ) {}

  refresh(): void {
    const { view, dom } = this;
    const top = view.text.lineAt(view.positionNearTop).from;
    this.rows = openRows(this.headings(), top);
    this.list.style.height = `${this.rows.length * rowHeight}px`;

    const current = this.rows.findLastIndex((row) => row.from <= top);
    const y = current * rowHeight - dom.scrollTop;
    if (current !== this.current && !dom.matches(":hover") && (y < 0 || y > dom.clientHeight - 3 * rowHeight))
      dom.scrollTop += y - dom.clientHeight / 3;
    this.current = current;
    if (!dom.contains(document.activeElement)) this.focused = Math.max(0, current);
    this.draw();
  }

  private press(event: KeyboardEvent): void {
    const wanted = { ArrowUp: this.focused - 1, ArrowDown: this.focused + 1, Home: 0, End: this.rows.length - 1 }[event.key];
    if (wanted === undefined || !this.rows[wanted]) return;
    event.preventDefault();
    this.focused = wanted;
    const y = wanted * rowHeight;
    this.dom.scrollTop = Math.min(y, Math.max(this.dom.scrollTop, y + 2 * rowHeight - this.dom.clientHeight));
    this.draw();
  }

  private draw(): void {
    const first = Math.max(0, Math.floor(this.dom.scrollTop / rowHeight) - 10);
    const rows = this.rows.slice(first, first + Math.ceil(this.dom.clientHeight / rowHeight) + 20);
    const key = JSON.stringify([first, this.current, this.focused, rows.map((row) => [row.label, row.title, row.depth])]);
    if (key === this.drawn) return;
    this.drawn = key;
    const hadFocus = this.dom.contains(document.activeElement);
    this.list.replaceChildren(...rows.map((row, i) => this.button(row, first + i)));
    if (hadFocus) this.list.querySelector<HTMLElement>("[tabindex='0']")?.focus({ preventScroll: true });
    if (rows.length === 0) this.list.append(h("p", { class: "empty" }, "Headings and numbered clauses appear here."));
  }

  private button(row: Row, index: number): HTMLElement {
    const attributes = {
      class: `depth-${Math.min(row.depth, 3)}`,
      style: `top: ${index * rowHeight}px`,
      title: row.title,
      tabindex: index === this.focused ? 0 : -1,
      "aria-current": index === this.current && "location",
      onclick: () => this.go(row, index),
    };
    return h("button", attributes, row.label !== "" && h("b", {}, row.label), row.title);
  }

  /** The text may have moved since the row was drawn, so the heading is looked up again. */
  private go(row: Row, index: number): void {
    const near = this.rows[index]?.from ?? row.from;
    const alike = this.headings().filter((heading) => heading.label === row.label && heading.title === row.title);
    const from = alike.sort((a, b) => Math.abs(a.from - near) - Math.abs(b.from - near))[0]?.from ?? Math.min(near, this.view.text.length);
    this.view.select(from, from, "start");
    this.view.focus();
  }
}

/** The outermost headings, and the children of each heading whose section holds `position`. */
function openRows(all: Heading[], position: number): Row[] {
  const enter = (path: Heading[], heading: Heading) => {
    while (path.length > 0 && path.at(-1)!.rank >= heading.rank) path.pop();
    path.push(heading);
  };
  const open: Heading[] = [];
  for (const heading of all) if (heading.from <= position || heading === all[0]) enter(open, heading);

  const rows: Row[] = [];
  const path: Heading[] = [];
  for (const heading of all) {
    enter(path, heading);
    const depth = path.length - 1;
    if (depth === 0 || path[depth - 1] === open[depth - 1]) rows.push({ ...heading, depth });
  }
  return rows;
}
