// What the page may offer. The controllers enforce both the role and quorum.
import { createElement, setAttributes } from "./dom.js";

let isWritable = false;

export const session = {
  // role is admin, helpdesk or viewer, or "" before the first status.
  role: "",
  get mayEdit() { return this.role === "admin"; },
  get mayEnroll() { return ["admin", "helpdesk"].includes(this.role); },
  setWritable(value) {
    isWritable = value;
    for (const button of document.querySelectorAll("[data-writes]")) button.disabled = !value;
  },
};

// createButton makes a form's submit button if handleClick is undefined.
export function createButton(className, text, handleClick) {
  const button = setAttributes(createElement("button", className, text), { type: handleClick ? "button" : "submit" });
  if (handleClick) button.addEventListener("click", handleClick);
  return button;
}

// createWriteButton makes a button that is disabled while the cluster has no quorum.
export function createWriteButton(text, handleClick) {
  return Object.assign(setAttributes(createButton("primary", text, handleClick), { "data-writes": "" }), { disabled: !isWritable });
}
