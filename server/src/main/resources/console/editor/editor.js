import { h } from "../ui/dom.js";
import { visible } from "../ui/text.js";
import { LANGUAGE } from "./language.js";

/** Edits a query or a program, and shows the node's complaint where it belongs. */
export class Editor {
  element = h("div.editor");
  #code;
  #complaint = [];

  constructor(label, submit) {
    this.#code = CodeMirror(this.element, {
      mode: LANGUAGE,
      theme: "peerlog",
      lineNumbers: true,
      lineWrapping: true,
      matchBrackets: true,
      screenReaderLabel: label,
      // Tab moves on as it does everywhere else, so the editor is no trap for the keyboard.
      extraKeys: {
        "Ctrl-Enter": () => void submit(),
        "Cmd-Enter": () => void submit(),
        Tab: false,
        "Shift-Tab": false,
      },
    });
    this.#code.on("change", () => this.clearError());
    // CodeMirror can measure nothing while it is hidden.
    new ResizeObserver(() => this.#code.refresh()).observe(this.element);
  }

  get text() {
    return this.#code.getValue();
  }

  set text(text) {
    this.#code.setValue(text);
  }

  onChange(listener) {
    this.#code.on("change", listener);
  }

  /** Lines and columns count from 1, and columns count code points. */
  showError({ line, column, message }) {
    this.clearError();
    if (!line) return;
    const index = Math.min(line, this.#code.lineCount()) - 1;
    const text = this.#code.getLine(index);
    const place = [...text].slice(0, column - 1).join("").length;
    // A complaint about the end of a line underlines its last character.
    const start = Math.max(0, Math.min(place, text.length - 1));
    const length = /^(?:\w+|"[^"]*"|.?)/u.exec(text.slice(start))[0].length;
    this.#complaint = [
      this.#code.markText(
        { line: index, ch: start },
        { line: index, ch: start + length },
        { className: "mistake" },
      ),
      this.#code.addLineWidget(
        index,
        h("div.complaint", {}, `✕ Line ${line}, column ${column}: ${visible(message)}`),
      ),
    ];
    this.#code.setCursor({ line: index, ch: place });
    this.#code.scrollIntoView(null, 60);
    this.#code.focus();
  }

  clearError() {
    for (const part of this.#complaint.splice(0)) part.clear();
  }
}
