// Authenticated requests. The credential lives in sessionStorage, so it ends with the tab.

const STORAGE_KEY = "layerfair-credential";
const REQUEST_TIMEOUT_MILLISECONDS = 15_000;
const READINESS_TIMEOUT_MILLISECONDS = 3000;

export const MODEL_NAME = new URLSearchParams(location.search).get("model");

/** `code` is the problem's code, or "unreachable" when there was no answer from layerfair. */
export class ApiError extends Error {
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

export function hasCredential() {
  return sessionStorage.getItem(STORAGE_KEY) !== null;
}

export function setCredential(credential) {
  sessionStorage.setItem(STORAGE_KEY, credential);
}

export function clearCredential() {
  sessionStorage.removeItem(STORAGE_KEY);
}

export async function requestJson(path, signal) {
  const timeout = AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS);
  const prefix = MODEL_NAME && path !== "models" ? `models/${encodeURIComponent(MODEL_NAME)}/` : "";
  let problem;
  try {
    // The URL is relative, so that a reverse proxy can serve the dashboard under a prefix.
    const response = await fetch(`v1/${prefix}${path}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem(STORAGE_KEY)}` },
      cache: "no-store",
      signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    });
    if (response.ok) return await response.json();
    problem = response.headers.get("Content-Type")?.startsWith("application/problem+json")
      ? await response.json()
      : { code: "unreachable", detail: `a proxy answered with status ${response.status}` };
  } catch {
    const detail = timeout.aborted ? "the request timed out" : "the connection failed";
    problem = { code: "unreachable", detail };
  }
  throw new ApiError(problem.code, problem.detail);
}

/** Returns what this page's server knows without a majority, or null if it does not answer. */
export async function requestReadiness() {
  try {
    const signal = AbortSignal.timeout(READINESS_TIMEOUT_MILLISECONDS);
    const response = await fetch("readyz", { cache: "no-store", signal });
    const reachableUrls = response.headers.get("Layerfair-Reachable-Servers");
    return {
      detail: response.ok ? null : (await response.json()).detail,
      reachableUrls: reachableUrls ? reachableUrls.split(" ") : null,
    };
  } catch {
    return null;
  }
}
