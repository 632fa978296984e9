// What the solver did in each layer of one round.

import {
  createBadge,
  createBar,
  createCell,
  createEmptyRow,
  createName,
  createRow,
  createTile,
} from "./components.js";
import { getElement, setChildren } from "./dom.js";
import { MISSING, formatCount, formatNumber, formatPercent } from "./format.js";
import { computeExtent } from "./statistics.js";

const COLUMN_COUNT = 6;
// History must never outweigh the live updates, so a full bar is one half.
const HISTORY_SHARE_LIMIT = 0.5;
const SOLVER_COLORS = { solved: "green", fallback: "orange", blocked: "red", frozen: "gray" };

function formatCosine(cosine) {
  return cosine === 0 || Math.abs(cosine) >= 0.001 ? cosine.toFixed(3) : cosine.toExponential(1);
}

function listNames(names) {
  if (!names.length) return MISSING;
  return names.map((name, index) => [index > 0 && ", ", createName(name)]);
}

function createLayerRow(layer, updateCount) {
  const { conflict_count: conflictCount, history_share: historyShare } = layer;
  const nameCell = createCell(listNames(layer.layer_names), "wrap");
  nameCell.title = layer.tensor_names.join(", ");
  return createRow([
    nameCell,
    createCell(
      createBar(conflictCount / updateCount, `${conflictCount} of ${updateCount}`, "orange"),
    ),
    createCell(createBar(historyShare / HISTORY_SHARE_LIMIT, formatPercent(historyShare), "blue")),
    createCell(formatCosine(layer.min_cosine), "number"),
    createCell(createBadge(layer.status, SOLVER_COLORS[layer.status] ?? "gray")),
    createCell(listNames(layer.relaxed_member_ids), "wrap"),
  ]);
}

function listTiles({ layers, update_count: updateCount, step_size: stepSize, strategy }) {
  const getExtent = (field) => computeExtent(layers.map((layer) => layer[field]));
  const degradedCount = layers.filter((one) => ["fallback", "blocked"].includes(one.status)).length;
  return [
    createTile(
      "Layers",
      formatNumber(layers.length),
      degradedCount
        ? `${degradedCount} blocked or on the fallback`
        : "None blocked or on the fallback",
      degradedCount ? "red" : null,
    ),
    createTile(
      "Most conflicts in a layer",
      formatNumber(getExtent("conflict_count")[1]),
      `Of ${formatCount(updateCount, "live update")}`,
      "orange",
    ),
    createTile(
      "Largest history share",
      formatPercent(getExtent("history_share")[1]),
      "Always below 50%",
      "blue",
    ),
    createTile("Minimum cosine", formatCosine(getExtent("min_cosine")[0]), "Over all layers"),
    createTile("Step size", Number(stepSize.toPrecision(3)), `Strategy: ${strategy}`),
  ];
}

export function renderLayers({ reports: { report } }) {
  const rows = report.layers.map((layer) => createLayerRow(layer, report.update_count));
  const hasStep = rows.length > 0 && report.restored_version === null;
  setChildren(getElement("layer-tiles"), hasStep && listTiles(report));
  setChildren(
    getElement("layer-rows"),
    hasStep ? rows : createEmptyRow("This round applied no step.", COLUMN_COUNT),
  );
}
