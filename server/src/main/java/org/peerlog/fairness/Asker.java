package org.peerlog.fairness;

/**
 * Whose share of a node a query, a request or a connection uses.
 *
 * @param member the id of the peer that accepted the token, or {@link #STRANGERS}
 * @param token the token's name, or a stranger's network address. Other nodes have only the
 *     member's word for it, so it may decide only how that member's own share is divided.
 */
public record Asker(int member, String token) {
  /** All clients that have shown no good token count as one member. */
  public static final int STRANGERS = -1;

  public boolean isStranger() {
    return member == STRANGERS;
  }
}
