// Everything around the pages: navigation, the toolbar and notices.

import { createElement, getElement, updateChildren } from "./dom.js";
import { EVENT_KINDS, groupEventsByRound } from "./events.js";
import { capitalizeText, formatCount, formatTime } from "./format.js";
import { findScoredSummary, listMeasures, selectMeasure } from "./measures.js";
import { renderLayers } from "./page-layers.js";
import { renderMembers } from "./page-members.js";
import { renderOverview } from "./page-overview.js";
import { renderReleases } from "./page-releases.js";
import { renderRounds } from "./page-rounds.js";
import { renderRefusals } from "./refusals.js";
import { renderReleaseCard } from "./release-card.js";
import { HISTORY_PAGES, RELEASE_PAGES, ROUND_PAGES } from "./reports.js";
import { isInRanges } from "./round-numbers.js";
import { buildViewUrl, changeView, DEFAULT_TABLE_SELECTION } from "./view.js";

const REPORT_PAGES = {
  overview: renderOverview,
  releases: renderReleases,
  members: renderMembers,
  layers: renderLayers,
  rounds: renderRounds,
};

// The view that was last rendered, and the one in which the round number was last edited.
let renderedView = null;
let editedView = null;

export function initializeToolbar() {
  getElement("round").oninput = () => (editedView = renderedView);
  getElement("round-form").onsubmit = (event) => {
    event.preventDefault();
    changeView({ round: getElement("round").valueAsNumber });
  };
  getElement("show-latest").onclick = () => changeView({ round: null });
  for (const name of ["range", "metric"]) {
    getElement(name).onchange = (event) => changeView({ [name]: event.target.value });
  }
}

function renderNavigation(view) {
  for (const link of document.querySelectorAll("a[data-page]")) {
    link.href = buildViewUrl({ ...DEFAULT_TABLE_SELECTION, page: link.dataset.page });
    link.ariaCurrent = link.dataset.page === view.page ? "page" : null;
  }
  document.title = `${capitalizeText(view.page)} · layerfair`;
}

function renderMetricControl(view, reports, report) {
  const hasChoice =
    view.page === "overview" || (view.page === "members" && report?.visibility === "named");
  getElement("metric-control").hidden = !(report && hasChoice);
  if (!report) return;
  const summary = findScoredSummary(reports);
  updateChildren(
    getElement("metric"),
    listMeasures(summary).map(({ key, label }) => createElement("option", { value: key }, label)),
  );
  getElement("metric").value = selectMeasure(summary, view.metric).key;
}

/** `report` is the one on the screen, or null. While the next one loads, it is the previous one. */
function renderToolbar(view, reports, report) {
  getElement("toolbar").hidden = !ROUND_PAGES.includes(view.page) || !reports?.lastRound;
  if (!reports) return;
  const roundInput = getElement("round");
  // A refresh must not overwrite a number that is being typed, but navigation must.
  if (document.activeElement !== roundInput || editedView !== view) {
    roundInput.value = report?.round_number ?? view.round ?? reports.lastRound;
  }
  roundInput.max = reports.lastRound;
  roundInput.style.minWidth = `${roundInput.max.length + 5}ch`;
  getElement("show-latest").disabled = view.round === null;
  getElement("range").value = view.range;
  getElement("range-control").hidden = !HISTORY_PAGES.includes(view.page);
  renderMetricControl(view, reports, report);
  updateChildren(
    getElement("report-caption"),
    report && [
      createElement("strong", {}, `Round ${report.round_number}`),
      `, revision ${report.revision}, ${report.is_aborted ? "aborted" : "committed"} `,
      formatTime(report.committed_at),
    ],
  );
}

function listNotices(reports) {
  const { report } = reports;
  const events = reports.summaries && groupEventsByRound(reports).get(report.round_number);
  const blockedCount = report.layers.filter((layer) => layer.status === "blocked").length;
  return [
    report.restore_reason && `This round restored earlier weights: ${report.restore_reason}.`,
    report.is_replacement && "In this round, an administrator replaced the model.",
    isInRanges(report.version, reports.discardedRanges) &&
      "This version is discarded: a later round restored earlier weights.",
    report.is_aborted &&
      "This round was aborted: no member had scored its version, and its updates were rejected.",
    !report.is_aborted &&
      report.evaluation_count === 0 &&
      "No member has evaluated this version. A rollback or replacement did not wait for that.",
    report.failed_evaluation_count > 0 &&
      `${report.failed_evaluation_count} of ${formatCount(report.evaluation_count, "evaluation")}` +
        " of this version failed with a NaN or infinite loss.",
    blockedCount > 0 &&
      `${blockedCount} of ${formatCount(report.layers.length, "layer")} blocked: the updates ` +
        "left no direction without conflicts, so this round changed nothing there.",
    ...(events ?? [])
      .filter(({ kind }) => kind === EVENT_KINDS.members || kind === EVENT_KINDS.settings)
      .map(({ text }) => `${text}.`),
  ].filter(Boolean);
}

/** Returns why a page that needs a report cannot be shown, or null if it can. */
function explainMissingReport({ view, reports, failedView }) {
  const isOtherPage = reports?.view.page !== view.page;
  if (view.page === "releases") {
    if (!isOtherPage) return null;
    return failedView === view ? "The releases cannot be loaded." : "Loading…";
  }
  if (failedView === view && (isOtherPage || reports.view.round !== view.round)) {
    return `${view.round === null ? "The latest round" : `Round ${view.round}`} cannot be loaded.`;
  }
  if (isOtherPage) return "Loading…";
  if (reports.lastRound === 0) {
    return (
      "No round is committed yet. The first report appears once members have submitted " +
      "updates and evaluated the resulting version."
    );
  }
  if (!reports.report) return `Round ${reports.roundNumber} has no report.`;
  return reports.summaries?.length === 0 ? "This range of rounds has no reports." : null;
}

export function renderPage(state) {
  const { view, status, reports } = state;
  renderedView = view;
  const isCluster = view.page === "cluster";
  const explanation = isCluster && status ? null : explainMissingReport(state);
  const report = explanation === null && ROUND_PAGES.includes(view.page) ? reports.report : null;
  const notices = report ? listNotices(reports) : [];
  renderNavigation(view);
  renderToolbar(view, reports, report);
  getElement("placeholder").hidden = explanation === null;
  updateChildren(getElement("placeholder"), explanation);
  getElement("restore-notice").hidden = notices.length === 0;
  updateChildren(getElement("restore-notice"), notices.join(" "));
  getElement("release-card").hidden = !status || !RELEASE_PAGES.includes(view.page);
  if (status) renderReleaseCard(state);
  renderRefusals(reports?.refusedMembers ?? []);
  getElement("release-link").hidden = view.page === "releases";
  // A chart measures its container, so the page must be visible before it is rendered.
  for (const page of document.querySelectorAll(".page")) {
    page.hidden = explanation !== null || page.id !== `page-${view.page}`;
  }
  if (explanation === null) REPORT_PAGES[view.page]?.(state);
}
