// JSON whose numbers are never rounded and whose dates are dates, so that each value has one form.

import { Day, Decimal } from "./values.js";

const MAY_NEED_CARE = /\d{16}|\d\.\d|"date"/;

export function parse(text) {
  return MAY_NEED_CARE.test(text) ? JSON.parse(text, exactly) : JSON.parse(text);
}

export function stringify(data) {
  return JSON.stringify(data, (_, value) =>
    typeof value === "bigint" ? JSON.rawJSON(String(value)) : value,
  );
}

function exactly(_, value, context) {
  if (typeof value?.date === "string" && Object.keys(value).length === 1) return new Day(value.date);
  if (typeof value !== "number") return value;
  if (!context) throw new Error("This browser would round numbers. Use a newer one.");
  if (context.source.includes(".")) return new Decimal(context.source);
  return Number.isSafeInteger(value) ? value : BigInt(context.source);
}
