package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;

/** A site counts towards admission whichever message opens it. */
class SiteSchedulerTest {
  private static final int NODE = 2;

  private final Peers peers = new Peers("", ".export p. p(1).");
  private final List<Message> sent = new ArrayList<>();

  @Test
  void sitesThatPathChecksOpenCountAsBacklog() {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    var _ = peers.asAuditor("?- p@b(X).");
    var work = (Message.Work) sent.getFirst();

    // Three queries come for each that the node serves.
    var ids = new SplittableRandom(1);
    for (int asked = 1; asked <= 6000; asked++) {
      long query = ids.nextLong();
      var check =
          new Message.Bundle(
              query,
              Terms.attemptId(query, work.terms()),
              work.terms(),
              CriticalPath.START,
              work.millisLeft(),
              /* isWide= */ false,
              List.of(),
              List.of(
                  new Message.Letter(
                      0, PathForgeries.checks(0, 0, List.of(new SubgoalId(1, query))))));
      peers.node(NODE).receive(0, new Codec().encode(check));
      peers.pass(asked % 3 == 0 ? 1 : 0);
    }

    assertThat(peers.node(NODE).backlogMillis()).isPositive();
  }
}
