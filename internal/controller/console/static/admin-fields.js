// Form fields. Each is { element, readValue }. An undefined value is omitted from the manifest. Only the controller validates.
import { createElement, createPhrase, setAttributes } from "./dom.js";
import { createInput, createSelect } from "./parts.js";

const verbatimInput = { autocomplete: "off", autocapitalize: "off", spellcheck: false };
let fieldCount = 0;

function labelControl(label, hint, control, ...others) {
  const id = `field-${++fieldCount}`;
  setAttributes(control, { id, "aria-describedby": `${id}-hint` });
  const isCheckbox = control.type === "checkbox";
  return createElement("div", "field", setAttributes(createElement("label", "", isCheckbox && control, label), { for: id }), !isCheckbox && control, others,
    setAttributes(createElement("small", "", createPhrase(hint)), { id: `${id}-hint` }));
}

const createListInput = (items = []) => setAttributes(createElement("textarea", "", items.join(", ")), { ...verbatimInput, rows: 1 });
const readList = (input) => input.value.split(/[\s,]+/).filter(Boolean);

export function createTextField(label, hint, value, attributes) {
  const input = createInput({ ...verbatimInput, ...attributes, value });
  return { element: labelControl(label, hint, input), readValue: () => input.value.trim() || undefined };
}

export function createListField(label, hint, items) {
  const input = createListInput(items);
  return { element: labelControl(label, hint, input), readValue: () => (readList(input).length > 0 ? readList(input) : undefined) };
}

export function createFlagField(label, hint, isSet = false) {
  const input = Object.assign(createInput({ type: "checkbox" }), { checked: isSet });
  return { element: labelControl(label, hint, input), readValue: () => input.checked || undefined };
}

export function createChoiceField(label, hint, options, value) {
  const select = createSelect(label, options, value);
  return { element: labelControl(label, hint, select), readValue: () => select.value };
}

// createSelectorField edits a selector of a policy. plural names what it selects.
export function createSelectorField(label, hint, plural, selector = { any_of: [] }) {
  const [[mode, items]] = Object.entries(selector);
  const select = createSelect(label, { any_of: "With any of these attributes", all_of: "With all of these attributes", names: "With these names", all: `All ${plural}` }, mode);
  const input = createListInput(mode === "all" ? [] : items);
  function updateInput() {
    const noun = select.value === "names" ? "names" : "attributes";
    input.hidden = select.value === "all";
    setAttributes(input, { "aria-label": `${label}: ${noun}`, placeholder: `Type ${noun}, separated by commas` });
  }
  select.addEventListener("change", updateInput);
  updateInput();
  return { element: labelControl(label, hint, select, input), readValue: () => ({ [select.value]: select.value === "all" || readList(input) }) };
}

// createForm calls handleSubmit in place of a navigation. Disabling the form's first child disables all of it.
export function createForm(handleSubmit, ...children) {
  const form = createElement("form", "panel editor", createElement("fieldset", "", children));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleSubmit();
  });
  return form;
}
