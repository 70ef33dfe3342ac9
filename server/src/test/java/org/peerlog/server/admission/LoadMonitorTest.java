package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.wire.LoadNote;

/** Two workers hear from one busy node that all queries need, over a link that fills. */
class LoadMonitorTest {
  private static final int SENDER = 1;
  private static final int SMALL_BYTES = 2000;
  private static final int FULL_BATCH_BYTES = 1 << 20;

  private final Hubs hubs = new Hubs();
  private final Forecast forecast = new Forecast(0, hubs);
  private final BulkArrivals bulk = new BulkArrivals();
  private final Book book = new Book(1, 0);
  private final LoadMonitor worker =
      new LoadMonitor(forecast, bulk, () -> SENDER, book, new WaitingList(book));
  private final LoadMonitor otherWorker =
      new LoadMonitor(forecast, bulk, () -> SENDER, book, new WaitingList(book));
  private long now = 1000;
  private long delayMillis = 1;

  @BeforeEach
  void learnTheUsualDelay() {
    for (int query = 0; query < 20; query++) {
      hubs.needed(IntSet.of(SENDER));
      now += 20;
      receive(worker, SMALL_BYTES);
    }
  }

  @Test
  void aQueueOfOrdinaryFramesIsABacklog() {
    assertThat(longestForecastWhileTheQueueGrows(worker, SMALL_BYTES)).isGreaterThan(1000);
  }

  @ParameterizedTest(name = "the batches go to the same worker: {0}")
  @ValueSource(booleans = {false, true})
  void aQueueBehindOneQuerysFullBatchesIsNoBacklog(boolean isSameWorker) {
    LoadMonitor taker = isSameWorker ? worker : otherWorker;
    assertThat(longestForecastWhileTheQueueGrows(taker, FULL_BATCH_BYTES)).isZero();
  }

  @Test
  void aQueueThatOutlastsTheFullBatchesIsABacklog() {
    var _ = longestForecastWhileTheQueueGrows(worker, FULL_BATCH_BYTES);
    assertThat(longestForecastWhileTheQueueGrows(worker, SMALL_BYTES)).isGreaterThan(1000);
  }

  @Test
  void aQueueBehindOneWalksRepliesIsNoBacklog() {
    assertThat(longestForecastAmongRepliesOf(1)).isZero();
  }

  @Test
  void aQueueOfManyWalksRepliesIsABacklog() {
    assertThat(longestForecastAmongRepliesOf(5)).isGreaterThan(1000);
  }

  /** The walks take turns, and each reply is followed by a frame of some small query. */
  private long longestForecastAmongRepliesOf(int walks) {
    long longest = 0;
    for (int reply = 0; reply < 100; reply++) {
      now += 20;
      delayMillis += 6;
      receive(otherWorker, 1 + reply % walks, 64 << 10);
      receive(worker, 100 + reply, 8 << 10);
      longest = Math.max(longest, forecast.millis(now));
    }
    return longest;
  }

  /** Every fifth frame has this size, and goes to this worker. */
  private long longestForecastWhileTheQueueGrows(LoadMonitor taker, int bytes) {
    long longest = 0;
    for (int frame = 0; frame < 100; frame++) {
      now += 20;
      delayMillis += 6;
      receive(frame % 5 == 0 ? taker : worker, frame % 5 == 0 ? bytes : SMALL_BYTES);
      longest = Math.max(longest, forecast.millis(now));
    }
    return longest;
  }

  private void receive(LoadMonitor monitor, int bytes) {
    receive(monitor, 0, bytes);
  }

  private void receive(LoadMonitor monitor, long query, int bytes) {
    byte[] frame = ByteBuffer.allocate(bytes).putLong(query).array();
    LoadNote.writeClock(frame, now - delayMillis);
    LoadNote.writeBusyPercent(frame, 90);
    monitor.beginTurn(now);
    monitor.received(SENDER, frame, now);
    monitor.endTurn(false, now);
  }
}
