package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** One event loop in virtual time, on which a refusal takes a fifth of a millisecond. */
class CrowdTest {
  private static final int MODEST = 255;

  private int connections = 1;
  private final Crowd crowd = new Crowd(() -> connections, null);
  private double now = 1_000_000;
  private double longestWait;
  private int refused;
  private int refusedModest;

  @Test
  void aCrowdAtASlowNodeIsReadWithinItsFirstSecond() {
    serve(2000, 1, 5, query -> query % 4);
    assertThat(longestWait).isLessThan(700);
  }

  @Test
  void alsoIfEachOfThemHasItsOwnToken() {
    serve(2000, 1, 5, query -> query);
    assertThat(longestWait).isLessThan(700);
  }

  @Test
  void aQueryInTimeAmongTheLateOnesDoesNotEndACrowd() {
    boolean isRefused = false;
    for (long at = 0; at < 1000; at += 10) {
      assertThat(crowd.refuses(1, 0, at)).isFalse();
      isRefused = crowd.refuses(1, 800, at + 5);
    }
    assertThat(isRefused).isTrue();
  }

  /** As when the loop loads a class, writes many replies, or waits for a core. */
  @Test
  void norDoesAStallOfTheLoop() {
    double began = now;
    now += 1000;
    serve(began, 100, 1, 5, _ -> 1);
    now += 400;
    refused = 0;
    serve(began + 100, 100, 1, 5, _ -> 1);
    assertThat(refused).isEqualTo(100);
  }

  @Test
  void aModestTokenIsNotRefusedWithAFlood() {
    serve(2000, 1, 5, query -> query % 100 == 0 ? MODEST : 1);
    assertThat(refused).isGreaterThan(1000);
    assertThat(refusedModest).isZero();
  }

  @Test
  void aTokenWithAFewLateQueriesIsNotRefusedWithASmallVolley() {
    double began = now;
    now += 1000;
    serve(began, 70, 15, 10, query -> query % 12 == 0 ? MODEST : 1 + query % 2);
    assertThat(refused).isGreaterThan(20);
    assertThat(refusedModest).isZero();
  }

  @Test
  void aTokenThatAdmissionKeepsRefusingIsRefusedUnreadForAMoment() {
    crowd.wasRefused(1, 0);
    assertThat(crowd.refuses(1, 0, 1)).as("after one refusal").isFalse();
    for (long at = 1; at <= 10; at++) {
      crowd.wasRefused(1, at);
    }
    assertThat(crowd.refuses(1, 0, 20)).isTrue();
    assertThat(crowd.refuses(1 + 4096, 0, 20)).as("another token").isFalse();
    assertThat(crowd.refuses(1, 0, 110)).isFalse();
  }

  @Test
  void readingManyTokensThatAdmissionKeepsRefusingTakesATenthOfTheLoop() {
    flood(1000);
    assertThat(flood(10_000)).isBetween(800.0, 1200.0);
  }

  @Test
  void aTokenThatGetsAnswersIsReadBesideThoseThatAdmissionKeepsRefusing() {
    for (int round = 0; round < 3; round++) {
      crowd.wasRefused(MODEST, (long) now);
      crowd.wasRefused(MODEST, (long) now);
      crowd.wasAnswered(MODEST, (long) now);
      flood(900);
      crowd.wasRead(1, 100, (long) now);
      assertThat(crowd.refuses(MODEST, 0, (long) now)).isFalse();
    }
  }

  @Test
  void aCrowdThatComesBackIsNotReadAgainToCountIt() {
    serve(now - 1000, 100, 1, 5, _ -> 1);
    now += 1000;
    refused = 0;
    serve(now - 500, 100, 0, 5, _ -> 1);
    assertThat(refused).isEqualTo(100);
  }

  @Test
  void aNewNodeWithManyConnectionsReadsOnlyAFewOfACrowd() {
    connections = 60;
    serve(60, 1, 40, query -> query % 20);
    assertThat(longestWait).isLessThan(700);
  }

  @Test
  void manyIdleConnectionsDoNotMakeACrowdOfWhatCameDuringAPause() {
    connections = 2000;
    serve(now - 2000, 200, 10, 0.2, _ -> 1);
    assertThat(refused).isZero();
  }

  @Test
  void whatCameDuringAPauseIsNotRefused() {
    for (int pause = 0; pause < 3; pause++) {
      double began = now;
      now += 2000;
      serve(began, 200, 10, 0.2, _ -> 1);
    }
    assertThat(refused).isZero();
  }

  @Test
  void norIsALightLoadAtANodeThatIsStillLoadingItsCode() {
    double began = now;
    now += 1000;
    serve(began, 100, 50, 10, _ -> 1);
    assertThat(refused).isZero();
  }

  /** Returns the time spent reading the queries of 100 tokens, all of which are refused. */
  private double flood(long millis) {
    double reading = 0;
    double end = now + millis;
    for (int query = 0; now < end; query++) {
      now += 0.2;
      if (!crowd.refuses(query % 100, 0, (long) now)) {
        now++;
        reading++;
        crowd.wasRefused(query % 100, (long) now);
        crowd.wasRead(query % 100, 1, (long) now);
      }
    }
    return reading;
  }

  private void serve(int queries, double gapMillis, double readMillis, IntUnaryOperator senders) {
    serve(now, queries, gapMillis, readMillis, senders);
  }

  private void serve(
      double firstAt, int queries, double gapMillis, double readMillis, IntUnaryOperator senders) {
    for (int query = 0; query < queries; query++) {
      double cameAt = firstAt + query * gapMillis;
      now = Math.max(now, cameAt);
      longestWait = Math.max(longestWait, now - cameAt);
      int sender = senders.applyAsInt(query);
      boolean isRefused = crowd.refuses(sender, (long) (now - cameAt), (long) now);
      refused += isRefused ? 1 : 0;
      refusedModest += isRefused && sender == MODEST ? 1 : 0;
      now += isRefused ? 0.2 : readMillis;
    }
  }
}
