// Small elements that several pages share. A `color` is a class name from layout.css.

import { createElement } from "./dom.js";

export function createTile(label, value, detail, color) {
  return createElement(
    "div",
    { class: `tile ${color ?? ""}` },
    createElement("dt", {}, label),
    createElement("dd", { class: "value" }, value),
    createElement("dd", { class: "hint" }, detail),
  );
}

export function createBadge(text, color) {
  return createElement("span", { class: `badge ${color}` }, text);
}

/** Isolates the text direction, so that a right-to-left name does not reorder its neighbors. */
export function createName(name) {
  return createElement("bdi", {}, name);
}

export function listNames(names) {
  return names.map((name, index) => [index > 0 && ", ", createName(name)]);
}

export function createCell(content, className) {
  return createElement("td", { class: className }, content);
}

export function createRow(cells, isSelected = false) {
  return createElement("tr", { class: isSelected ? "is-selected" : null }, cells);
}

/** Returns a row of text about the previous one, which stays readable on a narrow screen. */
export function createDetailRow(paragraphs, columnCount, isSelected = false) {
  const content = paragraphs.map((text) => createElement("p", { class: "row-detail" }, text));
  return createRow(createElement("td", { colspan: columnCount }, content), isSelected);
}

export function createEmptyRow(text, columnCount) {
  return createRow(createElement("td", { class: "empty", colspan: columnCount }, text));
}

/** `fraction` is the filled part of the bar, from 0 to 1. */
export function createBar(fraction, text, color) {
  const fill = createElement("span");
  fill.style.width = `${100 * Math.min(1, fraction || 0)}%`;
  return createElement(
    "div",
    { class: `bar ${color}` },
    createElement("span", { class: "number" }, text),
    createElement("span", { class: "track" }, fill),
  );
}

export function createSymbol({ symbol, color }) {
  return createElement("span", { class: `symbol ${color}`, "aria-hidden": true }, symbol);
}

function createLegendEntry(entry) {
  return entry.symbol
    ? createElement("span", {}, createSymbol(entry), entry.label)
    : createElement("span", { class: `swatch ${entry.color}` }, entry.label);
}

export function createLegend(entries, note) {
  return createElement(
    "div",
    { class: "legend" },
    entries.map(createLegendEntry),
    note && createElement("span", { class: "muted" }, note),
  );
}
