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

// createPageLink links to this page with the parameters of changes, each of which is removed if its value is falsy.
export function createPageLink(text, changes) {
  const parameters = readParameters();
  for (const [name, value] of Object.entries(changes)) {
    if (value) parameters.set(name, value);
    else parameters.delete(name);
  }
  return setKey(text, createLink(parameters, text));
}

// createPager takes [text, isEnabled, value of parameter] for each link. A disabled one stays as text, so that no other moves.
function createPager(parameter, ...targets) {
  const links = targets.map(([text, isEnabled, value]) => (isEnabled ? createPageLink(text, { [parameter]: value }) : createElement("span", "muted", text)));
  return targets.some(([, isEnabled]) => isEnabled) && setKey("pages", createElement("p", "pages", links));
}

// pageByOffset returns the note, the links and a key of a page that shows shownCount of the items of the response's field list.
export function pageByOffset(list, shownCount, totalCount) {
  const offset = readOffsets()[list] ?? 0;
  const lastOffset = Math.max(Math.ceil(totalCount / pageLength) - 1, 0) * pageLength;
  const range = shownCount > 0 ? `${formatCount(offset + 1)} to ${formatCount(offset + shownCount)}` : "none";
  return {
    key: offset,
    note: shownCount === totalCount ? formatCount(totalCount) : `${range} of ${formatCount(totalCount)}`,
    links: createPager(offsetPrefix + list, ["First page", offset > 0], ["Previous page", offset > 0, Math.min(Math.max(offset - pageLength, 0), lastOffset)],
      ["Next page", offset < lastOffset, offset + pageLength], ["Last page", offset < lastOffset, lastOffset]),
  };
}

// selectPage pages through items, all of which the browser has. It returns those to show, and the result of pageByOffset.
export function selectPage(list, items) {
  const offset = readOffsets()[list] ?? 0;
  const shown = items.slice(offset, offset + pageLength);
  return [shown, pageByOffset(list, shown.length, items.length)];
}

// pageByCursor is pageByOffset for a list that continues from the value of parameter. nextCursor is falsy on the last page.
export function pageByCursor(parameter, shownCount, nextCursor) {
  const cursor = readParameters().get(parameter) ?? "";
  return {
    key: cursor,
    note: `${formatCount(shownCount)}${!cursor && !nextCursor ? "" : " on this page"}${nextCursor ? ", and more" : ""}`,
    links: createPager(parameter, ["First page", cursor], ["Next page", nextCursor, nextCursor]),
  };
}

// createPagedList takes a result of pageByOffset or pageByCursor. Each page gets a new element, and so starts at its top.
// All pages have one height, so that the links below stay under the pointer.
export const createPagedList = ({ key, links }, content) => [setKey(`page ${key}`, createElement("div", `scroll list${links ? " paged" : ""}`, content)), links];

// createListPanel takes paging as createPagedList does, and rows as createTable does.
export function createListPanel(title, paging, headings, rows, { emptyText = "None.", header, footer } = {}) {
  return createPanel(title, paging.note, header, createPagedList(paging, rows.length > 0 ? createTable(headings, rows) : createNote(emptyText)), footer);
}
