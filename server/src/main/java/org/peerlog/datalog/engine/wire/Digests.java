package org.peerlog.datalog.engine.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.peerlog.datalog.value.ByteWriter;

/** Short names for bytes, such that no member can find other bytes for a name that it is given. */
public final class Digests {
  /** Every site needs one, and to find the algorithm costs more than to run it. */
  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Digests::newSha);

  private Digests() {}

  /** The first 64 bits of SHA-256. */
  public static long of(ByteWriter bytes) {
    MessageDigest sha = SHA.get();
    sha.update(bytes.array(), 0, bytes.size());
    return ByteBuffer.wrap(sha.digest()).getLong();
  }

  /** It must be finished before this thread needs another. */
  static MessageDigest ofThisThread() {
    return SHA.get();
  }

  static MessageDigest newSha() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }
}
