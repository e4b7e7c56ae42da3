// Element construction and formatting. Strings only ever become text nodes.

function populate(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== false));
  return element;
}

export function createElement(tag, className, ...children) {
  return populate(document.createElement(tag), className ? { class: className } : {}, children);
}

export function createSVG(tag, attributes, ...children) {
  return populate(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function setChildren(id, ...children) {
  const element = document.getElementById(id);
  element.replaceChildren();
  populate(element, {}, children);
}

// setText leaves equal text in place, which keeps a selection and does not repeat a screen reader's announcement.
export function setText(id, text) {
  const element = document.getElementById(id);
  if (element.textContent !== text) element.textContent = text;
}

export function createBadge(severity, text) {
  return createElement("span", `badge ${severity}`, text);
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "",
    createElement("thead", "", createRow("th", headings)),
    createElement("tbody", "", rows.map((cells) => createRow("td", cells))));
}

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => compactFormat.format(value);
export const formatCount = (value) => Number(value).toLocaleString("en");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sumBy = (items, readValue) => items.reduce((total, item) => total + readValue(item), 0);

export function formatDuration(milliseconds) {
  const seconds = Math.floor(Math.max(milliseconds, 0) / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

const seriesColorCount = 7;

export const selectSeriesClass = (memberIndex) => `series-${memberIndex % seriesColorCount}`;
