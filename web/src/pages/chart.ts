import { h, svg } from "../ui/dom";

export interface Series {
  name: string;
  colour: string;
  /** One for each time; undefined where there was no answer. */
  values: (number | undefined)[];
}

export interface Chart {
  times: number[];
  series: Series[];
  height: number;
  format(value: number): string;
  /** Draws the series as areas, each on top of the last. */
  stacked?: boolean;
}

const [width, left, right, top, bottom] = [520, 54, 8, 10, 24];

/** A chart over time, with a legend that gives each series' latest value. */
export function drawChart({ times, series, format, height, stacked }: Chart): HTMLElement {
  const plotted = series.map((s, n) =>
    stacked ? times.map((_, i) => series.slice(0, n + 1).reduce((sum, t) => sum + (t.values[i] ?? 0), 0)) : s.values,
  );
  const step = roundUp(Math.max(4, ...plotted.flat().map((value) => value ?? 0)) / 4);
  const start = times[0];
  const end = Math.max(times.at(-1)!, start + 20_000);
  const x = (time: number) => left + ((time - start) / (end - start)) * (width - left - right);
  const y = (value: number) => height - bottom - (value / (4 * step)) * (height - top - bottom);

  const grid = gridLines(step, y, format, left, width - right);
  const clock = (time: number, anchor: string) =>
    svg("text", { x: x(time), y: height - 5, "text-anchor": anchor }, new Date(time).toLocaleTimeString("en-GB"));
  const paths = plotted.map((values, n) => {
    const d = values
      .map((value, i) => (value === undefined ? "" : `${values[i - 1] === undefined ? "M" : "L"}${x(times[i])} ${y(value)}`))
      .join("");
    if (!stacked || d === "") return svg("path", { class: "line", d, style: `stroke: ${series[n].colour}` });
    return svg("path", { class: "area", d: `${d}V${y(0)}H${x(times[0])}Z`, style: `fill: ${series[n].colour}` });
  });
  const legend = series.map(({ name, colour, values }) => {
    const latest = values.at(-1);
    return h("li", { style: `--colour: ${colour}` }, `${name} `, h("b", {}, latest === undefined ? "–" : format(latest)));
  });
  const plot = svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "img" },
    ...grid,
    clock(start, "start"),
    clock(end, "end"),
    ...paths.reverse(),
  );
  return h("figure", { class: "chart" }, plot, h("ul", { class: "legend" }, ...legend));
}

/** Five labelled lines, from zero up. */
export function gridLines(step: number, y: (value: number) => number, format: (value: number) => string, from: number, to: number) {
  return [0, 1, 2, 3, 4].flatMap((n) => [
    svg("line", { class: "grid", x1: from, x2: to, y1: y(n * step), y2: y(n * step) }),
    svg("text", { x: from - 8, y: y(n * step) + 4, "text-anchor": "end" }, format(n * step)),
  ]);
}

export function roundUp(value: number): number {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 2.5, 5, 10].find((factor) => unit * factor >= value)!;
}
