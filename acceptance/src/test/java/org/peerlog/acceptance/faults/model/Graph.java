package org.peerlog.acceptance.faults.model;

import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** A supply graph: what each peer starts with, how it changes, and what is asked of it. */
public interface Graph {
  List<String> peers();

  List<Question.Kind> kinds();

  /** Names a peer's write. */
  default String id(long number) {
    return "w" + number;
  }

  PeerState initial(String peer, String id, RandomGenerator random);

  Change.Rules rules(String peer, String id, RandomGenerator random);

  /** Replaces earlier writes' stamps with its own, among other changes. */
  Change.Facts facts(String peer, String id, Set<Link> oldStamps, RandomGenerator random);
}
