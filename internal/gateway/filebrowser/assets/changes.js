// Creating, moving, deleting and restoring. Each takes entries of listPage.
import { createHTML, createNote, formatQuantity } from "../dashboard/dom.js";
import { applyChanges, callAPI, formatBucketURL, formatKeyURL, getBaseName, getParent, isDirectory, listSelectedObjects, splitPath } from "./api.js";
import { createFinalWarning, describeRetention, loadBuckets, mayPublish } from "./buckets.js";
import { createJob } from "./jobs.js";
import { createMoveSpeller, createSpeller, isStored, respellDirectory } from "./spelling.js";
import { putDirectoryMarker } from "./upload.js";
import { askForConfirmation, createName, escapeName, openForm } from "./widgets.js";

const describeEntries = (entries) => (entries.length === 1 ? escapeName(getBaseName(entries[0].path)) : formatQuantity(entries.length, "item"));
const createField = (label, input) => createHTML("label", {}, label, input);
const createTextInput = (value) => createHTML("input", { value, required: "", autocapitalize: "none", autocomplete: "off", spellcheck: "false" });

// Refuses a path that could not be downloaded into a directory.
function checkPath(path) {
  if (path.replace(/\/$/, "").split("/").some((element) => ["", ".", ".."].includes(element))) throw new Error("the name has an empty part, or one that is . or ..");
}

const bulkSize = 500;

async function* groupValues(values) {
  let group = [];
  for await (const value of values) {
    if (group.push(value) < bulkSize) continue;
    yield group;
    group = [];
  }
  if (group.length) yield group;
}

// createPlanner gets the job's request options, and returns a function that gives an object's change in bucket, or an error.
function runOnObjects({ verb, outcome, bucket, isDeleted }, entries, createPlanner) {
  const job = createJob(`${verb} ${describeEntries(entries)}`), planChange = createPlanner(job.requestOptions);
  job.runTasks(groupValues(listSelectedObjects(entries, isDeleted, job.requestOptions)), async (objects) => {
    const plans = [];
    for (const object of objects) plans.push(await planChange(object));
    const errors = await applyChanges(bucket, plans.filter((plan) => !(plan instanceof Error)), job.requestOptions);
    return plans.map((plan, index) => (plan instanceof Error ? plan : errors.shift() ?? (isDirectory(objects[index].path) ? "" : outcome)));
  });
}

// Creates a bucket if directory is empty. onCreated gets the new path.
export function askForDirectory(directory, onCreated) {
  const input = createTextInput("");
  openForm({
    title: directory ? "New folder" : "New bucket", submitLabel: "Create",
    fields: [createField("Name", input), directory ? [] : createNote("3 to 63 lowercase letters, digits, dots and hyphens.")],
    async submit() {
      const name = input.value.trim(), typedPath = `${directory}${name}/`;
      checkPath(typedPath);
      const path = await respellDirectory(typedPath);
      if (directory) await putDirectoryMarker(path);
      else await callAPI("PUT", formatBucketURL(name));
      onCreated(path);
    },
  });
}

// Text is the new name of a single entry, unless it ends with a slash.
const isNewName = (entries, text) => entries.length === 1 && !isDirectory(text);

// Returns the path that entry gets, if the user has typed text. A new name without a slash stays in its directory.
function chooseTarget(entries, entry, text) {
  if (!isNewName(entries, text)) return `${text.replace(/\/$/, "")}/${getBaseName(entry.path)}`;
  return `${text.includes("/") ? "" : getParent(entry.path)}${text}${entry.sha256 ? "" : "/"}`;
}

// Returns a paragraph for each effect of a move that its text does not show, and that a move back would not undo.
async function listMoveWarnings(session, entries, text, findTarget) {
  const buckets = await loadBuckets(), firstTarget = await findTarget(entries[0].path), { bucket } = splitPath(firstTarget), warnings = [];
  if (!buckets.has(bucket)) throw new Error(`there is no bucket ${bucket} that your token can use; a path starts with its bucket`);
  for (const entry of entries) {
    const target = await findTarget(entry.path);
    if (!mayPublish(session, buckets, entry, target)) continue;
    warnings.push(createHTML("p", {}, "This makes private files public: anyone can read ", createName(entries.length === 1 ? target : getParent(target)), " without a token."));
    break;
  }
  const directory = firstTarget.replace(/\/?$/, "/");
  if (isNewName(entries, text) && await isStored(directory)) {
    warnings.push(createHTML("p", {}, "The folder ", createName(directory), entries[0].sha256 ? " exists, and the file would be beside it." : " exists, and the two would be merged.",
      " To move into it instead, close this and end the name with /."));
  }
  return warnings;
}

