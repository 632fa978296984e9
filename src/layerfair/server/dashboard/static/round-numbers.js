// Arithmetic on round numbers. `skippedRanges` are the inclusive ranges that restores have skipped.

export function isInRanges(number, ranges) {
  return ranges.some(([first, last]) => first <= number && number <= last);
}

/** Returns the number of rounds after `earlier`, up to `later`. */
export function countRoundsBetween(earlier, later, skippedRanges) {
  return skippedRanges
    .filter(([first, last]) => earlier < first && last < later)
    .reduce((count, [first, last]) => count - (last - first + 1), later - earlier);
}

/** Returns the number of the round that is `count` rounds before `number`. It can be below 1. */
export function subtractRounds(number, count, skippedRanges) {
  return skippedRanges.reduceRight(
    (result, [first, last]) =>
      result <= last && last < number ? result - (last - first + 1) : result,
    number - count,
  );
}

/** Returns the ranges that `restores`, which are [version, restored version], left discarded. */
export function listDiscardedRanges(restores) {
  const ranges = [];
  let lastAncestor = Infinity;
  for (const [version, restoredVersion] of restores.toReversed()) {
    if (version > lastAncestor) continue;
    ranges.push([restoredVersion + 1, version - 1]);
    lastAncestor = restoredVersion;
  }
  return ranges;
}
