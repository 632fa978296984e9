// Loads the reports that a view needs, reusing what cannot have changed.

import { requestJson } from "./api.js";

const SUMMARY_PAGE_SIZE = 2000;
// Late evaluations revise a report until it is archived, within this many rounds plus the
// staleness limit.
const REVISABLE_ROUND_COUNT = 48;
const BASELINE_DISTANCE = 25;

export const HISTORY_PAGES = ["overview", "rounds"];
export const ROUND_PAGES = [...HISTORY_PAGES, "members", "layers"];

// The reports under one `report_visibility`, which decides what a member may read.
let cache = { visibility: null, entries: new Map() };

/** Returns null for a report that does not exist yet, or that a restore from backup skipped. */
async function findReport(path, signal) {
  try {
    return await requestJson(path, signal);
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
  const { entries } = cache;
  const entry = entries.get(name);
  const now = performance.now();
  if (entry?.key === key && now - entry.loadedAt < maxAgeMilliseconds) return entry.value;
  const value = await load(entry?.value);
  entries.set(name, { key, value, loadedAt: now });
  return value;
}

/** A candidate's report is final, but that of a released version gains later evaluations. */
async function loadReleases(page, { current, last_candidate: last }, maxAgeMilliseconds, signal) {
  const loadList = (name, latest, maxAge) =>
    loadCached(name, JSON.stringify({ ...latest, age_seconds: null }), maxAge, async () =>
      latest ? (await requestJson(name, signal))[name] : [],
    );
  const loadCandidate = () => findReport(`candidates/${last.number}`, signal);
  const isReleasePage = page === "releases";
  const [releases, candidates, lastCandidate] = await Promise.all([
    isReleasePage || HISTORY_PAGES.includes(page)
      ? loadList("releases", current, isReleasePage ? maxAgeMilliseconds : Infinity)
      : null,
    isReleasePage ? loadList("candidates", last, Infinity) : null,
    isReleasePage && last ? loadCached("candidate", last.number, Infinity, loadCandidate) : null,
  ]);
  return { releases, candidates, lastCandidate };
}

/**
 * Loads only what `view.page` shows. `report` is the selected round's, and `baseline` an earlier
 * one, against which each member's change is measured. Either is null if it does not exist.
 */
export async function loadReports(view, status, maxAgeMilliseconds, signal) {
  const visibility = status.settings.report_visibility;
  if (visibility !== cache.visibility) cache = { visibility, entries: new Map() };
  const lastRound = status.committed_version;
  const firstRound = view.range === "all" ? 1 : Math.max(1, lastRound - Number(view.range) + 1);
  const roundNumber = view.round ?? lastRound;
  const baselineNumber = Math.min(roundNumber - 1, Math.max(1, roundNumber - BASELINE_DISTANCE));
  const loadReport = (name, number) =>
    number < 1 || number > lastRound
      ? null
      : loadCached(name, number, maxAgeMilliseconds, () => findReport(`reports/${number}`, signal));
  const loadHistory = (previous) => loadSummaries(firstRound, status, previous, signal);
  const [report, baseline, history, releaseReports] = await Promise.all([
    ROUND_PAGES.includes(view.page) ? loadReport("report", roundNumber) : null,
    view.page === "members" ? loadReport("baseline", baselineNumber) : null,
    HISTORY_PAGES.includes(view.page)
      ? loadCached("history", `${firstRound}-${lastRound}`, maxAgeMilliseconds, loadHistory)
      : null,
    loadReleases(view.page, status.releases, maxAgeMilliseconds, signal),
  ]);
  return {
    view,
    lastRound,
    roundNumber,
    report,
    baseline,
    summaries: history?.summaries,
    pendingRollbackVersion: status.pending_rollback?.version ?? null,
    ...releaseReports,
  };
}
