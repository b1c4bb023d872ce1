// macOS and other systems write accents differently, so keys can look equal and differ. A new name takes the stored spelling of its directory.
import { getBaseName, getParent, listPage } from "./api.js";

export const listSpellings = (text) => new Set([text, text.normalize("NFC"), text.normalize("NFD")]);

// A directory may be above the credential's prefix, or in a bucket that does not exist yet.
const hasKeys = (directory, options) => listPage(directory, { isRecursive: true, limit: 1 }, options).then(({ entries }) => entries.length > 0,
  (error) => { if (![400, 403, 404].includes(error.status)) throw error; return false; });

async function findDirectory(directory, options, respellPath) {
  const respelled = await respellPath(directory), candidates = listSpellings(getBaseName(respelled));
  for (const candidate of candidates.size > 1 ? candidates : []) {
    if (await hasKeys(getParent(respelled) + candidate, options)) return getParent(respelled) + candidate;
  }
  return respelled;
}

// Returns a function that gives the directories above a path their stored spelling. It asks once for each, and never for an ASCII name.
export function createSpeller(options) {
  const directories = new Map();
  return async function respellPath(path) {
    const parent = getParent(path);
    if (listSpellings(parent).size === 1) return path;
    if (!directories.has(parent)) directories.set(parent, findDirectory(parent, options, respellPath));
    return await directories.get(parent) + getBaseName(path);
  };
}

// Returns the stored spelling of a directory and of those above it.
export const respellDirectory = (directory) => findDirectory(directory, {}, createSpeller({}));
