// The values in rows. Text is a string, and a whole number is a number, or a BigInt if a double
// would round it. The two classes here are the rest. `String(value)` gives any of them as in CSV.

/** A number that is not whole, kept as its digits so that it stays exact. */
export class Decimal {
  constructor(digits) {
    this.digits = digits;
  }

  toString() {
    return this.digits;
  }

  toJSON() {
    return JSON.rawJSON(this.digits);
  }
}

/** A date. In JSON it is `{"date": "2027-04-04"}`. */
export class Day {
  constructor(date) {
    this.date = date;
  }

  toString() {
    return this.date;
  }
}

export function isNumber(value) {
  return typeof value !== "string" && !(value instanceof Day);
}

/** The value as it is written in a rule. */
export function constant(value) {
  return typeof value === "string" ? JSON.stringify(value) : String(value);
}

/** Numbers come before dates, and dates before text, as in the rule language. */
export function compareValues(a, b) {
  if (rank(a) !== rank(b)) return rank(a) - rank(b);
  if (a instanceof Decimal || b instanceof Decimal) [a, b] = [scaled(a, b), scaled(b, a)];
  return a < b ? -1 : a > b ? 1 : 0;
}

function rank(value) {
  return typeof value === "string" ? 2 : value instanceof Day ? 1 : 0;
}

/** The number's digits, with as many places as it or the other has. A total can have over 18. */
function scaled(number, other) {
  const [whole, fraction = ""] = String(number).split(".");
  return BigInt(whole + fraction.padEnd(String(other).split(".")[1]?.length ?? 0, "0"));
}
