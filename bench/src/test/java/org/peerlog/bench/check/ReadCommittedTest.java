package org.peerlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.peerlog.keelworks.Ask;
import org.peerlog.keelworks.Guard;
import org.peerlog.keelworks.Keelworks;
import org.peerlog.keelworks.Rules;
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

  @Test
  void aFormNeedsItsProductsRowWithTheRightCountOfFindings() {
    var standard = new Keelworks(2, world.scale(), Rules.STANDARD);
    var judge = new Checker(standard, new Writes(standard));
    var state = new Consortium(standard, new Writes(standard), _ -> false);
    int origin = Parts.maker(subject);
    LongSet parts = Reach.from(LongSet.of(subject), state.upstream(), state).parts();
    long findings = parts.longStream().filter(part -> !state.certified(part)).count();
    ToLongBiFunction<Long, String> row =
        (part, note) -> {
          var digest = new Digest.Builder().text(Parts.name(part));
          digest.text(world.peers().get(Parts.maker(part)));
          state.judgement(part, origin).forEach(digest::text);
          return digest.text(note).takeRowHash();
        };
    long[] sources = parts.longStream().map(part -> row.applyAsLong(part, "")).toArray();
    long[] rows = Arrays.copyOf(sources, sources.length + 1);
    Ask ask = Ask.audit(origin, subject);
    int[] none = atEveryPeer(0);

    rows[sources.length] = row.applyAsLong(subject, "contains " + findings + " findings");
    assertThat(judge.admits(ask, rows, none, none)).isTrue();
    assertThat(judge.admits(ask, sources, none, none)).isFalse();
    rows[sources.length] = row.applyAsLong(subject, "");
    assertThat(judge.admits(ask, rows, none, none)).isFalse();
  }

  private boolean admits(long[] rows, int before, int after) {
    return checker.admits(Ask.audit(0, subject), rows, atEveryPeer(before), atEveryPeer(after));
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
