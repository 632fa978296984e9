export function computeMean(values) {
  return values.length ? values.reduce((sum, value) => sum + value, 0) / values.length : null;
}

/** Returns [minimum, maximum]. Spreading a long array into Math.min would overflow the stack. */
export function computeExtent(values) {
  return values.reduce(
    ([low, high], value) => [Math.min(low, value), Math.max(high, value)],
    [Infinity, -Infinity],
  );
}

export function sortNumbers(values) {
  return values.toSorted((left, right) => left - right);
}

export function computeMedian(values) {
  const middle = (values.length - 1) / 2;
  return computeMean(sortNumbers(values).slice(Math.floor(middle), Math.ceil(middle) + 1));
}
