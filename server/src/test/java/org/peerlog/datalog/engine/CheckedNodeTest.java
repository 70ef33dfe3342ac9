package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SubgoalId;

class CheckedNodeTest {
  private static final String ONE = ".export p. p(1).";

  /** A stale path from b leads to d, on node 6. Later c calls three peers, by way of the origin. */
  @Test
  void aQueryCompletesThoughANodeThatItHadOnlyCheckedRestarts() {
    String caller = ".export p. p(X) :- p@d(X). p(X) :- p@e(X). p(X) :- p@f(X).";
    var peers = new Peers("", ONE, caller, ".export p. p(2).", ONE, ONE).withSeals();
    peers.tamper(CheckedNodeTest::withStalePath);
    peers.hold((_, to) -> to == 4);
    var answer = peers.start("r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).", true, false);
    peers.pass(90);
    assertThat(peers.node(6).footprint().sites()).as("d's node has been checked").isOne();

    peers.restart(6);
    peers.release();

    assertThat(peers.finish(answer).missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("1", "2");
  }

  private static Message withStalePath(Message message) {
    if (message instanceof Message.Report report
        && report.peers().stream().anyMatch(each -> each.peer() == 1)) {
      var edited = Forgeries.Report.copyOf(report);
      byte[] checks = PathForgeries.checks(0, 0, List.of(new SubgoalId(3, 1), new SubgoalId(3, 2)));
      edited.paths =
          new Message.PathNotes(
              List.of(new Message.Letter(6, checks)), List.of(), List.of(), List.of());
      return edited.build(report, report.site(), report.sequence());
    }
    return message;
  }
}
