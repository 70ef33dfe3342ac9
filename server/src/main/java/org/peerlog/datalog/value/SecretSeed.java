package org.peerlog.datalog.value;

import it.unimi.dsi.fastutil.HashCommon;
import java.security.SecureRandom;

/**
 * Seeds this process's hash functions, so that nobody outside can choose values that hash alike. No
 * result or order may depend on it, since a simulation must replay from its own seed.
 */
public final class SecretSeed {
  public static final long VALUE = new SecureRandom().nextLong();

  private SecretSeed() {}

  /**
   * A stand-in for a key that another node chose, for a table whose own hash has no secret. No two
   * keys have the same.
   */
  public static long scramble(long key) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(key ^ VALUE) + VALUE);
  }
}
