// Lists that are longer than one page. The URL's fragment holds the position in each.
import { createElement, createLink, createNote, createPanel, createTable, formatCount, setKey } from "./dom.js";

const pageLength = 100;
const offsetPrefix = "offset.";

export const readParameters = () => new URLSearchParams(location.hash.slice(1));

// readOffsets returns the field offsets of a request.
export function readOffsets() {
  const entries = [...readParameters()].filter(([name, value]) => name.startsWith(offsetPrefix) && /^\d{1,9}$/.test(value));
  return Object.fromEntries(entries.map(([name, value]) => [name.slice(offsetPrefix.length), Number(value)]));
}

// createPageLink links to this page with one parameter changed, or removed if value is falsy.
function createPageLink(text, name, value) {
  const parameters = readParameters();
  if (value) parameters.set(name, value);
  else parameters.delete(name);
  return setKey(text, createLink(parameters, text));
}

const createPager = (...links) => links.some(Boolean) && setKey("pages", createElement("p", "pages", links));

// pageByOffset returns the note and the links of a page that shows shownCount of the items of the response's field list.
export function pageByOffset(list, shownCount, totalCount) {
  const offset = readOffsets()[list] ?? 0;
  const createOffsetLink = (text, target) => createPageLink(text, offsetPrefix + list, target);
  const lastOffset = Math.max(Math.ceil(totalCount / pageLength) - 1, 0) * pageLength;
  const range = shownCount > 0 ? `${formatCount(offset + 1)} to ${formatCount(offset + shownCount)}` : "none";
  return {
    note: shownCount === totalCount ? formatCount(totalCount) : `${range} of ${formatCount(totalCount)}`,
    links: createPager(offset > 0 && createOffsetLink("Previous page", Math.min(Math.max(offset - pageLength, 0), lastOffset)),
      offset < lastOffset && createOffsetLink("Next page", offset + pageLength), offset + pageLength < lastOffset && createOffsetLink("Last page", lastOffset)),
  };
}

// pageByCursor is pageByOffset for a list that continues from the value of parameter. nextCursor is falsy on the last page.
export function pageByCursor(parameter, shownCount, nextCursor) {
  const isFirst = !readParameters().get(parameter);
  return {
    note: `${formatCount(shownCount)}${isFirst && !nextCursor ? "" : " on this page"}${nextCursor ? ", and more" : ""}`,
    links: createPager(!isFirst && createPageLink("First page", parameter), nextCursor && createPageLink("Next page", parameter, nextCursor)),
  };
}

// createListPanel takes a result of pageByOffset or pageByCursor, and rows as createTable does.
export function createListPanel(title, { note, links }, headings, rows, { emptyText = "None.", footer } = {}) {
  return createPanel(title, note, rows.length > 0 ? createElement("div", "scroll list", createTable(headings, rows)) : createNote(emptyText), links, footer);
}
