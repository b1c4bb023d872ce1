// The state of the peer in plain words.

export const bytesPerGB = 1e9;

export function formatBytes(bytes) {
  const units = ["bytes", "kB", "MB", "GB", "TB", "PB"];
  const rounded = Number(bytes.toPrecision(3));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(1, rounded)) / 3), units.length - 1);
  return `${(rounded / 1000 ** exponent).toLocaleString()} ${units[exponent]}`;
}

export const formatSentence = (text) => text.trim().replace(/^./, (letter) => letter.toUpperCase()).replace(/[^.]$/, "$&.");

const formatTime = (ms) => new Date(ms).toLocaleString([], { weekday: "long", hour: "numeric", minute: "2-digit" });

function describeLeave({ release, leave_start_bytes: startBytes }) {
  const remainingBytes = release?.remaining_bytes ?? startBytes;
  const waiting = release?.wait_reason ? ` Holdfast is waiting, and continues by itself. Details: ${formatSentence(release.wait_reason)}` : "";
  return {
    tone: "neutral", headline: "Leaving the archive", explanation: "Each copy is deleted once enough other volunteers have it. Keep Holdfast running if you can.",
    fraction: startBytes ? Math.max(0, 1 - remainingBytes / startBytes) : 0, progressText: `${formatBytes(remainingBytes)} to go.${waiting}`, actions: ["stay"],
  };
}

function describeRunningPeer(status) {
  const { restriction } = status;
  if (!status.serving) return { tone: "critical", headline: "The disk is not answering", explanation: "Check that it is connected. Holdfast continues when it works again." };
  const pause = restriction === "paused" ? `Holdfast is offline until ${formatTime(status.paused_until_ms)}.` : "";
  if (pause && status.leaving) {
    return { tone: "warning", headline: "Paused, and leaving the archive", explanation: `${pause} It then leaves, and deletes all its copies.`, actions: ["resume", "stay"] };
  }
  if (pause) return { tone: "neutral", headline: "Paused", explanation: pause, actions: ["resume"] };
  if (status.leaving) return describeLeave(status);
  if (restriction === "quiet_hours") return { tone: "neutral", headline: "Quiet hours", explanation: `Holdfast is offline every day at ${status.quiet_hours}.` };
  if (restriction === "offline") return { tone: "neutral", headline: "Resting to stay within your monthly cap", explanation: "Holdfast reconnects within a few hours." };
  if (!status.connected_gateways.length) {
    return { tone: "warning", headline: "Connecting to the archive", explanation: "If this lasts, check your internet connection. Your copies are safe." };
  }
  if (status.release) {
    const amount = status.release.remaining_bytes ? `${formatBytes(status.release.remaining_bytes)} of` : "Some";
    return { tone: "good", headline: "Making room", explanation: `${amount} copies will be deleted to fit your limit.` };
  }
  const headline = "All is well";
  if (restriction) return { tone: "good", headline, explanation: "Holdfast is connected, and has slowed down to stay within your monthly cap." };
  if (!status.accepting && !status.loading) {
    return { tone: "good", headline, explanation: "Holdfast serves its copies. It takes no new ones, because its space is full or the disk is read-only." };
  }
  return { tone: "good", headline, explanation: status.file_count ? "Holdfast is connected, and serves its copies." : "Holdfast is connected. Copies arrive as the archive grows." };
}

// Returns {tone, headline, explanation}, and optionally a progress and the IDs of the buttons to offer. view is null without a connection.
export function describeHealth(view) {
  if (!view) return { tone: "neutral", headline: "This page is not connected", explanation: "Holdfast has stopped or restarted. Start it to open a new page." };
  if (view.has_left) return { tone: "good", headline: "You have left the archive", explanation: "Your copies are deleted, and Holdfast no longer starts at login. Thank you for your help." };
  if (!view.data_directory) return null;
  if (view.status) return describeRunningPeer(view.status);
  if (view.is_directory_missing) {
    return { tone: "critical", headline: "The copies cannot be found", explanation: `Connect the disk that has ${view.data_directory}. Holdfast then continues by itself.`, actions: view.problem ? ["start-over"] : [] };
  }
  if (view.problem) return { tone: "critical", headline: "Holdfast cannot run", explanation: formatSentence(view.problem), actions: ["start-over"] };
  if (!view.move) return { tone: "neutral", headline: "Starting", explanation: "" };
  return {
    tone: "neutral", headline: "Moving the copies", explanation: `To ${view.move.destination}. If the computer shuts down, the move starts again, and nothing is lost.`,
    fraction: view.move_fraction, progressText: `${Math.floor(100 * view.move_fraction)}% done.`, actions: ["cancel-move"],
  };
}

export function describeVersion(status) {
  if (!status) return "";
  if (status.on_trial) return `Version ${status.version}, which is new. If it fails, Holdfast returns to the previous one.`;
  if (!status.can_update) return `Version ${status.version}, which does not update itself.`;
  if (status.failed_update) return `Version ${status.version}. The update to ${status.failed_update.program_version} did not work here, so it was not kept.`;
  return `Version ${status.version}.`;
}
