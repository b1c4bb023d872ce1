// The dialog of one file: its content, its versions and its links. Content is shown only in elements that run no script.
import { createHTML, createNote, formatBytes } from "../dashboard/dom.js";
import { callAPI, findObject, formatBucketURL, formatKeyURL, getBaseName, requestTicket, splitPath } from "./api.js";
import { restoreVersion } from "./changes.js";
import { findFormerNames } from "./formernames.js";
import { createButton, createName, formatError, formatLocalTime, openDialog, openForm, reportErrors, showNotice, startDownload } from "./widgets.js";

const maxTextBytes = 64 << 10;
const versionPageSize = 20;
// A browser gets a file only when all of it is verified, so a link to a larger one opens a page with the progress.
const downloadPageBytes = 32e6;

async function readText(url, size) {
  const response = await fetch(url, { headers: size > maxTextBytes ? { Range: `bytes=0-${maxTextBytes - 1}` } : {} });
  if (!response.ok) throw new Error((await response.json()).message);
  // A stored Content-Encoding could make the body far longer, so this reads no more than it shows.
  const bytes = [], reader = response.body.getReader();
  for (let chunk = await reader.read(); !chunk.done && bytes.length < maxTextBytes; chunk = await reader.read()) {
    for (const byte of chunk.value.subarray(0, maxTextBytes - bytes.length)) bytes.push(byte);
  }
  reader.cancel();
  const encoding = { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.slice(0, 2)] ?? "utf-8";
  return new TextDecoder(encoding).decode(Uint8Array.from(bytes)) + (size > maxTextBytes ? "\n…" : "");
}

// With the version's ID, the content is always the one that the dialog describes, also in the ranges of a video.
const requestContentTicket = (version) => requestTicket(version.path, version.version_id);

async function createViewer(version) {
  const [kind] = version.content_type.toLowerCase().split("/"), tag = new Map([["image", "img"], ["video", "video"], ["audio", "audio"]]).get(kind);
  const isText = kind === "text" || /^application\/(json|xml|x-subrip)\b/.test(version.content_type);
  if (!tag && !isText) return createNote("This kind of file has no preview. Download it to open it.");
  const { url } = await requestContentTicket(version);
  if (isText) return createHTML("pre", { tabindex: "0" }, await readText(url, version.size));
  const error = (event) => event.target.replaceWith(createNote("This browser cannot show the file, or the archive could not deliver it just now. Try downloading it."));
  return createHTML(tag, { src: url, error, ...tag === "img" ? { alt: getBaseName(version.path) } : { controls: "", preload: "metadata", playsinline: "" } });
}

function askForLink(object) {
  const lifetime = createHTML("select", {}, [["1 day", 86400], ["1 hour", 3600], ["7 days", 604800]].map(([label, value]) => createHTML("option", { value }, label)));
  const endpoint = createHTML("input", { type: "url", placeholder: "https://s3.example.org" }), result = createHTML("div", {});
  const parameter = /^(video|audio)\//.test(object.content_type) ? "&player=true" : "";
  openForm({
    title: "Make a link", submitLabel: "Make link",
    fields: [
      createNote("Anyone who has the link can read this file until the link expires, the file is replaced or deleted, or your token is revoked."), createHTML("label", {}, "Valid for", lifetime),
      createHTML("label", {}, "Public address of the S3 endpoint, if it is behind a proxy", endpoint), result,
    ],
    async submit() {
      const link = await callAPI("GET", formatKeyURL("links", object.path), { query: { lifetime_s: lifetime.value, endpoint: endpoint.value } });
      if (link.sha256 !== object.sha256) throw new Error("the file was replaced after you opened it; open it again to see what a link would share");
      const output = createHTML("input", { readonly: "", id: "link", value: link.url + parameter + (object.size > downloadPageBytes ? "&download_page=true" : "") });
      const label = createHTML("span", {}, `Link, until ${formatLocalTime(link.expires_at)}`);
      result.replaceChildren(createHTML("label", {}, label, output));
      output.focus();
      output.select();
      // The clipboard needs HTTPS. Otherwise the selected link is copied by hand.
      navigator.clipboard?.writeText(output.value).then(() => label.append(". It has been copied."), () => {});
      return false;
    },
  });
}

