package org.peerlog.datalog.engine.table;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Makes the tags that go with calls, and come back with their answers. Confined to one worker.
 *
 * <p>Invariant: a tag can't be guessed, even from other tags. It is therefore a capability: only a
 * peer that a binding was sent or forwarded to can answer for that binding. A wrong answer matters
 * even where it only adds a row, since a negation above it then takes a true row away.
 */
public final class Tags {
  private final ByteBuffer input = ByteBuffer.allocate(2 * Long.BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(2 * Long.BYTES);
  private final Cipher cipher;

  /** The two halves of a key, which never leaves this worker. */
  public Tags(long secret, long moreSecret) {
    try {
      cipher = Cipher.getInstance("AES/ECB/NoPadding"); // One block at a time, as a keyed hash.
      byte[] key = input.putLong(secret).putLong(moreSecret).array();
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES", e);
    }
  }

  /** Even, with twice the seed in the low half. One wrong guess of the rest ends the attempt. */
  long ofSeed(long inbox, int seed) {
    return hash(inbox, seed) << Integer.SIZE | 2L * seed;
  }

  /** Odd. The other 63 bits are random, so that no two vertices of a call graph share a tag. */
  long ofVertex(long site, int number) {
    return hash(site, ~number) | 1;
  }

  static boolean isVertex(long tag) {
    return (tag & 1) == 1;
  }

  private long hash(long scope, long number) {
    input.putLong(0, scope).putLong(Long.BYTES, number);
    try {
      cipher.update(input.array(), 0, input.capacity(), output.array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES failed", e);
    }
    return output.getLong(0);
  }
}
