package org.peerlog.datalog.language.error;

import org.peerlog.datalog.value.SizeLimits;

/**
 * How big the parts of a text may be. They bound the stack and memory that any later stage needs.
 */
public final class LanguageLimits {
  /** Of a relation, and terms of an aggregate. */
  public static final int COLUMNS = 64;

  /** Of a query's answer. */
  public static final int ANSWER_COLUMNS = 128;

  /** In one rule, those inside aggregates included. */
  public static final int LITERALS = 256;

  /** Of parentheses and signs in an expression. */
  public static final int NESTING = 64;

  /** In one comparison. */
  public static final int OPERATORS = 256;

  /** Of one relation. */
  public static final int INDEXES = 64;

  /** Of one relation. */
  public static final int MODES = 16;

  /** Of a relation, a column or a variable. */
  public static final int NAME_LENGTH = SizeLimits.NAME_BYTES - 1;

  /** In one statement. */
  public static final int TOKENS = 100_000;

  /** Copied while adding up several {@code .export … to} of the same relations. */
  public static final int MERGED_PEERS = 4_000_000;

  private LanguageLimits() {}

  public static InvalidException exceeded(Span span, int limit, String what, String fix) {
    return new InvalidException(
        "too_large", span, "there are more than " + limit + " " + what, fix);
  }
}
