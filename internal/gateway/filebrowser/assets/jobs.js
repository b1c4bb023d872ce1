// A job applies one operation to many files, and shows its progress and failures until it is dismissed.
import { createHTML, createNote, formatBytes, formatCount } from "../dashboard/dom.js";
import { createButton, createName, formatError, getElement } from "./widgets.js";

const workerCount = 4;
const maxShownFailures = 100;
// After this many refusals in a row, the other files would be refused too.
const maxConsecutiveDenials = 8;

const runningJobs = new Set();
addEventListener("beforeunload", (event) => { if (runningJobs.size) event.preventDefault(); });

class Job {
  #controller = new AbortController();
  #outcomeCounts = new Map();
  #failedCount = 0;
  #unknownCount = 0;
  #denialCount = 0;
  #doneBytes = 0;
  #hashedBytes = 0;
  #totalBytes;
  #needsEveryTask;
  #summary = createHTML("p", {});
  #announcement = createHTML("p", { class: "note", role: "status" });
  #bar = createHTML("progress", { "aria-label": "Progress" });
  #failures = createHTML("ul", { class: "error", tabindex: "0", "aria-label": "Failures" });
  #button = createButton("Stop", () => this.#pressButton());
  #isFinished = false;
  #element;

  // requestOptions are those of callAPI for the job's requests.
  requestOptions = {
    signal: this.#controller.signal,
    onRetry: (error) => { this.#announcement.textContent = `${formatError(error)}. Trying again…`; },
  };

  constructor(title, { totalBytes = 0, needsEveryTask = false }) {
    [this.#totalBytes, this.#needsEveryTask] = [totalBytes, needsEveryTask];
    this.#element = createHTML("section", { class: "job" },
      createHTML("div", { class: "toolbar" }, createHTML("h3", {}, title), this.#button), this.#bar, this.#summary, this.#announcement, this.#failures);
    getElement("jobs").prepend(this.#element);
    this.#element.scrollIntoView({ block: "nearest" });
  }

  #pressButton() {
    if (this.#isFinished) this.dismiss();
    else this.stop(new Error("stopped"));
  }

  stop(cause) {
    // The tasks that have not started fail with the reason, so it must not have the cause's isOutcomeUnknown.
    this.#controller.abort(new Error(cause.message));
  }

  addNote(text) {
    this.#failures.before(createNote(text));
  }

  dismiss() {
    if (this.#element.contains(document.activeElement)) getElement("crumbs").focus();
    this.#element.remove();
  }

  addButton(label, click) {
    this.#button.before(createButton(label, click));
  }

  #describeCounts() {
    const counts = [...this.#outcomeCounts, ["failed", this.#failedCount], ["with an unknown outcome", this.#unknownCount]].filter(([, count]) => count);
    return counts.map(([outcome, count]) => `${formatCount(count)} ${outcome}`).join(", ");
  }

  // byteCount is negative when an upload starts again. Hashing fills half of the bar, in a job that does it separately.
  addBytes(byteCount, hashedByteCount = byteCount) {
    [this.#doneBytes, this.#hashedBytes] = [this.#doneBytes + byteCount, this.#hashedBytes + hashedByteCount];
    if (this.#totalBytes) this.#bar.value = (this.#doneBytes + this.#hashedBytes) / (2 * this.#totalBytes);
    const bytes = this.#totalBytes && `${formatBytes(this.#doneBytes)} of ${formatBytes(this.#totalBytes)}`;
    this.#summary.textContent = [bytes, this.#describeCounts()].filter(Boolean).join("; ");
  }

  // outcome is a word such as "deleted", or an error. It is empty for a success that is not counted.
  #recordOutcome(task, outcome) {
    if (!(outcome instanceof Error)) {
      if (outcome) this.#outcomeCounts.set(outcome, (this.#outcomeCounts.get(outcome) ?? 0) + 1);
      [this.#denialCount, this.#announcement.textContent] = [0, ""];
    } else if (outcome.isOutcomeUnknown || !this.#controller.signal.aborted) {
      if (outcome.isOutcomeUnknown) this.#unknownCount++;
      else this.#failedCount++;
      if (this.#failures.children.length < maxShownFailures) this.#failures.append(createHTML("li", {}, createName(task.path), `: ${formatError(outcome)}`));
      if (this.#needsEveryTask || outcome.status === 401 || (outcome.status === 403 && ++this.#denialCount >= maxConsecutiveDenials)) this.stop(outcome);
    }
  }

  async #runTask(task, run) {
    const group = [task].flat();
    const outcomes = await Promise.resolve(task).then(run).catch((error) => group.map(() => error));
    [outcomes].flat().forEach((outcome, index) => this.#recordOutcome(group[index], outcome));
    this.addBytes(0);
  }

  // tasks is an asynchronous iterator of values with a path. run returns a task's outcome, such as "deleted".
  // For an array of such values, it returns an outcome or an error for each. The result is whether every task succeeded.
  async runTasks(tasks, run) {
    const { signal } = this.#controller;
    runningJobs.add(this);
    await Promise.all(Array.from({ length: workerCount }, async () => {
      try {
        for (let next = await tasks.next(); !next.done && !signal.aborted; next = await tasks.next()) await this.#runTask(next.value, run);
      } catch (error) {
        this.stop(error);
      }
    }));
    runningJobs.delete(this);
    const cause = signal.aborted && signal.reason.message !== "stopped" ? ` ${formatError(signal.reason)}.` : "";
    const counts = this.#describeCounts() || "no files";
    const hasSucceeded = !signal.aborted && !this.#failedCount && !this.#unknownCount, advice = this.#needsEveryTask ? "" : " Repeat it to continue.";
    this.#announcement.textContent = signal.aborted ? `Stopped before the end: ${counts}.${cause}${advice}` : `Finished: ${counts}.`;
    this.#announcement.className = hasSucceeded ? "" : "error";
    this.#isFinished = this.#bar.hidden = this.#summary.hidden = true;
    this.#button.textContent = "Dismiss";
    dispatchEvent(new Event("fileschanged"));
    return hasSucceeded;
  }
}

// options.totalBytes is for a job that calls addBytes. With options.needsEveryTask, the first failure stops the job.
export const createJob = (title, options = {}) => new Job(title, options);

export function stopJobs(cause) {
  for (const job of runningJobs) job.stop(cause);
}
