package org.peerlog.peer.copy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.peerlog.datalog.store.Write;

/**
 * Lets a load keep other writers off some relations while it compares them with its files, so that
 * busy writers can't make it start over for ever. No result rests on this: the store itself refuses
 * a stale difference. Safe for many threads.
 */
final class WriteGate {
  private record Waiting(Write write, CompletableFuture<Long> outcome) {}

  private final Function<Write, CompletableFuture<Long>> submit;

  /** A holder waits for no other, so holds can't deadlock. */
  private final Semaphore turn = new Semaphore(1, /* fair= */ true);

  // Guarded by this. HTTP bounds the number that wait.
  private final List<Waiting> waiting = new ArrayList<>();
  private Set<String> held = Set.of();
  private CompletableFuture<Long> lastSubmitted = CompletableFuture.completedFuture(0L);

  /**
   * @param submit must not block
   */
  WriteGate(Function<Write, CompletableFuture<Long>> submit) {
    this.submit = submit;
  }

  CompletableFuture<Long> write(Write write) {
    return write(write, submit);
  }

  /**
   * @param submitNow takes the write, unless that is held
   */
  synchronized CompletableFuture<Long> write(
      Write write, Function<Write, CompletableFuture<Long>> submitNow) {
    if (!isHeld(write)) {
      lastSubmitted = submitNow.apply(write);
      return lastSubmitted;
    }
    waiting.add(new Waiting(write, new CompletableFuture<>()));
    return waiting.getLast().outcome;
  }

  WriteHold hold(Set<String> relations) throws InterruptedException {
    turn.acquire();
    var drained = new CountDownLatch(1);
    synchronized (this) {
      held = Set.copyOf(relations);
      var _ = lastSubmitted.whenComplete((_, _) -> drained.countDown());
    }
    try {
      drained.await();
    } catch (InterruptedException e) {
      release();
      throw e;
    }
    return new WriteHold() {
      @Override
      public CompletableFuture<Long> write(Write write) {
        return pass(write);
      }

      @Override
      public void close() {
        release();
      }
    };
  }

  private boolean isHeld(Write write) {
    return switch (write) {
      case Write.Rules _ -> !held.isEmpty();
      case Write.Facts facts -> hasHeld(facts.add().keySet()) || hasHeld(facts.remove().keySet());
      case Write.Difference difference -> hasHeld(difference.readAs().keySet());
    };
  }

  private boolean hasHeld(Set<String> relations) {
    return !Collections.disjoint(held, relations);
  }

  private synchronized CompletableFuture<Long> pass(Write write) {
    lastSubmitted = submit.apply(write);
    return lastSubmitted;
  }

  private synchronized void release() {
    held = Set.of();
    for (Waiting next : waiting) {
      var _ =
          pass(next.write)
              .whenComplete(
                  (version, failure) -> {
                    if (failure == null) {
                      next.outcome.complete(version);
                    } else {
                      next.outcome.completeExceptionally(failure);
                    }
                  });
    }
    waiting.clear();
    turn.release();
  }
}
