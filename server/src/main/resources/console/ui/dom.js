// Builds the page. Strings only ever become text nodes, never markup: facts are written by other companies.

/** `h("a.quiet", {href, onclick}, ...children)`. False and absent attributes and children are left out. */
export function h(selector, attributes = {}, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  if (classes.length) element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (present(value)) element.setAttribute(name, value === true ? "" : value);
  }
  return fill(element, children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(present));
  return element;
}

export function button(label, onclick, attributes = {}) {
  return h("button", { type: "button", onclick, ...attributes }, label);
}

export function field(label, control) {
  return h("label.field", {}, h("span", {}, label), control);
}

export function form(selector, submitted, ...children) {
  const onsubmit = (event) => {
    event.preventDefault();
    submitted();
  };
  return h(selector, { onsubmit }, children);
}

/** A short table. Each column is `{title, cell(item), numeric}`. */
export function plainTable(label, columns, items) {
  const align = (column) => ({ class: column.numeric && "numeric" });
  return h(
    "div.scrolls",
    { tabindex: 0, role: "region", "aria-label": label },
    h(
      "table",
      {},
      h(
        "thead",
        {},
        h(
          "tr",
          {},
          columns.map((column) => h("th", align(column), column.title)),
        ),
      ),
      h(
        "tbody",
        {},
        items.map((item) =>
          h(
            "tr",
            {},
            columns.map((column) => h("td", align(column), column.cell(item))),
          ),
        ),
      ),
    ),
  );
}

function present(value) {
  return value !== undefined && value !== null && value !== false;
}
