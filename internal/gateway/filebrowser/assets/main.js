// Sign-in, navigation and the toolbars. The token is in the tab's session storage, which stored files cannot read, because
// the gateway gives each of them an origin of its own.
import { createHTML, formatCount } from "../dashboard/dom.js";
import { callAPI, connection } from "./api.js";
import { downloadArchive } from "./archive.js";
import { askForDeletion, askForDirectory, askForMove, askForRestore } from "./changes.js";
import { stopJobs } from "./jobs.js";
import { Listing, formatViewURL, parseViewURL } from "./listing.js";
import { collectDroppedFiles, getChosenPath, startUpload } from "./upload.js";
import { createName, escapeName, formatError, formatLocalTime, getElement, reportErrors, showNotice } from "./widgets.js";

const tokenKey = "holdfast-files-token";
// The page gets no sign of these omissions.
const chosenDirectoryNote = "A browser leaves out empty folders here, and can leave out symbolic links and all files and folders whose names are not UTF-8. " +
  "So compare the number of files with your folder. If you drop the folder on this page instead, it keeps empty folders and reports such names.";
const droppedDirectoryNote = "A browser can leave out symbolic links.";
const notice = getElement("notice");
let session, sessionToken, view, listing;

// If the browser blocks site data, a reload signs out.
function useStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

const isInScope = (directory) => !session.scopes.length || session.scopes.some((scope) => directory.startsWith(scope));
const mayUploadHere = () => session.may_write && view.directory !== "" && !view.isDeleted && isInScope(view.directory);

function drawCrumbs() {
  const elements = view.directory.split("/").slice(0, -1);
  const crumbs = [["All", ""], ...elements.map((element, index) => [element || "(unnamed)", `${elements.slice(0, index + 1).join("/")}/`])];
  getElement("crumbs").replaceChildren(...crumbs.map(([label, directory]) => {
    if (directory === view.directory && !view.search) return createHTML("span", { "aria-current": "page" }, createName(label), view.isDeleted ? " (deleted files)" : "");
    return !directory || isInScope(directory) ? createHTML("a", { href: formatViewURL({ directory, isDeleted: view.isDeleted }) }, createName(label)) : createHTML("span", {}, createName(label));
  }));
  document.title = `${escapeName(crumbs.at(-1)[0])} – Holdfast files`;
}

function drawToolbar() {
  const isInside = view.directory !== "";
  for (const [id, isShown] of Object.entries({
    "search-form": session.may_list && isInside, "upload-files": mayUploadHere(), "upload-directory": mayUploadHere(),
    create: mayUploadHere() || (session.may_write && !isInside && !view.isDeleted && !session.scopes.length),
    zip: session.may_list && session.may_read && isInside && !view.isDeleted && !view.search, "toggle-deleted": session.may_list,
    move: !view.isDeleted, delete: !view.isDeleted, restore: view.isDeleted,
  })) getElement(id).hidden = !isShown;
  getElement("create").textContent = isInside ? "New folder" : "New bucket";
  getElement("toggle-deleted").textContent = view.isDeleted ? "Hide deleted" : "Show deleted";
}

function drawSelection(count) {
  getElement("selection").hidden = !count;
  getElement("selection-count").textContent = `${formatCount(count)} selected`;
}

function loadListing(selectedPaths = []) {
  listing?.close();
  listing = new Listing(session, view, drawSelection, selectedPaths);
  drawSelection(0);
  getElement("more").hidden = true;
  listing.loadMore();
}

// Keeps the selection, and the focus near it.
function reloadListing() {
  const hadFocus = getElement("listing").contains(document.activeElement);
  loadListing(listing.listSelectedPaths());
  if (hadFocus) getElement("crumbs").focus({ preventScroll: true });
}

function showView() {
  view = parseViewURL(location.hash);
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  showNotice(notice, "");
  getElement("search").value = view.search;
  drawCrumbs();
  drawToolbar();
  loadListing();
  // A link or button that had the focus may be gone. Tab then continues from the top of the new view.
  if (!document.activeElement.checkVisibility?.() || document.activeElement === document.body) getElement("crumbs").focus();
}

function navigateTo(nextView) {
  if (formatViewURL(nextView) === formatViewURL(view)) reloadListing();
  else location.hash = formatViewURL(nextView);
}

function clearSelection() {
  listing.setSelection(false);
  // This follows the close of a dialog, which returns the focus to a button that is now hidden.
  setTimeout(() => getElement("crumbs").focus({ preventScroll: true }));
}

