package org.peerlog.bench.drive;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.peerlog.bench.report.Result;
import org.peerlog.keelworks.Writes;

/**
 * The members' writes during a run, evenly over the peers. Each peer has one write under way at a
 * time, and catches up if it falls behind. Acknowledgements are remembered, so that an answer that
 * overlooks one can be caught.
 */
final class Writers {
  private final Target target;
  private final Writes writes;
  private final List<Writer> writers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  Writers(Target target, Writes writes) {
    this.target = target;
    this.writes = writes;
  }

  void start(int peers, Schedule.Shard shard, double perSecond, long startNanos) {
    if (perSecond <= 0) {
      return;
    }
    for (int peer : IntStream.range(0, peers).filter(shard::has).toArray()) {
      var writer = new Writer(peer);
      long first = startNanos + (long) (peer * 1e9 / perSecond);
      writers.add(writer);
      threads.add(Thread.startVirtualThread(() -> writer.run(first, peers * 1e9 / perSecond)));
    }
  }

  /** Waits for the writes under way. */
  Result.Writing stop() throws InterruptedException {
    stopped.countDown();
    var waits = new IntArrayList();
    long failed = 0;
    for (int i = 0; i < writers.size(); i++) {
      threads.get(i).join();
      waits.addAll(writers.get(i).waitMillis);
      failed += writers.get(i).failed;
    }
    return new Result.Writing(waits.toIntArray(), failed);
  }

  /** A peer whose version lacks a write acknowledged before the question was sent, or -1. */
  int stalePeer(int[] taken, long sentNanos) {
    for (Writer writer : writers) {
      int seen = taken[writer.peer];
      if (seen != Reply.Complete.UNLISTED && seen < writer.acknowledgedBefore(sentNanos)) {
        return writer.peer;
      }
    }
    return -1;
  }

  private final class Writer {
    private static final int UNKNOWN = -1;

    final int peer;
    final IntArrayList waitMillis = new IntArrayList();
    long failed;
    private final LongArrayList acknowledgedNanos = new LongArrayList();
    private final IntArrayList acknowledgedCounts = new IntArrayList();

    Writer(int peer) {
      this.peer = peer;
    }

    void run(long firstNanos, double gapNanos) {
      int taken = UNKNOWN;
      for (long n = 0; ; n++) {
        long due = firstNanos + (long) (n * gapNanos);
        try {
          if (stopped.await(due - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            return;
          }
          taken = taken == UNKNOWN ? target.writesTaken(peer) : taken;
          target.write(peer, taken, writes.write(peer, taken));
          long now = System.nanoTime();
          acknowledgedNanos.add(now);
          acknowledgedCounts.add(++taken);
          waitMillis.add((int) ((now - due) / 1_000_000));
        } catch (IOException _) {
          failed++;
          // It may have taken effect, or may yet; the version check makes that safe.
          taken = UNKNOWN;
        } catch (InterruptedException _) {
          return;
        }
      }
    }

    int acknowledgedBefore(long nanos) {
      int found =
          Arrays.binarySearch(acknowledgedNanos.elements(), 0, acknowledgedNanos.size(), nanos);
      int earlier = found < 0 ? -found - 1 : found;
      return earlier == 0 ? 0 : acknowledgedCounts.getInt(earlier - 1);
    }
  }
}
