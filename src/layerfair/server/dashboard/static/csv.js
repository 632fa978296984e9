// Saves a table as a CSV file that spreadsheets open without evaluating its text.

import { createElement } from "./dom.js";

const quoteText = (text) => `"${text.replaceAll('"', '""')}"`;

/** With `isForcedText`, the cell is a string formula, so that "021" is not read as a number. */
function formatCell(value, isForcedText) {
  if (typeof value !== "string") return value ?? "";
  if (isForcedText) return quoteText(`=${quoteText(value)}`);
  return quoteText(/^\s*[=+\-@]/.test(value) ? `'${value}` : value);
}

/** `rows` are arrays of text, numbers and null. The column `forcedTextHeader` is optional. */
export function downloadCsv(fileName, headers, rows, forcedTextHeader) {
  const lines = [
    headers.map((header) => formatCell(header, false)),
    ...rows.map((row) =>
      row.map((value, index) => formatCell(value, headers[index] === forcedTextHeader)),
    ),
  ];
  // The byte order mark tells spreadsheets that the encoding is UTF-8.
  const parts = ["\ufeff", ...lines.map((cells) => `${cells.join(",")}\r\n`)];
  const url = URL.createObjectURL(new Blob(parts, { type: "text/csv" }));
  createElement("a", { href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
