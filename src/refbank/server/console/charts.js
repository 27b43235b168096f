// SVG charts. Horizontal coordinates are percentages, so a chart fits any width with legible text.

import { createElement, createSvgElement } from "./elements.js";
import { formatDistance } from "./formats.js";

const PLOT_HEIGHT = 150;
const SCORE_ROW_HEIGHT = 46;
const MIN_SCALE_SHARE = 0.01; // The axis of a column chart reaches at least this.
const MAX_LABELED_COLUMN_COUNT = 3;

// Returns round values from 0 up to at least `maxValue`.
function listTicks(maxValue) {
  const roughStep = (maxValue || 1) / 4;
  const unit = 10 ** Math.floor(Math.log10(roughStep));
  const step = unit * [1, 2, 5, 10].find((factor) => factor * unit >= roughStep);
  const length = Math.ceil((maxValue || 1) / step) + 1;
  return Array.from({ length }, (_, index) => Number((index * step).toPrecision(3)));
}

function createText(x, y, className, text) {
  return createSvgElement("text", { x, y, class: className }, text);
}

function createTitle(text) {
  return createSvgElement("title", {}, text);
}

// Adds the grid and the labels of both axes. `createMarks` takes the function from a value to its y.
function createPlot(label, maxValue, formatTick, xLabels, createMarks) {
  const ticks = listTicks(maxValue);
  const getY = (value) => PLOT_HEIGHT * (1 - value / ticks.at(-1));
  const grid = ticks.map((tick) => [
    createSvgElement("line", { class: "grid", x1: 0, x2: "100%", y1: getY(tick), y2: getY(tick) }),
    createText(-6, getY(tick) + 4, "end", formatTick(tick)),
  ]);
  const axis = xLabels.map(([x, className, text]) => createText(`${x}%`, PLOT_HEIGHT + 18, className, text));
  const chart = createSvgElement(
    "svg",
    { height: PLOT_HEIGHT + 24, role: "img", "aria-label": label },
    grid,
    axis,
    createMarks(getY),
  );
  return createElement("figure", { class: "plot", "data-key": label }, chart);
}

// `points` have an ascending `x`, a `y`, a short `label` and a `title`.
export function createLineChart(label, points) {
  const [first, last] = [points[0], points.at(-1)];
  const getX = (point) => 100 - (100 * (last.x - point.x)) / (last.x - first.x || 1);
  const xLabels = [...(first === last ? [] : [[0, "start", first.label]]), [100, "end", last.label]];
  return createPlot(label, Math.max(...points.map((point) => point.y)), String, xLabels, (getY) => [
    createSvgElement(
      "svg",
      { height: PLOT_HEIGHT, viewBox: `0 0 100 ${PLOT_HEIGHT}`, preserveAspectRatio: "none" },
      createSvgElement("polyline", { points: points.map((point) => [getX(point), getY(point.y)]).join(" ") }),
    ),
    points.map((point) =>
      createSvgElement("circle", { cx: `${getX(point)}%`, cy: getY(point.y), r: 3 }, createTitle(point.title)),
    ),
  ]);
}

// One row for each evaluation report, with a dot for each part's score and a line at the threshold.
export function createScorePlot(reports) {
  const scores = reports.flatMap((report) => [report.threshold, ...report.parts.map((part) => part.score)]);
  const ticks = listTicks(Math.max(...scores));
  const getX = (score) => `${(100 * score) / ticks.at(-1)}%`;
  const rows = reports.map((report, index) => {
    const top = index * (SCORE_ROW_HEIGHT + 24) + 18;
    const createDot = (part, partIndex) => {
      const cy = top + (part.label === "good" ? 6 : 28) + ((partIndex * 7) % 13); // Equal scores stay apart.
      const title = createTitle(`${part.part_id}, ${part.defect_class ?? part.label}: ${formatDistance(part.score)}`);
      return createSvgElement("circle", { class: part.label, cx: getX(part.score), cy, r: 3.5 }, title);
    };
    const x = getX(report.threshold);
    return [
      createText(0, top - 5, "start", `${index > 0 ? "Candidate" : "Stable"} ${report.version}`),
      createSvgElement("rect", { class: "band", y: top, width: "100%", height: SCORE_ROW_HEIGHT }),
      report.parts.map(createDot),
      createSvgElement("line", { class: "threshold", x1: x, x2: x, y1: top, y2: top + SCORE_ROW_HEIGHT }),
    ];
  });
  const height = reports.length * (SCORE_ROW_HEIGHT + 24) + 16;
  const axis = ticks.map((tick) => createText(getX(tick), height - 4, "middle", tick));
  const createKey = (className, text) => createElement("span", { class: `key ${className}` }, text);
  const keys = [
    createKey("good", "good part"),
    createKey("defective", "defective part"),
    "Scores right of the line are rejected.",
  ];
  const chart = createSvgElement(
    "svg",
    { height, role: "img", "aria-label": "Scores of the evaluation parts" },
    rows,
    axis,
  );
  return createElement("figure", { class: "scores" }, chart, createElement("figcaption", {}, keys));
}

// `columns` have a `value`, which is a share or null, a short `label` and a `title`.
export function createColumnChart(label, columns) {
  const width = 100 / columns.length;
  const xLabels =
    columns.length > MAX_LABELED_COLUMN_COUNT
      ? [
          [0, "start", columns[0].label],
          [50, "middle wide-only", columns[columns.length >> 1].label],
          [100, "end", columns.at(-1).label],
        ]
      : columns.map((column, index) => [width * (index + 0.5), "middle", column.label]);
  const formatTick = (share) => `${Number((100 * share).toPrecision(3))}%`;
  const createColumn = (getY, { value, title }, index) => {
    const [x, y] = [`${width * (index + 0.1)}%`, Math.min(getY(value ?? 0), PLOT_HEIGHT - 1)]; // A rate of 0 is visible.
    const area = createSvgElement("rect", { class: "area", x, width: `${0.8 * width}%`, height: PLOT_HEIGHT });
    const mark =
      value !== null && createSvgElement("rect", { x, y, width: `${0.8 * width}%`, height: PLOT_HEIGHT - y });
    return createSvgElement("g", { class: "column" }, createTitle(title), area, mark);
  };
  const maxValue = Math.max(MIN_SCALE_SHARE, ...columns.map((column) => column.value ?? 0));
  return createPlot(label, maxValue, formatTick, xLabels, (getY) =>
    columns.map((column, index) => createColumn(getY, column, index)),
  );
}

export function createBar(share) {
  const mark = createSvgElement("rect", { width: `${100 * share}%`, height: "100%", rx: 2 });
  return createSvgElement("svg", { class: "bar", "aria-hidden": "true" }, mark);
}
