// Sign-in and the refresh loop.

import {
  ApiError,
  clearCredential,
  hasCredential,
  requestJson,
  requestReadiness,
  setCredential,
} from "./api.js";
import { getElement } from "./dom.js";
import { capitalizeText } from "./format.js";
import { initializeMembers } from "./page-members.js";
import { loadReports } from "./reports.js";
import { initializeToolbar, renderPage } from "./shell.js";
import { renderOutage, renderStatus } from "./status-bar.js";
import { readView } from "./view.js";

const REFRESH_MILLISECONDS = 5000;
// Late evaluations revise a report without changing the status.
const MAX_REPORT_AGE_MILLISECONDS = 30_000;
const SIGN_OUT_REASON_KEY = "layerfair-sign-out-reason";

const state = {
  view: readView(),
  status: null,
  isStatusCurrent: false,
  readiness: null,
  updatedAt: null,
  reports: null,
  failedView: null,
};
const mainElement = document.querySelector("main");
let refreshController = null;
let refreshTimer = null;

function showSignIn(message) {
  clearCredential();
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = capitalizeText(message);
  getElement("credential").select();
}

/** Reloading discards all data, so that the next user of this tab sees none of it. */
function signOut(reason = "") {
  clearCredential();
  sessionStorage.setItem(SIGN_OUT_REASON_KEY, reason);
  location.reload();
}

function reportError(error) {
  if (error.code === "unauthenticated") return signOut(error.message);
  renderOutage(state, error);
  if (state.reports?.view !== state.view) {
    state.failedView = state.view;
    renderPage(state);
  }
  if (!(error instanceof ApiError)) console.error(error);
}

async function refreshStatus(signal) {
  try {
    state.status = await requestJson("status", signal);
  } catch (error) {
    const readiness = signal.aborted ? null : await requestReadiness();
    if (!signal.aborted) Object.assign(state, { isStatusCurrent: false, readiness });
    throw error;
  }
  Object.assign(state, { isStatusCurrent: true, updatedAt: new Date() });
  renderStatus(state);
}

/** Renders the page only if its data or the view changed. */
async function refreshReports(maxAgeMilliseconds, signal) {
  const reports = await loadReports(state.view, state.status, maxAgeMilliseconds, signal);
  signal.throwIfAborted();
  if (Object.entries(reports).every(([name, value]) => state.reports?.[name] === value)) return;
  state.reports = reports;
  renderPage(state);
  mainElement.ariaBusy = "false";
}

/**
 * Cancels the refresh in progress, whose late response could belong to another view. With
 * `isViewNew`, the page is first rendered from cached data, which also works in an outage.
 */
async function refreshData(isViewNew = false) {
  clearTimeout(refreshTimer);
  refreshController?.abort();
  const { signal } = (refreshController = new AbortController());
  try {
    if (isViewNew && state.status) await refreshReports(Infinity, signal);
    await refreshStatus(signal);
    await refreshReports(MAX_REPORT_AGE_MILLISECONDS, signal);
    renderOutage(state, null);
  } catch (error) {
    if (signal.aborted) return;
    reportError(error);
  }
  mainElement.ariaBusy = "false";
  if (!document.hidden) refreshTimer = setTimeout(refreshData, REFRESH_MILLISECONDS);
}

function showView() {
  state.view = readView();
  mainElement.ariaBusy = "true";
  renderPage(state);
  refreshData(true);
}

function startApplication() {
  getElement("sign-in").hidden = true;
  getElement("application").hidden = false;
  window.onhashchange = showView;
  window.onresize = () => renderPage(state);
  document.onvisibilitychange = () => {
    if (!document.hidden && hasCredential()) refreshData();
  };
  showView();
}

async function signIn(event) {
  event.preventDefault();
  const credential = getElement("credential").value.trim();
  if (!/^[!-~]{1,256}$/.test(credential)) {
    return showSignIn("a credential is one word of at most 256 ASCII characters");
  }
  setCredential(credential);
  try {
    await requestJson("status");
  } catch (error) {
    return showSignIn(error.message);
  }
  getElement("credential").value = "";
  startApplication();
}

initializeToolbar();
initializeMembers();
getElement("sign-in").onsubmit = signIn;
getElement("sign-out").onclick = () => signOut();
if (hasCredential()) {
  startApplication();
} else {
  showSignIn(sessionStorage.getItem(SIGN_OUT_REASON_KEY) ?? "");
  sessionStorage.removeItem(SIGN_OUT_REASON_KEY);
}
