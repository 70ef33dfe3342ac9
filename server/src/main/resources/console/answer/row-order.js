/**
 * The rows that pass a filter, in order, out of an array that only grows.
 *
 * New rows are sorted among themselves and merged in, so keeping up with a stream never sorts the
 * whole answer again.
 */
export class RowOrder {
  shown = [];
  #source;
  #taken = 0;
  #passes = () => true;
  #compare = () => 0;

  constructor(source) {
    this.#source = source;
  }

  arrange(passes, compare) {
    this.#passes = passes;
    this.#compare = compare;
    this.shown = [];
    this.#taken = 0;
    this.catchUp();
  }

  /** Says whether the source had grown. */
  catchUp() {
    if (this.#taken === this.#source.length) return false;
    const fresh = this.#source.slice(this.#taken).filter(this.#passes).sort(this.#compare);
    this.#taken = this.#source.length;
    this.shown = merge(this.shown, fresh, this.#compare);
    return true;
  }
}

function merge(left, right, compare) {
  const merged = [];
  let l = 0;
  let r = 0;
  while (l < left.length && r < right.length) {
    merged.push(compare(left[l], right[r]) <= 0 ? left[l++] : right[r++]);
  }
  return merged.concat(left.slice(l), right.slice(r));
}
