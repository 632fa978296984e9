// Sign-in, and the refreshes of the status and of the reports.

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
import {
  initializeModelSelector,
  isModelRefused,
  refreshModels,
  renderModelRefusal,
} from "./model-selector.js";
import { initializeMembers } from "./page-members.js";
import { loadReports } from "./reports.js";
import { initializeToolbar, renderPage } from "./shell.js";
import { renderOutage, renderStatus } from "./status-bar.js";
import { readView } from "./view.js";

const REFRESH_MILLISECONDS = 5000;
// A status that takes longer is awaited, but the previous one is no longer shown as current.
const STATUS_OVERDUE_MILLISECONDS = 2000;
// Late evaluations revise a report without changing the status, so each refresh loads it again.
const MAX_REPORT_AGE_MILLISECONDS = REFRESH_MILLISECONDS / 2;
const SIGN_OUT_REASON_KEY = "layerfair-sign-out-reason";

const state = {
  view: readView(),
  status: null,
  statusError: null,
  // Undefined until it is requested in an outage, and null if the server does not answer.
  readiness: undefined,
  updatedAt: null,
  reports: null,
  reportError: null,
  failedView: null,
};
const mainElement = document.querySelector("main");
let reportController = null;
let statusTimer = null;
let isStatusRequested = false;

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

/** Sets `statusError` or `reportError`. An `error` of null clears it. */
function setError(field, error) {
  if (error?.code === "unauthenticated") return signOut(error.message);
  state[field] = error;
  renderOutage(state);
  if (error === null) return;
  if (state.reports?.view !== state.view) {
    state.failedView = state.view;
    renderPage(state);
  }
  mainElement.ariaBusy = "false";
  if (!(error instanceof ApiError)) console.error(error);
}

/**
 * Cancels the load in progress, whose late response could belong to another view. Renders the page
 * only if its data or the view changed.
 */
async function refreshReports(maxAgeMilliseconds) {
  reportController?.abort();
  const { signal } = (reportController = new AbortController());
  const { view, status } = state;
  try {
    const reports = await loadReports(view, status, maxAgeMilliseconds, signal);
    signal.throwIfAborted();
    if (Object.entries(reports).some(([name, value]) => state.reports?.[name] !== value)) {
      state.reports = reports;
      renderPage(state);
    }
    setError("reportError", null);
  } catch (error) {
    if (signal.aborted) return;
    setError("reportError", error);
  }
  mainElement.ariaBusy = "false";
  reportController = null;
  if (state.status !== status && !state.reportError) refreshReports(MAX_REPORT_AGE_MILLISECONDS);
}

/** Returns the status. While the response is overdue, the page shows the server's readiness. */
async function requestStatus() {
  let isSettled = false;
  const timer = setTimeout(async () => {
    const error = state.statusError ?? new ApiError("unreachable", "the response is overdue");
    setError("statusError", error);
    const readiness = await requestReadiness();
    if (isSettled) return;
    state.readiness = readiness;
    renderOutage(state);
  }, STATUS_OVERDUE_MILLISECONDS);
  try {
    return await requestJson("status");
  } finally {
    isSettled = true;
    clearTimeout(timer);
  }
}

/** Navigation never cancels this request, since that would postpone the detection of an outage. */
async function refreshStatus() {
  if (isStatusRequested) return;
  isStatusRequested = true;
  clearTimeout(statusTimer);
  try {
    const status = await requestStatus();
    Object.assign(state, { status, readiness: undefined, updatedAt: new Date() });
    renderStatus(state);
    setError("statusError", null);
    if (reportController === null) refreshReports(MAX_REPORT_AGE_MILLISECONDS);
    refreshModels();
  } catch (error) {
    state.readiness = await requestReadiness();
    const isRefused = await isModelRefused(error);
    setError("statusError", error);
    if (isRefused) renderModelRefusal(error);
  }
  isStatusRequested = false;
  if (!document.hidden) statusTimer = setTimeout(refreshStatus, REFRESH_MILLISECONDS);
}

/** The page is first rendered from cached data, which also works in an outage. */
function showView() {
  state.view = readView();
  mainElement.ariaBusy = "true";
  renderPage(state);
  if (state.status) refreshReports(Infinity);
  refreshStatus();
}

function startApplication() {
  getElement("sign-in").hidden = true;
  getElement("application").hidden = false;
  initializeModelSelector();
  window.onhashchange = showView;
  window.onresize = () => renderPage(state);
  document.onvisibilitychange = () => {
    if (!document.hidden && hasCredential()) refreshStatus();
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
    if (!(await isModelRefused(error))) return showSignIn(error.message);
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
