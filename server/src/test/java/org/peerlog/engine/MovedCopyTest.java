package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.directory.Directory;
import org.peerlog.directory.FormerCopy;
import org.peerlog.directory.Moves;
import org.peerlog.directory.Peer;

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
