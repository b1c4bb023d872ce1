// Sign-in, polling and controls. The token lives only in this module: no cookie, storage or URL holds it, so no other
// page of the gateway's origin can use it.
import { createEmpty, formatCount, formatTime } from "./dom.js";
import * as panels from "./panels.js";

const refreshIntervalMs = 5000;
const requestTimeoutMs = 30000;
const searchDelayMs = 150;
const pageSize = 10;
// With more churn groups than this, the few that a chart can name say little, so it starts with time zones.
const maxDefaultChurnGroups = 18;

const getElement = (id) => document.getElementById(id);
let token = "";
let offset = 0;
let selectedID = "";
// results holds each resource's latest {data} or {error}; controllers holds its request in flight.
const results = {};
const controllers = {};

async function fetchJSON(path, parameters, signal) {
  const response = await fetch(`api/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.any([AbortSignal.timeout(requestTimeoutMs), signal ?? []].flat()),
  }).catch(() => { throw new Error("the gateway did not answer"); });
  const body = await response.json().catch(() => null);
  if (response.ok && body) return body;
  throw Object.assign(new Error(body?.message ?? `the gateway answered with status ${response.status}`), { status: response.status });
}

// Replaces a panel's content with the result of render, or with the resource's error. Keyboard focus and scrolling stay.
function drawPanel(id, resource, render) {
  const element = getElement(id), result = results[resource];
  if (!result) return;
  const listButtons = () => [...element.querySelectorAll("button")];
  const focusIndex = listButtons().indexOf(document.activeElement), scrollTop = element.querySelector(".scroll")?.scrollTop;
  const content = result.error ? createEmpty(`Not available: ${result.error.message}`, "critical") : render(element.clientWidth, result.data);
  element.replaceChildren(...[content].flat(Infinity));
  listButtons()[focusIndex]?.focus({ preventScroll: true });
  element.querySelector(".scroll")?.scrollTo(0, scrollTop);
}

const drawTiles = () => drawPanel("tiles", "overview", (_, overview) => panels.renderTiles(overview, results.repair?.data));

const resources = {
  overview: {
    getRequest: () => ["overview", {}],
    draw({ data, error }) {
      const [tone, text] = error ? ["critical", "The cluster's state is not available"] : panels.assessHealth(data);
      Object.assign(getElement("health"), { className: tone, textContent: text });
      getElement("clock").textContent = error ? "" : `${data.is_replay ? "Trace time " : ""}${formatTime(data.time_ms / 1000)}`;
      drawTiles();
      drawPanel("copies", "overview", panels.renderCopies);
      drawPanel("load", "overview", panels.renderLoad);
      drawPanel("risks", "overview", (_, overview) => panels.renderRisks(overview, selectPeer));
    },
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
      if (!selectedID && data?.peers.length) return selectPeer(data.peers[0].peer_id);
      if (!selectedID) getElement("uptime").replaceChildren(createEmpty("No peer is selected."));
      drawPanel("peers", "peers", (_, page) => panels.renderPeers(page, selectedID, selectPeer));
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
  const result = await fetchJSON(...request, signal).then((data) => ({ data }), (error) => ({ error }));
  if (signal.aborted) return;
  delete controllers[name];
  if (result.error?.status === 401) return location.reload();
  results[name] = result;
  resources[name].draw(result);
}

function refreshResources() {
  if (!document.hidden) Object.keys(resources).filter((name) => !controllers[name]).forEach(loadResource);
}

function selectPeer(peerID) {
  selectedID = peerID;
  if (results.peers) resources.peers.draw(results.peers);
  loadResource("uptime");
}

function loadPeerPage(newOffset) {
  offset = Math.max(0, newOffset);
  loadResource("peers");
}

getElement("login").addEventListener("submit", async (event) => {
  event.preventDefault();
  token = getElement("token").value.trim();
  getElement("sign-in").disabled = true;
  // Any failure but a refused token is shown in the panels.
  const isRefused = !/^[!-~]+$/.test(token) || await fetchJSON("overview", {}).then((overview) => {
    if (overview.churn_group_count > maxDefaultChurnGroups) getElement("group").value = "time_zone";
  }, (error) => error.status === 401);
  if (isRefused) {
    getElement("sign-in").disabled = false;
    getElement("login-error").textContent = "The token is invalid or revoked.";
    return;
  }
  getElement("login").remove();
  getElement("dashboard").hidden = false;
  refreshResources();
  setInterval(refreshResources, refreshIntervalMs);
  document.addEventListener("visibilitychange", refreshResources);
});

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
getElement("sign-out").addEventListener("click", () => location.reload());
addEventListener("resize", () => Object.entries(results).forEach(([name, result]) => resources[name].draw(result)));
