// The searchable, sortable table of members.

import { requestBlob } from "./api.js";
import { createScale } from "./axes.js";
import { createBadge, createCell, createEmptyRow, createName, createRow } from "./components.js";
import { createElement, createSvgElement, getElement, setChildren, updateChildren } from "./dom.js";
import { formatInterval, formatNumber, formatPercent, formatPoints } from "./format.js";
import {
  createStateBadges,
  formatKnownAccuracy,
  listStandings,
  sortStandings,
} from "./standings.js";
import { computeExtent } from "./statistics.js";
import { buildViewUrl } from "./view.js";

const PAGE_SIZE = 50;
const LONG_ABSENCE_ROUND_COUNT = 10;
const FILTERS = {
  all: { label: "All members", isMatch: () => true },
  behind: { label: "Behind", isMatch: (one) => one.isBehind },
  absent: { label: "Absent", isMatch: (one) => one.isAbsent },
  "long-absent": {
    label: `Absent ${LONG_ABSENCE_ROUND_COUNT} rounds or more`,
    isMatch: (one) => one.absentRoundCount >= LONG_ABSENCE_ROUND_COUNT,
  },
  evaluated: { label: "Evaluated", isMatch: (one) => !one.isAbsent },
  flagged: { label: "Outlier or rejected", isMatch: (one) => one.isOutlier || one.rejectionReason },
};

const table = { sortKey: "knownAccuracy", isDescending: false, pageIndex: 0 };
let current = null;

/** Search ignores case and accents. */
function normalizeText(text) {
  return text
    .normalize("NFKD")
    .replace(/\p{Mark}/gu, "")
    .toLowerCase();
}

function createIntervalPlot(standing, scale, mean) {
  if (standing.knownAccuracy === null) return null;
  const getX = (value) => `${scale(value)}%`;
  const color = standing.isAbsent ? "gray" : standing.isBehind ? "orange" : "blue";
  const [x1, x2] = standing.confidence_interval?.map(getX) ?? [];
  return createSvgElement(
    "svg",
    { class: `interval ${color}`, "aria-hidden": true },
    createSvgElement("line", {
      class: "reference",
      x1: getX(mean),
      x2: getX(mean),
      y1: "-45%",
      y2: "145%",
    }),
    !standing.isAbsent && createSvgElement("line", { x1, x2, y1: "50%", y2: "50%" }),
    createSvgElement("circle", { cx: getX(standing.knownAccuracy), cy: "50%", r: 3 }),
  );
}

/** An absent member's interval and other metrics are in the report that it last evaluated. */
function describeInterval({ memberId, confidence_interval: interval, last_known_version: round }) {
  if (!round) return formatInterval(interval);
  const link = createElement("a", { href: buildViewUrl({ round }) }, `See round ${round}`);
  link.onclick = () => {
    getElement("member-search").value = memberId;
    getElement("member-filter").value = "all";
  };
  return link;
}

function describeUpdate({ hasUpdate, rejectionReason }) {
  if (rejectionReason) return [createBadge("Rejected", "red"), rejectionReason];
  return hasUpdate && "Included";
}

/** A column with a `key` sorts by that field of a standing. */
function listColumns(standings, report, baseline) {
  const bounds = standings.flatMap((one) => one.confidence_interval ?? one.knownAccuracy ?? []);
  const scale = createScale(computeExtent(bounds), [2, 98]);
  const createNumberColumn = (label, key, formatValue) => ({
    label,
    key,
    className: "number",
    createContent: (standing) => standing[key] != null && formatValue(standing[key]),
  });
  const confusionColumns = [
    createNumberColumn("Balanced", "balanced_accuracy", formatPercent),
    createNumberColumn("Recall", "recall", formatPercent),
    createNumberColumn("Precision", "precision", formatPercent),
  ];
  return [
    {
      label: "Member",
      key: "memberId",
      className: "wrap",
      createContent: (one) => createName(one.memberId),
    },
    {
      label: "Accuracy",
      key: "knownAccuracy",
      className: "number",
      createContent: formatKnownAccuracy,
    },
    { label: "State", key: "absentRoundCount", createContent: createStateBadges },
    { label: "95% interval", className: "muted", createContent: describeInterval },
    {
      label: `Against the mean, ${formatPercent(report.mean_accuracy)}`,
      createContent: (one) => createIntervalPlot(one, scale, report.mean_accuracy),
    },
    baseline && createNumberColumn(`Since round ${baseline.version}`, "change", formatPoints),
    ...(report.mean_balanced_accuracy == null ? [] : confusionColumns),
    createNumberColumn("Samples", "sample_count", formatNumber),
    { label: "Update", className: "wrap", createContent: describeUpdate },
  ].filter(Boolean);
}

