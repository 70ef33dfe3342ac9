package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import org.peerlog.datalog.directory.CodeKeys;

/** A {@link KeyWrapping} with no cryptography, whose keys are numbers. */
public final class SimulatedWrapping {
  private static final int HALF = 32;

  private SimulatedWrapping() {}

  public static String wrap(String owner, String node, String name) {
    return digits(node) + digits(owner + name);
  }

  public static long[] unwrap(String node, CodeKeys keys) {
    String own = digits(node);
    return keys.wrapped().stream()
        .filter(wrapped -> wrapped.startsWith(own))
        .mapToLong(wrapped -> HexFormat.fromHexDigitsToLong(wrapped, HALF, HALF + 16))
        .toArray();
  }

  private static String digits(String text) {
    return Keys.sha256(text.getBytes(UTF_8)).substring(HALF);
  }
}
