package org.peerlog.datalog.directory;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A version of a peer and the epoch that wrote it, as a copy prints it and an owner signs it. */
public record LogPlace(long version, long epoch) {
  private static final Pattern TEXT = Pattern.compile("(\\d{1,18})-([0-9a-f]{1,16})");

  /**
   * @throws IllegalArgumentException unless it is what {@link #toString} gives
   */
  public static LogPlace parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "give a place such as 41-1f0c93d27ab4e605, which the waiting copy's status prints");
    }
    return new LogPlace(Long.parseLong(parts.group(1)), Long.parseUnsignedLong(parts.group(2), 16));
  }

  @Override
  public String toString() {
    return version + "-" + Long.toHexString(epoch);
  }
}
