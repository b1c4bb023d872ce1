// The gateway's HTTP API. A path is "BUCKET/KEY", and that of a directory ends with a slash.
import { sendWithinUploadLimit } from "./uploadlimit.js";

const requestTimeoutMs = 60000;
const maxRetryDelayMs = 15000;
const maxVersionAttempts = 8, maxRenewalCount = 16;

export const connection = { token: "", onUnauthorized: () => {} };

export function splitPath(path) {
  const index = path.indexOf("/");
  return { bucket: path.slice(0, index), key: path.slice(index + 1) };
}

export const isDirectory = (path) => path.endsWith("/");
export const getParent = (path) => path.slice(0, path.slice(0, -1).lastIndexOf("/") + 1);
export const getBaseName = (path) => path.slice(getParent(path).length);

export const formatBucketURL = (bucket, resource = "") => `/v1/buckets/${encodeURIComponent(bucket)}${resource}`;

export function formatKeyURL(resource, path) {
  const { bucket, key } = splitPath(path);
  return formatBucketURL(bucket, `/${resource}/${encodeURIComponent(key)}`);
}

// Unlike fetch, XMLHttpRequest reports the progress of an upload. An error's status is 0 if there was no answer.
function sendOnce(method, url, { query = {}, headers = {}, body = null, signal, onProgress, responseType = "json", timeoutMs }) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const request = new XMLHttpRequest(), abort = () => request.abort(), { token } = connection;
    request.open(method, `${url}?${new URLSearchParams(query)}`);
    request.responseType = responseType;
    request.timeout = timeoutMs ?? (body || responseType === "arraybuffer" ? 0 : requestTimeoutMs);
    // A browser removes a key such as ".." from a URL. With Holdfast-Path the gateway refuses that, instead of addressing the bucket.
    for (const [name, value] of Object.entries({ ...headers, Authorization: `Bearer ${token}`, "Holdfast-Path": url })) request.setRequestHeader(name, value);
    request.upload.onprogress = (event) => onProgress?.(event.loaded);
    request.onloadend = async () => {
      signal?.removeEventListener("abort", abort);
      let { status, response } = request;
      // A body that is cut off or is not from a gateway is no success.
      const isComplete = response !== null || status === 204 || request.getResponseHeader("Content-Length") === "0";
      if (status >= 200 && status < 300 && isComplete) return resolve(response);
      if (signal?.aborted) return reject(Object.assign(new Error(signal.reason.message), { status: 0 }));
      if (response instanceof ArrayBuffer) response = await new Response(response).json().catch(() => null);
      if (status === 401 && token === connection.token) connection.onUnauthorized(response?.message);
      const message = response?.message ?? (status ? `the gateway's answer has status ${status} and no valid body` : "the gateway did not answer");
      reject(Object.assign(new Error(message), { status, code: response?.code, version: response?.version }));
    };
    signal?.addEventListener("abort", abort);
    request.send(body);
  });
}

export const isTemporary = (error) => [0, 408, 502, 503, 504].includes(error.status);

function waitForDelay(delayMs, signal) {
  return new Promise((resolve) => {
    const finish = () => { signal.removeEventListener("abort", finish); resolve(); };
    signal.addEventListener("abort", finish);
    setTimeout(finish, delayMs);
  });
}

async function waitForRetry(error, retryCount, { onRetry, signal }) {
  await onRetry(error);
  await waitForDelay(Math.min(500 * 2 ** retryCount, maxRetryDelayMs) * (0.5 + Math.random()), signal);
}

// Only a refusal shows that a request has changed nothing.
const mayHaveApplied = ({ status }) => status !== undefined && (status < 400 || status >= 500);
// A gateway looks up the result of earlier attempts before it refuses a change for any other reason.
const isFinalRefusal = ({ status }) => status >= 400 && status < 500 && ![401, 403, 408].includes(status);

// Returns the error of a change, after one of its attempts may have been applied.
const markUnknown = (error) => (error.isOutcomeUnknown || isFinalRefusal(error) ? error
  : Object.assign(new Error(`${error.message}; the change may still have been made`), error, { isOutcomeUnknown: true }));

const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// Returns the answer's JSON, or its bytes for options.responseType "arraybuffer". With options.onRetry, it repeats the request after temporary failures until options.signal ends it.
// That function gets each failure, and may throw. The attempts of a change share an idempotency key, and name what they replace.
// The error of a change that may have been applied has isOutcomeUnknown.
export async function callAPI(method, url, options = {}) {
  const headers = { ...method !== "GET" && { "Idempotency-Key": createIdempotencyKey(), "Holdfast-Replaces": "none" }, ...options.headers };
  for (let retryCount = 0, versionCount = 0, isUncertain = false; ;) {
    try {
      const send = () => sendOnce(method, url, { ...options, headers });
      return await (options.body?.size ? sendWithinUploadLimit(send, options.body.size, options.signal) : send());
    } catch (error) {
      if (error.status === 428 && ++versionCount <= maxVersionAttempts) {
        headers["Holdfast-Replaces"] += `, ${error.version}`;
        continue;
      }
      isUncertain ||= method !== "GET" && mayHaveApplied(error);
      const throwError = (cause) => { throw isUncertain ? markUnknown(cause) : cause; };
      if (!options.onRetry || !isTemporary(error) || options.signal.aborted) throwError(error);
      await waitForRetry(error, retryCount++, options).catch(throwError);
    }
  }
}

