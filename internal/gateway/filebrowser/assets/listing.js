// The table of a directory's entries, of its deleted ones, or of a search's results. A view is {directory, search, isDeleted}.
import { createHTML, formatBytes, formatCount, formatQuantity } from "../dashboard/dom.js";
import { listPage, splitPath } from "./api.js";
import { isPublic, listRoots, loadBuckets } from "./buckets.js";
import { openPreview } from "./preview.js";
import { createButton, createName, escapeName, formatError, formatLocalTime, getElement, showNotice } from "./widgets.js";

const pageSize = 200;
// The catalog has no index of words, so a search scans names. It pauses after this many requests, or after a page of results.
const maxSearchRequests = 50;

// The view is in the URL's fragment, which no server or proxy receives.
export function formatViewURL({ directory, search = "", isDeleted = false }) {
  return `#${new URLSearchParams([["path", directory], ["search", search], ["deleted", isDeleted ? "1" : ""]].filter(([, value]) => value))}`;
}

export function parseViewURL(fragment) {
  const parameters = new URLSearchParams(fragment.slice(1)), path = parameters.get("path") ?? "";
  return { directory: path && !path.endsWith("/") ? `${path}/` : path, search: parameters.get("search") ?? "", isDeleted: parameters.has("deleted") };
}

const foldText = (text) => text.normalize("NFKD").replace(/\p{Mn}/gu, "").toLowerCase();

// The keys of a listing are in the order of their code points, which is not that of UTF-16.
const encodeSortKey = (text) => Array.from(text, (character) => character.codePointAt(0).toString(16).padStart(6, "0")).join("");

export class Listing {
  #session;
  #view;
  #onSelectionChange;
  #controller = new AbortController();
  #checkboxes = new Map();
  // #after continues the listing, and is undefined at its end.
  #after = "";
  #isLoading = false;
  #hasKeys = false;
  // #buckets is a promise, whose failure only leaves public entries unmarked.
  #buckets;
  // #pendingPaths are selected as soon as all their rows are loaded.
  #pendingPaths;

  constructor(session, view, onSelectionChange, selectedPaths) {
    [this.#session, this.#view, this.#onSelectionChange, this.#pendingPaths] = [session, view, onSelectionChange, new Set(selectedPaths)];
    this.#buckets = loadBuckets({ signal: this.#controller.signal }).catch(() => new Map());
    getElement("visibility").hidden = true;
    this.#buckets.then((buckets) => {
      if (!this.#controller.signal.aborted) getElement("visibility").hidden = !view.directory || view.isDeleted || !isPublic(session, buckets, view.directory);
    });
    getElement("rows").replaceChildren();
    getElement("listing").hidden = true;
    getElement("date-heading").textContent = view.isDeleted ? "Deleted" : "Modified";
    const isSelectable = view.isDeleted ? session.may_write : session.may_delete && view.directory;
    getElement("listing").classList.toggle("unselectable", !isSelectable);
  }

  close() {
    this.#controller.abort();
  }

