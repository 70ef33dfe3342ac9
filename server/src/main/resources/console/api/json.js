// JSON whose 64-bit integers survive. Those that a double holds exactly are numbers and all others
// are BigInts, so each integer has one form.

const MAY_BE_TOO_BIG = /\d{16}/;

export function parse(text) {
  return MAY_BE_TOO_BIG.test(text) ? JSON.parse(text, exactly) : JSON.parse(text);
}

export function stringify(data) {
  return JSON.stringify(data, (_, value) =>
    typeof value === "bigint" ? JSON.rawJSON(String(value)) : value,
  );
}

function exactly(_, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (!context) throw new Error("This browser would round large integers. Use a newer one.");
  return BigInt(context.source);
}
