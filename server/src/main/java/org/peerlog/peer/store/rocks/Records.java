package org.peerlog.peer.store.rocks;

import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * The form in which a store's state goes to the other copy: the {@link Progress}, the records of
 * the {@link #KINDS}, and then each index's events, with their keys in rising order. An event is a
 * key with no value. Each key leaves out the start that it shares with the one before.
 *
 * <p>One that goes on from a {@link Bookmark} has an empty progress, the sender's oldest version,
 * and then the remaining events.
 */
final class Records {
  /** In the order of their keys. The other kinds are the copy's own. */
  static final List<MetadataKeys> KINDS =
      List.of(
          MetadataKeys.CLOCK,
          MetadataKeys.EPOCH,
          MetadataKeys.MARK,
          MetadataKeys.SCHEMA,
          MetadataKeys.SERVED);

  /** For a key or a value. The longest are rules, and facts from before their limit. */
  static final int MOST_BYTES = 2 * SizeLimits.SOURCE_BYTES;

  /** So that a small piece can't stand for a great many long keys. */
  private static final int MOST_SHARED_BYTES = 127;

  private Records() {}

  static boolean continuesAnother(byte[] firstPiece) {
    return firstPiece.length > 0 && firstPiece[0] == 0;
  }

  static void putKey(ByteWriter out, byte[] previous, byte[] key) {
    int shared = Math.min(Arrays.mismatch(previous, key), MOST_SHARED_BYTES);
    out.putVarint(shared).putVarint(key.length - shared).putRaw(key, shared, key.length - shared);
  }

  static byte[] getKey(ByteReader in, byte[] previous) {
    int shared = in.getInt(Math.min(previous.length, MOST_SHARED_BYTES));
    byte[] rest = getValue(in);
    byte[] key = Arrays.copyOf(previous, shared + rest.length);
    System.arraycopy(rest, 0, key, shared, rest.length);
    return key;
  }

  static byte[] getValue(ByteReader in) {
    return in.getRaw(in.getInt(MOST_BYTES));
  }
}
