// Creating, moving, deleting and restoring. Each takes entries of listPage.
import { createHTML, createNote, formatQuantity } from "../dashboard/dom.js";
import { applyChanges, callAPI, formatBucketURL, formatKeyURL, getBaseName, getParent, isDirectory, listSelectedObjects, splitPath } from "./api.js";
import { createJob } from "./jobs.js";
import { createSpeller, respellDirectory } from "./spelling.js";
import { putObject } from "./upload.js";
import { createName, escapeName, openForm } from "./widgets.js";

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

// planChange returns an object's change in bucket, or an error.
function runOnObjects({ verb, outcome, bucket, isDeleted }, entries, planChange) {
  const job = createJob(`${verb} ${describeEntries(entries)}`);
  job.runTasks(groupValues(listSelectedObjects(entries, isDeleted, job.requestOptions)), async (objects) => {
    const plans = objects.map(planChange), errors = await applyChanges(bucket, plans.filter((plan) => !(plan instanceof Error)), job.requestOptions);
    return plans.map((plan) => (plan instanceof Error ? plan : errors.shift() ?? outcome));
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
      if (directory) await putObject(path, { query: { overwrite: false }, body: new Blob([], { type: "application/x-directory" }) });
      else await callAPI("PUT", formatBucketURL(name));
      onCreated(path);
    },
  });
}

// Returns the path that entry gets, if the user has typed text.
function chooseTarget(entry, text, entryCount) {
  const isWholeName = entryCount === 1 && text.includes("/") && !isDirectory(text);
  if (isWholeName) return entry.sha256 ? text : `${text}/`;
  return `${text.replace(/\/$/, "")}/${getBaseName(entry.path)}`;
}

export function askForMove(entries, onStarted) {
  const input = createTextInput(entries.length === 1 ? entries[0].path.replace(/\/$/, "") : getParent(entries[0].path));
  const directories = entries.filter((entry) => !entry.sha256), isInSource = (path) => directories.some((directory) => path.startsWith(directory.path));
  openForm({
    title: `Move or rename ${describeEntries(entries)}`, submitLabel: "Move",
    fields: [
      createField(entries.length === 1 ? "New name, with its bucket and folders" : "Destination folder, with its bucket", input),
      createNote(`${entries.length === 1 ? "End it with / to move into that folder. " : ""}Existing files are never replaced.`),
    ],
    async submit() {
      const respellPath = createSpeller({}), targets = new Map();
      for (const entry of entries) targets.set(entry, await respellPath(chooseTarget(entry, input.value.trim(), entries.length)));
      for (const [entry, target] of targets) {
        checkPath(target);
        if (target === entry.path || isInSource(target)) throw new Error("the destination is the same as the source, or inside it");
      }
      runOnObjects({ verb: "Move", outcome: "moved", bucket: splitPath(targets.get(entries[0])).bucket }, entries, (object) => {
        const entry = targets.has(object) ? object : directories.find((directory) => object.path.startsWith(directory.path));
        const target = targets.get(entry) + object.path.slice(entry.path.length);
        // The listing would reach such a target, and move it again.
        if (isInSource(target)) return new Error("its destination is inside a folder that is being moved");
        return { action: "move", key: splitPath(target).key, source: object.path, source_sha256: object.sha256 };
      });
      onStarted();
    },
  });
  input.setSelectionRange(getParent(entries[0].path).length, input.value.length);
}

export async function askForDeletion(entries, onStarted) {
  const { buckets } = await callAPI("GET", "/v1/buckets"), { bucket } = splitPath(entries[0].path);
  const retentionHours = Math.floor(buckets.find(({ name }) => name === bucket)?.retention_s / 3600);
  const retention = retentionHours >= 48 ? formatQuantity(Math.floor(retentionHours / 24), "day") : formatQuantity(retentionHours, "hour");
  openForm({
    title: `Delete ${describeEntries(entries)}?`, submitLabel: "Delete", isDangerous: true,
    fields: [
      entries.some((entry) => !entry.sha256) ? createHTML("p", {}, "Folders are deleted with everything in them.") : [],
      createHTML("p", {}, retentionHours ? `You can restore the files for ${retention}, under “Show deleted”.` : ["This is final: ", createName(bucket), " keeps deleted files for less than an hour."]),
    ],
    submit() {
      runOnObjects({ verb: "Delete", outcome: "deleted", bucket }, entries, ({ key }) => ({ action: "delete", key }));
      onStarted();
    },
  });
}

// version is a retained version with its path.
export const restoreVersion = (version, mayOverwrite) =>
  callAPI("PUT", formatKeyURL("undelete", version.path), { query: { version: version.version_id, overwrite: mayOverwrite } });

export function startRestore(entries) {
  for (const bucket of new Set(entries.map((entry) => splitPath(entry.path).bucket))) {
    const selected = entries.filter((entry) => entry.path.startsWith(`${bucket}/`));
    runOnObjects({ verb: "Restore", outcome: "restored", bucket, isDeleted: true }, selected, ({ key, version_id: version }) => ({ action: "undelete", key, version }));
  }
}
