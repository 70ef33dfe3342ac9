package org.peerlog.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.peerlog.access.UnauthenticatedException;
import org.peerlog.copy.WriteOutcome;

/**
 * One peer's changes that have no outcome yet, each with the check of its token. Safe for many
 * threads.
 *
 * <p>Invariant: once a token fails its check, each of its changes is either refused or listed here.
 * So a revocation that waits for {@link #withdrawUnauthorized} is followed by none of them.
 */
final class OpenWrites {
  private final Map<CompletableFuture<Long>, Runnable> tokenChecks = new ConcurrentHashMap<>();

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
    tokenChecks.put(outcome, tokenCheck);
    var _ = outcome.whenComplete((_, _) -> tokenChecks.remove(outcome));
    return outcome;
  }

  /**
   * Withdraws the queued changes whose tokens have ended. The result completes when those that it
   * is too late to withdraw have their outcomes.
   */
  CompletableFuture<?> withdrawUnauthorized() {
    Map<CompletableFuture<Long>, Runnable> open;
    synchronized (this) {
      open = Map.copyOf(tokenChecks);
    }
    List<CompletableFuture<?>> ends = new ArrayList<>();
    open.forEach(
        (outcome, tokenCheck) -> {
          try {
            tokenCheck.run();
          } catch (UnauthenticatedException e) {
            if (outcome instanceof WriteOutcome queued) {
              queued.withdraw(e);
            }
            ends.add(outcome.handle((_, _) -> true));
          }
        });
    return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new));
  }
}
