package org.peerlog.datalog.fairness;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairnessTest {
  private static final Asker ANN = new Asker(1, "ann");
  private static final Asker AMY = new Asker(1, "amy");
  private static final Asker BOB = new Asker(2, "bob");

  private final Usage usage = new Usage(1000);
  private final FairQueue<Asker> queue = new FairQueue<>(usage);

  @Test
  void oneBusyTokenIsHeavyAndItsNeighbourIsNot() {
    usage.add(ANN, 5000, 0);
    usage.add(AMY, 299, 0);
    assertThat(usage.isHeavy(ANN, 300, 0)).isTrue();
    assertThat(usage.isHeavy(AMY, 300, 0)).isFalse();
    assertThat(usage.isHeavy(ANN, 300, 4999)).isTrue();
    assertThat(usage.isHeavy(ANN, 300, 5000)).isFalse();
  }

  @Test
  void norIsAModestNeighbourOfThreeBusyTokensButAFourthMakesItSo() {
    usage.add(AMY, 100, 0);
    IntStream.range(0, 3).forEach(name -> usage.add(madeUp(name), 1000, 0));
    assertThat(usage.isHeavy(AMY, 300, 0)).isFalse();
    usage.add(madeUp(3), 1000, 0);
    assertThat(usage.isHeavy(AMY, 300, 0)).isTrue();
  }

  @Test
  void aNewNameForEachQueryDoesNotKeepAMemberLight() {
    long light = 0;
    for (int query = 0; query < 100; query++) {
      light += usage.isHeavy(madeUp(query), 300, 0) ? 0 : 50;
      usage.add(madeUp(query), 50, 0);
    }
    assertThat(light).isEqualTo(350);
    assertThat(usage.isHeavy(BOB, 300, 0)).isFalse();
  }

  @Test
  void namesBeyondTheBoundCountAsOne() {
    IntStream.range(0, 10_000).forEach(name -> usage.add(madeUp(name), 1, 0));
    assertThat(usage.ofMember(1, 0)).isEqualTo(10_000);
    assertThat(usage.of(madeUp(-1), 0)).isEqualTo(10_000 - Usage.MOST_TOKENS);
  }

  @Test
  void aMemberWithAThousandNamesGetsNoMoreTimeThanOneWithOne() {
    for (int i = 0; i < 1000; i++) {
      queue.add(madeUp(i), madeUp(i));
      queue.add(BOB, BOB);
    }
    for (int turn = 0; turn < 550; turn++) {
      Asker next = requireNonNull(queue.poll(0));
      usage.add(next, next.equals(BOB) ? 1 : 10, 0);
    }
    assertThat(usage.ofMember(1, 0)).isEqualTo(500);
    assertThat(usage.ofMember(2, 0)).isEqualTo(500);
  }

  @Test
  void withinAMemberTheLeastServedTokenGoesFirst() {
    usage.add(ANN, 100, 0);
    queue.add(ANN, ANN);
    queue.add(AMY, AMY);
    queue.add(AMY, AMY);
    assertThat(IntStream.range(0, 4).mapToObj(_ -> queue.poll(0)))
        .containsExactly(AMY, AMY, ANN, null);
  }

  @Test
  void equalsTakeTurnsAsMembersAndThenAsTokens() {
    for (Asker asker : new Asker[] {ANN, ANN, AMY, AMY, BOB, BOB}) {
      queue.add(asker, asker);
    }
    assertThat(IntStream.range(0, 6).mapToObj(_ -> queue.poll(0)))
        .containsExactly(ANN, BOB, AMY, BOB, ANN, AMY);
  }

  @Test
  void workMayBePassedOverOrTakenOut() {
    for (Asker asker : new Asker[] {ANN, AMY, BOB, BOB}) {
      queue.add(asker, asker);
    }
    assertThat(queue.poll(AMY::equals, 0)).isEqualTo(AMY);
    assertThat(queue.poll(AMY::equals, 0)).isNull();
    assertThat(queue.remove(ANN, ANN)).isTrue();
    assertThat(queue.sizeOf(BOB)).isEqualTo(2);
    queue.removeIf(BOB::equals);
    assertThat(queue.size()).isZero();
    assertThat(queue.poll(0)).isNull();
  }

  @Test
  void theLargestIsFoundByMemberFirst() {
    var shares = new Shares();
    shares.add(ANN, 3);
    shares.add(AMY, 4);
    shares.add(BOB, 6);
    assertThat(shares.largest(_ -> true)).isEqualTo(AMY);
    shares.add(ANN, -3);
    assertThat(shares.largest(_ -> true)).isEqualTo(BOB);
    shares.add(AMY, -4);
    assertThat(shares.largest(member -> member == 1)).isNull();
  }

  private static Asker madeUp(int name) {
    return new Asker(1, "name " + name);
  }
}
