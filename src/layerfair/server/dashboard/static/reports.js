// Loads the reports that a view needs, reusing what cannot have changed.

import { requestJson } from "./api.js";

const SUMMARY_PAGE_SIZE = 2000;
// Late evaluations revise a report until it is archived, within this many rounds plus the
// staleness limit.
const REVISABLE_ROUND_COUNT = 48;
const REVISION_CHECK_MILLISECONDS = 30_000;
const BASELINE_DISTANCE = 25;

/** Returns null for a round that is not committed, or that a restore from backup skipped. */
async function findReport(roundNumber, signal) {
  if (roundNumber < 1) return null;
  try {
    return await requestJson(`reports/${roundNumber}`, signal);
  } catch (error) {
    if (error.code === "report_not_found") return null;
    throw error;
  }
}

async function loadSummaries(firstRound, status, previous, signal) {
  const revisableCount = REVISABLE_ROUND_COUNT + status.settings.max_staleness;
  let start = firstRound;
  let summaries = [];
  if (previous && previous.firstRound <= firstRound) {
    start = Math.max(firstRound, previous.lastRound - revisableCount);
    summaries = previous.summaries.filter(
      (summary) => summary.round_number >= firstRound && summary.round_number < start,
    );
  }
  for (; start <= status.committed_version; start += SUMMARY_PAGE_SIZE) {
    const limit = Math.min(SUMMARY_PAGE_SIZE, status.committed_version - start + 1);
    const page = await requestJson(`report-summaries?first_round=${start}&limit=${limit}`, signal);
    summaries = summaries.concat(page.summaries);
  }
  return summaries;
}

/**
 * Returns `previous` itself while it is current. `report` is the selected round's, and `baseline`
 * an earlier one, against which each member's change is measured. Either can be null.
 */
export async function loadReports(view, status, previous, signal) {
  const lastRound = status.committed_version;
  const firstRound = view.range === "all" ? 1 : Math.max(1, lastRound - Number(view.range) + 1);
  const roundNumber = view.round ?? lastRound;
  const areSummariesCurrent =
    previous?.firstRound === firstRound &&
    previous.lastRound === lastRound &&
    performance.now() - previous.loadedAt < REVISION_CHECK_MILLISECONDS;
  if (areSummariesCurrent && previous.roundNumber === roundNumber) return previous;

  const baselineNumber = Math.min(roundNumber - 1, Math.max(1, roundNumber - BASELINE_DISTANCE));
  const [summaries, report, baseline] = await Promise.all([
    areSummariesCurrent ? previous.summaries : loadSummaries(firstRound, status, previous, signal),
    findReport(roundNumber, signal),
    findReport(baselineNumber, signal),
  ]);
  const loadedAt = areSummariesCurrent ? previous.loadedAt : performance.now();
  return { firstRound, lastRound, roundNumber, loadedAt, summaries, report, baseline };
}
