// The peer's program: read, check and install.

import { Editor } from "../editor/editor.js";
import { button, fill, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { count, sentence } from "../ui/text.js";

const CONSENTS = {
  widens_exports: { flag: "widen", label: "Install, and let more be read" },
  discards_own_rules: { flag: "discard_own_rules", label: "Install, and drop my own rules" },
};

export function rulesView(client) {
  const editor = new Editor("Rules", check);
  const outcome = h("div");
  const installButton = button("Install", () => install([]), { class: "primary", disabled: true });
  const discardButton = button("Discard changes", load, { disabled: true });
  let installed = null;

  const isEdited = () => installed !== null && editor.text !== installed;
  const fetchInstalled = async () => (await client.getText("/rules")).replace(/\r\n?/g, "\n");

  function showEdited() {
    installButton.disabled = discardButton.disabled = !isEdited();
  }

  async function attempt(failure, action) {
    editor.clearError();
    try {
      fill(outcome, await action());
    } catch (error) {
      fill(outcome, problem(failure, error));
      editor.showError(error);
    }
    showEdited();
  }

  function load() {
    attempt("Could not read the rules", async () => {
      installed = await fetchInstalled();
      if (!installed) return offerStandardRules();
      if (editor.text !== installed) editor.text = installed;
    });
  }

  async function offerStandardRules() {
    editor.text = "";
    const start = () =>
      attempt("Could not read the standard rules", async () => {
        const response = await fetch("/standard-rules.dl");
        if (!response.ok) throw new Error(`The node answered with HTTP status ${response.status}.`);
        editor.text = await response.text();
        return notice("plain", "These are the standard rules.", "Install them to use the forms.");
      });
    return notice(
      "plain",
      "This peer has no rules yet.",
      button("Start from the standard rules", start, { class: "link" }),
    );
  }

  function check() {
    attempt("These rules would be refused", async () => {
      const { relations } = await client.send("POST", "/rules/check", editor.text);
      return notice(
        "good",
        "These rules are valid.",
        `They have ${count(relations.length, "relation")}. Checking installs nothing.`,
      );
    });
  }

  function install(flags) {
    attempt("The node did not confirm the change", async () => {
      const text = editor.text;
      const current = await fetchInstalled();
      if (current !== installed && current !== text) {
        installed = current;
        return notice(
          "warning",
          "Someone else has changed the rules since you opened them.",
          "Install again to replace theirs, or discard your changes to see them.",
        );
      }
      try {
        const query = flags.map((flag) => `${flag}=true`).join("&");
        const { version } = await client.change("PUT", `/rules?${query}`, text);
        installed = text;
        return notice("good", "Installed", `on both copies, as version ${version}.`);
      } catch (error) {
        const consent = CONSENTS[error.details?.problem];
        if (!consent) throw error;
        return notice(
          "warning",
          "Not installed.",
          `${sentence(error.message.split(";")[0])}. `,
          button(consent.label, () => install([...flags, consent.flag]), { class: "link" }),
        );
      }
    });
  }

  editor.onChange(() => {
    fill(outcome);
    showEdited();
  });
  addEventListener("beforeunload", (event) => isEdited() && event.preventDefault());
  return {
    element: h(
      "div.view.fills",
      {},
      h(
        "div.heading",
        {},
        h("h1", {}, `Rules of ${client.peer}`),
        discardButton,
        button("Check", check),
        installButton,
      ),
      outcome,
      h("section.card.program", {}, editor.element),
    ),
    shown: () => isEdited() || load(),
  };
}
