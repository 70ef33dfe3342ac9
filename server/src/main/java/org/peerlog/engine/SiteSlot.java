package org.peerlog.engine;

import org.jspecify.annotations.Nullable;
import org.peerlog.engine.site.Site;
import org.peerlog.engine.wire.Message;
import org.peerlog.memory.MemoryAccount;

/**
 * A query's stay on this node: its site while it lives, and afterwards enough to deal with late
 * messages.
 */
final class SiteSlot {
  final long query;
  final int attempt;
  final int originNode;

  /** The backstop, should the origin never say that the query is over. */
  long expiresAt;

  /** When the client asked, by this node's clock. */
  long askedAt;

  @Nullable Site site;

  /** For all that the site holds. Null in a tombstone, which never had one. */
  @Nullable MemoryAccount memory;

  /** Repeated to the origin at every message, in case it was lost. */
  Message.@Nullable Fault trouble;

  boolean isQueued;

  /** With {@link #arrival}, its place in the {@link RunQueue}. */
  long dueAt;

  long arrival;

  SiteSlot(long query, int attempt, int originNode, long expiresAt) {
    this.query = query;
    this.attempt = attempt;
    this.originNode = originNode;
    this.expiresAt = expiresAt;
  }

  void closeSite() {
    if (site != null) {
      site.close();
      site = null;
    }
    if (memory != null) {
      memory.close();
    }
  }
}
