package org.peerlog.datalog.engine.kept;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;

/** One file of {@link KeptEntry}s, all of one asking peer. Its store's lock guards it. */
final class Segment {
  /** Its first digit is the format, and a file with another name is deleted. */
  private static final Pattern NAME =
      Pattern.compile("1-(\\d{1,18})-(\\d{1,9})\\.(day|extra|night)");

  /** Whose records a segment has. */
  record Owner(int asker, Tenure tenure) {}

  /**
   * @param serial a later segment has a higher one
   */
  record Name(long serial, Owner owner) {
    static @Nullable Name parse(String file) {
      Matcher parts = NAME.matcher(file);
      return parts.matches()
          ? new Name(
              Long.parseLong(parts.group(1)),
              new Owner(
                  Integer.parseInt(parts.group(2)),
                  Tenure.valueOf(parts.group(3).toUpperCase(Locale.ROOT))))
          : null;
    }
  }

  /** For the index, which has no room for a serial. */
  final int number;

  final long serial;
  final Owner owner;
  final String file;

  /** By giver, its part of the {@link #cost}. A giver whose records are erased is not here. */
  final Int2LongOpenHashMap costs = new Int2LongOpenHashMap(0);

  /** What it takes of the budget. */
  long cost;

  /** The entries that follow those in the file. */
  ByteWriter tail = new ByteWriter(0);

  /** The file's length. It may be read without the lock. */
  volatile int written;

  Segment(int number, Name name) {
    this.number = number;
    serial = name.serial;
    owner = name.owner;
    file = "1-" + serial + "-" + owner.asker + "." + owner.tenure.name().toLowerCase(Locale.ROOT);
  }
}
