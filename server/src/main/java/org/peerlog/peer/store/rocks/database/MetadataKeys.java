package org.peerlog.peer.store.rocks.database;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of everything but facts. Every key starts with a four-byte space: 0 for these records,
 * or else the id of an index, whose keys {@code Events} describes.
 */
public enum MetadataKeys {
  /** The one {@code Progress} record. */
  PROGRESS('p'),
  /** By the version of an epoch's first entry: that epoch. */
  EPOCH('e'),
  /** By the version that installed it: a {@code Schema}. */
  SCHEMA('s'),
  /** By version: a time at which it was being served. */
  MARK('m'),
  /** The one time, on the marks' clock, of the last pass over them. */
  CLOCK('c'),
  /** The owner's last order to forget versions. */
  FORGOTTEN('f'),
  /** By a time on the wall clock: a version that both copies were serving by then. */
  SERVED('t'),
  /** By a rising number: some changes to the versions that are kept for queries. */
  READERS('q'),
  /** By query: the version that release 0.3.0 has kept for it. */
  READER('r'),
  /** The one list of the times at which a copy has forgotten readers. */
  READER_LOSSES('o'),
  /** The one list of hash index files. */
  HASH_INDEXES('h'),
  /** The one list of the indexes that an {@code UnfinishedWrite} has reached. */
  UNFINISHED('u'),
  /** By index, leading value and folded key: one of the {@code Spellings}. */
  SPELLING('k'),
  /** By version and MAC: an entry. These alone are in the log's column family. */
  ENTRY('l');

  public static final int SPACE_BYTES = Integer.BYTES;

  private final byte letter;

  MetadataKeys(char letter) {
    this.letter = (byte) letter;
  }

  public byte[] prefix() {
    return new byte[] {0, 0, 0, 0, letter};
  }

  public byte[] at(long version) {
    return ByteBuffer.allocate(SPACE_BYTES + 1 + Long.BYTES).put(prefix()).putLong(version).array();
  }

  /** Whether a key, which may be any bytes, is one that {@link #at} gives for this kind. */
  public boolean isKindOf(byte[] key) {
    return key.length == SPACE_BYTES + 1 + Long.BYTES
        && startsWith(key, prefix())
        && version(key) >= 0;
  }

  public static long version(byte[] key) {
    return ByteBuffer.wrap(key).getLong(SPACE_BYTES + 1);
  }

  public static byte[] space(int indexId) {
    return ByteBuffer.allocate(SPACE_BYTES).putInt(indexId).array();
  }

  public static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
