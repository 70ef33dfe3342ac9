package org.peerlog.engine.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.peerlog.value.ByteWriter;

/** Short names for bytes, such that no member can find other bytes for a name that it is given. */
public final class Digests {
  private Digests() {}

  /** The first 64 bits of SHA-256. */
  public static long of(ByteWriter bytes) {
    try {
      var sha = MessageDigest.getInstance("SHA-256");
      sha.update(bytes.array(), 0, bytes.size());
      return ByteBuffer.wrap(sha.digest()).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-256", e);
    }
  }
}