export function askForMove(session, entries, onStarted) {
  const input = createTextInput(entries.length === 1 ? entries[0].path.replace(/\/$/, "") : getParent(entries[0].path));
  const directories = entries.filter((entry) => !entry.sha256), isInSource = (path) => directories.some((directory) => path.startsWith(directory.path));
  const dialog = openForm({
    title: `Move or rename ${describeEntries(entries)}`, submitLabel: "Move",
    fields: [
      createField(entries.length === 1 ? "New name, with its bucket and folders" : "Destination folder, with its bucket", input),
      createNote(`${entries.length === 1 ? "End it with / to move into that folder. " : ""}Existing files are never replaced.`),
    ],
    async submit() {
      const text = input.value.trim(), respellPath = createSpeller({}), targets = new Map();
      for (const entry of entries) {
        const target = await respellPath(chooseTarget(entries, entry, text));
        checkPath(target);
        if (target === entry.path || isInSource(target)) throw new Error("the destination is the same as the source, or inside it");
        targets.set(entry.path, target);
      }
      const warnings = await listMoveWarnings(session, entries, text, createMoveSpeller(targets, {}));
      // The user may have closed the form meanwhile.
      if (!dialog.open || warnings.length && !await askForConfirmation({ title: "Move anyway?", submitLabel: "Move anyway", isDangerous: true, fields: warnings })) return false;
      runOnObjects({ verb: "Move", outcome: "moved", bucket: splitPath(targets.get(entries[0].path)).bucket }, entries, (options) => {
        const findTarget = createMoveSpeller(targets, options);
        return async ({ path, sha256 }) => {
          const target = await findTarget(path);
          // The listing would reach such a target, and move it again.
          if (isInSource(target)) return new Error("its destination is inside a folder that is being moved");
          return { action: "move", key: splitPath(target).key, source: path, source_sha256: sha256 };
        };
      });
      return onStarted();
    },
  });
  input.setSelectionRange(getParent(entries[0].path).length, input.value.length);
}

export async function askForDeletion(entries, onStarted) {
  const { bucket } = splitPath(entries[0].path), retention = await describeRetention(bucket);
  openForm({
    title: `Delete ${describeEntries(entries)}?`, submitLabel: "Delete", isDangerous: true,
    fields: [
      entries.some((entry) => !entry.sha256) ? createHTML("p", {}, "Folders are deleted with everything in them.") : [],
      retention ? createHTML("p", {}, `You can restore the files for ${retention}, under “Show deleted”.`) : createFinalWarning(bucket, "deleted"),
    ],
    submit() {
      runOnObjects({ verb: "Delete", outcome: "deleted", bucket }, entries, () => ({ key }) => ({ action: "delete", key }));
      onStarted();
    },
  });
}

// version is a retained version with its path.
export const restoreVersion = (version, mayOverwrite) =>
  callAPI("PUT", formatKeyURL("undelete", version.path), { query: { version: version.version_id, overwrite: mayOverwrite } });

export async function askForRestore(entries, onStarted) {
  if (entries.some((entry) => !entry.sha256) && !await askForConfirmation({
    title: `Restore ${describeEntries(entries)}?`, submitLabel: "Restore all",
    fields: createHTML("p", {}, "Every deleted file in a folder returns, also one that was deleted earlier than the folder. To choose among them, open the folder."),
  })) return;
  onStarted();
  for (const bucket of new Set(entries.map((entry) => splitPath(entry.path).bucket))) {
    const selected = entries.filter((entry) => entry.path.startsWith(`${bucket}/`));
    runOnObjects({ verb: "Restore", outcome: "restored", bucket, isDeleted: true }, selected, () => ({ key, version_id: version }) => ({ action: "undelete", key, version }));
  }
}
