package org.peerlog.acceptance;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Changes;

/**
 * A supply loop in which each peer's part is made from the next peer's, and from a raw material.
 */
record SupplyRing(List<String> peers) {
  static final String RULES =
      """
      .decl bom(assembly: text, part: text, supplier: text).
      .decl note(text: text).
      .export source.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      """;

  void install(LocalCluster cluster) throws IOException {
    for (int i = 0; i < peers.size(); i++) {
      String peer = peers.get(i);
      String next = peers.get((i + 1) % peers.size());
      cluster.owner(peer).installRules(RULES);
      cluster
          .owner(peer)
          .write(
              new Changes()
                  .add("bom", "part-" + peer, "part-" + next, next)
                  .add("bom", "part-" + peer, "raw-" + peer, peer));
    }
  }

  /** To be asked at that peer. */
  static String audit(String peer) {
    return "?- source(\"part-" + peer + "\", Part, Maker).";
  }

  /** The same wherever the audit starts: everything, its own subject included. */
  Set<List<Object>> answer() {
    var rows = new HashSet<List<Object>>();
    for (String peer : peers) {
      rows.add(List.of("part-" + peer, peer));
      rows.add(List.of("raw-" + peer, peer));
    }
    return rows;
  }
}
