// Polls the background program, and sends it the volunteer's choices. Strings always become text nodes, never markup.
import { bytesPerGB, describeHealth, describeVersion, formatBytes, formatSentence } from "./health.js";

const pollIntervalMs = 1000;
const getElement = (id) => document.getElementById(id);

// The token moves from the address to this tab's history entry, where it survives a reload.
if (location.hash) history.replaceState(location.hash.slice(1), "", "/");
const token = history.state;

// view is null once the program has gone. savedLimits are the form's values when it was last filled or saved.
let view, savedLimits, screen, latestRequest = 0;
// filledSettings describes the view from which the form was last filled.
let filledSettings, savedLogin;

async function callAPI(name, parameters = {}) {
  const response = await fetch(`api/${name}`, { method: "POST", headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(parameters) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Equal text is not assigned again, so that a screen reader does not repeat it and a selection stays.
function setText(id, text) {
  if (getElement(id).textContent !== text) getElement(id).textContent = text;
}

function readLimits() {
  const readBytes = (id) => Math.round(getElement(id).value * bytesPerGB);
  return {
    quota_bytes: readBytes("quota"),
    monthly_traffic_bytes: getElement("has-cap").checked ? readBytes("cap") : 0,
    quiet_hours: getElement("has-quiet").checked ? `${getElement("quiet-start").value}-${getElement("quiet-end").value}` : "",
    declines_updates: !getElement("updates").checked,
  };
}

const selectChangedLimits = (limits) => Object.fromEntries(Object.entries(limits).filter(([name, value]) => value !== savedLimits[name]));

function enableLimitInputs() {
  getElement("cap").disabled = !getElement("has-cap").checked;
  getElement("quiet-start").disabled = getElement("quiet-end").disabled = !getElement("has-quiet").checked;
  getElement("quota").required = screen === "join" || view?.status?.quota_bytes > 0;
}

const describeSettings = ({ status, has_login_item: hasLoginItem }) =>
  JSON.stringify([status.quota_bytes, status.monthly_traffic_bytes, status.quiet_hours, status.declines_updates, hasLoginItem]);

const hasUnsavedLimits = () => Object.keys(selectChangedLimits(readLimits())).length > 0 || getElement("login").checked !== savedLogin;

// An open form takes the changes from elsewhere, unless it has edits of its own.
function followSettings() {
  if (!getElement("settings-panel").open || describeSettings(view) === filledSettings || hasUnsavedLimits()) return;
  const previous = JSON.stringify([savedLimits, savedLogin]);
  fillLimits(view);
  if (JSON.stringify([savedLimits, savedLogin]) !== previous) setText("saved", "");
}

function fillLimits({ status, has_login_item: hasLoginItem }) {
  getElement("quota").value = status.quota_bytes / bytesPerGB || "";
  getElement(status.monthly_traffic_bytes ? "has-cap" : "no-cap").checked = true;
  if (status.monthly_traffic_bytes) getElement("cap").value = status.monthly_traffic_bytes / bytesPerGB;
  const periods = status.quiet_hours?.split(",") ?? [];
  getElement("has-quiet").checked = periods.length > 0;
  if (periods.length) {
    [getElement("quiet-start").value, getElement("quiet-end").value] = periods[0].split("-").map((time) => time.trim().replace("24:", "00:").padStart(5, "0"));
  }
  setText("quiet-note", periods.length > 1 ? `A change here replaces all of ${status.quiet_hours}.` : "");
  getElement("login").checked = hasLoginItem;
  getElement("updates").checked = !status.declines_updates;
  [savedLimits, savedLogin, filledSettings] = [readLimits(), hasLoginItem, describeSettings(view)];
  enableLimitInputs();
}

async function showDisks(containerID, input) {
  const disks = await callAPI("disks");
  getElement(containerID).replaceChildren(...disks.map(({ directory, free_bytes: freeBytes }) => {
    const button = Object.assign(document.createElement("button"), { type: "button", className: "disk", textContent: `Use ${directory} (${formatBytes(freeBytes)} free)` });
    button.addEventListener("click", () => { input.value = directory; });
    return button;
  }));
  return disks;
}

async function prepareJoin() {
  getElement("settings-panel").open = false;
  getElement("join-limits").append(getElement("limits"));
  savedLimits = readLimits();
  enableLimitInputs();
  const [home] = await showDisks("join-disks", getElement("directory"));
  getElement("directory").value ||= home?.directory ?? "";
}

function showHealth(health) {
  getElement("health").hidden = !health;
  if (!health) return;
  getElement("health").className = `card ${health.tone}`;
  setText("headline", health.headline);
  setText("explanation", health.explanation);
  getElement("progress").hidden = getElement("progress-text").hidden = !health.progressText;
  getElement("progress").value = health.fraction ?? 0;
  setText("progress-text", health.progressText ?? "");
  for (const button of getElement("health-actions").elements) button.hidden = !health.actions?.includes(button.id);
}

function showPeer(status) {
  setText("file-count", status.loading ? "Counting…" : status.file_count.toLocaleString());
  setText("used", status.quota_bytes ? `${formatBytes(status.used_bytes)} of ${formatBytes(status.quota_bytes)}` : formatBytes(status.used_bytes));
  setText("sent", formatBytes(status.lifetime.sent_bytes));
  setText("received", formatBytes(status.lifetime.received_bytes));
  setText("since", `Since ${new Date(status.lifetime.since).toLocaleDateString([], { dateStyle: "long" })}`);
  setText("budget", status.monthly_traffic_bytes ? `Your cap is ${formatBytes(status.monthly_traffic_bytes)} a month` : "No monthly cap");
  setText("current-directory", view.data_directory);
  getElement("pause").hidden = status.restriction === "paused";
  getElement("move-panel").hidden = getElement("leave-panel").hidden = status.leaving;
}

function showView() {
  const focused = document.activeElement, previousScreen = screen;
  screen = view?.status ? "peer" : view && !view.data_directory ? "join" : "other";
  showHealth(describeHealth(view));
  getElement("join").hidden = screen !== "join";
  getElement("peer").hidden = screen !== "peer";
  getElement("footer").hidden = !view;
  getElement("notice").hidden = !view?.notice;
  setText("notice", view?.notice ?? "");
  setText("version", describeVersion(view?.status));
  setText("link-path", view?.link_path ?? "");
  if (screen === "peer") showPeer(view.status);
  if (screen === "peer") followSettings();
  if (screen === "join" && previousScreen !== screen) prepareJoin();
  if (screen === "peer" && getElement("limits").parentElement.id !== "settings") getElement("settings").prepend(getElement("limits"));
  // The keyboard's focus must not stay on an element that is gone.
  if (!previousScreen || focused.closest("[hidden]")) getElement(getElement("health").hidden ? "invitation" : "headline").focus();
}

async function refreshView() {
  const request = ++latestRequest, next = await callAPI("view").catch(() => null);
  if (request !== latestRequest) return;
  view = next;
  showView();
}

// Runs action for each submission of a form, one at a time, and shows its error in that form.
function handleSubmit(formID, action) {
  const form = getElement(formID);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const button = event.submitter ?? form.querySelector("button:not([type])"), error = form.querySelector(".error");
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true";
    error.textContent = "";
    try {
      await action(button);
    } catch (failure) {
      error.textContent = formatSentence(failure.message);
    }
    await refreshView();
    button.ariaDisabled = null;
  });
}

handleSubmit("join", async (button) => {
  button.textContent = "Joining…";
  // The form has no default for the cap, so that is always the volunteer's choice.
  const limits = readLimits(), change = { ...selectChangedLimits(limits), monthly_traffic_bytes: limits.monthly_traffic_bytes };
  await callAPI("join", {
    invitation: getElement("invitation").value, name: getElement("name").value, directory: getElement("directory").value,
    defaults: limits, change, starts_at_login: getElement("login").checked,
  }).finally(() => { button.textContent = "Join"; });
  getElement("invitation").value = "";
});

handleSubmit("settings", async () => {
  const limits = readLimits(), startsAtLogin = getElement("login").checked;
  // Only changes are sent, so that the form does not undo what it cannot show.
  await callAPI("change", selectChangedLimits(limits));
  savedLimits = limits;
  await callAPI("login-item", startsAtLogin);
  savedLogin = startsAtLogin;
  setText("saved", "Saved.");
});

const healthActions = {
  resume: () => callAPI("change", { paused_until_ms: 0 }), stay: () => callAPI("change", { leaving: false }),
  "cancel-move": () => callAPI("cancel-move"), "start-over": () => callAPI("start-over"),
};
handleSubmit("health-actions", (button) => healthActions[button.id]());
handleSubmit("pause", () => callAPI("change", { paused_until_ms: Date.now() + 3600e3 * getElement("pause-hours").value }));
handleSubmit("footer", () => callAPI("quit"));
handleSubmit("move", async () => {
  await callAPI("move", getElement("destination").value);
  getElement("move-panel").open = false;
  getElement("headline").focus();
});
handleSubmit("leave", async () => {
  await callAPI("change", { leaving: true });
  getElement("leave-panel").open = false;
});

getElement("limits").addEventListener("input", () => {
  enableLimitInputs();
  setText("saved", "");
});
getElement("settings-panel").addEventListener("toggle", ({ target }) => {
  setText("saved", "");
  if (target.open) fillLimits(view);
});
getElement("move-panel").addEventListener("toggle", ({ target }) => target.open && showDisks("move-disks", getElement("destination")));

// A hidden tab does not poll, so that it wakes neither the program nor its disk.
for (;;) {
  if (!document.hidden || !screen) await refreshView();
  await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
}
