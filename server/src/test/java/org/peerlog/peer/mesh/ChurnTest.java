package org.peerlog.peer.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.MalformedException;

/** The contract of {@link Links}, while both ends keep breaking the connection and redialling. */
class ChurnTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 30);
  private static final int FRAMES_IN_A_ROUND = 200;
  private static final int POISON = -1;

  private static final class End implements Links.Listener {
    final Links links;
    final int other;
    final AtomicInteger losses = new AtomicInteger();
    final Set<Integer> arrived = ConcurrentHashMap.newKeySet();
    final Queue<Integer> order = new ConcurrentLinkedQueue<>();

    End(Mesh mesh, int other) {
      this.links = mesh.links(Lane.QUERY);
      this.other = other;
      mesh.listen(Lane.QUERY, this);
    }

    void send(int number, int bytes) {
      links.send(other, ByteBuffer.allocate(Integer.BYTES + bytes).putInt(number).array());
      links.flush();
    }

    @Override
    public void received(int node, byte[] frame) {
      int number = ByteBuffer.wrap(frame).getInt();
      if (number == POISON) {
        throw new MalformedException("poison");
      }
      order.add(number);
      arrived.add(number);
    }

    @Override
    public void lost(int node) {
      losses.incrementAndGet();
    }

    @Override
    public void restored(int node) {}
  }

  @Test
  void everyFrameArrivesOnceAndInOrderUnlessItsSenderHearsOfALoss(@TempDir Path folder) {
    try (var cluster = new TestMesh(folder, 2)) {
      var a = new End(cluster.start(0).mesh, 1);
      var b = new End(cluster.start(1).mesh, 0);
      var fromB = CompletableFuture.runAsync(() -> stream(b, a, new Random(2)));
      stream(a, b, new Random(1));
      fromB.join();
      for (End end : List.of(a, b)) {
        assertThat(List.copyOf(end.order)).isSorted().hasSize(end.arrived.size());
        assertThat(end.losses).hasPositiveValue();
      }
    }
  }

  private static void stream(End from, End to, Random random) {
    for (int round = 0; round < ROUNDS; round++) {
      var lossesBefore = new ArrayList<Integer>();
      int first = round * FRAMES_IN_A_ROUND;
      for (int i = 0; i < FRAMES_IN_A_ROUND; i++) {
        if (random.nextInt(FRAMES_IN_A_ROUND) == 0) {
          from.send(POISON, 0);
        }
        lossesBefore.add(from.losses.get());
        from.send(first + i, random.nextInt(50) == 0 ? 100_000 : random.nextInt(200));
      }
      for (int i = 0; i < FRAMES_IN_A_ROUND; i++) {
        int number = first + i;
        int before = lossesBefore.get(i);
        TestMesh.await(
            "frame " + number + " to arrive or be reported",
            () -> to.arrived.contains(number) || from.losses.get() > before);
      }
    }
  }
}
