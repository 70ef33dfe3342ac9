package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Peer;

/** Queries that meet nodes with different directories. Peer K is on nodes 2K and 2K + 1. */
class MovedCopyTest {
  private final Peers peers = new Peers(".export p. p(0).", ".export p. p(1).");

  @ParameterizedTest(name = "the origin is the one that knows: {0}")
  @ValueSource(booleans = {true, false})
  void noAnswerRestsOnANodeThatHasNotHeardThatAFormerCopyIsOff(boolean originKnows) {
    peers.useDirectoryAt(node -> (node < 2) == originKnows, MovedCopyTest::withACopyOff);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(1000);
    assertThat(answer.isOver()).isFalse();

    peers.useDirectoryAt(_ -> true, MovedCopyTest::withACopyOff);
    assertThat(peers.finish(answer).missing()).isEmpty();
  }

  @Test
  void aQueryWhoseCopyIsMovedAwayEndsAtOnceAndBlamesNobodyElse() {
    peers.origin().lost(2);
    peers.origin().lost(3);
    var answer = peers.start("?- p@b(X).", false, false);
    peers.pass(20);
    peers.useDirectoryAt(_ -> true, MovedCopyTest::withTheOriginMoved);
    peers.origin().restored(2);
    peers.pass(1000);
    assertThat(answer.isOver()).isTrue();
    assertThat(answer.missing()).containsExactly("a unreachable");
  }

  @Test
  void aQueryAtANodeThatHasJustBeenDismissedNamesItsOwnPeer() {
    peers.useDirectoryAt(
        _ -> true, old -> new Directory(2, old.nodes(), List.of(old.peers().getLast())));
    var answer = peers.start("?- p(X).", false, false);
    assertThat(peers.finish(answer).missing()).containsExactly("a unreachable");
  }

  @ParameterizedTest(name = "its replica has heard: {0}")
  @ValueSource(booleans = {true, false})
  void anExporterThatHasNotHeardOfAMoveDoesNotDenyThePeerThatMoved(boolean hasReplicaHeard) {
    var chain =
        new Peers(
            "",
            ".export offer. offer(1) :- quote@c(X), X != none.",
            ".export quote. quote(X) :- price@d(X).",
            ".export price to a, b, c. price(7).");
    chain.useDirectoryAt(node -> node < 6, old -> withPrimaryOn(5, old, 1));
    var answer = chain.start("?- offer@b(I).", false, false);
    if (!hasReplicaHeard) {
      chain.pass(200);
    }
    chain.useDirectoryAt(node -> node == 7, old -> withPrimaryOn(5, old, 1));
    assertThat(chain.finish(answer).missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
  }

  @Test
  void norAnOriginThatMoved() {
    var chain =
        new Peers("", ".export quote. quote(X) :- price@c(X).", ".export price to a, b. price(7).");
    chain.useDirectoryAt(node -> node == 4, old -> withPrimaryOn(3, old, 0));
    var answer = chain.asAuditor("?- quote@b(X).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("7");
  }

  private static Directory withPrimaryOn(int node, Directory old, int id) {
    return new Directory(
        2,
        old.nodes(),
        old.peers().stream()
            .map(peer -> peer.id() == id ? new Peer(id, peer.name(), node, peer.replica()) : peer)
            .toList());
  }

  private static Directory withACopyOff(Directory old) {
    var off = Map.of(1, new Moves(1, 0, List.of(new FormerCopy("key", "", 1, true))));
    return new Directory(2, old.nodes(), old.peers(), Map.of(), off);
  }

  private static Directory withTheOriginMoved(Directory old) {
    Peer origin = old.peers().getFirst();
    var moved = new Peer(origin.id(), origin.name(), 3, 1);
    return new Directory(2, old.nodes(), List.of(moved, old.peers().getLast()));
  }
}
