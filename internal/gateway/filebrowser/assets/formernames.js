// A move leaves the earlier versions of an object under its former name. Only a scan of the records of moves finds that name.
import { callAPI } from "./api.js";
import { listRoots } from "./buckets.js";

// Returns {names, isComplete}, where each name has a path and the time moved_at. Unless isThorough is set, it reads one page for each name.
export async function findFormerNames(session, currentPath, isThorough) {
  const allRoots = await listRoots(session, false), roots = allRoots.filter((root) => isThorough || currentPath.startsWith(root));
  // The loop also visits the names that it adds.
  const namesByPath = new Map([[currentPath, null]]);
  let isComplete = roots.length === allRoots.length;
  for (const [path, later] of namesByPath) {
    for (const root of roots) {
      for (let page = { next: {} }; page.next;) {
        page = await callAPI("GET", "/files/api/former-names", { query: { root, path, ...page.next } });
        for (const name of page.names) {
          if (!namesByPath.has(name.path) && (!later || Date.parse(name.moved_at) <= Date.parse(later.moved_at))) namesByPath.set(name.path, name);
        }
        isComplete &&= isThorough || !page.next;
        if (!isThorough) break;
      }
    }
  }
  return { names: [...namesByPath.values()].slice(1), isComplete };
}
