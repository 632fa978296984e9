// Loads the reports that a view needs, reusing what cannot have changed.

import { requestJson } from "./api.js";

const SUMMARY_PAGE_SIZE = 2000;
// Late evaluations revise a report until it is archived, within this many rounds plus the
// staleness limit.
const REVISABLE_ROUND_COUNT = 48;
const BASELINE_DISTANCE = 25;

export const HISTORY_PAGES = ["overview", "rounds"];

const cache = new Map();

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
  const lastRound = status.committed_version;
  const revisableCount = REVISABLE_ROUND_COUNT + status.settings.max_staleness;
  let start = firstRound;
  let summaries = [];
  if (previous && previous.firstRound <= firstRound) {
    start = Math.max(firstRound, previous.lastRound - revisableCount);
    summaries = previous.summaries.filter(
      (summary) => summary.round_number >= firstRound && summary.round_number < start,
    );
  }
  for (; start <= lastRound; start += SUMMARY_PAGE_SIZE) {
    const limit = Math.min(SUMMARY_PAGE_SIZE, lastRound - start + 1);
    const page = await requestJson(`report-summaries?first_round=${start}&limit=${limit}`, signal);
    summaries = summaries.concat(page.summaries);
  }
  return { firstRound, lastRound, summaries };
}

/** Reuses the last value of `name` if it has the same `key` and is recent enough. */
async function loadCached(name, key, maxAgeMilliseconds, load) {
  const entry = cache.get(name);
  const now = performance.now();
  if (entry?.key === key && now - entry.loadedAt < maxAgeMilliseconds) return entry.value;
  const value = await load(entry?.value);
  cache.set(name, { key, value, loadedAt: now });
  return value;
}

/**
 * Loads only what `view.page` shows. `report` is the selected round's, and `baseline` an earlier
 * one, against which each member's change is measured. Either is null if it does not exist.
 */
export async function loadReports(view, status, maxAgeMilliseconds, signal) {
  const lastRound = status.committed_version;
  const firstRound = view.range === "all" ? 1 : Math.max(1, lastRound - Number(view.range) + 1);
  const roundNumber = view.round ?? lastRound;
  const baselineNumber = Math.min(roundNumber - 1, Math.max(1, roundNumber - BASELINE_DISTANCE));
  const loadReport = (name, number) =>
    loadCached(name, number, maxAgeMilliseconds, () => findReport(number, signal));
  const loadHistory = (previous) => loadSummaries(firstRound, status, previous, signal);
  const [report, baseline, history] = await Promise.all([
    view.page === "cluster" || roundNumber > lastRound ? null : loadReport("report", roundNumber),
    view.page === "members" ? loadReport("baseline", baselineNumber) : null,
    HISTORY_PAGES.includes(view.page)
      ? loadCached("history", `${firstRound}-${lastRound}`, maxAgeMilliseconds, loadHistory)
      : null,
  ]);
  return { view, lastRound, roundNumber, report, baseline, summaries: history?.summaries };
}
