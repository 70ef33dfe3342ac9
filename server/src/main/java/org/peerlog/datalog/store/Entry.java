package org.peerlog.datalog.store;

/**
 * One write in a copy's log. Two entries with the same version and epoch are the same entry.
 *
 * @param epoch odd for a write, and even for an entry that only uses up a number
 * @param payload means something only to a {@link Store}; not to be changed
 * @param mac the primary's proof that it wrote this version, and of what that holds; or 0
 */
@SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared or copied.
public record Entry(long version, long epoch, byte[] payload, long mac) {
  /** With the smaller entries that may go before it, it must fit in one frame to the other copy. */
  public static final int MAX_PAYLOAD_BYTES = 24 << 20;

  public Entry(long version, long epoch, byte[] payload) {
    this(version, epoch, payload, 0);
  }

  public Entry withMac(long code) {
    return new Entry(version, epoch, payload, code);
  }
}
