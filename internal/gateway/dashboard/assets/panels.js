// Each render function turns an API response into a panel's elements.
import { drawBarChart, drawHeatMap, drawTimeChart } from "./charts.js";
import {
  createEmpty, createHTML, createLegend, createName, createNote, createRow, createSwatch, createTable, createTile, formatBytes, formatCompact, formatCount,
  formatPercent, formatQuantity, formatTime, sumValues,
} from "./dom.js";

const lowCapacityDays = 30;
const minRepairableLoss = 0.25;
// Repair lets a few files wait through the night for their holders. The alert HoldfastFilesAtRisk has the same threshold.
const normalRiskShare = 0.05;
const isRiskUnusual = (overview) => overview.files_at_risk > normalRiskShare * overview.file_count;
const isCatalogDown = (overview) => overview.missing_shards?.length === overview.shard_count;
const getRiskTone = (overview) => (overview.files_by_reachable_copies[0] ? "critical" : isRiskUnusual(overview) ? "warning" : "");
const formatQuota = (bytes) => (bytes ? formatBytes(bytes) : "unlimited");
const fsckCommand = '"holdfast fsck --names --cluster-file FILE"';
const createMissingCatalog = () => createEmpty("No catalog shard answered.", "critical");

// Returns every condition of the storage as [tone, text].
export function listStorageConditions(overview) {
  const unreachableCount = overview.files_by_reachable_copies[0], shards = overview.missing_shards;
  return [
    shards && ["critical", `${shards.length} of ${overview.shard_count} catalog shards did not answer; figures are partial`],
    overview.lost_files && ["critical", `${formatQuantity(overview.lost_files, "file")} without an intact copy on any peer`],
    unreachableCount > overview.lost_files && ["critical", `${formatQuantity(unreachableCount - overview.lost_files, "file")} unreachable`],
    overview.missing_coordinators && ["warning", `${overview.missing_coordinator_count} of ${overview.coordinator_count} coordinators did not answer: ${overview.missing_coordinators.join(", ")}`],
    !shards && !overview.accepting_uploads && ["critical", overview.capacity.files?.is_full
      ? "Uploads refused: the stored files need the remaining space" : "Uploads refused: fewer than 3 churn groups are online with free space"],
    overview.files_at_risk > unreachableCount && isRiskUnusual(overview) && ["warning", `${formatQuantity(overview.files_at_risk, "file")} at risk`],
    overview.over_limit_files && ["warning", `${formatQuantity(overview.over_limit_files, "file")} over the copy limit`],
    (overview.capacity.days_left ?? Infinity) < lowCapacityDays && ["warning", "Capacity is running low"],
    overview.capacity.files?.repairable_loss < minRepairableLoss && ["warning", describeRepairableLoss(overview.capacity.files)],
  ].filter(Boolean);
}

function describeRepairableLoss({ repairable_loss: share }) {
  return share === 1 ? "Space to repair any loss" : `Space to repair a loss of ${Math.round(100 * share)}% of the peers`;
}

function createCapacityTile({ files, days_left: days, growth_bytes_per_day: copyGrowth, free_bytes: freeBytes, unlimited_peer_count: unlimitedCount }) {
  const growth = files ? files.growth_bytes_per_day : copyGrowth;
  const free = files ? `${describeRepairableLoss(files)}. ${formatBytes(files.room_bytes)} more of files fit`
    : `${formatBytes(freeBytes)} free${unlimitedCount ? `, besides ${formatQuantity(unlimitedCount, "peer")} without a quota` : ""}`;
  if (growth === null) return createTile("Capacity left", "–", `${free}; growth not measured yet`);
  if (days === null) return createTile("Capacity left", "Not growing", free);
  const value = days > 3650 ? "10+ years" : formatQuantity(Math.floor(days), "day");
  return createTile("Capacity left", value, `${free}, +${formatBytes(growth)} a day`, days < lowCapacityDays ? "warning" : "");
}

