// Uploads. Choosing the same files again resumes one, because a file is skipped if its name has its SHA-256 and its holders prove that.
import { formatBytes, formatQuantity, sumValues } from "../dashboard/dom.js";
import { callAPI, findResource, formatBucketURL, formatKeyURL, getBaseName, getParent, isDirectory, splitPath } from "./api.js";
import { createFinalWarning, describeRetention } from "./buckets.js";
import { createJob } from "./jobs.js";
import { hashFile } from "./sha256.js";
import { createSpeller, listSpellings } from "./spelling.js";
import { askForConfirmation, createName, getElement, reportErrors } from "./widgets.js";

// Stores a body, and creates its bucket if needed.
async function putObject(path, options) {
  const send = () => callAPI("PUT", formatKeyURL("objects", path), options);
  return send().catch(async (error) => {
    if (error.code !== "bucket_not_found") throw error;
    await callAPI("PUT", formatBucketURL(splitPath(path).bucket), { signal: options.signal, onRetry: options.onRetry });
    return send();
  });
}

export const putDirectoryMarker = (path, options) =>
  putObject(path, { ...options, query: { overwrite: false }, body: new Blob([], { type: "application/x-directory" }) });

// Returns the object of path, or else of a name that looks equal.
async function findStoredObject(path, options) {
  for (const candidate of new Set([...[...listSpellings(getBaseName(path))].map((name) => getParent(path) + name), ...listSpellings(path)])) {
    // The other form can be outside the credential's prefix.
    const object = await findResource(formatKeyURL("metadata", candidate), options).catch((error) => { if (candidate === path || ![400, 403].includes(error.status)) throw error; });
    if (object) return { ...object, path: candidate };
  }
  return null;
}

async function isConfirmed({ sha256, path }, options) {
  return (await findResource(`/v1/files/${sha256}/confirmation`, { ...options, headers: { "X-Holdfast-Name": encodeURIComponent(path) } }))?.confirmed;
}

async function uploadFile({ path, file }, { session, mayOverwrite, requestOptions, onHashProgress, onProgress }) {
  if (isDirectory(path)) return putDirectoryMarker(path, requestOptions).then(() => "kept as an empty folder");
  // Chromium also gives the size 0 to a file that has gone or is out of its reach. Only a read of the whole file throws then.
  if (!file.size && (await file.arrayBuffer()).byteLength) throw new Error("it has changed since it was chosen");
  if (file.size > session.max_file_bytes) throw new Error(`it has ${formatBytes(file.size)}; the limit is ${formatBytes(session.max_file_bytes)}`);
  const stored = session.may_read && await findStoredObject(path, requestOptions), sha256 = await hashFile(file, requestOptions.signal, onHashProgress);
  if (stored && stored.sha256 !== sha256 && !mayOverwrite) throw Object.assign(new Error("the name exists with different content"), { code: "conflict" });
  if (stored?.sha256 === sha256 && await isConfirmed(stored, requestOptions)) return "already stored";
  await putObject(stored?.path ?? path, {
    // A slice has no type. A browser knows few formats of cameras, and goes by the extension alone.
    ...requestOptions, body: file.slice(), onProgress, query: { overwrite: mayOverwrite, detect_type: true },
    headers: { "X-Holdfast-Sha256": sha256, "X-Holdfast-Mtime": new Date(file.lastModified).toISOString() },
    // A browser reports a file that has changed or gone as a failure of the network. This read then throws.
    onRetry: async (error) => { await file.slice(0, 1).arrayBuffer(); requestOptions.onRetry(error); },
  });
  return "uploaded";
}

// Returns the uploads whose path looks equal to that of an earlier one.
function findRepeatedUploads(uploads) {
  const paths = new Set();
  return new Set(uploads.filter(({ path }) => paths.size === paths.add(path.normalize("NFC")).size));
}

// Returns whether the user accepts a replacement in directory. It asks only if that cannot be undone.
async function confirmReplacement(directory) {
  const { bucket } = splitPath(directory);
  return Boolean(await describeRetention(bucket)) ||
    askForConfirmation({ title: "Replace the existing files?", submitLabel: "Replace", isDangerous: true, fields: createFinalWarning(bucket, "replaced") });
}

// Each of uploads has a file and its path. That of an empty directory ends with a slash. One with readError fails with it.
export async function startUpload(session, directory, uploads, { mayOverwrite = false, note = "" } = {}) {
  const title = [`Upload ${formatQuantity(uploads.filter(({ path }) => !isDirectory(path)).length, "file")} to `, createName(directory)];
  const job = createJob(title, { totalBytes: sumValues(uploads.map(({ file }) => file.size)) }), conflicts = [], respellPath = createSpeller(job.requestOptions);
  const repeatedUploads = findRepeatedUploads(uploads);
  if (note) job.addNote(note);
  await job.runTasks(uploads.values(), async (upload) => {
    let sentBytes = 0, hashedBytes = 0;
    const onProgress = (sentCount, hashedCount = upload.file.size) => {
      job.addBytes(sentCount - sentBytes, hashedCount - hashedBytes);
      [sentBytes, hashedBytes] = [sentCount, hashedCount];
    };
    const onHashProgress = (byteCount) => onProgress(0, byteCount);
    try {
      if (upload.readError) throw upload.readError;
      if (repeatedUploads.has(upload)) throw new Error("another file of this upload has the same name; rename this one, or upload it to another folder");
      return await uploadFile({ ...upload, path: await respellPath(upload.path) }, { session, mayOverwrite, requestOptions: job.requestOptions, onHashProgress, onProgress });
    } catch (error) {
      if (error.code === "conflict") conflicts.push(upload);
      throw error;
    } finally {
      onProgress(upload.file.size);
    }
  });
  if (conflicts.length && session.may_delete) {
    job.addButton(`Replace ${formatQuantity(conflicts.length, "existing file")}`, reportErrors(getElement("notice"), async ({ target }) => {
      // A second click may have started the replacement meanwhile.
      if (!await confirmReplacement(directory) || !target.isConnected) return;
      target.nextElementSibling.focus();
      target.remove();
      startUpload(session, directory, conflicts, { mayOverwrite: true });
    }));
  }
}

// Returns the path of an input's file under the chosen directory. Chromium turns a backslash into a slash in webkitRelativePath, but not in name.
export function getChosenPath({ name, webkitRelativePath: path }) {
  return path.endsWith(name.replaceAll("\\", "/")) ? path.slice(0, -name.length) + name : path || name;
}

async function collectChildren(entry, path, uploads) {
  const reader = entry.createReader(), readChildren = () => new Promise((resolve, reject) => reader.readEntries(resolve, reject));
  const earlierCount = uploads.length;
  // Each call returns only some of the children.
  for (let children = await readChildren(); children.length; children = await readChildren()) {
    for (const child of children) await collectDroppedFiles(child, path, uploads);
  }
  if (uploads.length === earlierCount) uploads.push({ path, file: new Blob([]) });
}

// Adds the files and empty directories under a dropped FileSystemEntry to uploads, and an upload with readError for each unreadable entry.
export async function collectDroppedFiles(entry, directory, uploads) {
  const path = directory + (entry?.name || "\ufffd");
  try {
    // In Chromium, such an entry stands for its parent.
    if (!entry?.name) throw new Error("the browser cannot read the name of this file or folder; rename it if that name is not UTF-8");
    if (entry.isFile) uploads.push({ path, file: await new Promise((resolve, reject) => entry.file(resolve, reject)) });
    else await collectChildren(entry, `${path}/`, uploads);
  } catch (error) {
    uploads.push({ path, file: new Blob([]), readError: new Error(error.message) });
  }
}
