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
   * @param confirmed for how many of the bindings the caller had the tuples already, and was only
   *     told that they still hold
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
      long tuples,
      long confirmed) {
    public Disclosure(
        long query,
        Peer peer,
        long version,
        Peer caller,
        Peer origin,
        String asker,
        String relation,
        long bindings,
        long tuples) {
      this(query, peer, version, caller, origin, asker, relation, bindings, tuples, 0);
    }

    public Disclosure withAsker(String name) {
      return new Disclosure(
          query, peer, version, caller, origin, name, relation, bindings, tuples, confirmed);
    }
  }

  void record(Disclosure disclosure);
}
