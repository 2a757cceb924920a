// The query form. Its fields are the page's URL parameters, so a query can be bookmarked or shared.

import { INTERVALS } from "./count_chart.js";
import { createElement, getElement } from "./page.js";

const form = getElement("query");
const filters = getElement("filters");

const createFilterInput = (value) => createElement("input", {
  name: "where", value, size: 22, ariaLabel: "Filter", autocapitalize: "none", spellcheck: false,
  placeholder: filters.children.length ? "and, such as grams>=1000" : "event=damaged,lost",
});

// Returns the parameters. `where` and `column` are arrays; the URL alone holds the latter.
export function readForm() {
  const data = new FormData(form);
  return {
    ...Object.fromEntries(data),
    route: data.get("route").trim(),
    where: data.getAll("where").filter((text) => text.trim()),
    column: new URLSearchParams(location.search).getAll("column"),
  };
}

export function fillFormFromUrl() {
  const parameters = new URLSearchParams(location.search);
  const localZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const zone = parameters.get("time_zone") || localZone;
  const zones = new Set([zone, localZone, "UTC", ...Intl.supportedValuesOf("timeZone")]);
  form.elements.time_zone.replaceChildren(...[...zones].map((name) => new Option(name, name)));
  form.elements.interval.replaceChildren(new Option("automatic", ""),
    ...INTERVALS.map((name) => new Option(name, name, false, name === parameters.get("interval"))));
  filters.replaceChildren();
  for (const input of form.querySelectorAll("input")) {
    if (input.type === "checkbox") input.checked = parameters.get(input.name) === input.value;
    else input.value = parameters.get(input.name) ?? "";
  }
  for (const text of [...parameters.getAll("where"), ""]) filters.append(createFilterInput(text));
}

// The last filter is always empty.
filters.addEventListener("input", () => filters.lastChild.value && filters.append(createFilterInput("")));
