package org.peerlog.datalog.value;

/**
 * The three kinds of value, in the order in which they sort. Values of different kinds are never
 * equal, and a rule may not ask which of them is less.
 */
public enum Kind {
  NUMBER("a number"),
  DATE("a date"),
  TEXT("text");

  private final String phrase;

  Kind(String phrase) {
    this.phrase = phrase;
  }

  /** The words for one such value, as they stand in an error message. */
  @Override
  public String toString() {
    return phrase;
  }
}
