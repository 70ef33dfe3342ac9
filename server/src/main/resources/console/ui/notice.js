// Messages. Each tone has a sign and a title as well as a colour.

import { h } from "./dom.js";
import { sentence } from "./text.js";

const SIGNS = { good: "✓", warning: "!", bad: "✕", alert: "▲", plain: "i", working: "" };

export function sign(tone) {
  return h("span.sign", { "aria-hidden": "true" }, SIGNS[tone]);
}

export function notice(tone, title, ...details) {
  return h(
    `div.notice.${tone}`,
    { role: tone === "bad" ? "alert" : "status" },
    sign(tone),
    h("div", {}, h("strong", {}, title), " ", details),
  );
}

export function problem(title, error) {
  return notice("bad", `${title}.`, sentence(error.message));
}