export function renderTiles(overview, repair) {
  const states = overview.peers_by_state;
  const absent = ["departed", "expired", "unknown", "revoked", "left"].filter((state) => states[state]).map((state) => `${formatCount(states[state])} ${state}`);
  const tiles = [createTile(`Peers online, of ${formatCount(overview.peer_count)}`, formatCount(states.online), absent.join(" · "))];
  if (isCatalogDown(overview)) return [tiles, createTile("Files", "–", "No catalog shard answered")];
  tiles.push(
    createTile("Files", formatCount(overview.file_count), `${formatBytes(overview.file_bytes)}; ${formatBytes(overview.capacity.stored_bytes)} with copies`),
    createTile("Files at risk", formatCount(overview.files_at_risk), `${formatCount(overview.files_by_reachable_copies[0])} unreachable`, getRiskTone(overview)));
  if (repair?.repair_bytes.length) {
    const repairBytes = sumValues(repair.repair_bytes), eagerBytes = sumValues(repair.eager_bytes);
    const hours = (repair.end_seconds - repair.start_seconds) / 3600;
    const span = hours > 48 ? `${Math.round(hours / 24)} days` : hours >= 1 ? `${Math.round(hours)} h` : `${Math.ceil(60 * hours)} min`;
    tiles.push(
      createTile(`Repair traffic, last ${span}`, formatBytes(repairBytes), `${formatQuantity(overview.active_transfers, "transfer")} running`),
      createTile(`Copying avoided, last ${span}`, formatBytes(eagerBytes - repairBytes),
        eagerBytes ? "Estimate, against eager repair" : "No holder has departed"));
  } else {
    tiles.push(["Repair traffic", "Copying avoided"].map((label) => createTile(label, "–", "Not sampled yet")));
  }
  const shards = overview.missing_shards;
  return [tiles, createCapacityTile(overview.capacity), shards ? createNote(`These figures are partial: ${formatQuantity(shards.length, "catalog shard")} did not answer.`) : []];
}

export function renderOnline(width, chart) {
  if (!chart.other.length) return createEmpty("No uptime history yet. It starts when the first peer connects.");
  const series = chart.groups.map((group, index) => ({ ...group, tone: `series-${index}` }));
  if (chart.other_group_count) series.push({ name: formatQuantity(chart.other_group_count, "other group"), tone: "neutral", values: chart.other });
  if (chart.unknown.some((value) => value > 0.05)) series.push({ name: "Not observed", tone: "unknown", values: chart.unknown });
  return [drawTimeChart({ width, height: 200, label: "Peers online over time", format: formatCount }, chart, series), createLegend(series)];
}

// legendNames are for no copy, and for fewer than minCopyCount.
function renderHistogram(width, overview, { fileCounts, kind, minCopyCount, legendNames }) {
  if (isCatalogDown(overview)) return createMissingCatalog();
  if (!overview.file_count) return createEmpty("No files are stored yet.");
  const tones = ["critical", "warning", "accent"];
  const categories = fileCounts.map((value, copyCount) => ({
    label: String(copyCount),
    bars: [{
      value, tone: tones[copyCount === 0 ? 0 : copyCount < minCopyCount ? 1 : 2],
      title: `${formatQuantity(value, "file")} with ${formatQuantity(copyCount, `${kind} copy`, `${kind} copies`)}`,
    }],
  }));
  return [
    drawBarChart({ width, height: 200, label: `Files by ${kind} copies`, format: formatCompact }, categories),
    createLegend([...legendNames, `${minCopyCount} or more`].map((name, index) => ({ name, tone: tones[index] }))),
  ];
}

export const renderCopies = (width, overview) => renderHistogram(width, overview, {
  fileCounts: overview.files_by_reachable_copies, kind: "reachable", minCopyCount: overview.urgent_floor, legendNames: ["Unreachable", "At risk"],
});

export const renderCountedCopies = (width, overview) => renderHistogram(width, overview, {
  fileCounts: overview.files_by_counted_copies, kind: "counted", minCopyCount: Math.floor(overview.target / 2) + 1, legendNames: ["None", "Half of the target or fewer"],
});

