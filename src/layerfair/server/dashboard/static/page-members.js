// The searchable, sortable table of members.

import { MODEL_NAME } from "./api.js";
import { createCell, createEmptyRow, createRow } from "./components.js";
import { downloadCsv } from "./csv.js";
import { createElement, getElement, setChildren, updateChildren } from "./dom.js";
import { formatNumber } from "./format.js";
import { selectMeasure, selectPublishedMeasure } from "./measures.js";
import { listColumns } from "./member-columns.js";
import { hasFailed, listStandings, sortStandings } from "./standings.js";
import { readView, replaceView } from "./view.js";

const PAGE_SIZE = 50;
const LONG_ABSENCE_ROUND_COUNT = 10;
const FILTERS = {
  all: { label: "All members", isMatch: () => true },
  behind: { label: "Behind", isMatch: (standing) => standing.isBehind },
  absent: { label: "Absent", isMatch: (standing) => standing.state === "absent" },
  "long-absent": {
    label: `Absent ${LONG_ABSENCE_ROUND_COUNT} rounds or more`,
    isMatch: (standing) => standing.absentRoundCount >= LONG_ABSENCE_ROUND_COUNT,
  },
  never: { label: "Never evaluated", isMatch: (standing) => standing.absentRoundCount === null },
  evaluated: { label: "Evaluated", isMatch: (standing) => standing.state === "evaluated" },
  failed: { label: "Evaluation failed", isMatch: hasFailed },
  flagged: {
    label: "Outlier or rejected",
    isMatch: (standing) => standing.isOutlier || standing.rejectionReason,
  },
};
// Latin letters that Unicode does not decompose into a base letter and a mark.
const BASE_LETTERS = {
  ...{ æ: "ae", ð: "d", đ: "d", ħ: "h", ı: "i", ł: "l" },
  ...{ ŋ: "n", ø: "o", œ: "oe", ß: "ss", þ: "th", ŧ: "t" },
};

let pageIndex = 0;
let table = null;

