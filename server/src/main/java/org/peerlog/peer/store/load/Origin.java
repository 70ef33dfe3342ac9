package org.peerlog.peer.store.load;

import org.jspecify.annotations.Nullable;

/**
 * Where a row of a load came from.
 *
 * @param section its place among the load's sections, from 0
 * @param line in that section's source
 */
public record Origin(int section, long line) {
  private static final int LINE_BITS = 40;

  public static final long LAST_LINE = (1L << LINE_BITS) - 1;
  static final int MOST_SECTIONS = 1 << 22;

  /** Origins sort as their tags do. */
  static long tag(@Nullable Origin origin) {
    return origin == null ? 0 : (origin.section + 1L) << LINE_BITS | origin.line;
  }

  static @Nullable Origin ofTag(long tag) {
    return tag == 0 ? null : new Origin((int) (tag >>> LINE_BITS) - 1, tag & LAST_LINE);
  }
}