function renderHeader(columns) {
  const row = getElement("member-columns");
  const focusedKey = row.contains(document.activeElement) && document.activeElement.value;
  const direction = table.isDescending ? "descending" : "ascending";
  const cells = columns.map(({ label, key, className }) =>
    createElement(
      "th",
      { class: className, "aria-sort": key === table.sortKey ? direction : null },
      key ? createElement("button", { value: key }, label) : label,
    ),
  );
  updateChildren(row, cells);
  if (focusedKey) row.querySelector(`[value="${focusedKey}"]`)?.focus();
}

function renderTable() {
  const { standings, columns, memberId } = current;
  const query = normalizeText(getElement("member-search").value.trim());
  const { isMatch } = FILTERS[getElement("member-filter").value];
  const matches = sortStandings(
    standings.filter((one) => isMatch(one) && normalizeText(one.memberId).includes(query)),
    (one) => one[table.sortKey],
    table.isDescending,
  );
  const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
  table.pageIndex = Math.min(table.pageIndex, lastPageIndex);
  const start = table.pageIndex * PAGE_SIZE;
  const rows = matches.slice(start, start + PAGE_SIZE).map((standing) => {
    const cells = columns.map((one) => createCell(one.createContent(standing), one.className));
    return createRow(cells, standing.memberId === memberId);
  });
  renderHeader(columns);
  updateChildren(
    getElement("member-rows"),
    rows.length ? rows : createEmptyRow("No member matches.", columns.length),
  );
  const span = rows.length ? `${start + 1} to ${start + rows.length}` : "0";
  updateChildren(getElement("member-count"), `${span} of ${formatNumber(matches.length)}`);
  getElement("previous-members").disabled = table.pageIndex === 0;
  getElement("next-members").disabled = table.pageIndex === lastPageIndex;
}

function changeTable(changes) {
  Object.assign(table, changes);
  renderTable();
}

async function downloadCsv() {
  const { round_number: roundNumber, revision } = current.report;
  const blob = await requestBlob(`reports/${roundNumber}?revision=${revision}&format=csv`);
  const url = URL.createObjectURL(blob);
  createElement("a", { href: url, download: `layerfair-round-${roundNumber}.csv` }).click();
  URL.revokeObjectURL(url);
}

export function initializeMembers(reportError) {
  const filter = getElement("member-filter");
  setChildren(
    filter,
    Object.keys(FILTERS).map((value) => createElement("option", { value })),
  );
  filter.onchange = getElement("member-search").oninput = () => changeTable({ pageIndex: 0 });
  getElement("previous-members").onclick = () => changeTable({ pageIndex: table.pageIndex - 1 });
  getElement("next-members").onclick = () => changeTable({ pageIndex: table.pageIndex + 1 });
  getElement("download-csv").onclick = () => downloadCsv().catch(reportError);
  getElement("member-columns").onclick = ({ target: { value: sortKey } }) => {
    const isDescending = sortKey === table.sortKey && !table.isDescending;
    if (sortKey) changeTable({ sortKey, isDescending, pageIndex: 0 });
  };
}

export function renderMembers({ status, reports: { report, baseline } }) {
  const standings = listStandings(report, baseline);
  const columns = listColumns(standings, report, baseline);
  current = { report, standings, columns, memberId: status.member_id };
  for (const option of getElement("member-filter").options) {
    const { label, isMatch } = FILTERS[option.value];
    updateChildren(option, `${label} (${formatNumber(standings.filter(isMatch).length)})`);
  }
  renderTable();
}
