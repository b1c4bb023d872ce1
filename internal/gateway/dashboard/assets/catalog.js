// The catalog's groups and their log stores.
import { createEmpty, createHTML, createNote, createRow, createTable, formatCount } from "./dom.js";

const conditionsByState = {
  degraded: ["warning", "A catalog group lacks a current log store"],
  waiting: ["critical", "The catalog is waiting for servers"],
  halted: ["critical", "The catalog is halted and needs an operator"],
};

export const listCatalogConditions = (log) => (log.state in conditionsByState ? [conditionsByState[log.state]] : []);

function formatCopy({ address, state, lag_entries: lagEntries, is_leaving: isLeaving }) {
  const details = [state !== "current" && state, lagEntries && `lag ${formatCount(lagEntries)}`, isLeaving && "leaving"].filter(Boolean);
  return details.length ? `${address} (${details.join(", ")})` : address;
}

export function renderCatalogGroups(_, log) {
  if (!log.groups.length) return createEmpty("No coordinator answered.", "critical");
  const rows = log.groups.toSorted((a, b) => (a.state === "healthy") - (b.state === "healthy"))
    .map((group) => createRow({}, [String(group.id), group.state, group.copies.map(formatCopy).join(", ") || "none"]));
  return createHTML("div", { class: "scroll", tabindex: "0" }, createTable(["Group", "State", "Log stores"], rows));
}

export const renderCatalogNotes = (_, log) => createHTML("div", { class: "scroll", tabindex: "0" },
  log.problems.map((problem) => createHTML("p", { class: "error" }, problem)), log.limits.map(createNote));
