// How values and amounts read.

const INVISIBLE = /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800]|(?! )\p{Zs}|(?<=^| ) | $/gu;

/** Spells out invisible characters, unusual or repeated spaces and a space at either end, with which one part number could pass for another. */
export function visible(value) {
  const hex = (character) => character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0");
  return String(value).replace(INVISIBLE, (character) => `‹U+${hex(character)}›`);
}

/** The node's messages start in lower case, to follow a colon. */
export function sentence(message) {
  return visible(message).replace(/^[a-z]+ /, (word) => word[0].toUpperCase() + word.slice(1));
}

export function number(amount) {
  return amount.toLocaleString("en");
}

export function count(amount, noun) {
  return `${number(amount)} ${noun}${amount === 1 ? "" : "s"}`;
}

export function duration(millis) {
  return millis < 1000 ? `${Math.round(millis)} ms` : `${(millis / 1000).toFixed(1)} s`;
}

export function moment(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

/** `waiting_for_partner` as words. */
export function words(code) {
  return code.replaceAll("_", " ");
}
