// Downloads a directory as a ZIP archive. The browser collects every file, in ranges that the gateway has verified, and
// saves the archive only if none has failed.
import { callAPI, splitPath } from "./api.js";
import { createJob } from "./jobs.js";
import { escapeName, startDownload } from "./widgets.js";
import { buildArchive, updateCRC } from "./zip.js";

const rangeBytes = 4 << 20;
// The browser may free a blob once its download has begun.
const blobLifetimeMs = 60000;

// A file that the gateway has refused this often has no holder online.
const maxUnavailableCount = 6;

// A browser reports that its storage is full only when such a blob is read.
async function storeBytes(bytes) {
  const blob = new Blob([bytes]);
  await blob.slice(-1).arrayBuffer().catch(() => { throw new Error("the archive is too large for this browser's storage; reload this page to free that, and download the folders inside, or use holdfast get"); });
  return blob;
}

// A read by hash has the listed content, and no Content-Encoding that the browser would decode.
async function collectFile(job, entry) {
  for (let offset = 0; offset < entry.size; offset += rangeBytes) {
    const length = Math.min(rangeBytes, entry.size - offset);
    const headers = { Range: `bytes=${offset}-${offset + length - 1}`, "X-Holdfast-Name": encodeURIComponent(entry.path), "Cache-Control": "no-cache" };
    let unavailableCount = 0;
    const onRetry = (error) => {
      if (error.code === "unavailable" && ++unavailableCount >= maxUnavailableCount) throw error;
      job.requestOptions.onRetry(error);
    };
    const bytes = new Uint8Array(await callAPI("GET", `/v1/files/${entry.sha256}`, { ...job.requestOptions, onRetry, headers, responseType: "arraybuffer" }));
    if (bytes.length !== length) throw new Error(`a range has ${bytes.length} bytes; expected ${length}`);
    entry.crc = updateCRC(entry.crc, bytes);
    entry.blobs.push(await storeBytes(bytes));
    job.addBytes(length);
  }
  return "collected";
}

export async function downloadArchive(directory) {
  const query = splitPath(directory);
  const entries = (await callAPI("GET", "/files/api/zip-entries", { query })).map(({ archive_path, key, sha256, size, mod_time }) =>
    ({ name: archive_path, path: `${query.bucket}/${key}`, sha256, size, modTime: Date.parse(mod_time), crc: 0, blobs: [] }));
  const fileName = `${entries[0].name.split("/")[0]}.zip`;
  const job = createJob(`Download ${escapeName(fileName)}`, { totalBytes: entries.reduce((sum, { size }) => sum + size, 0), needsEveryTask: true });
  const archive = await job.runTasks(entries.values(), (entry) => collectFile(job, entry)) && buildArchive(entries);
  // The browser frees the storage only when it collects the blobs, to which the job's errors could still refer.
  for (const entry of entries) entry.blobs = [];
  if (!archive) throw new Error(`the archive ${escapeName(fileName)} was not saved, because it would lack files`);
  const url = URL.createObjectURL(archive);
  startDownload(url, fileName);
  setTimeout(() => URL.revokeObjectURL(url), blobLifetimeMs);
}
