// The questions: a form for each saved query, and the free editor.

import { Answer } from "../answer/answer.js";
import { AnswerView } from "../answer/view.js";
import { address, keep, kept } from "../api/session.js";
import { Editor } from "../editor/editor.js";
import { button, field, fill, form, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { sentence, visible } from "../ui/text.js";
import { inquiry } from "./saved-query.js";

const DEADLINES = [
  ["3 s", 3_000],
  ["10 s", 10_000],
  ["30 s", 30_000],
  ["2 min", 120_000],
];
const DEFAULT_DEADLINE_MILLIS = 30_000;

export function askView(client, status) {
  const choices = h("div.choices", { role: "group", "aria-label": "Questions" });
  const question = h("div");
  const result = h(
    "div.result",
    {},
    h(
      "p.empty",
      {},
      "Each answer is worked out afresh by the peers that own the facts, and says whether it is whole.",
    ),
  );
  const deadline = h(
    "select",
    {},
    DEADLINES.map(([label, value]) =>
      h("option", { value, selected: value === DEFAULT_DEADLINE_MILLIS }, label),
    ),
  );
  const deadlineField = field("Deadline", deadline);
  let current;
  /** The first form's, so that an audit typed by hand shows its findings too. */
  let usualFlag;
  /** @type {{fragment: string, query?: string} | undefined} the question on show, as Back finds it */
  let place;
  /** Back asks only the written queries of this sign-in: the tab's history outlasts a sign-out. */
  const signIn = kept("signIn") ?? String(Math.random());
  keep("signIn", signIn);
  /** @returns {string | undefined} the written query of the history's present entry */
  const written = () => (history.state?.signIn === signIn ? history.state.query : undefined);

  /**
   * Gives a question its own entry in the browser's history.
   *
   * @param {Record<string, string>} parameters its address
   * @param {string} [query] a written one, which is kept out of the address
   */
  function remember(parameters, query) {
    const fragment = `#${new URLSearchParams({ peer: client.peer, ...parameters })}`;
    const isAnother = place && (place.fragment !== fragment || place.query !== query);
    place = { fragment, query };
    history[isAnother ? "pushState" : "replaceState"]({ signIn, query }, "", fragment);
  }

  function restoreAddress() {
    if (place && !address().has("ask") && written() === undefined)
      history.replaceState({ signIn, query: place.query }, "", place.fragment);
  }

  /** The last verdict goes first, so that it never stands under a question that can't be asked. */
  async function askAddress() {
    const questions = await offered;
    const link = address();
    const query = link.has("ask") ? undefined : written();
    if (!link.has("ask") && query === undefined) return;
    // After a change to the peer, the editor may hold edits that have not been asked yet.
    if (query !== undefined && place?.query === query) return void askWritten(query);
    place = undefined;
    current?.dispose();
    fill(result);
    const linked = link.has("ask") ? questions.find((each) => each.id === link.get("ask")) : free;
    if (!linked) {
      const why = `The link names the form “${visible(link.get("ask"))}”, which this node has not offered.`;
      fill(result, notice("bad", "Not asked.", why));
      return;
    }
    choose(linked);
    if (query !== undefined && free.editor.text !== kept("asked")) {
      remember({ view: "ask" }, query); // The editor keeps its draft.
      return void askWritten(query);
    }
    linked.fillIn(link);
    linked.element.requestSubmit();
  }

  function ask(asked) {
    current?.dispose();
    const answer = new Answer(client, { ...asked.question, deadline_ms: Number(deadline.value), sign: true });
    current = new AnswerView(client, answer, asked, () => ask(asked));
    fill(result, current.element);
    return answer.ended;
  }

  /** @param {string} query */
  function askWritten(query) {
    return ask({ name: "query", title: "Your query", question: { query }, flag: usualFlag });
  }

  /** A question is `{title, element, fillIn}`. */
  function choose(chosen) {
    for (const choice of choices.children) choice.ariaPressed = String(choice === chosen.choice);
    chosen.element.querySelector("button.primary").before(deadlineField);
    fill(question, chosen.element);
  }

  function freeQuestion() {
    const editor = new Editor("Query", submit);
    editor.text = kept("query") ?? "% Any rules of your own, then: ?- body.\n?- ";
    editor.onChange(() => keep("query", editor.text));
    async function submit() {
      const query = editor.text;
      editor.clearError();
      keep("asked", query);
      remember({ view: "ask" }, query);
      const { error } = await askWritten(query);
      if (error && editor.text === query) editor.showError(error);
    }
    const element = form(
      "form.question",
      submit,
      editor.element,
      h("p.hint", {}, "Ctrl+Enter asks."),
      h("button.primary", {}, "Ask"),
    );
    function fillIn() {
      editor.text = written();
    }
    return { title: "Write a query", element, editor, fillIn };
  }

  function savedQuestion(saved) {
    const parameters = saved.parameters ?? [];
    const inputs = parameters.map(({ name, example, type, optional }) =>
      h("input", {
        name,
        required: !optional,
        value: optional ? "" : example,
        placeholder: optional ? "all" : example,
        // A link that is not in UTF-8 is read with U+FFFD, and would ask about another part.
        pattern: type === "int" ? "-?[0-9]+" : "[^\\uFFFD]*",
        spellcheck: "false",
        autocapitalize: "off",
      }),
    );
    const given = () => inputs.filter((input) => input.required || input.value);
    const values = () => Object.fromEntries(given().map((input) => [input.name, input.value]));
    /** @param {URLSearchParams} link */
    function fillIn(link) {
      // A field would drop a line break, and so ask about another part.
      for (const input of inputs) input.value = link.get(input.name)?.replace(/[\r\n]/g, "\uFFFD") ?? "";
    }
    function submit() {
      remember({ ask: saved.id, ...values() });
      ask(inquiry(saved, values(), client.peer));
    }
    async function edit() {
      if (!element.reportValidity()) return;
      try {
        const question = { form: `${saved.id}.query`, parameters: values() };
        free.editor.text = (await client.send("POST", "/explain", question)).query;
        choose(free);
        free.choice.focus();
      } catch (error) {
        current?.dispose();
        fill(result, problem("Could not ask", error));
      }
    }
    const element = form(
      "form.question",
      submit,
      inputs.map((input, i) => field(parameters[i].label ?? parameters[i].name, input)),
      h("button.primary", {}, "Ask"),
      h("p.hint", {}, saved.description, " ", saved.query && button("Edit as a query", edit, { class: "link" })),
    );
    return { id: saved.id, title: saved.title, element, fillIn };
  }

  function offer(savedQueries) {
    usualFlag = savedQueries[0]?.flag;
    const questions = [...savedQueries.map(savedQuestion), free];
    for (const each of questions) each.choice = button(each.title, () => choose(each));
    fill(
      choices,
      questions.map((each) => each.choice),
    );
    choose(kept("query") && !address().has("ask") ? free : questions[0]);
    return questions;
  }

  const free = freeQuestion();
  const offered = client
    .get("/saved-queries")
    .then(({ queries }) => offer(queries))
    .catch((error) => {
      fill(result, problem("Could not read the saved queries", error));
      return offer([]);
    });
  return {
    element: h(
      "div.view.fills",
      {},
      h("h1.unseen", {}, "Ask"),
      peerNotices(client.peer, status),
      h("section.card", {}, choices, question),
      result,
    ),
    shown: restoreAddress,
    ask: askAddress,
  };
}

/** What a user should know on whichever page they begin. */
export function peerNotices(peer, status) {
  return [
    status.version === 0 && status.state === "serving" && newPeerNotice(peer),
    status.warnings?.map((warning) => notice("warning", "Attention.", sentence(warning))),
  ];
}

function newPeerNotice(peer) {
  return notice(
    "plain",
    `${peer} had no rules or facts when you signed in.`,
    "Its owner can upload part.csv, bom.csv and certificate.csv, or run “peerlog sync” on them. That also installs the standard rules that these forms need.",
  );
}