export function renderRepair(width, chart) {
  if (!chart.repair_bytes.length) return createEmpty("This gateway samples repair traffic every five minutes, and has no interval yet.");
  const series = [{ name: "Copied by repair", tone: "blue", values: chart.repair_bytes }, { name: "Eager repair (estimate)", tone: "neutral", values: chart.eager_bytes }];
  const step = chart.step_seconds < 3600 ? `${chart.step_seconds / 60} min` : `${chart.step_seconds / 3600} h`;
  return [
    series.map((entry) => {
      const totalBytes = sumValues(entry.values);
      return [
        createLegend([{ name: `${entry.name}: ${formatBytes(totalBytes)}`, tone: entry.tone }]),
        drawTimeChart({ width, height: 78, label: entry.name, format: (value) => (totalBytes || !value ? formatBytes(value) : ""), hasBars: true }, chart, [entry]),
      ];
    }),
    createNote(`Per ${step}. Eager repair replaces each departed copy at once.`),
  ];
}

export function renderLoad(width, overview) {
  if (isCatalogDown(overview)) return createMissingCatalog();
  const classes = overview.stability;
  if (!classes.some((entry) => entry.peer_count)) return createEmpty("No peers are active.");
  const series = [
    { name: "Peers", tone: "neutral", key: "peer_count", format: formatCount },
    { name: "Stored bytes", tone: "accent", key: "stored_bytes", format: formatBytes },
    { name: "Reads served", tone: "blue", key: "read_count", format: formatCount },
  ];
  const categories = classes.map((entry, index) => ({
    label: `${(100 * index) / classes.length}–${(100 * (index + 1)) / classes.length}%`,
    bars: series.map(({ name, tone, key, format }) => {
      const share = entry[key] / (sumValues(classes.map((other) => other[key])) || 1);
      return { tone, value: 100 * share, title: `${name}: ${format(entry[key])} (${formatPercent(share)})` };
    }),
  }));
  return [
    drawBarChart({ width, height: 182, label: "Load by peer availability", format: (value) => `${Math.round(value)}%` }, categories),
    createLegend(series), createNote("Share of each total, by forecast time online."),
    overview.missing_gateways || overview.missing_shards ? createNote("Partial: a gateway or a catalog shard did not answer.") : [],
  ];
}

const createPeerLink = (peer, selectPeer, ...prefix) =>
  createHTML("button", { class: "link", title: `${peer.name} (${peer.state})`, click: () => selectPeer(peer.peer_id) }, prefix, peer.name);

function listFileNames(file, hasAllNames) {
  if (!file.names.length) return [`${hasAllNames ? "Unnamed file" : "File"} ${file.file_id.slice(0, 16)}…`];
  return file.has_more_names ? [...file.names, "… and more"] : file.names;
}

export function renderRisks(risks, overview, selectPeer) {
  if (isCatalogDown(overview)) return createMissingCatalog();
  // The list is cached for longer than the count.
  if (!risks.files.length || !overview.files_at_risk) {
    if (overview.files_at_risk) return createEmpty(`${formatQuantity(overview.files_at_risk, "file")} at risk. ${fsckCommand} lists them.`, "warning");
    if (overview.missing_shards) return createEmpty("None in the shards that answered.");
    return overview.file_count ? createEmpty(`Every file has at least ${formatQuantity(overview.urgent_floor, "reachable copy", "reachable copies")}.`, "good") : createEmpty("No files are stored yet.");
  }
  const rows = risks.files.map((file) => createRow({ title: `File ID ${file.file_id}` }, [
    listFileNames(file, risks.has_all_names).map((name) => createHTML("div", {}, createName(name))),
    [createSwatch(file.reachable_copies ? "warning" : "critical"), String(file.reachable_copies)],
    file.absent_holders.length || file.reachable_copies ? file.absent_holders.map((peer) => createPeerLink(peer, selectPeer)) : "None has an intact copy",
  ]));
  const omittedCount = overview.files_by_reachable_copies[0] - risks.files.filter((file) => !file.reachable_copies).length;
  const omission = omittedCount > 0 ? ` ${formatQuantity(omittedCount, "unreachable file is", "unreachable files are")} not shown.` : "";
  return [
    createHTML("div", { class: "scroll" }, createTable(["Names", "Online", "Absent holders"], rows)),
    createNote(`From the worst volumes: ${rows.length} of ${formatQuantity(Math.max(rows.length, overview.files_at_risk), "file")} with fewer than ${overview.urgent_floor} copies online.${omission} ${fsckCommand} lists and names them all.`),
  ];
}

