// Sign-in, polling and controls. The token is kept in this page's history entry, which survives a reload. No cookie,
// storage or URL holds it, so other pages of the gateway's origin do not receive it. A page cannot change its tab's other
// entries, so the tab counts its sign-outs, and an entry from before the latest one is discarded.
import { listCatalogConditions, renderCatalogGroups, renderCatalogNotes } from "./catalog.js";
import { createEmpty, createHTML, formatCount, formatTime, replaceContent } from "./dom.js";
import * as panels from "./panels.js";
import { listReadConditions, renderGateways, renderReadChart, renderReadTiles } from "./reads.js";

const refreshIntervalMs = 5000;
const requestTimeoutMs = 30000;
// A working gateway answers for the reads within 2 s, whatever else is down, so this poll detects one that hangs.
const readsIntervalMs = 2500;
const readsTimeoutMs = 4000;
const searchDelayMs = 150;
const pageSize = 10;
// With more churn groups than this, the few that a chart can name say little, so it starts with time zones.
const maxDefaultChurnGroups = 18;

const controlIDs = ["range", "group", "search", "state", "sort"];

const getElement = (id) => document.getElementById(id);
let token = "";
let offset = 0;
let selectedID = "";
// results holds each resource's latest {data} or {error}; controllers holds its request in flight.
const results = {};
const controllers = {};

async function fetchJSON(path, parameters, signal, timeoutMs = requestTimeoutMs) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.any([AbortSignal.timeout(timeoutMs), signal ?? []].flat()),
  }).catch(() => { throw new Error("the gateway did not answer"); });
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  throw Object.assign(new Error(body?.message ?? `the gateway answered with status ${response.status}`), { status: response.status });
}

// Replaces a panel's content with the result of render, or with the resource's error. Keyboard focus, selected text and scrolling stay.
function drawPanel(id, resource, render) {
  const element = getElement(id), result = results[resource];
  if (!result) return;
  const listButtons = () => [...element.querySelectorAll("button")];
  const focusIndex = listButtons().indexOf(document.activeElement), scrollTop = element.querySelector(".scroll")?.scrollTop;
  const content = result.error ? createEmpty(`Not available: ${result.error.message}`, "critical") : render(element.clientWidth, result.data);
  replaceContent(element, [content].flat(Infinity));
  listButtons()[focusIndex]?.focus({ preventScroll: true });
  element.querySelector(".scroll")?.scrollTo(0, scrollTop);
}

const drawTiles = () => drawPanel("tiles", "overview", (_, overview) => panels.renderTiles(overview, results.repair?.data));

const drawReadTiles = () => drawPanel("read-tiles", "reads", (_, reads) => renderReadTiles(reads, results.overview?.data));

function drawRisks() {
  if (results.overview) drawPanel("risks", results.overview.error ? "overview" : "risks", (_, risks) => panels.renderRisks(risks, results.overview.data, showPeer));
}

// Shows every condition, the critical ones first. "Healthy" needs the reads, the overview and the catalog.
function drawHealth() {
  const { reads, overview, catalog } = results;
  const conditions = [
    ...(reads?.error ? [["critical", `Figures may be out of date: ${reads.error.message}`]] : reads ? listReadConditions(reads.data, overview?.data) : []),
    ...(overview?.error ? [["critical", "The state of the files is not available"]] : overview ? panels.listStorageConditions(overview.data) : []),
    ...(catalog?.error ? [["warning", "The state of the catalog is not available"]] : catalog ? listCatalogConditions(catalog.data) : []),
  ].sort(([a], [b]) => (b === "critical") - (a === "critical"));
  if (!conditions.length) conditions.push(reads && overview && catalog ? ["good", "Healthy: reads in time, all files readable, uploads accepted"] : ["", "Loading…"]);
  replaceContent(getElement("health"), conditions.map(([tone, text]) => createHTML("p", { class: tone }, text)));
}

const resources = {
  reads: {
    getRequest: () => ["reads", {}],
    timeoutMs: readsTimeoutMs,
    draw() {
      drawHealth();
      drawReadTiles();
      drawPanel("gateways", "reads", renderGateways);
      drawPanel("read-chart", "reads", renderReadChart);
    },
  },
  overview: {
    getRequest: () => ["overview", {}],
    draw({ data, error }) {
      drawHealth();
      getElement("clock").textContent = error ? "" : `${data.is_replay ? "Trace time " : ""}${formatTime(data.time_ms / 1000)}`;
      drawReadTiles();
      drawTiles();
      drawPanel("copies", "overview", panels.renderCopies);
      drawPanel("counted-copies", "overview", panels.renderCountedCopies);
      drawPanel("load", "overview", panels.renderLoad);
      drawPanel("versions", "overview", (_, overview) => panels.renderVersions(overview));
      drawRisks();
    },
  },
  catalog: {
    getRequest: () => ["catalog", {}],
    draw() {
      drawHealth();
      drawPanel("catalog-groups", "catalog", renderCatalogGroups);
      drawPanel("catalog-notes", "catalog", renderCatalogNotes);
    },
  },
  risks: {
    getRequest: () => ["risks", {}],
    draw() { drawRisks(); drawPanel("volunteers", "risks", (_, risks) => panels.renderVolunteers(risks, showPeer)); },
  },
  online: {
    getRequest: () => ["online", { range: getElement("range").value, group: getElement("group").value }],
    draw: () => drawPanel("online", "online", panels.renderOnline),
  },
  repair: {
    getRequest: () => ["repair", { range: getElement("range").value }],
    draw() { drawTiles(); drawPanel("repair", "repair", panels.renderRepair); },
  },
  peers: {
    getRequest: () => ["peers", { search: getElement("search").value, state: getElement("state").value, sort: getElement("sort").value, offset, limit: pageSize }],
    draw({ data }) {
      if (offset > 0 && offset >= data?.match_count) return loadPeerPage(Math.floor((data.match_count - 1) / pageSize) * pageSize);
      if (!selectedID && data?.peers.length) return selectPeer(data.peers[0].peer_id);
      if (!selectedID) getElement("uptime").replaceChildren(createEmpty("No peer is selected."));
      drawPanel("peers", "peers", (_, page) => panels.renderPeers(page, selectedID, showPeer));
      getElement("page").textContent = data?.peers.length ? `${formatCount(offset + 1)}–${formatCount(offset + data.peers.length)} of ${formatCount(data.match_count)}` : "";
      getElement("previous").disabled = offset === 0;
      getElement("next").disabled = !data || offset + pageSize >= data.match_count;
    },
  },
  uptime: {
    getRequest: () => selectedID && [`peers/${selectedID}`, {}],
    draw: () => drawPanel("uptime", "uptime", panels.renderUptime),
  },
};

