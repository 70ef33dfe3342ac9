package org.peerlog.datalog.directory;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One placement that is or was in force, as a roll call needs it.
 *
 * @param stamp a hash of what the owner signed, and never {@link #NO_STAMP}
 * @param keys fingerprints of the machines that it names, the primary's first
 * @param othersAreOff the owner's word that every other machine has stopped
 * @param goOnFrom the owner's word that a log with this place is complete. It counts only while the
 *     placement is in force.
 */
public record Roster(
    long stamp,
    long placedAtMillis,
    List<String> keys,
    boolean othersAreOff,
    @Nullable LogPlace goOnFrom) {
  public static final long NO_STAMP = 0;

  /** The longest that a peer's history gets, with the placement in force. */
  public static final int MOST = 16;

  public Roster {
    keys = List.copyOf(keys);
  }
}
