package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class CandidateTest {
  private static final Goal SOURCE =
      new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final int CHAIN_PEER = 1;
  private static final int SUPPLIER = 2;

  @Test
  void subAssembliesDoNotCrowdAChainOutOfItsPath() {
    var beyond = new MappingStep.Beyond(0, call(CHAIN_PEER, 61), 0, null, List.of());
    for (long id = 60; id > 0; id--) {
      var candidate = candidate(id, null);
      Call next = call(CHAIN_PEER, id + 1);
      Call subAssembly = call(SUPPLIER, id);
      candidate.map(Set.of(next, subAssembly), 0);
      List<SubgoalId> parts =
          LongStream.range(100 * id, 100 * id + 50)
              .mapToObj(part -> new SubgoalId(SUPPLIER, part))
              .toList();
      candidate.take(reply(subAssembly, parts));
      candidate.take(beyond);
      beyond = candidate.replyTo(new Candidate.Caller(0, 0), 0);
    }
    assertThat(beyond.path())
        .hasSize(255)
        .filteredOn(link -> link.peer() == CHAIN_PEER)
        .hasSize(59);
  }

  @Test
  void aLoopThatIsFoundBrokenKeepsItsPathUntilItIsFoundSoAgain() {
    Call next = call(CHAIN_PEER, 2);
    var first = candidate(1, null);
    first.map(Set.of(next), 0);
    first.take(reply(next, path(2, 3, 4, 1)));
    Link whole = requireNonNull(first.link(1));
    assertThat(whole.backoff()).isEqualTo(Link.WHOLE);

    List<Link> later = new ArrayList<>(List.of(whole));
    for (int i = 0; i < 2; i++) {
      var again = candidate(1, later.getLast());
      again.map(Set.of(next), 0);
      again.take(reply(next, path(2)));
      later.add(requireNonNull(again.link(1)));
    }
    assertThat(later.get(1).path()).isEqualTo(whole.path());
    assertThat(later.get(1).backoff()).isLessThan(Link.WHOLE);
    assertThat(SubgoalId.readAll(later.get(2).path().reader())).isEqualTo(path(1, 2));
  }

  @Test
  void aLoopThatIsFoundBrokenGivesANewSuccessorNoOldOnesId() {
    Call next = call(CHAIN_PEER, 2);
    var first = candidate(1, null);
    first.map(Set.of(next), 0);
    first.take(reply(next, path(2, 3, 4, 1)));

    Call redirected = call(CHAIN_PEER, 9);
    var again = candidate(1, requireNonNull(first.link(1)));
    again.map(Set.of(redirected), 0);
    again.take(reply(redirected, path(9)));

    assertThat(requireNonNull(again.link(1)).successors()).containsExactly(entry(next, key(2)));
  }

  @Test
  void aSubgoalNearTheLeavesIsNoLinkAndOnlyALongChainHasAPath() {
    var beyond = new MappingStep.Beyond(0, call(CHAIN_PEER, 0), 0, null, List.of());
    for (int height = 1; height <= 12; height++) {
      var candidate = new Candidate(key(height), call(CHAIN_PEER, height), null, 12);
      candidate.map(Set.of(beyond.call()), 0);
      candidate.take(beyond);
      beyond = candidate.replyTo(new Candidate.Caller(0, 0), 0);
      Link link = candidate.link(0);
      assertThat(link != null).isEqualTo(height >= 4);
      assertThat(link != null && link.hasPath()).isEqualTo(height == 12);
    }
  }

  private static Candidate candidate(long id, @Nullable Link before) {
    return new Candidate(key(id), call(CHAIN_PEER, id), before, 1);
  }

  private static MappingStep.Beyond reply(Call call, List<SubgoalId> path) {
    return new MappingStep.Beyond(
        0, call, 1, key(path.getFirst().id()), path.subList(1, path.size()));
  }

  private static LinkKey key(long id) {
    return new LinkKey(id, 0, 0);
  }

  private static List<SubgoalId> path(long... ids) {
    return LongStream.of(ids).mapToObj(id -> new SubgoalId(CHAIN_PEER, id)).toList();
  }

  private static Call call(int peer, long part) {
    return new Call(peer, SOURCE, Row.of(Value.of(part)));
  }
}
