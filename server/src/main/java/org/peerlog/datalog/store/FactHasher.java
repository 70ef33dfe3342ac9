package org.peerlog.datalog.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Hashes facts and rules under a secret key: SHA-256, cut to 64 bits. Without the key, nobody can
 * choose other facts that have the same {@linkplain Contents#sum sum}. One thread at a time.
 */
public final class FactHasher {
  private final MessageDigest digest;
  private final byte[] key;

  public FactHasher(long keyHalf, long otherHalf) {
    key = ByteBuffer.allocate(2 * Long.BYTES).putLong(keyHalf).putLong(otherHalf).array();
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }

  /** The cells are in declared order, as a log entry has them. */
  public long ofFact(String relation, byte[] cells, int from, int to) {
    digest.update(key);
    digest.update(relation.getBytes(UTF_8));
    digest.update((byte) 0);
    digest.update(cells, from, to - from);
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** No relation has the empty name. */
  public long ofRules(String source) {
    byte[] text = source.getBytes(UTF_8);
    return ofFact("", text, 0, text.length);
  }
}
