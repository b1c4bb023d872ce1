// The gateway's HTTP API. A path is "BUCKET/KEY", and that of a directory ends with a slash.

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
    const request = new XMLHttpRequest(), abort = () => request.abort();
    request.open(method, `${url}?${new URLSearchParams(query)}`);
    request.responseType = responseType;
    request.timeout = timeoutMs ?? (body || responseType === "blob" ? 0 : requestTimeoutMs);
    // A browser removes a key such as ".." from a URL. With Holdfast-Path the gateway refuses that, instead of addressing the bucket.
    for (const [name, value] of Object.entries({ ...headers, Authorization: `Bearer ${connection.token}`, "Holdfast-Path": url })) request.setRequestHeader(name, value);
    request.upload.onprogress = (event) => onProgress?.(event.loaded);
    request.onloadend = async () => {
      signal?.removeEventListener("abort", abort);
      let { status, response } = request;
      // A body that is cut off or is not from a gateway is no success.
      const isComplete = response !== null || status === 204 || request.getResponseHeader("Content-Length") === "0";
      if (status >= 200 && status < 300 && isComplete) return resolve(response);
      if (signal?.aborted) return reject(signal.reason);
      if (response instanceof Blob) response = await new Response(response).json().catch(() => null);
      if (status === 401) connection.onUnauthorized(response?.message);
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

const createIdempotencyKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

// Returns the answer's JSON, or its blob for options.responseType "blob". With options.onRetry, it repeats the request after temporary failures until options.signal ends it.
// That function gets each failure, and may throw. The attempts of a change share an idempotency key, and name what they replace.
export async function callAPI(method, url, options = {}) {
  const headers = { ...method !== "GET" && { "Idempotency-Key": createIdempotencyKey(), "Holdfast-Replaces": "none" }, ...options.headers };
  for (let retryCount = 0, versionCount = 0; ;) {
    try {
      return await sendOnce(method, url, { ...options, headers });
    } catch (error) {
      if (error.status === 428 && ++versionCount <= maxVersionAttempts) {
        headers["Holdfast-Replaces"] += `, ${error.version}`;
        continue;
      }
      if (!options.onRetry || !isTemporary(error)) throw error;
      await waitForRetry(error, retryCount++, options);
    }
  }
}

// Makes up to 1,000 changes in a bucket, and repeats each as callAPI would. Returns the error of each change, or null.
// The version of a move, STATE.TIME, expires. So on a slow connection the requests shrink until the repetition arrives in time.
export async function applyChanges(bucket, changes, options) {
  const headers = { "Idempotency-Key": createIdempotencyKey() }, getState = (version) => version.split(".")[0];
  const states = changes.map((change) => ({ change, versions: ["none"], renewalCount: 0, error: null }));
  for (let queue = states, maxCount = states.length, repeatedCount = 0, retryCount = 0; queue.length;) {
    const sent = queue.slice(0, repeatedCount || maxCount);
    const body = JSON.stringify({ changes: sent.map(({ change, versions }) => ({ ...change, replaces: versions.join(", ") })) });
    const { results } = await callAPI("POST", formatBucketURL(bucket, "/bulk"), { ...options, headers, body, timeoutMs: requestTimeoutMs });
    let isTooSlow = false;
    const repeated = sent.filter((state, index) => {
      const { status, error } = results[index];
      state.error = error ? Object.assign(new Error(error.message), { status, code: error.code }) : null;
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
  return states.map(({ error }) => error);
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
