// The last comparison of a candidate with the release, and the recent releases and candidates.

import {
  createBadge,
  createCell,
  createDetailRow,
  createEmptyRow,
  createRow,
  listNames,
} from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { MISSING, capitalizeText, formatCount, formatNumber, formatTime } from "./format.js";
import { LOSS_MEASURE, countAccuracyFallbacks, listMeasures, selectMeasure } from "./measures.js";
import { OUTCOMES } from "./release-card.js";
import { describeLastKnownScores, formatRankedValue } from "./standings.js";

const ORIGIN_BADGES = {
  comparison: ["Automatic", "green"],
  administrator: ["Manual", "blue"],
  rollback: ["Rollback", "red"],
  backup: ["Backup", "gray"],
};

const createHeader = (label, className) => createElement("th", { class: className }, label);

/**
 * Returns a [label, getValue] for each statistic of `measure`. `getValue` takes a summary.
 * Last known scores are of other weights, so only the members that compared count.
 */
function listStatistics(measure, isMember) {
  const fields = measure.isFraction
    ? { worst_decile: "Worst 10%", mean: "Mean" }
    : { lowest_decile: "Lowest 10%", mean: "Mean", highest_decile: "Highest 10%" };
  return [
    ...Object.entries(fields).map(([field, label]) => [
      label,
      (summary) => measure.getGroups(summary)?.evaluated?.[field],
    ]),
    ...(isMember ? [["You", (summary) => measure.getValue(summary.own_result ?? {})]] : []),
  ];
}

function createComparisonRows(candidate, measure, isMember) {
  const rows = listStatistics(measure, isMember).map(([label, getValue]) => {
    const values = [candidate.release && getValue(candidate.release), getValue(candidate)];
    if (values.every((value) => value == null)) return null;
    const difference = values.some((value) => value == null) ? null : values[1] - values[0];
    const texts = [...values.map(measure.formatValue), measure.formatDifference(difference)];
    const cells = [createCell(label), texts.map((text) => createCell(text, "number"))];
    return createRow(cells, label === "You");
  });
  const heading = createRow(createElement("th", { colspan: 4 }, measure.label));
  return rows.some(Boolean) && [heading, rows];
}

/** An anonymous report has no `loss_summary`, but has the member's own loss. */
function listComparedMeasures(candidate) {
  const losses = candidate.loss_summary ?? candidate.own_result;
  return listMeasures({ ...candidate, loss_summary: losses });
}

function renderComparison(candidate, isMember) {
  getElement("comparison").hidden = candidate === null;
  if (candidate === null) return;
  const { number, release_number: releaseNumber, missing_member_ids: missingIds } = candidate;
  const { label, color } = OUTCOMES[candidate.outcome];
  updateChildren(getElement("comparison-title"), `Candidate ${number}`, createBadge(label, color));
  updateChildren(
    getElement("comparison-coverage"),
    `${formatCount(candidate.evaluation_count, "member")} evaluated it`,
    releaseNumber !== null && ` and release ${releaseNumber} on the same rows`,
    `, and ${formatNumber(candidate.missing_count)} did not.`,
  );
  getElement("missing-members").hidden = candidate.visibility !== "named" || !missingIds.length;
  updateChildren(getElement("missing-member-names"), listNames(missingIds));
  getElement("comparison-table").hidden = candidate.evaluation_count === 0;
  const releaseLabel = releaseNumber === null ? "No release" : `Release ${releaseNumber}`;
  updateChildren(
    getElement("comparison-columns"),
    createHeader("Score"),
    [releaseLabel, `Candidate ${number}`, "Change"].map((text) => createHeader(text, "number")),
  );
  updateChildren(
    getElement("comparison-rows"),
    listComparedMeasures(candidate).map((one) => createComparisonRows(candidate, one, isMember)),
  );
}

/** Without an accuracy, this is the loss, since the worse end of a named score is unknown. */
function selectListedMeasure(entry) {
  return entry.headline ? selectMeasure(entry, null) : LOSS_MEASURE;
}

/** Says whom the figures cover, if that differs from the members that evaluated `entry`. */
function describeCoverage(entry, measure, figures) {
  const fallbackCount = countAccuracyFallbacks(entry, measure);
  if (!figures || (figures.member_count === entry.evaluation_count && !fallbackCount)) return null;
  return (
    `The figures cover ${formatCount(figures.member_count, "member")} with a known score` +
    (fallbackCount ? `, and use the accuracy of ${fallbackCount} without a confusion matrix.` : ".")
  );
}

function createLastKnownNote({ headline }) {
  const description = describeLastKnownScores(headline);
  return description && ` The figures include ${description}.`;
}

/** `describeEntry` returns the time of a release or candidate, and its badge. */
function renderList(noun, entries, isMember, describeEntry) {
  const numberLabels = [
    "Worst 10%",
    "Mean",
    ...(isMember ? ["You, in its report"] : []),
    "Evaluations",
  ];
  const headers = [
    ...[capitalizeText(noun), "Version"].map((label) => createHeader(label)),
    ...numberLabels.map((label) => createHeader(label, "number")),
    ...["Score", "Time", "SHA-256"].map((label) => createHeader(label)),
  ];
  const rows = entries.toReversed().map((entry) => {
    const [time, badge] = describeEntry(entry);
    const measure = selectListedMeasure(entry);
    const own = entry.own_result ?? {};
    const figures = measure.getGroups(entry)?.all_members;
    const cells = [
      createCell(entry.number),
      createCell(entry.version),
      createCell(measure.formatValue(figures?.worst_decile ?? figures?.highest_decile), "number"),
      createCell(measure.formatValue(figures?.mean), "number"),
      isMember && createCell(formatRankedValue(own, measure, entry), "number"),
      createCell(formatNumber(entry.evaluation_count), "number"),
      createCell(figures || measure.getValue(own) !== null ? measure.label : MISSING),
      createCell(formatTime(time)),
      createElement("td", { class: "muted", title: entry.digest }, `${entry.digest.slice(0, 12)}…`),
    ];
    const reason = [badge, capitalizeText(entry.reason)];
    const notes = [describeCoverage(entry, measure, figures), createLastKnownNote(entry)];
    const details = [reason, ...notes].filter(Boolean);
    return [createRow(cells), createDetailRow(details, headers.length)];
  });
  updateChildren(getElement(`${noun}-columns`), headers);
  updateChildren(
    getElement(`${noun}-rows`),
    rows.length ? rows : createEmptyRow("None yet.", headers.length),
  );
}

export function renderReleases({ status, reports: { releases, candidates, lastCandidate } }) {
  const isMember = status.member_id !== null;
  renderComparison(lastCandidate, isMember);
  renderList("release", releases, isMember, (release) => [
    release.released_at,
    createBadge(...ORIGIN_BADGES[release.origin]),
  ]);
  renderList("candidate", candidates, isMember, ({ decided_at: decidedAt, outcome }) => [
    decidedAt,
    createBadge(OUTCOMES[outcome].label, OUTCOMES[outcome].color),
  ]);
}
