// Loads the reports that a view needs, reusing what cannot have changed.

import { requestJson } from "./api.js";

const SUMMARY_PAGE_SIZE = 2000;
// Late evaluations revise a report until it is archived, within this many rounds plus the
// staleness limit.
const REVISABLE_ROUND_COUNT = 48;
const BASELINE_DISTANCE = 25;

export const HISTORY_PAGES = ["overview", "rounds"];
export const ROUND_PAGES = [...HISTORY_PAGES, "members", "layers"];

const cache = new Map();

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
  const entry = cache.get(name);
  const now = performance.now();
  if (entry?.key === key && now - entry.loadedAt < maxAgeMilliseconds) return entry.value;
  const value = await load(entry?.value);
  cache.set(name, { key, value, loadedAt: now });
  return value;
}

/** The reports of releases and candidates never change, so only a new number reloads them. */
async function loadReleases(page, { current, last_candidate: last }, signal) {
  const loadList = (name, latest) =>
    loadCached(name, latest?.number ?? 0, Infinity, async () =>
      latest ? (await requestJson(name, signal))[name] : [],
    );
  const loadCandidate = () => findReport(`candidates/${last.number}`, signal);
  const isReleasePage = page === "releases";
  const [releases, candidates, lastCandidate] = await Promise.all([
    isReleasePage || HISTORY_PAGES.includes(page) ? loadList("releases", current) : null,
    isReleasePage ? loadList("candidates", last) : null,
    isReleasePage && last ? loadCached("candidate", last.number, Infinity, loadCandidate) : null,
  ]);
  return { releases, candidates, lastCandidate };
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
    loadReleases(view.page, status.releases, signal),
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
