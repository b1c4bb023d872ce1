// The buckets, and their settings that decide whether a change publishes or destroys something.
import { createHTML, formatQuantity } from "../dashboard/dom.js";
import { callAPI, splitPath } from "./api.js";
import { createName } from "./widgets.js";

// Returns the buckets that the credential can see, by name.
export async function loadBuckets(options) {
  return new Map((await callAPI("GET", "/v1/buckets", options)).buckets.map((bucket) => [bucket.name, bucket]));
}

// Returns the buckets, or the prefixes to which the credential is limited.
export async function listRoots(session, isDeleted, signal) {
  if (session.scopes.length) return session.scopes;
  const { buckets } = await callAPI("GET", isDeleted ? "/v1/deleted" : "/v1/buckets", { signal });
  return buckets.map((bucket) => `${bucket.name ?? bucket}/`);
}

// A private prefix covers every spelling that looks equal, so these are in normalization form C. It also covers the
// object that has its name, without the final slash.
const listPrivatePaths = (buckets, path) => {
  const { bucket } = splitPath(path);
  return (buckets.get(bucket)?.private_prefixes ?? []).map((prefix) => `${bucket}/${prefix}`.normalize("NFC"));
};

export const isPublic = (session, buckets, path) => Boolean(session.public_read || buckets.get(splitPath(path).bucket)?.public_read) &&
  !listPrivatePaths(buckets, path).some((prefix) => `${path}/`.normalize("NFC").startsWith(prefix));

// Reports whether a move of entry to target can give a private object a public name. A public directory can contain a private one.
export function mayPublish(session, buckets, entry, target) {
  const source = entry.path.normalize("NFC");
  const innerPaths = entry.sha256 ? [] : listPrivatePaths(buckets, source).filter((prefix) => prefix.startsWith(source));
  return [source, ...innerPaths].some((path) => !isPublic(session, buckets, path) && isPublic(session, buckets, target + path.slice(source.length)));
}

// Returns the retention of a bucket in words, or "" if it is below an hour.
export async function describeRetention(bucket) {
  const hours = Math.floor((await loadBuckets()).get(bucket)?.retention_s / 3600);
  return hours ? formatQuantity(...hours >= 48 ? [Math.floor(hours / 24), "day"] : [hours, "hour"]) : "";
}

// participle is "deleted" or "replaced".
export const createFinalWarning = (bucket, participle) => createHTML("p", {}, "This is final: ", createName(bucket), ` keeps ${participle} files for less than an hour.`);
