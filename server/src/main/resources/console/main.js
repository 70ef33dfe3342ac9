// Signs in, then shows the view that the address names.

import { Client } from "./api/client.js";
import { address, adoptLinkToken, endSession, savedSession } from "./api/session.js";
import { askView } from "./ask/view.js";
import { dataView } from "./owner/data.js";
import { disclosuresView } from "./owner/disclosures.js";
import { rulesView } from "./owner/rules.js";
import { forgetRecords } from "./portfolio/last-record.js";
import { portfolioView } from "./portfolio/view.js";
import { compareView } from "./record/view.js";
import { button, h } from "./ui/dom.js";
import { problem } from "./ui/notice.js";
import { signInView } from "./ui/sign-in.js";
import { uploadView } from "./upload/view.js";

/**
 * Each view is made once, as `{element, shown, ask}`, and keeps its state while another is on show.
 * `ask` is called when the view is first shown, when a link leads to it, and after each change that
 * this tab makes to the peer.
 */
const VIEWS = [
  { id: "portfolio", title: "Portfolio", make: portfolioView, roles: ["owner", "auditor"] },
  { id: "ask", title: "Ask", make: askView, roles: ["owner", "auditor"] },
  { id: "compare", title: "Compare", make: compareView, roles: ["owner", "auditor"] },
  { id: "upload", title: "Upload", make: uploadView, roles: ["owner", "loader"] },
  { id: "rules", title: "Rules", make: rulesView, roles: ["owner"] },
  { id: "data", title: "Data", make: dataView, roles: ["owner"] },
  { id: "disclosures", title: "Disclosures", make: disclosuresView, roles: ["owner"] },
];

/** @returns {() => void} shows the view that the address names */
function showConsole(client, status) {
  const { caller } = status;
  const views = VIEWS.filter((view) => view.roles.includes(caller.role)).map((view) => ({
    ...view,
    link: h("a", { href: `#view=${view.id}` }, view.title),
    mustAsk: true,
  }));
  let current = views[0];
  const main = h("main");
  const who = caller.name === caller.role ? caller.role : `${caller.name}, ${caller.role}`;
  document.body.replaceChildren(
    h(
      "header.top",
      {},
      h("span.brand", {}, h("img", { src: "/console/icon.svg", alt: "" }), "Peerlog"),
      h(
        "nav",
        { "aria-label": "Views" },
        views.map((view) => view.link),
      ),
      h("span.who", {}, h("strong", {}, client.peer), ` ${who}`),
      button("Sign out", signOut),
    ),
    main,
  );

  function route() {
    const wanted = address().has("ask") ? "ask" : address().get("view");
    current = views.find((view) => view.id === wanted) ?? views[0];
    current.mustAsk ||= address().has("ask") || address().has("peer");
    if (!current.made) {
      current.made = current.make(client, status);
      main.append(current.made.element);
    }
    for (const view of views) {
      view.link.ariaCurrent = view === current ? "page" : null;
      if (view.made) view.made.element.hidden = view !== current;
    }
    document.title = `${current.title} · ${client.peer} · Peerlog`;
    current.made.shown?.();
    askIfDue();
  }

  function askIfDue() {
    if (current.mustAsk) current.made.ask?.();
    current.mustAsk = false;
  }

  client.onChange = () => {
    for (const view of views) view.mustAsk = true;
    askIfDue();
  };
  route();
  return route;
}

function signOut() {
  endSession();
  forgetRecords();
  location.replace("/");
}

async function start() {
  adoptLinkToken();
  /** @type {(() => void) | undefined} */
  let route;
  // A link that is opened over the console changes at most the fragment, which loads nothing.
  addEventListener("popstate", () => {
    if (adoptLinkToken() || !savedSession() || !route) location.reload();
    else route();
  });
  const session = savedSession();
  if (!session) return document.body.replaceChildren(signInView(address().get("peer")));
  const client = new Client(session);
  try {
    route = showConsole(client, await client.get("/status"));
  } catch (error) {
    document.body.replaceChildren(signInView(session.peer, problem("Could not sign in", error)));
  }
}

start();
