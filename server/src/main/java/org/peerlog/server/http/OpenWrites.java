package org.peerlog.server.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.peerlog.peer.access.UnauthenticatedException;
import org.peerlog.peer.copy.WriteOutcome;

/**
 * One peer's changes that have no outcome yet, each with the check of its token. Safe for many
 * threads.
 *
 * <p>Invariant: once a token fails its check, each of its changes is either refused or listed here.
 * So a revocation that waits for {@link #withdrawUnauthorized} is followed by none of them.
 */
final class OpenWrites {
  private record Open(CompletableFuture<Long> outcome, Runnable tokenCheck) {}

  private final Set<Open> open = ConcurrentHashMap.newKeySet();

  /**
   * @param change must not block
   */
  synchronized CompletableFuture<Long> submit(
      Runnable tokenCheck, Supplier<CompletableFuture<Long>> change) {
    try {
      tokenCheck.run();
    } catch (UnauthenticatedException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<Long> outcome = change.get();
    var entry = new Open(outcome, tokenCheck);
    open.add(entry);
    var _ = outcome.whenComplete((_, _) -> open.remove(entry));
    return outcome;
  }

  /**
   * Withdraws the queued changes whose tokens have ended. The result completes when those that it
   * is too late to withdraw have their outcomes.
   */
  CompletableFuture<?> withdrawUnauthorized() {
    List<Open> all;
    synchronized (this) {
      all = List.copyOf(open);
    }
    List<CompletableFuture<?>> ends = new ArrayList<>();
    for (Open each : all) {
      try {
        each.tokenCheck.run();
      } catch (UnauthenticatedException e) {
        if (each.outcome instanceof WriteOutcome queued) {
          queued.withdraw(e);
        }
        ends.add(each.outcome.handle((_, _) -> true));
      }
    }
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }
}
