// Round timing and participation.

import {
  createBar,
  createCell,
  createDetailRow,
  createRow,
  createSymbol,
  createTile,
} from "./components.js";
import { createElement, getElement, setChildren, updateChildren } from "./dom.js";
import { groupEventsByRound } from "./events.js";
import {
  capitalizeText,
  formatCount,
  formatDuration,
  formatNumber,
  formatPercent,
  formatTime,
} from "./format.js";
import { renderHistoryChart } from "./history-chart.js";
import { describeMetric } from "./measures.js";
import { computeExtent, computeMedian } from "./statistics.js";
import { buildViewUrl } from "./view.js";

const RECENT_ROUND_COUNT = 10;
const EVENT_ROUND_COUNT = 20;
const CHART_HEIGHT = 200;
const STAGE_LABELS = {
  gram: "Gram matrices",
  reduce: "Reduction",
  assess: "Assessment",
  solve: "Solver",
  combine: "Weighted sum",
  assemble: "Model assembly",
};

// After a failover the two timestamps come from different clocks, so a difference can be negative.
const getPublicationSeconds = (round) => Math.max(0, round.published_at - round.closed_at);
const getOpenSeconds = (round) => Math.max(0, round.closed_at - round.opened_at);
const getCommitSeconds = (round) => Math.max(0, round.committed_at - round.published_at);

function renderTiles(summaries) {
  const seconds = summaries.map(getPublicationSeconds);
  const slowest = summaries[seconds.indexOf(computeExtent(seconds)[1])];
  const detail = `Median of ${formatCount(summaries.length, "round")}`;
  const getMedian = (getValue) => computeMedian(summaries.map(getValue));
  setChildren(
    getElement("round-tiles"),
    createTile("Close to publication", formatDuration(computeMedian(seconds)), detail, "blue"),
    createTile(
      "Slowest publication",
      formatDuration(getPublicationSeconds(slowest)),
      `Round ${slowest.round_number}`,
    ),
    createTile(
      "Publication to commit",
      formatDuration(getMedian(getCommitSeconds)),
      detail,
      "green",
    ),
    createTile("Time open", formatDuration(getMedian(getOpenSeconds)), detail),
    createTile("Updates", Math.round(getMedian((summary) => summary.update_count)), detail),
  );
}

function renderCharts(summaries, events, selectedRound) {
  const shared = { summaries, events, selectedRound, height: CHART_HEIGHT, includedValues: [0] };
  const durationAxis = { ...shared, formatValue: formatDuration, minimumTickStep: 0.001 };
  renderHistoryChart(getElement("publication-chart"), {
    ...durationAxis,
    title: "Time from close to publication",
    series: [{ label: "Until downloadable", color: "blue", getValue: getPublicationSeconds }],
  });
  renderHistoryChart(getElement("commit-chart"), {
    ...durationAxis,
    title: "Time from publication to commit",
    series: [{ label: "Until evaluated", color: "green", getValue: getCommitSeconds }],
  });
  renderHistoryChart(getElement("participation-chart"), {
    ...shared,
    title: "Participation",
    formatValue: formatNumber,
    minimumTickStep: 1,
    series: [
      { label: "Updates", color: "blue", getValue: (summary) => summary.update_count },
      { label: "Members", color: "gray", getValue: (summary) => summary.member_count },
    ],
  });
}

function renderStages(report) {
  const stages = Object.entries(report.timings).map(([name, seconds]) => [
    STAGE_LABELS[name] ?? capitalizeText(name.replaceAll("_", " ")),
    seconds,
  ]);
  const stageSeconds = stages.reduce((sum, [, seconds]) => sum + seconds, 0);
  const totalSeconds = Math.max(stageSeconds, getPublicationSeconds(report));
  stages.push(["Waiting and metadata", totalSeconds - stageSeconds]);
  getElement("stage-title").textContent =
    `Round ${report.round_number}: ${formatDuration(totalSeconds)} to publication`;
  const rows = stages.map(([label, seconds]) =>
    createRow([
      createCell(label),
      createCell(createBar(seconds / totalSeconds, formatDuration(seconds), "blue")),
    ]),
  );
  setChildren(getElement("stage-rows"), rows);
}

/** Names the metric if it is not that of `report`, so that the column never mixes two silently. */
function formatWorstDecile({ headline }, report) {
  const known = headline?.last_known;
  const text =
    formatPercent(headline?.all_members.worst_decile) +
    (known ? ` (scores since version ${known.oldest_version})` : "");
  const isOther = headline && headline.metric !== report.headline?.metric;
  return isOther ? `${describeMetric(headline.metric)} ${text}` : text;
}

function createRoundRows(summary, report, events, selectedRound) {
  const round = summary.round_number;
  const cells = [
    createCell(createElement("a", { href: buildViewUrl({ round }) }, round)),
    createCell(formatTime(summary.closed_at)),
    createCell(formatNumber(summary.update_count), "number"),
    createCell(formatPercent(summary.coverage), "number"),
    createCell(formatWorstDecile(summary, report), "number"),
    createCell(formatDuration(getOpenSeconds(summary)), "number"),
    createCell(formatDuration(getPublicationSeconds(summary)), "number"),
    createCell(formatDuration(getCommitSeconds(summary)), "number"),
  ];
  const isSelected = round === selectedRound;
  const details = events
    .get(round)
    ?.map(({ kind, text, detail }) => [createSymbol(kind), detail ?? text]);
  return [
    createRow(cells, isSelected),
    details && createDetailRow(details, cells.length, isSelected),
  ];
}

/** Returns the latest rounds, earlier ones with events, and that of `report`, newest first. */
function selectListedRounds({ report, summaries }, events) {
  const eventRounds = summaries
    .slice(0, -RECENT_ROUND_COUNT)
    .filter((summary) => events.get(summary.round_number)?.some(({ kind }) => !kind.isFrequent))
    .slice(-EVENT_ROUND_COUNT);
  return [...eventRounds, ...summaries.slice(-RECENT_ROUND_COUNT)]
    .filter((summary) => summary.round_number !== report.round_number)
    .concat(report)
    .sort((left, right) => right.round_number - left.round_number);
}

export function renderRounds({ view, reports }) {
  const events = groupEventsByRound(reports);
  renderTiles(reports.summaries);
  renderCharts(reports.summaries, events, view.round);
  renderStages(reports.report);
  updateChildren(
    getElement("round-rows"),
    selectListedRounds(reports, events).map((summary) =>
      createRoundRows(summary, reports.report, events, view.round),
    ),
  );
}
