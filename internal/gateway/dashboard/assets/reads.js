// The panels about reads and gateways.
import { drawTimeChart } from "./charts.js";
import {
  createHTML, createLegend, createNote, createRow, createSwatch, createTable, createTile, formatBytes, formatCompact, formatCount,
  formatLatency, formatQuantity, formatShare, sumValues,
} from "./dom.js";

// These thresholds equal those of deploy/prometheus/alerts.yml.
const warningMissedFraction = 0.0001, criticalMissedFraction = 0.01, busyUplinkFraction = 0.5, certificateWarningDays = 14;
const toleratedMissesPerHour = 10;
const maxNamedGateways = 3;
// Each state's tone and description, the worst first.
const gatewayStates = {
  unreachable: ["critical", "No answer from"], slow: ["warning", "Slow:"], starting: ["warning", "Starting:"],
  outdated: ["warning", "No read figures from the earlier release on"], serving: ["good"],
};

const getMissedTone = ({ missed_fraction: fraction }) => (fraction > criticalMissedFraction ? "critical" : fraction > warningMissedFraction ? "warning" : "");
const formatRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;
const formatOptionalShare = (fraction) => (fraction === null ? "–" : formatShare(fraction));
const sumPeerRates = (reads) => reads.fetched_bytes_per_second + reads.copied_bytes_per_second;
const computeUplinkUse = (reads, overview) => (overview?.uplink_bytes_per_second ? sumPeerRates(reads) / overview.uplink_bytes_per_second : null);

// Returns every condition of the reads and the gateways as [tone, text]. overview may be undefined.
export function listReadConditions(reads, overview) {
  const describeGateways = (tone, text, isSelected) => {
    const addresses = reads.gateways.filter(isSelected).map(({ address }) => address);
    return addresses.length && [tone, `${text} ${addresses.length > maxNamedGateways ? `${addresses.length} gateways` : `gateway ${addresses.join(", ")}`}`];
  };
  const getDaysLeft = (gateway) => gateway.certificate_days_left ?? Infinity;
  const hourlyMisses = sumValues(reads.chart.missed_counts), hourlyFraction = hourlyMisses / (hourlyMisses + sumValues(reads.chart.timely_counts));
  return [
    getMissedTone(reads) ? [getMissedTone(reads), `${formatShare(reads.missed_fraction)} of reads missed`]
      : hourlyMisses > toleratedMissesPerHour && hourlyFraction > warningMissedFraction && ["warning", `${formatCount(hourlyMisses)} reads missed in the last hour`],
    ...Object.entries(gatewayStates).map(([state, [tone, text]]) => text && describeGateways(tone, text, (gateway) => gateway.state === state)),
    describeGateways("critical", "HTTPS certificate expired on", (gateway) => getDaysLeft(gateway) < 0),
    describeGateways("warning", "HTTPS certificate expires soon on", (gateway) => getDaysLeft(gateway) >= 0 && getDaysLeft(gateway) < certificateWarningDays),
    computeUplinkUse(reads, overview) > busyUplinkFraction ? ["warning", "The peers' uplinks are busy"]
      : reads.uplink_peak?.is_near_capacity && ["warning", `The peers' uplinks were ${formatShare(reads.uplink_peak.fraction)} busy from ${reads.uplink_peak.hour.slice(11, 16)} UTC`],
  ].filter(Boolean);
}

// Returns a note for a total that lacks some gateways' reads.
function describeCoverage({ missing_gateways: missing, new_gateways: started }) {
  const parts = [
    missing && `${formatQuantity(missing.length, "gateway")} did not answer`,
    started && `${formatQuantity(started.length, "gateway")} started within the last minute`,
  ].filter(Boolean);
  return parts.length ? createNote(`These figures are partial: ${parts.join(", and ")}.`) : [];
}

export function renderReadTiles(reads, overview) {
  const uplinkUse = computeUplinkUse(reads, overview), servingCount = reads.gateways.filter(({ state }) => state === "serving").length;
  const capacity = uplinkUse === null ? "; capacity unknown" : ` of ${formatRate(overview.uplink_bytes_per_second)}`;
  return [
    createTile("Missed reads, last minute", formatOptionalShare(reads.missed_fraction),
      `${formatCount(reads.failed_count)} failed, ${formatCount(reads.late_count)} late`, getMissedTone(reads)),
    createTile("Reads per second", formatCount(reads.reads_per_second), `${formatRate(reads.served_bytes_per_second)} served`),
    createTile("Latency, 99th percentile", formatLatency(reads.p99_ms), `Median ${formatLatency(reads.median_ms)}`),
    createTile("Cache hits", formatOptionalShare(reads.cache_hit_fraction), "Bytes that no peer sent"),
    createTile("Peers' uplink use", formatOptionalShare(uplinkUse), formatRate(sumPeerRates(reads)) + capacity, uplinkUse > busyUplinkFraction ? "warning" : ""),
    createTile("Gateways serving", formatCount(servingCount), `of ${formatCount(reads.gateways.length)}`, servingCount < reads.gateways.length ? "warning" : ""),
    describeCoverage(reads),
  ];
}

export function renderGateways(_, { gateways }) {
  const getRank = ({ state }) => Object.keys(gatewayStates).indexOf(state);
  const formatDays = (days) => (days === null ? "–" : days < 0 ? "expired" : formatQuantity(Math.floor(days), "day"));
  const rows = gateways.toSorted((a, b) => getRank(a) - getRank(b) || b.missed_fraction - a.missed_fraction).map((gateway) => {
    const figures = [
      formatOptionalShare(gateway.missed_fraction), formatCount(gateway.reads_per_second), formatLatency(gateway.p99_ms),
      formatRate(gateway.served_bytes_per_second), formatRate(sumPeerRates(gateway)), formatDays(gateway.certificate_days_left),
    ];
    const hasFigures = gateway.state !== "unreachable" && gateway.state !== "outdated";
    return createRow({ title: gateway.address }, [gateway.address, [createSwatch(gatewayStates[gateway.state][0]), gateway.state], ...(hasFigures ? figures : figures.fill("–"))]);
  });
  return createHTML("div", { class: "scroll" }, createTable(["Address", "State", "Missed", "Reads/s", "p99", "Served", "From peers", "Certificate"], rows));
}

export function renderReadChart(width, { chart }) {
  return [{ name: "In time", tone: "accent", values: chart.timely_counts }, { name: "Missed", tone: "critical", values: chart.missed_counts }].map((entry) => [
    createLegend([{ name: `${entry.name}: ${formatCount(sumValues(entry.values))}`, tone: entry.tone }]),
    drawTimeChart({ width, height: 70, label: `${entry.name} reads per minute`, format: formatCompact, hasBars: true }, chart, [entry]),
  ]).concat(chart.partial_gateway_count ? createNote(`Partial: ${formatQuantity(chart.partial_gateway_count, "gateway")} started in this hour or did not answer.`) : []);
}
