package org.peerlog.value;

import java.security.SecureRandom;

/**
 * Seeds this process's hash functions, so that nobody outside can choose values that hash alike. No
 * result or order may depend on it, since a simulation must replay from its own seed.
 */
public final class SecretSeed {
  public static final long VALUE = new SecureRandom().nextLong();

  private SecretSeed() {}
}
