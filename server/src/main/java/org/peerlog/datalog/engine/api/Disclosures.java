package org.peerlog.datalog.engine.api;

import org.peerlog.datalog.directory.Peer;

/**
 * Hears what each query has taken from a peer on this node: when the query is over here, and every
 * few seconds until then. Each thing taken is counted once. Must not block.
 */
public interface Disclosures {
  /**
   * @param version the peer's, or 0 if no one version was read
   * @param caller the peer whose rule or query made the calls. Unlike the origin, it is
   *     authenticated.
   * @param bindings how many were asked about
   * @param tuples how many answers left the peer
   */
  record Disclosure(
      long query,
      Peer peer,
      long version,
      Peer caller,
      Peer origin,
      String asker,
      String relation,
      long bindings,
      long tuples) {
    public Disclosure withAsker(String name) {
      return new Disclosure(query, peer, version, caller, origin, name, relation, bindings, tuples);
    }
  }

  void record(Disclosure disclosure);
}
