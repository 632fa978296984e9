// Numbers and times as text. A missing value is shown as a dash.

export const MISSING = "–";

const COUNT_FORMAT = new Intl.NumberFormat("en-US");
const TIME_FORMAT = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const UNIT_SECONDS = { day: 86_400, hour: 3600, minute: 60 };
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export function formatNumber(value) {
  return value == null ? MISSING : COUNT_FORMAT.format(value);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

// Python, and so the command line, rounds the exact binary value, and ties to even. These formats
// do the same when they are given all digits of a number as a string.
const ROUNDING = { roundingMode: "halfEven", useGrouping: false, signDisplay: "negative" };
const EXACT_DIGIT_COUNT = 100;
const FIXED_FORMATS = [0, 1, 2, 3, 4].map(
  (count) =>
    new Intl.NumberFormat("en-US", {
      ...ROUNDING,
      minimumFractionDigits: count,
      maximumFractionDigits: count,
    }),
);
const SCORE_FORMAT = new Intl.NumberFormat("en-US", { ...ROUNDING, maximumSignificantDigits: 4 });

/** `decimalCount` is at most 4. */
export function formatFixed(value, decimalCount) {
  if (value == null) return MISSING;
  return FIXED_FORMATS[decimalCount].format(value.toPrecision(EXACT_DIGIT_COUNT));
}

/** Formats a loss or a named score with four significant digits. */
export function formatScore(value) {
  if (value == null) return MISSING;
  return Number(SCORE_FORMAT.format(value.toPrecision(EXACT_DIGIT_COUNT))).toPrecision(4);
}

export function formatPercent(fraction) {
  return fraction == null ? MISSING : `${formatFixed(100 * fraction, 1)}%`;
}

export function formatPercentTick(fraction) {
  return `${formatNumber(100 * fraction)}%`;
}

export function formatInterval(interval) {
  return interval ? interval.map(formatPercent).join(" to ") : MISSING;
}

export function formatSigned(value, formatMagnitude) {
  if (value == null) return MISSING;
  const magnitude = formatMagnitude(Math.abs(value));
  return Number(magnitude) === 0 ? magnitude : `${value < 0 ? "−" : "+"}${magnitude}`;
}

/** Formats a difference of fractions in percentage points. */
export function formatPoints(difference) {
  return formatSigned(difference, (magnitude) => formatFixed(100 * magnitude, 1));
}

export function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  const roundValue = (value) => Number(value.toPrecision(3));
  if (seconds > 0 && seconds < 0.1) return `${roundValue(seconds * 1000)} ms`;
  if (seconds < 600) return `${roundValue(seconds)} s`;
  return seconds < 7200 ? `${roundValue(seconds / 60)} min` : `${roundValue(seconds / 3600)} h`;
}

export function formatAge(seconds) {
  const unit = Object.keys(UNIT_SECONDS).find((name) => seconds >= UNIT_SECONDS[name]);
  return unit ? formatCount(Math.floor(seconds / UNIT_SECONDS[unit]), unit) : "under a minute";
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
