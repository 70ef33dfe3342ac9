package org.peerlog.server.http.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.access.TwoCopies.eventually;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;

class TakingTurnsTest {
  @Test
  void aRequestWaitsBehindOneOfEachOtherMemberAndNotBehindAllOfThem() throws Exception {
    var semaphore = new FairSemaphore(1);
    List<String> order = new CopyOnWriteArrayList<>();
    List<Thread> threads = new ArrayList<>();
    try (var first = semaphore.permitFor(new Asker(0, "first"))) {
      assertThat(first.acquire(0)).isTrue();
      for (int i = 0; i <= 20; i++) {
        Asker asker = i < 20 ? new Asker(1, "flood " + i % 3) : new Asker(2, "modest");
        Thread thread =
            Thread.startVirtualThread(
                () -> {
                  try (var permit = semaphore.permitFor(asker)) {
                    var _ = permit.acquire(Long.MAX_VALUE);
                    order.add(asker.token());
                  } catch (InterruptedException e) {
                    throw new AssertionError(e);
                  }
                });
        eventually(() -> thread.getState() == Thread.State.TIMED_WAITING);
        threads.add(thread);
      }
    }
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(order).hasSize(21).element(1).isEqualTo("modest");
  }

  @Test
  void aRequestWhoseTurnDoesNotComeInTimeLeavesTheQueue() throws Exception {
    var semaphore = new FairSemaphore(1);
    try (var first = semaphore.permitFor(new Asker(0, "first"));
        var late = semaphore.permitFor(new Asker(1, "late"))) {
      assertThat(first.acquire(0)).isTrue();
      assertThat(late.acquire(1000)).isFalse();
    }
    assertThat(semaphore.permitFor(new Asker(2, "next")).acquire(0)).isTrue();
  }

  @Test
  void anEventLoopsOtherTasksAndAnotherMembersStepPassAThousandLongSteps() {
    var channel = new EmbeddedChannel();
    var loop = channel.eventLoop();
    var queue = new BulkQueue(loop);
    List<String> order = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      queue.add(
          new Asker(1, "flood " + i % 3),
          () -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < 600_000; ) {
              Thread.onSpinWait();
            }
            order.add("flood");
            loop.execute(() -> order.add("task"));
          });
    }
    queue.add(new Asker(2, "modest"), () -> order.add("modest"));
    while (order.size() < 5) {
      channel.runPendingTasks();
    }
    assertThat(order).startsWith("flood", "task", "modest");
  }

  @Test
  void aFloodOfHandshakesIsPacedAndDelaysOnlyItsOwnAddress() throws Exception {
    var connections =
        new Connections(
            new HttpLimits(1, 1000, 1024, 1, Duration.ofMinutes(1)), new SimpleMeterRegistry());
    var ticks = new ArrayDeque<Runnable>();
    var queue = new HandshakeQueue(200, 20, (_, tick) -> ticks.add(tick));
    assertThat(ticks).isEmpty();
    List<EmbeddedChannel> channels = new ArrayList<>();
    List<Integer> started = new ArrayList<>();
    for (int i = 0; i <= 500; i++) {
      int host = i < 500 ? 1 : 2;
      var address =
          new InetSocketAddress(
              InetAddress.getByAddress(new byte[] {10, 0, 0, (byte) host}), 1 + i);
      channels.add(
          new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
              return address;
            }
          });
      queue.add(connections.accepted(channels.getLast()), () -> started.add(host));
    }
    assertThat(started).hasSize(20).containsOnly(1);
    ticks.remove().run();
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(started).hasSize(22).contains(2);
    for (int i = 0; i < 300 && !ticks.isEmpty(); i++) {
      assertThat(ticks).hasSize(1);
      ticks.remove().run();
    }
    channels.forEach(EmbeddedChannel::runPendingTasks);
    assertThat(started).hasSize(501);
    assertThat(ticks).as("an idle queue asks for no ticks").isEmpty();
  }
}
