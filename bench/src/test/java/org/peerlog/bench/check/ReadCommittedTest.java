package org.peerlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Writes;
import org.peerlog.keelworks.graph.Parts;
import org.peerlog.keelworks.graph.Scale;

/** The check of an answer from a system that has no snapshots. */
class ReadCommittedTest {
  private static final int PEERS = 20;

  private final Keelworks world = new Keelworks(2, new Scale(PEERS, 20_000));
  private final Writes writes = new Writes(world);
  private final Checker checker = new Checker(world, writes);
  private final long subject = Guard.AUDIT.ask(world, 10, 0).subject();

  @Test
  void anAnswerFromAnyMomentOfTheQueryIsRight() {
    for (int taken = 3; taken <= 6; taken++) {
      assertThat(admits(answerAfter(taken), 3, 6)).isTrue();
    }
  }

  @Test
  void anAnswerFromBeforeOrAfterTheQueryIsWrong() {
    assertThat(admits(answerAfter(0), 3, 6)).isFalse();
    assertThat(admits(answerAfter(9), 3, 6)).isFalse();
  }

  @Test
  void aMissingRepeatedOrAlteredRowIsWrong() {
    long[] rows = answerAfter(3);
    assertThat(admits(Arrays.copyOf(rows, rows.length - 1), 3, 3)).isFalse();
    assertThat(
            admits(LongStream.concat(Arrays.stream(rows), LongStream.of(rows[0])).toArray(), 3, 6))
        .isFalse();
    rows[0]++;
    assertThat(admits(rows, 3, 6)).isFalse();
  }

  private boolean admits(long[] rows, int before, int after) {
    return checker.admits(subject, rows, atEveryPeer(before), atEveryPeer(after));
  }

  private long[] answerAfter(int taken) {
    var state = new Consortium(world, writes, each -> writes.inForce(each, taken));
    return Reach.from(LongSet.of(subject), state.upstream(), state)
        .parts()
        .longStream()
        .map(
            part ->
                new Digest.Builder()
                    .text(Parts.name(part))
                    .text(world.peers().get(Parts.maker(part)))
                    .text(state.certified(part) ? "certified" : "uncertified")
                    .takeRowHash())
        .toArray();
  }

  private static int[] atEveryPeer(int writes) {
    return IntStream.range(0, PEERS).map(_ -> writes).toArray();
  }
}