// Fetches a resource and draws it. A newer request cancels an older one.
async function loadResource(name) {
  const request = resources[name].getRequest();
  if (!request) return;
  controllers[name]?.abort();
  const { signal } = (controllers[name] = new AbortController());
  const result = await fetchJSON(...request, signal, resources[name].timeoutMs).then((data) => ({ data }), (error) => ({ error }));
  if (signal.aborted) return;
  delete controllers[name];
  if ([401, 403].includes(result.error?.status)) return signOut(`Signed out: ${result.error.message}.`);
  results[name] = result;
  resources[name].draw(result);
}

function refreshResource(name) {
  if (!document.hidden && !controllers[name]) return loadResource(name);
}

// A browser opens six HTTP/1.1 connections to a host. At most five are used here, so that the reads never wait for one.
function refreshResources() {
  ["reads", "online", "peers", "uptime"].forEach(refreshResource);
  refreshResource("catalog")?.then(() => refreshResource("repair"));
  refreshResource("overview")?.then(() => refreshResource("risks"));
}

// Returns null if the browser blocks site data. The token then stays out of the history, and a reload signs out.
function getSignOutCount() {
  try {
    return Number(sessionStorage.getItem("signOutCount"));
  } catch {
    return null;
  }
}

const isSignedIn = () => history.state?.token && (history.state.signOutCount ?? 0) === getSignOutCount();

// reason, if given, is shown on the sign-in form.
function signOut(reason) {
  if (getSignOutCount() !== null) sessionStorage.setItem("signOutCount", getSignOutCount() + 1);
  history.replaceState(reason ? { reason } : null, "");
  location.reload();
}

// The history entry also keeps the controls, the page of peers and the selected peer for a reload.
function saveView() {
  const values = Object.fromEntries(controlIDs.map((id) => [id, getElement(id).value]));
  if (isSignedIn()) history.replaceState({ ...history.state, view: { values, offset, selectedID } }, "");
}

function restoreView(view) {
  ({ offset, selectedID } = view);
  for (const [id, value] of Object.entries(view.values)) getElement(id).value = value;
}

function showPeer(peerID) {
  selectPeer(peerID);
  getElement("uptime").parentElement.scrollIntoView({ block: "nearest" });
}

function selectPeer(peerID) {
  selectedID = peerID;
  saveView();
  if (results.peers) resources.peers.draw(results.peers);
  loadResource("uptime");
}

function loadPeerPage(newOffset) {
  offset = Math.max(0, newOffset);
  saveView();
  loadResource("peers");
}

// view, if given, comes from saveView.
async function signIn(enteredToken, view) {
  token = enteredToken;
  getElement("sign-in").disabled = true;
  // Any failure but a refused token is shown in the panels.
  const refusal = !/^[!-~]+$/.test(token) ? "the token is invalid" : await fetchJSON("overview", {}).then((overview) => {
    if (overview.churn_group_count > maxDefaultChurnGroups) getElement("group").value = "time_zone";
  }, (error) => [401, 403].includes(error.status) && error.message);
  history.replaceState(refusal || getSignOutCount() === null ? null : { token, signOutCount: getSignOutCount(), view }, "");
  if (refusal) {
    getElement("sign-in").disabled = false;
    getElement("login-error").textContent = `Refused: ${refusal}.`;
    return;
  }
  if (view) restoreView(view);
  getElement("login").remove();
  getElement("dashboard").hidden = false;
  refreshResources();
  setInterval(refreshResources, refreshIntervalMs);
  setInterval(refreshResource, readsIntervalMs, "reads");
  document.addEventListener("visibilitychange", refreshResources);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
});
if (isSignedIn()) {
  signIn(history.state.token, history.state.view);
} else {
  getElement("login-error").textContent = history.state?.reason ?? "";
  history.replaceState(null, "");
}
// The browser can also bring back a running page.
addEventListener("pageshow", (event) => { if (event.persisted && token && !isSignedIn()) location.reload(); });

let searchTimer;
getElement("search").addEventListener("input", () => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(loadPeerPage, searchDelayMs, 0);
});
for (const id of ["state", "sort"]) getElement(id).addEventListener("change", () => loadPeerPage(0));
getElement("previous").addEventListener("click", () => loadPeerPage(offset - pageSize));
getElement("next").addEventListener("click", () => loadPeerPage(offset + pageSize));
getElement("group").addEventListener("change", () => loadResource("online"));
getElement("range").addEventListener("change", () => ["online", "repair"].forEach(loadResource));
for (const id of ["group", "range"]) getElement(id).addEventListener("change", saveView);
getElement("sign-out").addEventListener("click", () => signOut());
addEventListener("resize", () => Object.entries(results).forEach(([name, result]) => resources[name].draw(result)));
