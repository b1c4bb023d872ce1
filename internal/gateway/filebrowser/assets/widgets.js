// Names, dialogs and notices. Users' text always becomes text nodes.
import { createHTML, escapeName } from "../dashboard/dom.js";

export { createName, escapeName } from "../dashboard/dom.js";
export const getElement = (id) => document.getElementById(id);

export const createButton = (label, click, attributes = {}) => createHTML("button", { type: "button", click, ...attributes }, label);
export const formatLocalTime = (text) => new Date(text).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
export const formatError = (error) => escapeName(error.message.charAt(0).toUpperCase() + error.message.slice(1));

export function showNotice(element, text, isError = false) {
  element.textContent = text;
  element.classList.toggle("error", isError);
}

// Returns a listener that shows in element why action failed.
export const reportErrors = (element, action) => async (event) => {
  try {
    showNotice(element, "");
    await action(event);
  } catch (error) {
    showNotice(element, formatError(error), true);
  }
};

// Shows a modal dialog, which is removed when it closes. The browser confines the focus to it, and returns that afterwards.
export function openDialog(label, content, attributes = {}) {
  const dialog = createHTML("dialog", { "aria-label": label, close: () => dialog.remove(), ...attributes }, content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

// Shows a form until it is cancelled, or submit returns anything but false. It shows the errors of submit.
export function openForm({ title, fields, submitLabel, isDangerous = false, submit }) {
  const message = createHTML("p", { role: "alert" });
  const submitButton = createHTML("button", { class: isDangerous ? "danger" : "primary" }, submitLabel);
  const submitForm = reportErrors(message, async () => { if (await submit() !== false) dialog.close(); });
  const form = createHTML("form", { submit: (event) => { event.preventDefault(); submitForm(); } },
    createHTML("h2", {}, title), fields, message, createHTML("div", { class: "toolbar end" }, createButton("Close", () => dialog.close()), submitButton));
  const dialog = openDialog(title, form);
  return dialog;
}

// Returns whether the user has accepted. The focus starts on Close, so a repeated Enter accepts nothing.
export const askForConfirmation = (form) => new Promise((resolve) => {
  openForm({ ...form, submit: () => resolve(true) }).addEventListener("close", () => resolve(false));
});

export function startDownload(url, fileName) {
  createHTML("a", { href: url, download: fileName }).click();
}