function uploadChosenFiles({ target }) {
  const uploads = [...target.files].map((file) => ({ file, path: view.directory + getChosenPath(file) }));
  // The same choice must be possible again, to resume it.
  target.value = "";
  const note = target.webkitdirectory ? chosenDirectoryNote : "";
  if (uploads.length) startUpload(session, view.directory, uploads, { note });
  else showNotice(notice, note);
}

async function uploadDroppedFiles(event) {
  event.preventDefault();
  // The items are readable only during the event.
  const entries = [...event.dataTransfer.items].filter((item) => item.kind === "file").map((item) => item.webkitGetAsEntry()), { directory } = view, uploads = [];
  if (!mayUploadHere()) throw new Error("files cannot be uploaded here");
  for (const entry of entries) await collectDroppedFiles(entry, directory, uploads);
  if (uploads.length) startUpload(session, directory, uploads, { note: entries.some((entry) => entry?.isDirectory) ? droppedDirectoryNote : "" });
}

function addListeners() {
  for (const [id, action] of Object.entries({
    "upload-files": () => getElement("file-input").click(),
    "upload-directory": () => getElement("directory-input").click(),
    create: () => askForDirectory(view.directory, (directory) => navigateTo({ directory })),
    zip: () => downloadArchive(view.directory),
    "toggle-deleted": () => navigateTo({ ...view, isDeleted: !view.isDeleted }),
    more: async () => (await listing.loadMore())?.querySelector(".name").focus(),
    "select-all": ({ target: { checked } }) => listing.setSelection(checked),
    move: () => askForMove(session, listing.listSelectedEntries(), clearSelection),
    delete: () => askForDeletion(listing.listSelectedEntries(), clearSelection),
    restore: () => askForRestore(listing.listSelectedEntries(), clearSelection),
    "sign-out": () => { useStorage((storage) => storage.removeItem(tokenKey)); location.reload(); },
  })) getElement(id).addEventListener("click", reportErrors(notice, action));
  for (const id of ["file-input", "directory-input"]) getElement(id).addEventListener("change", uploadChosenFiles);
  getElement("search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    navigateTo({ ...view, search: getElement("search").value.trim() });
  });
  const markDropTarget = (isTarget) => document.querySelector("main").classList.toggle("dropping", isTarget);
  addEventListener("dragover", (event) => { event.preventDefault(); markDropTarget(mayUploadHere()); });
  for (const name of ["dragleave", "drop"]) addEventListener(name, () => markDropTarget(false));
  addEventListener("drop", reportErrors(notice, uploadDroppedFiles));
  addEventListener("hashchange", showView);
  addEventListener("fileschanged", reloadListing);
}

function showLogin(reason) {
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  [getElement("page").hidden, getElement("login").hidden, getElement("login-error").textContent] = [true, false, reason];
  getElement("token").focus();
}

async function signIn(token) {
  connection.token = token;
  const isFirst = !session, isOtherToken = !isFirst && token !== sessionToken;
  try {
    if (!/^[!-~]+$/.test(token)) throw new Error("the token is invalid");
    session = await callAPI("GET", "/files/api/session");
  } catch (error) {
    return showLogin(formatError(error));
  }
  sessionToken = token;
  if (isOtherToken) getElement("jobs").replaceChildren();
  useStorage((storage) => storage.setItem(tokenKey, token));
  [getElement("page").hidden, getElement("login").hidden, getElement("token").value] = [false, true, ""];
  getElement("identity").replaceChildren(createName(session.name), session.expires_at ? `, until ${formatLocalTime(session.expires_at)}` : "");
  if (isFirst) addListeners();
  // The URL can be that of the tab's previous user.
  const { directory, isDeleted } = parseViewURL(location.hash), isUsable = (!directory || isInScope(directory)) && (session.may_list || !isDeleted);
  if (isOtherToken || !isUsable || !location.hash) history.replaceState(null, "", formatViewURL({ directory: session.scopes.length === 1 ? session.scopes[0] : "" }));
  return showView();
}

connection.onUnauthorized = (message = "the token was refused") => {
  useStorage((storage) => storage.removeItem(tokenKey));
  // They would otherwise continue with the next user's token.
  stopJobs(new Error(message));
  showLogin(formatError({ message }));
};
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
});
// The browser can bring back a running page after a sign-out.
addEventListener("pageshow", (event) => { if (event.persisted && useStorage((storage) => storage.getItem(tokenKey)) !== connection.token) location.reload(); });
const storedToken = useStorage((storage) => storage.getItem(tokenKey));
if (storedToken) signIn(storedToken);
else showLogin("");