/** Search ignores case, accents, apostrophes and quotation marks, and the kind of a dash. */
function normalizeText(text) {
  return text
    .replace(/[\p{Quotation_Mark}`´′″ʹʻʼʽʾʿ׳]/gu, "")
    .replace(/\p{Dash}/gu, "-")
    .normalize("NFKD")
    .toLowerCase()
    .replace(/\p{Mark}/gu, "")
    .replace(/\P{ASCII}/gu, (letter) => BASE_LETTERS[letter] ?? letter);
}

/** Returns the search, filter and order in the URL, with defaults for what the table lacks. */
function readSelection() {
  const { search, filter, sort, order } = readView();
  const findColumn = (key) => table.columns.find((column) => column.key === key);
  return {
    search: search ?? "",
    filter: Object.hasOwn(FILTERS, filter) ? filter : "all",
    sortColumn: findColumn(sort) ?? findColumn(table.measure.key),
    order,
  };
}

function listMatches({ search, filter, sortColumn, order }) {
  const query = normalizeText(search.trim());
  const matches = table.standings.filter(
    (standing) =>
      FILTERS[filter].isMatch(standing) && normalizeText(standing.memberId ?? "").includes(query),
  );
  return sortStandings(matches, sortColumn.getSortValue, order === "descending");
}

function renderHeader({ sortColumn, order }) {
  const row = getElement("member-columns");
  const focusedKey = row.contains(document.activeElement) && document.activeElement.value;
  const cells = table.columns.map(({ label, key, className }) =>
    createElement(
      "th",
      { class: className, "aria-sort": key === sortColumn.key ? order : null },
      key ? createElement("button", { value: key }, label) : label,
    ),
  );
  updateChildren(row, cells);
  if (focusedKey) row.querySelector(`[value="${CSS.escape(focusedKey)}"]`)?.focus();
}

const isOwnStanding = ({ memberId }) => memberId !== null && memberId === table.memberId;

function createMemberRow(standing) {
  const cells = table.columns.map(({ createContent, className }) =>
    createCell(createContent(standing), className),
  );
  return createRow(cells, isOwnStanding(standing));
}

function renderTable() {
  const selection = readSelection();
  const matches = sortStandings(listMatches(selection), isOwnStanding, true);
  const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_SIZE) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  const start = pageIndex * PAGE_SIZE;
  const rows = matches.slice(start, start + PAGE_SIZE).map(createMemberRow);
  // The member's own row is the first of every page.
  const pinnedRow = start > 0 && isOwnStanding(matches[0]) && createMemberRow(matches[0]);
  const searchInput = getElement("member-search");
  if (searchInput.value !== selection.search) searchInput.value = selection.search;
  getElement("member-filter").value = selection.filter;
  renderHeader(selection);
  updateChildren(
    getElement("member-rows"),
    pinnedRow,
    rows.length ? rows : createEmptyRow("No member matches.", table.columns.length),
  );
  const span = rows.length ? `${start + 1} to ${start + rows.length}` : "0";
  updateChildren(getElement("member-count"), `${span} of ${formatNumber(matches.length)}`);
  getElement("previous-members").disabled = pageIndex === 0;
  getElement("next-members").disabled = pageIndex === lastPageIndex;
}

function showTablePage(index) {
  pageIndex = index;
  renderTable();
}

function changeSelection(changes) {
  replaceView(changes);
  showTablePage(0);
}

/** Saves the matching rows of all pages. It sends no request, so it also works in an outage. */
function downloadTable(hasTextIds) {
  const { roundNumber, columns } = table;
  const modelPrefix = MODEL_NAME && MODEL_NAME !== "default" ? `${MODEL_NAME}-` : "";
  const fields = columns.flatMap((column) => Object.entries(column.csvFields ?? {}));
  downloadCsv(
    `layerfair-${modelPrefix}round-${roundNumber}.csv`,
    ["round_number", ...fields.map(([header]) => header)],
    listMatches(readSelection()).map((standing) => [
      roundNumber,
      ...fields.map(([, getValue]) => getValue(standing)),
    ]),
    hasTextIds ? "member_id" : null,
  );
}

export function initializeMembers() {
  setChildren(
    getElement("member-filter"),
    Object.keys(FILTERS).map((value) => createElement("option", { value })),
  );
  getElement("member-filter").onchange = ({ target }) => changeSelection({ filter: target.value });
  getElement("member-search").oninput = ({ target }) => changeSelection({ search: target.value });
  getElement("previous-members").onclick = () => showTablePage(pageIndex - 1);
  getElement("next-members").onclick = () => showTablePage(pageIndex + 1);
  getElement("download-csv").onclick = () => downloadTable(false);
  getElement("download-text-ids").onclick = () => downloadTable(true);
  getElement("member-columns").onclick = ({ target: { value: sort } }) => {
    const { sortColumn, order } = readSelection();
    const isDescending = sort === sortColumn.key && order === "ascending";
    if (sort) changeSelection({ sort, order: isDescending ? "descending" : "ascending" });
  };
}

export function renderMembers({ view, status, reports }) {
  const { report, baseline } = reports;
  const isAnonymous = report.visibility === "anonymous";
  const measure = selectPublishedMeasure(report, selectMeasure(report, view.metric));
  const standings = listStandings(reports, measure);
  // Links and the back button change the view. A refresh does not, and keeps the page.
  if (view !== table?.view) pageIndex = 0;
  table = {
    view,
    roundNumber: report.round_number,
    memberId: status.member_id,
    measure,
    standings,
    columns: listColumns(standings, report, measure, baseline, status.member_id),
  };
  getElement("anonymity-notice").hidden = !isAnonymous;
  for (const option of getElement("member-filter").options) {
    const { label, isMatch } = FILTERS[option.value];
    const count = formatNumber(standings.filter(isMatch).length);
    // An anonymous report lacks the other members' states, so a count would be too low.
    updateChildren(option, isAnonymous ? label : `${label} (${count})`);
  }
  renderTable();
}
