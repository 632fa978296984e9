// Fairness at a glance, and for a member its own standing.

import { createCell, createName, createRow, createTile } from "./components.js";
import { createElement, getElement, setChildren } from "./dom.js";
import {
  formatCount,
  formatInterval,
  formatNumber,
  formatPercent,
  formatPercentTick,
  formatPoints,
} from "./format.js";
import { renderHistogram } from "./histogram.js";
import { renderHistoryChart } from "./history-chart.js";
import { createStateBadges, formatKnownAccuracy, listStandings } from "./standings.js";
import { computeWorstDecile } from "./statistics.js";

const LOWEST_MEMBER_COUNT = 8;
const METRIC_LABELS = {
  accuracy: "Accuracy",
  balanced_accuracy: "Balanced accuracy",
  recall: "Recall",
  precision: "Precision",
};
const PERCENT_AXIS = { formatValue: formatPercent, formatTick: formatPercentTick };

function describeOwnAccuracy(own, standings, report, summaries) {
  if (own.knownAccuracy === null) return "You have not evaluated any version yet.";
  const accuracy = createElement("strong", {}, formatPercent(own.knownAccuracy));
  if (own.isAbsent) {
    const summary = summaries.find((one) => one.version === own.last_known_version);
    return [
      "You did not evaluate this version. You had ",
      accuracy,
      ` on version ${own.last_known_version}`,
      summary ? `, when the mean was ${formatPercent(summary.mean_accuracy)}.` : ".",
    ];
  }
  const rank = 1 + standings.filter((other) => other.accuracy > own.accuracy).length;
  return [
    "Your accuracy is ",
    accuracy,
    ` (95% interval ${formatInterval(own.confidence_interval)}), `,
    `${formatPoints(own.accuracy - report.mean_accuracy)} points from the mean. `,
    `You rank ${rank} of ${formatCount(report.evaluation_count, "evaluated member")}.`,
    own.balanced_accuracy != null &&
      ` Your balanced accuracy is ${formatPercent(own.balanced_accuracy)}, ` +
        `against a mean of ${formatPercent(report.mean_balanced_accuracy)}.`,
  ];
}

function describeOwnUpdate(own) {
  if (own.rejectionReason) return `Your update was rejected: ${own.rejectionReason}.`;
  if (own.isOutlier) return "Your update was treated as an outlier in this round.";
  return own.hasUpdate ? "Your update is in this round." : "You have no update in this round.";
}

function renderOwnStanding(memberId, own, standings, report, summaries) {
  const card = getElement("own-standing");
  card.hidden = memberId === null;
  if (card.hidden) return;
  const paragraphs = own
    ? [describeOwnAccuracy(own, standings, report, summaries), describeOwnUpdate(own)]
    : ["You were not enrolled when this round was committed."];
  setChildren(
    card,
    createElement("h2", {}, "You and the alliance"),
    createElement(
      "p",
      {},
      paragraphs.map((text) => [text, " "]),
    ),
  );
}

function renderTiles(report, standings, metric) {
  const isAccuracy = metric === "accuracy";
  const knownAccuracies = standings.map((one) => one.knownAccuracy).filter((one) => one !== null);
  const worstDetail =
    isAccuracy && knownAccuracies.length > report.evaluation_count
      ? `${formatPercent(computeWorstDecile(knownAccuracies))} with absent members`
      : METRIC_LABELS[metric];
  const meanDetail =
    isAccuracy && report.mean_balanced_accuracy != null
      ? `Balanced accuracy ${formatPercent(report.mean_balanced_accuracy)}`
      : METRIC_LABELS[metric];
  const gap = formatPoints(report.largest_members_accuracy - report.worst_decile_accuracy);
  const deviation = (100 * report.accuracy_standard_deviation).toFixed(1);
  setChildren(
    getElement("overview-tiles"),
    createTile("Worst 10%", formatPercent(report[`worst_decile_${metric}`]), worstDetail, "orange"),
    createTile("Mean", formatPercent(report[`mean_${metric}`]), meanDetail, "blue"),
    isAccuracy &&
      createTile(
        "Five largest",
        formatPercent(report.largest_members_accuracy),
        `${gap} points from the worst 10%`,
        "green",
      ),
    createTile(
      "Fairness score",
      report.fairness_score.toFixed(4),
      `Standard deviation ${deviation} points`,
    ),
    createTile(
      "Coverage",
      formatPercent(report.coverage),
      `${formatNumber(report.evaluation_count)} of ${formatNumber(report.member_count)} evaluated`,
    ),
  );
}

function renderHistory(summaries, view, metric, memberId) {
  const createSeries = (label, color, field) => ({ label, color, getValue: (one) => one[field] });
  const isAccuracy = metric === "accuracy";
  const title = `${METRIC_LABELS[metric]} by round`;
  const shared = { ...PERCENT_AXIS, summaries, selectedRound: view.round };
  getElement("history-title").textContent = title;
  renderHistoryChart(getElement("accuracy-chart"), {
    ...shared,
    title,
    height: 280,
    minimumTickStep: 0.001,
    series: [
      isAccuracy && memberId !== null && createSeries("You", "purple", "own_accuracy"),
      createSeries("Worst 10%", "orange", `worst_decile_${metric}`),
      createSeries("Mean", "blue", `mean_${metric}`),
      isAccuracy && createSeries("Five largest", "green", "largest_members_accuracy"),
    ].filter(Boolean),
  });
  renderHistoryChart(getElement("coverage-chart"), {
    ...shared,
    title: "Coverage by round",
    height: 100,
    minimumTickStep: 0.5,
    includedValues: [0, 1],
    hasKey: false,
    series: [createSeries("Coverage", "gray", "coverage")],
  });
}

function renderDistribution(standings, metric, own) {
  const listValues = (field) => standings.map((one) => one[field]).filter((one) => one != null);
  const groups = [{ label: "Evaluated", color: "blue", values: listValues(metric) }];
  if (metric === "accuracy") {
    const values = listValues("last_known_accuracy");
    groups.push({ label: "Absent, last known", color: "gray", values });
  }
  const ownValue = own?.[metric === "accuracy" ? "knownAccuracy" : metric];
  const marker = ownValue != null && { value: ownValue, color: "purple", label: "You" };
  getElement("distribution-title").textContent = `${METRIC_LABELS[metric]} distribution`;
  renderHistogram(getElement("distribution-chart"), groups, marker);
}

function renderLowestMembers(standings, own) {
  const rows = standings.slice(0, LOWEST_MEMBER_COUNT).map((standing) => {
    const cells = [
      createCell(createName(standing.memberId)),
      createCell(formatKnownAccuracy(standing), "number"),
      createCell(createStateBadges(standing)),
    ];
    return createRow(cells, standing === own);
  });
  setChildren(getElement("lowest-members"), rows);
}

export function renderOverview({ view, status, reports: { report, summaries } }) {
  const standings = listStandings(report);
  const own = standings.find((standing) => standing.memberId === status.member_id);
  // Metrics other than accuracy exist only where members sent confusion matrices.
  const metric = report[`mean_${view.metric}`] == null ? "accuracy" : view.metric;
  const selector = getElement("metric");
  for (const option of selector.options) option.disabled = report[`mean_${option.value}`] == null;
  selector.value = metric;
  renderOwnStanding(status.member_id, own, standings, report, summaries);
  renderTiles(report, standings, metric);
  renderHistory(summaries, view, metric, status.member_id);
  renderDistribution(standings, metric, own);
  renderLowestMembers(standings, own);
}