  listSelectedEntries() {
    return [...this.#checkboxes].filter(([, checkbox]) => checkbox.checked).map(([entry]) => entry);
  }

  listSelectedPaths() {
    return [...this.#pendingPaths, ...this.listSelectedEntries().map(({ path }) => path)];
  }

  setSelection(isSelected) {
    this.#pendingPaths.clear();
    for (const checkbox of this.#checkboxes.values()) checkbox.checked = isSelected;
    this.#reportSelection();
  }

  #lacksPendingRows() {
    const lastKey = encodeSortKey(this.#after);
    return [...this.#pendingPaths].some((path) => encodeSortKey(splitPath(path).key) > lastKey);
  }

  // Returns a sentence about the pending paths that have no row, or "".
  #selectPendingRows() {
    for (const [{ path }, checkbox] of this.#checkboxes) checkbox.checked = this.#pendingPaths.delete(path) || checkbox.checked;
    const missingCount = this.#pendingPaths.size;
    this.#pendingPaths.clear();
    this.#reportSelection();
    return missingCount ? ` ${formatQuantity(missingCount, "selected item is", "selected items are")} no longer here.` : "";
  }

  #reportSelection() {
    const count = this.listSelectedEntries().length;
    Object.assign(getElement("select-all"), { checked: count > 0 && count === this.#checkboxes.size, indeterminate: count > 0 && count < this.#checkboxes.size });
    this.#onSelectionChange(count);
  }

  async #readEntries() {
    const { directory, search, isDeleted } = this.#view, { signal } = this.#controller;
    if (!directory) {
      const roots = await listRoots(this.#session, isDeleted, signal);
      const buckets = await this.#buckets;
      signal.throwIfAborted();
      this.#after = undefined;
      return roots.map((path) => ({ path, isPublic: !isDeleted && isPublic(this.#session, buckets, path) }));
    }
    // The gateway searches only current objects.
    const words = isDeleted ? "" : search, localWords = isDeleted ? foldText(search).split(/\s+/) : [];
    const page = await listPage(directory, { isDeleted, words, isRecursive: Boolean(search), after: this.#after, limit: search && isDeleted ? 1000 : pageSize }, { signal });
    this.#after = page.after;
    this.#hasKeys ||= page.entries.length > 0;
    const hasWords = (entry) => localWords.every((word) => foldText(entry.path.slice(directory.length)).includes(word));
    // An empty object that is named like a directory only marks that directory.
    return page.entries.filter((entry) => !(entry.sha256 && entry.path.endsWith("/") && !entry.size) && hasWords(entry));
  }

  #describeEnd() {
    const { directory, search, isDeleted } = this.#view, count = this.#checkboxes.size, hasMore = this.#after !== undefined;
    if (search) return `${formatQuantity(count, "match", "matches")}${hasMore ? ` up to ${escapeName(this.#after)}` : ""}.`;
    if (count) return hasMore ? `The first ${formatCount(count)} items.` : `${formatQuantity(count, "item")}.`;
    if (isDeleted) return "Nothing here was deleted.";
    if (!directory) return "There are no buckets yet.";
    return this.#hasKeys || !splitPath(directory).key ? "This folder is empty." : "This folder does not exist.";
  }

  // Adds a page of rows, and returns the first of them, if any.
  async loadMore() {
    const status = getElement("listing-status"), more = getElement("more"), earlierCount = this.#checkboxes.size;
    if (this.#view.directory && !this.#session.may_list) {
      more.hidden = true;
      return showNotice(status, "Your token can upload here, but cannot list files.");
    }
    if (this.#isLoading) return undefined;
    this.#isLoading = true;
    try {
      let requestCount = 0;
      const shouldSearchOn = () => this.#view.search && this.#checkboxes.size < earlierCount + pageSize && ++requestCount < maxSearchRequests;
      do {
        showNotice(status, this.#view.search ? "Searching…" : "Loading…");
        this.#addRows(await this.#readEntries());
      } while (this.#after !== undefined && (shouldSearchOn() || this.#lacksPendingRows()));
      showNotice(status, this.#describeEnd() + this.#selectPendingRows());
      more.textContent = this.#view.search ? "Search further" : "Show more";
    } catch (error) {
      if (this.#controller.signal.aborted) return undefined;
      showNotice(status, formatError(error), true);
      more.textContent = "Try again";
    }
    this.#isLoading = false;
    more.hidden = this.#after === undefined;
    return getElement("rows").children[earlierCount];
  }

  #addRows(entries) {
    getElement("rows").append(...entries.map((entry) => this.#createRow(entry)));
    getElement("listing").hidden = !this.#checkboxes.size;
    this.#reportSelection();
  }

  #createRow(entry) {
    const name = entry.path.slice(this.#view.directory.length) || "(unnamed file)", date = entry.ended_at ?? entry.mtime ?? entry.stored_at;
    const checkbox = createHTML("input", { type: "checkbox", "aria-label": `Select ${escapeName(name)}`, change: () => this.#reportSelection() });
    const showFile = () => {
      const files = [...this.#checkboxes.keys()].filter((other) => other.sha256);
      openPreview(this.#session, files, files.indexOf(entry));
    };
    const control = entry.sha256 ? createButton(createName(name), showFile, { class: "name", "aria-haspopup": "dialog" })
      : createHTML("a", { class: "name", href: formatViewURL({ directory: entry.path, isDeleted: this.#view.isDeleted }) }, createName(name));
    this.#checkboxes.set(entry, checkbox);
    return createHTML("tr", {},
      createHTML("td", { class: "select" }, createHTML("label", {}, checkbox)), createHTML("td", {}, control),
      createHTML("td", { class: "size" }, entry.sha256 ? formatBytes(entry.size) : entry.isPublic ? "Public" : ""), createHTML("td", { class: "date" }, date ? formatLocalTime(date) : ""));
  }
}
