// The questions: a form for each saved query, and the free editor.

import { Answer } from "../answer/answer.js";
import { AnswerView } from "../answer/view.js";
import { address, setAddress } from "../api/session.js";
import { Editor } from "../editor/editor.js";
import { button, field, fill, form, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { sentence } from "../ui/text.js";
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

  function ask(asked) {
    current?.dispose();
    const answer = new Answer(client, { ...asked.question, deadline_ms: Number(deadline.value), sign: true });
    current = new AnswerView(client, answer, asked, () => ask(asked));
    fill(result, current.element);
    return answer.ended;
  }

  /** A question is `{title, element, submit}`. */
  function choose(chosen) {
    for (const choice of choices.children) choice.ariaPressed = String(choice === chosen.choice);
    chosen.element.querySelector("button.primary").before(deadlineField);
    fill(question, chosen.element);
  }

  function freeQuestion() {
    const editor = new Editor("Query", submit);
    editor.text = "% Any rules of your own, then: ?- body.\n?- ";
    async function submit() {
      const query = editor.text;
      editor.clearError();
      setAddress({ peer: client.peer, view: "ask" });
      const question = { query };
      const { error } = await ask({ name: "query", title: "Your query", question, flag: usualFlag });
      if (error && editor.text === query) editor.showError(error);
    }
    const element = form(
      "form.question",
      submit,
      editor.element,
      h("p.hint", {}, "Ctrl+Enter asks."),
      h("button.primary", {}, "Ask"),
    );
    return { title: "Write a query", element, editor };
  }

  function savedQuestion(saved, link) {
    const parameters = saved.parameters ?? [];
    const inputs = parameters.map(({ name, example, type }) =>
      h("input", {
        name,
        required: true,
        // A field would drop a line break, and so ask about another part.
        value: link.get("ask") === saved.id ? link.get(name)?.replace(/[\r\n]/g, "\uFFFD") : example,
        placeholder: example,
        // A link that is not in UTF-8 is read with U+FFFD, and would ask about another part.
        pattern: type === "int" ? "-?[0-9]+" : "[^\\uFFFD]*",
        spellcheck: "false",
        autocapitalize: "off",
      }),
    );
    const values = () => Object.fromEntries(inputs.map((input) => [input.name, input.value]));
    function submit() {
      setAddress({ peer: client.peer, ask: saved.id, ...values() });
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
      h("p.hint", {}, saved.description, " ", button("Edit as a query", edit, { class: "link" })),
    );
    return { id: saved.id, title: saved.title, element };
  }

  function offer(savedQueries) {
    const link = address();
    usualFlag = savedQueries[0]?.flag;
    const questions = [...savedQueries.map((saved) => savedQuestion(saved, link)), free];
    for (const each of questions) each.choice = button(each.title, () => choose(each));
    fill(
      choices,
      questions.map((each) => each.choice),
    );
    const linked = questions.find((each) => each.id === link.get("ask"));
    choose(linked ?? questions[0]);
    linked?.element.requestSubmit();
  }

  const free = freeQuestion();
  client
    .get("/saved-queries")
    .then(({ queries }) => offer(queries))
    .catch((error) => {
      offer([]);
      fill(result, problem("Could not read the saved queries", error));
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
