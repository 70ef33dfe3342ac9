package org.peerlog.cli.monitor;

import java.util.List;

/** What a reader of all the digests so far believes. Each digest is a difference between two. */
record Reported(
    List<PortfolioRow> open, List<PortfolioRow> expiring, List<Digest.Absence> outOfReach) {
  static final Reported NOTHING = new Reported(List.of(), List.of(), List.of());
}
