package org.peerlog.datalog.release;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The software that a node runs, as it introduces itself to others.
 *
 * <p>Invariant: each range of {@link #CURRENT} and {@link #DISK_FORMATS} includes the newest
 * version of the release before. That lets nodes be upgraded one at a time, and taken back.
 * docs/contributing.md has the rules for changing a format.
 *
 * @param name such as {@code 0.2.0}, or {@link #UNNAMED}
 * @param wire covers all that nodes say to each other, on every lane
 */
public record Release(String name, VersionRange wire) {
  public static final String UNNAMED = "unknown";

  /** Another member chooses its name, which is then shown in verdicts and logs. */
  private static final Pattern NAME = Pattern.compile("\\d[\\w.+-]{0,31}");

  public static final Release CURRENT = new Release("0.5.0", new VersionRange(17, 20));

  /** A node writes the one that its operator has confirmed. */
  public static final VersionRange DISK_FORMATS = new VersionRange(4, 5);

  public Release {
    name = NAME.matcher(name).matches() ? name : UNNAMED;
  }

  /** If two nodes can't talk, a clause that says which of them must be upgraded. */
  public static Optional<String> whoMustUpgrade(
      String node, Release release, String otherNode, Release other) {
    if (release.wire.newestSharedWith(other.wire).isPresent()) {
      return Optional.empty();
    }
    if (release.wire.newest() > other.wire.newest()) {
      return Optional.of(mustUpgrade(otherNode, other, node, release));
    }
    return Optional.of(mustUpgrade(node, release, otherNode, other));
  }

  private static String mustUpgrade(String behind, Release older, String ahead, Release newer) {
    return "node %s must be upgraded: it runs %s, which cannot talk to %s on node %s"
        .formatted(behind, older, newer, ahead);
  }

  @Override
  public String toString() {
    return name.equals(UNNAMED)
        ? "a release with wire version " + wire
        : "Peerlog %s (wire version %s)".formatted(name, wire);
  }
}
