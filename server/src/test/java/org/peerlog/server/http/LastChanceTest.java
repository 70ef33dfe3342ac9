package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query whose reading is held up on another thread, for as long as the test likes. */
@Timeout(60)
class LastChanceTest {
  /** A named version is read off the event loop. */
  private static final String QUERY =
      "{\"query\": \"?- e(N, T).\", \"as_of\": {\"acme\": 1}, \"deadline_ms\": 600000}";

  private final TestApi api;
  private final Semaphore core = new Semaphore(0);
  private final AtomicInteger admitted = new AtomicInteger();

  LastChanceTest(@TempDir Path folder) throws Exception {
    api = new TestApi(folder, TestApi.ROOMY);
    api.copy.onWatchedRead = core::acquireUninterruptibly;
    api.onAdmit = admitted::incrementAndGet;
    api.onStart = listener -> listener.verdict(TestApi.COMPLETE);
  }

  @AfterEach
  void close() throws IOException {
    core.release(2);
    api.close();
  }

  @Test
  void underLoadItIsRefusedBeforeItHasBeenReadAndNeverRuns() throws Exception {
    api.isBusy = true;
    assertThat(api.asOwner("POST /query", QUERY).status()).isEqualTo(429);
    assertThat(api.memory.heldBytes()).as("its reading is still charged").isPositive();

    api.isBusy = false;
    core.release(2);
    assertThat(api.asOwner("POST /query", QUERY).status()).isEqualTo(200);
    while (api.memory.heldBytes() > 0) {
      Thread.sleep(10);
    }
    assertThat(admitted).hasValue(1);
  }
}
