package org.peerlog.datalog.value;

import java.util.Arrays;

/**
 * How large the things that members exchange may be, in bytes of UTF-8. They are constants and not
 * settings, so that every node can take whatever another may send.
 *
 * <p>Invariant: each is checked where a thing enters a node, from a client or from another node,
 * and where a rule makes one. All other code may take it that no single value or row is large.
 */
public final class SizeLimits {
  public static final int TEXT_BYTES = 8 << 10;

  /** The texts of one fact, binding or row together. */
  public static final int ROW_TEXT_BYTES = 32 << 10;

  /** A program, or a query's text. */
  public static final int SOURCE_BYTES = 1 << 20;

  /**
   * A proof travels as a text in an answer's last column, and only it may pass the limits above.
   */
  public static final int PROOF_BYTES = 1 << 20;

  /** The name of an asker, a token or a relation. */
  public static final int NAME_BYTES = 256;

  /** The items of any one list in a frame. Each may become an object. */
  public static final int LIST_ITEMS = 1 << 17;

  public static final String LONG_TEXT = "a text may have at most 8 KiB";
  public static final String LONG_ROW =
      "the texts of one fact, binding or row may have at most 32 KiB together";

  private SizeLimits() {}

  /** The length of the texts among the first so many values. */
  public static int textBytes(Value[] values, int count) {
    int bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += values[i] instanceof Text text ? text.utf8().length : 0;
    }
    return bytes;
  }

  public static boolean fits(Value value) {
    return !(value instanceof Text text) || text.utf8().length <= TEXT_BYTES;
  }

  /** Whether a well-formed row keeps to the limits. */
  public static boolean fits(Row row) {
    return fits(row, ROW_TEXT_BYTES);
  }

  /** As {@link #fits(Row)}, with another limit for the row's texts together. */
  public static boolean fits(Row row, int rowTextBytes) {
    if (row.length() <= TEXT_BYTES) {
      return true;
    }
    Value[] values = row.values();
    return textBytes(values, values.length) <= rowTextBytes
        && Arrays.stream(values).allMatch(SizeLimits::fits);
  }
}
