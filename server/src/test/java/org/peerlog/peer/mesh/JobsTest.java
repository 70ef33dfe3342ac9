package org.peerlog.peer.mesh;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.mesh.TestMesh.await;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.transport.Jobs;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.Invariants;
import org.peerlog.peer.mesh.TestMesh.Running;
import org.peerlog.peer.mesh.socket.IoThread;

class JobsTest {
  private static final MeshTuning ONE_THREAD = TestMesh.oneThread(/* prefersNativeTls= */ true);

  private TestMesh nodes;

  @BeforeEach
  void makeNodes(@TempDir Path folder) {
    nodes = new TestMesh(folder, 2);
  }

  @AfterEach
  void closeNodes() {
    nodes.close();
  }

  @ParameterizedTest(name = "native: {0}")
  @ValueSource(booleans = {true, false})
  void aBlockedJobStopsNeitherTheLinksNorOtherJobs(boolean isNative) throws Exception {
    Running asker = nodes.start(0, "links.patience = 2s");
    Running blocked = nodes.start(1, TestMesh.oneThread(isNative));
    asker.send(1, (byte) 1);
    assertThat(blocked.nextFrame()).containsExactly(1);
    var disk = new Semaphore(0);
    Jobs.Waker blocker =
        blocked.mesh.add(
            "blocked",
            () -> {
              disk.acquireUninterruptibly();
              blocked.send(0, (byte) 4);
              return never();
            });
    Thread.sleep(1000); // The standby of an idle node falls asleep, and must be woken.
    blocker.wake();
    await("the job to block", disk::hasQueuedThreads);

    // The second ping is sent only after the first has had its pong.
    await(
        "pongs",
        () -> {
          asker.links().probe(1);
          return asker.count("pings") >= 3;
        });
    asker.send(1, (byte) 2);
    assertThat(blocked.nextFrame()).containsExactly(2);
    blocked
        .mesh
        .add(
            "other",
            () -> {
              blocked.send(0, (byte) 3);
              return never();
            })
        .wake();
    assertThat(asker.nextFrame()).containsExactly(3);
    disk.release();
    assertThat(asker.nextFrame()).containsExactly(4);
    assertThat(asker.count("losses")).isZero();
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void aNodeThatHasWithdrawnIsLostToOthersUntilItReturns(int stuck) throws Exception {
    Running node = nodes.start(stuck);
    Running other = nodes.start(1 - stuck);
    other.send(stuck, (byte) 1);
    assertThat(node.nextFrame()).containsExactly(1);

    node.mesh.setWithdrawn(Lane.QUERY, true);
    assertThat(other.next()).isEqualTo(new TestMesh.Lost(stuck));
    double handshakes = other.count("handshakes");
    await("a dial", () -> other.count("handshakes") > handshakes);
    other.send(stuck, (byte) 2);
    assertThat(other.next()).isEqualTo(new TestMesh.Lost(stuck));

    node.mesh.setWithdrawn(Lane.QUERY, false);
    await("the link", () -> other.events.contains(new TestMesh.Restored(stuck)));
    assertThat(node.events).noneMatch(TestMesh.Received.class::isInstance);
  }

  @Test
  void aTimerThatThrowsDoesNotEndTheTicksOfOthers() {
    var thread = new IoThread("ticks");
    var ticks = new AtomicInteger();
    thread.execute(
        () -> {
          thread.watch(
              _ -> {
                Invariants.check(ticks.get() > 0, "a bug");
                return false;
              });
          thread.watch(_ -> ticks.incrementAndGet() < 3);
        });
    try {
      await("three ticks", () -> ticks.get() == 3);
    } finally {
      thread.stop();
    }
  }

  @Test
  void aLoneJobRunsOnTheSocketsThreadAtTheTimesThatItAsksFor() {
    Running node = nodes.start(0, ONE_THREAD);
    var turns = new AtomicInteger();
    Set<String> threads = ConcurrentHashMap.newKeySet();
    node.mesh
        .add(
            "lone",
            () -> {
              threads.add(Thread.currentThread().getName());
              return System.nanoTime() + MILLISECONDS.toNanos(turns.incrementAndGet() % 3);
            })
        .wake();
    await("thirty turns", () -> turns.get() >= 30);
    assertThat(threads).contains("peerlog-links-0");
  }

  @Test
  void aJobLeavesTheSocketsThreadWhileItsTurnsAreLongAndThenComesBack() {
    Running node = nodes.start(0, ONE_THREAD);
    var isSlow = new AtomicBoolean(true);
    var where = new AtomicReference<Thread>(Thread.currentThread());
    node.mesh
        .add(
            "slow",
            () -> {
              LockSupport.parkNanos(isSlow.get() ? MILLISECONDS.toNanos(20) : 0);
              return note(where);
            })
        .wake();
    await("its own thread", () -> where.get().getName().equals("slow"));
    isSlow.set(false);
    await("the sockets' thread", () -> where.get().getName().equals("peerlog-links-0"));
  }

  @Test
  void aJobThatAlwaysHasWorkLetsFramesThrough() throws Exception {
    Running busy = nodes.start(0, ONE_THREAD);
    busy.mesh.add("endless", System::nanoTime).wake();
    nodes.start(1).send(0, (byte) 7);
    assertThat(busy.nextFrame()).containsExactly(7);
  }

  @Test
  void jobsThatCompeteGetThreadsOfTheirOwn() {
    Running node = nodes.start(0, ONE_THREAD);
    var first = new AtomicReference<Thread>();
    var second = new AtomicReference<Thread>();
    node.mesh.add("first", () -> note(first)).wake();
    node.mesh.add("second", () -> note(second)).wake();
    await(
        "two threads",
        () -> first.get() != null && second.get() != null && !first.get().equals(second.get()));
  }

  @Test
  void noWakeIsLostAndNoJobHasTwoTurnsAtOnce() throws Exception {
    Running node = nodes.start(0, ONE_THREAD);
    var overlapped = new AtomicBoolean();
    var results = new ArrayList<Future<?>>();
    try (var callers = Executors.newFixedThreadPool(3)) {
      for (int i = 0; i < 3; i++) {
        var asked = new AtomicInteger();
        var answered = new Semaphore(0);
        var inTurn = new AtomicBoolean();
        var turns = new AtomicInteger();
        Jobs.Waker waker =
            node.mesh.add(
                "job-" + i,
                () -> {
                  overlapped.compareAndSet(false, inTurn.getAndSet(true));
                  answered.release(asked.getAndSet(0));
                  inTurn.set(false);
                  return turns.incrementAndGet() % 5 == 0 ? System.nanoTime() : never();
                });
        results.add(
            callers.submit(
                () -> {
                  for (int round = 0; round < 5000; round++) {
                    asked.incrementAndGet();
                    waker.wake();
                    assertThat(answered.tryAcquire(60_000, MILLISECONDS)).isTrue();
                  }
                  return null;
                }));
      }
      for (var result : results) {
        result.get();
      }
    }
    assertThat(overlapped).isFalse();
  }

  private static long note(AtomicReference<Thread> where) {
    where.set(Thread.currentThread());
    return System.nanoTime();
  }

  private static long never() {
    return System.nanoTime() + HOURS.toNanos(1);
  }
}
