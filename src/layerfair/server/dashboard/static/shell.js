// Everything around the pages: navigation, the toolbar and notices.

import { getElement, updateChildren } from "./dom.js";
import { capitalizeText, formatTime } from "./format.js";
import { renderLayers } from "./page-layers.js";
import { renderMembers } from "./page-members.js";
import { renderOverview } from "./page-overview.js";
import { renderRounds } from "./page-rounds.js";
import { HISTORY_PAGES } from "./reports.js";
import { buildViewUrl, changeView } from "./view.js";

const REPORT_PAGES = {
  overview: renderOverview,
  members: renderMembers,
  layers: renderLayers,
  rounds: renderRounds,
};

export function initializeToolbar() {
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
    link.href = buildViewUrl({ page: link.dataset.page });
    link.ariaCurrent = link.dataset.page === view.page ? "page" : null;
  }
  document.title = `${capitalizeText(view.page)} · layerfair`;
}

function renderToolbar(view, reports) {
  getElement("toolbar").hidden = view.page === "cluster" || !reports?.lastRound;
  if (!reports) return;
  const { report } = reports;
  const roundInput = getElement("round");
  // A refresh must not overwrite a number that is being typed.
  if (document.activeElement !== roundInput) roundInput.value = reports.roundNumber;
  roundInput.max = reports.lastRound;
  getElement("show-latest").disabled = view.round === null;
  getElement("range").value = view.range;
  getElement("range-control").hidden = !HISTORY_PAGES.includes(view.page);
  getElement("metric-control").hidden = view.page !== "overview";
  getElement("report-caption").textContent = report
    ? `Committed ${formatTime(report.committed_at)}, revision ${report.revision}`
    : "";
}

/** Returns why a page that needs a report cannot be shown, or null if it can. */
function explainMissingReport(view, reports) {
  if (reports?.view.page !== view.page) return "Loading…";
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
  const isCluster = view.page === "cluster";
  const explanation = isCluster && status ? null : explainMissingReport(view, reports);
  const restoreReason = !isCluster && reports?.report?.restore_reason;
  renderNavigation(view);
  renderToolbar(view, reports);
  getElement("placeholder").hidden = explanation === null;
  updateChildren(getElement("placeholder"), explanation);
  getElement("restore-notice").hidden = !restoreReason;
  updateChildren(getElement("restore-notice"), restoreReason && `In this round, ${restoreReason}.`);
  // A chart measures its container, so the page must be visible before it is rendered.
  for (const page of document.querySelectorAll(".page")) {
    page.hidden = explanation !== null || page.id !== `page-${view.page}`;
  }
  if (explanation === null && !isCluster) REPORT_PAGES[view.page](state);
}
