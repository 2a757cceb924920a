// The times of the API, such as "2027-01-08T06:00:00.000000+01:00".

const TIME_WITH_OFFSET = /(\d{4}-\d\d-\d\d)T([\d:]+)(\.\d+)?([+-]\d\d:\d\d)/g;

// Returns a function that turns such times into "2027-01-08 06:00:00". It keeps the offset if
// `texts` span a clock change, which may repeat an hour.
export function createTimeFormatter(texts) {
  const offsets = new Set(texts.map((text) => text.slice(-6)).filter((text) => /^[+-]\d\d:\d\d$/.test(text)));
  return (text) => text.replace(TIME_WITH_OFFSET, (_, date, time, fraction = "", offset) =>
    `${date} ${time}${fraction.replace(/\.?0*$/, "")}${offsets.size > 1 ? offset : ""}`);
}

// Returns `text` as a key has it, in UTC, where text order is time order. Returns "" for other text.
export function convertToKeyTime(text = "") {
  const [, seconds, fraction, offset] = text.match(/^(.{19})(\.\d{6})([+-]\d\d:\d\d)$/) ?? [];
  const time = Date.parse(seconds + offset);
  return Number.isNaN(time) ? "" : `${new Date(time).toISOString().slice(0, 19)}${fraction}Z`;
}

// Returns the times that a result's `description` names. An open bound is "".
export function getResolvedTimes(description = "") {
  const [, since = "", until = ""] = description.match(/ from (?:its first record|(\S+)) until (?:its end|(\S+))$/) ?? [];
  return { since, until };
}

// Returns such as "2027-01-08 06:00:00 (Europe/Oslo)". A link may name a zone that only the server knows.
export function formatDate(date, timeZone) {
  try {
    return `${date.toLocaleString("sv-SE", { timeZone })} (${timeZone})`;
  } catch {
    return formatDate(date, "UTC");
  }
}
