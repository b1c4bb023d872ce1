// A job applies one operation to many files, and shows its progress and failures until it is dismissed.
import { createHTML, formatBytes, formatCount } from "../dashboard/dom.js";
import { createButton, createName, formatError, getElement } from "./widgets.js";

const workerCount = 4;
const maxShownFailures = 100;
// After this many refusals in a row, the other files would be refused too.
const maxConsecutiveDenials = 8;

let runningCount = 0;
addEventListener("beforeunload", (event) => { if (runningCount) event.preventDefault(); });

class Job {
  #controller = new AbortController();
  #outcomeCounts = new Map();
  #failedCount = 0;
  #denialCount = 0;
  #doneBytes = 0;
  #totalBytes;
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

  constructor(title, totalBytes) {
    this.#totalBytes = totalBytes;
    this.#element = createHTML("section", { class: "job" },
      createHTML("div", { class: "toolbar" }, createHTML("h3", {}, title), this.#button), this.#bar, this.#summary, this.#announcement, this.#failures);
    getElement("jobs").prepend(this.#element);
    this.#element.scrollIntoView({ block: "nearest" });
  }

  #pressButton() {
    if (this.#isFinished) this.dismiss();
    else this.#controller.abort(new Error("stopped"));
  }

  dismiss() {
    if (this.#element.contains(document.activeElement)) getElement("crumbs").focus();
    this.#element.remove();
  }

  addButton(label, click) {
    this.#button.before(createButton(label, click));
  }

  #describeCounts() {
    const counts = [...this.#outcomeCounts, ...this.#failedCount ? [["failed", this.#failedCount]] : []];
    return counts.map(([outcome, count]) => `${formatCount(count)} ${outcome}`).join(", ");
  }

  // byteCount is negative when an upload starts again.
  addBytes(byteCount) {
    this.#doneBytes += byteCount;
    if (this.#totalBytes) this.#bar.value = this.#doneBytes / this.#totalBytes;
    const bytes = this.#totalBytes && `${formatBytes(this.#doneBytes)} of ${formatBytes(this.#totalBytes)}`;
    this.#summary.textContent = [bytes, this.#describeCounts()].filter(Boolean).join("; ");
  }

  // outcome is a word such as "deleted", or an error.
  #recordOutcome(task, outcome) {
    if (!(outcome instanceof Error)) {
      this.#outcomeCounts.set(outcome, (this.#outcomeCounts.get(outcome) ?? 0) + 1);
      [this.#denialCount, this.#announcement.textContent] = [0, ""];
    } else if (!this.#controller.signal.aborted) {
      if (++this.#failedCount <= maxShownFailures) this.#failures.append(createHTML("li", {}, createName(task.path), `: ${formatError(outcome)}`));
      if (outcome.status === 401 || (outcome.status === 403 && ++this.#denialCount >= maxConsecutiveDenials)) this.#controller.abort(outcome);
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
    runningCount++;
    await Promise.all(Array.from({ length: workerCount }, async () => {
      try {
        for (let next = await tasks.next(); !next.done && !signal.aborted; next = await tasks.next()) await this.#runTask(next.value, run);
      } catch (error) {
        this.#controller.abort(error);
      }
    }));
    runningCount--;
    const cause = signal.aborted && signal.reason.message !== "stopped" ? ` ${formatError(signal.reason)}.` : "";
    const counts = this.#describeCounts() || "no files";
    this.#announcement.textContent = signal.aborted ? `Stopped before the end: ${counts}.${cause} Repeat it to continue.` : `Finished: ${counts}.`;
    this.#announcement.className = signal.aborted || this.#failedCount ? "error" : "";
    this.#isFinished = this.#bar.hidden = this.#summary.hidden = true;
    this.#button.textContent = "Dismiss";
    dispatchEvent(new Event("fileschanged"));
    return !signal.aborted && !this.#failedCount;
  }
}

// totalBytes is for a job that calls addBytes.
export const createJob = (title, totalBytes = 0) => new Job(title, totalBytes);
