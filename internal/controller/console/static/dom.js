// Element construction and formatting. Strings only ever become text nodes.
import { patchChildren } from "./patch.js";

// populate skips children that are false, undefined or "", so that a condition can guard one.
function populate(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export function createElement(tag, className, ...children) {
  return populate(document.createElement(tag), className ? { class: className } : {}, children);
}

export function createSVG(tag, attributes, ...children) {
  return populate(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const setAttributes = (element, attributes) => populate(element, attributes, []);

// setKey makes a refresh match element by key, not by its index among its siblings.
export const setKey = (key, element) => setAttributes(element, { "data-key": key });

// setChildren updates the existing nodes, which keeps focus, selection and scroll offsets.
export function setChildren(id, ...children) {
  patchChildren(document.getElementById(id), createElement("div", "", children));
}

export function createBadge(severity, text) {
  return createElement("span", `badge ${severity}`, text);
}

// formatRoute returns the URL fragment of a page, such as #identity=scanner-1&service=wms.
export const formatRoute = (parameters) => `#${new URLSearchParams(parameters)}`;

export const createLink = (parameters, text) => setAttributes(createElement("a", "", text), { href: formatRoute(parameters) });

// createEditorLink links to a page of admin.html.
export const createEditorLink = (parameters, text) => setAttributes(createElement("a", "", text), { href: `admin.html${formatRoute(parameters)}` });

const maxUnbrokenLength = 24;

// createName lets only a long name wrap, so that it neither hides columns nor squeezes short names.
export const createName = (name) => createElement("span", name.length > maxUnbrokenLength ? "long-name" : "short-name", name);

// createObjectLink takes a kind of identity, service or router. It returns "" for an empty name.
export const createObjectLink = (kind, name) => name && createLink({ [kind]: name }, createName(name));

export const joinNodes = (nodes) => nodes.map((node, index) => [index > 0 && ", ", node]);

export const createObjectLinks = (kind, names) => joinNodes(names.map((name) => createObjectLink(kind, name)));

export const createNote = (...children) => createElement("p", "muted", children);

// A controller writes a past time as 2027-01-08T13:45:57Z (5s ago).
const pastTimePattern = /\d{4}-\d\d-\d\dT[\d:]{8}Z(?= \([^)]+ ago\))/g;

// createPhrase shows the parts of text between backticks as code, and past times in the browser's time zone.
export function createPhrase(text) {
  const localized = text.replace(pastTimePattern, (time) => formatTime(Date.parse(time)));
  return localized.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));
}

// createProse is createPhrase with a capital letter, for text that does not start with a name. A field such as expected_index keeps its case.
export const createProse = (text) => createPhrase(/^[a-z]+_/.test(text) ? text : text.charAt(0).toUpperCase() + text.slice(1));

// createTable takes rows of the form { key, cells }. A narrow screen shows each cell beside its data-label.
export function createTable(headings, rows) {
  const createCell = (cell, index) => setAttributes(createElement("td", "", createElement("div", "", cell)), { "data-label": headings[index] });
  return createElement("table", "",
    createElement("thead", "", createElement("tr", "", headings.map((heading) => createElement("th", "", heading)))),
    createElement("tbody", "", rows.map(({ key, cells }) => setKey(key, createElement("tr", "", cells.map(createCell))))));
}

export function createPanel(title, note, ...children) {
  return setKey(title, createElement("section", "panel", createElement("h2", "", title, createElement("small", "", note)), children));
}

// formatTime returns "" for 0, and omits today's date.
export function formatTime(timeMs) {
  if (!Number(timeMs)) return "";
  const time = new Date(Number(timeMs));
  const date = time.toDateString() === new Date().toDateString() ? "" : `${time.toLocaleDateString([], { dateStyle: "medium" })} `;
  return date + time.toLocaleTimeString([], { hourCycle: "h23" });
}

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (value) => compactFormat.format(value);
export const formatCount = (value) => Number(value).toLocaleString("en");
export const formatQuantity = (count, noun, plural = `${noun}s`) => `${formatCount(count)} ${count === 1 ? noun : plural}`;
export const sumBy = (items, readValue) => items.reduce((total, item) => total + readValue(item), 0);

export function formatDuration(milliseconds) {
  const seconds = Math.floor(Math.max(milliseconds, 0) / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

export const formatRoundTrip = (roundTripUs) => (roundTripUs / 1000).toFixed(roundTripUs < 10000 ? 1 : 0);

const seriesColorCount = 7;

export const selectSeriesClass = (memberIndex) => `series-${memberIndex % seriesColorCount}`;
