import { h } from "../ui/dom.js";

/** Saves an export under a name that says what was asked, when, and whether the answer was whole. */
export function download(name, answer, extension, text) {
  const day = answer.askedAt.toISOString().slice(0, 10);
  const warning = answer.state === "complete" ? "" : "-INCOMPLETE";
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  h("a", {
    href,
    download: `${name.replace(/[^\w-]+/g, "_").slice(0, 80)}-${day}${warning}.${extension}`,
  }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
