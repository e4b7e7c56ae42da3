// Shows an EditPreview: the difference, and who gains or loses access.
import { findAction } from "./admin-kinds.js";
import { createElement, createName, createNote, createProse, createTable, formatCount, formatQuantity, sumBy } from "./dom.js";
import { createFoldedList } from "./parts.js";

const maxDiffObjectCount = 100;
const markerClasses = { "+": "good", "-": "critical" };

const createDiff = (diff) => createElement("pre", "", diff.split(/^/m).map((line) => createElement("span", markerClasses[line.trimStart()[0]], line)));

function createNameList(names, totalCount, noun, plural) {
  const sampleNote = totalCount > names.length && ", among them";
  return [totalCount > 1 && createElement("b", "", formatQuantity(totalCount, noun, plural), sampleNote, ": "), createFoldedList(names.map(createName))];
}

function createAccessChange({ action, identityCount, groups }, severity, verb) {
  const { verb: actionVerb, noun } = findAction(action);
  const omittedCount = identityCount - sumBy(groups, (group) => group.identityCount);
  const rows = groups.map((group, index) => (
    { key: index, cells: [createNameList(group.identities, group.identityCount, "identity", "identities"), createNameList(group.targets, group.targetCount, noun)] }));
  return createElement("div", "",
    createElement("h3", severity, `${formatQuantity(identityCount, "identity", "identities")} ${verb}${identityCount === 1 ? "s" : ""} the right to ${actionVerb} a ${noun}`),
    createElement("div", "scroll list", createTable(["Who", "What"], rows)),
    omittedCount > 0 && createNote(`Not listed: ${formatQuantity(omittedCount, "identity", "identities")} with other ${noun}s.`));
}

export function createPreview({ diff, changeCount, warnings, gains, losses, isIncomplete }) {
  return [
    createElement("div", "", createDiff(diff), changeCount > maxDiffObjectCount && createNote(`These are the first ${maxDiffObjectCount} of ${formatCount(changeCount)} objects that change.`)),
    warnings.map((warning) => createElement("p", "gap", "Warning: ", createProse(warning))),
    isIncomplete && createElement("p", "gap", "The comparison timed out. More identities than those below may gain or lose access."),
    losses.map((change) => createAccessChange(change, "critical", "lose")),
    losses.length > 0 && createNote("Open connections that need a lost right are closed."),
    gains.map((change) => createAccessChange(change, "good", "gain")),
    gains.length + losses.length === 0 && !isIncomplete && createElement("p", "", "No identity gains or loses access."),
  ];
}