export function renderVolunteers({ volunteers, is_complete: isComplete }, selectPeer) {
  if (!volunteers.length && !isComplete) return createEmpty("Not known, because catalog shards did not answer.", "warning");
  if (!volunteers.length) return createEmpty("No absent peer is known to hold a file at risk.");
  const rows = volunteers.map(({ peer, files_at_risk: riskCount, unreachable_files: unreachableCount }) =>
    createRow({}, [createPeerLink(peer, selectPeer, createSwatch(peer.state)), formatCount(unreachableCount), formatCount(riskCount)]));
  return [
    createHTML("div", { class: "scroll" }, createTable(["Peer", "Unreachable", "At risk"], rows)),
    createNote(`Files that gain a copy when this volunteer's computer comes online.${isComplete ? "" : " Some catalog shards did not answer."}`),
  ];
}

// A sum that lacks a shard or a gateway is not shown.
const formatStored = (peer) => (peer.lacks_shards ? "–" : formatBytes(peer.stored_bytes));
const formatReads = (peer) => (peer.lacks_gateways ? "–" : formatCount(peer.read_count));

const formatLastSeen = (peer) => (peer.state === "online" ? "now" : peer.last_seen_seconds ? formatTime(peer.last_seen_seconds) : "–");

export function renderVersions(overview) {
  const counts = Object.entries(overview.peers_by_version).sort(([, left], [, right]) => right - left);
  if (!counts.length) return createEmpty("No peers are active.");
  const rows = counts.map(([version, peerCount]) => createRow({ title: version }, [version, formatCount(peerCount)]));
  return [createHTML("div", { class: "scroll" }, createTable(["Version", "Peers"], rows)), createNote('"holdfast updates status" shows the rollout.')];
}

export function renderPeers(page, selectedID, selectPeer) {
  if (!page.peers.length) return createEmpty("No peers match.");
  return createTable(["Name", "State", "Last seen", "Version", "Churn group", "Availability", "Stored", "Quota", "Reads"], page.peers.map((peer) =>
    createRow({ class: peer.peer_id === selectedID ? "selected" : "" }, [
      createPeerLink(peer, selectPeer), [createSwatch(peer.state), peer.state], formatLastSeen(peer),
      createHTML("span", { title: `${peer.version} ${peer.platform}` }, peer.version || "unknown"), peer.churn_group, formatPercent(peer.availability),
      formatStored(peer), formatQuota(peer.quota_bytes), formatReads(peer),
    ])));
}

export function renderUptime(width, uptime) {
  const online = sumValues(uptime.online_seconds), observed = online + sumValues(uptime.offline_seconds);
  const title = createHTML("p", { class: "note" }, createHTML("bdi", {}, createHTML("b", {}, uptime.peer.name)), ` · ${uptime.peer.peer_id}`);
  const { peer } = uptime;
  const details = createNote(`${peer.state} · churn group ${peer.churn_group} · ${formatStored(peer)} of ${formatQuota(peer.quota_bytes)} · reads: ${formatReads(peer)}`);
  if (!observed) return [title, details, createEmpty("This peer has not been observed yet.")];
  return [
    title, details, drawHeatMap(width, uptime),
    createLegend([{ name: "Online", tone: "online" }, { name: "Offline", tone: "offline" }, { name: "Not observed", tone: "unknown" }]),
    createNote(`Online for ${formatPercent(online / observed)} of the observed time. Hours are UTC.`),
  ];
}
