package org.peerlog.datalog.fairness;

import java.util.Comparator;

/**
 * Whose share of a node a query, a request or a connection uses. It is comparable so that a {@link
 * java.util.HashMap} stays fast if a member makes up tokens whose names have one hash code.
 *
 * @param member the id of the peer that accepted the token, or {@link #STRANGERS}
 * @param token the token's name, or a stranger's network address. Other nodes have only the
 *     member's word for it, so it may decide only how that member's own share is divided.
 */
public record Asker(int member, String token) implements Comparable<Asker> {
  /** All clients that have shown no good token count as one member. */
  public static final int STRANGERS = -1;

  private static final Comparator<Asker> ORDER =
      Comparator.comparingInt(Asker::member).thenComparing(Asker::token);

  public boolean isStranger() {
    return member == STRANGERS;
  }

  @Override
  public int compareTo(Asker other) {
    return ORDER.compare(this, other);
  }
}
