// Adds up how many of each part one product needs, from the lines of all the bills that it reaches.
//
// A part's total is the sum, over the lines that list it, of the line's quantity times the total of
// the line's assembly. So a part is finished only after all its assemblies, and a sub-assembly that
// two branches share counts for both. A part on a loop, or inside one that is, is never finished: it
// has no total, and its row says so. The command line's QuantityTotals does the same.

import { compareValues, Decimal } from "../api/values.js";

export const TOTALS_COLUMNS = ["Part", "Maker", "Quantity"];

export const TOTALS_FLAG = {
  column: "Quantity",
  matches: (quantity) => typeof quantity === "string",
  label: "without a total",
};

/**
 * @param lines a complete answer, whose rows begin with an assembly, its maker, a part, its maker
 *     and the quantity
 * @returns a row for each part. Its quantity is a number, or a text that says why there is none.
 */
export function totals(product, productMaker, lines) {
  const items = new Map();
  function item(part, maker) {
    const key = JSON.stringify([part, maker]);
    if (!items.has(key))
      items.set(key, { part, maker, components: [], assemblies: [], total: exact(0), waiting: 0 });
    return items.get(key);
  }

  item(product, productMaker).total = exact(1);
  for (const [assemblyName, builder, partName, maker, quantity] of lines) {
    const [assembly, part] = [item(assemblyName, builder), item(partName, maker)];
    assembly.components.push({ part, quantity: exact(quantity) });
    part.assemblies.push(assembly);
    part.waiting++;
  }
  const finished = [...items.values()].filter((each) => !each.waiting);
  // An array's iterator goes on to what is added meanwhile, so this one is also the queue.
  for (const assembly of finished) {
    for (const { part, quantity } of assembly.components) {
      part.total = add(part.total, multiply(assembly.total, quantity));
      if (--part.waiting === 0) finished.push(part);
    }
  }
  return [...items.values()]
    .filter((each) => each.assemblies.length)
    .sort(byName)
    .map((each) => [
      each.part,
      each.maker,
      each.waiting ? `no total: ${loopAbove(each).part} contains itself` : toValue(each.total),
    ]);
}

/** An unfinished part always has an unfinished assembly, so going up must come round. */
function loopAbove(start) {
  const path = new Set();
  let at = start;
  while (!at.loop && !path.has(at)) {
    path.add(at);
    at = at.assemblies.filter((each) => each.waiting).sort(byName)[0];
  }
  const loop = at.loop ?? at;
  for (const each of path) each.loop = loop;
  return loop;
}

function byName(a, b) {
  return compareValues(a.part, b.part) || compareValues(a.maker, b.maker);
}

/** A number of any size and precision: `digits` divided by ten to the power of `places`. */
function exact(number) {
  const [whole, fraction = ""] = String(number).split(".");
  return { digits: BigInt(whole + fraction), places: fraction.length };
}

function multiply(a, b) {
  return { digits: a.digits * b.digits, places: a.places + b.places };
}

function add(a, b) {
  const places = Math.max(a.places, b.places);
  const scaled = (number) => number.digits * 10n ** BigInt(places - number.places);
  return { digits: scaled(a) + scaled(b), places };
}

function toValue({ digits, places }) {
  const sign = digits < 0n ? "-" : "";
  const text = String(sign ? -digits : digits).padStart(places + 1, "0");
  const whole = sign + text.slice(0, text.length - places);
  const fraction = text.slice(text.length - places).replace(/0+$/, "");
  return fraction ? new Decimal(`${whole}.${fraction}`) : BigInt(whole);
}
