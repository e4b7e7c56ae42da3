// Navigation in admin.html, and the notice that precedes each of its pages.
import { showEditor } from "./admin-editor.js";
import { objectKinds } from "./admin-kinds.js";
import { showList } from "./admin-list.js";
import { session } from "./admin-session.js";
import { showDevices } from "./admin-token.js";
import { createElement, createLink, createName, setAttributes, setChildren } from "./dom.js";
import { readParameters } from "./paging.js";
import { createVerdict } from "./parts.js";
import { pollRoute } from "./request.js";

const page = document.getElementById("page");
let navigation;
let shownSubject;

function createNotice({ response, error }) {
  const overviewLink = createElement("p", "", setAttributes(createElement("a", "", "The overview has the next step."), { href: "./" }));
  if (error) return createVerdict({ severity: "SEVERITY_CRITICAL", headline: "The cluster's state is unknown, so nothing can be changed", detail: error.message }, overviewLink);
  if (response.quorum) return false;
  const detail = "The cluster refuses every change and enrollment until a majority of its controllers is back. What this page shows may be out of date";
  return createVerdict({ severity: "SEVERITY_CRITICAL", headline: "No quorum: nothing can be changed now", detail }, overviewLink);
}

function showRoute() {
  navigation?.abort();
  navigation = new AbortController();
  const parameters = readParameters();
  const offeredKinds = Object.values(objectKinds).filter((kind) => kind.isListed || session.mayEnroll);
  const kind = offeredKinds.find(({ noun }) => noun === parameters.get("kind")) ?? objectKinds.service;
  setChildren("tabs", setAttributes(createElement("a", "", "Overview"), { href: "./" }),
    offeredKinds.map(({ noun, title }) => setAttributes(createLink({ kind: noun }, title), noun === kind.noun ? { "aria-current": "page" } : {})));
  const name = parameters.get("name") ?? "";
  const isNew = parameters.has("new") && session.mayEdit;
  const subject = JSON.stringify([kind.noun, name, isNew, session.role]);
  // Another page or filter of the same list keeps its nodes, and so the focus.
  if (subject !== shownSubject) page.replaceChildren();
  shownSubject = subject;
  if (isNew || (name && kind.isListed)) showEditor(kind, isNew ? "" : name, navigation.signal);
  else if (kind.isListed) showList(kind, navigation.signal);
  else showDevices(name);
}

pollRoute("status", { intervalMs: 1000 }, (result) => {
  setChildren("notice", createNotice(result));
  const { caller, callerRole, quorum } = result.response ?? {};
  session.setWritable(Boolean(quorum && !result.error));
  if (!caller || callerRole === session.role) return;
  session.role = callerRole;
  setChildren("caller", "Signed in as ", createElement("b", "", createName(caller)), ` (${callerRole})`);
  showRoute();
});
window.addEventListener("hashchange", () => {
  if (!session.role) return;
  showRoute();
  if (!page.contains(document.activeElement)) page.focus();
});