class Preview {
  #session;
  #files;
  #index;
  // #shown is the object or version in the viewer.
  #shown;
  #title = createHTML("h2", {});
  #viewer = createHTML("div", { class: "viewer" });
  #details = createHTML("p", { class: "note" });
  #message = createHTML("p", { role: "status" });
  #versions = createHTML("div", { class: "versions" });
  #download = createButton("Download", reportErrors(this.#message, () => this.#downloadShown()), { class: "primary" });
  #link = createButton("Make a link", () => askForLink(this.#shown));
  #close = createButton("Close", () => this.#dialog.close(), { autofocus: "" });
  #dialog;

  constructor(session, files, index) {
    [this.#session, this.#files] = [session, files];
    const steps = files.length > 1 ? [createButton("Previous", () => this.#stepBy(-1)), createButton("Next", () => this.#stepBy(1))] : [];
    this.#dialog = openDialog("File", createHTML("div", {},
      createHTML("div", { class: "toolbar" }, this.#title, createHTML("div", { class: "toolbar end" }, steps, this.#close)), this.#viewer, this.#details,
      createHTML("div", { class: "toolbar" }, this.#download, this.#link), this.#message, this.#versions,
    ), { class: "preview", keydown: (event) => this.#handleKey(event) });
    this.#showFile(index);
  }

  #handleKey(event) {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    // A player uses these keys to seek.
    if (step && !event.altKey && !event.metaKey && !event.target.matches("video, audio")) this.#stepBy(step);
  }

  #stepBy(step) {
    this.#showFile((this.#index + step + this.#files.length) % this.#files.length);
  }

  async #showFile(index) {
    this.#index = index;
    const listed = this.#files[index], versions = createHTML("div", { class: "versions" });
    // The focused element may be replaced.
    if (this.#viewer.contains(document.activeElement) || this.#versions.contains(document.activeElement)) this.#close.focus();
    this.#title.replaceChildren(createName(getBaseName(listed.path)));
    this.#versions.replaceChildren(versions);
    this.#showVersion(listed);
    showNotice(this.#message, "");
    try {
      // The listing may be old.
      const file = listed.ended_at ? listed : await findObject(listed.path);
      if (!versions.isConnected) return;
      const hasChanged = file?.version_id !== listed.version_id;
      if (hasChanged) dispatchEvent(new Event("fileschanged"));
      if (!file) {
        this.#showAbsence();
        return;
      }
      if (hasChanged) this.#showVersion(this.#files[index] = file);
      const own = createHTML("div", { class: "versions" }), former = createHTML("div", { class: "versions" });
      versions.append(own, former);
      await this.#addVersions(file, own, {});
      await this.#addFormerVersions(file, former, false);
    } catch (error) {
      if (versions.isConnected) showNotice(this.#message, formatError(error), true);
    }
  }

  #showAbsence() {
    this.#shown = null;
    this.#details.replaceChildren();
    if ([this.#download, this.#link].includes(document.activeElement)) this.#close.focus();
    this.#download.hidden = this.#link.hidden = true;
    this.#viewer.replaceChildren(createNote("This file has been moved or deleted."));
  }

  async #showVersion(version) {
    this.#shown = version;
    const state = version.ended_at ? `${version.deleted ? "deleted" : "replaced"} ${formatLocalTime(version.ended_at)}` : `stored ${formatLocalTime(version.stored_at)}`;
    this.#details.replaceChildren(`${formatBytes(version.size)} · `, createName(version.content_type), ` · ${state} · SHA-256 ${version.sha256}`);
    this.#download.hidden = !this.#session.may_read;
    this.#link.hidden = !this.#session.may_read || Boolean(version.ended_at);
    this.#viewer.replaceChildren(createNote(this.#session.may_read ? "Loading…" : "Your token cannot read content."));
    if (!this.#session.may_read) return;
    const viewer = await createViewer(version).catch((error) => createHTML("p", { class: "error" }, formatError(error)));
    if (this.#shown === version) this.#viewer.replaceChildren(viewer);
  }

  async #downloadShown() {
    const version = this.#shown, fileName = getBaseName(version.path), url = `${(await requestContentTicket(version)).url}&download=true`;
    showNotice(this.#message, "Looking for the file…");
    // A page cannot see why a download fails.
    const probe = await fetch(url, { cache: "no-store", headers: version.size ? { Range: "bytes=-1" } : {} });
    if (!probe.ok) throw new Error(`cannot download ${fileName}: ${(await probe.json().catch(() => null))?.message ?? `the gateway's answer has status ${probe.status}`}`);
    startDownload(url, fileName);
    showNotice(this.#message, "The download starts once the whole file is verified, which can take minutes for a large one. Your browser's list of downloads shows its outcome.");
  }

  async #addFormerVersions(file, container, isThorough) {
    const { names, isComplete } = await findFormerNames(this.#session, file.path, isThorough);
    if (container.contains(document.activeElement)) this.#close.focus();
    container.replaceChildren(isComplete ? "" : createButton("Look for former names", reportErrors(this.#message, () => this.#addFormerVersions(file, container, true))));
    const button = container.firstChild;
    for (const name of names) {
      const section = createHTML("div", { class: "versions" });
      button.before(section);
      await this.#addVersions(name, section, {});
    }
    if (isThorough && !container.innerText) container.append(createNote("It has no versions under a former name."));
  }

  // file is an object, a deleted version or a former name.
  async #addVersions(file, container, position) {
    const { bucket, key } = splitPath(file.path);
    const page = await callAPI("GET", formatBucketURL(bucket, "/versions"), { query: { key, limit: versionPageSize, ...position } });
    const versions = page.versions.filter((version) => !file.moved_at || Date.parse(version.ended_at) <= Date.parse(file.moved_at));
    if (!container.hasChildNodes() && versions.length) {
      container.append(createHTML("h3", {}, "Versions", file.moved_at ? [" under its former name ", createName(file.path)] : []));
      if (!file.ended_at && !file.moved_at) container.append(this.#createVersionRow(file, "Current"));
    }
    for (const version of versions) {
      const label = `${version.deleted ? "Deleted" : "Replaced"} ${formatLocalTime(version.ended_at)}, kept until ${formatLocalTime(version.expires_at)}`;
      container.append(this.#createVersionRow({ ...version, path: file.path }, label));
    }
    if (!page.next_after) return;
    const more = createButton("Earlier versions", reportErrors(this.#message, async () => {
      await this.#addVersions(file, container, { after: page.next_after, after_version: page.next_after_version });
      more.nextElementSibling?.querySelector("button")?.focus();
      more.remove();
    }));
    container.append(more);
  }

  #createVersionRow(version, label) {
    const index = this.#index, replacesObject = !this.#files[index].ended_at;
    const restore = createButton("Restore", reportErrors(this.#message, async () => {
      this.#files[index] = { ...await restoreVersion(version, replacesObject), path: version.path };
      this.#showFile(index);
      showNotice(this.#message, "The version is restored.");
      dispatchEvent(new Event("fileschanged"));
    }));
    const mayRestore = version.ended_at && version.path === this.#files[index].path && (replacesObject ? this.#session.may_delete : this.#session.may_write);
    return createHTML("div", { class: "toolbar version" }, createHTML("span", {}, `${label} · ${formatBytes(version.size)}`),
      createButton("Show", () => { this.#showVersion(version); this.#viewer.scrollIntoView({ block: "nearest" }); }), mayRestore ? restore : []);
  }
}

// files are objects or deleted versions, with their paths.
export const openPreview = (session, files, index) => new Preview(session, files, index);