// Makes up to 1,000 changes in a bucket, and repeats each as callAPI would. Returns the error of each change, or null.
// The version of a move, STATE.TIME, expires. So on a slow connection the requests shrink until the repetition arrives in time.
export async function applyChanges(bucket, changes, options) {
  const headers = { "Idempotency-Key": createIdempotencyKey() }, getState = (version) => version.split(".")[0];
  const states = changes.map((change) => ({ change, versions: ["none"], renewalCount: 0, error: null, isUncertain: false }));
  for (let queue = states, maxCount = states.length, repeatedCount = 0, retryCount = 0; queue.length;) {
    const sent = queue.slice(0, repeatedCount || maxCount);
    const body = JSON.stringify({ changes: sent.map(({ change, versions }) => ({ ...change, replaces: versions.join(", ") })) });
    const { results, failure } = await callAPI("POST", formatBucketURL(bucket, "/bulk"), { ...options, headers, body, timeoutMs: requestTimeoutMs })
      .catch((error) => ({ failure: error }));
    if (failure) {
      for (const [index, state] of queue.entries()) state.error = index < sent.length ? failure : new Error("it was not tried");
      break;
    }
    let isTooSlow = false;
    const repeated = sent.filter((state, index) => {
      const { status, error } = results[index];
      state.error = error ? Object.assign(new Error(error.message), { status, code: error.code }) : null;
      state.isUncertain ||= status >= 500;
      // A delete that finds an object first gets its version.
      if (!error && state.change.action === "delete" && state.versions.length === 1) state.error = new Error("it had already been moved or deleted");
      if (status !== 428) return error && isTemporary(state.error);
      const others = state.versions.filter((version) => getState(version) !== getState(error.version)), isRenewal = others.length < state.versions.length;
      isTooSlow ||= isRenewal && repeatedCount > 0;
      state.versions = [...others, error.version];
      return isRenewal ? ++state.renewalCount <= maxRenewalCount : state.versions.length <= maxVersionAttempts;
    });
    queue = [...repeated, ...queue.slice(sent.length)];
    repeatedCount = isTooSlow ? 0 : repeated.length;
    if (isTooSlow) maxCount = Math.ceil(sent.length / 4);
    const delayed = repeated.find(({ error }) => isTemporary(error));
    if (delayed) await waitForRetry(delayed.error, retryCount++, options);
  }
  return states.map(({ error, isUncertain }) => (error && isUncertain ? markUnknown(error) : error));
}

// Returns null instead of a 404.
export const findResource = (url, options) => callAPI("GET", url, options).catch((error) => { if (error.status !== 404) throw error; return null; });

// Returns {entries, after} for a page of a directory. An entry is an object with its path, or only the path of a subdirectory.
// With words, it has the matching objects at any depth, and may be empty although more follow.
export async function listPage(directory, { isDeleted, isRecursive, words, after = "", limit = 1000 }, options) {
  const { bucket, key } = splitPath(directory), query = { prefix: key, after, limit, ...words ? { words } : { delimiter: isRecursive ? "" : "/" } };
  const page = await callAPI("GET", formatBucketURL(bucket, words ? "/search" : isDeleted ? "/deleted" : ""), { ...options, query });
  const entries = [...(page.prefixes ?? []).map((prefix) => ({ key: prefix })), ...page.objects ?? page.versions];
  return { entries: entries.map((entry) => ({ ...entry, path: `${bucket}/${entry.key}` })), after: page.next_after };
}

// Returns the first object whose path starts with prefix, if there is one.
export const findFirstObject = async (prefix, options) => (await listPage(prefix, { isRecursive: true, limit: 1 }, options)).entries[0];

// Returns the current object of a path, or null. It needs only the permission to list.
export async function findObject(path, options) {
  const object = await findFirstObject(path, options);
  return object?.path === path ? object : null;
}

// Yields the objects of the selected entries, one page in memory at a time.
export async function* listSelectedObjects(entries, isDeleted, options) {
  for (const entry of entries) {
    if (entry.sha256) {
      yield entry;
      continue;
    }
    for (let page = { after: "" }; page.after !== undefined;) {
      page = await listPage(entry.path, { isDeleted, isRecursive: true, after: page.after }, options);
      yield* page.entries;
    }
  }
}

// Returns {url}, which works without the token.
export const requestTicket = (path, versionID = "") => callAPI("GET", "/files/api/content-ticket", { query: { ...splitPath(path), version_id: versionID } });
