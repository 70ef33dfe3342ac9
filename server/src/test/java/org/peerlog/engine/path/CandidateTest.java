package org.peerlog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

class CandidateTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final int CHAIN_PEER = 1;
  private static final int SUPPLIER = 2;

  @Test
  void subAssembliesDoNotCrowdAChainOutOfItsPath() {
    List<SubgoalId> beyond = List.of();
    for (long id = 60; id > 0; id--) {
      var candidate = new Candidate(id, call(CHAIN_PEER, id), null);
      Call next = call(CHAIN_PEER, id + 1);
      Call subAssembly = call(SUPPLIER, id);
      candidate.map(Set.of(next, subAssembly), 0);
      List<SubgoalId> parts =
          LongStream.range(100 * id, 100 * id + 50)
              .mapToObj(part -> new SubgoalId(SUPPLIER, part))
              .toList();
      candidate.take(new WalkStep.Beyond(id, subAssembly, parts));
      candidate.take(new WalkStep.Beyond(id, next, beyond));
      beyond = candidate.replyTo(new Candidate.Caller(0, 0), 0).path();
    }
    assertThat(beyond).hasSize(256).filteredOn(link -> link.peer() == CHAIN_PEER).hasSize(60);
  }

  @Test
  void aLoopThatIsFoundBrokenKeepsItsPathUntilItIsFoundSoAgain() {
    Call next = call(CHAIN_PEER, 2);
    var first = new Candidate(1, call(CHAIN_PEER, 1), null);
    first.map(Set.of(next), 0);
    first.take(new WalkStep.Beyond(1, next, path(2, 3, 4, 1)));
    Link whole = first.link(1);
    assertThat(whole.backoff()).isEqualTo(Link.WHOLE);

    List<Link> later = new ArrayList<>(List.of(whole));
    for (int i = 0; i < 2; i++) {
      var again = new Candidate(1, call(CHAIN_PEER, 1), later.getLast());
      again.map(Set.of(next), 0);
      again.take(new WalkStep.Beyond(1, next, path(2)));
      later.add(again.link(1));
    }
    assertThat(later.get(1).path()).isEqualTo(whole.path());
    assertThat(later.get(1).backoff()).isLessThan(Link.WHOLE);
    assertThat(SubgoalId.readAll(later.get(2).path().reader())).isEqualTo(path(1, 2));
  }

  @Test
  void aLoopThatIsFoundBrokenGivesANewSuccessorNoOldOnesId() {
    Call next = call(CHAIN_PEER, 2);
    var first = new Candidate(1, call(CHAIN_PEER, 1), null);
    first.map(Set.of(next), 0);
    first.take(new WalkStep.Beyond(1, next, path(2, 3, 4, 1)));

    Call redirected = call(CHAIN_PEER, 9);
    var again = new Candidate(1, call(CHAIN_PEER, 1), first.link(1));
    again.map(Set.of(redirected), 0);
    again.take(new WalkStep.Beyond(1, redirected, path(9)));

    assertThat(again.link(1).successors()).containsExactly(entry(next, 2L));
  }

  private static List<SubgoalId> path(long... ids) {
    return LongStream.of(ids).mapToObj(id -> new SubgoalId(CHAIN_PEER, id)).toList();
  }

  private static Call call(int peer, long part) {
    return new Call(peer, SOURCE, Row.of(Value.of(part)));
  }
}
