package org.peerlog.http.exchange;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.HexFormat;

/**
 * Whose share of the node a request or a connection uses. Memory, time and connections are divided
 * first among members, and then among the names within each.
 *
 * @param member the id of the peer that accepted the token, or {@link #STRANGERS}
 * @param name the token's name, or a stranger's network address
 */
record Requester(int member, String name) {
  /** All clients that have shown no good token count as one member. */
  static final int STRANGERS = -1;

  /** One IPv6 client usually has all the addresses that begin with the same eight bytes. */
  static Requester strangerAt(SocketAddress address) {
    if (!(address instanceof InetSocketAddress internet)) {
      return new Requester(STRANGERS, "");
    }
    int length = internet.getAddress() instanceof Inet6Address ? 8 : 4;
    return new Requester(
        STRANGERS, HexFormat.of().formatHex(internet.getAddress().getAddress(), 0, length));
  }

  boolean isStranger() {
    return member == STRANGERS;
  }
}
