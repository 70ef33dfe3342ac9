package org.peerlog.engine.api;

import org.peerlog.directory.Peer;

/**
 * Hears what each query took from a peer on this node, once that query is over here. Must not
 * block.
 */
public interface Disclosures {
  /**
   * @param caller the peer whose rule or query made the calls. Unlike the origin, it is
   *     authenticated.
   * @param bindings how many were asked about
   * @param tuples how many answers left the peer
   */
  record Disclosure(
      long query,
      Peer peer,
      Peer caller,
      Peer origin,
      String asker,
      String relation,
      long bindings,
      long tuples) {}

  void record(Disclosure disclosure);
}
