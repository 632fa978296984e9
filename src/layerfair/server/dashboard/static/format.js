// Numbers and times as text. A missing value is shown as a dash.

export const MISSING = "–";

const COUNT_FORMAT = new Intl.NumberFormat("en-US");
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export function formatNumber(value) {
  return value == null ? MISSING : COUNT_FORMAT.format(value);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatPercent(fraction) {
  return fraction == null ? MISSING : `${(100 * fraction).toFixed(1)}%`;
}

export function formatPercentTick(fraction) {
  return `${formatNumber(100 * fraction)}%`;
}

export function formatInterval(interval) {
  return interval ? interval.map(formatPercent).join(" to ") : MISSING;
}

/** Formats a difference of fractions in percentage points. */
export function formatPoints(difference) {
  if (difference == null) return MISSING;
  const magnitude = Math.abs(100 * difference).toFixed(1);
  return Number(magnitude) === 0 ? magnitude : `${difference < 0 ? "−" : "+"}${magnitude}`;
}

export function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  const roundValue = (value) => Number(value.toPrecision(3));
  if (seconds > 0 && seconds < 0.1) return `${roundValue(seconds * 1000)} ms`;
  if (seconds < 600) return `${roundValue(seconds)} s`;
  return seconds < 7200 ? `${roundValue(seconds / 60)} min` : `${roundValue(seconds / 3600)} h`;
}

export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log10(Math.max(1, byteCount)) / 3);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${BYTE_UNITS[exponent]}`;
}

export function formatTime(unixSeconds) {
  return TIME_FORMAT.format(1000 * unixSeconds);
}

export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}
