import { EditorView } from "@codemirror/view";
import { h } from "../pages/dom";
import { firstClauseRank, type Heading, headings } from "./headings";

interface Row extends Heading {
  depth: number;
}

const rowHeight = 28;

/** The document's headings, opened along the path to what is on screen. Only the rows in sight exist. */
export class Outline {
  private list = h("div", { class: "rows" });
  readonly dom = h("nav", { class: "outline", "aria-label": "Outline", onscroll: () => this.draw() }, this.list);

  private rows: Row[] = [];
  private current = -1;
  private drawn = "";

  constructor(private view: EditorView) {}

  refresh(): void {
    const { view, dom } = this;
    const top = view.lineBlockAtHeight(view.scrollDOM.getBoundingClientRect().top - view.documentTop + 90).from;
    this.rows = openRows(headings(view.state.doc), top);
    this.list.style.height = `${this.rows.length * rowHeight}px`;

    const current = this.rows.findLastIndex((row) => row.from <= top);
    const y = current * rowHeight - dom.scrollTop;
    if (current !== this.current && !dom.matches(":hover") && (y < 0 || y > dom.clientHeight - 3 * rowHeight))
      dom.scrollTop += y - dom.clientHeight / 3;
    this.current = current;
    this.draw();
  }

  private draw(): void {
    const first = Math.max(0, Math.floor(this.dom.scrollTop / rowHeight) - 10);
    const rows = this.rows.slice(first, first + Math.ceil(this.dom.clientHeight / rowHeight) + 20);
    const key = JSON.stringify([first, this.current, rows.map((row) => [row.lead, row.title, row.depth])]);
    if (key === this.drawn) return;
    this.drawn = key;
    this.list.replaceChildren(...rows.map((row, i) => this.button(row, first + i)));
    if (rows.length === 0) this.list.append(h("p", { class: "empty" }, "Lines that begin with # or a clause number appear here."));
  }

  private button(row: Row, index: number): HTMLElement {
    const attributes = {
      class: `depth-${Math.min(row.depth, 3)}`,
      style: `top: ${index * rowHeight}px`,
      title: row.title,
      "aria-current": index === this.current && "location",
      onclick: () => this.go(row, index),
    };
    return h("button", attributes, row.rank >= firstClauseRank && h("b", {}, row.lead.trim()), row.title);
  }

  /** The text may have moved since the row was drawn, so the heading is looked up again. */
  private go(row: Row, index: number): void {
    const near = this.rows[index]?.from ?? row.from;
    const alike = headings(this.view.state.doc).filter((heading) => heading.lead === row.lead && heading.title === row.title);
    const from =
      alike.sort((a, b) => Math.abs(a.from - near) - Math.abs(b.from - near))[0]?.from ?? Math.min(near, this.view.state.doc.length);
    this.view.dispatch({ selection: { anchor: from }, effects: EditorView.scrollIntoView(from, { y: "start", yMargin: 64 }) });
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
