// macOS and other systems write accents differently, so keys can look equal and differ. A new name takes the stored spelling of its directory.
import { findFirstObject, getBaseName, getParent, isDirectory } from "./api.js";

// Those of Vietnamese: grave, acute, tilde, hook above and dot below.
const toneMarks = /[\u0300\u0301\u0303\u0309\u0323]/g;

// Returns text as the Vietnamese keyboard of Windows writes it: each letter is composed, except for its tone mark.
const separateToneMarks = (text) => [...text.normalize("NFC")].map((character) => character.normalize("NFD"))
  .map((parts) => parts.replace(toneMarks, "").normalize("NFC") + (parts.match(toneMarks) ?? []).join("")).join("");

// Returns text, and the canonically equivalent forms that systems write.
export function listSpellings(text) {
  const composed = text.normalize("NFC");
  return new Set([text, composed, text.normalize("NFD"), separateToneMarks(text)].filter((spelling) => spelling.normalize("NFC") === composed));
}

// Reports whether a directory has keys, or an object exists. The path may be above the credential's prefix, or in a bucket that does not exist yet.
export const isStored = (path, options) => findFirstObject(path, options).then((object) => Boolean(object) && (isDirectory(path) || object.path === path),
  (error) => { if (![400, 403, 404].includes(error.status)) throw error; return false; });

async function findDirectory(directory, options, respellPath) {
  const respelled = await respellPath(directory), candidates = listSpellings(getBaseName(respelled));
  for (const candidate of candidates.size > 1 ? candidates : []) {
    if (await isStored(getParent(respelled) + candidate, options)) return getParent(respelled) + candidate;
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

// Returns a function that gives the path to which an object moves. targets has the target of each selected path, whose parent has its stored spelling.
// An element keeps its spelling if its source directory has the other one too, because the move would otherwise merge two names.
export function createMoveSpeller(targets, options) {
  const results = new Map(), hasKeysByDirectory = new Map();
  async function respellElement(source) {
    const target = targets.get(source) ?? await findTarget(getParent(source)) + getBaseName(source), parent = getParent(target);
    for (const name of [...listSpellings(getBaseName(target))].slice(1)) {
      if (!hasKeysByDirectory.has(parent)) hasKeysByDirectory.set(parent, isStored(parent, options));
      if (!await hasKeysByDirectory.get(parent) || !await isStored(parent + name, options) || await isStored(target, options)) continue;
      // An entry of results may have been moved already.
      const twin = getParent(source) + name;
      if (!await isStored(twin, options) && !results.has(twin)) return parent + name;
    }
    return target;
  }
  function findTarget(source) {
    const result = results.get(source) ?? respellElement(source);
    if (isDirectory(source) || listSpellings(getBaseName(source)).size > 1) results.set(source, result);
    return result;
  }
  return findTarget;
}
